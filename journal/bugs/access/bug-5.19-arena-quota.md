# The arena quota refused below its limit

**Found.** By an independent test of the HTTP API. Concurrent creations got 429 at 198 of 200 arenas.

**Cause.** A request in progress was counted although its arena was already listed, or although it was about
to fail.

**Fix.** Only listed arenas cause 429. If the answer depends on the owner's requests in progress, the check
waits for one of them and counts again.

**Test.** `QuotaTest` in tests/regression/test_api_requests.py.

**Cost.** Near the limit, a creation waits for the owner's other creations and imports on that gateway. After 5 s
it gets 503. The first version had no deadline, and an independent review made it wait 45 s behind an upload.
