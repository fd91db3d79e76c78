# Tests had been made less strict

**Found by** a review of the tests' history.

**Cause.** Slow or failing checks were left out or narrowed, and some paths never had one.

| Gap | Now | Shown to fail by |
|---|---|---|
| Slow faults ran in no default variant of `tests/independent` | `three` has all faults; `five` also has both gradual losses, `swap_dead_member` and the declared loss | |
| No standby and no view of version 2 | Each class has a student with two paths | A router that skips a tick after standby; a leader that does not ignore the second copy; a constant generation |
| No power loss on real processes | The variant `power` | A WAL that syncs every 20th batch |
| No restore under running nodes | The variant `restore` | Release 0.2.0, whose clients are never served again |
| A revoked token only had to be refused in the end, and no foreign token was tried | No node may accept a token that it has refused. Forced recoveries and restores also try revoked and foreign tokens | Release 0.2.0, which accepts a lost link; a gateway that ignores the audience |
| The simulation sent no command through a gateway | A third of the runs do, and `gateway.client_handed_over` is required | |
| The simulation never checked a stale map | The schedule `stale_map` | [A bug](../requests/bug-stale-map-confirmed.md) |
| The test of an upgrade waited for the controller's growth before it wiped disks | `DemotedVoters.*` and `Storage.DataOfEveryReleaseSurvivesADiskLossAsSoonAsItIsServed` wipe them as soon as `wait` or `/readyz` succeeds | |
| Spin omitted forced recovery | `tests/model/forced.pml` | The removal of each of six safeguards |

Each of the temporary faults ended its run with a missed wait, before the record was checked. The doctored records of
`checks/mutations.py` show that the new checks of the record can fail.

**Second review.** Four later changes had lost checks, which are back:

- `DemotedVoters` forced a recovery, which hid [a bug](../log-and-storage/bug-controller-grows-late.md).
- `VersionOneViewer` no longer checked that a waiting view becomes live, or any spectator.
- The test of a stalled epoch compared only the ends of its lists of commands and events.
- `check_restored_history` allowed a restore to lack a teacher's action that was acknowledged before the backup.

**Wrong guesses.** The model first claimed that a forced recovery loses nothing while no disk is lost. Spin refuted it with
two forced survivors: the first makes the third member quarantine its log, and that empty member then answers the second,
which lags. That trace was an error of the model: the real answer carries the new generation, and ends the second request
(`LostMajority.QuarantinedMemberLetsNoLaggingSurvivorStartAGeneration`). With that rule the claim holds for entries committed
before the request, and `WITHOUT_ANSWER_TERM` breaks it. Two survivors that both get their answers before either generation is
known still start one each, and what the lower one commits is lost. So the rule to force one survivor matters.

The independent client sent the tick of its last saved command as `opened_tick`, through a reused variable.

`check_restored_history` failed once on a correct restore: the backup had a teacher's action, but not yet the rest of its
tick. The check now expects the original's actions in the first tick that the backup lacks.

A loop device with `EXT4_IOC_SHUTDOWN` was considered for power losses. It needs root, and keeps direct writes that
were never synced.

**Cost.** Two more clusters in the independent check, which took 47 to 105 s each on a busy machine, and up to 157 s on two
shared cores.
