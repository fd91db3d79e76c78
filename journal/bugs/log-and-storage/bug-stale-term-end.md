# A term end from before a rollback discarded committed entries

**Found by** a review of the forced recovery, and reproduced on the simulated network.

**Symptom.** All disks are rolled back while a gateway keeps running, so a term ends for a second time, at a later index. The
majority is then lost. The forced survivor gets the first end from the gateway, and discards an acknowledged entry that it holds.

**Causes.**

- If the survivor's snapshot ended at that index, it had no payload to hash, and accepted the end by its position.
- If the entries up to the first end were on the disks' copies, even the hash matched. The second end was then ignored, because
  the log did not exceed it.

**Fix.** A snapshot stores the hash of its last payload, and an end without a matching hash discards nothing. Of two ends of a
term, the later one counts.

**Rejected.** Requiring the hash without storing it: a cut-off leader's snapshot often ends exactly there, and its
[refused commands](bug-3.15-deposed-survivor.md) would be applied again.

**Limit.** If only nodes that missed the second end answer, the first one applies. The survivor then continues a history that
did exist, and a forced recovery may lose entries anyway.

**Tests.** `LostMajority.TermEndAtASnapshotDiscardsEntriesOnlyIfItsHashMatches` and
`LaterEndOfATermOverridesOneFromBeforeARollback`.

**Cost.** Nine bytes per snapshot. A snapshot of an earlier release has no hash, so an end exactly there discards nothing.
