# An SDK below the rate limit got `rate_limited` after a stall

**Found by.** An independent test of the clients.

**How it showed.** A student sent 29 commands per second on both paths, and the uplink stalled for 3.8 s.

**Cause.** After 2 s the client only reported the path. The epoch continued on the other one, or on the same one while
the view was not live, so over 90 commands arrived together.

**Fix.** A command that has waited for 2 s always ends the epoch. Later commands wait for the next, which may use the
identity's reserve.

**Failed attempts and limits.** Other clients must still open the next epoch themselves. A leader cannot tell a stall
from a burst after idling, which it promises to refuse beyond 90.

**Test.** `CommandSessionTest.StalledEpochTakesNoFurtherCommandsAlthoughItsConnectionStays`.

**Cost.** On a link whose acknowledgements take over 2 s, commands also wait for each new epoch.
