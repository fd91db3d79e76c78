# A gateway's resend recreated a deleted arena or experiment

**Found by.** An independent tester, by reading. Reproduced on real processes for an arena.

**How it showed.** A creation was committed, but its answer did not reach the gateway. The arena was deleted through another
gateway, the leader died, and the first gateway's resend created it again.

**Cause.** Only the object itself, by its key or name, made a repetition harmless.

**Fix.** Each copy of a creation, restore or save carries the same random nonce. The partition's replicated state keeps the
latest 2,048 with their ids. A further copy changes nothing and gets the id of the first.

**Limits.** A client's own repetition after the deletion is a new request.

**Test.** tests/regression/test_resent_requests.py;
`PartitionStateTest.CopyOfARequestDoesNotRecreateADeletedArenaAfterASnapshot`.

**Cost.** Added fields in entries and snapshots, which grow by up to 2,048 nonces and ids.
