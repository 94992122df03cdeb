"""A job has the outcome that a new worker gives it, whichever similar jobs its workers have run before.

A cache keeps the first entry of each key. So one sequence on the same workers compares every two of its jobs, and its
repetition covers the other order. EXACTSPLIT_SEED_COUNT adds further pairs of variations, until all have run.
"""

import itertools
import json
import os
import re
import shutil
from typing import NamedTuple

import neighbor_jobs
import numpy as np
import pytest
from deployment import Deployment
from neighbor_jobs import NEW_DIGEST, ROW_COUNT, VARIATIONS, apply_patch
from support.program import REPOSITORY

WORKER_COUNT = 3
PAIR_COUNT = 40
SINGLES = [patches for variations in VARIATIONS.values() for patches in variations]
CASES = [("parquet", True), ("parquet", False), ("csv", True), ("delta", False), ("sorted", True), ("shared", True)]
# `verify` copies these from a bundle. They change only the inventory, whose entries identify the rows.
REPLAY_KEYS = {"input.csv.pinned_layouts", "input.name_mapping"}


class Case(NamedTuple):
    request: dict
    outcome: dict  # On a new worker.
    is_pair: bool


def run_request(worker, request):
    """Returns what no cache may change. Of several invalid cells, a refusal may name any."""
    response = worker.send_request("POST", "/v1/jobs", request)
    job_path = f"/v1/jobs/{response.document.get('id')}"
    status = worker.wait_for_outcome(job_path) if response.status < 400 else response.document | {"state": "invalid"}
    if status["state"] == "succeeded":
        result = worker.send_request("GET", job_path + "/result").body
        return {"state": "succeeded", "result": result, "details": status["details"]}
    return {"state": status["state"], "error": re.sub(r'file "[^"]*"|(row_index|worker)=\S+', "", status["error"])}


class Runner:
    """Creates the jobs of one input, and runs each on a worker that has run no other."""

    def __init__(self, deployment, layout, cites_manifest, random):
        self.deployment = deployment
        directory = deployment.directory / "data"
        self.row_count = neighbor_jobs.write_input(directory, layout, random)
        self.base_job = neighbor_jobs.create_base_job(directory, layout)
        self.base_patch = {"manifest": NEW_DIGEST} if cites_manifest else {}
        self.manifests = {}
        self.inventory = None

    def run_on_new_worker(self, request):
        directory = self.deployment.directory / "new"
        directory.mkdir()
        pool = f"new{self.deployment.worker_count}"
        worker = self.deployment.start_worker("--pool", pool, "--cache-directory", directory)
        if self.inventory is None:
            self.inventory = worker.request_document("/v1/inventories", {"job": self.base_job})["digest"]
        outcome = run_request(worker, request)
        worker.stop_process()
        worker.process.stdout.close()
        shutil.rmtree(directory)
        assert outcome["state"] != "failed", (request, outcome)
        return outcome

    def get_manifest(self, job):
        """Neighbors share a manifest unless a column has another kind, so that they also share the keys of blocks."""
        categorical = tuple(sorted({*job["categorical"], "rate"}))
        if categorical not in self.manifests:
            patch = {"features": neighbor_jobs.add_names(*neighbor_jobs.SCORES), "categorical": list(categorical)}
            outcome = self.run_on_new_worker({"kind": "freeze", "job": apply_patch(self.base_job, patch)})
            self.manifests[categorical] = outcome["result"].decode().strip()
        return self.manifests[categorical]

    def create_job(self, patches):
        job = self.base_job
        for patch in [self.base_patch, *patches]:
            job = apply_patch(job, patch)
        if "manifest" in job:
            job = apply_patch(job, {"manifest": None if "max_bins" in job else self.get_manifest(job)})
        if job["input"].get("inventory") == NEW_DIGEST:
            job = apply_patch(job, {"input": {"inventory": self.inventory}})
        if job["input"].get("expected_row_count") == ROW_COUNT:
            job = apply_patch(job, {"input": {"expected_row_count": self.row_count}})
        return job


def create_analysis_request(job, policy, other_policy, random):
    """Returns an evaluation or a comparison, on the job's training rows or its holdout."""
    conditions = job["input"].get("filter", [])
    if random.random() < 0.7:
        conditions = [neighbor_jobs.HOLDOUT_CONDITION if item["column"] == "holdout" else item for item in conditions]
    job_input = apply_patch(job["input"], {"filter": conditions or None, "replay": None})
    parameters = [
        {"policy": policy, "curves": True},
        {"policy": policy, "old_policy": other_policy, "value": True},
        {"policy": other_policy, "old_policy": policy, "value": True},
        {"policy": policy, "old_policy": other_policy},
    ][random.choice(4, p=[0.4, 0.25, 0.25, 0.1])]
    if random.random() < 0.8 and len(parameters) + ("curves" in parameters) > 2:
        parameters["excluded_columns"] = ["profit", "defaulted"]
    analysis_job = {"input": job_input, "label": {"column": "accepted"}}
    return {"kind": "diff" if "old_policy" in parameters else "evaluate", "job": analysis_job, "parameters": parameters}


def list_expected_outcomes(runner, pairs, random):
    """Returns a Case for the base job, its neighbors, `pairs`, and analyses of half of their policies."""
    cases = []
    base_policy = None
    for patches in [[], *SINGLES, *pairs]:
        request = {"kind": "train", "job": runner.create_job(patches)}
        outcome = runner.run_on_new_worker(request)
        cases.append(Case(request, outcome, is_pair=patches in pairs))
        if outcome["state"] != "succeeded":
            assert base_policy, outcome
            continue
        policy = json.loads(outcome["result"])
        base_policy = base_policy or policy
        if random.random() < 0.5:
            request = create_analysis_request(request["job"], policy, base_policy, random)
            cases.append(Case(request, runner.run_on_new_worker(request), is_pair=patches in pairs))
    return cases


def list_differences(worker, cases, random, prepares):
    differences = []
    for request, expected, is_pair in cases:
        worker_count = int(random.choice([1, WORKER_COUNT]))
        request = request | {"worker_count": worker_count}
        if request["kind"] == "train":
            parameters = {"row_group_width": int(random.choice([1, worker_count]))}
            if prepares and random.random() < 0.5:
                run_request(worker, request | {"kind": "prepare", "parameters": parameters})
            request["parameters"] = parameters | ({"speculation": True} if random.random() < 0.2 else {})
        actual = run_request(worker, request)
        # A job with several errors may name any of them.
        may_name_other_error = (is_pair or worker_count > 1) and actual["state"] == expected["state"] == "refused"
        if actual != expected and not may_name_other_error:
            differences.append(f"{request['kind']} {request['job']}:\n{actual!s:.400}\nexpected {expected!s:.400}")
    return differences


@pytest.mark.parametrize("seed", range(int(os.environ.get("EXACTSPLIT_SEED_COUNT", 1))))
@pytest.mark.parametrize(("layout", "cites_manifest"), CASES)
def test_job_has_outcome_of_new_worker_after_its_neighbors_and_after_restart(tmp_path, layout, cites_manifest, seed):
    slice_index = seed * len(CASES) + CASES.index((layout, cites_manifest))
    pairs = [first + second for first, second in itertools.combinations(SINGLES, 2)]
    pair_indices = np.random.default_rng(0).permutation(len(pairs))[slice_index * PAIR_COUNT :][:PAIR_COUNT]
    random = np.random.default_rng(slice_index)
    with Deployment(tmp_path) as deployment:
        runner = Runner(deployment, layout, cites_manifest, random)
        cases = list_expected_outcomes(runner, [pairs[index] for index in pair_indices], random)
        for kind in ("train", "evaluate", "diff"):
            states = [outcome["state"] for request, outcome, _ in cases if request["kind"] == kind]
            assert states.count("succeeded") > len(states) / 2, kind

        def start_workers():
            directories = [tmp_path / f"cache{index}" for index in range(WORKER_COUNT)]
            for directory in directories:
                directory.mkdir(exist_ok=True)
            return [deployment.start_worker("--cache-directory", directory) for directory in directories]

        workers = start_workers()
        differences = list_differences(workers[0], cases, random, prepares=True)
        differences += list_differences(workers[0], cases[::-1], random, prepares=False)
        for worker in workers:
            worker.stop_process()
        shuffled_cases = [cases[index] for index in random.permutation(len(cases))]
        differences += list_differences(start_workers()[0], shuffled_cases, random, prepares=False)
    assert not differences, "\n\n".join(differences)


def find_unvaried_keys(keys):
    parents = {key[: match.start()] for key in VARIATIONS for match in re.finditer(r"\.|\[", key)}
    return set(keys) - VARIATIONS.keys() - parents - REPLAY_KEYS


def test_each_key_of_the_specification_is_varied():
    section = (REPOSITORY / "docs/specification.md").read_text().split("## Job file")[1].split("\n## ")[0]
    keys = []
    for cell in re.findall(r"^\| (`.*?) \|", section, re.MULTILINE):
        names = re.findall(r"`(.*?)`", cell)
        # A row of the cutoffs' keys names the array only once.
        prefix = "cutoffs[]." if names[0].startswith("cutoffs[].") else ""
        keys += [prefix + name.removeprefix(prefix) for name in names]
    assert {"format", "input.filter", "cutoffs[].max_positive_rate"} < set(keys)
    assert not find_unvaried_keys(keys)


def test_each_key_of_the_parser_is_varied(tmp_path):
    """The refusal of an unknown key lists the known ones."""
    job = neighbor_jobs.create_base_job(tmp_path, "parquet")
    keys = []
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        for path in {key.rpartition(".")[0] for key in VARIATIONS}:
            patch = {"unknown": 1}
            for name in reversed(path.split(".") if path else []):
                patch = {"cutoffs": [patch]} if name == "cutoffs[]" else {name: patch}
            context = neighbor_jobs.OUTCOME if path == "outcome" else {}
            error = run_request(worker, {"job": apply_patch(apply_patch(job, context), patch)})["error"]
            keys += [f"{path}.{name}".lstrip(".") for name in json.loads(error.split("expected one of")[1])]
    assert "input.csv.encoding" in keys
    assert not find_unvaried_keys(keys)
