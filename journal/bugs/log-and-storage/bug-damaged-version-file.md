# A damaged `cluster_version` file kept a sequencer from starting

**Found by** the independent check, once cluster version 6 existed. No release wrote the file.

**How it showed.** After a flipped bit or a truncation in every file of one sequencer, it exited at each start and asked the operator to delete that file.

**Cause.** The file only makes an older release refuse the directory early, yet its damage was fatal. It has no checksum, so one bit also turns 6 into the unsupported 7.

**Fix.** A damaged file counts as absent, and the node writes it again from the map. Release 0.4.0 reads only a bare number, so a checksum would have changed its clear refusal into
one for damage. Instead, the name of an empty second file confirms the number.

**Tests.** `VersionFile.*`, and every variant of the independent check that damages disks.
