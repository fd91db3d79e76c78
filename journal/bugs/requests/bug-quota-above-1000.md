# A quota above 1,000 gave 503 with a false cause

**Found.** By an independent fault test. At 1,001 of 1,001 arenas, a creation blamed requests in progress, of which there were none.

**Cause.** The gateway confirms a refusal by counting the owner's arenas, and a query returned at most 1,000 entries.

**Fix.** That query asks for as many as the quota. A refusal at the highest quota thus describes 10,000 arenas.

**Test.** `LargeQuotaTest` in tests/regression/test_quota_reservations.py.
