# A merge succeeded although the cluster had lost changes

**Found by.** An independent fault test.

**Symptom.** After a forced recovery, `restore --merge` skipped arenas that lacked a program's version or deletion, a round's inputs,
or a name's withdrawal.

**Cause.** The comparison listed the fields that it checked, so each field added later was left out. Of the ticks it compared only hashes and a count of commands.

**Fix.** It lists the fields that it does not check, and requires all others to be equal, by Protobuf's reflection. Programs, inputs, names, and the commands
of committed and scheduled ticks have rules that tell a later change from a lost one.

A position of each arena's last change in the log would be exact, but existing backups and restored copies have none.

**Dropped versions.** A lost version of a program went unnoticed once the cluster had saved another with its number and dropped that, after 32 saves or in a full arena.
The record is then the same as without the loss, so no comparison can tell the two apart. A digest of the dropped versions would not help, because the backup lacks those in between.
A merge now fails, and names the version, if a program no longer has the backup's newest one. It does not if the partition's lineage proves that nothing was lost.

**Cost.** After a rollback or forced recovery, an arena that lost nothing is reported too, once it has dropped such a version.

**Limit.** A later rename, setting or deletion replaces a lost value as it would have replaced a kept one, and is not reported. Neither are a round's earliest runs after
four further ones, or the earliest rounds after 32, because entries up to format 3 dropped those.

**Tests.** `RecordOrder`, which clears each field of a record in turn, and `test_merge_losses.py`.
