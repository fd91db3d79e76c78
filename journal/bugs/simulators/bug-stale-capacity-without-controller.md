# A cluster that loses its controller at capacity stays at capacity

Open.

- **Found by** reading, and confirmed on real processes.
- **Symptom.** Of six sequencers, two controller hosts were killed while the cluster refused arenas. After 30 s it used 0.09 cores,
  but still answered creations and joins of hibernated arenas with `overloaded`, and woke no arena for an earlier token. If the load
  ends before the controller fails, all three succeed.
- **Cause.** Gateways and partition leaders admit arenas by the loads in the last cluster map, which only the controller renews.
- **Fix.** None was attempted. Ignoring an outdated map would admit arenas to a cluster that is still full, which slows the running
  ones or exhausts the simulators' memory. Nodes would have to report their loads without the controller.
- **Test.** `ControllerOutage.ArenaIsCreatedIfTheLoadEndsDuringIt`, an expected failure.
