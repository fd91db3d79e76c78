# Saves omitted the last ticks of a restored arena

**Found by.** An independent test of the operator's tools.

**Symptom.** A default save lacked an acknowledged command, and a save through its tick got 400.

**Cause.** The arena was restored hibernated, with ticks that no replica had verified, and nothing woke it.

**Fix.** Such an arena runs after its restore until it hibernates normally.

**Test.** `test_unverified_ticks_are_verified_after_a_restore`.

**Cost.** It ticks without clients for as long as an arena whose class has left.
