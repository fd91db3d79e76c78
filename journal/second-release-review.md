# Reading the changes since 0.1.0

The new code was read for data loss, wrong answers, crashes and weaker security. Only the two defects were
reproduced; every other conclusion here rests on reading.

## Defects

**A resumed import joined two files.** An import is identified by its header and first page, and skips the segments
that are stored already. After an interrupted import, a file with the same beginning and other commands from tick 200
on was appended to the stored segments and reported as imported. The joined history had never been replayed. The final
hash was compared only if the import had stored no last segment, and the test resumed only with the same file.

| Option | Verdict |
|---|---|
| Identify the file by its last checksum | Unknown until up to 2 GiB have arrived |
| Compare the skipped blobs in the gateway | Depends on the zstd version, and two concurrent imports still interleave |
| Each upload names the state hash at which the previous segment ended (chosen) | The hash is chained, and the log compares it atomically. Restores and entries of 0.1.0 compare 0 with 0 |

**One arena with a lost blob stopped every backup after the first.** A backup moves that arena's partial copy to
`deleted/`. The next run copied the intact blobs again, and its rename failed with `ENOTEMPTY`, which abandoned the
arenas not yet copied. The test ran one backup, of an arena whose only blob was the lost one. The two copies are now
merged. Erasing either would be simpler, but it may hold a blob that the cluster has lost since.

## Read without a finding

- **TLS records.** Sequence numbers and unread input at the handover, key updates in both directions, size limits,
  alerts, and unauthenticated plaintext, against RFC 8446.
- **The log.** Restart markers, crash vectors, declared loss, forced recovery, staged snapshots, and the repair,
  quarantine and removal of blobs.
- **Entries of 0.1.0.** Every changed rule depends on a field that those entries lack. The exception, 4,096
  participants per link, is above that release's maximum of 1,000. The link limit had no test and has one now.
- **Engine upgrades.** State that only version 2 hashes stays zero under version 1, and a spring's cached constants do
  not depend on the version. So a replica from a checkpoint and a replay from the scene agree after the change.
- **Tokens,** against the previous implementation on libjwt.
- **The relay on routers.** Handles are unique across loops, and responses and leader changes reach a loop through one
  queue in order. The transport reports an overflow in a later task, so no client is removed during an iteration.

## Left as it is

- A thread's cipher context keeps the last traffic key until its next record.
- A failed `OpenEpoch` closes a gateway connection but not a router's. A spectator can therefore request 50 signature
  checks per second and connection on a viewer loop, which is costly only if public keys are configured.
- Clearing more than 16,384 offline students logs a tick that an import refuses.
- If two files that differ only in their last segment are imported at the same moment, both imports may report success.
  The stored experiment is one of them, whole.
- A backup that reports lost data prunes nothing.
