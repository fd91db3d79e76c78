import threading
import unittest
from collections.abc import Callable
from unittest import mock

from tickarena import Arena
from tickarena._connection import Connection
from tickarena._tick_waiters import TickWaiters
from tickarena.types import TickInfo


class TickWaitersTest(unittest.TestCase):
    """Runs on a simulated clock. The view starts at tick 100."""

    def setUp(self) -> None:
        self.now_s = 1000.0
        self.timers: list[tuple[float, Callable[[], None]]] = []
        self.waiters = TickWaiters(
            lambda delay_s, callback: self.timers.append((self.now_s + delay_s, callback))
        )
        self.deliver_ticks(100, 100)

    def advance_clock(self, duration_s: float) -> None:
        self.now_s += duration_s
        while self.timers and self.timers[0][0] <= self.now_s:
            self.timers.pop(0)[1]()

    def deliver_ticks(self, first_tick: int, last_tick: int, interval_s: float = 0) -> None:
        for tick in range(first_tick, last_tick + 1):
            self.now_s += interval_s
            self.waiters.handle_tick(TickInfo(tick, "state", "view"), self.now_s)
            self.advance_clock(0)

    def test_wait_without_a_backlog_ends_at_its_tick(self) -> None:
        future = self.waiters.add_waiter(3)
        self.deliver_ticks(101, 103, 1 / 60)
        self.assertEqual(future.result(0).tick, 103)

    def test_wait_that_starts_within_a_slow_backlog_ends_after_it(self) -> None:
        self.advance_clock(3)
        self.deliver_ticks(101, 105)
        future = self.waiters.add_waiter(1)
        self.deliver_ticks(106, 280, 0.002)
        self.assertEqual(future.result(0).tick, 279)

    def test_backlogs_of_consecutive_stalls_add_up(self) -> None:
        self.deliver_ticks(101, 102, 1)
        future = self.waiters.add_waiter(1)
        self.deliver_ticks(103, 220)
        self.assertEqual(future.result(0).tick, 218)

    def test_wait_ends_although_stalls_recur(self) -> None:
        future = self.waiters.add_waiter(1)
        for tick in range(101, 161, 20):
            self.deliver_ticks(tick, tick, 1)
            self.deliver_ticks(tick + 1, tick + 19)
        self.assertEqual(future.result(0).tick, 159)

    def test_outage_delays_one_wait_by_the_timeout(self) -> None:
        future = self.waiters.add_waiter(1)
        self.deliver_ticks(101, 101, 60)
        self.deliver_ticks(102, 108, 1 / 60)
        self.assertTrue(future.done())
        future = self.waiters.add_waiter(1)
        self.deliver_ticks(109, 109, 1 / 60)
        self.assertEqual(future.result(0).tick, 109)

    def test_timeout_during_a_catch_up_fails_only_a_wait_whose_ticks_are_missing(self) -> None:
        arena, connection = Arena.__new__(Arena), Connection.__new__(Connection)
        vars(connection).update(_lock=threading.RLock(), _closure=None, _tick_waiters=self.waiters)
        vars(arena).update(_connection=connection)
        futures = [self.waiters.add_waiter(1), self.waiters.add_waiter(2)]
        self.deliver_ticks(101, 101, 60)
        with mock.patch.object(self.waiters, "add_waiter", side_effect=futures):
            self.assertEqual(arena.wait_for_tick(1, timeout_s=0).tick, 101)
            self.assertRaises(TimeoutError, arena.wait_for_tick, 2, timeout_s=0)

    def test_wait_ends_if_no_further_tick_arrives(self) -> None:
        future, later_future = self.waiters.add_waiter(1), self.waiters.add_waiter(2)
        self.deliver_ticks(101, 101, 1)
        self.advance_clock(0.1)
        self.assertEqual(future.result(0).tick, 101)
        self.assertFalse(later_future.done())

    def test_snapshot_after_a_reconnection_ends_the_wait(self) -> None:
        future = self.waiters.add_waiter(1)
        self.deliver_ticks(400, 400, 5)
        self.assertEqual(future.result(0).tick, 400)

    def test_rewind_ends_the_catch_up_and_counts_as_one_tick(self) -> None:
        future, later_future = self.waiters.add_waiter(1), self.waiters.add_waiter(4)
        self.deliver_ticks(101, 101, 1)
        self.deliver_ticks(10, 20)
        self.assertEqual((future.result(0).tick, later_future.result(0).tick), (10, 12))

    def test_closure_during_a_catch_up_fails_the_wait(self) -> None:
        future = self.waiters.add_waiter(1)
        self.deliver_ticks(101, 101, 1)
        self.waiters.fail_waiters(ConnectionError())
        self.advance_clock(1)
        self.assertIsInstance(future.exception(0), ConnectionError)
