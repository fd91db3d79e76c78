# Limits of access control that remain

Earlier reviews listed these. Each was tried again on a running cluster, except the last. None breaks a stated
promise, and none was changed.

| Observed | Why it stays |
|---|---|
| One holder took all 3 places of a link, and the next join got 429 | A link is anonymous, and no limit may be per IP address. The teacher can revoke it |
| Concurrent requests on two gateways made 6 arenas keep running instead of 3 | The manual states it. An exact count needs the controller for each creation, which must work without it. Each gateway holds the limit alone |
| A gateway's certificate registered as a router | The manual states that a certificate proves only an id. A gateway also holds the token key, with which it can read and delete everything |
| A router's configuration signed an admin token | Tokens are HS256, so whoever verifies can sign. Routers need that key for the links of earlier releases |
| A sign-in token with a foreign `iss` was accepted | No issuer is configured. The token needs the configured key, this cluster's `aud` and a `role` |
| A new session that opened epoch 2 had 602 commands acknowledged at once, and 5 in its next epoch | The manual states that burst, which lets a client resend after an outage. The mean rate holds |
| Metrics were served without a token | They hold no names or ids, and a node refuses a public address for them without `trusted_network` |
| Only read: a thread's cipher context keeps its last TLS key | It takes access to the process's memory, which holds the keys of all open connections |
