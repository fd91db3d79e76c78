# The sequencer's cost at 2,000 arenas: additions

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

`tickarena-bench sequencer` was then removed, because `tickarena-bench run` reports the same figures from
the real assembly. The command of that name in "Plain arrays" is a new one.

## Plain arrays

Sessions are now a `SessionTable`: one array indexed by participant, and one of outcome rings. Protobuf is only
their stored form. Entries are written through one reused message and read as views of the payload. A proposed
command starts with the bytes of its logged form, so history and simulators get a copy of them.

`tickarena-bench sequencer --arenas 1000` (270,000 commands/s), alternating: 1.87, 1.90 and 2.02 cores before,
and 1.83, 1.68 and 1.62 after. That includes one more fix: direct writes were copied to their aligned buffer byte
by byte, which was 2.6% of the samples.

I expected half. But a fifth of the samples are the kernel zeroing pages for a heap that still grows in so short
a run, over a third are other kernel work, and most of the rest are first touches of a session on the leader, which no
layout avoids. The prefetching of entries therefore stays, with two levels for a command instead of six.

An arena's tail stays a Protobuf message. It is a few flat arrays already, and every reader of history uses it.
