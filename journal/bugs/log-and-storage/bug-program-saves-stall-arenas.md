# One class's program saves slowed every arena

**Found.** By an independent fault test. 300 students saved twice per second. From 12,000 stored versions on, all other arenas ran at 12 to 19 ticks/s, and the next
start took 26 s. Concurrent listings of the programs once gave gaps of 0.5 s.

**Cause.** Each save computed the size of every participant's programs, on the only thread of each sequencer: 7 ms at 40,000 versions. A teacher's listing
walked them there too.

**Fix.** Each participant's programs stay serialized, and a change parses only those that it alters; see [stored-programs.md](../../stored-programs.md). Listings are
built in the background, one at a time per partition, and a teacher has 16 per gateway. In the same test the others keep 60 ticks/s, and the start takes 2.9 s.

**Test.** `ChangeParsesOnlyTheEntriesThatItAlters`, `EvictionDoesNotDependOnTheCache` and `EntriesOfFormat3ApplyAsInRelease040` of `ProgramRecords`,
`Programs.ListingsOfAClassRunOneAtATimeInTheBackground` and `ProgramRequests.OneTeacherHasAShareOfTheListings`.
