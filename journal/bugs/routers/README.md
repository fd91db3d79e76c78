# Bugs: routers

Fan-out, viewers and relays.

- [One student's flood through a router slowed other arenas](bug-2.10-command-flood-through-router.md)
- [A viewer could make its loop check 50 signatures a second](bug-2.13-router-signature-checks.md)
- [Idle connections took all of a router's descriptors](bug-2.9-idle-connections-exhaust-router.md)
- [A router repeated `not_found` and `corrupt_data` after their cause had ended](bug-3.6-router-repeats-watch-error.md)
- [Standby connections added load to a late router](bug-5.22-standbys-on-late-router.md)
- [A student had no view for up to 11 s in a TLS surge](bug-5.22-tls-surge.md)
- [Joiners starved on a saturated loop](bug-5.27-joiners-starve.md)
- [Spectators starved behind students](bug-5.27-spectators-starve.md)
- [A router that had paused never got frames again](bug-5.4-resubscription-overflow.md)
- [A saved command had no outcome while its link was full](bug-5.5-outcome-on-full-link.md)
- [A client did not reach a healthy router](bug-5.6-healthy-router-not-reached.md)
- [A student stayed `full` although a router had room](bug-5.7-promoted-standby-evicted.md)
- [A slow path alternated between direct and relayed](bug-7-relay-flapping.md)
- [A clear removed students whose routers were cut off](bug-clear-without-routers.md)
- [A router that was cut from two replicas got no frames while another reached them](bug-cut-router-gets-no-frames.md)
- [Replicas stayed on simulators that no router reached](bug-replicas-unreachable-by-routers.md)
- [Routers subscribed to each other and kept an empty arena awake](bug-router-cycle-keeps-arena-awake.md)
- [Refusals prolonged a surge to 18 s](bug-refusals-prolong-surge.md)
- [A growing descriptor table stalled all loops of a router](bug-descriptor-table-stall.md)
- [Above 64 nodes, a tunnel needed a host of the controller](bug-tunnel-needs-controller-host.md)
- [The stage `written_to_student` counted ticks that the other path had delivered](bug-written-age-of-skipped-ticks.md)
