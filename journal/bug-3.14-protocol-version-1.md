# A client of protocol 1 stalled, and took results from another generation

**Found by.** Reading, and independent tests of the clients.

**How it showed.** After a restore, the TypeScript SDK of 0.1.0 had no view for the age of the backup. After a forced
recovery it reported its abandoned, scheduled `removeBody` as applied, in 2 of 2 runs.

**Cause.** Protocol 1 has no generations. Its ticks never go back, and its client matches an acknowledgement with any frame
of that tick number.

**Fix.** A router compares the viewer's tick with a commit position that the leader confirmed after the subscription. A
student who is over 5 s ahead, or a spectator over 60 s, gets the final error `conflict`. Any other student's snapshot skips
180 ticks: the 120 for which a command can be scheduled, and 1 s of lag. On real processes, two such SDKs closed with that
error after the restore of a 20 s old backup, and continued after 3.0 s in a merge. None reported a wrong result.

**Failed attempts and limits.** The first build ended every student who held any abandoned tick. It passed its tests, but
breaks the promise that a version 1 view continues, on which the independent check's forced recoveries rely. So for up to 5 s
a new acknowledgement can still meet an abandoned frame that the SDK has kept. A lost command that was saved over 1 s after
the client's newest tick can still meet a new frame. The server can prevent neither without ending clients that it has promised
to serve: `OpenEpoch` does not say which ticks its client has seen, and `Subscribe` not which acknowledgements.
`ProtocolVersionOneGenerationTest` in tests/regression/test_known_issues.py shows the ambiguous tick, and is expected to fail.

**Test.** `VersionOneViewer.*`.

**Cost.** In a partition that was ever restored or recovered, each resume of a version 1 student takes 3 s, and its commands
of those seconds end as `saved`.
