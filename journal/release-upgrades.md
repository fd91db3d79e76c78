# Upgrades from real releases

`tests/releases` holds directories that earlier releases wrote. It cannot show whether the manual's steps are complete, whether a return works,
or whether an old SDK still plays. `tests/independent/upgrade_release.py` does, with builds of db7d8ba (0.1.0), c174df9 (0.2.0) and 8fb02372 (0.3.0).
It is not in CI, because each build takes minutes. From 0.4.0, `tests/independent/run --variant=upgrade --earlier-binary` rolls instead: one run with 1a665cb1 and 180d8d2d passed.

    git archive 8fb02372 --prefix=0.3.0/ | tar -x -C DIRECTORY
    (cd DIRECTORY/0.3.0 && scripts/build && cmake --build build/release --target tickarena_python)
    python3 tests/independent/upgrade_release.py DIRECTORY/0.3.0

The earlier release runs `init` for three hosts, with TLS and 12 processes. Its SDKs play in five kinds of scene and a fork. It saves, exports and imports
experiments, revokes a subject, a link and a student, deletes an arena, archives others, and takes backups. Then follow:

1. The upgrade, with the migration for separate hosts where the manual requires it.
2. The return to the earlier release, from `pre-migration-CODE` or the backup.
3. A second upgrade, the deletion of the preserved directories, classes with the old SDKs, and experiments across the change of engine.
4. The restores of the old backup, and of a new one into the old hourly directory, each into empty disks.

After each step it compares the lists, every tick's commands and hash, the replays of all arenas, experiments and exported files, and each token's status on each gateway.

## Results

| Created with | Upgraded to | Result |
|---|---|---|
| 0.1.0 | 30dbb57e, 39c983f8 | Equal. Both SDKs are refused for their protocol version, as documented |
| 0.2.0 | 30dbb57e, 39c983f8 | Equal. Both SDKs play |
| 0.3.0 | 39c983f8 | Equal. Both SDKs play |
| 0.1.0, then run by 0.2.0 and 0.3.0, each adding arenas | 8b95316c | Equal. No directory needed a migration |

In one earlier run the old Python SDKs crashed, because a concurrent run of the script overwrote their library. It now links to it.

The manual had three gaps, now closed:

- A link has the `iat` of its creator's token. So a link of 0.1.0 or 0.2.0 ends at the upgrade even if it was created after the last revocation.
  The first runs failed on that, and the script now expects it for such links, and acceptance for those of a later token.
- The return named only `pre-migration-CODE`, which exists only if a directory needed a migration.
- `migrate` without `--confirm` exits with 1.
