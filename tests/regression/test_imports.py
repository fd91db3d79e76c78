"""What an import confirms, and what it keeps of its source."""

import json
import signal
import subprocess
import tarfile

from deployment import EXECUTABLE, REPOSITORY, DeploymentTest

RELEASE_DIRECTORY = REPOSITORY / "tests/releases/0.1.0"


class ImportTest(DeploymentTest):
    def setUp(self):
        super().setUp()
        with tarfile.open(RELEASE_DIRECTORY / "data.tar.xz") as archive:
            archive.extractall(self.directory)
        self.connection_options = ["--data-directory", self.directory / "cluster"]
        command = [EXECUTABLE, "up", "--json", "--port=0", *self.connection_options]
        process = self.start_process("up", command, subprocess.PIPE)
        self.addCleanup(process.communicate)
        self.addCleanup(process.send_signal, signal.SIGINT)
        self.assertIn("url", json.loads(next(x for x in process.stdout if x.startswith(b"{"))))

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
