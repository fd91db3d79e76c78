# A corrected sign-in key stayed refused while a gateway was down

**Found by.** An independent test of the fix for a missed deletion of a sign-in key.

**How it showed.** Three gateways loaded a wrong file, one was drained and stopped, and the others got the right file. They
still answered 401, and `wait` succeeded.

**Cause.** The last report of the stopped gateway counted against the key.

**Fix.** The controller reinstates the key once every live gateway has it and one of them had removed it. A correction by
restarts looks like the return of gateways that missed the deletion, so the key then stays refused. `status` and `wait`
name that state and its remedies.

**Rejected.** A problem in the gateway's own report would have made every gateway unready.

**Test.** `SignInKeyDeletion`; `test_corrected_file_is_accepted_while_a_gateway_is_down`.

**Cost.** `wait` fails in that state.
