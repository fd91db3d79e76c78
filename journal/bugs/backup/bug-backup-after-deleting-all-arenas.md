# A backup's refusal did not name the deletion of all arenas

- **Found by** an independent test of the operator's tools, as a lead.
- **Symptom.** After the only arena was deleted, and also after `restore --arena`, `backup` refused its directory and blamed a new cluster.
- **Cause.** The documented guard: the cluster must have one of the directory's arenas. The restored copy has another id.
- **Fix.** The refusal stays. Its message and docs/backup.md now name this case.
- **Rejected.** Counting a restored copy. A restore into a cluster without arenas begins a log generation, so the directory is of
  an earlier history. The guard also keeps the last copy of every arena from expiring.
- **Test.** `test_directory_is_kept_after_the_only_arena_is_deleted_and_restored`.
- **Cost.** None.
