# `status ID` named the wrong cause of a pause or a suspension

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a power loss with one of three hosts missing, it said "reaches [1,2], and 2 are needed", although the recovery
  needed the third. Every suspension was attributed to crashed simulators.
- **Cause.** Both texts were fixed: the first assumed that a majority always suffices, and the second ignored `suspension_reason`.
- **Fix.** With a reachable majority, the text says that a recovery can need every member, and refers to `log status`.
  A suspension prints its reason.
- **Tests.** `test_outage_advice.py`, and `test_suspension_status.py` with a stub of the gateway.
- **Cost.** None.
