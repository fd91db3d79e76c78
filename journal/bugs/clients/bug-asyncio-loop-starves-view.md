# A busy asyncio loop makes the Python view stale

- **Found by** an independent review of the Python SDK, on a heavily loaded machine.
- **Symptom.** With computation between calls of `asyncio.sleep(0)`, the view was stale in 12 of 14 runs, and lagged by up to 155
  ticks. Its status said so. With `asyncio.sleep(0.001)`, it stayed live.
- **Probable cause.** Each `select()` of the event loop releases and retakes the GIL, which restarts the 5 ms that the connection's
  thread waits before it demands it. Five computing threads have the same effect, because that thread competes with them after each system call.
- **Fix.** The connection's selector records until when it has handled its input. A call that finds this over 0.1 s old sleeps until the thread has
  caught up. A status of `stale` is read again after a complete catch-up.
- **Rejected.** `sys.setswitchinterval(0.00005)` cured it, but changes the whole program's threads. The check at the start of a call
  alone failed 3 of 16 runs of the second test, with four clusters on two cores: the caller can lose the GIL after it.
- **Tests.** "Python: the view stays live while an asyncio task computes between sleeps of 0 s", and "while five threads compute". Under that overload,
  at a load average of 126, the second still failed 1 of 32 runs, with a reconnection, and 1 of 14 at a load average of 260. The cluster
  shares those cores. In two runs of 100 s beside an idle observer process, the inspected stale readings all had the observer stale too, and the run
  without such a stall had none in 2,418.
- **Cost.** `drive()` and `status` in a loop, without and with the first check, in three alternating runs of 4 s on two shared cores:

| Program | Stale readings | Median time of both calls |
|---|---|---|
| No computation, for 1 s | 0; 0 | 0.12-0.15 ms; 0.13-0.17 ms |
| Five threads that compute between calls | 17-30%; 0 | 56-71 ms; 59-78 ms |
| Five threads that only compute, and a sixth that calls | 13-31%; 0 | 0.4-11 ms; 0.5-73 ms |
