"""Simulation and Robot. They need no cluster."""

import copy
import itertools
import pickle
import sys
import unittest
from unittest import mock

from tickarena import Robot, Simulation, TickarenaError

EMPTY_SCENE = {"kind": "empty", "rover_starts": [{"position": [0, 0]}]}
GRIPPER_SCENE = {
    "rover_starts": [{"position": [0, 0]}],
    "bodies": [{"size": [0.3, 0.3], "position": [0.8, 0], "tags": ["crate"]}],
    "match": {"gripper": {"tags": ["crate"]}},
}


def run_with_interrupt(function, event_index):
    """Raises KeyboardInterrupt at a call or return within `function`, as a signal may.

    Returns False if `function` has no event with `event_index`.
    """
    indexes = itertools.count()

    def handle_event(_frame, event, _argument):
        if event in ("call", "c_return") and next(indexes) == event_index:
            raise KeyboardInterrupt

    try:
        sys.setprofile(handle_event)
        function()
        sys.setprofile(None)
    except KeyboardInterrupt:
        return True
    return False


class SimulationTest(unittest.TestCase):
    def test_reset_repeats_the_hashes(self):
        simulation = Simulation({"kind": "demo"})
        hashes = []
        for _ in range(2):
            simulation.drive(5, 4, 120)
            hashes.append(simulation.wait_for_tick(200).state_hash)
            queued = simulation.drive(1, 1)
            simulation.reset()
            self.assertEqual(queued.result().code, "tick_closed")
        self.assertEqual(hashes[0], hashes[1])
        self.assertEqual((simulation.tick_info.tick, simulation.tick_info.generation), (1, 2))

    def test_result_steps_until_the_outcome(self):
        simulation = Simulation(EMPTY_SCENE, input_delay_ticks=5)
        outcome = simulation.spawn_body("circle", 2, 0, radius=0.5).result()
        self.assertEqual((outcome.status, outcome.tick), ("applied", 6))
        simulation.enable_sensors([0])
        self.assertEqual(simulation.wait_for_reading().ranges[0].body_id, outcome.id)
        self.assertEqual(simulation.drive(11, 0).result().code, "invalid_argument")

    def test_a_wait_that_cannot_end_raises(self):
        simulation = Simulation(EMPTY_SCENE, claims_rover=False)
        simulation.enable_sensors()
        self.assertRaisesRegex(TickarenaError, "no rover", simulation.wait_for_reading)
        simulation.set_paused(True)
        self.assertRaisesRegex(TickarenaError, "paused", simulation.wait_for_steps, 5)

    def test_bad_input_names_its_cause(self):
        self.assertRaisesRegex(TickarenaError, "kind", Simulation, {"kind": "mace"})
        self.assertRaisesRegex(TickarenaError, "corrupt_data|unsupported", Simulation, b"scene")
        with self.assertRaisesRegex(TickarenaError, "input_delay_ticks=0"):
            Simulation(EMPTY_SCENE, input_delay_ticks=0)
        robot = Robot(Simulation(EMPTY_SCENE))
        self.assertRaisesRegex(TickarenaError, "speed=11", robot.drive_distance, 1, 11)
        self.assertRaisesRegex(TickarenaError, "sensor=1", robot.read_floor_color)
        self.assertRaisesRegex(TickarenaError, "angle=nan", robot.measure_distance, float("nan"))
        with self.assertRaisesRegex(TickarenaError, "range_max=nan"):
            Simulation(EMPTY_SCENE).measure_range(0, float("nan"))

    def test_wheel_speeds_last_through_a_wait_and_a_polling_loop(self):
        robot = Robot(Simulation(EMPTY_SCENE))
        robot.set_wheel_speeds(1, 1)
        robot.wait_seconds(3)
        robot.stop_wheels()
        self.assertAlmostEqual(robot.get_x(), 3, delta=0.02)
        robot.set_wheel_speeds(-1, -1)
        while robot.get_x() > -1:
            pass
        self.assertAlmostEqual(robot.get_x(), -1, delta=0.02)

    def test_sensor_read_renews_the_wheel_speeds(self):
        simulation = Simulation(EMPTY_SCENE)
        robot = Robot(simulation)
        robot.set_wheel_speeds(1, 1)
        for _ in range(20):
            simulation.step(12)
            robot.measure_distance()
        self.assertAlmostEqual(robot.get_x(), 4.05, delta=0.05)

    def test_wheel_speeds_last_through_any_wait_until_another_drive_or_a_reset(self):
        for end_drive, distance in (
            (lambda simulation: simulation.drive(0, 0), 3.05),
            (lambda simulation: Robot(simulation).drive_distance(1), 4.05),
            (lambda simulation: simulation.reset(), 0),
        ):
            simulation = Simulation(EMPTY_SCENE)
            Robot(simulation).set_wheel_speeds(1, 1)
            simulation.step(180)
            end_drive(simulation)
            simulation.step(180)
            self.assertAlmostEqual(Robot(simulation).get_x(), distance, delta=0.05)

    def test_short_waits_add_up(self):
        for count, seconds in ((400, 0.005), (200, 0.01), (80, 0.025)):
            simulation = Simulation(EMPTY_SCENE)
            robot, start_count = Robot(simulation), simulation.step_count
            robot.set_wheel_speeds(1, 1)
            for _ in range(count):
                robot.wait_seconds(seconds)
            self.assertEqual(simulation.step_count - start_count, 120)

    def test_gripper_repeats_a_late_command_and_raises_for_a_refused_one(self):
        simulation = Simulation(GRIPPER_SCENE)
        robot, set_gripper = Robot(simulation), simulation.set_gripper
        # Tick 1 is closed, and tick -1 is invalid.
        ticks = iter([1, 1, 0, 1, 0, -1])
        with mock.patch.object(
            simulation, "set_gripper", lambda is_closed: set_gripper(is_closed, next(ticks))
        ):
            self.assertTrue(robot.close_gripper())
            robot.open_gripper()
            self.assertIsNone(simulation.get_scoreboard()["players"][0]["held_body_id"])
            self.assertRaisesRegex(TickarenaError, "^invalid_argument", robot.open_gripper)

    def test_scheduled_command_precedes_an_unscheduled_one_of_its_tick(self):
        simulation = Simulation(EMPTY_SCENE)
        unscheduled = simulation.spawn_body("circle", 2, 0, radius=0.5)
        tick = simulation.tick_info.tick + 1
        scheduled = simulation.spawn_body("circle", 4, 0, radius=0.5, tick=tick)
        self.assertEqual(unscheduled.result().id, scheduled.result().id + 1)

    def test_move_cannot_be_scheduled(self):
        outcome = Simulation(EMPTY_SCENE).move_rover(distance=1, tick=50).result()
        self.assertEqual((outcome.status, outcome.code), ("refused", "invalid_argument"))

    def test_delayed_drive_arrives_in_a_side_view_scene(self):
        robot = Robot(Simulation({"kind": "pendulums"}, input_delay_ticks=12))
        robot.wait_seconds(2)
        start_x = robot.get_x()
        self.assertTrue(robot.drive_distance(1))
        self.assertAlmostEqual(robot.get_x() - start_x, 1, delta=0.006)

    def test_command_cannot_be_cancelled(self):
        simulation = Simulation(EMPTY_SCENE)
        command = simulation.drive(1, 1)
        self.assertFalse(command.cancel())
        simulation.step()
        self.assertEqual(command.result().status, "applied")

    def test_copy_is_refused(self):
        for copy_value in (copy.copy, copy.deepcopy, pickle.dumps):
            self.assertRaisesRegex(TypeError, "Simulation", copy_value, Simulation(EMPTY_SCENE))

    def test_error_survives_pickling(self):
        error = pickle.loads(pickle.dumps(TickarenaError("conflict", "cause")))
        self.assertEqual(
            (error.code, error.message, str(error)), ("conflict", "cause", "conflict: cause")
        )

    def test_done_callback_that_waits_loses_no_outcome(self):
        simulation = Simulation(EMPTY_SCENE)

        def stop_rover(_future):
            simulation.wait_for_steps(5)
            simulation.drive(0, 0)

        move = simulation.move_rover(distance=3)
        simulation.spawn_body("circle", 5, 5, radius=0.2).add_done_callback(stop_rover)
        simulation.step(20)
        self.assertTrue(move.done())

    def test_interrupt_at_any_point_loses_no_outcome(self):
        simulation = Simulation(EMPTY_SCENE)
        for event_index in itertools.count():
            earlier_command = simulation.drive(1, 1)
            if not run_with_interrupt(
                lambda: (simulation.drive(2, 2), simulation.step()), event_index
            ):
                break
            later_command = simulation.drive(0, 0)
            simulation.step()
            self.assertTrue(earlier_command.done() and later_command.done(), event_index)
        self.assertGreater(event_index, 50)
