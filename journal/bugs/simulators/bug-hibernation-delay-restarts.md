# The manual omitted two delays of hibernation

- **Found by** an independent fault test, in which an unused arena hibernated after 90 to 120 s instead of 65 s.
- **Cause.** The delay is the leader's volatile state, so a new leader restarts it. Until a router watches the arena there, the timeout of any link restarts it once more,
  with the length for moving bodies (`bug-delay-closes-admission.md`).
- **Decision.** The manual now states both, and the behaviour stays. A new leader knows neither since when the arena is unused, nor which routers have its class.
  An early hibernation would cost that class its replicas and its admission; a late one costs only computation.
- **Tests.** `Arenas.LeaderChangeRestartsTheHibernationDelay` and `CutOffClass.*`.
