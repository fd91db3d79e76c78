# A gateway with an old map omitted arenas

**Found by.** An independent test of the log.

**Symptom.** A listing answered 200 with 12 of 16 arenas, and a backup retired the others.

**Cause.** Both took the partitions from the gateway's map.

**Fix.** A listing, and the backup's read of the revocations, wait for the controller's confirmation of the map. A
backup reads consecutive partitions until the controller confirms that the next one does not exist.

**Test.** `ClusterMapApi.ListsWaitForTheControllersConfirmation`.

**Cost.** Without the controller, `GET /v1/arenas` answers 503 after 5 s.
