"""Runs a graph of jobs on the available cores, the longest first, and those with deadlines last."""

import dataclasses
import enum
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path

# The first process of the namespace is a shell, whose exit ends every process of the job.
NAMESPACE_COMMAND = [
    *"unshare --map-root-user --net --mount --pid --fork --kill-child --mount-proc sh -c".split(),
    '/sbin/ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?',
    "sh",
]
DEFAULT_DURATION_S = 5
# Builds and sweeps end with fewer processes than their core_count.
COMPUTE_OVERSUBSCRIPTION = 1.25


@dataclasses.dataclass(eq=False)
class Job:
    """A command. Its name starts with its suite and a slash."""

    name: str
    command: Sequence[str]
    core_count: int = 1
    # A job with deadlines has its own cores, and starts once all jobs without deadlines have ended.
    # Only other jobs with deadlines may depend on it.
    has_deadlines: bool = False
    # Whether the job gets its own network, mount and process namespaces.
    is_isolated: bool = True
    dependencies: Sequence["Job"] = ()
    directory: str = "."
    environment: Mapping[str, str] = dataclasses.field(default_factory=dict)
    # 0 means no timeout.
    timeout_s: int = 0
    # Lists the jobs that are known only once this one has passed.
    list_successors: Callable[[], Iterable["Job"]] | None = None


class Queue(enum.Enum):
    DEADLINES = enum.auto()
    PARALLEL = enum.auto()
    SINGLE_CORE = enum.auto()


def get_queue(job: Job) -> Queue:
    if job.has_deadlines:
        return Queue.DEADLINES
    return Queue.PARALLEL if job.core_count > 1 else Queue.SINGLE_CORE


@dataclasses.dataclass
class Result:
    job: Job
    # None if a failed dependency prevented the run.
    exit_code: int | None
    duration_s: float = 0
    cpu_time_s: float = 0


@dataclasses.dataclass
class RunningJob:
    job: Job
    process: subprocess.Popen[bytes]
    reserved_cores: list[int]
    start_time_s: float


class Scheduler:
    def __init__(
        self,
        log_directory: Path,
        durations_s: Mapping[str, float],
        on_result: Callable[[Result], None],
    ) -> None:
        self.log_directory = log_directory
        self.durations_s = durations_s
        self.on_result = on_result
        self.free_cores = sorted(os.sched_getaffinity(0))
        self.core_count = len(self.free_cores)
        self.known_jobs: set[Job] = set()
        self.prerequisites: set[Job] = set()
        self.pending_jobs: list[Job] = []
        self.running_jobs: dict[int, RunningJob] = {}
        self.results: dict[Job, Result] = {}

    def get_log_path(self, job: Job) -> Path:
        return self.log_directory / f"{job.name}.log"

    def add_jobs(self, jobs: Iterable[Job]) -> None:
        """Also adds their dependencies. A job that is added twice runs once."""
        for job in jobs:
            if job not in self.known_jobs:
                self.known_jobs.add(job)
                self.add_jobs(job.dependencies)
                self.prerequisites.update(job.dependencies, [job] if job.list_successors else [])
                self.pending_jobs.append(job)

    def run_jobs(self) -> list[Result]:
        """A failure prevents only the jobs that depend on the failed one."""
        try:
            while self.pending_jobs or self.running_jobs:
                self.start_ready_jobs()
                if self.running_jobs:
                    self.wait_for_job()
        finally:
            for process_id in self.running_jobs:
                os.killpg(process_id, signal.SIGKILL)
        return list(self.results.values())

    def get_priority(self, job: Job) -> float:
        if job in self.prerequisites:
            return float("inf")
        return self.durations_s.get(job.name, DEFAULT_DURATION_S)

    def count_used_cores(self, queue: Queue) -> int:
        jobs = (running.job for running in self.running_jobs.values())
        return sum(min(job.core_count, self.core_count) for job in jobs if get_queue(job) is queue)

    def count_available_cores(self, queue: Queue) -> int:
        if queue is Queue.DEADLINES:
            return len(self.free_cores)
        limit = int(self.core_count * COMPUTE_OVERSUBSCRIPTION)
        if queue is Queue.SINGLE_CORE:
            # These fill the serial phases of parallel jobs, so they always get half of the cores.
            limit = max(limit - self.count_used_cores(Queue.PARALLEL), self.core_count // 2)
        return max(0, limit - self.count_used_cores(queue))

    def start_ready_jobs(self) -> None:
        # No job overtakes one of its queue that waits for cores, which could otherwise starve.
        blocked_queues: set[Queue] = set()
        running_jobs = [running.job for running in self.running_jobs.values()]
        if not all(job.has_deadlines for job in [*self.pending_jobs, *running_jobs]):
            blocked_queues.add(Queue.DEADLINES)
        for job in sorted(self.pending_jobs, key=self.get_priority, reverse=True):
            if not all(dependency in self.results for dependency in job.dependencies):
                continue
            core_count = min(job.core_count, self.core_count)
            if any(self.results[dependency].exit_code != 0 for dependency in job.dependencies):
                self.pending_jobs.remove(job)
                self.record_result(Result(job, None))
            elif get_queue(job) in blocked_queues:
                continue
            elif core_count > self.count_available_cores(get_queue(job)):
                blocked_queues.add(get_queue(job))
            else:
                self.pending_jobs.remove(job)
                self.start_job(job, core_count)

    def start_job(self, job: Job, core_count: int) -> None:
        reserved_cores = []
        command = ["timeout", "--verbose", "--signal=KILL", str(job.timeout_s)]
        if job.has_deadlines:
            reserved_cores = [self.free_cores.pop() for _ in range(core_count)]
            command += ["taskset", "--cpu-list", ",".join(map(str, reserved_cores))]
        # nproc reports OMP_NUM_THREADS.
        environment = {**os.environ, **job.environment, "OMP_NUM_THREADS": str(core_count)}
        if job.is_isolated:
            command += NAMESPACE_COMMAND
            environment["IS_ISOLATED"] = "1"
        log_path = self.get_log_path(job)
        log_path.parent.mkdir(parents=True, exist_ok=True)
        with log_path.open("wb") as log_file:
            # Linux schedules sessions as groups, and Chromium starts one. A test's servers need
            # their own to get an equal share.
            process = subprocess.Popen(
                [*command, *job.command],
                cwd=job.directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                start_new_session=job.has_deadlines,
                process_group=None if job.has_deadlines else 0,
            )
        self.running_jobs[process.pid] = RunningJob(job, process, reserved_cores, time.monotonic())

    def wait_for_job(self) -> None:
        process_id, status, usage = os.wait3(0)
        running = self.running_jobs.pop(process_id)
        job = running.job
        exit_code = running.process.returncode = os.waitstatus_to_exitcode(status)
        self.free_cores += running.reserved_cores
        duration_s = time.monotonic() - running.start_time_s
        self.record_result(Result(job, exit_code, duration_s, usage.ru_utime + usage.ru_stime))
        if exit_code == 0 and job.list_successors:
            self.add_jobs(job.list_successors())

    def record_result(self, result: Result) -> None:
        self.results[result.job] = result
        self.on_result(result)
