# A restore changed free ids, or duplicated arenas

**Found by.** An independent test of the operator's tools.

**Symptom.** After `--arena`, a creation during the restore or a repeated run, links answered 404. After a forced
recovery or an added sequencer, arenas existed twice.

**Cause.** An arena kept its id only above the partition's highest one, and only if its partition existed. A present
arena was recognized only by an entry name that includes the generation, or by a key in the partition that the current
cluster size selected.

**Fix.** Each partition stores the ranges of ids that it has used, and any other id can be restored. The restore adds
missing partitions, and matches entries against the arenas of all partitions. Sequential ids of earlier releases change
in a cluster of another origin, whose lost arenas may have had them.

**Test.** `test_arenas_keep_their_ids_in_any_order`, `test_arenas_that_a_forced_recovery_lost_are_kept_and_merged`.

**Cost.** A snapshot has one range per run of ids. A small cluster keeps the partitions of a larger one's backup, up to
128.
