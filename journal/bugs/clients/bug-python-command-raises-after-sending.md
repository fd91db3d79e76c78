# An asyncio command raised an error and was applied

- **Found by** an independent test of the clients.
- **Symptom.** A command of `AsyncArena` in `asyncio.to_thread` raised `RuntimeError`, yet was applied: three tries made three bodies.
- **Cause.** The event loop was looked up after the command had been submitted.
- **Fix.** It is looked up first, so such a command raises and is not sent.
- **Test.** `test_command_that_raises_outside_the_event_loop_is_not_sent` in sdk/python/tests/test_sdk.py.
- **Cost:** none.
