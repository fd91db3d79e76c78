# Objects were deleted before their delay after an outage of the controller

**Found by.** An independent fault test: with `deletion_delay_s = 60` and 70 s without the controller, an object went after 2.6 s.

**Cause.** The release time came from the members' clocks in the cluster map, which stand still without the controller.

**Fix.** The leader logs the later of that time and its own. The plain maximum would let one clock that is years ahead postpone all later
deletions, so a leader that is over an hour ahead of the map logs no time.

**Cost.** A wrong clock can postpone deletions by an hour, or for as long as its node leads.

**Tests.** `ObjectStorage.DeletionDelayHoldsIfTheClocksInTheMapAreOutdated`, `WrongClockOfAFormerLeaderPostponesNoDeletion`.
