# Forced recovery as one stored plan

## Problem

In 0.3.0, survivors negotiated a generation through their responders: planned generations, a tie-break by node id, a remainder per
voter, promises and automatic retries. Each fix had added one rule, and the model had no promises. Three losses remained, which
`tests/regression/test_forced_recovery.py` shows on that release's processes:

- A spare kept its promise in memory. After its restart, a generation that never served ended one that did, with an acknowledged link.
- A survivor and a spare ended a working majority, although the controller reached that majority's leader.
- A forced controller created a partition again whose members were down. A revocation was lost once gateways and routers had restarted.

## Options

Only the chosen ones were built; the others were rejected by argument.

| Question | Option | Outcome |
|---|---|---|
| Name of the new log | A new random log id | Routers, clients and backups need an order, so the generation stays anyway, and logs of two generations already never merge. The survivor would have to rewrite its files |
| | Log id and generation (chosen) | No stored format changes |
| Generation | A counter | Repeats after a rollback of all disks, while backups and clients still hold the first one's ticks |
| | Previous plus one, at least the Unix time (chosen) | The unit tests' controller has a constant clock, to show that the order of arena plans does not need it |
| Authority | The controller's commit alone | A replaced survivor and a restarted spare without a map still serve |
| | Synced promises alone | Two survivors with different spares have disjoint majorities, and nobody sees a leader behind the cut |
| | Commit, then promises (chosen) | Arena partitions now wait for the controller |
| A plan that cannot start | Withdraw it | Only its survivor knows that it has not started, and that node may be dead or on an old disk |
| | Resume or retry automatically | An old image of the survivor would force again, with spares, on a stale confirmation |
| | It stays, and the operator forces the best log (chosen) | Loses nothing, but the partition pauses until then |
| The controller's own plan | Fence as for arenas | A cancelled proposal would stop a member for good; releasing it needs another protocol |
| | Fence only survivors that have not served (chosen) | Its old generation can resume if the lost hosts return. The collection restores what nodes saw of it |
| An abandoned majority | Out of service until a restart, as before | With a stored plan it can never continue, so this only delayed the quarantine |

## Wrong guesses

- One promise per generation seemed to replace the remainder per voter. Writing the model showed that it does not: two survivors of the controller
  propose in the same second, a host promises one, loses its disk, and promises the other. Two logs would then share their terms. A new responder
  now voids an uncommitted proposal (`WITHOUT_STABLE_RESPONDERS`).
- Without retries, 3 of the 110 ported scenarios no longer converged by themselves, with no entry lost. The earlier survivor returned between the later
  plan's commit and its start, and the later survivor joined its fenced generation. `log status` then says to repeat the command, and the tests do.
  Ignoring fenced generations would need a comparison of logs that skips a sole survivor's configuration entries, and would not help the controller.
- Collecting the highest partition id was not enough. With two of three sequencers alive, the planner placed no partition, so the map shrank and
  gateways would have denied those arenas. Known ids now get provisional members.

## What cannot be known

The command names each risk, and guarantees.md lists them as assumptions.

- **A dead majority or a cut-off one.** If it reaches neither the survivor nor the controller, the forced side receives exactly the messages of the run
  in which it is dead, where that side must serve. A lease from the controller would stop it, but puts the controller on the tick path.
- **A partition or revocation that no reachable node has seen.** Their state equals that of a cluster that never had it.
- **A deposed leader's last entries,** after all witnesses have restarted: see [the two runs](bugs/log-and-storage/bug-3.15-deposed-survivor.md).

A rollback to before a forced recovery had been put in this class, because it looks like an abandoned majority's restart. The plan tells them apart:
a sequencer that has it is fenced, so a healthy majority in a map without the plan has lost its state.

## Checks

`forced.pml` has 9.4 million states for two requests and two restarts of arena partitions, and 38 million for the controller with an election
and any forced node. Removing any one of 13 safeguards violates it. The schedule `rival_survivors` passed 500 seeds, and with the fence removed
it lost an acknowledged command at seed 3.

CI has the bounds that it had in 0.3.0: 70 million states for three members with an election and any forced node, and 86 million for five with three restarts.
`--full` adds a third restart of three members, with 286 million. Five members with an election and three restarts exceed 16 GB: the first 456 million states,
in 71 minutes, have no violation. An incomplete search fails, so those bounds run only with `--exhaustive`, and have never completed. With two restarts they take 222 million states.

After the sequencer was split into libraries, the planted bug `ignore_log_generation` first gave different ticks at seed 911. It changed a header for one library only,
so the history server refused every replica's fetch, and views failed instead of differing. It now changes a source file, and is reported at seed 19.
