# A forced recovery applied a command that was reported as not saved

**Found by** the simulation.

**Symptom.** A leader is cut off with uncommitted entries. Its successor reports their commands as not saved, the
majority is lost, and the forced survivor commits them. A client that resends such a command has it applied twice.

**Cause.** The survivor's disk does not show whether the successor committed or replaced those entries.

**Fix.** The first analysis said that all evidence was on the lost disks. That was wrong: every answer passes through a
gateway or router that has received the successor's announcement. That announcement now names the last committed entry of
the preceding terms, and every node keeps these *term ends* in memory. A leaderless member with uncommitted entries asks all
nodes for the end of its last term, and a forced recovery discards what follows it. Those entries were never committed, so no
acknowledged command is lost. A term end includes a hash of its payload, because positions repeat after a rollback of all disks.

**What remains, and why.** No node may be left to ask: all that heard the successor have restarted, or are cut off until the
recovery has taken effect. Take two runs that differ only in whether the deposed leader's last append reached a follower before
the cut. In the first the successor acknowledges the command, and in the second it reports it as not saved. It must do one or
the other, since commands get outcomes while one member is down. After the loss, every reachable node has the same state in
both runs, so the survivor acts alike in both. Keeping the entry breaks the refusal of the second run. Dropping it loses the
acknowledged command of the first, although the survivor holds it. The entry is kept, because a loss is worse. Only a further
durable copy could tell the runs apart, and gateways, routers and simulators have no disk.

**Rejected, by argument.**

| Option | Outcome |
|---|---|
| Drop only entries that were never sent | A leader sends until its failure timeout, by which time its window of eight entries is full |
| Answer "unknown" or nothing until the deposed leader has synced the fence | Every ordinary failover would lose final outcomes |
| Clients return their refusals after the recovery | The ticks are applied by then, and a client may be gone |

**Tests.** `DeposedSurvivor.*`. Its last two tests are the two runs above, and the second is marked as expected to fail. The
simulation's checker no longer excuses any fenced copy; 24 of 160 runs of the two forced schedules discarded entries.

**Cost.** Up to eight term ends per announcement, and 256 per partition in each node's memory. A leaderless member with
uncommitted entries sends each node four small queries a second.
