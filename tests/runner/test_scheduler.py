"""The scheduler hides no failure, and keeps jobs apart."""

import os
import tempfile
import unittest
from pathlib import Path

from scheduler import Job, Scheduler


class SchedulerTest(unittest.TestCase):
    def setUp(self):
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_jobs(self, *jobs, durations_s=None):
        scheduler = Scheduler(self.directory, durations_s or {}, lambda result: None)
        scheduler.add_jobs(jobs)
        return {result.job.name: result.exit_code for result in scheduler.run_jobs()}

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def test_failure_prevents_only_its_dependents(self):
        build = Job("build", ["sh", "-c", "exit 3"])
        exit_codes = self.run_jobs(
            Job("dependent", ["true"], dependencies=[build]),
            Job("listing", ["true"], list_successors=lambda: [Job("successor", ["false"])]),
        )
        self.assertEqual(exit_codes, {"build": 3, "dependent": None, "listing": 0, "successor": 1})

    def test_timeout_and_signal_are_failures(self):
        exit_codes = self.run_jobs(
            Job("slow", ["sleep", "600"], timeout_s=1), Job("killed", ["sh", "-c", "kill -9 $$"])
        )
        self.assertEqual(exit_codes, {"slow": -9, "killed": 137})

    def test_longest_job_starts_first(self):
        jobs = [Job(name, ["true"], core_count=10_000, has_deadlines=True) for name in "abc"]
        exit_codes = self.run_jobs(*jobs, durations_s={"b": 90, "c": 60})
        self.assertEqual(list(exit_codes), ["b", "c", "a"])

    def test_job_with_deadlines_starts_after_all_others(self):
        options = {"directory": self.directory}
        sweep = Job("sweep", ["sh", "-c", "sleep 0.5; touch swept"], **options)
        exit_codes = self.run_jobs(
            Job("timed", ["test", "-e", "swept"], has_deadlines=True, **options),
            Job("listing", ["true"], list_successors=lambda: [sweep]),
            durations_s={"timed": 90},
        )
        self.assertEqual(exit_codes, {"listing": 0, "sweep": 0, "timed": 0})

    @unittest.skipIf(len(os.sched_getaffinity(0)) < 2, "needs two cores")
    def test_concurrent_jobs_share_no_core_or_network(self):
        script = (
            "grep Cpus_allowed_list /proc/self/status; readlink /proc/self/ns/net;"
            "touch $0; until [ -e a ] && [ -e b ]; do sleep 0.1; done"
        )
        options = {"has_deadlines": True, "directory": self.directory, "timeout_s": 600}
        self.run_jobs(*(Job(name, ["sh", "-c", script, name], **options) for name in "ab"))
        self.assertEqual(len(set((self.read_log("a") + self.read_log("b")).splitlines())), 4)
