# Two concurrent imports with different ends both succeeded

- **Found by** reading the code.
- **Symptom.** Of two files that differ only in their last segment, both could get 201 although one was stored. It was
  shown with a scripted sequencer, not on real processes.
- **Cause.** A job that had sent the last segment skipped the comparison with the stored end, but an upload after the
  other job's has no effect.
- **Fix.** Every import compares the stored last hash with its own.
- **Test.** `ConcurrentImport.FailsIfAnotherImportStoredItsLastSegmentFirst`.
- **Cost.** One more page read per import.
