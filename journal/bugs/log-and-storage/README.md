# Bugs: log-and-storage

Consensus, recovery, upgrades, blobs and disks.

- [A detectable loss did not pause the partition](bug-1.12-detected-loss.md)
- [Forcing one of two cut-off members of five ended the majority's log](bug-1.13-forced-minority-of-five.md)
- [The shorter log of two forced survivors won](bug-1.15-two-forced-survivors.md)
- [A lagging follower deleted live blobs as orphans](bug-1.16-lagging-follower-deletes-blobs.md)
- [A blob was declared lost while a voter had it](bug-1.17-blob-declared-lost-early.md)
- [A wiped majority was not detected after an earlier forced recovery](bug-1.19-second-lost-majority.md)
- [A damaged partition file was reported as repaired](bug-1.2-partition-file-repair.md)
- [A partition was created again, empty](bug-1.3-partition-created-again.md)
- [Sequencers that were added on old directories took over partitions](bug-1.4-added-sequencers-with-old-directories.md)
- [A foreign data directory destroyed the intact members' data](bug-1.4-foreign-data-directory.md)
- [A forced recovery applied a command that was reported as not saved](bug-3.15-deposed-survivor.md)
- [An older release opened newer data](bug-3.16-rollback-to-older-release.md)
- [Archived arenas and unfinished imports could not be deleted with full disks](bug-5.1-deletion-with-full-disks.md)
- [A leader queued openings and trims without bound while disks were full](bug-5.2-backlog-with-full-disks.md)
- [A member stayed unready after a forced recovery](bug-5.20-unready-after-forced-recovery.md)
- [A learner never became a voter](bug-5.26-endless-snapshot-transfer.md)
- [New partitions never got a leader](bug-5.3-failed-addition.md)
- [An action woke an arena that had lost a blob](bug-5.8-action-with-lost-blob.md)
- [A spare with a full disk was chosen for good](bug-7-degraded-spare.md)
- [One unreadable log file prevented the start](bug-7-unreadable-log-file.md)
- [Abandoned session openings accumulated while the object store was down](bug-abandoned-openings-accumulate.md)
- [On full disks, an archived arena was reported as `no_quorum`](bug-archived-arena-on-full-disks.md)
- [A backfill that a full disk stopped did not name the cause](bug-backfill-hides-full-disk.md)
- [A backfill over a slow link never finished](bug-backfill-on-slow-link.md)
- [Commands got no outcome while full disks held the ticks](bug-commands-wait-on-full-disks.md)
- [An upgraded cluster of five served while its controller had three voters](bug-controller-grows-late.md)
- [A damaged `cluster_version` file kept a sequencer from starting](bug-damaged-version-file.md)
- [With five sequencers, the loss of two disks could lose commands](bug-default-of-three-members.md)
- [A leader with another bucket forgot objects without deleting them](bug-deletion-misses-other-bucket.md)
- [A diverged clone's quarantined blob entered live storage](bug-diverged-clone-fallback.md)
- [Objects were deleted before their delay after an outage of the controller](bug-early-object-deletion.md)
- [A forced member missed the blobs that it had just isolated](bug-forced-member-misses-isolated-blobs.md)
- [A forced recovery never started on a survivor below its log floor](bug-forced-survivor-below-log-floor.md)
- [A forced survivor without a majority blocked the one that had it](bug-forced-survivor-without-majority.md)
- [A generation that never served ended one that did](bug-forced-survivors-cut-off-in-turn.md)
- [Foreign directories of earlier releases did harm when no entry could be compared](bug-foreign-directory-without-comparison.md)
- [A foreign log of 0.1.0 removed the cluster's own members](bug-foreign-log-removes-members.md)
- [A former member kept a partition's blobs for good](bug-former-member-keeps-blobs.md)
- [Intact objects were reported as lost, and a real loss was forgotten](bug-intact-objects-reported-lost.md)
- [The SDKs did not retry `io_error`](bug-io-error-not-retried.md)
- [Opening archived arenas, or one import, stalled other classes](bug-large-records-stall-arenas.md)
- [One sequencer that could not use the object store kept its evicted arenas from waking (open)](bug-leader-without-store.md)
- [A member waits for its log after an interrupted snapshot transfer](bug-member-waits-for-log-after-interrupted-snapshot.md)
- [A forced survivor without a map cancelled the other's data partitions](bug-minority-survivor-without-a-map.md)
- [Two builds of 0.3.0 applied an entry differently](bug-mixed-builds-order-commands-differently.md)
- [A sequencer with another bucket uploaded into it unnoticed (partly open)](bug-other-bucket-gets-uploads.md)
- [A sequencer with another bucket reported intact arenas as lost](bug-other-bucket-reports-loss.md)
- [A lagging member's intact blobs were of no use after an upgrade from 0.1.0](bug-own-blobs-in-quarantine.md)
- [One class's program saves slowed every arena](bug-program-saves-stall-arenas.md)
- [The quarantine deleted the only copy of a diverged clone's files](bug-quarantine-deletes-only-copy.md)
- [An abandoned log lost the blobs that it shared with the surviving one](bug-quarantine-loses-shared-blobs.md)
- [The retries of two forced survivors started the same generation](bug-retries-start-same-generation.md)
- [After a rollback of all disks, running simulators ignored the leaders](bug-rollback-with-running-simulators.md)
- [After a rollback of all disks, routers served or continued abandoned ticks](bug-router-after-rollback.md)
- [The scrub read the page cache](bug-scrub-reads-page-cache.md)
- [A second upgrade paused after a return to 0.1.0](bug-second-upgrade-pauses.md)
- [One spare replaces neither of two dead voters](bug-spare-beside-dead-voter.md)
- [A term end from before a rollback discarded committed entries](bug-stale-term-end.md)
- [Viewers were told `stale` while full disks held the ticks](bug-stale-view-on-full-disks.md)
- [A replica never caught up on a saturated host](bug-starved-catch-up.md)
- [`status ID` called an arena live while full disks held its ticks](bug-status-of-arena-on-full-disks.md)
- [A failing object store stopped arenas that did not need it](bug-store-failures-spread.md)
- [A second forced survivor ended the generation that served](bug-unlinked-forced-survivors.md)
- [A member that crashed before its first write counted as wiped](bug-unsynced-disk-id-counts-as-wiped.md)
- [An upgrade from 0.1.0 took the cluster's own disks for foreign ones](bug-upgrade-without-known-commit.md)
- [A sequencer with a wrong clock could not use the object store](bug-wrong-clock-blocks-store.md)
- [A disk that filled during the first WAL segment needed 16 MiB to resume](bug-young-wal-needs-two-segments.md)
