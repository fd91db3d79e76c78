# A repeated teacher action was saved twice

**Found.** By an independent test of the HTTP API. One action was logged at two ticks when 256 others passed
while its gateway repeated it.

**Cause.** The arena remembered the keys of 256 actions, but accepts 960 a second, and a gateway repeats for 5
s.

**Fix.** A request carries the tick at which it began. Keys are kept for 360 ticks, and a request that is
older and not found is refused, so no accepted copy can miss its key.

**Test.** `RepetitionTest` in tests/regression/test_api_requests.py;
`AccessRecords.RepeatedActionIsRecognizedOrRefusedButNeverSavedAgain`.

**Cost.** Format version 2. An arena at the highest rate of actions keeps about 5,800 keys.
