# The sequencers' memory

## Problem

In one hour of `soak.json`, each sequencer grew from 128 to 299 MiB without levelling off: 17 bytes
per command.

## Measurements

The accelerated run has 42 arenas of 40 bodies, with 20 to 60 students each at 28 commands/s: about
25,000 commands/s, nine times the soak's rate. A preloaded thread logged jemalloc's statistics. The
machine was also building and testing. MiB of one sequencer, before the change:

| Second | 100 | 220 | 310 | 430 | 600 |
|---|---|---|---|---|---|
| Allocated | 97 | 122 | 91 | 132 | 145 |
| Address space of the heap (mapped and retained) | 195 | 234 | 260 | 292 | 335 |
| Resident | 230 | 238 | 242 | 248 | 275 |

Nothing leaks. Allocated memory is a sawtooth between 80 and 154 MiB, and heap profiles over 7.5
million commands show only log entries, history tails and snapshots above 4 MiB. Each has a limit.

The address space grows by fragmentation. The heap consists of 2 MiB extents that jemalloc never
merges. Slabs of log entries split them, so a tail or segment of 0.5 to 1.25 MiB takes a new one. At
530 s, 90 MiB were in 2,300 purged holes, nearly all below 640 KiB. A hole lies between live extents,
so their number has a bound, but a high one. A synthetic model of these allocations levelled off after
two to five hours, at twice its peak allocation. The real process had not levelled off after 600 s.

A purged hole costs nothing until khugepaged collapses its page, which the advice `MADV_HUGEPAGE`
invites. jemalloc counts the hole as purged and does not purge it again, so resident memory follows the
address space. Here khugepaged collapsed only 108 pages of all processes in ten minutes. I emulated a
complete pass with `MADV_COLLAPSE` on every mapping that has the advice:

| One sequencer at 320 s | Resident | After the pass |
|---|---|---|
| Before the change | 230 | 285; 348 after a second pass at 520 s |
| With `MADV_NOHUGEPAGE` after the prefault | 261 | 261: no mapping is eligible |

By jemalloc's own count the second run had 197 MiB resident and the first 158; the runs vary. That
khugepaged caused the soak's growth is an inference: the hour was not repeated, and the counters of
that machine were not read.

## Options

- **`MADV_NOHUGEPAGE` once a page is faulted in** (chosen). The page stays huge until its first purge,
  and then has small pages for good, so a process that runs for long loses part of the gain in
  [heap](heap.md); that cost is not measured. Each page is now a mapping of its own, and the default
  limit of 65,530 mappings allows 128 GiB. The simulators' private arenas are unchanged.
- **`lg_extent_max_active_fit`**, which keeps slabs from splitting large free extents. A value of 2
  lowered the model's address space from 166 to 141 MiB. In the real run, a value of 1 raised it
  from 222-234 to 253-303 MiB at 220 s.

## On the machines of the one-hour run

With the change, on the same two 8-core machines; MiB of the three sequencers together:

| Run | Peak in each 5 minutes |
|---|---|
| `soak.json` without restarts, before (first 20 of 60 minutes) | 384, 438, 500, 595 |
| Its first 18 minutes, after | 346, 361, 402, 402 |
| 42 arenas at 25,000 commands/s for 15 minutes, after | 664, 704, 694 |

The last run had 23 million commands, over twice the hour's, and its samples at each minute from the
second on lay between 631 and 686. khugepaged had collapsed about 2,900 pages on each machine, so it was
active there. The full hour remains to be repeated.
