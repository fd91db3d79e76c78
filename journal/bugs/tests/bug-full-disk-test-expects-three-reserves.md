# The test of full disks expected all three WALs to reach their reserve

**Found by** a CI run. With seven copies on seven cores, 6 of 42 runs failed in the same way.

**Cause.** A sequencer logs `The disk is full` when its WAL falls below the reserve and cannot grow. Each member batches
and pads entries by itself, so the three WALs differ in length. Once two are in their reserve, the leaders refuse all
entries but deletions, and the third WAL stays above its reserve for good. That sequencer logs `No space left on device`
and is degraded, as docs/operations.md says. The product was right.

**Fix.** `test_deleting_an_arena_resumes_a_cluster_whose_disks_are_full` saves until a save is refused for lack of space,
not until any failure. It expects two reserves in use, and now also that all three sequencers log the write error and are degraded.
It passed 50 of 50 runs at the same load. `FullDisk.DeletionsFreeSpaceWhileAllDisksAreFull` covers the deletion in simulation.
