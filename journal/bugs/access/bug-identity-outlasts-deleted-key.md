# An identity outlasted the deleted key of its link

**Found by.** An independent test of the clients.

**Symptom.** A teacher who joined with an old link between steps 2 and 3 of a rotation kept access after step 3.

**Cause.** The join signed the identity with the new key, and nothing recorded the old one.

**Fix.** The claim `origin_key` has the old key's fingerprint, and passes on to a guest's links. Tokens and links that
an account creates do not have it, since they replace the old ones. So the procedure now skips step 2 for a leaked key.

**Test.** `test_secret_key_rotates_without_a_restart`.

**Cost.** One more HMAC for each verified or signed token.

**Regression.** An independent test of this fix found that a planned rotation ended a guest's new link that outlasted all
old tokens. Only a link that expires no later than its creator's token now has the claim.

## A longer link

**Symptom.** That exception let a guest keep a student link although the key of their own link had leaked and was deleted.

**Fix.** The two cases differ in whether the creator's token was still valid at the deletion. The link names that token's
key and expiry (`creator_key`, `creator_exp`), and the controller stores the time of each deletion as the revocation of a
subject `token-key-FINGERPRINT`.

**Failed attempts.** A rule without stored state can only compare the present time with `creator_exp`, so the link would
work again from then on. The first version stored the time in a field of its own, which no backup had, so the link worked
again after a restore.

**Test.** `test_secret_key_rotates_without_a_restart` has both cases, and failed before the fix. `RestoredKeyDeletionTest`
failed on the first version.

**Cost.** Two claims, in links that are created during a rotation. `GET /v1/revocations` lists each deleted token key.

## Through a shorter link

An independent review created the long link with a teacher link of 3 s, whose expiry then became `creator_exp`. Shorter links now
have both claims too, and pass them on. `test_secret_key_rotates_without_a_restart` has the case, and failed before the fix.

A [second deletion](bug-second-key-deletion-revives-link.md) has its own entry.
