# Replacing a host of the controller

**Problem.** `cluster.controllers` was the controller's desired voters, and the addresses at which every node finds the cluster. A dead
host had to return under its own id, or every node had to restart with another list.

**Design.** The controller commits a list of hosts, and the log's ordinary membership change follows it. Until the first replacement there
is no list and the configuration applies, so other clusters store and send what they did before.

| Question | Decision | Rejected |
|---|---|---|
| Which list is current? | The highest revision of the node's history. A revision is at least the Unix time, and ties are broken by content | That of the installed map: a restarted sequencer's first map can be older than its stored list |
| How does it spread? | In the map, and in the message that a sequencer sends on each new link. A node of any role answers with a newer one | The log alone: a forced survivor, or an empty host, needs the list before there is a leader |
| Who stores it? | Every sequencer, in `controller_hosts`. Other roles need one configured host that runs | Rewriting configuration files, which the service cannot write |
| What about the old host? | It stays in the list as *leaving* until it does not vote | Dropping it at once: with a sparse map, nodes would close their links to a host that can still lead |
| Which sequencers may join partition 0? | Those in their own list, and those that have a member | All: while three configured hosts become five, an added leader with the old list would shrink the set again |

**Forced recovery.** The controller's plan needs promises from a majority of the desired voters, and the count included the survivor
unconditionally. A replaced host that still has its log is a survivor outside the set: with hosts 1, 2 and 4, the pairs (3, 1) and (2, 4)
would both have been majorities. It no longer counts itself. Majorities of two successive lists can still be disjoint, but only with the replaced
host in one of them, and while neither of that pair reaches a node that knows the newer list. One request changes one host, and
guarantees.md states the rest as an assumption.

**Identity.** A list names its history. An empty sequencer takes none: the running routers of a wiped cluster would give a new cluster a
desired voter that may not exist. When the history changes, other roles take the hosts from the new history's map. Until then they keep the old list's hosts, and dial
the configured ones while they know no leader.

**Addresses.** A host's address had three sources: the configuration as read at the start, the list, and the host's registration. Once there is a list, the
registration decides, and the controller copies it into the list. The other two only lead to the first map, the configuration before the list, because
an operator who moves all hosts changes only that.

| Rejected | Why |
|---|---|
| No addresses in the list | After a restart of all nodes with outdated files, the new hosts would not find each other |
| The list alone | A copied or moved cluster would have no address that works, and so no leader to correct the list |
| Dialing all known addresses in turn | A further mechanism, which keeps dialing addresses that are known to be dead |

## What the tests found

- A replaced host with the lowest id never learned of its replacement. Between hosts only the higher id dials, and nobody dialed a removed
  node. A node without a map now dials every configured host after 1 s.
- A map that became dense again ended the dialing of the controller's hosts, because those had leases too.
- `recovery_after_replacement` first failed on seed 99 with a lost blob. The schedule damages all other copies only in a cluster without
  spares, and read that from the initial shape. It now counts the sequencers.

The Spin models have no list of hosts; they check the membership change that it drives.
