# Experiments had another range than was marked, and Create was not repeatable

**Found by.** An independent test of the web app in Chromium.

**How it showed.** Record while disconnected began at an old tick. A repeated Save ended at the repetition. A
double click saved at once. A repeated Create gave two arenas.

**Cause.** The start was the view's tick whatever its status, the servers chose the end at each request, and
the gateway drew a new idempotency key for each creation. Fork had the same mistake, and a repeated Delete
left the arena's row with an error.

**Fix.** `Recorder` marks both ends once and stores them. Without a live view it asks the servers for the
tick; if they do not answer, Record is refused and Save marks the tick shown. It drops marks that a new log
generation abandoned. Creations and forks accept `idempotency_key`, which the page keeps until one succeeds.
Looking for the arena in the list was rejected, because the first request may still be in transit.

**Test.** `tests/e2e/web_recording.test.js` and `web_requests.test.js`. They fail on 0.2.0. No test covers the
abandoned marks.

**Cost.** An optional request field. An arena with a key is placed by its hash, not by load, and its creation
fails while that partition has no quorum or capacity. After a first refusal for capacity the page draws a new
key.
