# `open_gripper()` returned although its command was refused

An independent fault test stalled a student's uplink for 3.5 s at the call. The command was refused as too late, `Robot` discarded the outcome in both SDKs,
and the program drove on with the crate. `close_gripper()` turned the same refusal into "nothing to grip".

The command is idempotent, so `Robot` now repeats it by the rule that a join uses for its claim, and raises for any other refusal.

Tests: the gripper tests of sdk/python/tests/test_simulation.py and tests/e2e/simulation.test.js.
