# An interrupt or `cancel()` broke a Python Simulation

In an independent fault test, `step()` raised KeyError after 1 in 10 interrupts of a drive and step loop: the core had queued a command whose future was
not stored yet. An interrupt between taking an event and resolving its future lost that outcome. `cancel()` succeeded, and the next step raised InvalidStateError.

An event is now removed only after its future is resolved, one without a future is dropped, and the futures cannot be cancelled, as in a live arena.
That costs one more native call per command.

Tests: `test_interrupt_at_any_point_loses_no_outcome`, which interrupts at each call and return in turn, and `test_command_cannot_be_cancelled`.

The first fix had a bug, which an independent test found: a done callback that waits removes the event itself, so the outer dispatch removed the next outcome,
and that command's `result()` never returned. An event is now removed only if it is still the first. Test: `test_done_callback_that_waits_loses_no_outcome`.
