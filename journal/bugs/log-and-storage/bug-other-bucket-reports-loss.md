# A sequencer with another bucket reported intact arenas as lost

**Found by** an independent test of the operator's tools: one of three sequencers named another bucket, and after a leader change 8 of 24 arenas answered `corrupt_data`.

**Cause.** The log recorded neither endpoint nor bucket, and only the uploader reads an object back.

**Fix.** An origin's key prefix, which every release treats as opaque, ends with a digest of the uploader's endpoint and bucket. An absent object with another digest is `unavailable`,
with an error that names the cause and appears in `status`. Once the sequencer has read an object with that digest, it is the same store under another address, and absence is a loss.

Keys of 0.4.0 have no digest, and first counted as the configured store's, so their absence was still a loss. They now count as another store's, by the same rule.
`log export` shares that rule (`StoreIds`), but applies it after its last read: a lost first object must not stop the export of the other arenas.

**Cost.** After a change of address, and for an object of 0.4.0, a real loss is `unavailable` from each start of a sequencer until its first read of another such object.

**Not fixed.** The difference shows only at such a read; for deletions, see bug-deletion-misses-other-bucket.md. Objects that 0.4.0 spread over two buckets have equal tags.

**Tests.** `test_sequencers_with_another_bucket_report_no_loss`, also on the data of 0.4.0, `test_export_reports_a_loss_only_for_the_bucket_of_the_upload` and `test_loss_is_reported_once_a_new_endpoint_has_returned_another_object`.
