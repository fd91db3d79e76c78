# An election failed a drain request

**Found.** By an independent test of the HTTP API. A drain got 504 while the controller's leader was paused.

**Cause.** Requests to the controller were sent once.

**Fix.** The gateway repeats drains and removals on each new leader for 5 s, and answers 503 only if it sent
none.

**Test.** `ElectionTest` in tests/regression/test_api_requests.py.

**Cost.** Without a controller, the error takes 5 s.
