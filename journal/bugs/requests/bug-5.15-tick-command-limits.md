# A tick exceeded its command limits

**Found.** By independent tests of the cluster and of retention. A tick took 3,600 scheduled commands instead
of 2,048, and a clear of over 16,384 students logged a tick that no import accepts.

**Cause.** The leader counted only committed commands toward a target tick. All removals of a clear or a link
went to the next tick.

**Fix.** The leader counts proposed commands too. Entries of version 2 put at most 4,096 removals into a tick,
and the rest into the following ones.

**Test.** `Sessions.TargetTickAcceptsItsLimitOfCommandsThatArriveTogether`;
`AccessRecords.LargeClearIsSpreadOverTicks`.

**Cost.** Format version 2. The largest clear takes 16 ticks, and a cleared student who returns within them
can lose a new rover.
