# Full disks

## Problem

All members store the same data, so their disks fill together. Ticks then used up the WAL's preallocated segments,
every member left service, and the one documented remedy, `arena delete`, needed the WAL too. Two layers retried and
logged each failed blob write: 600 lines a second. The simulation filled only a minority of disks, and emptied them
by itself.

## Options

| Option | Result |
|---|---|
| A ballast file, deleted when the disk fills | Not built. Pending blobs and ticks would take its space within seconds |
| Watch the free space of the file system | Not built. It misses quotas, and needs a threshold |
| Keep the WAL's spare segments (6 to 16 MiB) for deletions | Chosen. They are allocated already, and failing to create the next one is the signal |

A full node announces it with its leadership penalty, so leaders move away from it. A leader whose commits would need
a full voter refuses all entries but deletions. Deleting an archived arena used to load its record through the log;
it now removes the catalog entry and the files by prefix, which also deletes an arena whose record is lost.

A single full member keeps following until its reserve is gone, and then cannot learn of deletions. Withholding entries
from it would save the reserve, but it would then need a snapshot, for which it has no space either. It needs space
from the operator, or an empty directory.

The first test on real processes removed its filler file after the deletion, so it did not show that deleting suffices.
It now keeps the filler and deletes an arena of over 9 MiB. A node resumes once it can create a WAL segment of 8 MiB, so
deleting one small arena is not enough.

## Failing snapshots

Only the leader limited its log, so a follower with a working WAL and failing snapshots grew without bound. Ignoring
only the entries would make the leader resend its window every round trip. The member instead leaves service at the
leader's limit, as it does for a failed WAL, and counts as full from half of it, which leaves room for deletions.
