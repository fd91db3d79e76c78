# The code panel cut a line without a notice

- **Found by** an independent test of the clients.
- **Symptom.** A printed list of 600 samples ended within a number.
- **Cause.** Lines and values were sliced at 2,000 characters.
- **Fix.** Such a line ends with "… (cut off)".
- **Test.** "a line of output that is cut off says so" in tests/e2e/web_programs.test.js.
- **Cost:** none.
