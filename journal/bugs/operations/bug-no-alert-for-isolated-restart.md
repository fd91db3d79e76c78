# Restarting cut-off gateways and routers resolved all critical alerts

- **Found by** an independent test of the alerts.
- **Symptom.** During a total outage, no critical alert fired once the isolated gateway and router had restarted.
- **Cause.** Without a map they know no partition that lacks a leader, and `NoClusterMap` required that no node had a map.
- **Fix.** It also fires for one gateway or router without a map.
- **Test.** `tests/operations/test_alerts.py`.
- **Cost.** None.
