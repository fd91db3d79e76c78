# Up to 64 nodes, a restarted node could not rejoin without the controller's hosts

**Found by.** The test of a restart beyond a split, whose partition elected no leader with a dense map, but did with a sparse one.

**Cause.** Only one end dials a link of the mesh. A restarted node knows only the controller's hosts, so the links that it had to dial never opened, and no sequencer gave it a map.

**Fix.** After 1 s without the controller, a node also dials the peers of the mesh on which it has a lease, as it does above 64 nodes.

**Test.** `RestartBeyondSplit.MembersThatConfirmedARevocationBringItAlong`, with a dense map.
