"""The jobs of each suite. Paths are relative to the repository."""

import dataclasses
import json
import os
import subprocess
import sys
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

from scheduler import Job

CORE_COUNT = len(os.sched_getaffinity(0))
HALF_CORE_COUNT = max(2, CORE_COUNT // 2)
QUARTER_CORE_COUNT = max(2, CORE_COUNT // 4)
TEST_TIMEOUT_S = 900
PYTHON = [sys.executable, "-B"]
# GoogleTest executables that use the real clock. The others run in simulated time, or only compute.
REAL_TIME_EXECUTABLES = {"bench", "cli", "cluster_process", "heap", "monitoring", "runtime"}
QUICK_SEED_COUNT = 50


def read_output(*command: str) -> str:
    return subprocess.check_output(command, text=True)


def make_build_job(preset: str, target: str, core_count: int) -> Job:
    script = f"cmake --preset {preset} && cmake --build build/{preset} -t {target} -j {core_count}"
    return Job(f"build/{preset}", ["sh", "-c", script], core_count, is_isolated=False)


# These three run in sequence, because they share the directory build/release.
BUILD_PRODUCT = Job("build/product", ["scripts/build"], HALF_CORE_COUNT, is_isolated=False)
INSTALL_PYTHON_SDK = Job(
    "build/python_sdk",
    ["node", "-e", "import('./tests/e2e/python.js').then((module) => module.installPythonSdk())"],
    core_count=4,
    is_isolated=False,
    dependencies=[BUILD_PRODUCT],
)
BUILD_TESTS = Job(
    "build/tests",
    ["cmake", "--build", "build/release", "-j", str(HALF_CORE_COUNT)],
    HALF_CORE_COUNT,
    is_isolated=False,
    dependencies=[INSTALL_PYTHON_SDK],
)
INSTALL_MINIO = Job("build/minio", ["scripts/install-minio"], is_isolated=False)
BUILD_SANITIZE = make_build_job("sanitize", "all", HALF_CORE_COUNT)
BUILD_THREAD = make_build_job("thread", "tickarena", QUARTER_CORE_COUNT)
BUILD_FUZZ = make_build_job("fuzz", "tickarena-fuzz", QUARTER_CORE_COUNT)
BUILD_LINT = make_build_job("lint", "generate_proto", 1)


def make_listing_job(suite: str, build: Job, list_jobs: Callable[[], Iterable[Job]]) -> Job:
    return Job(f"{suite}/list", ["true"], 0, dependencies=[build], list_successors=list_jobs)


def make_cluster_job(name: str, command: list[str], core_count: int, *builds: Job) -> Job:
    return Job(
        name,
        command,
        core_count,
        has_deadlines=True,
        dependencies=[BUILD_PRODUCT, *builds],
        timeout_s=TEST_TIMEOUT_S,
    )


def list_googletest_filters(executable: str, is_per_test: bool) -> Iterator[str]:
    test_suite = ""
    for line in read_output(executable, "--gtest_list_tests").splitlines():
        name = line.partition("#")[0].strip()
        if line.startswith(" ") and is_per_test:
            yield test_suite + name
        elif name.endswith("."):
            test_suite = name
            if not is_per_test:
                yield f"{test_suite}*"


def list_ctest_jobs(suite: str, preset: str) -> Iterator[Job]:
    listing = read_output("ctest", "--test-dir", f"build/{preset}", "--show-only=json-v1")
    for test in json.loads(listing)["tests"]:
        name = f"{suite}/{test['name']}"
        command = test.get("command", ["sh", "-c", "echo the executable is not built; exit 1"])
        if not command[0].endswith("_test"):
            properties = {entry["name"]: entry["value"] for entry in test["properties"]}
            yield Job(name, command, directory=properties["WORKING_DIRECTORY"])
            continue
        is_cluster = test["name"] == "cluster_process"
        for pattern in list_googletest_filters(command[0], is_cluster or test["name"] == "physics"):
            job_name = f"{name}/{pattern.removesuffix('.*')}"
            job_command = [*command, f"--gtest_filter={pattern}"]
            if test["name"] in REAL_TIME_EXECUTABLES:
                core_count = 4 if is_cluster and preset == "sanitize" else 2
                yield make_cluster_job(job_name, job_command, core_count)
            else:
                yield Job(job_name, job_command)


def list_unittest_jobs(suite: str, core_count: int, *builds: Job) -> Iterator[Job]:
    directory = f"tests/{suite}"
    import_paths = [
        Path("tests", name).resolve()
        for name in ("operations", "access", "independent", "regression")
    ]
    environment = {"PYTHONPATH": os.pathsep.join(map(str, import_paths))}
    test_ids = subprocess.check_output(
        [*PYTHON, Path(__file__).with_name("list_unittests.py")],
        cwd=directory,
        env={**os.environ, **environment},
        text=True,
    )
    for test_id in test_ids.split():
        command = [*PYTHON, "-m", "unittest", test_id]
        job = make_cluster_job(f"{suite}/{test_id}", command, core_count, *builds)
        yield dataclasses.replace(job, directory=directory, environment=environment)


def list_thread_jobs() -> Iterator[Job]:
    executable = str(Path("build/thread/bin/tickarena").resolve())
    for job in list_unittest_jobs("threads", 12, BUILD_THREAD):
        yield dataclasses.replace(job, environment={**job.environment, "TICKARENA": executable})


def list_independent_jobs() -> Iterator[Job]:
    for variant in read_output("tests/independent/run", "--list").split():
        command = ["tests/independent/run", f"--variant={variant}", "--suite-faults"]
        yield make_cluster_job(f"independent/{variant}", command, 4, INSTALL_MINIO)


def list_node_jobs(suite: str) -> Iterator[Job]:
    for path in sorted(Path("tests", suite).glob("*.test.js")):
        command = ["node", "--test", "--test-reporter=spec", str(path)]
        job = make_cluster_job(f"{suite}/{path.name}", command, 4, INSTALL_PYTHON_SDK)
        yield dataclasses.replace(job, environment={"IS_PYTHON_SDK_INSTALLED": "1"})


def make_simulation_job(name: str, preset: str, build: Job, core_count: int, *options: str) -> Job:
    command = [f"build/{preset}/bin/tickarena-dst", f"--jobs={core_count}", *options]
    return Job(name, command, core_count, dependencies=[build])


def list_simulation_jobs() -> Iterator[Job]:
    options = [
        "--count=1000",
        "--seeds-file=tests/dst/regression_seeds.txt",
        "--require-branches=tests/dst/required_branches.txt",
    ]
    yield make_simulation_job("dst/sweep", "release", BUILD_TESTS, HALF_CORE_COUNT, *options)


def list_sanitizer_jobs() -> Iterator[Job]:
    yield make_listing_job(
        "sanitize", BUILD_SANITIZE, lambda: list_ctest_jobs("sanitize", "sanitize")
    )
    yield make_simulation_job(
        "sanitize/dst", "sanitize", BUILD_SANITIZE, HALF_CORE_COUNT, "--count=100"
    )


def list_quick_jobs() -> Iterator[Job]:
    build = make_build_job("release", "all", CORE_COUNT)
    yield make_listing_job(
        "quick",
        build,
        lambda: (job for job in list_ctest_jobs("unit", "release") if not job.has_deadlines),
    )
    yield make_simulation_job(
        "quick/dst", "release", build, HALF_CORE_COUNT, f"--count={QUICK_SEED_COUNT}"
    )


def list_upgrade_jobs() -> Iterator[Job]:
    """The suite "unit" also has these."""
    return (job for job in list_ctest_jobs("upgrade", "release") if "/RollingUpgrade" in job.name)


def list_determinism_jobs() -> Iterator[Job]:
    for variant in read_output("tests/determinism/run", "--list").split():
        core_count = HALF_CORE_COUNT if variant == "checked" else QUARTER_CORE_COUNT
        yield Job(
            f"determinism/{variant}",
            ["tests/determinism/run", variant],
            core_count,
            environment={"FUZZ_SEED_COUNT": str(120 * CORE_COUNT // HALF_CORE_COUNT)},
        )


def list_fuzz_jobs() -> Iterator[Job]:
    # An input fails after 60 s of wall time.
    for target in read_output("build/fuzz/bin/tickarena-fuzz", "--list").split():
        yield Job(f"fuzz/{target}", ["tests/fuzz/run", "--skip-build", target], has_deadlines=True)


def list_clang_tidy_jobs() -> Iterator[Job]:
    entries = json.loads(Path("build/lint/compile_commands.json").read_text())
    paths = {os.path.relpath(entry["file"]) for entry in entries}
    for path in sorted(path for path in paths if not path.startswith("build/")):
        yield Job(f"clang_tidy/{path}", [*PYTHON, "tests/runner/cached_clang_tidy.py", path])


SMOKE_COMMAND = "build/release/bin/tickarena-bench run bench/workloads/smoke.json"
PACKAGE_SCRIPT = "scripts/package --skip-build && tests/package/run"
PLANTED_BUGS_COMMAND = ["tests/dst/check_planted_bugs.py", "build/release"]

Suites = dict[str, Callable[[], Iterable[Job]]]
DEFAULT_SUITES: Suites = {
    "unit": lambda: [
        make_listing_job("unit", BUILD_TESTS, lambda: list_ctest_jobs("unit", "release"))
    ],
    # On 16 cores, each simulator and router has several threads.
    "smoke": lambda: [
        make_cluster_job("smoke/run", [*SMOKE_COMMAND.split(), "--report=build/smoke.json"], 16)
    ],
    "package": lambda: [make_cluster_job("package/run", ["sh", "-c", PACKAGE_SCRIPT], 4)],
    "operations": lambda: list_unittest_jobs("operations", 2),
    "independent": list_independent_jobs,
    "access": lambda: list_unittest_jobs("access", 2),
    "regression": lambda: list_unittest_jobs("regression", 2),
    "object_store": lambda: list_unittest_jobs("object_store", 2, INSTALL_MINIO),
    "conformance": lambda: list_unittest_jobs("conformance", 2),
    "e2e": lambda: list_node_jobs("e2e"),
    "lessons": lambda: list_node_jobs("lessons"),
    "dst": list_simulation_jobs,
    "planted_bugs": lambda: [
        Job(
            "planted_bugs/run", PLANTED_BUGS_COMMAND, QUARTER_CORE_COUNT, dependencies=[BUILD_TESTS]
        )
    ],
    "fuzz": lambda: [make_listing_job("fuzz", BUILD_FUZZ, list_fuzz_jobs)],
    "determinism": list_determinism_jobs,
    "model": lambda: [Job("model/run", ["tests/model/run"], 4)],
    "cost": lambda: [Job("cost/run", ["tests/cost/run"], 4, dependencies=[BUILD_TESTS])],
    "runner": lambda: [Job("runner/test", [*PYTHON, "-m", "unittest"], directory="tests/runner")],
}
# The suite "all" adds these.
ANALYSIS_SUITES: Suites = {
    "sanitize": list_sanitizer_jobs,
    "threads": list_thread_jobs,
    "lint": lambda: [
        Job("lint/run", ["scripts/lint", "--skip-clang-tidy"], 2, dependencies=[BUILD_PRODUCT])
    ],
    "clang_tidy": lambda: [make_listing_job("clang_tidy", BUILD_LINT, list_clang_tidy_jobs)],
}
SUITES: Suites = {
    **DEFAULT_SUITES,
    **ANALYSIS_SUITES,
    "quick": list_quick_jobs,
    "upgrade": lambda: [make_listing_job("upgrade", BUILD_TESTS, list_upgrade_jobs)],
}
