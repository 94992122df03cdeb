"""Runs the exactsplit program as a user does."""

import json
import os
import re
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("EXACTSPLIT_PROGRAM", REPOSITORY / "build/release/bin/exactsplit")).resolve()
UNSHARE = ["unshare"] if os.geteuid() == 0 else ["unshare", "--map-root-user"]


def wait_until(condition, timeout=120):
    """Polls `condition` and returns its first true value."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"condition is still false after timeout={timeout} s"
        time.sleep(0.02)
    return value


def start_command(*arguments, **options):
    """Returns a Popen whose output is piped, unless `options` say otherwise."""
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "encoding": "utf-8"} | options
    return subprocess.Popen([PROGRAM, *map(str, arguments)], **options)


def run_command(*arguments, exit_code=0, **options):
    """Returns the completed process, after checking its exit code."""
    process = subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, encoding="utf-8", **options)
    assert process.returncode == exit_code, process.stderr
    return process


def read_line(*arguments):
    """Returns the only line of a command's output, such as a digest or a job id."""
    (line,) = run_command(*arguments).stdout.splitlines()
    return line


def read_json(*arguments):
    return json.loads(run_command(*arguments, "--json").stdout)


def create_recounting_environment():
    """Returns the environment in which `run` neither keeps nor reuses histograms."""
    parameters = json.loads(os.environ.get("EXACTSPLIT_PARAMETERS", "{}")) | {"reuse_histograms": False}
    return os.environ | {"EXACTSPLIT_PARAMETERS": json.dumps(parameters)}


def count_phase_steps(log):
    """Returns a Counter of the distinct step indices that have begun in each phase of the debug `log`."""
    return Counter(phase for _, phase in set(re.findall(r"step_index=(\d+) begins: phase=([^,]+),", log)))


@dataclass
class Cluster:
    """The workers of `cluster up`. As a context manager, it starts and stops them."""

    directory: Path
    worker_count: int
    options: tuple = ("--threads", 2, "--memory-limit", "1GiB")
    addresses: str = ""
    job_texts: set = field(default_factory=set)

    def __enter__(self):
        self.start_workers()
        return self

    def __exit__(self, *_):
        self.stop_workers()

    @property
    def arguments(self):
        return ["--cluster", self.addresses]

    def start_workers(self):
        """Starts each worker that is not running."""
        self.addresses = read_line(
            "cluster", "up", "--directory", self.directory, "--workers", self.worker_count, *self.options
        )

    def stop_workers(self):
        run_command("cluster", "down", "--directory", self.directory)

    def list_workers(self):
        return read_json("cluster", "status", "--directory", self.directory)["workers"]

    def run_job(self, job_path, worker_count=None, exit_code=0):
        """A repeated job counts its rows again, so that it tests its own worker count."""
        text = (str(job_path), Path(job_path).read_bytes())
        environment = create_recounting_environment() if text in self.job_texts else None
        self.job_texts.add(text)
        options = [*self.arguments, "--workers", worker_count or self.worker_count]
        return run_command("run", job_path, *options, exit_code=exit_code, env=environment)

    def compute_policy(self, job_path, worker_count=None):
        return self.run_job(job_path, worker_count).stdout

    def read_refusal(self, job_path):
        """Returns the error message of a job that must be refused."""
        process = self.run_job(job_path, exit_code=2)
        assert process.stdout == ""
        return process.stderr
