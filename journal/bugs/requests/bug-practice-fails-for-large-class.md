# Practice failed for most of a large class

**Found.** By an independent fault test. Of 300 students who opened Practice within 5 s, 204 got 429, and the gateway used 4.5 cores.

**Cause.** `GET /scene` replayed the arena to its newest tick only to copy the constant scene, and a link may have 32 replays.

**Fix.** The scene comes from the newest stored state, without a replay; so does a match's definition. Concurrent requests share one load, which counts
against the owner and not the link. They also share one copy, sent in parts, because 300 copies of a large scene would exceed the link's 64 MiB
of unread responses. All 300 now get it, at 0.14 cores.

**Rejected.** The start blob alone is a frozen checkpoint for an upgraded fork. A cache with a lifetime is needless once a load takes milliseconds.

**Test.** `ReplayEndpoints.WholeClassGetsTheSceneWithoutAReplay`.
