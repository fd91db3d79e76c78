#!/usr/bin/env python3
"""Measures the fan-out of the hot arena's frames on one core, by a router and by other servers.

Prints one JSON line per run. See docs/routers.md.
"""

import argparse
import json
import os
import re
import socket
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path
from typing import Any, NamedTuple

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
CPUS = sorted(os.sched_getaffinity(0))
CLUSTER_CPUS, RECEIVER_CPUS, SERVER_CPUS = CPUS[:-5], CPUS[-5:-1], CPUS[-1:]
SOURCE_ROUTER_ID, MEASURED_ROUTER_ID = 202, 203
START_TIMEOUT_S = 60
# Time for the students to join and for their commands to set the bodies in motion.
ARENA_WARMUP_S = 8


class Case(NamedTuple):
    server: str
    viewer_count: int
    ticks_per_write: int
    uses_tls: bool = False


def parse_case(text: str) -> Case:
    match = re.fullmatch(r"([^:]+):([1-9]\d*)(?::([1-8]))?(:tls)?", text)
    if not match:
        raise argparse.ArgumentTypeError(f"{text!r} is not SERVER:VIEWERS[:TICKS_PER_WRITE][:tls]")
    if match[1] == "tickarena" and match[3]:
        raise argparse.ArgumentTypeError(f"{text!r}: a router chooses its own ticks per write")
    return Case(match[1], int(match[2]), int(match[3] or 1), bool(match[4]))


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def wait_for_listener(port: int, process: subprocess.Popen[bytes]) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while process.poll() is None and time.monotonic() < deadline:
        with socket.socket() as client:
            if client.connect_ex(("127.0.0.1", port)) == 0:
                return
        time.sleep(0.05)
    raise RuntimeError(f"{process.args!r} does not listen on port {port}")


@contextmanager
def start_process(cpus: list[int], command: Sequence[Any]) -> Iterator[subprocess.Popen[bytes]]:
    arguments = ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE) as process:
        try:
            yield process
        finally:
            process.terminate()


def read_json_line(process: subprocess.Popen[bytes]) -> Any:
    assert process.stdout
    if line := process.stdout.readline():
        return json.loads(line)
    raise RuntimeError(f"{process.args!r} ended without output")


class Comparison:
    """A cluster that runs the hot arena with its students on one router, and a source router."""

    def __init__(self, stack: ExitStack, binary_directory: Path) -> None:
        self.binary_directory = binary_directory
        self.tickarena = binary_directory / "tickarena"
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/var/tmp")))
        self.tls_files = [self.directory / "server.crt", self.directory / "server.key"]
        command: list[Any] = "openssl req -x509 -noenc -subj /CN=localhost -newkey ec".split()
        command += ["-pkeyopt", "ec_paramgen_curve:P-256", "-addext", "subjectAltName=IP:127.0.0.1"]
        command += ["-out", self.tls_files[0], "-keyout", self.tls_files[1]]
        subprocess.run(command, check=True, capture_output=True)

        command = [self.tickarena, "up", "--json", "--data-directory", self.directory]
        command += "--port 0 --gateways 1 --routers 1".split()
        cluster = read_json_line(stack.enter_context(start_process(CLUSTER_CPUS, command)))
        stack.enter_context(self.start_students(cluster["url"]))
        time.sleep(ARENA_WARMUP_S)
        arenas = self.run_command("arena list")
        arena_id = next(arena["id"] for arena in arenas if arena["id"] != cluster["arena_id"])
        self.token = self.run_command(f"token --role spectator --subject v --arena {arena_id}")
        self.source_port = find_free_port()
        command = self.configure_router(SOURCE_ROUTER_ID, self.source_port, uses_tls=False)
        source_router = stack.enter_context(start_process(RECEIVER_CPUS, command))
        wait_for_listener(self.source_port, source_router)

    def run_command(self, arguments: str) -> Any:
        command = [*arguments.split(), "--json", "--data-directory", str(self.directory)]
        return json.loads(subprocess.check_output([self.tickarena, *command]))

    def start_students(self, url: str) -> AbstractContextManager[subprocess.Popen[bytes]]:
        workload = json.loads((REPOSITORY_DIRECTORY / "bench/workloads/hot_arena.json").read_text())
        workload["arena_groups"][0]["spectators"] = 0
        workload_file = self.directory / "workload.json"
        workload_file.write_text(json.dumps(workload | {"duration_s": 3600}))
        admin_token = self.run_command("token --role admin --subject admin")["token"]
        command = [self.binary_directory / "tickarena-bench", "run", workload_file, "--url", url]
        command += ["--token", admin_token, "--report", self.directory / "report.json"]
        return start_process(CLUSTER_CPUS, [*command, "--work-directory", self.directory])

    def configure_router(self, node_id: int, port: int, uses_tls: bool) -> list[Any]:
        cluster = tomllib.loads((self.directory / "router-1/node.toml").read_text())["cluster"]
        controllers = ", ".join(
            f'{{id = {node["id"]}, peer_address = "{node["peer_address"]}"}}'
            for node in cluster["controllers"]
        )
        tls_keys = 'tls_certificate_file = "server.crt"\ntls_private_key_file = "server.key"'
        config_file = self.directory / f"router-{node_id}.toml"
        config_file.write_text(
            f'[node]\nid = {node_id}\nrole = "router"\nthread_count = 1\nlog_level = "error"\n'
            f'peer_address = "127.0.0.1:{find_free_port()}"\n'
            f'[cluster]\nid = "{cluster["id"]}"\ncontrollers = [{controllers}]\n'
            f'[client]\nlisten_address = "127.0.0.1:{port}"\ntoken_key_file = "token.key"\n'
            f'{tls_keys if uses_tls else ""}'
        )
        return [self.tickarena, "node", "--config", config_file]

    def configure_nats(self, port: int, uses_tls: bool) -> list[Any]:
        tls = {"cert_file": str(self.tls_files[0]), "key_file": str(self.tls_files[1])}
        websocket: dict[str, Any] = {"listen": f"127.0.0.1:{port}", "compression": False}
        websocket["tls" if uses_tls else "no_tls"] = tls if uses_tls else True
        config_file = self.directory / "nats.conf"
        config_file.write_text(json.dumps({"listen": "127.0.0.1:-1", "websocket": websocket}))
        return ["nats-server", "--config", config_file, "--log", self.directory / "nats.log"]

    def measure_case(self, case: Case, window_s: float) -> dict[str, Any]:
        port = find_free_port()
        if case.server == "tickarena":
            command = self.configure_router(MEASURED_ROUTER_ID, port, case.uses_tls)
        elif case.server == "nats":
            command = self.configure_nats(port, case.uses_tls)
        else:
            is_ws = case.server == "ws"
            command = ["node", Path(__file__).with_name("ws_server.js")] if is_ws else [case.server]
            command += [port, *(self.tls_files if case.uses_tls else [])]
        with start_process(SERVER_CPUS, command) as server:
            wait_for_listener(port, server)
            protocol = case.server if case.server in ("tickarena", "nats") else "relay"
            command = [self.binary_directory / "peer-receiver", protocol, port, int(case.uses_tls)]
            command += [server.pid, case.viewer_count, case.ticks_per_write, window_s]
            command += [self.source_port, self.token["token"]]
            with start_process(RECEIVER_CPUS, command) as receiver:
                result = read_json_line(receiver)
            server.kill()
        return case._asdict() | dict(result)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument(
        "cases",
        nargs="+",
        type=parse_case,
        metavar="SERVER:VIEWERS[:TICKS_PER_WRITE][:tls]",
        help="SERVER is tickarena, nats, ws, or a program that behaves like ws_server.js",
    )
    parser.add_argument("--repeat-count", type=int, default=3)
    parser.add_argument("--window-s", type=float, default=3)
    parser.add_argument("--bin", type=Path, default=REPOSITORY_DIRECTORY / "build/release/bin")
    options = parser.parse_args()
    if len(CPUS) < 8:
        parser.error(f"8 CPUs are needed, and {len(CPUS)} are available")
    with ExitStack() as stack:
        comparison = Comparison(stack, options.bin)
        for case in options.cases * options.repeat_count:
            print(json.dumps(comparison.measure_case(case, options.window_s)), flush=True)


if __name__ == "__main__":
    main()
