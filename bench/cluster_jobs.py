"""Times jobs on a running cluster, alone or beside analysts' small jobs. Needs only the standard library.

Example:
    python bench/cluster_jobs.py --cluster HOST:PORT --output-directory results --repeats 3 job.json
"""

import argparse
import hashlib
import json
import random
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any


def run_job(arguments: argparse.Namespace, job: Path, *options: str) -> tuple[float, str]:
    """Return the wall time of `exactsplit run`, and the policy's digest."""
    start_time = time.monotonic()
    command = [arguments.program, "run", str(job), "--cluster", arguments.cluster, "--timeout", arguments.timeout]
    process = subprocess.run([*command, *options], capture_output=True, check=False)
    if process.returncode != 0:
        raise RuntimeError(f"{job} exited with {process.returncode}: {process.stderr.decode()}")
    return time.monotonic() - start_time, hashlib.sha256(process.stdout).hexdigest()


def format_report(report: dict[str, Any]) -> str:
    phases = ", ".join(
        "{name} {seconds:.1f} ({median_task_seconds:.1f}/{max_task_seconds:.1f})".format(**phase)
        for phase in report["phases"]
    )
    lines = [f"seconds (median/slowest worker's tasks): {phases}"]
    lines += [
        "epoch {epoch} at {begin_seconds:.1f} s in {phase}: {worker_count} workers, {reason:.80}".format(**plan)
        for plan in report["plans"]
    ]
    columns = {key: [worker[key] for worker in report["workers"]] for key in report["workers"][0] if key != "address"}
    spreads = (
        f"{key} {min(values):.3g}/{statistics.median(values):.3g}/{max(values):.3g}" for key, values in columns.items()
    )
    return "\n".join(f"  {line}" for line in [*lines, "min/median/max: " + ", ".join(spreads)])


def run_analyst(arguments: argparse.Namespace, index: int, stopped: threading.Event) -> list[tuple[Path, float, str]]:
    """Run the analyst jobs in turn, with exponentially distributed pauses, until `stopped` is set."""
    generator = random.Random(index)
    samples: list[tuple[Path, float, str]] = []
    while not stopped.wait(generator.expovariate(1 / arguments.think_seconds)):
        job = arguments.analyst_job[(index + len(samples)) % len(arguments.analyst_job)]
        samples.append((job, *run_job(arguments, job)))
    return samples


def run_trial(arguments: argparse.Namespace, report_path: Path, analyst_digests: dict[Path, str]) -> str:
    """Run the job once, print its figures and the analysts' latencies, and return its digest."""
    stopped = threading.Event()
    with ThreadPoolExecutor(arguments.analysts) as executor:
        indices = range(arguments.analysts if analyst_digests else 0)
        analysts = [executor.submit(run_analyst, arguments, index, stopped) for index in indices]
        try:
            seconds, digest = run_job(arguments, arguments.job, "--report", str(report_path))
        finally:
            stopped.set()
    print(f"{report_path.stem}: {seconds:.2f} s, digest {digest}")
    print(format_report(json.loads(report_path.read_text())), flush=True)
    for job, expected_digest in analyst_digests.items():
        samples = sorted(sample[1:] for analyst in analysts for sample in analyst.result() if sample[0] == job)
        if {sample_digest for _, sample_digest in samples} != {expected_digest}:
            raise RuntimeError(f"{job} gave {samples}, expected digest {expected_digest}")
        median, p95 = (samples[int(fraction * len(samples))][0] for fraction in (0.5, 0.95))
        print(f"  {job.name}: {len(samples)} runs, median {median:.2f} s, p95 {p95:.2f} s, max {samples[-1][0]:.2f} s")
    return digest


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
    parser.add_argument(
        "--analyst-job", type=Path, action="append", default=[], help="run once first, to cache its bins"
    )
    parser.add_argument("--analysts", type=int, default=20)
    parser.add_argument("--think-seconds", type=float, default=10, help="mean pause between one analyst's jobs")
    arguments = parser.parse_args()

    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    analyst_digests = {job: run_job(arguments, job)[1] for job in arguments.analyst_job}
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
