# Two engine versions in one stepper

**Problem.** After release 0.4.0, three changes of results were made under the name of its engine 4: half the stiffness budget on a damped floor, the list of motors in the view,
and the pose of a waiting player. Replicas of both builds would have diverged in a rolling upgrade, and its experiments would not have replayed.
No test noticed. The pinned runs have no heap of over 1,024 contacts and no frames, and `tests/releases/0.4.0` had been recorded by the later build.

| Option | Result |
|---|---|
| A second frozen copy | The first has 102 files, and every build and determinism variant compiles it |
| Drop the changes | Loses 1.43 to 1.48 times on `scrum` |
| A version in the state, and a check at each difference | Chosen. All other speed-ups had kept the results, so none had to be dropped |

**Verification.** One program was linked with the libraries of 1a665cb1 and with these. It ran random commands, damaged ones included, on all templates but `empty`,
two scenes with every rule, a heap of 1,024 balls, 1,500 chain links and a pile of 2,000, with reloads, forks and upgrades from version 3.
All 1,100 runs had equal frames, extension hashes, snapshots and checkpoints. `tests/releases/0.4.0` now has a heap, a motor and a late joiner from the release itself.

**Pinned hashes.** The 17 runs of version 4 cover the shared kernels, so version 5 adds only five short ones.

**What a real second version showed.** `tickarena key` and the other commands with `--config` offered only cluster version 5, so a new cluster refused them.
The command line wrote backups in its own newest format, which an unfinalized cluster would not have restored.
