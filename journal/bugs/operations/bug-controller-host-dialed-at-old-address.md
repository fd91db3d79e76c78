# After a replacement, nodes dialed the controller's hosts at outdated addresses

**Found by.** Two independent fault tests.

**How it showed.** A host that returned at another address was dialed at its old one, so one further failure paused partitions. A copy of an `up`
directory did not start. After all three hosts were replaced, running nodes never joined the empty cluster of a restore. `init --add` copied an outdated
`controllers`, which was read in the code.

**Cause.** An address from the process's start overrode the list, and the list's address was never updated from the host's registration. A change of
history returned to the hosts from the process's start. `up` always configured the first sequencers.

**Fix.** The registered address applies, and a new history's map names its hosts ([design](../../controller-replacement.md)). `up` and `init --add` write the committed hosts.

**Cost.** One more log entry when a host changes its address. After a replacement, a host must be reachable at its own `peer_address`, as other nodes must.

**Test.** `ControllerReplacement.ConfiguredHostReturnsAtAnotherAddress`, `ReplacementsChangeTheirAddresses` and `NewClusterOnTheReplacementsIsFollowed`;
`test_copy_starts_after_all_controller_hosts_were_replaced`; `test_controllers_come_from_the_running_cluster`.
