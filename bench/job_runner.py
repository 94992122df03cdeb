"""Runs and times exactsplit jobs."""

import hashlib
import json
import os
import resource
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from measurement import Sample, run_command


def derive_job(job: Path, name: str, **members: object) -> Path:
    """Write a copy of `job` beside it. `members` add or replace keys, and None removes one."""
    content = json.loads(job.read_text()) | members
    path = job.with_stem(f"{job.stem}-{name}")
    path.write_text(json.dumps({key: value for key, value in content.items() if value is not None}))
    return path


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


@dataclass
class JobRunner:
    """One program, with a directory for its store, cluster and reports."""

    program: Path
    directory: Path

    def time_job(self, job: Path, *options: object, cluster: str | None = None) -> Sample:
        """Time the whole `run` command. Without `cluster`, that includes starting and stopping the workers."""
        report_path = self.directory / "report.json"
        target = ("--cluster", cluster) if cluster else ("--store", self.directory / "store")
        start_cpu_seconds, start_time = get_child_cpu_seconds(), time.monotonic()
        policy = run_command(self.program, "run", job, "--report", report_path, *target, *options)
        seconds, cpu_seconds = time.monotonic() - start_time, get_child_cpu_seconds() - start_cpu_seconds
        report = json.loads(report_path.read_text())
        if cluster:
            cpu_seconds += sum(worker["process_cpu_seconds"] for worker in report["workers"])
        phase_seconds: dict[str, float] = defaultdict(float)
        for phase in report["phases"]:
            phase_seconds[phase["name"].rstrip("0123456789_ ")] += phase["seconds"]
        digest = hashlib.sha256(policy).hexdigest()
        startup_seconds = seconds - report["total_seconds"] - phase_seconds["save"]
        return Sample(seconds, report["peak_memory_bytes"], phase_seconds, cpu_seconds, digest, startup_seconds)

    def freeze_job(self, job: Path) -> Path:
        """Store the manifest of `job`, and return a job that cites it."""
        digest = run_command(self.program, "manifest", "freeze", job, "--store", self.directory / "store")
        return derive_job(job, "frozen", manifest=digest.decode().strip(), max_bins=None)

    @contextmanager
    def start_cluster(self, worker_count: int) -> Iterator[str]:
        """Yield the `--cluster` value of `worker_count` workers that share this process's cores."""
        directory_option = ("--directory", self.directory)
        addresses = run_command(self.program, "cluster", "up", "--workers", worker_count, *directory_option)
        try:
            yield addresses.decode().strip()
        finally:
            run_command(self.program, "cluster", "down", *directory_option)


@contextmanager
def create_runner(program: Path) -> Iterator[JobRunner]:
    """Yield a runner whose store and credentials are in a temporary directory. Sets EXACTSPLIT_HOME."""
    with tempfile.TemporaryDirectory() as directory:
        os.environ["EXACTSPLIT_HOME"] = directory
        yield JobRunner(program.resolve(), Path(directory))
