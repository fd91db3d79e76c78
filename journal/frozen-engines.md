# Freezing engine versions 1 to 3

**Problem.** One source implemented three engine versions through 17 flags, and the world compared versions too. Version 4 replaces
the solver's structure, so every edit could change an old experiment's hashes. The 25 pinned command streams had at most 300 bodies,
too few for most work budgets, and ran no world rule on other platforms.

## Options

| Option | Result |
|---|---|
| A fourth set of flags | Not built. Per-island budgets would have forked most stages of a step |
| Copy the stepper, and share the types and the world | Not built. The operators of `Vector2` are found by argument-dependent lookup, so the copy would have run the present `fixed_math.hpp`. A new command type would also have changed the result of a stored invalid command, unless each had a version check |
| Copy formats, stepper and world, and share only `base` | Chosen. Apart from namespaces, include paths and one accessor, the copy is release 0.3.0 without its prefetching. About 110 lines convert its values |

`World` holds either kind of world and dispatches once per call. An upgrade saves the frozen engine and loads the bytes, so it depends
only on what a checkpoint holds. The first draft asserted that this load succeeds. A forged checkpoint in an import might step into a
state that does not load, so the world now stays frozen and fails the upgrade command, on every replica alike.

## Showing that the pinned runs reach each budget

Line coverage cannot show that a `std::min` chose its limit. So each of 31 budgets and limits was raised in the sources of 0.3.0, by an
eighth or twofold, to see whether a pinned hash changes. The first 11 scenes and the old streams detected 24. With six further scenes, a
hash changes for 26. Temporary probes showed that the other five are reached: the cost per row of a factorization and of a block of
joints, the rows of a direct solution, the maximum for an unjointed mechanism, and version 2's imminent impacts. The last took three
attempts, because it needs over 1,024 gaps within 0.1 mm of one substep's travel plus 1/32.

All new hashes of versions 1 to 3, including 12 runs of whole worlds, were reproduced with the sources of 0.3.0. The 51 budget runs
take 0.8 s with the scalar kernels at `-O1`.

## Cost to the page

| WebAssembly module | Bytes | With gzip | Eager compilation in Node, ms | Replay of 900 ticks of version 3, ms |
|---|---|---|---|---|
| 0.3.0 | 1,080,175 | 348,948 | 40-54 | 678-897 |
| With the frozen library at `-O2` (chosen) | 1,784,211 | 575,662 | 42-68 | 738-810 |
| At `-Os` | 1,692,227 | 559,171 | 46-59 | 738-940 |
| At `-Oz` | 1,667,512 | 544,283 | 38-69 | 800-1,181 |

Times are the range of three alternating runs on a loaded machine. Optimizing for size saves at most 7%. The gateway serves the module
uncompressed, and a live view needs no stepper at all, so compression or a separate module for replays would each save far more. Neither is built.
