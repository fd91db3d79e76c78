# Tests timed out before a late hibernation

**Found by** 2 failures in about 110 runs of `test_deletion_removes_no_object_of_another_cluster_in_the_bucket` on oversubscribed cores:
the bucket had no object after 60 s.

**Cause.** The test's setup restarts the sequencers, so leaderships move back about 3 s later, while the new arena is awake. If a link of
the new leader then fails, the arena's class may be behind it, and the arena ticks for 60 to 65 s (docs/sequencer.md). Here the link
was a simulator's, which had been relayed since the restart and was replaced by a direct one. The wait had a timeout of 60 s.
Killing the leader and pausing a router for 3 s reproduces it every time; the eviction then takes 62 to 64 s.

**Fix.** The waits that depend on a hibernation have `HIBERNATION_TIMEOUT_S`, the documented 65 s plus the usual timeout. They assert what they did.
The product [was fixed later](../simulators/bug-hibernation-delay-restarts.md), for arenas that were unused before the change of leader and for the links of simulators.

## Not a race: HAProxy on too few cores

`test_promises_hold_through_router_and_gateway_failures` fails once joins through the proxy take about 1.5 s, and
`test_full_router_redirects_through_proxy` on half a core (known issue U12). On two cores the slowest join takes 0.6 to 0.8 s.
Four cores for these tests were tried and withdrawn after a review, because they would hide U12 instead of correcting a test.
