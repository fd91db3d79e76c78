# Damage found at a start fired no alert

- **Found by** an independent test of the operator's tools, with a real Prometheus.
- **Symptom.** A sequencer logged a damaged partition file, an unreadable WAL segment, or any damage after 11 minutes of
  downtime, and `StorageFailing` stayed silent.
- **Cause.** The first two had no exported event. In the third case the counter was 1 at its first scrape, so it never
  increased.
- **Fix.** Both events are exported and in the rule, which also fires for any count of a node that started in the last
  10 minutes.
- **Test.** `test_alerts.py`, `test_damage_metrics.py`, `DiskRepair.UnreadableFileIsKeptAndSuppliedByPeers`.
- **Cost.** None.
