# A repeated request undid later settings

**Found.** By reading, and then reproduced on a cluster: `keeps_running=true` committed, its response was
lost, another gateway set it to false, and the first gateway's repetition set it to true again.

**Cause.** Settings and clears had no protection against repetition.

**Fix.** Both carry the arena's revision from before the request. Settings that changed since then stay, which
orders the request before the concurrent one. A clear skips students who have connected since.

**Attempts and limits.** The other repeated requests were read. Deletions, removals and revocations are
idempotent, and links have keys. A creation or save is done again only if somebody deletes its result within
the 5 s of the request; its response then names what exists.

**Test.** `RepetitionTest.test_repeated_settings_do_not_undo_later_ones`.

**Cost.** Format version 2.
