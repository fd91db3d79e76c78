# A page that was loaded during an outage stayed closed

**Found by** an independent browser test of the dashboard. The scene editor and the replay page did the same, as did any page that missed one of its scripts.

**Cause.** Only the join repeated its requests.

**Fix.** After a retryable error or a failed import, the page polls its link and then reloads. Repeating only the failed step was rejected: each page has several, and Firefox caches a failed import.
Consecutive reloads wait 3 s longer each, up to 30 s. The dashboard's list also repeats a failed request.

**Tests.** The first two of `web_messages.test.js`.
