# Reads of the world omitted an acknowledged action

**Found by** an independent test of the core: a waiting arena answered `pause` with 200, and `GET /controls` then answered 200 after 5 s, with `is_paused` false.

**Cause.** `/controls`, `/objects` and `/scene/document` used the newest verified tick after their wait had timed out. So did `/scene`, which could then have the previous engine version.

**Fix.** They wait as saves and forks do, so the timeout is 503, which names a wait for capacity. The other way of waiting is deleted.

**Tests.** `ReplayEndpoints.StateIsUnavailableUntilAnAcknowledgedActionIsVerified` and `SceneIsUnavailableUntilTheUpgradeIsVerified`.

**Cost.** These reads also fail while an awake arena has no two simulators. A suspended arena still answers with its last verified tick.
