# A client in the code panel read another client's rays

- **Found by** an independent review of the code panel.
- **Symptom.** After two clients had enabled different sensors, both read the later one's rays. A closed client could disable them.
- **Cause.** The page has one connection, and so one sensor setting.
- **Fix.** A client whose setting was replaced has no reading, and its `waitForReading()` fails with `conflict`. A closed client
  changes no sensors.
- **Test.** "a client of a program never reads the rays of another client's sensors", which failed before the fix.
- **Cost.** Unlike in Node.js, a program still has only one setting at a time.
