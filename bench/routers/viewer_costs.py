#!/usr/bin/env python3
"""Measures what a viewer costs a router, as the difference between two runs of tickarena-bench.

See docs/routers.md.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
TICKS_PER_S = 60


def read_router_rss_mib(bench_process_id: int) -> float:
    """Returns the resident memory of the routers that the process has started."""
    rss_kib = 0
    for process_directory in Path("/proc").glob("[0-9]*"):
        try:
            lines = (process_directory / "status").read_text().splitlines()
            status = dict(line.split(":", 1) for line in lines)
            if int(status["PPid"]) == bench_process_id:
                is_router = "/router-" in (process_directory / "cmdline").read_text()
                rss_kib += int(status["VmRSS"].split()[0]) if is_router else 0
        except (FileNotFoundError, ProcessLookupError):
            continue
    return rss_kib / 1024


def run_arena(
    options: argparse.Namespace, router_core_count: int, duration_s: int, **group: object
) -> dict[str, Any]:
    """Returns the report of one busy arena, with the routers' memory every 5 s added."""
    arena = {"name": "arena", "count": 1, "scene": {"kind": "field", "bodies": 4600}, "ramp_s": 6}
    load = {"students": 300, "commands_per_s": 5, "steering": "wander"}
    workload = {"name": "viewer_costs", "seed": 1, "duration_s": duration_s, "warmup_s": 8}
    with tempfile.TemporaryDirectory() as directory:
        workload_file, report_file = Path(directory, "workload"), Path(directory, "report")
        workload_file.write_text(json.dumps(workload | {"arena_groups": [arena | load | group]}))
        command = [options.bin / "tickarena-bench", "run", workload_file, "--report", report_file]
        command += ["--router-cores", str(router_core_count), *(["--tls"] if options.tls else [])]
        rss_samples = []
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench:
            for _ in range(duration_s // 5):
                time.sleep(5)
                rss_samples.append(round(read_router_rss_mib(bench.pid)))
        if bench.returncode != 0:
            raise subprocess.CalledProcessError(bench.returncode, command)
        report: dict[str, Any] = json.loads(report_file.read_text())
        return report | {"router_rss_mib": rss_samples}


def measure_memory(options: argparse.Namespace) -> None:
    """The heap grows in steps of several MiB, so the second run has many viewers."""
    added_count = 10_000 if options.tls else 28_000
    small, large = (
        run_arena(options, 8, 12, spectators=count)["rss_mib"]["router"]
        for count in (1000, 1000 + added_count)
    )
    print(f"{(large - small) * 1024 / added_count:.2f} KiB per viewer ({small} and {large} MiB)")


def measure_write(options: argparse.Namespace) -> None:
    """The spectators are few enough that each gets one write per tick."""
    small, large = (
        run_arena(options, 4, 16, spectators=count)["cpu_cores"]["router"] for count in (600, 2000)
    )
    print(
        f"{(large - small) * 1e6 / (1400 * TICKS_PER_S):.1f} us per write ({small}, {large} cores)"
    )


def measure_stalled(options: argparse.Namespace) -> None:
    """Both runs have 9,000 spectators who read."""
    for count, fraction in ((9000, 0), (10_000, 0.1)):
        slow_viewers = {"fraction": fraction, "read_bytes_per_s": 0}
        report = run_arena(options, 4, 31, spectators=count, slow_viewers=slow_viewers)
        group = report["groups"]["arena"]
        print(
            f"{fraction:.0%} stalled: student p99 {group['student_latency_ms']['p99']} ms,",
            f"spectator p99 {group['spectator_latency_ms']['p99']} ms,",
            f"router MiB every 5 s {report['router_rss_mib']}",
        )


def main() -> None:
    measurements = {"memory": measure_memory, "write": measure_write, "stalled": measure_stalled}
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--bin", type=Path, default=REPOSITORY_DIRECTORY / "build/release/bin")
    options = parser.parse_args()
    measurements[options.measurement](options)


if __name__ == "__main__":
    main()
