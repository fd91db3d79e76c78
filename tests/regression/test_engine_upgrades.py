"""One arena that runs under each engine version in turn."""

import tarfile

from deployment import REPOSITORY, DeploymentTest, wait_until

# Release 0.2.0 continued the data of 0.1.0: two students drove rovers in the arena, which was
# paused while they moved, and all its ticks were saved as an experiment.
ARCHIVE_PATH = REPOSITORY / "tests/releases/0.2.0/upgraded.tar.xz"
ARENA_ID = 10001
# Experiment id, last tick, engine version and state hash, as replayed by the release that saved it.
RECORDED_REPLAYS = [(2, 119, 1, "26e35f67acf1ecc0"), (3, 1260, 2, "e139e547f784b6fd")]


class EngineUpgradeTest(DeploymentTest):
    def setUp(self):
        super().setUp()
        with tarfile.open(ARCHIVE_PATH) as archive:
            archive.extractall(self.directory)
        self.start_local_cluster(self.directory / "cluster")
        self.run_json_command("finalize-upgrade")
        self.run_json_command("wait")

    def check_replay(self, source):
        """Returns the last tick, its engine version and its state hash."""
        replay = self.run_json_command("replay", source)
        self.assertEqual(replay["first_tick"], 1)
        self.assertEqual(replay["matched_hash_count"], replay["last_tick"])
        return replay["last_tick"], replay["engine_version"], replay["state_hash"]

    def run_and_save_arena(self, arena_id):
        """Returns the source of an experiment that ends 60 steps after the arena resumes."""
        self.run_json_command("arena", "keep-running", arena_id)
        last_tick = self.run_json_command("arena", "resume", arena_id)["tick"] + 60
        wait_until(
            "verified ticks",
            lambda: self.run_json_command("arena", "show", arena_id)["verified_tick"] >= last_tick,
        )
        arguments = arena_id, "All", "--last-tick", last_tick
        source = self.run_json_command("experiment", "save", *arguments)["source"]
        self.run_json_command("arena", "pause", arena_id)
        return source

    def test_arena_of_four_engine_versions_is_replayed_exported_imported_and_forked(self):
        source = self.run_and_save_arena(ARENA_ID)
        replay = self.check_replay(source)
        last_tick, engine_version, _ = replay
        self.assertEqual(engine_version, 5)

        file = self.directory / "all.experiment"
        self.run_json_command("experiment", "export", source, file)
        self.assertEqual(self.check_replay(file), replay)
        imported = self.run_json_command("experiment", "import", file)
        self.assertEqual(self.check_replay(imported["source"]), replay)

        for experiment_id, tick, engine_version, state_hash in RECORDED_REPLAYS:
            expected_replay = tick, engine_version, state_hash
            self.assertEqual(self.check_replay(f"{ARENA_ID}:{experiment_id}"), expected_replay)
            arguments = imported["arena_id"], f"Until {tick}", "--last-tick", tick
            prefix = self.run_json_command("experiment", "save", *arguments)
            self.assertEqual(self.check_replay(prefix["source"]), expected_replay)

        for tick in [*(recorded[1] for recorded in RECORDED_REPLAYS), last_tick]:
            for fork_source in ARENA_ID, imported["source"]:
                with self.subTest(source=fork_source, tick=tick):
                    fork = self.run_json_command("arena", "fork", fork_source, "--tick", tick)
                    _, engine_version, _ = self.check_replay(self.run_and_save_arena(fork["id"]))
                    self.assertEqual(engine_version, 5)
