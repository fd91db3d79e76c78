# A request got 503 and took effect

**Found.** By independent tests of the log and the HTTP API. With one disk full and the leader killed,
creations and actions got 503 and existed afterwards.

**Cause.** The gateway passed on the new leader's refusal of the second copy, although the first copy was
committed.

**Fix.** Once a change has been sent twice, `overloaded` is no longer final. The gateway repeats it until the
log decides, or answers 504.

**Test.** `RepeatedRequest` in tests/unit/roles/gateway/arena_requester_test.cpp.

**Cost.** Such a request takes up to 5 s.
