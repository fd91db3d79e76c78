# Why the simulation missed data loss, and what replaced it

Release 0.1.0 passed its simulation sweeps and still lost acknowledged commands in three ways: two of
five members acknowledged after demotions, a member installed a snapshot before it had the blobs, and
a forced recovery left abandoned ticks in replicas and routers.

## Causes

| Missed fault | Why |
|---|---|
| Two of five acknowledge | A quarter of the runs did have five members. But no checker asked who had acknowledged, so only an actual loss could show it. That needs three process exits over 2 s apart, none of them undone, and then both remaining disks wiped. Independent faults, most of which end within seconds, almost never line up that way. |
| Snapshot without blobs | Segments had at least 32 ticks, so a lagging member lacked a few blobs and fetched them in one round trip. Only simulators were slowed down, so no member was behind with its blob writes. |
| Ready with a corrupt blob | The harness hid it. It read the damaged file and kept the disk in the budget until the scrub had repaired it, whatever the node reported. An operator has only the report. |
| Abandoned ticks | No run forced a recovery, because the checkers could not express an allowed loss. |
| Outages with a healthy majority | Progress was demanded only after all faults had ended. |

The common cause: the harness was written with the implementation, and took its limits for the promise.

## Decisions

**Schedules, then random faults.** More seeds do not help when a bug needs five faults in order. A
schedule fixes the order and draws the members, delays and kinds of damage. Random faults follow each
schedule, and overlap a third of the durability schedules. About 40% of the runs stay purely random, since
a schedule finds only what is near it.

**The budget uses the replication factor and `/readyz`.** A disk counts as repaired as soon as its
node says so. A false report thus leads to the next damage, and to a real loss.

**Check the invariant as well as the loss.** `quorum` fails if a command is acknowledged although no
majority of the replication factor ran after it was sent. It needs no knowledge of voters.

**A forced recovery's loss is bounded by its own report.** The harness samples the committed position
every 10 ms. The survivor's last entry, which the command prints, gives the last time at which the
survivor had everything. What clients saw before then must survive, what they sent after the majority
died is checked in full, and the lost ticks in between must be a suffix.

## Detection

On the code of 0.1.0, with `--schedule NAME`:

| Fault | Schedule | First failing seed | Failing seeds |
|---|---|---|---|
| Two of five acknowledge | `last_members` | 1 (`saved`), 6 (`quorum`) | 16 of 200 |
| Snapshot without blobs | `catch_up` | 51 (history unreadable) | 5 of 200 |
| Abandoned ticks | `forced_recovery` | 2 (`identical`) | 140 of 200 |
| Restart while a minority is down | `process_restart` | | 52 of 60 |
| Cut links freeze an arena | `link_cuts` | | 3 of 60 |

1,005 seeds without these five schedules, but with all new random faults, found none of them.

The first `catch_up` lost history in 2 of 400 seeds. It waited for a client's acknowledgement before
it destroyed the leader's disk, by which time the backfill had usually ended, and had small segments in a
quarter of the runs. Waiting for the commit index and always using small segments, changed together, gave
the rate above.

## New bugs

| Bug | Found by | Rate |
|---|---|---|
| A corrupt blob that the partition had deleted kept its member unready for good: no peer had it, and orphans were removed only by a ready member. | Damaging many blobs at once, with archival and deletions | 1 of 1,005 |
| Two replicas with different encoder faults disagreed on one tick and produced equal bytes for the next. The router kept that match, and viewers got a frame that did not decode. | Random faults | 1 of 1,005 |
| A viewer doubled its timeout with each router, and could not pass four cut-off routers within 30 s. | `link_cuts` | 1 of 200 |
| If the survivor restarted before a forced recovery was on disk, the empty replacements elected it in the old generation. Replicas kept the abandoned ticks, and a wrong hash was logged. | `interrupted_recovery` | 5 of 400, a third of them interrupted |
| Two survivors without a link both accepted a forced recovery, and led the same term. | `forced_recovery`, with survivors restarted | 2 of 400 |
| A survivor's old disk, from the time when it was the only voter, elected itself beside the real group. | A missing WAL file after `forced_recovery` | 1 of 4,000 |
| Restarts during a forced recovery left a blob lost although a returning member had it. | `interrupted_recovery` | 2 of 400, a third of them interrupted |
| The same through two further paths: a snapshot of the new generation erased the sign that blobs were inherited, and a fetch that the recovery had voided counted as proof of loss. | `interrupted_recovery` | 1 of 600 |
| A forced recovery gave a lost arena's id to the next new arena, and tokens name only the id. A new generation now skips 100,000 serial numbers. The log records that, because deriving it from the term would renumber the arenas in a log of 0.1.0. | Suspected by reading, then a check in `forced_recovery` | 19 of 50 |
| A gateway that was cut off from the controller answered 404 for an arena of a new partition. Answering 503 once it had noticed the cut was not enough: another seed asked within 0.6 s of the cut. A 404 now needs a linearizable read from the controller. A time limit on the map's age would only have narrowed the window. | The `experiment` checker | 1 of 1,010, then 2 of 60,000 |
| A member was ready with a corrupt blob on its disk. Its removal had ended the repair, but the file stays until the commit index is durable. Damage now counts until the file is replaced or gone. Waiting for all pending removals instead would make each deletion flap `/readyz`. | The `repaired` checker | 1 of 60,000 |
| A suspension left acknowledged scheduled commands out of the history (see below). | `suspension`, once `saved` no longer excused it | 14 of 18 |

## Scheduled commands of a suspended arena

They stayed in the arena's record, where no export showed them. At first the checker and the guarantee
were changed to allow that, which fitted the promise to the implementation once more.

| Option | Outcome |
|---|---|
| Acknowledge a scheduled command only at its tick | Delays the acknowledgement by up to 2 s, and changes the protocol's meaning |
| Export them in a new field of the last page | Every reader and the file format must learn the field, and the page has no size bound |
| Delay the suspension until their ticks have closed | An arena without verification holds its ticks, and crashes more simulators meanwhile |
| The suspension closes the remaining ticks, at most 120 (chosen) | They are ordinary unverified ticks, like those after the fatal one, so no reader changes |

The suspension record has a flag for this, so that a log of 0.1.0 yields the same state on each replay.

## Wrong guesses

- The first checker told generations apart by the state hash, to avoid trusting the protocol. But a
  command without effect changes a frame and not the hash, so 4 of 1,005 correct runs failed. Frames
  are now compared per reported generation, and their command count is checked against the log too.
- A forced recovery does not only lose commands. A deposed leader that survives has uncommitted entries,
  which the old majority had fenced and reported as not saved; the recovery commits them. So a refusal
  from the abandoned entries is void too, and a resent command can be applied twice (reached by 2 of
  1,005 seeds). No survivor can know of that fence, so the checker allows exactly this.
- After a failed wait for progress, commands scheduled for a later tick were reported as lost. A planted
  bug could then count as detected by the wrong checker. They are now excused only in such runs.
- "Exported after its deletion" (1 of 60,000) was the checker's error. It had sent its final export
  before a pending deletion was answered, so either order was linearizable. It now validates that file,
  and demands 404 from a second export.
- The first fix for reused ids passed its scenario test and failed 66 of 200 seeds. It put the generation
  into tick entries only, and a partition without a live arena proposes none.

Three more seeds of the sweep of 60,000 (20012773, 20029046 and 20040173 at c870b12) left a spectator `overloaded` while links were
cut. Its router had lost every sequencer just after a leader reported an overload. Frames still arrived on time, so the
client had no reason to leave, and nobody could report the end. A router without a leader now ignores that state. All
three seeds pass on that commit with only this change.

## Seeds that still fail

At 36f88df, 10 of 100,000 seeds from 40,000,000 failed, all after a forced recovery. db28e52 fixes three. There, 2 of 30,000
from 50,000,000 fail. A seed reproduces only on its own commit.

| Seeds | Failure | State |
|---|---|---|
| 40025465, 40029003, 40045370, 40073962, 50007212 | A lost arena's id is reused | [Diagnosed](forced-recovery.md) for the first four |
| 40066354 | A partition is forced on two survivors that have no link yet. An empty node answers the one at index 121 first, and the one at index 129 discards its log | The better log should win, or be kept |
| 40068394, 40091027 | A member stays unready: "another member was recovered by force while this one's majority worked" | Not diagnosed |
| 50010449 | A student's view stays `full` after the faults have healed | Not diagnosed; standby connections are the first suspect |

## Not covered

The disk budget counts sequencers, not members per partition, so it is not exhausted in clusters with
spare sequencers. A run loses its majority at most once, and saves no experiment in the
abandoned entries. Abandoned ticks are compared between viewers, but not replayed: their log is destroyed.

## Do the regression seeds' bugs still have tests?

New actors have shifted every schedule, so the seeds may no longer reach their bugs. I planted ten of the bugs again, nine of them in one build,
and each test below failed. No test had to be added.

| Seed | Test |
|---|---|
| 2200 | `RateLimiter.CommandsIssuedDuringAnOutageAreAdmittedAfterReopening` |
| 1430 | `UpstreamFault.StatusFromADeposedLeaderIsIgnored` |
| 1155 | `ViewHash.InjectedCorruptionOfOneBodyDependsOnTheSeed` |
| 2571 | `Arenas.SceneThatNoMemberCouldStoreIsStoredOnceTheDisksHaveRoom` |
| 143078 | `Sessions.CommandsThatAreResentInSeveralEpochsCountOnceTowardTheRateLimit` |
| 305 | `Members.CorruptBlobThatWasDeletedMeanwhileIsRemoved` |
| 465 | `FrameVerifierTest.ReplicasThatDisagreeOnOneTickDoNotVerifyTheNext` |
| 135 | `HttpApiTest.UnknownPartitionIsNotDeniedWithoutTheController` |
| 950006960 | `SlowOutcomeSearch.AnswersALaterEpoch` |
| 212 | `ObjectStorage.ReplacementOfAnArchivedArenaFetchesOnlyItsLocalBlobs` |

The other three were in the negotiated forced recovery, which [stored plans](recovery-plan.md) have replaced, so I did not plant them. Their
scenarios are `UnlinkedSurvivors.SimultaneousRequestsStartOneGeneration` (12107), `ForcedRecovery.OnTwoSurvivorsContinuesOneLog` (13227)
and `ForcedRecovery.OldDiskOfTheSoleVoterElectsNobody` (12782).

## A lost node that still leads

Seed 4112196 failed in the sweep for 0.4.0: a view stayed paused after a declared loss. The schedule repeated the declaration until every partition had a leader, and
assumed that an isolated leader resigns within 0.5 s. This one took 1.2 s, so the members of its partition were never told. The operator's command repeats and forwards
the declaration itself. The schedule now also continues while a lost node leads; a second reader found it as strict as before.
