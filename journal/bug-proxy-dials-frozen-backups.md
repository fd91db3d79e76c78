# HAProxy connects to frozen gateways as backups (open)

**Found by.** An independent review.

**How it showed.** With two gateways frozen and one without a map, 8 of 24 requests took 6 s and 9 got HAProxy's 503 after 8 s.
Before 552f873, all were answered at once.

**Cause.** The `backup` servers have `no-check`.

**Fix.** None was attempted. A candidate: let them track servers that are checked with `/healthz`.

**Test.** None yet.

Cost: none; nothing changed.
