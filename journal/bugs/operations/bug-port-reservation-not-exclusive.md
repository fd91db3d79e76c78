# Two local clusters can reserve one port

- **Symptom.** That of [bug-copy-takes-ports-of-starting-cluster](bug-copy-takes-ports-of-starting-cluster.md).
- **Cause.** A reservation needs `SO_REUSEADDR`, so that its node can listen. That option also admits a second reservation while nobody listens.
- **Fix.** A reservation also binds an abstract Unix socket that is named after its address. Such a name has a port's scope and lifetime, which a
  lock file lacks. Passing listening descriptors to the nodes was rejected: connections to a dead node would then be queued instead of refused.
- **Test.** `PortReservation.ExcludesAnotherWhileNobodyListens`. `CopiedDirectoryTest` no longer waits until the original's nodes listen.
- **Cost:** one more descriptor per port in `up`.
