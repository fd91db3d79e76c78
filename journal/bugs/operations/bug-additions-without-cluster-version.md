# Messages and entries were added without a cluster version

**Found by.** A review of the changes since release 0.4.0. Rolling upgrades had run only between two builds of one source.

**How it showed.** By the code: in a mixed cluster of over 64 nodes, a sequencer of 0.4.0 would take an idle peer's rarer heartbeats for a failure.
After `replace-controller`, nodes of 0.4.0 would go on with their configured hosts, and drop the new list from their snapshots.

**Fix.**

| Addition | What 0.4.0 does with it | Gate |
|---|---|---|
| Idle heartbeats, idle reports | Keeps its short timeouts | The link's version |
| The controller's hosts, `replace-controller` | Ignores and loses the list | The cluster version; the error names `finalize-upgrade` |
| `is_first` | Keeps the flag where a newer leader would clear it | The cluster version |
| Student networks, `RouterLinks`, `body_count` | Ignores them, which equals not sending them | None |
| `init --partitions` | Refuses the key, but only new clusters have it, and they begin at version 6 | None |
| Rarer probes of idle links | Sends its own probes, which are answered | None |

The controller applies a stored entry as before, since none of 0.4.0 has a list of hosts.

**Cost.** During an upgrade, idle nodes of a large cluster cost what they did in 0.4.0.

**Test.** `RollingUpgrade.ControllerHostIsReplacedOnlyAfterTheFinalization`, `PartitionsOfTheOlderVersionAreNotMarkedAsFirst`,
`LargeClusterOfTheOlderVersion`, and the variants `upgrade` and `large_upgrade` of the independent check with `--earlier-binary`.
