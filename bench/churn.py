"""Times a job on one machine while its workers are replaced, lost or slowed, against the same job without faults.

  replace_5, replace_15   From the start of the pass, one worker is replaced 5 or 15 times in the pass's normal duration
  replace_3, replace_all  Three workers are replaced at 80% of the pass, or all at 85%
  lose_1, lose_half       One worker, or half of them, are lost at 50% of the pass and not replaced
  slow_1                  One worker runs for a tenth of the time from the start of the pass

A worker is lost by SIGKILL, silently by SIGSTOP, or by SIGTERM. The input is realistic Parquet files: shared, in MinIO
or on two workers each ("replicas"). --copies lengthens the pass with hard links to the files, except for "replicas".
With --prepare the job searches prepared blocks, so lose_1 and slow_1 affect one of their holders.
Every run has new workers, and the programs alternate. The exit code is 1 if a digest or a row count differs. Example:
    python bench/churn.py --size local --input files s3 --program old/exactsplit build/release/bin/exactsplit
"""

import argparse
import hashlib
import itertools
import json
import os
import shutil
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from unittest import mock

from churn_cluster import ChurnCluster
from input_files import generate_loans
from job_runner import CRITERIA, accepts_job_key, derive_job, select_criterion
from measurement import REPOSITORY, get_core_count, run_command
from minio_server import run_minio

WORKER_COUNT = 8
SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP, "term": signal.SIGTERM}
SIZES = {
    "small": {"rows": 1_000_000, "features": 400, "copies": 24, "threads": 1, "depth": 2},
    "local": {"rows": 12_000_000, "features": 600, "copies": 1, "threads": 2, "depth": 6},
    "guessed": {"rows": 3_000_000, "features": 600, "copies": 23, "threads": 2, "depth": 2},
}
# Later reader versions refuse identical files.
READER_VERSION_FOR_COPIES = 2


@dataclass
class Scenario:
    pass_fraction: float  # At which the faults begin.
    inject_faults: Callable[[ChurnCluster, int, float], None]  # Takes the signal and the pass's normal seconds.
    uses_signal: bool = True


def create_steady_churn(replacement_count: int) -> Scenario:
    def replace_in_turn(cluster: ChurnCluster, signal_number: int, pass_seconds: float) -> None:
        start_time, interval = time.monotonic(), pass_seconds / replacement_count
        for count in itertools.count():
            if cluster.job_ended.wait(start_time + (count + 0.5) * interval - time.monotonic()):
                return
            cluster.replace_workers([3 * count % WORKER_COUNT], signal_number)  # Reaches every worker, and the root.

    return Scenario(0, replace_in_turn)


SCENARIOS = {
    "replace_5": create_steady_churn(5),
    "replace_15": create_steady_churn(15),
    "replace_3": Scenario(0.8, lambda cluster, number, _: cluster.replace_workers([0, 3, 6], number)),
    "replace_all": Scenario(0.85, lambda cluster, number, _: cluster.replace_workers(range(WORKER_COUNT), number)),
    "lose_1": Scenario(0.5, lambda cluster, number, _: cluster.signal_workers([3], number)),
    "lose_half": Scenario(0.5, lambda cluster, number, _: cluster.signal_workers(range(0, WORKER_COUNT, 2), number)),
    "slow_1": Scenario(0, lambda cluster, *_: cluster.throttle_worker(3, slowdown=10), uses_signal=False),
}
NO_FAULT = Scenario(0, lambda *_: None, uses_signal=False)


@dataclass
class Workload:
    job: Path
    manifest: Path
    row_count: int
    data_directories: list[Path] = field(default_factory=list)


@dataclass
class Run:
    """A run that has not finished has an infinite time, and only a fault_count."""

    fault_count: int
    seconds: float = float("inf")  # From the submission to the save.
    remaining_seconds: float = float("inf")  # From the start of the pass to the save.
    pass_seconds: float = 0
    plan_sizes: list[int] = field(default_factory=list)
    epoch_count: int = 0
    digest: str = ""
    row_count: int = 0
    leaf_count: int = 0


def link_copies(source: Path, target: Path, copy_count: int) -> None:
    for index in range(copy_count):
        shutil.copytree(source, target / f"copy-{index:03}", copy_function=os.link)


def link_replicas(source: Path, target: Path) -> list[Path]:
    """Give each file to two consecutive workers, and return their data directories."""
    directories = [target / str(index) for index in range(WORKER_COUNT)]
    for index, path in enumerate(sorted(source.iterdir())):
        for holder in (index, index + 1):
            (directories[holder % WORKER_COUNT] / "data").mkdir(parents=True, exist_ok=True)
            os.link(path, directories[holder % WORKER_COUNT] / "data" / path.name)
    return directories


@contextmanager
def create_workload(arguments: argparse.Namespace, input_name: str) -> Iterator[Workload]:
    program = arguments.program[0]
    source = arguments.data_directory.resolve() / f"churn-{arguments.rows}x{arguments.features}"
    job = generate_loans(program, source, arguments.rows, arguments.features, "--model", "realistic")
    job = select_criterion(job, arguments.criterion, arguments.depth)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=source)))
        store_option = ("--store", directory / "store")
        digest = run_command(program, "manifest", "freeze", job, *store_option).decode().strip()
        run_command(program, "manifest", "export", digest, "--output", directory / "manifest.json", *store_option)
        copy_count = 1 if input_name == "replicas" else arguments.copies
        data_directories = []
        if input_name == "files":
            link_copies(source / "data", directory / "copies", copy_count)
            path = f"{directory}/copies/"
        elif input_name == "s3":
            bucket_directory = stack.enter_context(run_minio(source / "data")).bucket_directory
            link_copies(bucket_directory / "data", bucket_directory / "copies", copy_count)
            path = "s3://bench/copies/"
        else:
            data_directories = link_replicas(source / "data", directory / "holders")
            path = "local://data/"
        job_input = {"paths": [path], "expected_row_count": arguments.rows * copy_count}
        treatment = json.loads(job.read_text())["treatment"]
        if copy_count > 1:
            job_input["reader_version"] = READER_VERSION_FOR_COPIES
            treatment["check_balance"] = False  # Copies make random imbalances significant.
        job = derive_job(job, directory.name, input=job_input, treatment=treatment, manifest=digest, max_bins=None)
        stack.callback(job.unlink)
        yield Workload(job, directory / "manifest.json", arguments.rows * copy_count, data_directories)


def submit_job(cluster: ChurnCluster, workload: Workload, second_copy_percent: int | None) -> float:
    """Return the Unix time of the submission. Prepare the input first, unless `second_copy_percent` is None."""
    cluster.start_workers(range(WORKER_COUNT))
    cluster.run_client("manifest", "import", workload.manifest)
    content = json.loads(workload.job.read_text())
    if workload.data_directories:
        content["input"]["inventory"] = cluster.run_client("inventory", workload.job).decode().strip()
    # An earlier reader version implies the first fingerprint, whose step cannot resume.
    if "reader_version" in content["input"] and accepts_job_key(cluster.program, "fingerprint_version", 2):
        content["fingerprint_version"] = 2
    (job := cluster.directory / "job.json").write_text(json.dumps(content))
    if second_copy_percent is not None:
        with mock.patch.dict(
            os.environ, EXACTSPLIT_PARAMETERS=json.dumps({"second_copy_percent": second_copy_percent})
        ):
            cluster.run_client("prepare", job, "--workers", WORKER_COUNT)
    submission_time = time.time()
    cluster.job_id = cluster.run_client("submit", job, "--workers", WORKER_COUNT).decode().strip()
    return submission_time


def read_result(cluster: ChurnCluster, run: Run) -> None:
    report_path = cluster.directory / "report.json"
    policy = cluster.run_client("result", cluster.job_id, "--report", report_path)
    report = json.loads(report_path.read_text())
    run.digest = hashlib.sha256(policy).hexdigest()
    run.row_count = json.loads(policy)["row_count"]
    run.leaf_count = sum(node["split"] is None for node in json.loads(policy)["nodes"])
    run.pass_seconds = sum(phase["seconds"] for phase in report["phases"] if phase["name"] == "level 0")
    run.plan_sizes = [plan["worker_count"] for plan in report["plans"] if plan["worker_count"] > 0]
    run.epoch_count = report["epochs"]


def run_job(
    arguments: argparse.Namespace, program: Path, workload: Workload, name: str, normal_run: Run | None = None
) -> Run:
    """`name` is "none", or a scenario and, if that uses one, a signal."""
    scenario_name, _, signal_name = name.partition(" ")
    scenario = SCENARIOS.get(scenario_name, NO_FAULT)
    options = ["--threads", arguments.threads, "--memory-limit", arguments.memory_limit]
    options += ["--disk-limit", arguments.disk_limit]
    credentials_path = Path(os.environ["EXACTSPLIT_CREDENTIALS"])
    with (
        tempfile.TemporaryDirectory(dir=workload.manifest.parent) as directory,
        ChurnCluster(program, Path(directory), options, workload.data_directories) as cluster,
        ThreadPoolExecutor() as executor,
    ):
        submission_time = submit_job(cluster, workload, arguments.prepare)
        timeout = 10 + arguments.max_ratio * normal_run.seconds if normal_run else 3600
        outcome = executor.submit(cluster.wait_for_outcome, timeout)
        cluster.wait_for_pass(credentials_path, 0)
        pass_time = time.time()
        if normal_run and cluster.wait_for_pass(credentials_path, scenario.pass_fraction):
            scenario.inject_faults(cluster, SIGNALS.get(signal_name, 0), normal_run.pass_seconds)
        save_time = outcome.result()
        run = Run(cluster.fault_count)
        if save_time:
            run.seconds, run.remaining_seconds = save_time - submission_time, save_time - pass_time
            read_result(cluster, run)
        if arguments.log_directory:
            target = arguments.log_directory / name.replace(" ", "-")
            shutil.copytree(directory, target, ignore=shutil.ignore_patterns("store", "cache"), dirs_exist_ok=True)
    print(f"{program} {name}: {run}", file=sys.stderr, flush=True)
    return run


def print_table(title: str, runs: dict[tuple[Path, str], list[Run]], normal_runs: dict[Path, list[Run]]) -> None:
    """Each run's ratio is to the run without faults of the same round."""
    print(f"\n{title}; {get_core_count()} cores, load average {os.getloadavg()[0]:.1f}\n")
    names = ["Program", "Faults", "Seconds", "Ratios", "Ratios from the pass", "Lost workers", "Epochs", "Plan sizes"]
    print(f"| {' | '.join(names)} |\n{'|---' * len(names)}|")
    for (program, name), samples in runs.items():
        pairs = list(zip(samples, normal_runs[program], strict=True))
        sizes = [size for run in samples for size in run.plan_sizes] or [0]
        cells = [
            str(program),
            name,
            ", ".join(f"{run.seconds:.1f}" for run in samples),
            ", ".join(f"{run.seconds / normal.seconds:.2f}" for run, normal in pairs),
            ", ".join(f"{run.remaining_seconds / normal.remaining_seconds:.2f}" for run, normal in pairs),
            ", ".join(str(run.fault_count) for run in samples),
            ", ".join(str(run.epoch_count) for run in samples),
            f"mean {statistics.mean(sizes):.1f}, least {min(sizes)}",
        ]
        print(f"| {' | '.join(cells)} |", flush=True)


def measure_input(arguments: argparse.Namespace, input_name: str) -> bool:
    """Return whether all finished runs have one digest and the input's row count."""
    names = []
    for name in arguments.scenario:
        names += (
            [f"{name} {signal_name}" for signal_name in arguments.signal] if SCENARIOS[name].uses_signal else [name]
        )
    runs: dict[tuple[Path, str], list[Run]] = {}
    with create_workload(arguments, input_name) as workload:
        for _, name, program in itertools.product(range(arguments.repeats), ["none", *names], arguments.program):
            normal_run = None if name == "none" else runs[program, "none"][-1]
            runs.setdefault((program, name), []).append(run_job(arguments, program, workload, name, normal_run))
    normal_runs = {program: runs[program, "none"] for program in arguments.program}
    first_run = normal_runs[arguments.program[0]][0]
    size = f"{workload.row_count:,} x {arguments.features}, {first_run.leaf_count} leaves"
    print_table(f"{input_name}: {size}, a pass of {first_run.pass_seconds:.1f} s", runs, normal_runs)
    results = {(run.digest, run.row_count) for samples in runs.values() for run in samples if run.digest}
    print(f"\nDigests and row counts: {sorted(results)}")
    return results == {(first_run.digest, workload.row_count)}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, nargs="+", default=[REPOSITORY / "build/release/bin/exactsplit"])
    parser.add_argument("--data-directory", type=Path, default=REPOSITORY / "build/bench", help="keeps the files")
    parser.add_argument("--input", choices=["files", "s3", "replicas"], nargs="+", default=["files"])
    parser.add_argument("--scenario", choices=SCENARIOS, nargs="*", default=list(SCENARIOS))
    parser.add_argument("--signal", choices=SIGNALS, nargs="+", default=list(SIGNALS))
    parser.add_argument("--size", choices=SIZES, default="small", help=f"sets the next five defaults: {SIZES}")
    for name in SIZES["small"]:
        parser.add_argument(f"--{name}", type=int)
    parser.add_argument("--prepare", type=int, metavar="PERCENT", help="prepares first, with this many second copies")
    parser.add_argument("--memory-limit", default="1GiB")
    parser.add_argument("--disk-limit", default="4GiB")
    parser.add_argument("--criterion", choices=CRITERIA, default="euclidean")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--max-ratio", type=float, default=5, help="abandons a run 10 s after this ratio")
    parser.add_argument("--log-directory", type=Path, help="keeps the report and log of each scenario's last run")
    parser.set_defaults(**SIZES[parser.parse_known_args()[0].size])
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the workers are killed too.
    with tempfile.TemporaryDirectory() as directory:
        os.environ |= {"EXACTSPLIT_HOME": directory, "EXACTSPLIT_CREDENTIALS": f"{directory}/credentials"}
        failure_count = sum(not measure_input(arguments, input_name) for input_name in arguments.input)
    return int(failure_count != 0)


if __name__ == "__main__":
    sys.exit(main())
