"""Builds what the named suites need, and runs them concurrently. See docs/testing.md."""

import argparse
import collections
import dataclasses
import json
import signal
import sys
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from scheduler import DEFAULT_DURATION_S, Job, Result, Scheduler
from suites import ANALYSIS_SUITES, DEFAULT_SUITES, SUITES

DURATIONS_PATH = Path(__file__).with_name("durations.json")
LOG_DIRECTORY = Path("build/test-logs")
PRINTED_LINE_COUNT = 150
PRINTED_DURATION_MIN_S = 30


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    add_option = parser.add_argument
    add_option("suites", nargs="*", metavar="SUITE", help=f"all, or any of: {', '.join(SUITES)}")
    add_option("--filter", nargs="*", metavar="TEXT", help="only tests whose name contains a TEXT")
    add_option("--skip-build", action="store_true", help="use the existing build")
    add_option("--record-durations", action="store_true", help="update the order of later runs")
    options = parser.parse_args()
    if options.suites == ["all"]:
        options.suites = [*ANALYSIS_SUITES, *DEFAULT_SUITES]
    for suite in options.suites:
        if suite in ("all", "quick") and len(options.suites) > 1:
            parser.error(f"suite '{suite}' cannot be combined with another")
        if suite not in SUITES:
            parser.error(f"unknown suite '{suite}'; expected all, or any of: {' '.join(SUITES)}")
    return options


def select_jobs(jobs: Iterable[Job], options: argparse.Namespace) -> Iterator[Job]:
    for job in jobs:
        if options.skip_build:
            job = dataclasses.replace(job, dependencies=())
        if job.list_successors:
            yield select_successors(job, options)
        elif not options.filter or any(text in job.name for text in options.filter):
            yield job


def select_successors(job: Job, options: argparse.Namespace) -> Job:
    list_jobs = job.list_successors
    assert list_jobs
    return dataclasses.replace(job, list_successors=lambda: select_jobs(list_jobs(), options))


def describe_result(result: Result) -> str:
    verdict = "ok" if result.exit_code == 0 else f"FAILED (exit code {result.exit_code})"
    return f"{verdict} {result.job.name} ({result.duration_s:.0f} s)"


def print_totals(results: list[Result]) -> None:
    results_by_suite = collections.defaultdict(list)
    for result in results:
        results_by_suite[result.job.name.partition("/")[0]].append(result)
    print(f"\n{'suite':14}{'passed':>8}{'failed':>8}{'job-seconds':>13}{'CPU seconds':>13}")
    for suite, group in sorted(results_by_suite.items()):
        passed_count = sum(result.exit_code == 0 for result in group)
        print(
            f"{suite:14}{passed_count:8}{len(group) - passed_count:8}"
            f"{sum(result.duration_s for result in group):13.0f}"
            f"{sum(result.cpu_time_s for result in group):13.0f}"
        )


def record_durations(results: list[Result]) -> None:
    durations_s = {
        result.job.name: round(result.duration_s)
        for result in results
        if result.duration_s > 4 * DEFAULT_DURATION_S
        and not result.job.name.startswith(("build/", "clang_tidy/"))
    }
    DURATIONS_PATH.write_text(json.dumps(durations_s, indent=1, sort_keys=True) + "\n")


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    start_time_s = time.monotonic()

    def print_progress(result: Result) -> None:
        if result.exit_code or result.duration_s >= PRINTED_DURATION_MIN_S or options.filter:
            print(f"[{time.monotonic() - start_time_s:5.0f} s] {describe_result(result)}")

    scheduler = Scheduler(LOG_DIRECTORY, json.loads(DURATIONS_PATH.read_text()), print_progress)
    for suite in dict.fromkeys(options.suites or DEFAULT_SUITES):
        scheduler.add_jobs(select_jobs(SUITES[suite](), options))
    results = [
        result
        for result in scheduler.run_jobs()
        if result.exit_code != 0 or not result.job.list_successors
    ]
    if all(result.job.name.startswith("build/") for result in results):
        sys.exit(f"no test matches filter={options.filter}")

    failures = [result for result in results if result.exit_code]
    for result in failures:
        log_path = scheduler.get_log_path(result.job)
        print(f"\n== {describe_result(result)}; the end of {log_path}:")
        print("\n".join(log_path.read_text(errors="replace").splitlines()[-PRINTED_LINE_COUNT:]))
    print_totals(results)
    for result in failures:
        print(describe_result(result))
    passed_count = sum(result.exit_code == 0 for result in results)
    print(
        f"{passed_count} passed, {len(results) - passed_count} failed"
        f" in {time.monotonic() - start_time_s:.0f} s"
    )
    if options.record_durations:
        record_durations(results)
    return 0 if passed_count == len(results) else 1


if __name__ == "__main__":
    sys.exit(main())
