# A merge succeeded although the cluster had lost changes

**Found by.** An independent fault test.

**Symptom.** After a forced recovery, `restore --merge` skipped arenas that lacked a program's version or deletion, a round's inputs,
or a name's withdrawal.

**Cause.** The comparison listed the fields that it checked, so each field added later was left out. Of the ticks it compared only hashes and a count of commands.

**Fix.** It lists the fields that it does not check, and requires all others to be equal, by Protobuf's reflection. Programs, inputs, names, and the commands
of committed and scheduled ticks have rules that tell a later change from a lost one.

A position of each arena's last change in the log would be exact, but existing backups and restored copies have none.

**Limit.** A lost value that the cluster has since replaced and dropped, such as an old version, is not noticed. Neither are a round's earliest runs after
four further ones, or the earliest rounds after 32, because entries up to format 3 dropped those.

**Tests.** `RecordOrder`, which clears each field of a record in turn, and `test_merge_losses.py`.
