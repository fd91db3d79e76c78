# A teacher exceeded the quota of running arenas

**Found.** By an independent fault test. A teacher set and cleared `keeps_running` on one arena, an admin set it on three others, and the teacher could set it again.

**Cause.** The owner directory keeps an entry's flag until a release, and a reservation for a flagged entry skipped the quota.

**Fix.** From partition format 4 on, such a reservation counts the other entries. The gateway's check of a refusal leaves out the request's own entry,
whose open ticket it would wait for. It has no cost.

**Test.** `RunningQuotaTest` in tests/regression/test_quota_reservations.py.
