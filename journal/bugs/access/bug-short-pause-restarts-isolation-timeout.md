# A pause of under 60 s restarted the isolation timeout

**Found by.** An independent fault test.

**How it showed.** A gateway was cut off, and paused for the first 49 s. At 69 s it still answered a revoked admin's reads of its map.

**Cause.** After the pause, the dead links counted as responsive until their next probe, and buffered maps counted as contact.

**Fix.** A pause of 6 s or more resets the links to the sequencers, so only a new link counts. Running peers have closed the old ones by then.

**Limit.** A shorter pause can still delay the timeout by its length. If the sequencers were paused too, the reset costs a reconnection.

**Test.** `Isolation.PauseBelowTheTimeoutDoesNotRestartIt`.
