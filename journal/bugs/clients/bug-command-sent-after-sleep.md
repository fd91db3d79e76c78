# A client sent an old command after a sleep

**Found by** a review of [command expiry](../../command-expiry.md).

**Symptom.** A command that was unsent, or sent but not saved, when a laptop went to sleep was applied on waking, however much later.

**Cause.** Its deadline is on the monotonic clock, which stops during a sleep. The core learned that the clock had stopped, but not for how long.

**Fix.** Each host passes the wall clock's jump, and a router path the age by which a frame is ahead. The deadlines of all unresolved commands advance by that much.
Refusing them all would need no duration, but the SDKs report every jump of 50 ms. They now read the wall clock between two readings of the monotonic one,
because a preemption between the two clocks looked like such a jump.

**Cost.** A forward step of the wall clock looks like a sleep, and can refuse an unsaved command early. A running move or `Robot` call still repeats its command, as after any outage.

**Tests.** `CommandExpiry.CommandThatWasUnsavedBeforeASleepIsRefused`, and "unsent before a sleep" in `command_expiry.test.js` and `test_sdk.py`.
