# Above 64 nodes, a tunnel needed a host of the controller

**Found by.** An independent fault test.

**How it showed.** With the controller's hosts down, a router that was cut from a leader got no frames and no acknowledgements, although both reached the partition's other members.

**Cause.** With a sparse map, a node probed only through those hosts, the only sequencers to which every node has a link.

**Fix.** After two rounds without an answer, each round also probes through two other linked sequencers, in turn.

**Cost.** Up to twice the probes for a silent peer that is not one of the hosts.

**Test.** `SparseCluster.CutLinkMovesIntoATunnelWithoutTheControllersHosts`.
