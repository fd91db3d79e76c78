# Bugs: experiments

Saves, exports, imports, forks and retention.

- [One wrong clock deleted new arenas](bug-1.14-clock-ahead-retention.md)
- [A confirmed export was missing after a power loss](bug-1.18-export-not-durable.md)
- [A crafted import held a replay thread for minutes](bug-2.13-import-slices.md)
- [Two concurrent imports with different ends both succeeded](bug-3.10-concurrent-imports.md)
- [An import labelled old ticks with the newest engine version](bug-3.22-import-engine-version.md)
- [Saves returned another range, or a final error](bug-3.22-saves-and-trimmed-ticks.md)
- [A repeated import confirmed an experiment that did not exist](bug-3.9-import-of-deleted-experiment.md)
- [A long experiment could not be forked after an import or a trim](bug-5.14-long-experiment-fork.md)
- [Archived arenas were not trimmed, and one lost checkpoint stopped all trims](bug-5.18-trims-of-archived-arenas.md)
- [Forks and imports bypassed admission, and interrupted imports the quota](bug-7-fork-and-import-admission.md)
- [Saves omitted the last ticks of an arena that an earlier release had restored and archived](bug-archived-ticks-unverified.md)
- [`arena fork` omitted an acknowledged action](bug-command-line-fork-omits-last-action.md)
- [An import lacked the last ticks of `arena export`](bug-export-ends-with-unverified-ticks.md)
- [An export omitted acknowledged scheduled commands](bug-export-omits-scheduled-commands.md)
- [An export reported success after its wait for verification timed out](bug-export-timeout-is-silent.md)
- [A repeated fork made a second arena after a restore changed its source's id](bug-fork-after-changed-source-id.md)
- [A fork returned another arena's fork, and a repeated one needed simulators](bug-fork-of-another-copy.md)
- [A fork with a key returned the fork of another experiment](bug-fork-of-reused-experiment-id.md)
- [The fork of a waiting arena lacked an acknowledged action](bug-fork-of-waiting-arena-omits-action.md)
- [A fork or export omitted the last commands](bug-fork-omits-last-action.md)
- [An import took its engine version from the file's header](bug-import-trusts-header-engine-version.md)
- [An imported name that was not UTF-8 made the results invalid JSON](bug-imported-name-breaks-results.md)
- [A save that was repeated while the first was in progress got `conflict`](bug-overlapping-save-retry-conflicts.md)
- [A repeated import created a second arena](bug-repeated-import.md)
- [A replay of an arena omitted the last commands](bug-replay-omits-last-command.md)
- [Nothing said whose rovers an experiment shows](bug-replay-without-names.md)
- [The manual misnamed what `history_hours` counts](bug-retention-counts-paused-ticks.md)
- [After a clock correction, a save answered 201 and saved nothing](bug-save-after-clock-correction.md)
- [Reads of the world omitted an acknowledged action](bug-stale-controls-after-action.md)
- [A save or export reported the engine version from before its wait](bug-stale-engine-version-after-wait.md)
- [A long transfer got no retry, and a join of an imported arena timed out](bug-transfer-retry-and-imported-join.md)
- [A waiting arena refused results, exports, saves and forks](bug-waiting-arena-refuses-results.md)
