# A repeated import created a second arena

**Found by.** An independent test of the operator's tools.

**Symptom.** After a sequencer was added, or after a restore, a file was imported again.

**Cause.** Only one partition was asked, which depended on the number of partitions, and a restore replaced the import's
key.

**Fix.** An import searches its owner's arenas in every partition, and a restored key ends with the import's. The
independent check also found a stored import that was answered with 503, when its final read failed; that is now a
timeout.

**Test.** `test_import_finds_its_restored_arena`; the variant `maintenance` of `tests/independent`.

**Cost.** An import needs a leader in every partition.
