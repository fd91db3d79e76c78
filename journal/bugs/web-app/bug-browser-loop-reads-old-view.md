# A slow loop in a browser read the view of its previous iteration

- **Found by** an independent test of the clients, as a lead.
- **Symptom.** With 200 ms of work for each iteration on a page's main thread, `waitForTick()` gave a view that was about 200 ms
  old in 16 of 20 iterations in Chromium. Its status was correct.
- **Cause.** The SDK resolved the wait one task after the first new tick. Node.js has then handled all queued frames, but a
  browser takes several tasks.
- **Fix.** The wait also covers the ticks that were due since the last one arrived, for up to 100 ms.
- **Regression,** found by a test of the fix: the limit had no timer, so a wait outlasted an outage that began meanwhile. Its test
  is "a wait ends although fewer ticks arrive than were due".
- **Test.** "a slow loop on the page's thread reads the ticks of its last computation" in tests/e2e/web_programs.test.js.
- **Cost.** After a stall, or in an arena below 60 ticks/s, a wait can end 100 ms later.
