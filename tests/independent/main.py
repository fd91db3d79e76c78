"""Checks the documented promises on a cluster of real processes under faults."""

import argparse
import asyncio
import itertools
import pickle
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from checks.mutations import MUTATIONS_BY_CHECK, copy_record
from harness.cluster import Cluster
from harness.scenario import run_scenario
from record import Record

DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "build/release/bin/tickarena"
REPORTED_VIOLATIONS_MAX = 5
# Without --members, partitions of 5 get only the faults that hit several members at once.
FIVE_MEMBER_FAULTS = "node leader|lose_quorum|damage_only_copies|kill_all_nodes"
ROUND_TIMEOUT_S = 1200


def parse_options():
    parser = argparse.ArgumentParser(prog="tests/independent/run", description=__doc__)
    add_option = parser.add_argument
    add_option("--seed", type=int, default=1, help="selects the order and targets of faults")
    add_option("--members", type=int, choices=(3, 5), help="run only this partition size")
    add_option("--rounds", type=int, default=1, help="repetitions of the list of faults")
    add_option("--students", type=int, default=10, help="senders in the busy arena")
    add_option("--faults", default="", help="regular expression of fault names")
    add_option("--binary", type=Path, default=DEFAULT_BINARY, help="the tickarena executable")
    add_option("--keep-files", action="store_true", help="keep logs and record of a passing run")
    return parser.parse_args()


def run_cluster(directory, record, options):
    """Fills `record`, and returns the errors that ended the run early."""
    errors = []
    with Cluster(options.binary, directory, options.members) as cluster:
        scenario = run_scenario(cluster, record, options)
        try:
            asyncio.run(asyncio.wait_for(scenario, ROUND_TIMEOUT_S * options.rounds))
        except Exception:
            errors.append(traceback.format_exc())
    record.add_expectation("crash", "(node id, exit code)", [], cluster.unexpected_exits)
    return errors


def run_checks(record):
    """Yields the name and the violations of each check, and of each doctored record."""
    for check, mutations in MUTATIONS_BY_CHECK.items():
        yield check.__name__, list(itertools.islice(check(record), REPORTED_VIOLATIONS_MAX))
        for mutate in mutations:
            doctored = copy_record(record)
            mutate(doctored)
            name = f"  detects {getattr(mutate, 'func', mutate).__name__}"
            yield name, [] if any(check(doctored)) else ["the doctored record passed"]


def print_volumes(record):
    tick_count = sum(len(history.commands) for history in record.histories.values())
    print(
        f"{len(record.commands)} commands, {len(record.deliveries)} deliveries, {tick_count} ticks"
    )
    print(", ".join(f"{name}: {count}" for name, count in sorted(record.event_counts.items())))


def check_cluster(options):
    """Returns whether each check passed."""
    directory, record = Path(tempfile.mkdtemp(prefix="tickarena-independent-")), Record()
    print(f"seed {options.seed}, partitions of {options.members}, files in {directory}")
    errors = run_cluster(directory, record, options)
    (directory / "record.pickle").write_bytes(pickle.dumps(record))
    print_volumes(record)
    checks = [] if errors else run_checks(record)
    results = []
    for name, violations in itertools.chain([("run_scenario", errors)], checks):
        print("\n       ".join([f"{'FAIL' if violations else 'ok':4} {name}", *violations]))
        results.append(not violations)
    if all(results) and not options.keep_files:
        shutil.rmtree(directory)
    return results


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    variants = (
        [{}]
        if options.members
        else [{"members": 3}, {"members": 5, "faults": options.faults or FIVE_MEMBER_FAULTS}]
    )
    results = []
    for variant in variants:
        results += check_cluster(argparse.Namespace(**vars(options) | variant))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
