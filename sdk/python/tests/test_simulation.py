"""Simulation and Robot. They need no cluster."""

import unittest

from tickarena import Robot, Simulation, TickarenaError

EMPTY_SCENE = {"kind": "empty", "rover_starts": [{"position": [0, 0]}]}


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
