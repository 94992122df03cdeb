"""Times one search, and then several of the same rows at once. Needs only the standard library.

Each repetition has new variants of the job, so no node of theirs was counted before. With --cluster it uses running
workers. Otherwise it starts new ones for each repetition, for --program and --baseline in turn, and compares their
policies. To compare programs on running workers, pass the same --seed, and compare the digests.

Examples:
    python bench/shared_scans.py --cluster HOST:PORT --program exactsplit --variants splits --jobs 16 job.json
    python bench/shared_scans.py --baseline RELEASE/exactsplit --variants mixed --jobs 8 --unprepared job.json
"""

import argparse
import hashlib
import json
import os
import random
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

from job_runner import can_prepare, count_leaves, create_runner, read_job
from measurement import REPOSITORY, accepts_reuse_parameter, run_command

Job = dict[str, Any]


class Batch(NamedTuple):
    seconds: float
    latencies: list[float]
    policies: list[bytes]
    reports: list[dict[str, Any]]

    def sum_reports(self, key: str) -> float:
        return float(sum(report.get(key, 0) for report in self.reports))

    def compute_digest(self) -> str:
        return hashlib.sha256(b"".join(self.policies)).hexdigest()[:16]


def create_variants(job: Job, manifest: Job, kind: str, count: int, seed: int) -> list[Job]:
    """Return `count` jobs. Those of "mixed" are in groups of four: payoffs, criterion, depth and filter vary."""
    generator = random.Random(seed)
    features = set(job["features"])
    columns = [
        column for column in manifest["columns"] if column["name"] in features and len(column.get("edges", ())) > 99
    ]

    def select_edge(min_fraction: float, max_fraction: float) -> tuple[str, Any]:
        column = generator.choice(columns)
        fraction = generator.uniform(min_fraction, max_fraction)
        return column["name"], column["edges"][int(fraction * len(column["edges"]))]

    def add_filter(variant: Job) -> Job:
        # A missing value fails every condition, so the filter is on a score, which has none.
        score = next(column for column in manifest["columns"] if column["name"] == job["cutoffs"][0]["score"])
        value = float(score["edges"][generator.randrange(len(score["edges"]) // 5)])
        conditions = [*variant["input"].get("filter", []), {"column": score["name"], "op": ">", "value": value}]
        return variant | {"input": variant["input"] | {"filter": conditions}}

    def fix_root(variant: Job) -> Job:
        feature, threshold = select_edge(0.3, 0.7)
        split = {"node": 1, "feature": feature, "threshold": threshold, "missing": "left"}
        return variant | {"tree": variant["tree"] | {"fixed_splits": [split]}}

    def change_payoffs(variant: Job) -> Job:
        payoffs = {
            name: payoff | {"positive": payoff["positive"] + generator.randint(-9, 9)}
            for name, payoff in variant["payoffs"].items()
        }
        return variant | {"payoffs": payoffs}

    if kind != "mixed":
        return [(fix_root if kind == "splits" else add_filter)(job) for _ in range(count)]
    base = add_filter(job)
    changes = [
        change_payoffs,
        lambda variant: change_payoffs(variant) | {"tree": variant["tree"] | {"criterion": "payoff"}},
        lambda variant: variant | {"tree": variant["tree"] | {"max_depth": generator.randint(4, 5)}},
        add_filter,
    ]
    return [changes[index % len(changes)](base) for index in range(count)]


class ClusterRunner(NamedTuple):
    program: Path
    cluster: str
    directory: Path

    def run_command(self, *arguments: object) -> bytes:
        return run_command(self.program, *arguments, "--cluster", self.cluster)

    def write_job(self, job: Job, name: str) -> Path:
        path = self.directory / f"{name}.json"
        path.write_text(json.dumps(job))
        return path

    def run_batch(self, jobs: list[Job], name: str, interval_seconds: float = 0) -> Batch:
        def run_job(index: int) -> tuple[float, bytes, dict[str, Any]]:
            time.sleep(index * interval_seconds)
            path = self.write_job(jobs[index], f"{name}-{index}")
            report_path = path.with_suffix(".report.json")
            submission_time = time.monotonic()
            policy = self.run_command("run", path, "--report", report_path, "--timeout", "1h")
            return time.monotonic() - submission_time, policy, json.loads(report_path.read_text())

        start_time = time.monotonic()
        with ThreadPoolExecutor(len(jobs)) as executor:
            latencies, policies, reports = zip(*executor.map(run_job, range(len(jobs))), strict=True)
        return Batch(time.monotonic() - start_time, sorted(latencies), list(policies), list(reports))


def measure_batch(runner: ClusterRunner, arguments: argparse.Namespace, job: Job, seed: int) -> Batch:
    """Print one table row, and return the jobs that ran at once."""
    has_blocks = can_prepare(runner.program)
    # The variants are new, so they can reuse only each other's histograms.
    parameters = {"reuse_histograms": True} if accepts_reuse_parameter(str(runner.program)) else {}
    os.environ["EXACTSPLIT_PARAMETERS"] = json.dumps(parameters)
    digest = job.get("manifest")
    if digest is None:
        digest = runner.run_command("manifest", "freeze", runner.write_job(job, "freeze")).decode().strip()
    manifest = json.loads(runner.run_command("manifest", "export", digest))
    if not arguments.freeze:
        job = {key: value for key, value in job.items() if key != "max_bins"} | {"manifest": digest}
    if not arguments.unprepared:
        # A release without blocks keeps the bins that exceed its memory only in the second search.
        for command in ["prepare"] if has_blocks else ["run", "run"]:
            runner.run_command(command, runner.write_job(job, "prepare"), "--timeout", "1h")
    batches = []
    for name, count, variant_seed in [("alone", 1, 2 * seed), ("together", arguments.jobs, 2 * seed + 1)]:
        if arguments.unprepared and has_blocks:
            runner.run_command("prepared", "drop", "all")
        variants = create_variants(job, manifest, arguments.variants, count, variant_seed)
        batches.append(runner.run_batch(variants, f"{name}-{seed}", arguments.interval))
    alone, together = batches
    leaf_counts = sorted(map(count_leaves, together.policies))
    cells = [
        str(runner.program),
        f"{alone.seconds:.2f}",
        f"{together.seconds:.2f}",
        f"{together.seconds / arguments.jobs:.2f}",
        " / ".join(f"{function(together.latencies):.1f}" for function in (min, statistics.median, max)),
        " / ".join(f"{batch.sum_reports('input_bytes_read') / 1e9:.2f}" for batch in batches),
        f"{together.sum_reports('passes'):.0f}",
        f"{leaf_counts[0]} to {leaf_counts[-1]}",
        together.compute_digest(),
    ]
    print(f"| {' | '.join(cells)} |", flush=True)
    return together


def measure_program(program: Path, arguments: argparse.Namespace, job: Job, seed: int) -> Batch:
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = arguments.output_directory or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        if arguments.cluster:
            return measure_batch(ClusterRunner(program, arguments.cluster, directory), arguments, job, seed)
        options = ["--cache-directory", temporary_directory, *arguments.worker_options.split()]
        with create_runner(program, *options) as runner, runner.start_cluster(arguments.workers) as cluster:
            return measure_batch(ClusterRunner(program, cluster, directory), arguments, job, seed)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", type=Path, help="as `generate` writes it")
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build/release/bin/exactsplit")
    target = parser.add_mutually_exclusive_group()
    target.add_argument("--cluster")
    target.add_argument("--baseline", type=Path)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--worker-options", default="--threads 2 --memory-limit 1GiB")
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--variants", choices=["splits", "filters", "mixed"], default="splits")
    parser.add_argument("--interval", type=float, default=0, help="seconds between two submissions")
    parser.add_argument("--unprepared", action="store_true", help="drop ALL of the workers' blocks before each run")
    parser.add_argument("--freeze", action="store_true", help="the variants cite no manifest")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--output-directory", type=Path, help="keeps the variants and their run reports")
    arguments = parser.parse_args()

    job = read_job(arguments.job)
    print("| Program | One alone, s | All, s | Each, s | Latency: min / median / max ", end="")
    print("| Input GB: alone / all | Passes | Leaves | Digest |\n" + "|---" * 9 + "|")
    seconds = defaultdict(list)
    for seed in range(arguments.seed, arguments.seed + arguments.repeats):
        digests = set()
        for program in filter(None, [arguments.baseline, arguments.program]):
            batch = measure_program(program, arguments, job, seed)
            seconds[program].append(batch.seconds)
            digests.add(batch.compute_digest())
        if len(digests) > 1:
            print(f"the policies differ for seed={seed}", file=sys.stderr)
            return 1
    if arguments.baseline:
        ratio = statistics.median(seconds[arguments.baseline]) / statistics.median(seconds[arguments.program])
        print(f"throughput: {ratio:.2f} times the baseline's")
    return 0


if __name__ == "__main__":
    sys.exit(main())
