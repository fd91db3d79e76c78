# Running test suites concurrently

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Problem

`.ci/run` took 28 minutes on 32 cores, against an aim of 15. The suites with real clusters ran one after another although
they mostly wait, and the sanitizers' tests came after all of them.

## Decision

`scripts/test` runs groups of suites concurrently, and now also has the sanitizers and clang-tidy, so `.ci/run` has no job
control of its own. Four constraints shaped the groups:

| Constraint | Consequence |
|---|---|
| `package` rebuilds `web/dist` and the SDK | It runs first, alone |
| `independent`, `access` and `conformance` draw random subnets from one loopback range and use fixed ports; so do `operations` and `threads` | Each set shares a group, so that two clusters cannot collide |
| Fault tests have deadlines | Builds and suites that only compute run at idle priority, and cluster suites overlap only on 32 cores or more |
| A fuzz input fails after 60 s of wall time, and each full-width build needs tens of GiB | `fuzz`, `dst`, `planted_bugs` and `clang_tidy` each fill the machine, so they share one group |

The files of `e2e` still run one at a time: several of them reinstall the Python SDK into one directory.

## Result

`package smoke operations access conformance e2e` passed in these groups on 16 cores at a load average near 50. The five cluster
suites took 388 s together; their own durations add up to 716 s. This entry has no time for a whole `.ci/run`.
