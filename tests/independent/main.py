"""Checks the documented promises on a cluster of real processes under faults."""

import argparse
import asyncio
import itertools
import multiprocessing
import os
import pickle
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from checks.mutations import (
    MUTATIONS_BY_CHECK,
    OWNER_MUTATIONS_BY_CHECK,
    RESTORE_MUTATIONS_BY_CHECK,
    copy_record,
)
from harness.backups import MaintenanceScenario
from harness.cluster import ExistingCluster
from harness.controller_replacement import ReplacementScenario
from harness.forced_recovery import ForcedRecoveryScenario
from harness.large_cluster import LargeScenario
from harness.live_restore import LiveRestoreScenario
from harness.object_store import StoreScenario
from harness.overload import OverloadScenario
from harness.owners import OwnerScenario
from harness.power_loss import PowerLossScenario
from harness.rolling_upgrade import LargeUpgradeScenario, UpgradeScenario
from harness.scenario import FaultScenario, Scenario, run_scenario
from record import Record

DEFAULT_BINARY = Path(__file__).resolve().parents[2] / "build/release/bin/tickarena"
REPORTED_VIOLATIONS_MAX = 5
CORES_PER_CLUSTER = 4
VARIANTS = {
    "maintenance": {"scenario_class": MaintenanceScenario, "member_count": 3, "spare_count": 1},
    "three": {"scenario_class": FaultScenario, "member_count": 3, "spare_count": 0},
    "five": {"scenario_class": FaultScenario, "member_count": 5, "spare_count": 0},
    "forced": {"scenario_class": ForcedRecoveryScenario, "member_count": 3, "spare_count": 0},
    "power": {"scenario_class": PowerLossScenario, "member_count": 3, "spare_count": 0},
    "restore": {"scenario_class": LiveRestoreScenario, "member_count": 3, "spare_count": 0},
    "overload": {"scenario_class": OverloadScenario, "member_count": 3, "spare_count": 0},
    "large": {"scenario_class": LargeScenario, "member_count": 3, "spare_count": 0},
    # Needs scripts/install-minio.
    "store": {"scenario_class": StoreScenario, "member_count": 3, "spare_count": 0},
}
# These run only with --variant or --all-variants, because they take minutes.
EXTRA_VARIANTS = {
    "upgrade": {"scenario_class": UpgradeScenario, "member_count": 3, "spare_count": 1},
    "large_upgrade": {"scenario_class": LargeUpgradeScenario, "member_count": 3, "spare_count": 0},
    "hosts": {"scenario_class": ReplacementScenario, "member_count": 3, "spare_count": 2},
    "five_hosts": {"scenario_class": ReplacementScenario, "member_count": 5, "spare_count": 2},
    "owners": {"scenario_class": OwnerScenario, "member_count": 3, "spare_count": 0},
}
# Without --variant, partitions of 5 get only the faults that hit several members, and the large
# cluster only those whose handling depends on the node count.
DEFAULT_FAULTS = {
    "five": "node leader|lose_quorum|damage_only_copies|kill_all_nodes|gradually|swap|declare",
    "large": "kill_node leader|kill_replicas|lose_controller|miss_map|revoke|cross_dense|kill_all",
}


def parse_options():
    parser = argparse.ArgumentParser(prog="tests/independent/run", description=__doc__)
    add_option = parser.add_argument
    add_option("--seed", type=int, default=1, help="selects the order and targets of faults")
    add_option("--variant", choices=VARIANTS | EXTRA_VARIANTS, help="run only this cluster")
    add_option("--all-variants", action="store_true", help="also run those that need --variant")
    add_option("--rounds", type=int, default=1, help="repetitions of the list of faults")
    add_option("--students", type=int, default=10, help="senders in the busy arena")
    add_option("--faults", default="", help="regular expression of fault names")
    add_option("--suite-faults", action="store_true", help="the faults of a run without --variant")
    add_option("--list", action="version", version=" ".join(VARIANTS), help="print the variants")
    add_option("--binary", type=Path, default=DEFAULT_BINARY, help="the tickarena executable")
    add_option("--earlier-binary", type=Path, help="the executable from which an upgrade starts")
    add_option("--keep-files", action="store_true", help="keep logs and record of a passing run")
    add_option = parser.add_argument_group(
        "an existing cluster, without injected faults"
    ).add_argument
    add_option("--gateway-url", action="append", help="base URL; repeat it for each gateway")
    add_option("--token", help="an admin token")
    add_option("--duration-s", type=float, default=60, help="duration of the load")
    options = parser.parse_args()
    if bool(options.gateway_url) != bool(options.token):
        parser.error("--gateway-url and --token require each other")
    return options


def run_cluster(directory, record, options):
    if options.gateway_url:
        cluster = ExistingCluster(options.binary, options.gateway_url, options.token)
        asyncio.run(run_scenario(cluster, record, options))
        return
    sizes = options.member_count, options.spare_count
    with options.scenario_class.cluster_class(options.binary, directory, *sizes) as cluster:
        cluster.earlier_binary = options.earlier_binary
        asyncio.run(run_scenario(cluster, record, options))
    record.add_expectation("crash", "(node id, exit code)", [], cluster.unexpected_exits)


def run_checks(record, selected_checks):
    """Yields the name and the violations of each check, and of each doctored record.

    If `selected_checks` is None, all checks run.
    """
    restore_checks = RESTORE_MUTATIONS_BY_CHECK if record.restore else {}
    owner_checks = OWNER_MUTATIONS_BY_CHECK if record.owner_requests else {}
    for check, mutations in (MUTATIONS_BY_CHECK | restore_checks | owner_checks).items():
        if selected_checks and check not in selected_checks:
            continue
        yield check.__name__, list(itertools.islice(check(record), REPORTED_VIOLATIONS_MAX))
        for mutate in mutations:
            doctored = copy_record(record)
            mutate(doctored)
            name = f"  detects {getattr(mutate, 'func', mutate).__name__}"
            yield name, [] if any(check(doctored)) else ["the doctored record passed"]


def describe_volumes(record):
    tick_count = sum(len(history.commands) for history in record.histories.values())
    command_count, delivery_count = len(record.commands), len(record.deliveries)
    yield f"{command_count} commands, {delivery_count} deliveries, {tick_count} ticks"
    yield ", ".join(f"{name}: {count}" for name, count in sorted(record.event_counts.items()))


def check_cluster(options):
    """Returns whether each check passed."""
    directory, record = Path(tempfile.mkdtemp(prefix="tickarena-independent-")), Record()
    title = f"{options.name}: seed {options.seed}, files in {directory}"
    print(title)
    reports = []
    try:
        run_cluster(directory, record, options)
        reports += run_checks(record, options.scenario_class.selected_checks)
    except Exception:
        reports.append(("run_scenario", [traceback.format_exc()]))
    (directory / "record.pickle").write_bytes(pickle.dumps(record))
    lines = [title, *describe_volumes(record)]
    for name, violations in reports:
        lines.append("\n       ".join([f"{'FAIL' if violations else 'ok':4} {name}", *violations]))
    print("\n".join(lines))
    results = [not violations for _, violations in reports]
    if all(results) and not options.keep_files:
        shutil.rmtree(directory)
    return results


def list_runs(options):
    """Yields the options that differ between the clusters."""
    if options.gateway_url:
        yield {"name": "existing", "scenario_class": Scenario}
    elif options.variant and not options.suite_faults:
        yield {"name": options.variant, **(VARIANTS | EXTRA_VARIANTS)[options.variant]}
    else:
        names = EXTRA_VARIANTS | VARIANTS if options.all_variants else VARIANTS
        for name in [options.variant] if options.variant else names:
            yield {
                "name": name,
                "faults": options.faults or DEFAULT_FAULTS.get(name, ""),
                **(VARIANTS | EXTRA_VARIANTS)[name],
            }


def main():
    options = parse_options()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    runs = [argparse.Namespace(**vars(options) | run) for run in list_runs(options)]
    process_count = max(1, len(os.sched_getaffinity(0)) // CORES_PER_CLUSTER)
    with multiprocessing.Pool(min(len(runs), process_count)) as pool:
        results = sum(pool.map(check_cluster, runs, chunksize=1), [])
        pool.close()
        pool.join()
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
