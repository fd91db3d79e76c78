# An outdated file on the only running gateway deleted sign-in keys

**Found by.** An independent review of the stored key deletions.

**Symptom.** One of two gateways restarts without a key, and the other then restarts with it. Both refuse the key until the first
one's file is corrected and reloaded.

**Cause.** While the second gateway is down, all running gateways have removed the key, which is the documented deletion.

**Attempts, built and reverted.**

- A restart counts only if most of all gateways, running or not, lack the key. That fixed the symptom, but a gateway that was down
  during a deletion then accepted the deleted key, at the first seed of `KeyRotationModel.AcceptsExactlyTheCurrentSignInKeys`.
- A reload of half of the gateways reinstates a key that only restarts removed. That fixed the test, but the renewal of a certificate
  then brings a leaked key back.

**Why no rule can fix it.** An operator who deletes a leaked key by restarts, and whose second gateway crashes before its file is
changed, produces the same files, signals and reports. There the key must stay refused
(`SignInKeyDeletion.FollowsFromARestartIfTheOtherGatewayStopsBeforeItsFileChanges`). A file's modification time does not separate the
cases: copying an outdated file renews it, and moving an earlier file back deliberately does not. Of the two errors, the refusal is
visible and one reload ends it.

**Test.** `KnownError.OutdatedFileOnTheOnlyRunningGatewayDeletesASignInKey`.

**Cost.** None; nothing changed.

**Fix.** Files no longer change a key's state; see [key-registry](../../key-registry.md).
