"""Times analysts who share a cluster with a nightly job while a worker fails. Needs only the standard library.

Before the timing, each table is frozen and prepared, and three trees are grown on it. Each analyst then sends
--requests requests, with exponential think times. A request picks a table and one of its trees by Zipf's law, and
varies, edits or evaluates that tree. The same --seed gives every program the same requests.

Every result is compared with its digest in --digests. One that is not there yet is compared with a later run of the
request alone, without kept histograms, and is added. --record adds it unchecked, as for a release that reuses nothing.

Without --cluster, it starts workers, kills one after a third of the requests, and restarts it. With --cluster, inject
the failure yourself.

Example:
    python bench/working_day.py a/job.json b/job.json --nightly c/job.json --digests d.json --program OLD --record
    python bench/working_day.py a/job.json b/job.json --nightly c/job.json --digests d.json
"""

import argparse
import hashlib
import json
import math
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TypeVar

from histogram_reuse import Client, Job, change_payoff
from job_runner import JobRunner, can_prepare, count_leaves, create_runner, read_job
from measurement import REPOSITORY, accepts_reuse_parameter, run_command
from shared_scans import create_variants

KIND_WEIGHTS = {"payoffs": 25, "limits": 15, "features": 10, "edit": 20, "filter": 20, "evaluation": 10}
DOWNTIME_SECONDS = 10
Item = TypeVar("Item")


@dataclass
class Tree:
    job: Job
    manifest: Job
    policy_path: Path


@dataclass
class Request:
    name: str  # Identifies it among those of all seeds.
    kind: str
    arguments: Sequence[object]
    think_seconds: float = 0
    seconds: float = 0
    digest: str = ""


def add_filter(job: Job, manifest: Job, seed: int) -> Job:
    return create_variants(job, manifest, "filters", 1, seed)[0]


def grow_trees(client: Client, job: Job) -> list[Tree]:
    """Return the trees of the job, of its default criterion, and of a part of its rows."""
    job = client.cite_manifest(job)
    manifest = json.loads(client.run_client("manifest", "export", job["manifest"]))
    if can_prepare(client.program):
        client.run_client("prepare", client.write_job(job))
    default_tree = {key: value for key, value in job["tree"].items() if key != "criterion"}
    trees = []
    for variant in (job, job | {"tree": default_tree}, add_filter(job, manifest, 0)):
        path = client.write_job(variant)
        trees.append(Tree(variant, manifest, path.with_suffix(".policy")))
        client.run_client("run", path, "--output", trees[-1].policy_path)
    return trees


def select_popular(generator: random.Random, items: Sequence[Item]) -> Item:
    return generator.choices(items, [1 / rank**2 for rank in range(1, len(items) + 1)])[0]


def create_command(client: Client, generator: random.Random, tree: Tree, kind: str) -> list[object]:
    job, policy = tree.job, tree.policy_path.read_bytes()
    if kind == "evaluation":
        rows = generator.choice([job, add_filter(job, tree.manifest, generator.getrandbits(32))])
        return ["evaluate", tree.policy_path, "--job", client.write_job(rows), "--json"]
    if kind == "payoffs":
        job = change_payoff(job, generator.randint(-20, 20))
    elif kind == "limits":
        limits = {"max_depth": generator.randint(4, 6), "min_leaf_rows": generator.choice([1000, 20_000, 100_000])}
        job = job | {"tree": job["tree"] | limits}
    elif kind == "features":
        # The analyst drops a tenth of the features, which often changes the tree near its root.
        kept_names = job.get("categorical", [])
        job = job | {"features": [name for name in job["features"] if name in kept_names or generator.random() < 0.9]}
    elif kind == "edit" and count_leaves(policy) > 2:
        job = client.edit_split(policy, generator.choice)
    else:
        job = add_filter(job, tree.manifest, generator.getrandbits(32))
    return ["run", client.write_job(job)]


def create_schedules(client: Client, arguments: argparse.Namespace) -> list[list[Request]]:
    """Return the requests of each analyst."""
    tables = [grow_trees(client, read_job(path)) for path in arguments.jobs]
    print("leaves:", *([count_leaves(tree.policy_path.read_bytes()) for tree in trees] for trees in tables))

    def create_request(name: str) -> Request:
        generator = random.Random(name)
        tree = select_popular(generator, select_popular(generator, tables))
        (kind,) = generator.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))
        think_seconds = arguments.think_time * generator.expovariate(1)
        return Request(name, kind, create_command(client, generator, tree, kind), think_seconds)

    return [
        [create_request(f"{arguments.seed}/{analyst}/{index}") for index in range(arguments.requests)]
        for analyst in range(arguments.analysts)
    ]


def compute_digest(client: Client, request: Request) -> str:
    output = client.run_client(*request.arguments, "--timeout", "1h")
    if request.kind == "evaluation":  # Later releases add members.
        evaluation = json.loads(output)
        output = json.dumps([evaluation["value"], evaluation["leaves"]], sort_keys=True).encode()
    return hashlib.sha256(output).hexdigest()


def restart_worker(runner: JobRunner) -> None:
    options = ("--directory", runner.directory)
    workers = json.loads(run_command(runner.program, "cluster", "status", *options, "--json"))["workers"]
    os.kill(workers[len(workers) // 2]["pid"], signal.SIGKILL)
    time.sleep(DOWNTIME_SECONDS)
    run_command(runner.program, "cluster", "up", *options, *runner.worker_options)


def run_schedules(client: Client, schedules: list[list[Request]], inject_fault: Callable[[], None]) -> float:
    """Set each request's seconds and digest, and return the seconds until the last one ended."""
    finished_requests = threading.Semaphore(0)

    def run_schedule(requests: list[Request]) -> None:
        try:
            for request in requests:
                time.sleep(request.think_seconds)
                submission_time = time.monotonic()
                request.digest = compute_digest(client, request)
                request.seconds = time.monotonic() - submission_time
                finished_requests.release()
        finally:
            finished_requests.release(sum(not request.digest for request in requests) + 1)

    def wait_and_inject_fault() -> None:
        for _ in range(sum(map(len, schedules)) // 3):
            finished_requests.acquire()
        inject_fault()

    with ThreadPoolExecutor(len(schedules) + 1) as executor:
        fault = executor.submit(wait_and_inject_fault)
        start_time = time.monotonic()
        list(executor.map(run_schedule, schedules))
        seconds = time.monotonic() - start_time
        fault.result()
    return seconds


def print_latencies(name: str, requests: list[Request]) -> None:
    if latencies := sorted(request.seconds for request in requests):
        median, tail = (latencies[math.ceil(fraction * len(latencies)) - 1] for fraction in (0.5, 0.99))
        print(f"| {name} | {len(latencies)} | {median:.2f} | {tail:.2f} |")


def print_summary(requests: list[Request], seconds: float) -> None:
    searches = [request for request in requests if request.kind not in ("evaluation", "nightly")]
    print(f"{3600 * len(searches) / seconds:.0f} searches an hour, in {seconds:.1f} s")
    print("| Requests | Count | p50, s | p99, s |\n|---|---|---|---|")
    print_latencies("all searches", searches)
    for kind in [*KIND_WEIGHTS, "nightly"]:
        print_latencies(kind, [request for request in requests if request.kind == kind])


def set_histogram_reuse(program: Path, is_enabled: bool) -> None:
    parameters = {"reuse_histograms": is_enabled} if accepts_reuse_parameter(str(program)) else {}
    os.environ["EXACTSPLIT_PARAMETERS"] = json.dumps(parameters)


def check_digests(client: Client, requests: list[Request], arguments: argparse.Namespace) -> None:
    path = arguments.digests
    digests = json.loads(path.read_text()) if path and path.exists() else {}
    known_count = sum(request.name in digests for request in requests)
    set_histogram_reuse(client.program, is_enabled=False)
    for request in requests:
        if request.name not in digests:
            digests[request.name] = request.digest if arguments.record else compute_digest(client, request)
    if path:
        path.write_text(json.dumps(digests))
    if names := [f"{request.name} ({request.kind})" for request in requests if request.digest != digests[request.name]]:
        sys.exit(f"the digests of these requests differ: {', '.join(names)}")
    action = "recorded" if arguments.record else "equal to those of runs alone"
    print(f"digests: {known_count} equal to the recorded ones, {len(requests) - known_count} {action}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("jobs", type=Path, nargs="+", help="one for each table, as `generate` writes it; popular first")
    parser.add_argument("--nightly", type=Path, required=True, help="a job on files that the workers have not read")
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build/release/bin/exactsplit")
    parser.add_argument("--cluster", help="of running workers")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--worker-options", default="--threads 2 --memory-limit 1GiB")
    parser.add_argument("--analysts", type=int, default=20)
    parser.add_argument("--requests", type=int, default=10, help="of each analyst")
    parser.add_argument("--think-time", type=float, default=10, help="mean seconds before each request")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--digests", type=Path, help="shared by runs on the same tables")
    parser.add_argument("--record", action="store_true")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(TemporaryDirectory()))
        cluster, runner = arguments.cluster, None
        if not cluster:
            options = ["--cache-directory", str(directory), *arguments.worker_options.split()]
            runner = stack.enter_context(create_runner(arguments.program, *options))
            cluster = stack.enter_context(runner.start_cluster(arguments.workers))
        set_histogram_reuse(arguments.program, is_enabled=True)
        client = Client(arguments.program, cluster, directory, checks_policies=False)
        schedules = create_schedules(client, arguments)
        schedules.append([Request("nightly", "nightly", ["run", client.write_job(read_job(arguments.nightly))])])
        seconds = run_schedules(client, schedules, lambda: restart_worker(runner) if runner else None)
        requests = [request for schedule in schedules for request in schedule]
        print_summary(requests, seconds)
        check_digests(client, requests, arguments)


if __name__ == "__main__":
    main()
