# A fork with a key returned the fork of another experiment

- **Found by** an independent review. It was a regression of [an earlier fix](bug-fork-after-changed-source-id.md).
- **Symptom.** After `restore --arena`, a fork of a new experiment returned the fork of a deleted one with the same id and key.
- **Cause.** A fork searched for its key under its source's former arena ids, but a restored arena reuses the experiment ids and
  ticks that follow its backup.
- **Fix.** That search is undone. A key names only the source's present id.
- **Not tried.** Storing the backup's last tick and experiment id with each former id, and the source's tick with each fork.
- **Test.** `ChangedArenaIdTest.test_reused_experiment_id_and_tick_have_their_own_forks`.
- **Cost:** A fork that is repeated on its source's new id makes a second arena again (`ChangedForkSourceTest`, expected to fail).
