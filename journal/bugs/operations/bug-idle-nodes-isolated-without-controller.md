# Above 64 nodes, the controller's outage isolated idle nodes

**Found by.** An independent fault test.

**How it showed.** 60 s after the controller's hosts died, 4 of 17 gateways and 15 of 33 routers refused every token. 8 of 32 creations went to
partitions without a quorum.

**Cause.** An idle gateway or router linked only to those hosts. The last map's leader counted even if it was linked and had resigned.

**Fix.** Each keeps links to three other sequencers that answer. A gateway links to all of them after 1 s without the controller. A linked
sequencer's announcements override the map.

**Cost.** Three idle links per gateway and router: by calculation, 14 more per sequencer at 1,000 nodes. That size was not run again.

**Test.** `SparseClusterWithoutController`.
