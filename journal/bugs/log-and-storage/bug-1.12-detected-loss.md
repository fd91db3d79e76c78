# A detectable loss did not pause the partition

**Found by** independent tests of the log and the operator's tools.

**Symptom.** Two members logged that their disks lacked synced entries, or started empty right after an upgrade from
0.1.0. The partition continued from the lagging third.

**Cause.** A refuted marker was erased and forgotten. An empty disk counted as lost only if the crash vector knew an
earlier disk, and 0.1.0 recorded none.

**Fix.** The missing position stays in the marker and the WAL until the member has recovered. A member counts as lost if
no log reaches it. A log of 0.1.0 records a placeholder disk for each member.

**Tests.** `LostMajority.OldDisksThatMarkersRefutePauseUnlessTheThirdHasEverything` and
`test_two_empty_directories_pause_the_first_start_after_an_upgrade`.

**Cost.** Rolling back a majority of the directories without a reboot now needs a forced recovery.
