# At 4 MiB of programs, a whole class could not save

**Found.** By an independent fault test. 300 students ran two edits per round, and from round 8 on every save got 429.

**Cause.** The arena's limit never dropped a version that had run, although the manual said that those go last.

**Fix.** From partition format 4 on, both limits drop in one order: versions that never ran, then those that did, and never a newest one. It has no cost.

**Test.** `ProgramRecords.FullArenaDropsVersionsThatRanLast`.
