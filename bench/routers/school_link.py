#!/usr/bin/env python3
"""Runs a workload with half of its students and all of its spectators on slow, lossy links.

The cluster and the remote clients each get a new network namespace, and this script forwards IP
packets between two TUN devices, so real TCP sees the delay and the loss. Each connection has a link
of its own. Needs root and iproute2. See docs/routers.md.
"""

import argparse
import contextlib
import ctypes
import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
# IFF_TUN, IFF_MULTI_QUEUE and IFF_NO_PI.
TUN_FLAGS = 0x1101
# The kernel divides the connections among this many queues, each of which has its own process.
QUEUE_COUNT = 6
GATEWAY_URL = "http://127.0.0.1:8080"
# A packet that would wait longer than this for its link is dropped.
QUEUE_DELAY_MAX_S = 0.2


def enter_namespace(address: str, routed_network: str) -> list[int]:
    """Moves this process to a new network namespace, and returns the queues of its TUN device."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    queues = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in range(QUEUE_COUNT)]
    for queue in queues:
        fcntl.ioctl(queue, TUNSETIFF, struct.pack("16sH", b"link0", TUN_FLAGS))
    # The cluster listens on 127.0.0.1, which normally cannot cross a link.
    Path("/proc/sys/net/ipv4/conf/link0/route_localnet").write_text("1")
    for command in (
        f"address add {address} dev link0",
        "link set link0 up txqueuelen 10000",
        f"route add {routed_network} dev link0 src {address}",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    return queues


class Links:
    """Delays, drops and rate-limits the packets between two devices."""

    def __init__(self, devices: tuple[int, int], options: argparse.Namespace) -> None:
        self._devices = devices
        self._options = options
        self._random = random.Random(devices[0])
        self._serial_numbers = itertools.count()
        # Arrival time, serial number, destination device and packet.
        self._packets: list[tuple[float, int, int, bytes]] = []
        # By source and destination port.
        self._busy_until: dict[bytes, float] = {}

    def forward_packets(self, stop_event: Event) -> None:
        start_time = time.monotonic()
        while not stop_event.is_set():
            self._forward_until(time.monotonic() + 0.1)
        busy_share = time.process_time() / (time.monotonic() - start_time)
        print(f"a link process was {busy_share:.0%} busy; near 100%, it adds delay")

    def _forward_until(self, end_time: float) -> None:
        while (now := time.monotonic()) < end_time:
            while self._packets and self._packets[0][0] <= now:
                _, _, device, packet = heapq.heappop(self._packets)
                os.write(device, packet)
            timeout = (self._packets[0][0] if self._packets else end_time) - now
            for device in select.select(self._devices, [], [], timeout)[0]:
                with contextlib.suppress(BlockingIOError):
                    for _ in range(64):
                        self._add_packet(os.read(device, 2048), sum(self._devices) - device)

    def _add_packet(self, packet: bytes, destination: int) -> None:
        now = time.monotonic()
        ports = packet[20:24]
        start_time = max(now, self._busy_until.get(ports, now))
        if start_time - now > QUEUE_DELAY_MAX_S:
            return
        self._busy_until[ports] = start_time + len(packet) * 8 / self._options.bits_per_s
        if self._random.random() >= self._options.loss:
            arrival_time = self._busy_until[ports] + self._options.round_trip_ms / 2000
            heapq.heappush(
                self._packets, (arrival_time, next(self._serial_numbers), destination, packet)
            )


@contextlib.contextmanager
def start_process(*arguments: object, stdout: int | None = None) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(list(map(str, arguments)), text=True, stdout=stdout) as process:
        try:
            yield process
        finally:
            process.terminate()


def run_workload(options: argparse.Namespace, directory: Path, stack: contextlib.ExitStack) -> int:
    product, bench = options.bin / "tickarena", options.bin / "tickarena-bench"
    plan, records, data = directory / "plan", directory / "records", directory / "data"
    cluster_queues = enter_namespace("10.0.0.1", "10.0.0.2")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster_namespace = f"--net=/proc/{os.getpid()}/fd/{os.open('/proc/self/ns/net', os.O_RDONLY)}"
    cluster = stack.enter_context(
        start_process(product, "up", "--data-directory", data, stdout=subprocess.PIPE)
    )
    if not any("#token=" in line for line in cluster.stdout or ()):
        sys.exit("the cluster did not start")
    os.environ["TICKARENA_TOKEN"] = subprocess.check_output(
        [product, "token", "--role", "admin", "--subject", "bench", "--data-directory", data],
        text=True,
    ).strip()
    host_options = ["--hosts", "2", "--cores-per-host", "3"]
    prepare = [bench, "prepare", options.workload, "--url", GATEWAY_URL, "--plan", plan]
    subprocess.run([*prepare, *host_options], check=True)

    # Of two student processes and one for the spectators, host 0 gets the first and the last.
    generate = [bench, "generate", plan, "--records", records, "--start-at", time.time() + 2]
    local_host = stack.enter_context(start_process(*generate, "--host-index", 1))
    stop_event = multiprocessing.Event()
    for devices in zip(cluster_queues, enter_namespace("10.0.0.2", "127.0.0.0/8")):
        links = Links(devices, options)
        process = multiprocessing.Process(target=links.forward_packets, args=[stop_event])
        process.start()
        stack.callback(process.join)
        stack.callback(stop_event.set)
    remote_host = subprocess.run([*map(str, generate), "--host-index", "0"])
    if remote_host.returncode != 0 or local_host.wait() != 0:
        sys.exit("a generator failed")
    report = [bench, "report", plan, "--records", records, "--report", options.report]
    return subprocess.run(["nsenter", cluster_namespace, *report]).returncode


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--bin", type=Path, default=REPOSITORY_DIRECTORY / "build/release/bin")
    parser.add_argument(
        "--workload", type=Path, default=REPOSITORY_DIRECTORY / "bench/workloads/school_link.json"
    )
    parser.add_argument("--report", type=Path, default=Path("school-link-report.json"))
    parser.add_argument("--round-trip-ms", type=float, default=40)
    parser.add_argument("--loss", type=float, default=0.01, help="fraction, in each direction")
    parser.add_argument("--bits-per-s", type=float, default=1e6)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory, contextlib.ExitStack() as stack:
        sys.exit(run_workload(options, Path(directory), stack))


if __name__ == "__main__":
    main()
