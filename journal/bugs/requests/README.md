# Bugs: requests

HTTP requests, commands and the cluster map. The [owner directory](../../owner-directory.md) has replaced the fixes of repeated creations.

- [A long chunked trailer aborted a router or gateway](bug-1.1-chunked-trailer.md)
- [Clearing offline students removed connected ones](bug-1.6-clear-connected-students.md)
- [A gateway with an old map omitted arenas](bug-1.7-stale-map-omits-arenas.md)
- [Limits of access control](bug-2.14-accepted-limits.md)
- [The header limit applied to each read](bug-2.6-header-limit.md)
- [A repeated teacher action was saved twice](bug-3.1-action-saved-twice.md)
- [A clear skipped the oldest students](bug-3.11-clear-large-roster.md)
- [A request got 503 and took effect](bug-3.2-refusal-after-commit.md)
- [The API accepted repeated fields and a `typ` that is no string](bug-4.13-api-input.md)
- [An SDK below the rate limit got `rate_limited` after a stall](bug-5.12-rate-limited-after-stall.md)
- [Spectators and aborted downloads used up a class's share](bug-5.13-shares.md)
- [A tick exceeded its command limits](bug-5.15-tick-command-limits.md)
- [The keep-alive timeout closed an active upload](bug-5.19-keep-alive-timeout.md)
- [`status ID` named the wrong cause of a pause or a suspension](bug-arena-status-names-wrong-cause.md)
- [In round 65, most input reports of a class got 429](bug-class-reports-start-a-replay-each.md)
- [A clear removed a student whom it did not name](bug-clear-truncates-ids.md)
- [A repeated action or link counted twice during an upgrade (partly open)](bug-key-forgotten-before-finalization.md)
- [A read got `no_quorum` when its leader changed while the object store hung](bug-new-leader-reported-as-lost-quorum.md)
- [A new leader accepted a creation from before partitions were added](bug-creation-during-growth-and-failover.md)
- [One idempotency key made two arenas while partitions were added](bug-creation-during-growth.md)
- [After a restore, every creation with a key needed partition 1](bug-creation-needs-first-partition.md)
- [A declined step got status 200](bug-declined-step-gets-200.md)
- [`DELETE ?version=1` deleted all versions of a program](bug-deletion-ignores-version.md)
- [A failed claim lists a student twice](bug-failed-claim-adds-participant.md)
- [At 4 MiB of programs, a whole class could not save](bug-full-arena-refuses-saves.md)
- [One student could stop a class from saving programs](bug-identities-fill-program-store.md)
- [A score that a fork had inherited could not be corrected](bug-inherited-score-not-correctable.md)
- [A command for the next tick did not come first in it](bug-next-tick-command-not-first.md)
- [The outdated entry of a deleted arena replaced its latest one](bug-outdated-entry-beside-retired-one.md)
- [Six oversized scenes aborted a gateway with 512 MiB](bug-oversized-scenes-abort-gateway.md)
- [Practice failed for most of a large class](bug-practice-fails-for-large-class.md)
- [Practice ran the old engine of an upgraded arena](bug-practice-runs-old-engine.md)
- [The rate of program changes held only per gateway](bug-program-rate-per-gateway.md)
- [A quota above 1,000 gave 503 with a false cause](bug-quota-above-1000.md)
- [A repeated creation made a second arena, or got 429](bug-repeated-creation.md)
- [A simulator's repeated fetches multiplied on a slow link](bug-repeated-fetches-multiply.md)
- [A repeated request undid later settings](bug-repeated-settings.md)
- [A pending partition served requests](bug-request-to-pending-partition.md)
- [A gateway's resend recreated a deleted arena or experiment](bug-resent-creation.md)
- [A resent program save got 409 although it was stored](bug-resent-save-conflicts.md)
- [Results omitted program versions, and a student could erase a round's inputs](bug-results-omit-program-versions.md)
- [A teacher exceeded the quota of running arenas](bug-running-quota-exceeded.md)
- [The scene of an older engine's arena made a gateway loop for ever](bug-scene-of-old-engine-loops.md)
- [A slowly sent request body had no deadline](bug-slow-request-body.md)
- [A new controller leader confirmed a stale map](bug-stale-map-confirmed.md)
- [A sequencer that was cut from the controller's leader kept a stale map](bug-stale-map-on-cut-sequencer.md)
- [A stored program save was answered with 429](bug-stored-save-is-rate-limited.md)
- [One student's replays blocked a gateway's teachers](bug-student-replays-block-teachers.md)
- [A removed student took the teacher's share of request bodies](bug-student-takes-upload-share.md)
- [A TLS response lost its end for a slow reader](bug-tls-response-truncated.md)
