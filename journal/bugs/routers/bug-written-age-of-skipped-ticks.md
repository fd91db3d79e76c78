# The stage `written_to_student` counted ticks that the other path had delivered

- **Found by** benchmark reports in which a tick's median age was 5 ms when verified and 18 ms when written, although students saw it at once.
- **Cause.** While a student uses both paths, each connection is written at every second tick, with two frames. The router recorded the age of both.
- **Fix.** A connection records only the ticks of its own parity.
- **Test.** `SharedConnection.AgeOfASkippedTickIsNotRecordedAsWritten`.
- **Cost.** None. Earlier figures of this stage are up to 17 ms too high wherever stalls had activated the second path.
