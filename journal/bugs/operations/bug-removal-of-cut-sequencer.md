# `remove` accepted a running sequencer that was cut from the controller's leader

**Found by** an independent test of drains under cut links, as a lead. It then repeated on real processes.

**Symptom.** `remove` succeeded for a drained sequencer that was running. No data was at risk then, because the partitions' leaders
report who their members are. But a removal also deletes the drain. When the link returned, the node registered as in service and got
partitions again, on a host that the operator took to be out of the cluster.

**Cause.** "Stopped" meant that the controller's leader has no report. Links between sequencers have no relay, so one cut sufficed.

**Fix.** The gateway also refuses the removal while it has a link to that sequencer. A node that reaches neither the gateway nor the
controller's leader still counts as stopped, and registers again like one that is restarted after its removal.

**Cost.** After a silent failure of the host, a removal succeeds once the link has timed out (2 s), not the report (1.5 s).

**Test.** `NodeRemoval.SequencerThatIsCutFromTheControllerLeaderMustStopFirst`.
