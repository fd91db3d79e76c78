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
