# A pending partition served requests

- **Found by** reading. It was not reproduced on real processes.
- **Symptom.** A gateway that still has the map from before a wipe of all sequencers can send a request to the new, pending
  partition of the same id. The controller may replace that partition, with a creation that it has confirmed.
- **Cause.** Only the gateways' map kept requests away.
- **Fix.** The leader answers `unavailable` until its own map shows the partition as established, and the gateway retries.
- **Test.** `Members.PendingPartitionRefusesRequests`.
- **Cost.** None known.
