# A client's doubled timeouts lasted through a healthy connection

**Found by.** A second independent test of the clients.

**How it showed.** 60 s after an outage, a spectator needed 3.7 s instead of 0.9 s to leave a frozen router.

**Cause.** The count of recent timeouts was reset only when a healthy connection ended.

**Fix.** It is reset once the connection has served for 20 s.

**Test.** `ViewSessionTest.TimeoutsReturnToNormalWhileAConnectionIsHealthy`.

**Cost.** None.
