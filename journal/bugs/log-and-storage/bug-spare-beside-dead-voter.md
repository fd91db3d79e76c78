# One spare replaces neither of two dead voters

- **Found by** a tester's reading of the code, and shown on the simulated network.
- **Symptom.** With two of five voters dead, the only spare is still no voter after 30 s. The partition serves, but tolerates no
  further failure. The spare is promoted once the remaining dead voter returns.
- **Cause.** `plan_configuration()` swapped voters only if all desired ones were ready.
- **Fix.** It also swaps if the number of voters stays, the leaving ones are out of service, and the new ones and a majority are ready.
  The log's safety comes from joint consensus: the Spin model changes voters without any condition of readiness. Each new voter holds
  all blobs, and the former ones stay learners until every voter is backfilled. A drain of a running voter waits as before.
- **Tests.** `LostMinority.OneSpareReplacesOneOfTwoDeadVoters`, `MembershipPlanner.ReplacesOnlyAFailedVoterWhileADesiredOneIsNotReady`.
- **Cost:** none.
