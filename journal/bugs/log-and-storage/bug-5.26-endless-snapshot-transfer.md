# A learner never became a voter

**Found by** the simulation (seed 730001619 at c174df9).

**Symptom.** Three followers received 17 snapshots each in 26 s, and an export timed out.

**Cause.** The leader took its next snapshot during each transfer, and dropped the entries that the follower needed
afterwards.

**Fix.** It keeps the entries that responsive followers have yet to be sent, up to `uncommitted_bytes_max`. The seed
reproduces only on its own commit, so it was not rerun on the fix.

**Tests.** `Replication.FollowerCatchesUpWhileSnapshotsOutpaceTheirTransfer`.

**Cost.** Up to 16 MiB of memory per led partition during a transfer.
