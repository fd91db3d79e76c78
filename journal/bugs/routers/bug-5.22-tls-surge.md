# A student had no view for up to 11 s in a TLS surge

**Found by.** A benchmark on a loaded machine (release-timing.md).

**Cause.** Handshake threads at niceness 10 got only what busy loops left, so the backlog dropped its clients again and again.

**Fix.** Once a TLS listener's backlog has lasted 250 ms, its handshakes run at the normal priority.

**Limits.** It is not shown that this ends the bug. With 3,100 TLS clients in 4 s, two router cores and a load average above 60,
the longest join of any client took 2.3 and 13.8 s before, and 6.3 and 7.2 s after. A student still shares the spectators' backlog.

**Test.** `Tls.PersistentBacklogMovesHandshakesToAThreadOfNormalPriority`.

**Cost.** In an earlier run at that priority, running classes paid 2 to 4 ms at p99 during the surge.

**Still open.** A role is in the token, which follows the handshake, so no order of one listener's backlog is right for every
student. [Known addresses first](../../unmerged/handshake-order.md) fails behind a proxy, and for spectators at the students' address.
An exact fix needs a second port or host name, and was not built. `GatewaySurgeTest` shows the order that remains, and is expected to fail.
