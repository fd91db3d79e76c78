# A backfill over a slow link never finished

- **Found by** an independent test on a link of 5 Mbit/s.
- **Symptom.** An emptied sequencer stayed at 1.9 of 11.7 MB while it received 48 MB.
- **Cause.** 16 responses queued for longer than their timeout of 3 s. Each was discarded, and its retry queued behind the others.
- **Fix.** A fetch that has no other node to ask waits while its peer keeps delivering late files, up to 30 s after the latest.
- **Failed attempt.** Extending only the requests that were pending when a file arrived. Blobs that each took over 3 s arrived
  between the retries.
- **Rejected.** Extending every fetch: one slow peer would then hold all 16 beside a fast one.
- **Test.** `SlowLinkBackfill.*`.
- **Cost.** On such a link, each peer sends a blob before the last one's copy is taken. If a peer's disk hangs after a late file,
  a read can wait 30 s instead of 3.
