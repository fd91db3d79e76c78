# Joiners starved on a saturated loop

**Found by.** A benchmark of 2,000 arenas on saturated cores.

**How it showed.** Some joins took 17 to 29 s. In a simulated loop that students fill, a further student and a spectator
had no view after 1 s.

**Cause.** Joiners were written only when no live student waited. One that had to await a snapshot also returned to the
end of the queue, where that snapshot can expire before its turn.

**Fix.** A full slice of writes ends with one write for each catch-up queue that got none. Viewers return to the front
of the queue when their snapshot arrives. The benchmark was not repeated.

**Test.** `FanOutLoad.StudentsWhoFillTheLoopDoNotStarveJoiners`,
`FanOutLoad.JoinerThatHasAwaitedASnapshotDoesNotQueueAgain`.

**Cost.** Up to two further writes per slice on a saturated loop.
