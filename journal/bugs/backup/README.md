# Bugs: backup

Backup, restore and merge.

- [A partial copy of a backup restored as complete](bug-1.10-partial-backup-copy.md)
- [A restored record aborted every sequencer](bug-1.11-restored-record-aborts.md)
- [A final restore kept the copy of a trial restore](bug-1.5-restore-keeps-older-copy.md)
- [A backup retired arenas that nobody had deleted](bug-1.8-backup-retires-live-arenas.md)
- [A backup mixed two histories after a rollback of all disks](bug-1.9-backup-after-rollback.md)
- [A restore changed free ids, or duplicated arenas](bug-3.12-restore-changes-ids.md)
- [Simulators that outlived a restore ignored the new leaders](bug-3.5-nodes-that-outlive-a-restore.md)
- [Errors and foreign files blocked backups](bug-5.17-backup-never-prunes.md)
- [A backup that succeeded did not restore](bug-accepted-data-not-restored.md)
- [A backup's refusal did not name the deletion of all arenas](bug-backup-after-deleting-all-arenas.md)
- [A restore accepted a record with the blobs of another history](bug-backup-mixes-two-histories.md)
- [Concurrent restores mixed the blobs of two histories](bug-concurrent-restores-mix-blobs.md)
- [A backup copied over an older copy revived deleted arenas](bug-copied-backup-revives-arenas.md)
- [After a restore failed on a damaged file, an older backup gave a new id](bug-damaged-backup-holds-id.md)
- [A failed restore left its arenas open to revoked tokens](bug-failed-restore-accepts-revoked-token.md)
- [A forced recovery restored another cluster's blob from the upgrade's quarantine](bug-forced-recovery-restores-foreign-blob.md)
- [Old links opened the arenas of another cluster's backup](bug-foreign-backup-links.md)
- [`restore --arena` refuses a deleted arena beside a twice-restored copy (open)](bug-indirect-copy-blocks-restore.md)
- [Merging two backups duplicated a deleted arena](bug-merge-duplicates-deleted-arena.md)
- [A merge kept a copy with an older display name or `keeps_running`](bug-merge-ignores-names-and-settings.md)
- [Open: a merge interrupts the arenas that it does not touch](bug-merge-interrupts-other-arenas.md)
- [A merge after a restore fails although nothing was lost (partly open)](bug-merge-fails-after-restore.md)
- [A merge succeeded although the cluster had lost changes](bug-merge-misses-lost-changes.md)
- [Restoring another cluster's arena revoked local links](bug-merge-revokes-local-links.md)
- [A merge skipped an arena that a rollback had made older than the backup](bug-merge-skips-rolled-back-arena.md)
- [HAProxy connects to frozen gateways as backups](bug-proxy-dials-frozen-backups.md)
- [A replaced restore left a stale blob on an absent sequencer](bug-replaced-restore-leaves-stale-blob.md)
- [A key's deletion at the revocation limit made backups unrestorable](bug-restore-at-revocation-limit.md)
- [A restore gave up before a new cluster had a partition](bug-restore-before-first-partition.md)
- [A restore gave a lost arena a new id, or refused it](bug-restore-changes-lost-id.md)
- [A restore forgot a key's deletion](bug-restore-forgets-key-deletion.md)
- [A restore lowered revocation times, and succeeded](bug-restore-lowers-revocation-time.md)
- [One checkpoint or one large record kept arenas from being restored](bug-restore-of-damaged-or-large-arenas.md)
- [A restore revoked its own token](bug-restore-revokes-own-token.md)
- [A restore sent a key's deletion before its undo](bug-restore-sends-deletion-before-undo.md)
- [A planned key rotation ended a guest's link after a restore](bug-restored-deletion-ends-later-link.md)
- [Saves omitted the last ticks of a restored arena](bug-restored-ticks-unverified.md)
- [One revocation made all later backups unrestorable](bug-revocation-exceeds-restore-limit.md)
- [A second restore from another cluster's backup kept its sequential ids](bug-second-restore-keeps-foreign-id.md)
- [A merge that skipped every arena reset all views](bug-skipped-merge-resets-views.md)
- [A restore stored only 10 revoked subjects per second](bug-slow-restore-of-revocations.md)
- [A terminated backup of 256 or more arenas kept none of its batch](bug-terminated-backup-keeps-nothing.md)
- [A restore of large arenas filled the disks with unfinished copies](bug-unfinished-arenas-fill-disks.md)
- [An unfinished restore kept an arena from its id (open)](bug-unfinished-restore-holds-id.md)
- [The documented return to an earlier release failed after a scheduled backup](bug-upgrade-converts-its-own-backup.md)
