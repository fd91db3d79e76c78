# A copy of an `up` directory linked to its original

**Found by.** An independent test of the operator's tools.

**Symptom.** Deletions in the copy deleted arenas of the original.

**Cause.** The copy had the same cluster id, and its controller published the stored addresses of the original's nodes.

**Fix.** `up` gives a copied or moved directory a random `cluster.instance_id`, which links and restart markers include.
The first attempt also changed the id that a data directory records, so the copy's sequencers refused to start.

**Test.** `test_copied_directory.py`.

**Cost.** One configuration key.
