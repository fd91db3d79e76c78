# A second restore from another cluster's backup kept its sequential ids

- **Found by** an independent test of the operator's tools.
- **Symptom.** After the cluster's own backup, an arena of 0.3.0 and then one of 0.2.0 were restored from another cluster's. The
  second kept its id, so the token of a lost local arena opened it. A repeated `restore --merge` did the same.
- **Cause.** `has_other_origin()` took any copy with its old id as proof that the backup was the cluster's own. Every cluster keeps
  a random id.
- **Fix.** Only an original, or a copy with a sequential id, proves that. A copy with a random id only keeps the same backup's
  copies from counting as another origin.
- **Rejected.** Ignoring such copies: the repetition of an interrupted restore into an empty cluster would change ids.
- **Test.** `test_copy_with_a_random_id_does_not_prove_the_backups_origin`, which failed before the fix.
- **Cost.** A sequential id from the cluster's own older backup changes if the cluster has no other one from it, and has a restored
  arena that this backup lacks.
