# Ctrl-C deadlocked a Python controller that polled `done()`

An independent fault test interrupted `while not move.done()` and then braked. The process hung in about half of the runs. `Future.done()` holds the future's
lock in Python code, so a signal handler runs with it, and a KeyboardInterrupt can leave it locked. The connection's thread then blocked in `set_result()`.

`SignalSafeFuture` polls without the lock. If its resolver cannot get the lock within 0.1 s, another thread takes over that wait, which covers
`result()` and `add_done_callback()` too. A future without any lock was rejected: it would lose callbacks and the waiters of `concurrent.futures.wait()`.

Test: `test_interrupted_method_of_a_future_does_not_block_the_client`.
