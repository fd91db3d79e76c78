# One student's flood through a router slowed other arenas

**Found by.** An independent test of the API.

**How it showed.** 32 connections of one identity sent commands without pause, and another partition on the same leader
lost ticks.

**Cause.** A router may not refuse a command itself, because its copy may take the other path. So it forwarded every
excess command for the leader to refuse. Each new connection also had a full burst.

**Fix.** An excess command ends the connection's epoch with `rate_limited`, and later ones are dropped until the next
epoch resolves them. Each event loop of a router or gateway also keeps a bucket per identity, which outlives
connections.

**Test.** `SharedConnection.CommandFloodOfOneIdentityDoesNotReachTheLeader`.

**Cost.** Above 200 messages per second, a router's client gets `EpochEnded` instead of refusals. One hash lookup per
command.
