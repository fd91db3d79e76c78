# A client in the code panel disabled another client's sensors

- **Found by** an independent test of the clients. It is a remainder of bug-code-panel-clients-share-sensors.md.
- **Symptom.** After `disableSensors()`, a client read the rays that another one enabled. The call also ended the other's readings,
  whose `waitForReading()` failed without a code.
- **Cause.** A client that had disabled its sensors looked like one that had never set them, and each `disableSensors()` reached the page.
- **Fix.** Such a client has no reading. The page's sensors stay enabled while another open client has enabled the current setting.
  `waitForReading()` fails with `conflict` after a replaced setting, and otherwise with `invalid_argument`, as in Node.js.
- **Test.** "disableSensors() in a program affects only its own client", which failed before the fix.
- **Cost.** None. A client that has never set its sensors still reads those of the program.
