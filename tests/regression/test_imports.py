"""What an import confirms, and what it keeps of its source."""

import contextlib
import signal
import subprocess
import tarfile

from deployment import EXECUTABLE, REPOSITORY, SIMULATORS, TIMEOUT_S, DeploymentTest, wait_until

RELEASE_DIRECTORY = REPOSITORY / "tests/releases/0.1.0"


class ImportTest(DeploymentTest):
    def setUp(self):
        super().setUp()
        with tarfile.open(RELEASE_DIRECTORY / "data.tar.xz") as archive:
            archive.extractall(self.directory)
        self.start_local_cluster(self.directory / "cluster")

    def test_repeated_import_does_not_confirm_a_deleted_experiment(self):
        import_command = ["experiment", "import", RELEASE_DIRECTORY / "lesson.experiment"]
        imported = self.run_json_command(*import_command)
        self.run_command("experiment", "save", imported["arena_id"], "Part").check_returncode()
        self.run_command("experiment", "delete", imported["source"]).check_returncode()
        self.assertIn("whose experiment was deleted", self.run_command(*import_command).stderr)

    def test_import_keeps_the_engine_version_of_each_tick(self):
        (arena,) = [x for x in self.run_json_command("arena", "list") if x["name"] == "Live"]
        self.run_command("arena", "resume", arena["id"]).check_returncode()
        file = self.directory / "upgraded.experiment"
        self.run_command("arena", "export", arena["id"], file).check_returncode()
        imported = self.run_json_command("experiment", "import", file)
        self.assertGreater(imported["engine_version"], 1)
        arguments = imported["arena_id"], "Before", "--last-tick", 10
        self.assertEqual(
            self.run_json_command("experiment", "save", *arguments)["engine_version"], 1
        )


class LiveExportTest(DeploymentTest):
    def test_import_has_the_ticks_that_were_committed_before_the_export(self):
        self.generate_cluster()
        self.start_cluster()
        arena_id = self.run_json_command("arena", "create", "Live")["id"]
        self.run_command("arena", "keep-running", arena_id).check_returncode()

        def get_arena():
            return self.run_json_command("arena", "show", arena_id)

        wait_until("a verified tick", lambda: get_arena()["verified_tick"] > 0)
        self.signal_nodes(SIMULATORS, signal.SIGSTOP)
        wait_until("held ticks", lambda: get_arena()["state"] != "live")
        committed_tick = get_arena()["tick"]
        file = self.directory / "live.experiment"
        command = [EXECUTABLE, "arena", "export", str(arena_id), file, *self.connection_options]
        process = self.start_process("export", command)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(0.5)
        self.signal_nodes(SIMULATORS, signal.SIGCONT)
        self.assertEqual(process.wait(TIMEOUT_S), 0)
        imported = self.run_json_command("experiment", "import", file)
        self.assertGreaterEqual(imported["last_tick"], committed_tick)
