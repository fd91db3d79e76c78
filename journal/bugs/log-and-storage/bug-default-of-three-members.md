# With five sequencers, the loss of two disks could lose commands

**Found by.** A comparison of the promises with the defaults.

**How it showed.** The README promised that commands survive any minority of machines, but `init` gave each partition three members however many
sequencers there were.

**Fix.** `init` defaults to five members from five sequencers on. `up` keeps three, because all its nodes share one disk.

**Cost.** Five sequencers under 9,000 commands/s in ten arenas, with all nodes and the clients on five cores and one disk that builds shared. The runs alternated.

| Members | Sequencers' cores | Median acknowledgement | p99, which is mostly the machine's noise |
|---|---|---|---|
| 3 | 0.64, 0.42, 0.61 | 12.5, 12.6, 19.9 ms | 35, 58, 81 ms |
| 5 | 0.72, 0.68, 0.79 | 14.5, 15.3, 18.0 ms | 79, 125, 77 ms |

That is about 30% more CPU time. Disk space grows by two thirds.

**Still open.** From seven sequencers on, three of them are a minority of the cluster and a majority of a partition. To survive that, every sequencer would be a
member of every partition and apply all 540,000 commands/s of the full load on its one main thread, so that added sequencers would add no capacity.
That was not built or measured.

**Test.** `Init.DefaultMembersSurviveAMinorityOfUpToSixSequencers`, and the expected failure in `test_minority_of_seven.py`.
