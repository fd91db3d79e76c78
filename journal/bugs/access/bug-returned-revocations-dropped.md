# A forced recovery dropped the revocations beyond 4,096

**Found by.** An independent fault test.

**How it showed.** A cluster had 4,200 restored revocations. After a forced recovery on a survivor that missed them it had 4,096, and a restarted gateway
accepted a revoked token.

**Cause.** Nodes returned the lost revocations without `is_restored`, so the controller applied its limit for new ones.

**Fix.** Both reports of lost revocations set the field, which raises the limit to 16,384. It costs 2 bytes for each.

**Tests.** `RevocationRecovery`, and `RetainedMapState`.
