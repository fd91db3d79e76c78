# `wait` succeeded on a cluster without simulators or routers

**Found by** an independent test of the operator's tools.

**Symptom.** `wait` exited with 0 while the gateway's `/readyz` was 503.

**Cause.** The redundancy report examined only the nodes in the map. That lacks those that never started, and those that have been
down for an hour.

**Fix.** The report and `/readyz` share one check for two live simulators and one router.

**Test.** `tests/regression/test_health_commands.py`.

**Cost.** None.
