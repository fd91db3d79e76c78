# Moves succeeded off their target, failed on an open floor, or never ended

Independent fault tests found each of these. All causes were in `RoverMotion` and `BoundParticipant`.

| Symptom | Cause | Fix |
|---|---|---|
| True 4 m from the target, after a slide along a wall | Only the distance along the first heading was tested | The whole pose is tested. The rover steers back to its line, and fails if it cannot |
| True after a return near the start | A return was a jump of 0.3 m | Also a step that the velocities do not explain |
| Oscillation and "blocked" from a delay of 45 ticks, and no end from 90 | The delay was clamped to 30 ticks, and expired drives did not count toward the timeout | The gain and a drive's duration follow the delay, and every drive counts |
| A further revolution after a lost connection | Lost readings were bridged with the last velocity | The views, which resume without a gap, count the revolutions |
| "Blocked" during single steps, or on a floor with high damping | The timeout counted periods, and both limits assumed the requested speed | They count steps, and allow for the slowest floor |
| `tick` was ignored | | It is refused |
| `saved` after `close()` | The first brake's acknowledgement was reported | `unresolved` |
| Readings continued after a move | Its sensor was never removed | It is removed |

A drive that ends over 6 mm beside its line now returns false, where it returned true. One that begins while the rover spins first waits for it to stop.
After a snapshot, the revolutions of its gap are [estimated](bug-turn-miscounts-after-snapshot.md).
[beginners-api.md](../../beginners-api.md#moves) has the attempts.

Tests: `RoverMotionFaults.*`, `BoundClientTest.MoveRemovesItsSensorWhenItEnds`, and the tests of moves in sdk/python/tests.
