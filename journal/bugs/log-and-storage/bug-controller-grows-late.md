# An upgraded cluster of five served while its controller had three voters

**Found by** a review of the tests' history.

**Symptom.** Data with three controller voters was upgraded under a configuration with five. If two disks were lost as soon as the
cluster was ready, the controller needed a forced recovery.

**Cause.** The growth was an ordinary membership change, during which the leader serves.

**Fix.** A leader whose directory has no history yet marks a configuration with fewer voters than the replication factor as reduced. It then
serves, and publishes the first map, only once a majority of the five has its log. Later changes of `cluster.controllers` stay
ordinary ones, because hosts that have not restarted yet cannot join.

**Failed attempt.** The mark alone had no effect: it is stored only in a configuration with learners. They are now in the same entry.

**Review.** An independent review found that the first version also promoted absent hosts under a replication factor of 3, so that
one stopped sequencer stopped the controller (`Upgrade.AbsentHostsBeyondTheReplicationFactorBecomeNoVoters`). That
correction gave up the early growth under that factor altogether, which a review of the tests found. It applies again if all hosts run.

**Limit.** Before the first map, the controller's log is where the earlier release put it: on three disks.

**Tests.** `Upgrade.ThreeVotersGrowToFiveBeforeTheyServe`. `DemotedVoters.ArenasSurviveTwoLostDisksAsSoonAsTheyAreServed` forces
nothing any more; it depends on a race, and can pass without the fix.

**Cost.** One more commit before the first map. With a replication factor of 5, a listed controller host that does not run counts
as one of the two tolerated failures from the upgrade on.
