"""Run by tests/e2e/python.test.js, which starts a cluster and passes an empty arena's links."""

import asyncio
import contextlib
import json
import math
import os
import signal
import threading
import time
import unittest
from unittest import mock

from tickarena import TickarenaError, join_arena, join_arena_async, load_replay

LINKS = json.loads(os.environ["TICKARENA_LINKS"])
TIMEOUT_S = 60


class BlockingTest(unittest.TestCase):
    def join(self, role, **options):
        return self.enterContext(join_arena(LINKS[role], timeout_s=TIMEOUT_S, **options))

    def test_commands_resolve_to_their_results(self):
        arena = self.join("student")
        vertices = ((-1, -1), (1, 0), (0, 1))
        box = arena.spawn_body("box", 4, 6, width=2, height=1).result()
        polygon = arena.spawn_body("polygon", -4, 6, vertices=vertices).result()
        self.assertEqual(box.status, "applied")
        self.assertGreaterEqual(arena.tick_info.tick, box.tick)
        expected = (box.id, "dynamic", "box", arena.participant_id, 4, 6, 0, 2, 1, ())
        self.assertEqual(arena.get_body(box.id), expected)
        self.assertIn(vertices, [body.vertices for body in arena.get_bodies()])
        self.assertEqual(arena.cast_ray((0, 6), 0, 5), (box.id, 3))

        joint = arena.create_joint("spring", box.id, polygon.id, anchor_a=(0.5, 0)).result()
        self.assertEqual([(j.id, j.anchor_a) for j in arena.get_joints()], [(joint.id, (0.5, 0))])
        self.assertEqual(arena.remove_joint(joint.id).result().status, "applied")
        self.assertEqual(arena.remove_joint(joint.id).result().code, "joint_not_found")

    def test_command_that_was_unsent_before_a_sleep_is_refused(self):
        arena = self.join("student")
        read_wall_clock, slept_s = time.time, 60
        with mock.patch("time.time", lambda: read_wall_clock() + slept_s), arena._connection._lock:
            # After the first sleep, a command waits for the next epoch.
            command = arena.drive(1, 1)
            slept_s += 60
            arena._connection._get_time_ms()
        self.assertEqual(command.result(TIMEOUT_S).status, "refused")

    def test_interrupted_method_of_a_future_does_not_block_the_client(self):
        arena = self.join("student")
        command = arena.drive(0, 0, tick=arena.tick_info.tick + 100)
        # A signal handler runs in this state if it interrupts result() or add_done_callback().
        with command._condition:
            arena.wait_for_tick(130, TIMEOUT_S)
            self.assertIsNotNone(arena.drive(0, 0).result(TIMEOUT_S))
        self.assertIsNotNone(command.result(TIMEOUT_S))

    def test_move_that_close_abandons_is_unresolved(self):
        arena = self.join("student")
        move = arena.move_rover(degrees=36_000, speed=1)
        arena.wait_for_tick(10, TIMEOUT_S)
        arena.close()
        self.assertEqual(move.result(TIMEOUT_S).status, "unresolved")

    def test_motor_reaches_its_target_and_details_describe_it(self):
        arena = self.join("teacher")
        post = arena.spawn_body("circle", 6, -6, radius=0.1, kind="static").result()
        arm = arena.spawn_body("box", 7, -6, width=1, height=0.5, angle=1).result()
        self.addCleanup(lambda: [arena.remove_body(body.id).result() for body in (post, arm)])
        joint = arena.create_joint("revolute", post.id, arm.id, motor_force_max=100).result()
        self.assertEqual(arena.set_motor(joint.id, target=-0.5, speed=5).result().status, "applied")
        arena.wait_for_tick(40)
        details = arena.fetch_details()
        self.assertIn((arm.id, "", 2.5), details.bodies)
        self.assertAlmostEqual(arena.get_joint_angle(details.joints[-1]), -0.5, delta=0.02)
        self.assertEqual(arena.return_rover(arm.id).result().code, "invalid")

    def test_wait_for_steps_does_not_count_a_pause(self):
        arena = self.join("teacher")
        self.addCleanup(lambda: arena.set_paused(False).result())
        arena.set_paused(True).result()
        self.assertRaises(TimeoutError, arena.wait_for_steps, 2, timeout_s=0.5)

        async def wait_through_pause():
            async with await join_arena_async(LINKS["teacher"], timeout_s=TIMEOUT_S) as teacher:
                wait = asyncio.create_task(teacher.wait_for_steps(20))
                await teacher.wait_for_tick(30)
                resume = await teacher.set_paused(False)
                self.assertGreaterEqual((await wait).tick, resume.tick + 19)

        asyncio.run(wait_through_pause())
        start_tick = arena.tick_info.tick
        self.assertGreaterEqual(arena.wait_for_steps(5, TIMEOUT_S).tick, start_tick + 5)

    def test_wait_for_steps_counts_a_single_step(self):
        async def wait_for_single_step():
            async with await join_arena_async(LINKS["teacher"], timeout_s=TIMEOUT_S) as teacher:
                await teacher.set_paused(True)
                wait = asyncio.create_task(teacher.wait_for_steps(1))
                step = await teacher.step_once()
                self.assertGreaterEqual((await asyncio.wait_for(wait, TIMEOUT_S)).tick, step.tick)
                await teacher.set_paused(False)

        asyncio.run(wait_for_single_step())

    def record_query_ticks(self, arena, query):
        """Returns the tick of each native query of `query()`, and lets ticks arrive after each."""
        connection, ticks = arena._connection, []
        run_query = connection.run_query

        def run_delayed_query(*arguments):
            ticks.append(arena.tick_info.tick)
            numbers = run_query(*arguments)
            with contextlib.suppress(TimeoutError):
                connection.wait_for_tick(1).result(0.2)
            return numbers

        with mock.patch.object(connection, "run_query", run_delayed_query):
            query()
        return ticks

    def test_composite_query_reads_one_tick(self):
        arena = self.join("student")
        polygon = arena.spawn_body("polygon", -6, -6, vertices=((-1, -1), (1, 0), (0, 1))).result()
        self.addCleanup(lambda: arena.remove_body(polygon.id).result())
        joint = mock.Mock(body_a=arena.get_rover().id, body_b=polygon.id, zero_angle=0)
        for name, query in (
            ("get_bodies", arena.get_bodies),
            ("get_joint_angle", lambda: arena.get_joint_angle(joint)),
            ("measure_range", arena.measure_range),
        ):
            with self.subTest(name):
                ticks = self.record_query_ticks(arena, query)
                self.assertEqual(len(set(ticks)), 1, ticks)

    def test_query_yields_to_the_waiting_connection_thread(self):
        arena = self.join("student")
        connection = arena._connection
        # After the join's catch-up timer, that thread takes the lock only to call the core.
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0.2), connection._loop).result()
        call = self.enterContext(
            mock.patch.object(connection._core, "call", wraps=connection._core.call)
        )
        for query in [arena.measure_range, arena.get_rover, lambda: arena.status] * 10:
            with connection.get_lock():
                deadline = time.monotonic() + TIMEOUT_S
                while not connection._is_lock_requested:
                    self.assertLess(time.monotonic(), deadline)
                    time.sleep(0.001)
                # A nested query must not yield.
                query()
                call.reset_mock()
            query()
            with connection._lock:
                call.assert_called()

    def test_command_yields_to_the_waiting_connection_thread(self):
        arena = self.join("student")
        connection = arena._connection
        # After the join's catch-up timer, that thread takes the lock only to poll the core.
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0.2), connection._loop).result()
        call = self.enterContext(
            mock.patch.object(connection._core, "call", wraps=connection._core.call)
        )
        for send_request in [lambda: arena.drive(0, 0), arena.disable_sensors] * 10:
            with connection.get_lock():
                deadline = time.monotonic() + TIMEOUT_S
                while not connection._is_lock_requested:
                    self.assertLess(time.monotonic(), deadline)
                    time.sleep(0.001)
                call.reset_mock()
            send_request()
            call.assert_any_call("poll", mock.ANY)

    def test_value_that_is_no_id_names_no_object(self):
        arena = self.join("student")
        for body_id in None, math.nan, True, False, arena.get_rover().id + 0.5:
            self.assertIsNone(arena.get_body(body_id))
            for future in arena.remove_body(body_id), arena.create_joint("weld", 0, body_id):
                self.assertEqual(future.result().code, "invalid_argument")

    def test_outcome_without_an_effect_does_not_name_the_rover(self):
        arena = self.join("student")
        refused = arena.spawn_body("circle", math.nan, 0, radius=0.25).result()
        failed = arena.create_joint("weld", 0, 9999).result()
        self.assertEqual((refused.status, failed.status), ("refused", "failed"))
        for outcome in refused, failed:
            push = arena.apply_force(1, 0, body_id=outcome.id).result()
            self.assertEqual(push.code, "invalid_argument")

    def test_refusals_name_their_cause(self):
        arena = self.join("student")
        self.assertIn("x=nan", arena.apply_force(math.nan, 0).result().message)
        self.assertIn("torgue", arena.apply_force(0, 0, torgue=1).result().message)
        self.assertEqual(arena.set_paused(True).result().code, "permission_denied")
        self.assertEqual(arena.drive(0, 0, tick=1).result().code, "tick_closed")
        self.assertEqual(self.join("spectator").claim_rover().result().code, "permission_denied")
        with self.assertRaisesRegex(TickarenaError, "^unauthenticated"):
            join_arena(LINKS["student"] + "x")
        with self.assertRaisesRegex(TickarenaError, "^invalid_argument"):
            join_arena("not a link")

    def test_sensors_read_the_own_rover(self):
        arena = self.join("student")
        self.assertRaisesRegex(TickarenaError, "range_max=0", arena.enable_sensors, range_max=0)
        self.assertRaisesRegex(TickarenaError, "enable_sensors", arena.wait_for_reading)
        arena.enable_sensors([0, math.pi], range_max=0.125)
        reading = arena.wait_for_reading(timeout_s=TIMEOUT_S)
        self.assertEqual(reading.rover_id, arena.get_rover().id)
        self.assertAlmostEqual(reading.x, arena.get_rover().x, delta=0.005)
        self.assertEqual(reading.ranges, ((0, 0.125), (0, 0.125)))
        arena.enable_sensors()
        self.assertEqual(arena.wait_for_reading(timeout_s=TIMEOUT_S).ranges, ())
        arena.disable_sensors()
        self.assertIsNone(arena.get_reading())

    def test_commands_without_other_fields_can_be_scheduled_too(self):
        arena = self.join("teacher")
        arena.wait_for_tick(2)
        futures = [
            arena.claim_rover(tick=1),
            arena.step_once(tick=1),
            arena.reset_world(tick=1),
            arena.set_spawn_locked(False, tick=1),
            arena.remove_participant(999, tick=1),
        ]
        self.assertEqual([future.result().code for future in futures], ["tick_closed"] * 5)

    def test_replay_has_the_command_that_was_just_applied(self):
        arena = self.join("teacher")
        for _ in range(15):
            outcome = arena.set_spawn_locked(False).result()
            self.assertGreaterEqual(load_replay(LINKS["teacher"]).last_tick, outcome.tick)

    def test_interrupted_seek_reports_the_tick_of_the_view(self):
        self.join("teacher").wait_for_tick(20)
        replay, expected = load_replay(LINKS["teacher"]), load_replay(LINKS["teacher"])
        call = replay._core.call
        interrupt_ticks = {replay.first_tick + 10}

        def call_with_interrupt(name, *values):
            result = call(name, *values)
            if name == "advance_cursor" and result in interrupt_ticks:
                interrupt_ticks.clear()
                raise KeyboardInterrupt
            return result

        replay.seek(replay.first_tick + 3)
        with mock.patch.object(replay._core, "call", call_with_interrupt):
            self.assertRaises(KeyboardInterrupt, replay.seek, replay.last_tick)
        expected.seek(replay.tick)
        self.assertEqual((replay.time, replay.state_hash), (expected.time, expected.state_hash))

    def test_identity_token_keeps_the_rover(self):
        first = self.join("student")
        second = self.join("student", identity_token=first.identity_token)
        self.assertEqual(first.get_rover().id, second.get_rover().id)

    def test_view_advances_while_the_controller_is_busy(self):
        arena = self.join("spectator")
        target_tick = arena.tick_info.tick + 10
        deadline = time.monotonic() + TIMEOUT_S
        while arena.tick_info.tick < target_tick:
            self.assertLess(time.monotonic(), deadline)

    def test_close_ends_waits_and_the_thread(self):
        earlier_threads = set(threading.enumerate())
        arena = self.join("student")
        (thread,) = set(threading.enumerate()) - earlier_threads
        scheduled = arena.drive(0, 0, tick=arena.tick_info.tick + 110)
        arena.close()
        self.assertIn(scheduled.result().status, ("saved", "unresolved"))
        self.assertEqual((arena.status, arena.drive(0, 0).result().status), ("closed", "refused"))
        self.assertRaises(TickarenaError, arena.wait_for_tick)
        thread.join(TIMEOUT_S)
        self.assertFalse(thread.is_alive())


class AsyncTest(unittest.IsolatedAsyncioTestCase):
    async def test_teacher_pauses_the_world(self):
        async with await join_arena_async(LINKS["teacher"], timeout_s=TIMEOUT_S) as arena:
            outcome = await arena.set_paused(True)
            self.assertGreater((await arena.wait_for_tick()).tick, outcome.tick)
            self.assertTrue(arena.get_properties().is_paused)
            self.assertEqual((await arena.set_paused(False)).status, "applied")

    async def test_command_that_raises_outside_the_event_loop_is_not_sent(self):
        async with await join_arena_async(LINKS["student"], timeout_s=TIMEOUT_S) as arena:
            with self.assertRaises(RuntimeError):
                await asyncio.to_thread(arena.spawn_body, "circle", -8, -3, radius=0.1)
            await arena.drive(0, 0)
            bodies = [body for body in arena.get_bodies() if body.owner_id == arena.participant_id]
            self.assertEqual([body.kind for body in bodies], ["rover"])


class SignalHandlerTest(unittest.TestCase):
    """An interrupted query holds the lock that the connection's thread needs."""

    def setUp(self):
        self.arena = self.enterContext(join_arena(LINKS["student"], timeout_s=TIMEOUT_S))
        self.addCleanup(signal.signal, signal.SIGUSR1, signal.getsignal(signal.SIGUSR1))
        # Turns a hang into a failure.
        previous_handler = signal.signal(signal.SIGALRM, lambda *_: self.fail("the wait hangs"))
        self.addCleanup(signal.signal, signal.SIGALRM, previous_handler)
        self.addCleanup(signal.alarm, 0)
        signal.alarm(TIMEOUT_S)

    def interrupt_query(self, handler):
        signal.signal(signal.SIGUSR1, lambda *_: handler())
        with mock.patch.object(self.arena._connection._core, "call_for_numbers") as run_query:
            run_query.side_effect = lambda *_: signal.raise_signal(signal.SIGUSR1)
            self.arena.get_rover()
        run_query.assert_called_once()

    def test_waits_without_a_timeout_return(self):
        def stop_rover():
            self.assertEqual(self.arena.drive(0, 0).result().status, "applied")

        for handler in (stop_rover, self.arena.wait_for_tick, self.arena.wait_for_input_deadline):
            self.interrupt_query(handler)
        self.arena.wait_for_tick()

    def test_waits_keep_their_timeout(self):
        futures = []

        def schedule_command():
            futures.append(self.arena.drive(0, 0, tick=self.arena.tick_info.tick + 110))
            return futures[-1]

        for handler in (
            lambda: schedule_command().result(0.01),
            lambda: schedule_command().exception(0.01),
            lambda: self.arena.wait_for_tick(100_000, timeout_s=0.01),
        ):
            with self.assertRaises(TimeoutError):
                self.interrupt_query(handler)
        self.assertEqual([future.result().status for future in futures], ["applied"] * 2)

    def test_interrupted_command_gets_the_outcome_that_arrived_during_the_handler(self):
        core = self.arena._connection._core
        call, signals = core.call, [signal.SIGUSR1]

        def interrupt_submission(name, *values):
            result = call(name, *values)
            if name == "submit_command" and signals:
                signal.raise_signal(signals.pop())
            return result

        # Commands are applied in order, so the interrupted one has its outcome first.
        signal.signal(signal.SIGUSR1, lambda *_: self.arena.drive(0, 0).result())
        with mock.patch.object(core, "call", interrupt_submission):
            self.assertEqual(self.arena.drive(1, 1).result(0).status, "applied")

    def test_handler_that_interrupts_a_query_gets_the_outcome_of_its_command(self):
        self.interrupt_query(
            lambda: self.assertEqual(self.arena.drive(0, 0).result(2).status, "applied")
        )

    def test_handler_gets_an_outcome_after_close(self):
        def stop_rover():
            future = self.arena.drive(0, 0)
            self.arena.close()
            self.assertIn(future.result().status, ("applied", "saved"))
            self.assertRaises(TickarenaError, self.arena.wait_for_tick)

        self.interrupt_query(stop_rover)

    def test_query_that_close_interrupts_reads_one_tick(self):
        arena, connection = self.arena, self.arena._connection
        teacher = self.enterContext(join_arena(LINKS["teacher"], timeout_s=TIMEOUT_S))
        vertices = ((-1, -1), (1, 0), (0, 1))
        for future in (
            teacher.spawn_body("circle", -8, 8, radius=0.5, angular_velocity=3),
            teacher.spawn_body("polygon", 8, 8, vertices=vertices, angular_velocity=3),
        ):
            outcome = future.result()
            self.addCleanup(lambda body_id=outcome.id: teacher.remove_body(body_id).result())
        while arena.tick_info.tick < outcome.tick:
            arena.wait_for_tick()
        run_query = connection.run_query

        def run_interrupted_query(*arguments):
            numbers = run_query(*arguments)
            signal.raise_signal(signal.SIGUSR1)
            return numbers

        def stop_rover(*_):
            # close() applies the frames that arrive until the command is saved.
            arena.drive(0, 0)
            teacher.wait_for_tick(10)
            arena.close()

        signal.signal(signal.SIGUSR1, stop_rover)
        with mock.patch.object(connection, "run_query", run_interrupted_query):
            bodies = arena.get_bodies()
        self.assertEqual(bodies, arena.get_bodies())
