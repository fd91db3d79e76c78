# After a clock correction, a save answered 201 and saved nothing

- **Found by** an independent test with stepped clocks.
- **Symptom.** A save returned an older experiment of the same name instead of 409, for as long as the clock had been ahead.
- **Cause.** The window in which a save counts as a retry had no upper bound.
- **Fix.** It extends 120 s to both sides of the gateway's clock.
- **Test.** `RepeatedSave.DoesNotMatchASaveFromAClockThatWasAhead`.
- **Cost.** A retry through a gateway whose clock is over 120 s behind the first one's gets 409.
- **Limit.** The window still opens once, when the corrected clock passes the stored time.
