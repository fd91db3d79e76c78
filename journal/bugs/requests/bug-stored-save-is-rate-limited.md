# A stored program save was answered with 429

**Found.** By an independent review, before any release had it. A student with one token left saved, and the gateway's link to the leader was reset before the response. In 4 of 5 attempts the version was stored and the answer was `rate_limited`.

**Cause.** The token bucket had moved to the leader, which charged every copy of a request. The gateway passed the refusal of a copy on, although the first copy was in doubt. Its retries, every 50 ms, could also use up the student's burst.

**Fix.** The leader charges each idempotency key once. A new leader does not know the keys, so the gateway also repeats a request in doubt after `rate_limited`, as after `overloaded`, and answers 504 at its timeout.

**Cost.** A leader remembers up to 16,384 hashes of keys per partition.

**Tests.** `Programs.CopiesOfAChangeAreChargedOnce`, `ProgramRequests.RateLimitRefusesOnlyASaveThatIsNotInDoubt`.
