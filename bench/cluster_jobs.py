"""Times jobs on a running cluster, alone or beside analysts' small jobs. Needs only the standard library.

The first repetition is cold if the workers have not read the input before, nor frozen it with --prepare.

Examples:
    python bench/cluster_jobs.py --cluster HOST:PORT --output-directory results --criterion euclidean \\
        --prepare inventory --prepare manifest job.json
    python bench/cluster_jobs.py --cluster HOST:PORT --output-directory results --repeats 3 job.json
"""

import argparse
import hashlib
import json
import random
import re
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from job_runner import CRITERIA, adapt_job, count_leaves, derive_job, select_criterion
from measurement import accepts_reuse_parameter, run_process


class JobRun(NamedTuple):
    seconds: float
    digest: str
    leaf_count: int
    start_time: float
    job_id: str | None  # Release 0.3.0 does not print it.


def time_command(arguments: argparse.Namespace, *command: object) -> tuple[float, bytes, bytes]:
    """Return the wall time, the standard output and the standard error of an exactsplit command on the cluster."""
    start_time = time.monotonic()
    process = run_process(arguments.program, *command, "--cluster", arguments.cluster, "--timeout", arguments.timeout)
    return time.monotonic() - start_time, process.stdout, process.stderr


def run_job(arguments: argparse.Namespace, job: Path, *options: str) -> JobRun:
    start_time = time.monotonic()
    seconds, policy, messages = time_command(arguments, "run", job, *options)
    match = re.search(r"job (\w+) submitted", messages.decode())
    job_id = match[1] if match else None
    return JobRun(seconds, hashlib.sha256(policy).hexdigest(), count_leaves(policy), start_time, job_id)


def store_object(arguments: argparse.Namespace, job: Path, *command: str) -> str:
    """Run a command that stores an inventory or a manifest, print its time, and return the digest."""
    seconds, output, _ = time_command(arguments, *command, job)
    digest = output.decode().strip()
    print(f"{' '.join(command)}: {seconds:.2f} s, digest {digest}", flush=True)
    return digest


def prepare_job(arguments: argparse.Namespace) -> Path:
    """Apply --criterion and --prepare, and return the resulting job."""
    job = select_criterion(arguments.job, arguments.criterion) if arguments.criterion else arguments.job
    job = adapt_job(job, arguments.program)
    if "inventory" in arguments.prepare:
        job_input = json.loads(job.read_text())["input"] | {"inventory": store_object(arguments, job, "inventory")}
        job = derive_job(job, "pinned", input=job_input)
    if "manifest" in arguments.prepare:
        job = derive_job(job, "frozen", manifest=store_object(arguments, job, "manifest", "freeze"), max_bins=None)
    print(f"job: {job}", flush=True)
    return job


def format_report(report: dict[str, Any]) -> str:
    phases = ", ".join(
        "{name} {seconds:.1f} ({median_task_seconds:.1f}/{max_task_seconds:.1f})".format(**phase)
        for phase in report["phases"]
    )
    lines = [f"seconds (median/slowest worker's tasks): {phases}"]
    for phase in report["phases"]:
        # Release 0.3.0 reports no activities.
        activities = sorted(phase.get("activities", {}).items(), key=lambda item: -item[1]["mean_seconds"])
        times = [
            f"{name} {time['mean_seconds']:.2f}/{time['max_seconds']:.2f}"
            for name, time in activities
            if time["max_seconds"] >= 0.01
        ]
        if times:
            lines.append(f"{phase['name']} {phase['seconds']:.2f} s, mean/max: {', '.join(times)}")
    for plan in report["plans"]:
        start = "" if plan["phase"] is None else " at {begin_seconds:.1f} s in {phase}".format(**plan)
        lines.append(f"epoch {plan['epoch']}{start}: {plan['worker_count']} workers, {plan['reason']:.80}")
    # `workers` is empty unless the root has saved the outcome.
    keys = [key for worker in report["workers"][:1] for key, value in worker.items() if isinstance(value, int | float)]
    columns = {key: [worker[key] for worker in report["workers"]] for key in keys}
    spreads = (
        f"{key} {min(values):.3g}/{statistics.median(values):.3g}/{max(values):.3g}" for key, values in columns.items()
    )
    return "\n".join(f"  {line}" for line in [*lines, "min/median/max: " + ", ".join(spreads)])


def run_analyst(arguments: argparse.Namespace, index: int, stopped: threading.Event) -> list[tuple[Path, JobRun]]:
    """Run the analyst jobs in turn, with exponentially distributed pauses, until `stopped` is set."""
    generator = random.Random(index)
    samples: list[tuple[Path, JobRun]] = []
    while not stopped.wait(generator.expovariate(1 / arguments.think_seconds)):
        job = arguments.analyst_job[(index + len(samples)) % len(arguments.analyst_job)]
        samples.append((job, run_job(arguments, job)))
    return samples


def write_analyst_runs(arguments: argparse.Namespace, runs: list[JobRun], start_time: float, prefix: Path) -> None:
    """Write the start and the latency of the ascending `runs`, and the reports of the median and the three slowest."""
    times = sorted((round(run.start_time - start_time, 2), round(run.seconds, 2)) for run in runs)
    Path(f"{prefix}.times.json").write_text(json.dumps(times))
    for run in {runs[len(runs) // 2], *runs[-3:]}:
        path = f"{prefix}.at-{run.start_time - start_time:.2f}"
        if run.job_id:
            time_command(arguments, "result", run.job_id, "--report", f"{path}.json")


def run_trial(arguments: argparse.Namespace, report_path: Path, analyst_digests: dict[Path, str]) -> str:
    """Run the job once, print its figures and the analysts' latencies, and return its digest."""
    stopped = threading.Event()
    with ThreadPoolExecutor(arguments.analysts) as executor:
        indices = range(arguments.analysts if analyst_digests else 0)
        analysts = [executor.submit(run_analyst, arguments, index, stopped) for index in indices]
        trace_options = ["--trace", str(report_path.with_suffix(".trace.json"))] if arguments.trace else []
        try:
            run = run_job(arguments, arguments.job, "--report", str(report_path), *trace_options)
        finally:
            stopped.set()
    print(f"{report_path.stem}: {run.seconds:.2f} s, {run.leaf_count} leaves, digest {run.digest}")
    print(format_report(json.loads(report_path.read_text())), flush=True)
    for job, expected_digest in analyst_digests.items():
        samples = sorted(sample[1] for analyst in analysts for sample in analyst.result() if sample[0] == job)
        if {sample.digest for sample in samples} != {expected_digest}:
            raise RuntimeError(f"{job} gave {samples}, expected digest {expected_digest}")
        median, p95 = (samples[int(fraction * len(samples))][0] for fraction in (0.5, 0.95))
        print(f"  {job.name}: {len(samples)} runs, median {median:.2f} s, p95 {p95:.2f} s, max {samples[-1][0]:.2f} s")
        write_analyst_runs(arguments, samples, run.start_time, report_path.with_suffix(f".{job.stem}"))
    return run.digest


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", type=Path)
    parser.add_argument("--cluster", required=True)
    parser.add_argument("--output-directory", type=Path, required=True, help="where the run reports are written")
    parser.add_argument("--program", default="exactsplit")
    parser.add_argument("--label", default="run", help="prefix of the reports' file names")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--timeout", default="2m")
    parser.add_argument("--expected-digest")
    parser.add_argument("--trace", action="store_true", help="also write each run's trace; its download is timed too")
    parser.add_argument(
        "--criterion",
        choices=CRITERIA,
        help="replaces the job's: euclidean in result format 1, or the program's default",
    )
    parser.add_argument(
        "--prepare", choices=["inventory", "manifest"], action="append", default=[], help="store and time it first"
    )
    parser.add_argument(
        "--analyst-job", type=Path, action="append", default=[], help="run once first, to cache its bins"
    )
    parser.add_argument("--analysts", type=int, default=20)
    parser.add_argument("--think-seconds", type=float, default=10, help="mean pause between one analyst's jobs")
    arguments = parser.parse_args()

    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    accepts_reuse_parameter(arguments.program)  # Its probe must not be timed.
    arguments.job = prepare_job(arguments)
    arguments.analyst_job = [adapt_job(job, arguments.program) for job in arguments.analyst_job]
    analyst_digests = {job: run_job(arguments, job).digest for job in arguments.analyst_job}
    digests = {arguments.expected_digest} - {None}
    for index in range(arguments.repeats):
        digests.add(
            run_trial(arguments, arguments.output_directory / f"{arguments.label}-{index}.json", analyst_digests)
        )
    if len(digests) > 1:
        print(f"digests differ: {sorted(digests)}", file=sys.stderr)
    return int(len(digests) > 1)


if __name__ == "__main__":
    sys.exit(main())
