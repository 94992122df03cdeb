"""Each job of a random concurrent mix has the outcome of its run alone, despite faults, evictions and changed files."""

import contextlib
import filecmp
import json
import os
import re
import shutil
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from random import Random

import numpy as np
import pytest
from deployment import Deployment, replace_input
from fault_cluster import FAILURE_TIMEOUT, HANG_TIMEOUT, FaultCluster
from job_mix import CHANGE_COUNT, FIRST_JOB, change_tree, create_submissions, write_revisions
from promise_check.client import Job, RecordingClient, is_final
from promise_check.history import HistoryWriter, get_state
from promise_check.revisions import write_local_file
from test_random_faults import FIRST_SEED, WORKER_COUNT, create_faults

SEED_COUNT = int(os.environ.get("EXACTSPLIT_SEED_COUNT", 2))
BURST_SIZE = 6


class ReferenceRunner:
    """Runs each submission alone on a new worker, which has an empty cache."""

    def __init__(self, deployment, input_directory):
        self.deployment = deployment
        self.input_directory = input_directory
        self.outcomes = {}

    @contextlib.contextmanager
    def start_worker(self):
        cache_directory = self.deployment.directory / "cache"
        worker = self.deployment.start_worker("--pool", uuid.uuid4().hex, "--cache-directory", cache_directory)
        yield worker
        worker.process.kill()
        worker.process.wait()
        shutil.rmtree(cache_directory, ignore_errors=True)

    def run_job(self, job, revision_directory, **members):
        with self.start_worker() as worker:
            return worker.run_job(replace_input(job, paths=[str(revision_directory)]), **members)

    def get_outcome(self, submission, revision_directory):
        """Returns the summary of the outcome, as if the revision's files were in input_directory."""
        text = json.dumps(submission).replace(str(self.input_directory), str(revision_directory))
        if text not in self.outcomes:
            with self.start_worker() as worker:
                status = worker.send_request("POST", "/v1/jobs", text).document
                status = worker.wait_for_outcome(f"/v1/jobs/{status['id']}") if "id" in status else status
            status = json.loads(json.dumps(status).replace(str(revision_directory), str(self.input_directory)))
            self.outcomes[text] = summarize_outcome(status)
        return self.outcomes[text]


def summarize_outcome(status):
    """`status` is final, or the error of a submission. The result of `prepare` depends on the cluster."""
    # Of several files that lack a column, the error names the first one that any worker opens.
    error = re.sub(r'[^/]+(": column "unknown" is missing)', r"\1", status.get("error", ""))
    summary = {"state": status.get("state", "refused"), "error": error}
    if status.get("kind") != "prepare":
        summary["result_digest"] = status.get("result_digest")
    return summary | {key: status.get("details", {}).get(key) for key in ("data_fingerprint", "manifest", "row_count")}


class RevisedInput:
    """A directory that advances through `revisions`. During a change, `first_index` is less than `last_index`."""

    def __init__(self, directory, revisions):
        self.directory = shutil.copytree(revisions[0], directory)
        self.revisions = revisions
        self.first_index = self.last_index = 0
        self.changed_names = []

    def change_file(self):
        self.last_index += 1
        comparison = filecmp.dircmp(*self.revisions[self.first_index : self.last_index + 1])
        changed_names = [
            name
            for name in comparison.common
            if not os.path.samefile(f"{comparison.left}/{name}", f"{comparison.right}/{name}")
        ]
        (name,) = changed_names + comparison.left_only + comparison.right_only
        self.changed_names.append(name)
        source_path = self.revisions[self.last_index] / name
        write_local_file(self.directory / name, source_path if source_path.exists() else None)
        self.first_index += 1


@dataclass
class Run:
    submission: dict
    is_cancelled: bool
    status: dict
    report: dict
    revision_indices: range  # Of the revisions that existed while the job ran.


def run_submission(client, revised_input, submission, seed):
    """Runs `submission` with random settings that must not change its outcome."""

    def lacks_file(response):
        """A job waits for a deleted file, until its user cancels it."""
        names = [name for name in revised_input.changed_names if not (revised_input.directory / name).exists()]
        return get_state(response) == "waiting" and any(
            name in response["document"]["progress"]["detail"] for name in names
        )

    generator = Random(seed)
    settings = {
        "request_id": uuid.uuid4().hex,
        "priority": generator.choice(["high", "normal", "normal", "normal", "low"]),
        "worker_count": generator.choice([0, 2, WORKER_COUNT, WORKER_COUNT, WORKER_COUNT]),
    }
    if submission["kind"] == "train":
        settings["parameters"] = generator.choice(
            [{}, {}, {"speculation": True}, {"row_group_width": 2}, {"speculation": True, "row_group_width": 3}]
        )
    is_cancelled = generator.random() < 0.12
    time.sleep(generator.uniform(0, 0.3))
    first_index = revised_input.first_index
    job = Job(settings["request_id"])
    status = client.retry_request("submit", job, submission | settings)["document"]
    report = {}
    if "id" in status:
        job.job_id = status["id"]
        if is_cancelled:
            time.sleep(generator.expovariate(3))
            client.retry_request("cancel", job)
        response = client.retry_request("wait", job, is_complete=lambda event: is_final(event) or lacks_file(event))
        if lacks_file(response):
            is_cancelled = True
            client.retry_request("cancel", job)
        status = client.wait_for_outcome(job)["document"]
        if status["state"] == "succeeded":
            assert client.retry_request("result", job)["digest"] == status["result_digest"]
            report = client.retry_request("report", job)["document"]
    return Run(submission, is_cancelled, status, report, range(first_index, revised_input.last_index + 1))


def check_run(run, reference, revised_input):
    outcome = summarize_outcome(run.status)
    if run.is_cancelled and outcome["state"] == "cancelled":
        return
    changed_names = [revised_input.changed_names[index] for index in run.revision_indices[:-1]]
    if outcome["state"] == "refused" and any(name in outcome["error"] for name in changed_names):
        return
    expected = []
    for index in run.revision_indices:
        expected.append(reference.get_outcome(run.submission, revised_input.revisions[index]))
        if outcome == expected[-1]:
            assert outcome["state"] in ("succeeded", "refused")
            return
    pytest.fail(f"job_id={run.status.get('id')} has {outcome}, expected one of {expected}: {run.submission['job']}")


def count_reuse(runs, input_bytes):
    counts = Counter(run.status.get("state", "refused") for run in runs)
    for run in filter(lambda run: run.report, runs):
        phase_names = {phase["name"] for phase in run.report["phases"]}
        counts[f"{run.submission['kind']} reused sums"] += run.report["reused_histograms"] > 0
        counts["reused edges"] += "edge lookup" in phase_names and "freeze" not in phase_names
        counts["shared blocks"] += (
            run.report["block_bytes_read"] > 0 and run.report["input_bytes_read"] < input_bytes / 2
        )
        counts["recovered"] += run.report["epochs"] > 1
    return counts


def create_cache_faults(cluster, generator, add_worker):
    def drop_blocks():
        cluster.read_output("prepared", "drop", "all", "--cluster", ",".join(cluster.nodes))

    def corrupt_blocks():
        for path in sorted((cluster.directory / "cache").rglob("*.blocks")):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                for _ in range(3):
                    file.seek(int(generator.random() * os.fstat(file.fileno()).st_size))
                    file.write(generator.randbytes(8))

    actions = {"drop_blocks": drop_blocks, "corrupt_blocks": corrupt_blocks, "add_worker": add_worker}
    return {name: lambda action=action: contextlib.nullcontext(action()) for name, action in actions.items()}


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT))
def test_each_job_of_random_mix_has_outcome_of_its_run_alone(tmp_path, near_tie_case, seed):
    random, generator = np.random.default_rng(seed), Random(seed)
    revisions = write_revisions(random, tmp_path)
    revised_input = RevisedInput(tmp_path / "input", revisions)
    job = FIRST_JOB | {"input": {"paths": [str(revised_input.directory)]}}
    (tmp_path / "reference").mkdir()
    with (
        Deployment(tmp_path / "reference") as deployment,
        FaultCluster(tmp_path) as cluster,
        ThreadPoolExecutor(100) as executor,
    ):
        deployment.thread_count = 2
        reference = ReferenceRunner(deployment, revised_input.directory)
        manifest = reference.run_job(job, revisions[0], kind="freeze")
        policies = [reference.run_job(change_tree(job, max_depth=depth), revisions[0]) for depth in (1, 3)]
        submissions = create_submissions(random, job, manifest.decode().strip(), policies)

        def add_worker():
            return cluster.add_nodes(1, *generator.choice([[], [], ["--disk-limit", "4MiB"], ["--disk-limit", 0]]))[0]

        cluster.memory_limit = ["1GiB", "160MiB", "256MiB"][seed % 3]
        cluster.thread_count = generator.choice([1, 2])
        nodes = [add_worker() for _ in range(WORKER_COUNT)]
        assert nodes[0].worker.run_job(job, kind="freeze") == manifest
        # The cluster's checker expects policies that are known in advance, so these jobs have their own history.
        history = HistoryWriter(tmp_path / "mix.jsonl")
        client = RecordingClient(cluster.client.addresses, cluster.credentials_path, history, HANG_TIMEOUT)
        faults = create_faults(cluster, generator) | create_cache_faults(cluster, generator, add_worker)
        faults["change_file"] = lambda: contextlib.nullcontext(revised_input.change_file())
        faults["none"] = contextlib.nullcontext
        names = [*faults, "none", *["change_file"] * (CHANGE_COUNT - 1)]
        futures = []
        for name in generator.sample(names, len(names)):
            for submission in generator.choices(submissions, k=BURST_SIZE):
                futures.append(executor.submit(run_submission, client, revised_input, submission, generator.random()))
            cluster.submit_job(near_tie_case)  # A small job, whose promises the cluster checks.
            time.sleep(generator.uniform(0.1, 0.7))
            cluster.client.history.append_event("fault", name=name)
            with faults[name]():
                time.sleep(generator.uniform(0, 2 * FAILURE_TIMEOUT if name in ("pause", "kill_some") else 0.3))
            # A later fault can end a hang, but waiting keeps a job from meeting several faults.
            for future in futures[: len(futures) - generator.choice([0, BURST_SIZE, 2 * BURST_SIZE])]:
                future.result()
        # Whatever the faults have left in the caches, each second one of these follows an equal job.
        for submission in [submissions[0], submissions[-1]] * 2:
            futures += [executor.submit(run_submission, client, revised_input, submission, 0) for _ in range(2)]
            futures[-1].result()
        runs = [future.result() for future in futures]
        for run in runs:
            check_run(run, reference, revised_input)
    counts = count_reuse(runs, sum(path.stat().st_size for path in revisions[0].iterdir()))
    print(dict(counts))
    assert counts["succeeded"] > len(runs) / 2
    for name in ("train reused sums", "evaluate reused sums", "reused edges", "shared blocks", "recovered"):
        assert counts[name] > 0, name
