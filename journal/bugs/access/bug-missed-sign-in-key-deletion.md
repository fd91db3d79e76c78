# A gateway brought a deleted sign-in key back, and an added one had none

**Found by.** An independent tester, by reading. Both were reproduced on real processes.

**How it showed.** A gateway was down during the deletion. Once it returned, routers accepted the key's identities again.
`init --add` copied the setting `token_public_key_file`, but not the file.

**Cause.** Routers accepted each key that any live gateway reported. Nothing recorded a deletion.

**Fix.** The controller stores deleted sign-in keys with the deleted token keys. Gateways and routers refuse such a key once
the gateways without it are as many as the live ones with it, or from their start if any lacks it, until all have it again.
`init --add` takes the keys from the running gateways, or else from its output directory.

**Limits.** A deletion by restart instead of reload is recorded only if the gateway's first map lists its previous keys.

**Test.** `test_gateway_that_missed_a_deletion_does_not_restore_the_key`; `test_sign_in_keys_come_from_*`.

**Cost.** A deleted key works again only when every gateway has it, including any that is down and not yet removed.
`init --add` refuses gateways that differ in these keys.
