# A restore gave up before a new cluster had a partition

- **Found by** one failure in 114 runs of `test_deletion_removes_no_object_of_another_cluster_in_the_bucket` on starved cores.
- **Symptom.** `restore` ended with "the cluster has no partition yet", in 5 of 36 restores that followed a cluster's start within 2 s.
  The first failure's output was not recorded, so it is not proven that this was its cause.
- **Cause.** Between the controller's election and its first partition, the gateway confirms that partition 1 does not exist. That answer is final, so the
  command did not repeat it as it does every transient error.
- **Fix.** The listing waits 30 s for the first partition, like the reservation for further ones.
- **Test.** `test_restore_waits_for_the_first_partition_of_a_new_cluster`, which failed before the fix.
- **Cost.** A backup or restore of a cluster with too few sequencers fails after 30 s instead of at once.
