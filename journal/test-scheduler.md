# One scheduler for all checks

## Problem

`.ci/run` took 46 minutes on 32 cores. Eleven suites ran in sequence although their tests mostly wait, the sanitizers' tests came last,
and the first failing suite hid the others. Running [groups of suites](unmerged/concurrent-suites.md) was limited by shared ports.

## Decision

`tests/runner` runs a graph of jobs. Namespaces remove the conflicts over ports, `/dev/shm` and leftover processes. Tests with deadlines are pinned to
cores that no other such test uses, and everything else has idle priority on all cores. CTest was not used, because it has no priority classes and
cannot add tests that a build in the same run reveals.

A fresh clone took 18.6 minutes and 502 CPU minutes on 32 cores, with partly filled caches and beside one other build. All real-process tests of the
release build had ended after about five minutes, so computation is now the limit. Without its cache, clang-tidy alone takes 159 CPU minutes for 596 sources.

## Cutting the computation

With cold caches the run took 33 minutes. CPU times below are from a busy machine, one run each.

| Cost | Change | Before | After |
|---|---|---|---|
| clang-tidy | Version 22, whose checks skip system headers. It has every check of version 19. Four of its 19 new ones are off | 42 s for `arena_feed.cpp` | 10 s; 5.5 s for the mean source |
| `checked`, ten fuzz seeds | clang `-O2` instead of GCC `-O1`. The profile is flat: the cost is the checks of every access and operation | 66 s | 26 s |
| `checked`, 40 fuzz seeds | An inlining threshold of 1,000, since checked `operator[]` was a call; no use-after-return detection, which GCC's build did not enable either | 81 s | 56 s |
| `checked`, compilation | clang, and fmt compiled once instead of in every source | 1,230 s | 626 s |
| The same | A precompiled header | 626 s | under 530 s |

Fuzz seeds are handed out ten at a time instead of in one range per core. The newest engine gets half of 3,840 seeds, so every version has as many as in 0.3.0.

## What failed

- A precompiled header for clang-tidy saved only 5 to 10%, even with all Protobuf headers in it.
- One job per test class: regression tests that share a class expect a new cluster each, and timed out.
- One queue for all idle-priority jobs: a sweep that waited for 16 cores blocked 1,500 single-core jobs, while others in their serial phase held
  cores that they did not use. Single-core jobs now have their own queue.
- One process per instruction set for the pinned runs: at `-O0` it took over ten CPU minutes, which bounded the whole run. They now have 16 shards.
- Idle priority has no effect between Linux autogroups, so jobs get a process group but no `setsid`.
- ccache cannot share unity sources between checkouts while `__FILE__` is absolute. With `-fmacro-prefix-map` and ccache's `base_dir`, a second checkout builds in 26 s.

## Two phases

CI refused two submissions for tests that had passed minutes before. Idle priority protects only CPU time within one scheduling group. Builds also shared the tests' disk,
and Chromium starts a session of its own, which Linux gives as much weight as all other jobs together. So tests with deadlines now start after all other jobs, each in its own session.

No scheduler would have fixed the three tests that failed:

| Test | Cause | Fix |
|---|---|---|
| `measurements.test.js` | Its arm overlapped the post, and turned until the joint arrived | They no longer touch |
| `code_panel.test.js` | Software rendering delayed the page's commands, and `drive_to_point` circled its target from 24 ticks of delay on | Test pages draw 4 frames per second, and the example lowers its gain with the delay |
| `test_memory_crashes.py` | [A leader change forgot the count](bugs/simulators/bug-leader-change-forgets-interruptions.md) | The count is logged |

The Python tests of a live view failed when the cluster itself stalled. They now excuse up to 1.5 s around the times at which an idle student was stale too.
A first version excused any such time, and the memory test gained a restart; a second reader rejected both.
