# A blob was declared lost while a voter had it

**Found by.** The simulation, with seed 100069893 on code that was not merged.

**Symptom.** A sequencer was ready with a corrupt blob, which it had declared lost and restored 2 s later.

**Cause.** A member that starts from a snapshot of an earlier generation inherits its blobs, and an inheriting member
needed no voter's answer to declare a loss. That also held long after the forced recovery, and for members other than
the survivor. A scenario reproduces the symptom in this way; the seed itself was not rerun.

**Fix.** A loss always needs the answers of the current voters. Right after a forced recovery the survivor is the only
one.

**Test.** `Members.RestartFromASnapshotBeforeAForcedRecoveryAsksTheVotersForABlob`. The simulation's `repaired` check
also covers damaged checkpoints again: each must be repaired or deleted by the end of the run.

**Cost.** Such a member stays unready while a voter is down and no reachable member has the blob.
