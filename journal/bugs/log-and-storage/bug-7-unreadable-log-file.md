# One unreadable log file prevented the start

**Found by** reading the start-up code, and confirmed by the test below.

**Cause.** A read error on a WAL segment or partition file ended the start, although peers can supply what a damaged file held.

**Fix.** After three failed reads a segment is skipped, and new batches leave a gap in the sequence numbers, so that it can be
read again at a later start. A partition file is renamed to `NAME.unreadable`. A file that cannot be opened still stops the
node, since that is usually a wrong owner.

**First attempt.** Segments were renamed too, after one failed read. A review of the change injected one transient error on all
three sequencers: they looked empty, began a new history and deleted every blob. A node with an unreadable segment now begins
no history.

**Second attempt.** An independent test of the core then made the newest segment unreadable on a majority, after a reboot. With
no restart marker to show the gap, the partitions went on without its entries. Such a member now answers recovery as one with a
gap of unknown length, so a majority of them pauses. That is not stored: a start that reads the segment continues by itself.

**Tests.** `UnreadableSegment.*`, `DiskRepair.UnreadableFileIsKeptAndSuppliedByPeers` and
`ClusterHistory.ReadErrorsAtOneStartOfEverySequencerLoseNothing`.

**Cost.** The unreadable file keeps its space, and its node counts as damaged after each reboot.
