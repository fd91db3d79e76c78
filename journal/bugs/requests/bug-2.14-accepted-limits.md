# Limits of access control

**Found by.** Earlier reviews. Each was reproduced on a running cluster, except the TLS key, which a unit test shows. None
breaks a stated promise, but three were holes.

## Fixed

| Observed | Fix | Test | Cost |
|---|---|---|---|
| Concurrent requests on two gateways made 6 arenas keep running instead of 3, since each gateway counted only its own | A request first takes a reservation at one partition's leader, and counts the earlier ones | `test_quotas_hold_across_gateways` | One more round trip for a teacher's creation. Reservations are not replicated and last 30 s, so an election or a longer import can still exceed a quota: 201 arenas in the expected failures of `test_quota_reservations.py` |
| A gateway's certificate registered as a router | The controller ignores a report that changes a registered id's role, and that node is unready | `ControllerTest.RegisteredNodeCannotChangeItsRole` | An id changes its role only after its removal |
| A thread's cipher context kept the key of its last TLS record | It is overwritten when a key is updated or destroyed | `TlsTrafficKey.LeavesNoEndedKeyInItsThread` | Two key expansions per closed connection |

## Documented as limits

| Observed | Why it stays |
|---|---|
| One holder took all 3 places of a link, and the next join got 429 | A link is anonymous, and no limit may be per IP address. The teacher can revoke it |
| A certificate cannot be revoked | Replacing the CA does that without an outage |
| A router's configuration signed an admin token | Tokens are HS256, so whoever verifies can sign. Routers need that key for the links of earlier releases |
| A sign-in token with a foreign `iss` was accepted | No issuer is configured or promised. The token needs the configured key, this cluster's `aud` and a `role` |
| A new session that opened epoch 2 had 602 commands acknowledged at once, and 5 in its next epoch | That burst lets a client resend after an outage. The mean rate holds |
| Metrics were served without a token | They hold no names or ids, and a node refuses a public address for them without `trusted_network` |
