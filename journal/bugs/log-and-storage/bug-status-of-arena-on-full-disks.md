# `status ID` called an arena live while full disks held its ticks

**Found by** an independent test of the operator's tools.

**Symptom.** With no tick in 10 s, the command printed `live` and exited with 0.

**Cause.** The leader's state describes the replicas, not the log. The command took only a partition without a leader for paused.

**Fix.** For a live arena the command waits for the next committed tick. After 2 s without one, whatever the reason, it reports
`paused` with the problems of the partition's members, and fails.

**Test.** `tests/regression/test_health_commands.py`.

**Cost.** A second request after 100 ms for a live arena.

## The HTTP API

`GET /v1/arenas/{id}` and the listing said `live` too. The leader now describes an awake arena as `paused` under the condition with
which its log refuses ticks for lack of space (`FullDisk.ArenaIsDescribedAsPausedWhileNoMajorityHasSpace`). That is a new value of `state`.
