# A forced recovery restored another cluster's blob from the upgrade's quarantine

- **Found by** an independent review of the quarantine; the second trigger by the search for the same mistake.
- **Symptom.** A member came with a foreign blob from 0.1.0, and the survivor of a later forced recovery had a damaged copy. All members
  then stored the foreign file, `/history` answered with the other scene, and `status` named no lost blob.
- **Cause.** Blobs of an unverified 0.1.0 log went to the directory of generation 0, which the repair after a forced recovery trusts.
  That happened when a snapshot replaced the log, and when the forced recovery itself abandoned it.
- **Fix.** Before such a log is replaced, its quarantined files move to `quarantine/<partition>/unverified/`, which no repair reads.
  A member with such a log serves no quarantined file to its peers.
- **Rejected.** Quarantining into that directory at once: a member that is forced while it still fetches the snapshot's blobs
  continues its own log, and needs those files.
- **Tests.** `ForcedRecoveryTest` in `test_upgraded_blobs.py`, `FallbackCopyTest.IsolationKeepsEveryDifferentFile`.
- **Cost.** The cluster's own files in that directory need a [manual copy](../log-and-storage/bug-own-blobs-in-quarantine.md) too, now also after a forced
  recovery. One more file lookup per fetched blob.
