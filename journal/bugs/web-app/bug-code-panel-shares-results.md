# Queries in the code panel returned the view's own objects

- **Found by** an independent test of the clients.
- **Symptom.** After `ranges.sort()`, the next `getReading()` of that tick had the distances [1.5, 5, 5] for rays of [5, 5, 1.5].
  A write to the result of `getBodyTable()` changed `getBodies()`. In Node.js, results are copies.
- **Cause.** The worker has one copy of the view for each tick, and returned its parts.
- **Fix.** `getReading()` and `runQuery()` copy their results.
- **Test.** "a program that changes the result of a query changes no later result", which failed before the fix.
- **Cost.** One copy for each query. `getBody()` copies only its row.
