# Bugs: tests

Tests and documents.

- [Contradictions in the documents, and a missing log line](bug-5.25-documents.md)
- [Tests had been made less strict](bug-6-weakened-tests.md)
- [The model, the stall test and the independent check had gaps](bug-checks-had-gaps.md)
- [Tests of classes fail on saturated cores, because joins are slow](bug-class-tests-require-fast-joins.md)
- [The test of full disks expected all three WALs to reach their reserve](bug-full-disk-test-expects-three-reserves.md)
- [`--router-url` does not pin the benchmark's viewers](bug-benchmark-viewers-not-pinned.md)
- [Two fuzzers did not check the memory that a server holds](bug-fuzzers-ignore-held-memory.md)
- [An incremental WebAssembly build encoded wrong command types](bug-incremental-webassembly-build.md)
- [The lesson's browser test failed now and then](bug-lesson-test-races-navigation.md)
- [The manual of 0.4.0 contradicted itself, and the upgrade steps were incomplete](bug-manual-contradicts-itself.md)
- [The recorder of a release's data failed on 0.5.0](bug-release-recorder-is-refused.md)
- [A test of deleted keys depended on the order in which nodes report](bug-restore-test-depends-on-start-order.md)
- [The restore check expected a revocation that followed the backup](bug-restore-test-expects-later-revocation.md)
- [The simulation's timeout ended runs that made progress](bug-simulation-timeout.md)
- [Two test clusters could draw the same subnet](bug-test-clusters-share-subnet.md)
- [Tests timed out before a late hibernation](bug-tests-time-out-before-late-hibernation.md)
- [A browser test's program was inserted before the starter program](bug-test-prepends-program.md)
