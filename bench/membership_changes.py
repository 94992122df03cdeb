"""Times a guessed job on one machine while workers restart, start, fail or slow down during its pass.

Each run has new one-thread workers. Needs only the standard library.

Example:
    taskset -c 0-11 python bench/membership_changes.py --program build/release/bin/exactsplit --repeats 3
"""

import argparse
import hashlib
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from job_runner import JobRunner, create_runner, derive_job, select_criterion
from measurement import run_command


class Cluster(ExitStack):
    """Workers that keep their addresses when they restart. Leaving the context kills them."""

    def __init__(self, runner: JobRunner, arguments: argparse.Namespace) -> None:
        super().__init__()
        self.runner = runner
        self.arguments = arguments
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.addresses: dict[int, str] = {}
        self.job_ended = threading.Event()
        self.log_path = runner.directory / "workers.log"
        self.log = self.enter_context(self.log_path.open("w"))

    def start_worker(self, index: int) -> None:
        options = [*self.runner.local_options, "--listen", self.addresses.get(index, "127.0.0.1:0")]
        command = [self.runner.program, "worker", "--threads", 1, "--log-level", "debug", *options]
        process = self.enter_context(subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=self.log))
        self.callback(process.kill)
        assert process.stdout is not None
        self.processes[index] = process
        self.addresses[index] = process.stdout.readline().decode().strip()

    def start_workers(self, indices: range) -> None:
        with ThreadPoolExecutor(len(indices)) as executor:
            list(executor.map(self.start_worker, indices))

    def stop_worker(self, index: int, signal_number: int) -> None:
        self.processes[index].send_signal(signal_number)
        self.processes[index].wait()

    def wait_for_pass(self) -> None:
        while "phase=level 0" not in self.log_path.read_text() and not self.job_ended.wait(0.05):
            pass

    def throttle_worker(self, index: int, slowdown: float, seconds: float) -> None:
        """Let the worker run for 1 / `slowdown` of every 100 ms."""
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time and not self.job_ended.wait(0.1 / slowdown):
            self.processes[index].send_signal(signal.SIGSTOP)
            time.sleep(0.1 - 0.1 / slowdown)
            self.processes[index].send_signal(signal.SIGCONT)


def restart_in_turn(cluster: Cluster, signal_number: int) -> None:
    for index in range(cluster.arguments.workers):
        if cluster.job_ended.wait(cluster.arguments.restart_interval):
            return
        cluster.stop_worker(index, signal_number)
        cluster.start_worker(index)


def restart_on_schedule(cluster: Cluster) -> None:
    """Signal the workers at fixed intervals, whether or not the earlier ones have returned."""

    def restart_worker(index: int) -> None:
        if not cluster.job_ended.wait(index * cluster.arguments.restart_interval):
            cluster.stop_worker(index, signal.SIGTERM)
            cluster.start_worker(index)

    with ThreadPoolExecutor(cluster.arguments.workers) as executor:
        list(executor.map(restart_worker, range(cluster.arguments.workers)))


def start_late(cluster: Cluster) -> None:
    """Start the workers that were stopped before the job."""
    cluster.start_workers(range(2, cluster.arguments.workers))


def pause_worker(cluster: Cluster) -> None:
    cluster.processes[1].send_signal(signal.SIGSTOP)


SCENARIOS: dict[str, Callable[[Cluster], None]] = {
    "undisturbed": lambda _: None,
    "rolling_restart": lambda cluster: restart_in_turn(cluster, signal.SIGTERM),
    "scheduled_restart": restart_on_schedule,
    "late_start": start_late,
    "rolling_kill": lambda cluster: restart_in_turn(cluster, signal.SIGKILL),
    "killed": lambda cluster: cluster.stop_worker(1, signal.SIGKILL),
    "paused": pause_worker,
    "slow": lambda cluster: cluster.throttle_worker(1, slowdown=10, seconds=float("inf")),
    "slow_from_start": lambda cluster: cluster.throttle_worker(1, slowdown=10, seconds=float("inf")),
    "briefly_busy": lambda cluster: cluster.throttle_worker(1, slowdown=3, seconds=4),
}


def run_scenario(runner: JobRunner, arguments: argparse.Namespace, job: Path, name: str) -> str:
    """Print the job's time from the start of the pass and in all, and return the policy's digest."""
    report_path = runner.directory / "report.json"
    shutil.rmtree(runner.directory / "store" / "leases", ignore_errors=True)  # The leases of the previous run.
    with Cluster(runner, arguments) as cluster, ThreadPoolExecutor() as executor:
        cluster.start_workers(range(2 if name == "late_start" else arguments.workers))
        options = ["--workers", arguments.workers, "--report", report_path, "--timeout", "10m"]
        addresses = ",".join(cluster.addresses.values())
        policy = executor.submit(run_command, runner.program, "run", job, "--cluster", addresses, *options)
        policy.add_done_callback(lambda _: cluster.job_ended.set())
        if name == "slow_from_start":
            executor.submit(SCENARIOS[name], cluster)
        cluster.wait_for_pass()
        start_time, start_cpu_seconds = time.time(), os.times().children_user
        if name != "slow_from_start":
            SCENARIOS[name](cluster)
        digest = hashlib.sha256(policy.result()).hexdigest()
        # A paused worker may delay the client, but not the job.
        end_time = max(path.stat().st_mtime for path in runner.directory.glob("store/outcomes/*"))
    cpu_seconds = os.times().children_user - start_cpu_seconds
    report = json.loads(report_path.read_text())
    times = f"{end_time - start_time:.2f} of {report['total_seconds']:.2f} s"
    print(f"{name}: {times}, {report['epochs']} epochs, {cpu_seconds:.0f} CPU s, {digest[:8]}")
    if arguments.log_directory:
        (arguments.log_directory / f"{name}.log").write_text(cluster.log_path.read_text())
        shutil.copy(report_path, arguments.log_directory / f"{name}.json")
    sys.stdout.flush()
    return digest


def freeze_sample(runner: JobRunner, job: Path, row_count: int) -> Path:
    """Return a copy of `job` that cites the manifest of a few of its rows, which is quicker to freeze."""
    job_input = json.loads(job.read_text())["input"]
    paths = [path.replace(f"rows={row_count}", "rows=500000") for path in job_input["paths"]]
    sample = runner.freeze_job(derive_job(job, "sample", input={"paths": paths}))
    return derive_job(sample, "all-rows", input=job_input)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument("--scenario", choices=SCENARIOS, action="append", help="the default is all of them")
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--rows", type=int, default=2**26)
    parser.add_argument("--features", type=int, default=800)
    parser.add_argument("--restart-interval", type=float, default=0.5, help="seconds before each stop")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument(
        "--log-directory", type=Path, help="keeps the report and the workers' log of each scenario's last run"
    )
    arguments = parser.parse_args()

    with create_runner(arguments.program, "--memory-limit", "2GiB") as runner:
        os.environ["EXACTSPLIT_CREDENTIALS"] = str(runner.directory / "credentials")
        run_command(runner.program, "cluster", "credentials", "--store", runner.directory / "store")
        size = ["--rows", arguments.rows, "--features", arguments.features]
        run_command(runner.program, "generate", *size, "--job-only", "--output", runner.directory / "job")
        job = select_criterion(runner.directory / "job" / "job.json", "euclidean")
        job = freeze_sample(runner, job, arguments.rows)
        names = (arguments.scenario or list(SCENARIOS)) * arguments.repeats
        digests = {run_scenario(runner, arguments, job, name) for name in names}
    if len(digests) > 1:
        print(f"digests differ: {sorted(digests)}", file=sys.stderr)
    return int(len(digests) > 1)


if __name__ == "__main__":
    sys.exit(main())
