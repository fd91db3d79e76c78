# A sequencer with another bucket reports intact arenas as lost (open)

**Found by** an independent test of the operator's tools: one of three sequencers named another bucket, and after a leader change 8 of 24 arenas answered `corrupt_data`.

**Cause.** The log records neither endpoint nor bucket, and only the uploader reads an object back.

**Expected failure.** `test_sequencers_with_another_bucket_report_no_loss`. It changes the store of all sequencers, so that the outcome does not depend on the leader.
