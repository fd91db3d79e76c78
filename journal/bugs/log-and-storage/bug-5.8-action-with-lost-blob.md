# An action woke an arena that had lost a blob

- **Found by** an independent test of the cluster.
- **Symptom.** The action got 200 and was never applied. The arena stayed awake without a replica, which blocked `wait`
  and `drain`.
- **Cause.** Only sessions and watches checked whether an arena can wake.
- **Fix.** An action, or keeping such an arena running, is refused with `corrupt_data`. The leader places no replica for
  it, whatever woke it.
- **Test.** `LostBlob.ActionIsRefusedAndDoesNotWakeAnArenaWithoutItsScene`.
- **Cost.** None known.
