# Lost data and exhausted descriptors fired no alert

**Found by.** An independent test of the operator's tools.

**Symptom.** Missing history files and damaged WAL blocks fired nothing. At its limit, a node exported 0 open files.

**Cause.** The rule lacked both events. Counting the open files needs a descriptor.

**Fix.** `StorageFailing` covers `blob.lost` and `wal.damaged_block`, and the gauge is the limit if no descriptor is
left. The alert still resolves 10 minutes after the event.

**Test.** `test_alerts.py`, `test_open_files_metric.py`.

**Cost.** A block that a power loss tore also fires the alert.
