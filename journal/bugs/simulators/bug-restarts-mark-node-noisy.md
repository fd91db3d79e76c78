# Three restarts kept a sequencer from leading for ten minutes

- **Found by** `Growth.ExistingPartitionsSpreadAndReturnThroughKills`, once an unrelated change gave it other random kills. Two of four seeds failed. No release had the bug.
- **Cause.** Three outages in 30 s evict a node as `flapping`, and every reason for an eviction also marked the node as noisy for ten minutes.
- **Fix.** Flapping only evicts, for a time that doubles with each relapse.
- **Test.** `Eviction.NodeThatRestartedRepeatedlyIsNotNoisy`.
