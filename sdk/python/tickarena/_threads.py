"""Daemon threads. A ThreadPoolExecutor takes no work once the main thread has returned."""

import queue
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any, TypeVar

_Value = TypeVar("_Value")
_WaitHook = Callable[[Future[Any], float | None], float | None]

# After this time, another thread takes over the wait for a future's lock.
_FUTURE_LOCK_TIMEOUT_S = 0.1


class SignalSafeFuture(Future[_Value]):
    """Cannot be cancelled, and never blocks the thread that resolves it for long.

    The methods of Future hold its lock in Python code. A signal handler that interrupts them keeps
    that lock while it waits, and a KeyboardInterrupt can leave it locked.
    """

    # Members of Future.
    _condition: threading.Condition
    _state: str

    def __init__(self) -> None:
        super().__init__()
        self.set_running_or_notify_cancel()

    # Programs poll these three, so they take no lock.

    def done(self) -> bool:
        return self._state == "FINISHED"

    def running(self) -> bool:
        return not self.done()

    def cancelled(self) -> bool:
        return False

    def set_result(self, result: _Value) -> None:
        self._run_with_lock(partial(super().set_result, result))

    def set_exception(self, exception: BaseException | None) -> None:
        self._run_with_lock(partial(super().set_exception, exception))

    def _run_with_lock(self, resolve: Callable[[], None]) -> None:
        if not self._condition.acquire(timeout=_FUTURE_LOCK_TIMEOUT_S):
            threading.Thread(target=resolve, name="tickarena-task", daemon=True).start()
            return
        try:
            resolve()
        finally:
            self._condition.release()


def run_in_thread(function: Callable[[], _Value]) -> "Future[_Value]":
    future: Future[_Value] = SignalSafeFuture()

    def run_function() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run_function, name="tickarena-task", daemon=True).start()
    return future


class CallbackThread:
    """Runs the application's callbacks in order, so that a blocked one stops no connection."""

    def __init__(self) -> None:
        self._callbacks: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._thread = threading.Thread(
            target=self._run_callbacks, name="tickarena-callbacks", daemon=True
        )
        self._lock = threading.Lock()

    def ensure_started(self) -> None:
        with self._lock:
            if self._thread.ident is None:
                self._thread.start()

    def submit_callback(self, callback: Callable[[], None]) -> None:
        self._callbacks.put(callback)

    def request_stop(self) -> None:
        """Ends the thread after the callbacks that were submitted."""
        self._callbacks.put(None)

    def wait_until_stopped(self, timeout_s: float) -> None:
        if self._thread.is_alive() and self._thread is not threading.current_thread():
            self._thread.join(timeout_s)

    def _run_callbacks(self) -> None:
        while callback := self._callbacks.get():
            callback()


class CallbackFuture(SignalSafeFuture[_Value]):
    """The callbacks that wait for it run on `thread`.

    `prepare_wait` gets the future and the timeout of each wait, and returns the remaining timeout.
    """

    def __init__(self, thread: CallbackThread, prepare_wait: _WaitHook) -> None:
        super().__init__()
        self._callback_thread = thread
        self._prepare_wait = prepare_wait

    def result(self, timeout: float | None = None) -> _Value:
        return super().result(self._prepare_wait(self, timeout))

    def exception(self, timeout: float | None = None) -> BaseException | None:
        return super().exception(self._prepare_wait(self, timeout))

    def add_done_callback(self, fn: Callable[["Future[_Value]"], object]) -> None:
        # For a future that is done, the base class calls `fn` and logs its exception.
        run_callback = partial(super().add_done_callback, fn)
        caller = threading.current_thread()

        def dispatch_callback(_future: object) -> None:
            if threading.current_thread() is caller:
                run_callback()
            else:
                self._callback_thread.submit_callback(run_callback)

        self._callback_thread.ensure_started()
        super().add_done_callback(dispatch_callback)
