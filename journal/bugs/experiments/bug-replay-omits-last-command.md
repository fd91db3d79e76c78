# A replay of an arena omitted the last commands

- **Found by** an independent test of the clients.
- **Symptom.** `loadReplay()` right after an `applied` spawn lacked the body in 13 of 30 calls. It now does in 0 of 30.
- **Cause.** Both SDKs ended the replay at the leader's verified tick, which follows the viewers' by a few ticks.
- **Fix.** While the arena runs, they wait up to 5 s until its current tick is verified.
- **Limit.** After that timeout, or if the arena does not run, the replay ends at the verified tick and reports it as `lastTick`, as
  documented. Failing would make the history unreadable while the simulators are down.
- **Test.** "a replay of an arena has the command that was just applied" in tests/e2e/sdk.test.js, and its twin in test_sdk.py.
- **Cost:** a request every 30 ms until then. Without simulators, the replay of an awake arena starts 5 s later.
