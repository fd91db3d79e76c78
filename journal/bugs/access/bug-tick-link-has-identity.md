# A link to a tick held a student's personal token

- **Found by** an independent test of the clients.
- **Symptom.** A student with a personal token pressed "Copy a link" in a replay. The recipient could drive that student's rover.
- **Cause.** The page copied its own token, on the assumption that it is the link of a whole class.
- **Fix.** A token with a subject is not copied. A student cannot create links, so the page names the tick and experiment instead.
- **Test.** "a replay does not copy a student's personal token" in tests/e2e/web_recording.test.js.
- **Cost.** Such students have no link to a tick.
