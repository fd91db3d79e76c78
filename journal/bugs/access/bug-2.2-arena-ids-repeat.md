# Arena ids repeated after a restore or a forced recovery

**Found by.** An independent test of the operator's tools, and the simulation.

**Symptom.** One teacher's tokens opened another teacher's new arena.

**Cause.** Serial numbers were counted, and each recovery skipped a fixed distance from a state that had lost the later
ids. Two recoveries from one state, a new partition, a new cluster and an uncommitted creation all reached used numbers.

**Fix.** The first creation of each leadership skips a random distance: up to 1/256 of the remaining 4.5e11 serial
numbers in a new, restored or forced partition, and otherwise up to 1/32,768, since any election may follow a rollback
of all disks. Ids from the wall clock were rejected: they repeat when a clock is behind, and when a reservation is ahead
of it. The guarantee is probabilistic. Two runs of n ids in one partition overlap with a probability of about n in 900
million, or n in 7 million after a rollback.

**Test.** `arena_id_test.cpp`, `test_ids_do_not_repeat_after_restores_of_one_backup_and_a_rollback`,
`test_sequential_ids_are_kept_only_in_their_own_cluster`.

**Cost.** New ids have 13 to 16 digits, and their order across partitions is not that of creation. Entries of version 1
keep their rule.
