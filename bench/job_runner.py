"""Runs and times exactsplit jobs."""

import hashlib
import json
import os
import resource
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any

from measurement import Sample, accepts_reuse_parameter, run_command

CRITERIA = ["euclidean", "default"]


def read_job(path: Path) -> dict[str, Any]:
    """Return the job with absolute input paths."""
    job: dict[str, Any] = json.loads(path.read_text())
    paths = job["input"]["paths"]
    paths[:] = [name if "://" in name else str(path.absolute().parent / name) for name in paths]
    return job


def derive_job(job: Path, name: str, **members: object) -> Path:
    """Write a copy of `job` beside it. `members` add or replace keys, and None removes one."""
    content = json.loads(job.read_text()) | members
    path = job.with_stem(f"{job.stem}-{name}")
    path.write_text(json.dumps({key: value for key, value in content.items() if value is not None}))
    return path


def select_criterion(job: Path, criterion: str, max_depth: int | None = None) -> Path:
    """Return a copy of `job` with `criterion` in result format 1, or with the program's defaults for "default"."""
    tree = json.loads(job.read_text())["tree"] | {"criterion": criterion}
    if max_depth is not None:
        tree["max_depth"] = max_depth
    if criterion == "default":
        del tree["criterion"]
    name = criterion if max_depth is None else f"{criterion}-depth-{max_depth}"
    return derive_job(job, name, tree=tree, format=None if criterion == "default" else 1)


def has_format_1(job: Path) -> bool:
    return json.loads(job.read_text()).get("format") == 1


@cache
def accepts_job_key(program: Path | str, key: str, value: int) -> bool:
    with tempfile.TemporaryDirectory() as directory:
        run_command(program, "generate", "--rows", 10_000, "--features", 1, "--job-only", "--output", directory)
        job = derive_job(Path(directory, "job.json"), "probe", **{key: value})
        environment = os.environ | {"EXACTSPLIT_HOME": directory}
        process = subprocess.run([program, "run", job], capture_output=True, env=environment, check=False)
    return not (process.returncode == 2 and key.encode() in process.stderr)


def can_prepare(program: Path) -> bool:
    """Releases up to 0.5.0 have no blocks."""
    return b"prepare" in run_command(program, "--help")


def adapt_job(job: Path, program: Path | str) -> Path:
    """Remove `"format": 1` for releases up to 0.2.0, which refuse the key and always compute that format."""
    is_refused = has_format_1(job) and not accepts_job_key(program, "format", 1)
    return derive_job(job, "unversioned", format=None) if is_refused else job


def count_leaves(policy: bytes) -> int:
    return sum(node["split"] is None for node in json.loads(policy)["nodes"])


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


@dataclass
class JobRunner:
    """One program, with a directory for its store, cluster and reports."""

    program: Path
    directory: Path
    worker_options: tuple[str, ...] = ()

    @property
    def local_options(self) -> tuple[object, ...]:
        return ("--store", self.directory / "store", *self.worker_options)

    def time_job(self, job: Path, *options: object, cluster: str | None = None) -> Sample:
        """Time the whole `run` command. Without `cluster`, that includes starting and stopping the workers."""
        job = adapt_job(job, self.program)
        report_path = self.directory / "report.json"
        target = ("--cluster", cluster) if cluster else self.local_options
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
        memory_bytes = report["peak_memory_bytes"]
        return Sample(seconds, memory_bytes, phase_seconds, cpu_seconds, digest, startup_seconds, count_leaves(policy))

    def time_second_job(self, job: Path, worker_count: int) -> Sample:
        """Run `job` twice on a new cluster, and time the second run."""
        with self.start_cluster(worker_count) as cluster:
            self.time_job(job, "--workers", worker_count, cluster=cluster)
            return self.time_job(job, "--workers", worker_count, cluster=cluster)

    def freeze_job(self, job: Path) -> Path:
        """Store the manifest of `job`, and return a job that cites it."""
        output = run_command(self.program, "manifest", "freeze", adapt_job(job, self.program), *self.local_options)
        digest = output.decode().strip()
        return derive_job(job, digest[:12], manifest=digest, max_bins=None)

    @contextmanager
    def start_cluster(self, worker_count: int) -> Iterator[str]:
        """Yield the `--cluster` value of `worker_count` workers that share this process's cores."""
        accepts_reuse_parameter(str(self.program))  # Its probe must not be timed.
        directory_option = ("--directory", self.directory)
        addresses = run_command(
            self.program, "cluster", "up", "--workers", worker_count, *directory_option, *self.worker_options
        )
        try:
            yield addresses.decode().strip()
        finally:
            run_command(self.program, "cluster", "down", *directory_option)


@contextmanager
def create_runner(program: Path, *worker_options: str) -> Iterator[JobRunner]:
    """Yield a runner whose store and credentials are in a temporary directory. Sets EXACTSPLIT_HOME."""
    with tempfile.TemporaryDirectory() as directory:
        os.environ["EXACTSPLIT_HOME"] = directory
        yield JobRunner(program.resolve(), Path(directory), worker_options)
