# Streaming exports and imports

## Problem

A gateway held a whole experiment file in memory, so files were capped at 32 MiB, which 300 students pass in minutes.
A generated lesson of 90 minutes (324,000 ticks, 48.6 million commands with random speeds, 1,500 bodies) has 448 MB.
The cap did not even bound memory, because a finished file left the budget before it was sent. The tests used files of
a few kilobytes and clients that read at once.

## Exports

The server pulls: it fetches and compresses the next page only when the socket has taken the last one. Downloads of
one partition take turns, two at a time, so 30 of them load its leader as much as two.

Peak resident memory of a gateway that imports an 11 MB file and then serves downloads of it that nobody reads:

| Version | 60 downloads | 300 downloads |
|---|---|---|
| 0.1.0 | 887 MiB | Not run |
| Streamed | 103 MiB | 311 MiB |
| With each chunk allocated once | 73 MiB | 173 MiB |

The middle row was a surprise: appending the two bytes that end a chunk doubled the string that held it.

## Imports

| Option | Why not |
|---|---|
| Raise the cap | 448 MB, twice, per import |
| Spool to the gateway's disk | A gateway has no data directory |
| An upload session of many requests | The replay's state lives in one gateway, and a proxy balances each request |
| **One request, read as fast as it replays** | Chosen |

A restored record lists all its segments in advance, which a single pass cannot know. An import's record lists only the
first, and each uploaded segment announces the next. The arena stays invisible while a blob is missing, as before.
The price: a damaged file is refused when the damage is reached, not before the replay, and its verified beginning
stays hidden on the sequencers for a day.

The idempotency key is the file's chained checksum after its first page. A key from the client would not help someone
who runs the command again. The key also selects the partition, by rendezvous hashing, since only that partition knows
it. A repetition replays the file and uploads only the missing segments. Two files could share a first page and differ
later, so a repetition compares the stored last hash with its own.

A small file can replay for longer than a proxy's timeout with no byte moving. Interim 1xx responses would keep the
status code, but the SDKs' HTTP libraries do not pass them on. So a client may ask for lines of progress, with the result as
the last line. A refused upload is still read to its end, because browsers and urllib read no response before that.

Through the shipped HAProxy file, the command line and both SDKs each imported and exported the lesson at the same time.
The imports outlasted the proxy's 120 s timeout, and no gateway exceeded 80 MiB of resident memory.

## Saves

A viewer gets a tick as soon as two replicas agree, before the log has its hash, so a save now waits for it. The first
attempt waited for the committed tick, and only if the arena had replicas. Both were wrong: an action is acknowledged for
the next tick, and a waking arena has no replica yet. Reading the controls had the same two faults.

A save without `last_tick` names another range each time, so its retry got `conflict`. Returning the earlier experiment
for ever would hide a reused name. It counts as a retry for two minutes, twice the SDKs' request timeout.

## Backups

`restore --merge` knew only the arenas that a restore had created, so it duplicated those that the backup was taken from.
A backup's `deleted/` is pruned after 30 days, counted from a time stamp that the first run of this version writes,
so that an upgrade erases nothing at once.
