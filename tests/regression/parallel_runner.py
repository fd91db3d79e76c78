"""Runs the tests of this directory concurrently, each in its own network and mount namespaces."""

import os
import subprocess
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

CORES_PER_TEST = 4
TEST_TIMEOUT_S = 900
NAMESPACE_COMMAND = [
    *"unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc sh -c".split(),
    '/sbin/ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?',
    "sh",
]


def list_test_ids(suite):
    for test in suite:
        if isinstance(test, unittest.TestSuite):
            yield from list_test_ids(test)
        else:
            yield test.id()


def run_test(test_id):
    started_at = time.monotonic()
    result = subprocess.run(
        ["timeout", "--signal=KILL", str(TEST_TIMEOUT_S), *NAMESPACE_COMMAND]
        + [sys.executable, "-B", "-m", "unittest", test_id],
        env={**os.environ, "IS_ISOLATED": "1"},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        errors="replace",
    )
    is_passed = result.returncode == 0
    summary = result.stdout.splitlines()[-1] if is_passed else f"FAILED\n{result.stdout}"
    print(f"{test_id} ({time.monotonic() - started_at:.0f} s): {summary}", flush=True)
    return is_passed


def main():
    loader = unittest.TestLoader()
    test_ids = list(list_test_ids(loader.discover(".")))
    if loader.errors:
        sys.exit("\n".join(loader.errors))
    if patterns := sys.argv[1:]:
        test_ids = [name for name in test_ids if any(pattern in name for pattern in patterns)]
    if not test_ids:
        sys.exit(f"no test matches patterns={patterns}")
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_PER_TEST)) as pool:
        results = list(pool.map(run_test, test_ids))
    print(f"{results.count(True)} passed, {results.count(False)} failed")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
