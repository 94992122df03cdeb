"""Row groups on worker-local files, where a holder can read only its own rows."""

import json
import shutil

import pytest
from deployment import Deployment
from support.jobs import generate_job

WORKER_COUNT = 4
ROW_COUNT = WORKER_COUNT * 150_000
FEATURE_COUNT = 40
VARIANTS = {
    "guess": {},
    "deep_tree": {"tree": {"max_depth": 10, "min_leaf_rows": 200, "criterion": "euclidean", "min_z_score": 0}},
    "filter": {"input": {"filter": [{"column": "risk_score", "op": ">", "value": 600}]}},
    "strata": {"treatment": {"strata": "f0011"}, "tree": {"max_depth": 3}},
    "first_fingerprint": {"fingerprint_version": 1},
    "no_tree": {"tree": None},
}


@pytest.fixture(scope="module")
def job_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    return generate_job(directory, ROW_COUNT, FEATURE_COUNT, "--files", WORKER_COUNT, "--model", "realistic")


@pytest.fixture
def start_workers(tmp_path, job_path):
    directories = [tmp_path / f"worker{index}" for index in range(WORKER_COUNT)]
    for directory, path in zip(directories, sorted(job_path.parent.glob("data/*.parquet")), strict=True):
        (directory / "data").mkdir(parents=True)
        shutil.copy(path, directory / "data")
    with Deployment(tmp_path) as deployment:
        yield lambda *options: [
            deployment.start_worker("--data-directory", directory, "--cache-directory", directory, *options)
            for directory in directories
        ]


@pytest.fixture
def workers(start_workers):
    return start_workers()


def restart_without_thefts(workers, start_workers):
    """With a requested width, a thief fetches blocks that their holder has, which would count as missing ones.

    The lag from which it steals is a fraction of the failure timeout, and by default within a busy machine's delays.
    """
    assert [worker.stop_process() for worker in workers] == [0] * WORKER_COUNT
    return start_workers("--failure-timeout", "120s")


def run_job(worker, job, row_group_width, kind="train", **parameters):
    """Returns the result, the outcome's details and the report."""
    parameters["row_group_width"] = row_group_width
    path = worker.submit_job(job, kind=kind, parameters=parameters, worker_count=WORKER_COUNT)
    result = worker.wait_for_result(path)
    report = worker.request_document(path + "/report")
    assert report["epochs"] == 1, report["plans"]
    return result, worker.request_document(path)["details"], report


def create_local_job(worker, job_path, changes):
    job = json.loads(job_path.read_text()) | {"max_bins": 64}
    job["input"]["paths"] = ["local://data"]
    for key, value in changes.items():
        job[key] = job[key] | value if isinstance(value, dict) else value
    job = {key: value for key, value in job.items() if value is not None}
    job["input"]["inventory"] = worker.request_document("/v1/inventories", {"job": job})["digest"]
    return job


def cite_manifest(job, details):
    return {key: value for key, value in job.items() if key != "max_bins"} | {"manifest": details["manifest"]}


@pytest.mark.parametrize("variant", VARIANTS)
def test_row_groups_return_the_result_of_placement_by_rows(workers, job_path, variant):
    job = create_local_job(workers[0], job_path, VARIANTS[variant])
    policy, details, _ = run_job(workers[0], job, WORKER_COUNT, speculation=True)
    for row_group_width, speculation in [(2, False), (1, False)]:
        other_policy, other_details, _ = run_job(workers[0], job, row_group_width, speculation=speculation)
        assert other_policy == policy
        assert other_details["data_fingerprint"] == details["data_fingerprint"]


def test_fixed_splits_are_routed_in_row_groups(workers, job_path):
    job = create_local_job(workers[0], job_path, {"tree": {"max_depth": 4}})
    policy, details, _ = run_job(workers[0], job, 1)
    rule_keys = ("feature", "threshold", "category", "missing")
    job["tree"]["fixed_splits"] = [
        {"node": node["id"]} | {key: node["split"][key] for key in rule_keys if key in node["split"]}
        for node in json.loads(policy)["nodes"]
        if node["id"] < 4 and node["split"]
    ]
    job = cite_manifest(job, details)
    assert run_job(workers[0], job, WORKER_COUNT)[0] == run_job(workers[0], job, 1)[0]


@pytest.mark.parametrize("variant", ["guess", "strata"])
def test_prepare_moves_blocks_and_stores_the_sums_that_spare_a_search_the_anchors(start_workers, job_path, variant):
    workers = start_workers()
    job = create_local_job(workers[0], job_path, VARIANTS[variant])
    _, details, report = run_job(workers[0], job, WORKER_COUNT, kind="prepare")
    assert report["block_bytes_sent"] > ROW_COUNT * FEATURE_COUNT / 4
    workers = restart_without_thefts(workers, start_workers)
    job = cite_manifest(job, details) | {"tree": {"max_depth": 1}}
    policy, details, report = run_job(workers[0], job, WORKER_COUNT)
    assert report["block_bytes_sent"] == 0
    assert report["bytes_sent"] < 2 * ROW_COUNT  # Anchors take 2 bytes for each row and holder.
    other_policy, other_details, _ = run_job(workers[0], job, 1)
    assert (other_policy, other_details["data_fingerprint"]) == (policy, details["data_fingerprint"])


def test_stored_anchors_serve_other_labels_filters_and_strata(start_workers, job_path):
    workers = start_workers()
    job = create_local_job(workers[0], job_path, {"tree": {"max_depth": 1}})
    job = cite_manifest(job, run_job(workers[0], job, 1)[1])
    filtered_job = job | {"input": job["input"] | VARIANTS["filter"]["input"]}
    run_job(workers[0], filtered_job, WORKER_COUNT, kind="prepare")
    workers = restart_without_thefts(workers, start_workers)
    other_filter = [{"column": "risk_score", "op": "<", "value": 700}]
    for other_job, lacks_anchors in [
        (filtered_job | {"label": job["label"] | {"positive": 0, "negative": 1}}, False),
        (job | {"input": job["input"] | {"filter": other_filter}}, True),
        (job, False),
        (job | {"treatment": job["treatment"] | VARIANTS["strata"]["treatment"]}, False),
    ]:
        policy, details, report = run_job(workers[0], other_job, WORKER_COUNT)
        assert (report["bytes_sent"] > 2 * ROW_COUNT * (WORKER_COUNT - 1)) == lacks_anchors
        other_policy, other_details, _ = run_job(workers[0], other_job, 1, reuse_histograms=False)
        assert (other_policy, other_details["data_fingerprint"]) == (policy, details["data_fingerprint"])
