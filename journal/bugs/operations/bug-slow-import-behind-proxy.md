# A slow import of over 8 MiB timed out behind the proxy

**Found by.** An independent test of the clients.

**How it showed.** A 12 MB file whose beginning replayed for three minutes got 504 from the shipped HAProxy after 120 s.

**Cause.** Progress began only once the whole file had arrived, and the gateway read only 8 MiB ahead of its replay.

**Fix.** If the replay holds the upload below 16 MiB in 30 s, progress begins during the upload, and the buffer grows so that
at least 1 MiB is read per 30 s. The HTTP server keeps separate deadlines for reading and writing. The file now imports in 182 s.

**Failed attempt.** Progress alone: HAProxy 2.6 ends an upload that is blocked for its server timeout, even while the response flows.

**Limit.** The buffer stops at 64 MiB, after about 28 minutes in which the replay uses almost none of the file.

**Test.** `SlowImport.ReportsProgressAndReadsOnWhileItsReplayThrottlesTheUpload`,
`HttpTest.StreamedRequestContinuesAndTimesOutDuringAStreamedResponse`.

**Cost.** Such an import holds up to 64 MiB instead of 8, and its errors arrive as the last line of a 200.

## The limit of 64 MiB

**Fix.** The buffer grows until the import's own timeout of two hours, which bounds it to 248 MiB.

**Test.** `SlowImport.KeepsReadingUntilItsTimeout`, a former expected failure. No import of that length was run behind a real proxy.

**Cost:** If all eight imports of a gateway replay that slowly for two hours, they hold 2 GiB instead of 0.5.
