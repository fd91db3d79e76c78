# A suspension outlasted the restarts that caused it

- **Found by** an independent test of the cluster.

| Symptom | Cause | Fix |
|---|---|---|
| An arena was still suspended after 70 s while a gateway was short of memory | Its trial waited for admission, as a wake does | A suspended arena needs no admission |
| Four separate outages ended after 4.8, 8.8, 16.9 and 33.0 s | Only a hibernation reset `suspension_count` | 600 verified ticks between two losses of a replica majority reset it too |
| The save of a viewed tick got 400, and 201 five seconds later | The gateway took every suspension for permanent | A committed tick gets 503 during a suspension that is retried |

- **Rejected.** Resetting the count with each passed trial: an arena that crashes all simulators but one passes each.
- **Fixed separately:** [a leader change restarted the delay](bug-leader-change-restarts-trial-delay.md).
- **Tests.** `FatalCommand.SuspendedArenaResumesWhileAdmissionIsClosed`, `TrialDelayIsResetOnlyByTenSecondsOfVerifiedTicks`,
  `RepeatedSave.CommittedTickIsUnavailableOnlyDuringASuspensionThatIsRetried`.
- **Cost:** a suspended arena resumes on a full cluster. The unverified ticks of an arena that really crashes get 503 for good, with
  the verified tick in the message. Released logs apply as before, because their count is always 0.
