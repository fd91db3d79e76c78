"""Runs classes on clusters of 4 CPUs each, side by side. Arguments: RUNNING[:LATER:STEP_COUNT]."""

import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BINARY = "build/release/bin/tickarena"
CLASS = {
    "scene": {"kind": "field", "bodies": 400},
    "students": 30,
    "spectators": 2,
    "commands_per_s": 8,
    "command_mix": {"force": 1},
    "steering": "wander",
    "arrival": "poisson",
}
DURATION_S = 26


def run_case(index: int, case: str) -> str:
    running_count, later_count, step_count = ([int(text) for text in case.split(":")] + [0, 0])[:3]
    groups = [{**CLASS, "name": "running", "count": running_count, "ramp_s": 2}]
    for step in range(step_count):
        timing = {"start_s": 7 + 12 * step / step_count, "ramp_s": 1, "may_be_refused": True}
        groups.append({**CLASS, **timing, "name": f"g{step}", "count": later_count // step_count})
    workload = {"name": "overload", "seed": 1, "duration_s": DURATION_S, "warmup_s": 6}
    cpu_sets = [f"{first}-{first + 3}" for first in (8 * index, 8 * index + 4)]
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        options = ["--data-directory", f"{directory}/data", "--json"]
        Path(directory, "workload").write_text(json.dumps({**workload, "arena_groups": groups}))
        port = str(28470 + index)
        command = ["taskset", "-c", cpu_sets[0], BINARY, "up", "--port", port, *options]
        cluster = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        try:
            cluster.stdout.readline()
            command = [BINARY, "token", "--role", "admin", "--subject", "a", *options]
            token = json.loads(subprocess.check_output(command))["token"]
            command = ["taskset", "-c", cpu_sets[1], "timeout", "75", f"{BINARY}-bench", "run"]
            command += [f"{directory}/workload", "--report", f"{directory}/report"]
            command += ["--url", f"http://127.0.0.1:{port}", "--token", token]
            generator = subprocess.Popen(command, stdout=subprocess.DEVNULL)
            time.sleep(DURATION_S - 1)
            status = subprocess.run([BINARY, "status", *options], stdout=subprocess.PIPE).stdout
            generator.wait()
        finally:
            cluster.terminate()
            cluster.wait()
        if not status or not Path(directory, "report").exists():
            return f"{case}: no report"
        report = json.loads(Path(directory, "report").read_text())
    nodes, warnings = json.loads(status)["nodes"], json.loads(status).get("warnings", [])
    return (
        f"{case}: awake={sum(node['replica_count'] for node in nodes) // 3}"
        f" cores={sum(node['busy_core_count'] for node in nodes):.2f}"
        f" latency={report['groups']['running'].get('student_latency_ms')}"
        f" generator_p99={report['generator_lateness_ms']['p99']} passed={report['has_passed']}"
        f" {str(report['failures'])[:100]} warnings={len(warnings)} {str(warnings[:1])[:140]}"
    )


with ThreadPoolExecutor() as executor:
    print("\n".join(executor.map(run_case, range(4), sys.argv[1:])))
