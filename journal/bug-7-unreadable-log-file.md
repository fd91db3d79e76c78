# One unreadable log file prevented the start

**Found by** reading the start-up code, and confirmed by the test below.

**Cause.** A read error on a WAL segment or partition file ended the start, although peers can supply what a damaged file held.

**Fix.** The file is renamed to `NAME.unreadable` and counts as missing. Skipping only the bad blocks was rejected: after a
transient error they would reappear with sequence numbers that had been used again. A file that cannot be opened still
stops the node, since that is usually a wrong owner.

**Test.** `DiskRepair.UnreadableFileIsKeptAndSuppliedByPeers`.

**Cost.** The renamed file keeps its space until an operator deletes it.
