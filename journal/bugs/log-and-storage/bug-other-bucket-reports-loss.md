# A sequencer with another bucket reported intact arenas as lost

**Found by** an independent test of the operator's tools: one of three sequencers named another bucket, and after a leader change 8 of 24 arenas answered `corrupt_data`.

**Cause.** The log recorded neither endpoint nor bucket, and only the uploader reads an object back.

**Fix.** An origin's key prefix, which every release treats as opaque, ends with a digest of the uploader's endpoint and bucket. An absent object with another digest is `unavailable`,
with an error that names the cause and appears in `status`. Once the sequencer has read an object with that digest, it is the same store under another address, and absence is a loss.

**Cost.** After a change of address, a real loss is `unavailable` from each start of a sequencer until its first read of an earlier object.

**Not fixed.** The difference shows only at such a read. Keys of 0.4.0 have no digest, and neither deletions nor `log export` compare it.

**Tests.** `test_sequencers_with_another_bucket_report_no_loss` and `test_loss_is_reported_once_a_new_endpoint_has_returned_another_object`.
