# The rate of program changes held only per gateway

**Found.** By an independent fault test. A student who alternated between two gateways saved 138 times in 5 s, where 70 are allowed.

**Cause.** Each gateway had its own token bucket.

**Fix.** The bucket is in the partition's leader, like that of commands.

**Cost.** During the upgrade from 0.4.0, an upgraded gateway and a leader that is not yet upgraded apply no limit.

**Test.** `Programs.RateOfChangesHoldsAcrossGateways`.
