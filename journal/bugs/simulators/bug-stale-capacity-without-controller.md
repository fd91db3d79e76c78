# A cluster that loses its controller at capacity stays at capacity

- **Found by** reading, and confirmed on real processes.
- **Symptom.** Of six sequencers, two controller hosts were killed while the cluster refused arenas. After 30 s it used 0.09 cores,
  but still answered creations and joins of hibernated arenas with `overloaded`, and woke no arena for an earlier token. If the load
  ends before the controller fails, all three succeed.
- **Cause.** Gateways and partition leaders admit arenas by the loads in the last cluster map, which only the controller renews.
- **Fix.** Simulators send their loads to the leaders, which admit wakes. Without the controller, gateways accept creations, which only store an arena.
- **Test.** `ControllerOutage.ArenaIsCreatedIfTheLoadEndsDuringIt`.
