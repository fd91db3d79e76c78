# Links on demand filled the logs of a large cluster

**Found by.** Reading the logs of runs with more than 64 nodes.

**Cause.** Both ends logged each closing of a link, also of one that was only unused for 5 s.

**Fix.** That closing is logged at the level `debug`. The links close as often as before, which bounds their number.

**Test.** `PeerNetworkTest.LinkClosesOnlyWithoutDialerAndData`.
