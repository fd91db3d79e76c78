# Open: one spare replaces neither of two dead voters

- **Found by** a tester's reading of the code, and shown on the simulated network.
- **Symptom.** With two of five voters dead, the only spare is still no voter after 30 s. The partition serves, but tolerates no
  further failure. The spare is promoted once the remaining dead voter returns.
- **Cause.** `plan_configuration()` swaps voters only if all desired ones are ready.
- **Fix.** None was attempted. A candidate: swap if the new voters and a majority are ready, and the leaving ones are out of service.
  It changes the rule for membership changes, and its safety has not been shown.
- **Test.** `LostMinority.OneSpareReplacesOneOfTwoDeadVoters`, expected to fail.
- **Cost:** none.
