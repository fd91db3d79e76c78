# A client of protocol 1 stalled, and took results from another generation

**Found by.** Reading, and independent tests of the clients.

**How it showed.** After a restore, the TypeScript SDK of 0.1.0 had no view for the age of the backup. After a forced
recovery it reported its abandoned, scheduled `removeBody` as applied, in 2 of 2 runs.

**Cause.** Protocol 1 has no generations. Its ticks never go back, and its client matches an acknowledgement with any frame
of that tick number.

**Fix.** A student's snapshot skips 180 ticks: the 120 for which a command can be scheduled, and 1 s of lag. On real processes,
two such SDKs continued after 3.0 s in a merge, and none reported a wrong result.

**Failed attempts and limits.** Two further fixes were built, passed their tests, and were undone: ending every student who held
an abandoned tick with `conflict`, and ending only views that were over 5 s ahead (spectators: 60 s). Both break the promise that
a version 1 view stays stale until the new generation reaches its tick, and then continues. So the stall remains, and during it
a new acknowledgement can still meet an abandoned frame that the SDK has kept. A lost command that was saved over 1 s after
the client's newest tick can still meet a new frame. The server can prevent neither without ending clients that it has promised
to serve: `OpenEpoch` does not say which ticks its client has seen, and `Subscribe` not which acknowledgements.
`ProtocolVersionOneGenerationTest` in tests/regression/test_known_issues.py shows the ambiguous tick, and is expected to fail.

**Test.** `VersionOneViewer.*`.

**Cost.** In a partition that was ever restored or recovered, each resume of a version 1 student takes 3 s, and its commands
of those seconds end as `saved`.
