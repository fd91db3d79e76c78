# Pending work

Patches that have not passed the checks. Apply one with `git apply --3way`, and delete it once it is merged.

| Patch | State |
|---|---|
| `shared-phases` | Light partitions of a leader share a tick phase; see [small-arenas](../small-arenas.md). Before link versions were added, it passed the sequencer, simulator and node unit tests, 60 simulation seeds and four workloads. Missing: the real-process suites, clang-tidy, and the phases in docs/sequencer.md and docs/architecture.md |
