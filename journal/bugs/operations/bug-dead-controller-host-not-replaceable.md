# A dead host could not be replaced while another change was pending

**Found by.** An independent fault test.

**How it showed.** In a growth from three hosts to five, one added host died. Its replacement was refused because the other did not vote yet, and
they vote only together. Likewise, replacing a running host while another was dead never ended, and blocked replacing the dead one.

**Cause.** Every request needed all other hosts to be voters, but none needed them to run, as the log's membership change does.

**Fix.** A host that is down or does not vote can always be replaced. A running voter is replaced only while all others are running voters.
The joint configuration keeps a change of several voters safe. A committed growth still cannot be undone, only finished.

**Test.** `ControllerReplacement.DeadAddedHostIsReplaced`, `DeadHostIsReplacedBeforeARunningOne` and `HostThatDiesDuringAnotherReplacementIsReplaced`.
