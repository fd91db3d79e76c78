"""Corrupt blobs and full disks, on a cluster from `tickarena init`."""

import http.client
import itertools
import json
import secrets
import ssl
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from deployment import SEQUENCERS, DeploymentTest, wait_until


class StorageTest(DeploymentTest):
    def setUp(self):
        # Thousands of files are synced, which takes minutes on a slow disk.
        with mock.patch("tempfile.tempdir", "/dev/shm"):
            super().setUp()
        self.generate_cluster()
        self.experiment_ticks = itertools.count(2)

    def get_data_directory(self, node_id):
        return Path(tomllib.loads(self.config_files[node_id].read_text())["node"]["data_directory"])

    def check_command(self, *arguments):
        result = self.run_command(*arguments)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return result.stdout

    def get_failure(self, *arguments):
        result = self.run_command(*arguments)
        return result.stderr if result.returncode else ""

    def create_arenas_until(self, condition):
        headers = {"Authorization": f"Bearer {self.get_client_options()[-1]}"}
        context = ssl.create_default_context(cafile=self.client_ca_file)
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        body = json.dumps({"name": "Class", "scene": {}})

        def create_arenas(_):
            connection = http.client.HTTPSConnection(self.hosts[0], 8443, context=context)
            self.addCleanup(connection.close)
            while not condition():
                connection.request("POST", "/v1/arenas", body, headers)
                response = connection.getresponse()
                self.assertEqual(response.status, 201, response.read())

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(create_arenas, range(8)))

    def restart_with_flipped_bit(self, node_ids, relative_path):
        for node_id in node_ids:
            self.processes[node_id].kill()
            self.processes[node_id].wait()
            path = self.get_data_directory(node_id) / relative_path
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
        for node_id in node_ids:
            self.start_node(node_id)
        for node_id in node_ids:
            wait_until("readiness", lambda: self.fetch_from_node(node_id, "/readyz"))

    def test_corrupt_blob_is_repaired_before_readiness_and_a_lost_one_is_reported(self):
        self.start_cluster()
        # Without a snapshot, a restart would derive the blob from the log again.
        directories = [self.get_data_directory(node_id) for node_id in SEQUENCERS]
        self.create_arenas_until(
            lambda: all((directory / "log/partition-0001").exists() for directory in directories)
        )
        scene_paths = {
            int(path.stem): path.relative_to(directories[0])
            for path in directories[0].glob("blobs/1/*/*.scene")
        }
        first_id, second_id, third_id = sorted(scene_paths)[:3]
        relative_path = scene_paths[first_id]
        expected_content = (directories[0] / relative_path).read_bytes()
        for node_id, directory in zip(SEQUENCERS, directories):
            self.restart_with_flipped_bit([node_id], relative_path)
            self.assertEqual((directory / relative_path).read_bytes(), expected_content)

        self.restart_with_flipped_bit(SEQUENCERS, relative_path)
        self.check_command("wait")
        problem = f'arena {first_id} ("Class") has lost ticks 1 to 1'
        wait_until("the report", lambda: problem in self.run_command("status").stdout)
        [blob] = self.run_json_command("arena", "show", first_id)["lost_blobs"]
        self.assertEqual(blob["name"], f"{first_id}.scene")
        self.assertIn(
            f"intact copy of the blob {first_id}.scene", self.get_failure("replay", first_id)
        )
        self.check_command("arena", "pause", second_id)
        self.assertIn(
            "complete except for 1 arenas", self.get_failure("backup", self.directory / "backup")
        )
        self.check_command("arena", "delete", first_id)
        wait_until("the end of the report", lambda: problem not in self.check_command("status"))

        # Each backup copies this arena's intact start blob before it reaches the lost scene.
        self.check_command("arena", "pause", third_id)
        self.check_command("experiment", "save", third_id, "A", "--first-tick", 2, "--last-tick", 3)
        self.restart_with_flipped_bit(SEQUENCERS, scene_paths[third_id])
        wait_until("the report", lambda: f"arena {third_id}" in self.run_command("status").stdout)
        for _ in range(2):
            failure = self.get_failure("backup", self.directory / "new-backup")
            self.assertIn("complete except for 1 arenas", failure)

    def make_save_command(self, arena_id):
        """Each experiment starts at a new tick, so each stores a checkpoint."""
        tick = next(self.experiment_ticks)
        return "experiment", "save", arena_id, tick, "--first-tick", tick, "--last-tick", tick

    def create_large_arena(self, disk, byte_count):
        """Returns the id of an arena whose experiments take at least `byte_count` on `disk`."""
        bodies = [
            {"name": secrets.token_urlsafe(190), "radius": 0.2, "position": divmod(index, 40)}
            for index in range(5000)
        ]
        scene_file = self.directory / "scene.json"
        scene_file.write_text(json.dumps({"starts_asleep": True, "bodies": bodies}))
        arena_id = self.run_json_command("arena", "create", "Large", "--scene", scene_file)["id"]
        self.check_command("arena", "resume", arena_id)
        pattern = f"blobs/*/*/{arena_id}.start.*[0-9]"
        while sum(path.stat().st_size for path in disk.glob(pattern)) < byte_count:
            self.check_command(*self.make_save_command(arena_id))
        return arena_id

    def count_logs_with(self, text):
        return sum(text in self.read_log(node_id) for node_id in SEQUENCERS)

    def list_degraded_node_ids(self):
        nodes = self.run_json_command("status").get("nodes", [])
        return [node["id"] for node in nodes if node["is_degraded"]]

    def test_deleting_an_arena_resumes_a_cluster_whose_disks_are_full(self):
        for node_id in SEQUENCERS:
            directory = self.get_data_directory(node_id)
            directory.mkdir(parents=True, exist_ok=True)
            script = f'mount -t tmpfs -o size=64m,mode=700 disk {directory} && exec "$@"'
            self.start_node(node_id, prefix=["unshare", "-Urm", "sh", "-c", script, "sh"])
        self.start_cluster()
        disks = [
            Path(f"/proc/{self.processes[node_id].pid}/root{self.get_data_directory(node_id)}")
            for node_id in SEQUENCERS
        ]
        large_id = self.create_large_arena(disks[0], 9 << 20)
        creation = ("arena", "create", "Class", "--template", "pendulums")
        arena_ids = [self.run_json_command(*creation)["id"] for _ in range(4)]
        for arena_id in arena_ids:
            self.check_command("arena", "resume", arena_id)
        for disk in disks:
            with self.assertRaises(OSError):
                (disk / "filler").write_bytes(bytes(64 << 20))
        # The preallocated WAL segments still have room, which these checkpoints use up.
        wait_until(
            "a refused save",
            lambda: "free disk space" in self.get_failure(*self.make_save_command(large_id)),
        )
        wait_until("failed writes", lambda: self.count_logs_with("No space left on device") == 3)
        # Writes stop once a majority uses its WAL reserve. The third WAL may stay above its own.
        wait_until("two WAL reserves in use", lambda: self.count_logs_with("The disk is full") >= 2)
        wait_until("degraded sequencers", lambda: self.list_degraded_node_ids() == SEQUENCERS)
        wait_until("a refusal", lambda: "free disk space" in self.get_failure(*creation))

        self.check_command("arena", "delete", large_id, "--delete-experiments")
        for node_id, disk in zip(SEQUENCERS, disks):
            wait_until("free space", lambda: not list(disk.glob(f"blobs/*/*/{large_id}.*")))
            self.assertLess(self.read_log(node_id).count("No space left"), 30)
        self.check_command("wait")
        self.check_command(*creation)
        self.check_command("arena", "pause", arena_ids[1])
        self.check_command("replay", arena_ids[1])
