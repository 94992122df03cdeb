"""Times searches that reuse histograms, and compares each policy with that of a search that counts all rows.

The job needs `payoffs`, and a tree with splits below the root. Without --cluster, it starts workers on this machine.

Example:
    python bench/histogram_reuse.py job.json --workers 8 --threads 2 --memory-limit 1GiB
"""

import argparse
import json
import os
import sys
import time
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from job_runner import create_runner, read_job
from measurement import REPOSITORY, accepts_reuse_parameter, run_command

Job = dict[str, Any]
VARIANT_COUNT = 8


@dataclass
class Client:
    program: Path
    cluster: str
    directory: Path
    checks_policies: bool

    def write_job(self, job: Job) -> Path:
        path = self.directory / f"{uuid.uuid4().hex}.json"
        path.write_text(json.dumps(job))
        return path

    def run_client(self, *arguments: object) -> bytes:
        return run_command(self.program, *arguments, "--cluster", self.cluster)

    def cite_manifest(self, job: Job) -> Job:
        digest = job.get("manifest") or self.run_client("manifest", "freeze", self.write_job(job)).decode().strip()
        return {key: value for key, value in job.items() if key != "max_bins"} | {"manifest": digest}

    def run_search(self, job: Job) -> tuple[bytes, dict[str, Any]]:
        """Return the policy and the run report."""
        path = self.write_job(job)
        report_path = path.with_suffix(".report")
        return self.run_client("run", path, "--report", report_path), json.loads(report_path.read_text())

    def time_searches(self, jobs: list[Job], reuses_histograms: bool) -> tuple[float, list[tuple[bytes, Any]]]:
        parameters = json.loads(os.environ.get("EXACTSPLIT_PARAMETERS", "{}"))
        os.environ["EXACTSPLIT_PARAMETERS"] = json.dumps(parameters | {"reuse_histograms": reuses_histograms})
        start_time = time.monotonic()
        with ThreadPoolExecutor(len(jobs)) as executor:
            results = list(executor.map(self.run_search, jobs))
        return time.monotonic() - start_time, results

    def measure_searches(self, name: str, *jobs: Job) -> bytes:
        """Run `jobs` at once, print a row of the table, and return the first policy."""
        seconds, results = self.time_searches(list(jobs), reuses_histograms=True)
        counted_text = ""
        if self.checks_policies:
            counted_seconds, expected = self.time_searches(list(jobs), reuses_histograms=False)
            if [policy for policy, _ in results] != [policy for policy, _ in expected]:
                raise SystemExit(f"{name}: a policy differs from that of a search without reuse")
            counted_text = f"{counted_seconds:.2f}"
        totals = {
            key: sum(report.get(key, 0) for _, report in results)
            for key in ("histograms", "reused_histograms", "input_bytes_read", "block_bytes_read")
        }
        phases = ", ".join(f"{phase['name']} {phase['seconds']:.2f}" for phase in results[0][1]["phases"])
        print(
            f"| {name} | {seconds:.2f} | {counted_text} | {totals['reused_histograms']} of {totals['histograms']} | "
            f"{totals['input_bytes_read'] / 1e6:.0f} | {totals['block_bytes_read'] / 1e6:.0f} | {phases} |",
            flush=True,
        )
        return results[0][0]

    def edit_split(self, policy: bytes, select_child: Callable[[list[int]], int] = max) -> Job:
        """Return the job of `policy` in which a node at depth 3 or above gets the rule of its child."""
        splits = {node["id"]: node["split"] for node in json.loads(policy)["nodes"]}
        child_id = select_child([node_id for node_id in range(2, 32) if splits.get(node_id)])
        policy_path, job_path = self.directory / "policy.json", self.directory / f"{uuid.uuid4().hex}.json"
        policy_path.write_bytes(policy)
        self.run_client("init", "--from", policy_path, "--regrow", child_id // 2, "--output", job_path)
        job: Job = json.loads(job_path.read_text())
        rule = {key: value for key, value in splits[child_id].items() if key not in ("gain", "criterion")}
        job["tree"]["fixed_splits"].append({"node": child_id // 2} | rule)
        return job


def select_new_rows(job: Job) -> Job:
    """Add a condition that all rows pass, so that no earlier search has histograms of the job."""
    condition = {"column": job["treatment"]["column"], "op": "!=", "value": f"x{uuid.uuid4().hex}"}
    return job | {"input": job["input"] | {"filter": [*job["input"].get("filter", []), condition]}}


def change_payoff(job: Job, amount: int) -> Job:
    name, payoff = list(job["payoffs"].items())[-1]
    return job | {"payoffs": job["payoffs"] | {name: payoff | {"positive": payoff["positive"] + amount}}}


def measure_sequence(client: Client, base_job: Job) -> None:
    job = select_new_rows(base_job)
    policy = client.measure_searches("First", job)
    client.measure_searches("Another payoff", change_payoff(job, 1))
    client.measure_searches("One level less", job | {"tree": job["tree"] | {"max_depth": job["tree"]["max_depth"] - 1}})
    client.measure_searches("One split edited", client.edit_split(policy))
    job = select_new_rows(base_job)
    client.measure_searches(f"{VARIANT_COUNT} payoffs at once", *(change_payoff(job, n) for n in range(VARIANT_COUNT)))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", type=Path)
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build/release/bin/exactsplit")
    parser.add_argument("--cluster", help="of running workers")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--threads", default="2")
    parser.add_argument("--memory-limit", default="1GiB")
    parser.add_argument("--criterion", help="replaces the job's")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--skip-checks", action="store_true", help="omits the searches without reuse")
    parser.add_argument("--skip-preparation", action="store_true", help="as for generated rows, or prepared ones")
    arguments = parser.parse_args()
    job = read_job(arguments.job)
    if arguments.criterion:
        job["tree"]["criterion"] = arguments.criterion
    accepts_reuse_parameter(str(arguments.program))  # Its probe must not be timed.
    with ExitStack() as stack:
        cluster = arguments.cluster
        if not cluster:
            options = ("--threads", arguments.threads, "--memory-limit", arguments.memory_limit)
            runner = stack.enter_context(create_runner(arguments.program, *options))
            cluster = stack.enter_context(runner.start_cluster(arguments.workers))
        directory = Path(stack.enter_context(TemporaryDirectory()))
        client = Client(arguments.program, cluster, directory, checks_policies=not arguments.skip_checks)
        job = client.cite_manifest(job)
        if not arguments.skip_preparation:
            client.run_client("prepare", client.write_job(job))
        print("| Search | Seconds | Without reuse | Histograms reused | Input MB | Block MB | Phases |")
        print("|---" * 7 + "|")
        for _ in range(arguments.repeats):
            measure_sequence(client, job)
    return 0


if __name__ == "__main__":
    sys.exit(main())
