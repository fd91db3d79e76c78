# A revocation was confirmed in a split after the controller's hosts had restarted

**Found by.** An independent fault test.

**How it showed.** The controller's hosts restarted during a split. 70 s later a revocation got 201, and its subject deleted an arena on the other side.

**Cause.** The controller keeps the reported members of a partition only in memory. After the restart the check saw only the desired members, among which the planner had
replaced the unreachable ones.

**Fix.** A partition without reported members counts as unconfirmed, also for `key disable` and `key delete`.

**Cost.** While a gateway or router is down and a partition has had no leader since the controller's hosts restarted, revocations take effect but get 504.

**Test.** `SplitNetwork.RevocationIsNotConfirmedWhileTheMembersAreUnknown`.
