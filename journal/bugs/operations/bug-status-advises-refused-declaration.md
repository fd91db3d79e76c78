# `status` advised a `declare-lost` that is refused

**Found by.** An independent test of an upgrade from 0.1.0.

**How it showed.** A sequencer was missing, and 0.1.0 had reduced the voters to two. After the upgrade, `status` advised
`log declare-lost`, which was refused. Only a forced recovery resumed the cluster.

**Cause.** A gateway chose the advice by the number of controllers that it reaches. A declaration needs a majority of the
voters with a log, which only a sequencer knows.

**Fix.** `log status` says `no majority of voters has a log` in that state. That first fix left `status` unchanged. It now names
that condition, and `log force-recovery` for it, as does a 503 without the controller.

**Test.** `DeclaredLoss.IsRefusedWithoutAMajorityOfLogs` and `test_outage_advice.py`. Both reach the refusal with an empty disk,
not with an upgrade.

Cost: the operator needs `log status` to choose between the two commands.
