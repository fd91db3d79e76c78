# A removed student took the teacher's share of request bodies

**Found.** By an independent fault test. 96 stalled program uploads made the saves of all the teacher's classes, and the teacher's creations, fail with 429.

**Cause.** The share had a limit only per teacher, and a body is counted before the leader checks for a removal. The 256 creations of a gateway had no share at all.

**Fix.** Students' bodies have a pool of their own, with limits per identity and link. A teacher still has 256 creations, of 512, and gets 429 beyond them.

**Cost.** A gateway may hold 192 MiB of bodies instead of 96.

**Test.** `UploadLimits.StudentTakesNeitherTheTeachersShareNorTheClasses` and `UploadLimits.OneTeacherCannotTakeAllCreations`.
