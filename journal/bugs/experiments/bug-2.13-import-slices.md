# A crafted import held a replay thread for minutes

- **Found by** fuzzing and a review of the second release. A file of 1,620 bytes took 18.7 s for one tick (fuzzing.md).
- **Cause.** A slice ran at least eight whole ticks, each with up to 16,384 commands, and counted a command like one body
  step. A rover claim in a crowd tries up to 544 positions. Ticks in which nothing moves also counted almost nothing.
- **Fix.** The world can apply a tick's commands in parts, so a slice can end within a tick. It ends after 32 commands other
  than forces and drives, or 256 ticks. No limit on files became stricter, so every export still imports.
- **Rejected.** Weighting commands in the total work limit: it could refuse the cluster's own exports.
- **Test.** `ReplaySlices.*` in tests/unit/history/experiment. They count slices and compare the hashes; no time was measured.
- **Cost.** More slices. A crafted import still takes its turns on a thread until its timeout.
