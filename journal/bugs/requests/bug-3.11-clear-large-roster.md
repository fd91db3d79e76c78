# A clear skipped the oldest students

**Found.** By an independent test of the HTTP API. With 2,100 offline students, a clear answered 204 and left
the oldest 100.

**Cause.** The gateway chose them from the roster, which lists at most 2,000 offline participants.

**Fix.** The leader lists all offline students for a clear (bug-1.6-clear-connected-students.md). The block
limit is a rule of the world, and is lifted in engine version 3.

**Test.** `LargeRosterTest` in tests/regression/test_roster_clear.py.

**Cost.** A new request between gateways and sequencers.
