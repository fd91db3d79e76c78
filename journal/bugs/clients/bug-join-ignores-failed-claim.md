# A join returned without a rover if its claim failed

**Found by.** A lead of an earlier test, reproduced on a real cluster.

**How it showed.** After a teacher's `removeParticipant()`, the same student's join succeeded in both SDKs, without a rover
and without a reason. The guides promise a rover or a `TickarenaError`, and the examples use `getRover().x` at once. An arena
with 1,000 rovers takes the same path.

**Cause.** The join only asked whether the claim had to be repeated, and discarded the outcome `failed`. The comment on
`joinArena()` described that, against both guides.

**Fix.** The join closes its connection and fails with the claim's code, `arena_full` or `participant_blocked`. The web app
then joins without a claim, so a student still sees the arena.

**Test.** `tests/e2e/client_lifecycle.test.js`: "a join fails with the code of its failed claim". `tests/e2e/web_join.test.js`:
"a student whose claim fails enters the arena without a rover" guards the web app's behaviour, which is unchanged.

**Cost.** A program that relied on that comment and continued without a rover must pass `claimsRover: false`. The web app
joins twice in this case.
