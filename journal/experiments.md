# Experiments

Problem: a class must be able to name a tick range, keep it as safely as the log, take it away in
one file, and start again from one of its ticks. No alternative below was built; they were rejected
on reading the code.

## A reference, not a copy

History is deleted only with its arena, so an experiment is a few fields in `ArenaRecord`. Snapshots,
recovery and backfill carry it with no new code, and the save entry follows the range's commands and
hashes in the log, so its commit proves them durable. A copy in a blob would need a second
acknowledgement rule, since blobs are written after their entry commits.

The cost is that deleting the arena would destroy it. The refusal is decided when the deletion is
applied. A check in the gateway would let a save be acknowledged between the check and the deletion.

The name is the idempotency key. A separate key would be one more field that teachers never see, and
two experiments of one name are of no use in a list. A repeated request that omits `last_tick` gets
`conflict` on a live arena, with the saved range in the message, and creates no duplicate.

## Where a fork is replayed

The sequencer keeps only the two newest checkpoints, so the state of an older tick needs a replay from
the scene: 162,000 ticks for a 45-minute lesson.

| Option | Why not, or why |
|---|---|
| Replay in the gateway's background threads | Needs a job queue, progress, cancellation and a cap on the length, and competes with command relaying for cores. |
| Convert the state into an ordinary scene | No change to the world, but loses contact impulses, sleep and the joints' reference angles, and renumbers bodies. Not exact. |
| Replay in the caller, upload the checkpoint | Chosen. The cluster only serves history pages and validates one checkpoint. Arena, experiment and file are one code path. |

`World::load` already treated its input as untrusted. `World::create` recognizes a checkpoint by its
magic, so the sequencer, simulators, export and browser handle a fork as a scene and did not change.
Ownership is dropped because participant ids restart in the new arena: its first student would
otherwise inherit another's objects.

Importing a file's ticks as history was left out. The log's hashes mean "two replicas agreed". Uploaded
hashes would break that, and a wrong one would fence every replica of the arena.

## Moving the replay into the gateway

The web app and SDKs need forks and files too, and a spectator's link must not start a replay from tick
1. The first option above now applies, and its costs are bounded: one in eight checkpoints is kept, a
save stores its exact starting state, and work is counted in body steps, not time, so that a refusal does
not depend on the machine's load. Readers of an experiment cause no replay on a server.

Imports now keep their ticks. The objection above holds for an arena that ticks, so an imported arena
never does, and the gateway replays the whole file first.

## One file format

The earlier history file had no name, range or checkpoint, and ended at an empty record with
independent checksums, so bytes after the end were ignored. The experiment file replaces it. A whole
arena is the range from tick 1. The header's range defines the end, and checksums are chained. The
test truncates a file at every offset and flips a bit in every byte.

## Checks

A 5,000-body pile exported from tick 200 to 399 is 403 kB, nearly all checkpoint; a 20-body pile with
211 ticks is 3.4 kB. Since a fork's checkpoint comes from a client, a test replaces each byte of two
small checkpoints, and runs every accepted one through commands, frame encoding, decoding and reload.
It found nothing, also under the sanitizers. A fork of a really suspended arena was not run: that needs
a planted crash in the simulators.
