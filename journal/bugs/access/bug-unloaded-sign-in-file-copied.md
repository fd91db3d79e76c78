# `init --add` copied a sign-in file that the gateway had not loaded

**Found by.** An independent review of the fix that gives added gateways the sign-in keys.

**How it showed.** A private key that was saved as `token_public_key_file` of a running gateway reached the new host's files.

**Cause.** The gateway sent the file from its disk without parsing it.

**Fix.** It sends the text that it last loaded, in which every PEM block is a public key.

**Test.** `test_sign_in_file_that_the_gateway_has_not_loaded_is_not_copied`.

**Cost.** None.
