# The scene of an older engine's arena made a gateway loop for ever

**Found.** By an independent fault test. `GET /scene` and `/scene/document` of an import from release 0.3.0 never answered, and each request kept
a core and a share of the replays. After 32 of them the teacher's results, controls and forks got 429.

**Cause.** A replay's reader returned empty bytes for a frozen world, and the job took empty bytes for "not complete yet".

**Fix.** A slice returns an optional, and a reader returns a `Result`, which also replaces the marker for a world without a match. It has no cost.

**Test.** `ReplayEndpoints.SceneOfAFrozenEngineIsRefusedUntilTheArenaIsUpgraded`.
