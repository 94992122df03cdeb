"""Times jobs that compete for one local cluster, for several programs in alternation, and compares their digests.

    priority    A search of high priority alone, and behind --backlog others. Release 0.5.0 has no priorities.
    concurrent  Eight searches in turn, and eight at once.
    small       A small job alone, and again and again beside a search.

Each search has a filter of its own, so none reuses another's histograms.

Examples:
    python bench/scheduling.py priority job.json --program old/exactsplit --program build/release/bin/exactsplit
    unshare -rn sh -c 'ip link set lo mtu 1500 up && tc qdisc add dev lo root tbf rate 1gbit burst 256k latency 30ms &&
        python bench/scheduling.py small job.json --program build/release/bin/exactsplit --workers 6 --threads 1'
"""

import argparse
import hashlib
import json
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from job_runner import JobRunner, derive_job, read_job
from measurement import run_command

CONCURRENT_JOB_COUNT = 8


@dataclass
class Trial:
    """One program on a new cluster."""

    program: Path
    cluster: str
    job: Path
    digests: dict[str, str] = field(default_factory=dict)

    def create_search(self, index: int) -> Path:
        job_input = json.loads(self.job.read_text())["input"]
        condition = {"column": "f0000", "op": "!=", "value": 10**6 + index}
        return derive_job(self.job, str(index), input=job_input | {"filter": [condition]})

    def run_command(self, *arguments: object) -> bytes:
        return run_command(self.program, *arguments, "--cluster", self.cluster)

    def record_policy(self, job: Path, policy: bytes) -> None:
        digest = hashlib.sha256(policy).hexdigest()
        if self.digests.setdefault(job.name, digest) != digest:
            raise RuntimeError(f"{job.name} gave digest {digest}, expected {self.digests[job.name]}")

    def time_job(self, job: Path, *options: str) -> float:
        start_time = time.monotonic()
        self.record_policy(job, self.run_command("run", job, *options))
        return time.monotonic() - start_time


def time_priority(trial: Trial, arguments: argparse.Namespace) -> str:
    options = ["--priority", "high"] if b"--priority" in run_command(trial.program, "run", "--help") else []
    alone_seconds = trial.time_job(trial.create_search(1), *options)
    start_time = time.monotonic()
    backlog = [trial.create_search(3 + index) for index in range(arguments.backlog)]
    job_ids = [trial.run_command("submit", job).decode().strip() for job in backlog]
    time.sleep(alone_seconds / 2)
    seconds = trial.time_job(trial.create_search(2), *options)
    text = f"alone {alone_seconds:.2f} s, behind {len(backlog)} {seconds:.2f} s ({seconds / alone_seconds:.2f}x)"
    if arguments.skip_backlog:
        return text
    for job, job_id in zip(backlog, job_ids, strict=True):
        trial.record_policy(job, trial.run_command("result", job_id))
    return f"{text}, all {time.monotonic() - start_time:.1f} s"


def time_concurrency(trial: Trial, _: argparse.Namespace) -> str:
    jobs = [trial.create_search(1 + index) for index in range(2 * CONCURRENT_JOB_COUNT)]
    serial_seconds = sum(map(trial.time_job, jobs[:CONCURRENT_JOB_COUNT]))
    with ThreadPoolExecutor(CONCURRENT_JOB_COUNT) as executor:
        times = list(executor.map(trial.time_job, jobs[CONCURRENT_JOB_COUNT:]))
    return f"in turn {serial_seconds:.1f} s, at once {max(times):.1f} s (mean latency {statistics.mean(times):.1f} s)"


def time_small_jobs(trial: Trial, arguments: argparse.Namespace) -> str:
    directory = trial.job.parent / "small"
    run_command(trial.program, "generate", "--rows", arguments.small_rows, "--features", 50, "--output", directory)
    small_job = derive_job(directory / "job.json", "shallow", format=2, tree={"max_depth": 3})
    alone_seconds = statistics.median(trial.time_job(small_job) for _ in range(5))
    times: list[float] = []
    with ThreadPoolExecutor(1) as executor:
        search = executor.submit(trial.time_job, trial.create_search(1))
        while not search.done():
            time.sleep(0.2)
            times.append(trial.time_job(small_job))
    return (
        f"alone {alone_seconds:.2f} s; {len(times)} beside the search: median {statistics.median(times):.2f} s, "
        f"slowest {max(times):.2f} s; the search {search.result():.1f} s"
    )


SCENARIOS = {"priority": time_priority, "concurrent": time_concurrency, "small": time_small_jobs}


def run_trial(program: Path, arguments: argparse.Namespace, digests: dict[str, str]) -> str:
    with tempfile.TemporaryDirectory() as directory:
        job = Path(directory, "job.json")
        job.write_text(json.dumps(read_job(arguments.job)))
        options = (
            "--threads",
            arguments.threads,
            "--memory-limit",
            arguments.memory_limit,
            "--disk-limit",
            arguments.disk_limit,
        )
        runner = JobRunner(program, Path(directory), (*options, "--cache-directory", f"{directory}/cache"))
        with runner.start_cluster(arguments.workers) as cluster:
            trial = Trial(program, cluster, job, digests)
            if arguments.freeze:
                manifest = trial.run_command("manifest", "freeze", job).decode().strip()
                trial.job = derive_job(job, "frozen", manifest=manifest, max_bins=None)
            trial.time_job(trial.create_search(0))  # Fills the caches.
            return SCENARIOS[arguments.scenario](trial, arguments)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("job", type=lambda path: Path(path).resolve(), help="a job file from `exactsplit generate`")
    parser.add_argument("--program", type=Path, action="append", required=True)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--threads", default="2")
    parser.add_argument("--memory-limit", default="1GiB")
    parser.add_argument("--disk-limit", default="2GiB", help="for each worker")
    parser.add_argument("--freeze", action="store_true", help="cite a stored manifest")
    parser.add_argument("--backlog", type=int, default=20)
    parser.add_argument("--skip-backlog", action="store_true", help="do not wait for the backlog's results")
    parser.add_argument("--small-rows", type=int, default=400_000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    digests: dict[str, str] = {}
    for _ in range(arguments.repeats):
        for program in arguments.program:
            print(f"{program}: {run_trial(program, arguments, digests)}", flush=True)


if __name__ == "__main__":
    main()
