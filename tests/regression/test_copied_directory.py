"""`tickarena up` on a copy of a directory stays apart from the original."""

import json
import shutil
import subprocess
import tomllib
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

from deployment import EXECUTABLE, TIMEOUT_S, DeploymentTest, wait_until


def get_address(directory: Path, node_name: str = "gateway-1") -> str:
    config = tomllib.loads((directory / node_name / "node.toml").read_text())
    return config["client"]["listen_address"]


def join_arena(directory: Path, token: str) -> Any:
    url = f"http://{get_address(directory)}/v1/join"
    request = urllib.request.Request(url, b"{}", {"Authorization": f"Bearer {token}"})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return json.load(opener.open(request, timeout=TIMEOUT_S))
    except urllib.error.HTTPError as error:
        return json.load(error)


def stop_process(process: subprocess.Popen) -> None:
    process.terminate()
    process.wait(TIMEOUT_S)


class CopiedDirectoryTest(DeploymentTest):
    def start_local_cluster(self, directory, *options, port="0"):
        command = [EXECUTABLE, "up", "--data-directory", directory, "--port", port, *options]
        process = self.start_process(directory.name, command)
        self.addCleanup(stop_process, process)
        wait_until("a ready cluster", lambda: "Ctrl-C" in self.read_log(directory.name))
        (self.directory / f"{directory.name}.log").unlink()
        return process

    def run_in_directory(self, directory: Path, *arguments: Any) -> Any:
        result = self.run_command(*arguments, "--json", "--data-directory", directory)
        return json.loads(result.stdout or result.stderr)

    def create_original(self) -> Path:
        """Returns the directory of a stopped cluster that has the arena `self.arena_id`."""
        original = self.directory / "original"
        process = self.start_local_cluster(original)
        self.arena_id = self.run_in_directory(original, "arena", "create", "Period 3")["id"]
        stop_process(process)
        return original

    def sign_token(self, directory: Path) -> str:
        options = "--role", "student", "--subject", "ada", "--arena", self.arena_id
        return self.run_in_directory(directory, "token", *options)["token"]

    def test_copy_starts_after_all_controller_hosts_were_replaced(self) -> None:
        original, copy = self.directory / "original", self.directory / "copy"
        process = self.start_local_cluster(original, "--sequencers", "6")
        for node_id in 1, 2, 3:
            self.run_in_directory(original, "wait")
            output = self.run_in_directory(original, "replace-controller", node_id, node_id + 3)
        self.assertEqual(output, {"controller_node_ids": [4, 5, 6]})
        stop_process(process)
        shutil.copytree(original, copy)
        self.start_local_cluster(original, "--sequencers", "6")
        self.start_local_cluster(copy, "--sequencers", "6")
        self.assertEqual(self.run_in_directory(copy, "wait")["problems"], [])

    def test_command_reaches_no_other_instance_at_its_address(self) -> None:
        original, copy = self.create_original(), self.directory / "copy"
        port = get_address(original).rpartition(":")[2]
        shutil.copytree(original, copy)
        deletion = "arena", "delete", self.arena_id

        process = self.start_local_cluster(original, port=port)
        self.assertIn("was copied", self.run_in_directory(copy, *deletion)["error"]["message"])
        for arguments in (
            (*deletion, "--config", copy / "gateway-1/node.toml"),
            ("key", "list", "--data-directory", copy),
            ("log", "status", "--config", copy / "sequencer-1/node.toml"),
        ):
            self.assertIn("was copied", self.run_command(*arguments).stderr)
        stop_process(process)

        for running, stopped in (copy, original), (original, copy):
            process = self.start_local_cluster(running, port=port)
            error = self.run_in_directory(stopped, *deletion)["error"]
            self.assertEqual(error["code"], "unauthenticated")
            arena = self.run_in_directory(running, "arena", "show", self.arena_id)
            self.assertEqual(arena["id"], self.arena_id)
            stop_process(process)

    def test_client_of_a_copy_gets_no_address_or_token_for_the_original(self) -> None:
        original, copy = self.create_original(), self.directory / "copy"
        shutil.copytree(original, copy)
        self.start_local_cluster(original)
        self.start_local_cluster(copy, "--routers", "1", "--gateways", "1")
        join = join_arena(copy, self.sign_token(original))
        self.assertEqual(join["router_urls"], [f"ws://{get_address(copy, 'router-1')}/v1/view"])
        self.assertEqual(join["gateway_urls"], [f"ws://{get_address(copy)}/v1/commands"])
        for token in join["token"], self.sign_token(copy):
            self.assertIn("token", join_arena(copy, token))
            self.assertEqual(join_arena(original, token)["error"]["code"], "unauthenticated")

    def assert_renamed_original_is_separate(self, copy: Path, original: Path, token: str) -> None:
        """Only `copy` accepts its own token, and both accept the earlier `token`."""
        for directory in copy, original:
            self.start_local_cluster(directory)
            self.assertIn("token", join_arena(directory, token))
        copy_token = self.sign_token(copy)
        self.assertIn("token", join_arena(copy, copy_token))
        error = join_arena(original, copy_token).get("error", {})
        self.assertEqual(error.get("code"), "unauthenticated")

    def test_copy_at_the_path_of_its_renamed_original_gets_a_key(self) -> None:
        path = self.create_original()
        token = self.sign_token(path)
        original = path.rename(self.directory / "renamed")
        shutil.copytree(original, path)
        self.assert_renamed_original_is_separate(path, original, token)

    def test_copy_without_an_inode_file_gets_a_key_if_its_original_was_renamed(self) -> None:
        path, copy = self.create_original(), self.directory / "copy"
        token = self.sign_token(path)
        # Release 0.4.0 does not write this file.
        (path / "inode").unlink()
        shutil.copytree(path, copy)
        original = path.rename(self.directory / "renamed")
        self.assert_renamed_original_is_separate(copy, original, token)

    def test_copy_without_an_inode_file_gets_a_key_at_the_path_of_its_original(self) -> None:
        path = self.create_original()
        token = self.sign_token(path)
        (path / "inode").unlink()
        original = path.rename(self.directory / "renamed")
        shutil.copytree(original, path)
        self.assert_renamed_original_is_separate(path, original, token)

    def test_directory_with_eight_keys_and_a_new_inode_starts_only_if_declared_no_copy(
        self,
    ) -> None:
        path = self.create_original()
        keys = (path / "token.key").read_text().strip() + "\n"
        keys += "".join(f"{index:064}\n" for index in range(7))
        (path / "token.key").write_text(keys)
        (path / "inode").write_text("0")
        process = self.start_process(
            "refused", [EXECUTABLE, "up", "--data-directory", path, "--port", "0"]
        )
        self.addCleanup(stop_process, process)
        wait_until(
            "an exit or a start", lambda: process.poll() or "Ctrl-C" in self.read_log("refused")
        )
        self.assertIn("make its file `inode` empty", self.read_log("refused"))
        (path / "inode").write_text("")
        self.start_local_cluster(path)
        self.assertEqual((path / "token.key").read_text(), keys)
        self.assertEqual((path / "inode").read_text(), "")

    def test_tokens_of_a_copy_outlast_a_move_and_a_restore(self) -> None:
        copy, moved, restored = (self.directory / name for name in ("copy", "moved", "restored"))
        original = self.create_original()
        shutil.copytree(original, copy)
        stop_process(self.start_local_cluster(copy))
        tokens = self.sign_token(original), self.sign_token(copy)
        keys = (copy / "token.key").read_text()
        copy.rename(moved)
        process = self.start_local_cluster(moved)
        self.assertEqual((moved / "token.key").read_text(), keys)
        for token in tokens:
            self.assertIn("token", join_arena(moved, token))
        self.run_in_directory(moved, "backup", self.directory / "backup")
        stop_process(process)

        restored.mkdir()
        for name in "cluster_id", "token.key":
            shutil.copy(moved / name, restored)
        self.start_local_cluster(restored)
        self.run_in_directory(restored, "restore", self.directory / "backup", "--merge")
        for token in tokens:
            self.assertIn("token", join_arena(restored, token))

    def test_original_refuses_the_links_of_a_copy(self):
        original, copy = self.directory / "original", self.directory / "copy"
        process = self.start_local_cluster(original)
        process.terminate()
        process.wait(TIMEOUT_S)
        shutil.copytree(original, copy)
        processes = [self.start_local_cluster(directory) for directory in (original, copy)]

        paths = [directory / "sequencer-1/node.toml" for directory in (original, copy)]
        addresses = [tomllib.loads(path.read_text())["node"]["peer_address"] for path in paths]
        paths.append(copy / "sequencer-1/stored_address.toml")
        paths[2].write_text(paths[1].read_text().replace(addresses[1], addresses[0]))
        exit_codes = [
            subprocess.call([EXECUTABLE, "log", "status", "--config", path], timeout=TIMEOUT_S)
            for path in paths
        ]
        for process in processes:
            process.terminate()
            process.wait(TIMEOUT_S)
        self.assertEqual(exit_codes, [0, 0, 1])
