# A busy asyncio loop makes the Python view stale (open)

- **Found by** an independent review of the Python SDK, on a heavily loaded machine.
- **Symptom.** With computation between calls of `asyncio.sleep(0)`, the view was stale in 12 of 14 runs, and lagged by up to 155
  ticks. Its status said so. With `asyncio.sleep(0.001)`, it stayed live.
- **Probable cause.** Each `select()` of the event loop releases and retakes the GIL, which restarts the 5 ms that the connection's
  thread waits before it demands it.
- **Fix.** None was kept. `sys.setswitchinterval(0.00005)` cured it, but changes the whole program's threads.
- **Test.** "Python: the view stays live while an asyncio task computes between sleeps of 0 s", expected to fail.
- **Cost:** none.
