# A restored record aborted every sequencer

**Found by.** An independent test of the HTTP interface.

**Symptom.** One request to `/v1/restore/record` aborted all sequencers, also at each later start.

**Cause.** The record had 99 nested unknown groups. That is within Protobuf's recursion limit for a record, but not for
the log entry that embeds it.

**Fix.** The leader discards unknown fields before it proposes the record. The known fields have a fixed depth. A log
that already has such an entry still does not open.

**Test.** `Restore.DeeplyNestedUnknownFieldIsDiscarded`.

**Cost.** None.
