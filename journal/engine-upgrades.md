# Changing an arena's engine version

Release 0.1.0 could load one engine version, so any fix to a physical result would have stranded every saved
experiment. The stepper now selects its rules by version. This entry is about the layers above it. The options were
weighed by reading the code; only the chosen ones were built.

## Where the change is recorded

1. **A field of the tick.** It would have to be added to the tail, segments, history pages, tick batches, experiment
   files and the SDKs' page parser. A place that missed it would show only as a hash mismatch.
2. **A field of the arena, read when a replica starts.** A replay from a file has no arena record.
3. **A logged command (chosen).** Every one of those paths already carries commands unchanged. Participant 0 never
   occurs in a log of 0.1.0, so no stored tick changes its meaning.

The command comes last in its tick, because scheduled commands already have acknowledged indexes. The world applies it
first, because a command of version 2 may arrive in the very tick that wakes the arena.

The leader proposes the version in its entry. If each member compared the arena with its own build instead, a new build
that applies the write-ahead log of 0.1.0 would insert the command into ticks whose hashes are already logged.

A fork takes the version of its checkpoint and is upgraded at tick 1 like any other arena. Upgrading inside
`World::create` would have changed the forks that 0.1.0 stored.

## Readers of 0.1.0

An old SDK refuses a scene or checkpoint of version 2 by its header. But it treats an unknown command as invalid and
continues, so across the change it would report `corrupt_data`. It reads a page's scene only in the first page, so no
page content can make it stop with the right error. The history endpoint therefore takes `engine_version_max`, by
default 1, and refuses a page that holds a later upgrade. Refusing every page of version 2 would have broken programs
that only read commands from the log.

## Scenes

The old tests checked that a scene compiles, and built an engine only if it had joints. None stepped a scene whose
anchors were omitted. Anchors are now fitted when the document is compiled, so stored binary scenes keep their meaning.
A client knows poses only to 4 mm and a tick late, so for commands the world fits them, from a new command type that says
which anchors were given. A stored scene that does not load suspends its arena once two simulators report it; before,
the arena stayed awake without a running replica, and the cluster never counted as healthy.

## Simulated time

`time_s` was `tick / 60` in three separate CSV writers, and no test paused while measuring. Counting paused ticks
during a replay would make the time depend on the checkpoint from which the replay starts. The stepper's own step count
is in every checkpoint, those of 0.1.0 included, so time comes from that. The three writers became one in C++.

## Lesson commands

- **Permissions.** Reading the controls and sending all of them back would race with another teacher and cost a replay.
  `change_permissions` has optional fields instead, so the world merges them.
- **Motor targets.** The world sets the motor's speed before each step, in proportion to the remaining distance. The
  solver needs no new constraint, and the motor stops within 0.001 so that the arena can hibernate.
- **Names, masses and joint angles.** Putting them into frames needs a new codec version, which SDKs of 0.1.0 would refuse
  live. They hardly change, so a gateway serves them on request, and the SDK derives the angle from the view.

## A checkpoint that overtook its hashes

An SDK test that waits for a hibernation checkpoint timed out once. The first guess, that a rover never sleeps under version
2, was wrong. Of 40 small arenas that were joined and left, only 27 had a checkpoint 18 s later. Simulators batch hash reports
for 8 ms but send digests at once, so a small checkpoint could be uploaded and stored before its tick was verified, and the
leader then deleted it. The fake simulator always reported hashes first. The leader now keeps such an upload until the tick
is verified: 40 of 40.

## FlatMap stays

Its memory is the hashed and stored encoding of version 1. `std::flat_map` is not in C++20, and the WebAssembly build has
no Boost. A library container would replace only the binary search and leave the byte view, reader and writer.
