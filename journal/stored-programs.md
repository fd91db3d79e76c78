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
- A full arena first drops the old versions of those who use the most. It keeps every newest version and every version that ran in a round.
- The page never asks a student to resolve a conflict. It saves the losing text as a further program.
- Results have the reports only on request, so that by default they equal those that `tickarena replay` computes from a file.

The simulation's `ProgramWriter` races saves and reads through all gateways under its faults. With the version check removed, 5 of 6 seeds fail.
