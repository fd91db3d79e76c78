# Stored programs

## Problem

A program lived in one browser's `localStorage`. The teacher could not read it, a second device got the default program, and a result said nothing about how it was earned.

## Options

| Option | Result |
|---|---|
| A blob per version | Not built. Blob names, audits, repairs, backups, restores and the object store would each need a further kind, for files of a few hundred bytes |
| A logged `start_program` command with a digest | Not built. It would put the digest into the history, but the client still chooses it, so it proves no more than a report does |
| Compressed versions in the arena's record | Chosen. Replication, snapshots, archival, backup, restore and deletion already carry the record |

The price is memory in each sequencer while the arena is resident, hence 4 MiB per arena. An arena without programs pays nothing.

## Rules

- A save names the version that it replaces, and the log decides the race. A repetition is recognized by its equal text, so it needs no key.
- Ids are never reused, and a creation that began before a deletion is refused, so that a delayed copy cannot bring a program back.
- A full arena first drops the old versions of those who use the most. It keeps every newest version. Release 0.4.0 also kept every version that ran, which locked a full class out.
- The page never asks a student to resolve a conflict. It saves the losing text as a further program.
- Results have the reports only on request, so that by default they equal those that `tickarena replay` computes from a file.

The simulation's `ProgramWriter` races saves and reads through all gateways under its faults. With the version check removed, 5 of 6 seeds fail.

## The cost of a full store

4 MiB can be 100,000 versions. As messages they take 9 to 13 ms to serialize and 12 to 49 ms to parse, and a sequencer's only thread does that
at each snapshot, archival, load and backup. A save took 7 ms at 40,000 versions.

| Option | Result |
|---|---|
| Cached sizes per participant | Not built. It fixes only the save |
| Also a limit on an arena's versions | Not built. It would drop versions that the manual promises to keep, and stored arenas exceed it |
| Each participant's programs as serialized bytes | Chosen. The wire format is the same, a size is a string's length, and the record is copied with `memcpy` |

A change parses its own entry of at most 48 KiB. Only a full arena needs to know what the other entries can give up, which a cache outside the
replicated state remembers. With 600 saves/s into one arena, three sequencers use 0.48 cores at 12,000 versions and 0.64 at 36,000, of which 0.3 are other arenas'.

## Which inputs may expire

Only the world knows the current round, and a sequencer has none. A rule that trusts reported numbers lets a student erase a round with false ones.

| Option | Result |
|---|---|
| Count the `start_round` commands in the log | Not built. The world declines some, and a fork inherits rounds |
| A gateway checks each report by a replay | Not built. Even with a cache it adds up to a second of computation per round and gateway, and reports would depend on the simulators |
| Keep 64 rounds, and replay only when a participant has them all | Chosen. False reports can only fill their sender's own 64 |

A run stores its program's name only once per round, so that a further run takes about 8 bytes.
