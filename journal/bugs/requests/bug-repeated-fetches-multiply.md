# A simulator's repeated fetches multiplied on a slow link

**Found by** reading the other transfers for the mistake of the backfill that stalled on a slow link. Shown in a unit test only.
An attempt on real processes at 1 Mbit/s did not recover, but did not separate this cause from the load of the live ticks.

**Symptom.** With a leader that delivers one response in 10 s, a rebuild had 5 of its 10 parts after 40 responses.

**Cause.** A fetch was repeated every 5 s, and the leader answers each copy. The next fetch waited behind those answers, and so
was repeated more often still.

**Fix.** The timeout of a fetch doubles each time, up to 160 s.

**Cost.** A fetch that a connected leader drops several times is repeated later. A closed link or a new leader repeats it at once.

**Other transfers,** by reading. A checkpoint's round already doubles its timeout, up to 60 s. A snapshot's chunk is repeated every
0.5 s, but a late acknowledgement counts and copies stop at a send queue of 2 MiB. So below about 4 Mbit/s it wastes bandwidth by
a bounded factor, and progresses.

**Test.** `SimulatorRole.RepeatedFetchesDoNotMultiplyOnASlowLink`.
