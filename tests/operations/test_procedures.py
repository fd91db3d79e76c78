"""The procedures of docs/operations.md, step by step, on a cluster from `tickarena init`."""

import contextlib
import json
import re
import resource
import secrets
import shutil
import signal
import socket
import ssl
import subprocess
import tomllib
from collections.abc import Sequence
from pathlib import Path
from subprocess import DEVNULL
from typing import Any

from deployment import (
    EXECUTABLE,
    GATEWAYS,
    ROUTERS,
    SEQUENCERS,
    SIMULATORS,
    TIMEOUT_S,
    DeploymentTest,
    wait_until,
)

SERVER_HANDSHAKE_COUNT_MAX = 512


class ProcedureTest(DeploymentTest):
    def setUp(self) -> None:
        super().setUp()
        self.generate_cluster()
        self.start_cluster()
        self.arena_id = self.check_command("arena", "create", "Class")["id"]
        self.check_arena()

    def check_command(self, *arguments: Any) -> Any:
        result = self.run_command(*arguments, "--json")
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        return json.loads(result.stdout)

    def check_arena(self) -> None:
        self.check_command("arena", "resume", self.arena_id)
        self.check_command("replay", self.arena_id)

    def stop_node(self, node_id: int) -> None:
        self.processes[node_id].terminate()
        self.assertEqual(self.processes[node_id].wait(TIMEOUT_S), 0)

    def restart_node(self, node_id: int) -> None:
        run_local_command("node", "--config", self.config_files[node_id], "--check")
        self.stop_node(node_id)
        self.start_node(node_id)
        self.check_command("wait")

    def reload_nodes(self, node_ids: Sequence[int]) -> None:
        def count_reloads(node_id: int) -> int:
            return self.read_log(node_id).count("reloaded the certificates")

        counts = {node_id: count_reloads(node_id) for node_id in node_ids}
        self.signal_nodes(node_ids, signal.SIGHUP)
        wait_until("reloads", lambda: all(count_reloads(id) > counts[id] for id in node_ids))

    def erase_sequencers(self, node_ids: Sequence[int]) -> None:
        self.signal_nodes(node_ids, signal.SIGKILL)
        for node_id in node_ids:
            self.processes[node_id].wait()
            config = tomllib.loads(self.config_files[node_id].read_text())
            shutil.rmtree(config["node"]["data_directory"])

    def test_add_drain_and_remove_a_node(self) -> None:
        self.assertEqual(self.run_command("drain", SIMULATORS[0]).returncode, 1)
        directory = self.directory / "new_host"
        directory.mkdir()
        options = "--node", "104", "--output-prefix", directory / "simulator"
        run_local_command("certificate", "--ca-directory", self.output_directory, *options)
        template = self.config_files[SIMULATORS[0]]
        shutil.copy(template.with_name("ca.crt"), directory)
        self.config_files[104] = Path(shutil.copy(template, directory))
        self.edit_config(104, "id = 101", "id = 104")
        for port in (7002, 7012):
            self.replace_address(104, port)
        self.start_cluster()

        self.check_command("drain", 104)
        self.assertEqual([self.get_metric(104, name) for name in ("ready", "draining")], [0, 1])
        self.check_command("wait")
        self.check_command("drain", 104, "--undo")
        wait_until("readiness", lambda: self.get_metric(104, "ready"))
        self.check_command("drain", SIMULATORS[0])
        self.stop_node(SIMULATORS[0])
        wait_until("the removal", lambda: self.run_command("remove", 101).returncode == 0)
        self.check_command("wait")
        self.assertEqual(self.check_command("status")["problems"], [])
        self.check_arena()

    def replace_address(self, node_id: int, port: int) -> None:
        path = self.config_files[node_id]
        path.write_text(re.sub(rf'"[\d.]+:{port}"', f'"{self.subnet}.4:{port}"', path.read_text()))

    def test_replace_the_ca_and_the_client_certificate_and_restart_each_node(self) -> None:
        new_directory = self.directory / "new_academy"
        run_local_command("init", "--output-directory", new_directory, *self.hosts)
        node_ids = list(self.config_files)
        for node_id, config_file in self.config_files.items():
            prefix = new_directory / config_file.relative_to(self.output_directory).with_suffix("")
            for suffix in ".crt", ".key":
                prefix.with_suffix(suffix).unlink()
            options = "--ca-directory", new_directory, "--node", str(node_id)
            run_local_command("certificate", *options, "--output-prefix", prefix)

        def install_files(*patterns: str) -> None:
            for pattern in patterns:
                for path in new_directory.glob(f"hosts/*/{pattern}"):
                    shutil.copy(path, self.output_directory / path.relative_to(new_directory))
            self.reload_nodes(node_ids)

        for path in self.output_directory.glob("hosts/*/ca.crt"):
            path.write_text(path.read_text() + (new_directory / "ca.crt").read_text())
        self.reload_nodes(node_ids)
        roles = "sequencer", "simulator", "router", "gateway"
        install_files(*(f"{role}.{suffix}" for role in roles for suffix in ("crt", "key")))
        install_files("ca.crt", "tls.crt", "tls.key")
        served_certificate = ssl.get_server_certificate((self.hosts[0], 8443))
        self.assertEqual(served_certificate, self.node_certificate.read_text())
        self.check_arena()
        # The first restarted node links to nodes that have only reloaded.
        for node_id in node_ids:
            self.restart_node(node_id)
        self.check_arena()

    def test_replace_the_token_key(self) -> None:
        paths = list(self.output_directory.glob("hosts/*/token.key"))
        old_key, new_key = paths[0].read_text(), secrets.token_hex(32) + "\n"
        command = [EXECUTABLE, "arena", "list", *self.get_client_options()]
        for text, action, key, expected_code in [
            (new_key + old_key, "enable", new_key, 0),
            (None, "disable", old_key, 1),
            (None, "enable", old_key, 0),
            (None, "delete", old_key, 1),
            (new_key, None, None, 1),
        ]:
            if text:
                for path in paths:
                    path.write_text(text)
                self.reload_nodes(GATEWAYS + ROUTERS)
            if action and key:
                self.change_key(action, key).check_returncode()
            self.assertEqual(subprocess.call(command, stdout=DEVNULL), expected_code, action)
            self.check_arena()
        self.check_command("wait")

    def test_replace_a_sequencer_recover_a_lost_majority_and_restore(self) -> None:
        self.check_command("experiment", "save", self.arena_id, "Trial")
        expected_replay = self.check_command("replay", f"{self.arena_id}:1")
        self.check_command("backup", self.directory / "backup")
        self.erase_sequencers(SEQUENCERS[:1])
        self.start_node(SEQUENCERS[0])
        self.check_command("wait")

        self.erase_sequencers(SEQUENCERS[1:])
        options = "--config", self.config_files[SEQUENCERS[0]]
        wait_until(
            "partitions without a leader",
            lambda: not any(
                partition["leader_id"]
                for partition in json.loads(run_local_command("log", "status", "--json", *options))
            ),
        )
        dry_run = [EXECUTABLE, "log", "force-recovery", *options]
        wait_until("an accepted dry run", lambda: subprocess.call(dry_run, stdout=DEVNULL) == 0)
        run_local_command("log", "force-recovery", "--accept-data-loss", *options)
        for node_id in SEQUENCERS[1:]:
            self.start_node(node_id)
        self.check_command("wait")
        self.check_arena()
        self.check_command("backup", self.directory / "new_backup")

        self.erase_sequencers(SEQUENCERS)
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.processes.clear()
        self.start_cluster()
        self.check_command("restore", self.directory / "backup")
        self.assertEqual(self.check_command("replay", f"{self.arena_id}:1"), expected_replay)
        self.check_arena()

    def test_stalled_tls_handshakes_are_closed_and_lock_out_no_client_or_node(self) -> None:
        process_id = self.processes[ROUTERS[0]].pid
        page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[0])
        size = page_count * resource.getpagesize() + (256 << 20)
        resource.prlimit(process_id, resource.RLIMIT_AS, (size, size))
        sockets = []
        for _ in range(SERVER_HANDSHAKE_COUNT_MAX + 100):
            sockets.append(self.enterContext(socket.create_connection((self.hosts[0], 8444))))
            sockets[-1].sendall(b"\x16\x03")
        self.restart_node(ROUTERS[1])
        self.assertTrue(ssl.get_server_certificate((self.hosts[0], 8444), timeout=TIMEOUT_S))
        for stalled_socket in sockets:
            stalled_socket.settimeout(TIMEOUT_S)
            with contextlib.suppress(ConnectionResetError):
                self.assertEqual(stalled_socket.recv(1), b"")


def run_local_command(*arguments: Any) -> str:
    return subprocess.check_output([EXECUTABLE, *arguments], text=True, stderr=subprocess.STDOUT)
