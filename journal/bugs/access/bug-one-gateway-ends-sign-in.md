# One of two gateways with a wrong file ended sign-in on both

**Found by.** An independent test of the fix for a missed deletion of a sign-in key.

**How it showed.** One gateway reloaded a wrong PEM file, or returned without one. Students were closed, and the other
gateway answered 401, also after the faulty one had stopped.

**Cause.** The controller looked for holders only among the token keys, so one report deleted a sign-in key. Each node then
counted the gateways itself, and let those without the key win a tie.

**Fix.** The controller alone decides, in `add_key_changes`: most live gateways must lack the key. Nodes refuse exactly the
keys that the map lists.

**Test.** `SignInKeyDeletion`; `test_wrong_file_on_one_of_two_gateways_does_not_end_sign_in`.

**Cost.** If one of two running gateways misses a deletion, the key works until that gateway reloads or stops. If the other
restarts first, it works until the file is corrected. The reports are the same as for a mistaken reload.
