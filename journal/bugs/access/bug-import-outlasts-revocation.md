# A revoked account completed an import

**Found by.** An independent fault test.

**How it showed.** A teacher began an upload, was revoked, sent the rest 10 s later, and got a new arena.

**Cause.** A streamed body was authorized once, at its header, and an import may last two hours.

**Fix.** The job checks its credential before every step. A streamed download does so before every part.

**Test.** `RevocationPaths.ImportInProgressEnds` and `SlowImport.EndsWhenItsOwnerIsRevoked`.
