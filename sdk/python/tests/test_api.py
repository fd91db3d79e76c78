"""Run by tests/e2e/python.test.js, which starts a cluster and passes its dashboard link."""

import json
import os
import time
import unittest

from tickarena import Api, TickarenaError, join_arena, load_replay

DASHBOARD_LINK = json.loads(os.environ["TICKARENA_LINKS"])["dashboard"]
TIMEOUT_S = 60


class ApiTest(unittest.TestCase):
    def setUp(self):
        self.api = Api(DASHBOARD_LINK)
        self.arena_id = self.api.create_arena("教室", {"kind": "pendulums"}).id
        self.link = self.api.create_link(self.arena_id, "student")
        self.student = self.enterContext(join_arena(self.link.url, name="أمل", timeout_s=TIMEOUT_S))

    def wait_until(self, is_done):
        deadline = time.monotonic() + TIMEOUT_S
        while not is_done():
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.02)

    def test_teacher_keeps_an_arena_running(self):
        for keeps_running in (True, False):
            self.api.set_keep_running(self.arena_id, keeps_running)
            self.assertIs(self.api.get_arena(self.arena_id).keeps_running, keeps_running)

    def test_missing_experiment_id_does_not_delete_the_arena(self):
        self.assertRaises(TickarenaError, self.api.delete_experiment, self.arena_id, None)
        self.assertEqual(self.api.get_arena(self.arena_id).id, self.arena_id)

    def test_teacher_removes_a_student_and_revokes_the_link(self):
        (entry,) = self.api.get_roster(self.arena_id)
        self.assertEqual((entry.id, entry.name), (self.student.participant_id, "أمل"))
        self.api.remove_student(self.arena_id, entry.id)
        with self.assertRaisesRegex(TickarenaError, "^token_revoked"):
            self.student.wait_for_tick(60 * TIMEOUT_S, TIMEOUT_S)
        self.api.revoke_link(self.arena_id, self.link.id)
        self.assertEqual([link.is_revoked for link in self.api.list_links(self.arena_id)], [True])
        self.assertRaisesRegex(TickarenaError, "^token_revoked", join_arena, self.link.url)

    def test_student_replays_an_experiment_with_exact_values(self):
        self.student.enable_sensors()
        self.student.apply_force(100, 300, 60).result()
        reading = self.student.wait_for_reading(10, TIMEOUT_S)
        self.wait_until(lambda: self.api.get_arena(self.arena_id).verified_tick >= reading.tick)
        saved = self.api.save_experiment(self.arena_id, "Jump", reading.tick - 5, reading.tick)
        self.assertEqual(self.api.list_experiments(self.arena_id), [saved])

        replay = load_replay(self.link.url, "Jump")
        replay.verify()
        rows = replay.measure([reading.rover_id])
        self.assertEqual((len(rows), rows[-1][:8]), (7, reading[:8]))
        self.assertRaisesRegex(TickarenaError, "tick=-1", replay.seek, -1)
        self.assertRaisesRegex(TickarenaError, "^permission_denied", load_replay, self.link.url)

    def test_exported_experiment_imports_and_forks(self):
        self.wait_until(lambda: self.api.get_arena(self.arena_id).verified_tick >= 20)
        saved = self.api.save_experiment(self.arena_id, "Trial", 10, 20)
        sizes, fractions = [], {}
        file_content = self.api.export_experiment(self.arena_id, saved.id, sizes.append)
        self.assertEqual(sizes[-1], len(file_content))
        self.api.delete_experiment(self.arena_id, saved.id)
        self.api.delete_arena(self.arena_id)
        self.assertRaises(TickarenaError, self.api.import_experiment, file_content[:-1])
        imported = self.api.import_experiment(file_content)
        self.assertEqual(self.api.import_experiment(file_content, fractions.__setitem__), imported)
        self.assertEqual(fractions, {"upload": 1, "verify": 1})
        self.assertEqual(
            (imported.name, imported.first_tick, imported.last_tick), ("Trial", 10, 20)
        )
        fork = self.api.fork_arena(imported.arena_id, imported.id, tick=15, name="Fork")
        self.assertIn(
            (fork.id, "Fork"), [(arena.id, arena.name) for arena in self.api.list_arenas()]
        )
