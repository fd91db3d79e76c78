# A gateway accepted tokens after a pause of over 60 s

**Found by.** An independent fault test.

**How it showed.** After 70 s of SIGSTOP a gateway accepted a token, where after a cut of 70 s it answered 503.

**Cause.** Silence is counted in checks, so the old links still counted as responsive, and contact was recorded before the timeout was tested.
A map from before the pause also counted as contact.

**Fix.** The timeout is tested first, and its end resets the links to the sequencers. A request that is read before the first check after
the pause is checked again after its leader's answer. Only an admin's read of the gateway's own map has no such answer, and can return the map from before the pause.

**Test.** `RevocationPaths.PauseCountsAsTimeWithoutASequencer`.
