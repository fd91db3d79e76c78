# An added node could not roll back, and three commands named each other as the remedy

**Found by.** An independent test of the upgrade.

**How it showed.** Release 0.4.0 refused the files of `init --add` for the key `partition_count_min`. With a host of the controller that died before its upgrade,
`finalize-upgrade` asked for `remove`, that for `replace-controller`, and that for `finalize-upgrade`.

**Fix.** The key is omitted at its default. `replace-controller` also names the remedy that works: starting the host again under its id.

**Test.** `ConfigFile.NewerKeyIsOmittedAtItsDefault` and `RollingUpgrade.ControllerHostIsReplacedOnlyAfterTheFinalization`.
