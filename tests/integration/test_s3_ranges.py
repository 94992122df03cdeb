"""A first search on many S3 objects reads adjacent columns in one request."""

import json

import numpy as np
import pytest
from deployment import Deployment
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.jobs import create_job, create_table

FEATURES = [f"f{index:02}" for index in range(64)]
DIRECTORY_COUNT = 8  # Each has enough rows for a stripe of its own.
FILES_PER_DIRECTORY = 8
FILE_COUNT = DIRECTORY_COUNT * FILES_PER_DIRECTORY
ROWS_PER_FILE = 4200


@pytest.fixture(scope="module")
def proxy(tmp_path_factory):
    with run_fault_proxy(tmp_path_factory.mktemp("s3"), uses_tls=True) as proxy:
        random = np.random.default_rng(0)
        for index in range(FILE_COUNT):
            columns = {name: random.random(ROWS_PER_FILE, np.float32) for name in FEATURES}
            key = f"input/{index // FILES_PER_DIRECTORY}/{index:02}.parquet"
            proxy.put_table(key, create_table(ROWS_PER_FILE, index, **columns))
        yield proxy


def freeze_job(deployment, **input_members):
    """Returns a job that cites a manifest, and its policy. Leaves no worker and no blocks."""
    job = create_job(input={"paths": [f"s3://{BUCKET}/input"]} | input_members, features=["x", "channel", *FEATURES])
    worker = deployment.start_worker("--disk-limit", "0")
    policy = worker.run_job(job | {"max_bins": 64})
    worker.stop_process()
    return job | {"manifest": json.loads(policy)["manifest"]}, policy


def run_search(deployment, job, worker_count, *options, width=1):
    """Returns the policy and the report of a search on new workers."""
    deployment.memory_limit = "128MiB"
    deployment.thread_count = 2
    options = ("--cache-directory", deployment.directory, *options)
    workers = [deployment.start_worker(*options) for _ in range(worker_count)]
    job_path = workers[0].submit_job(job, worker_count=worker_count, parameters={"row_group_width": width})
    policy = workers[0].wait_for_result(job_path)
    report = workers[0].request_document(job_path + "/report")
    for worker in workers:
        worker.stop_process()
    return policy, report


@pytest.mark.parametrize(("worker_count", "width"), [(1, 1), (2, 1), (2, 2)])
def test_blocks_on_disk_save_requests(tmp_path, proxy, worker_count, width):
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        job, expected_policy = freeze_job(deployment)
        policy, report = run_search(deployment, job, worker_count, width=width)
    assert policy == expected_policy
    assert report["input_request_count"] < 10 * width * FILE_COUNT


@pytest.mark.parametrize("disk_limit", ["0", "4MiB"])
def test_search_without_room_for_blocks_has_equal_result(tmp_path, proxy, disk_limit):
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        job, expected_policy = freeze_job(deployment, filter=[{"column": "f00", "op": "<", "value": 0.7}])
        assert run_search(deployment, job, 1, "--disk-limit", disk_limit)[0] == expected_policy


def test_second_holders_build_their_blocks(tmp_path, proxy):
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        job, expected_policy = freeze_job(deployment)
        workers = [deployment.start_worker("--cache-directory", tmp_path) for _ in range(2)]
        parameters = {"row_group_width": 2, "second_copy_percent": 50}
        job_path = workers[0].submit_job(job, kind="prepare", worker_count=2, parameters=parameters)
        size_bytes = json.loads(workers[0].wait_for_result(job_path))["size_bytes"]
        report = workers[0].request_document(job_path + "/report")
        assert report["block_bytes_sent"] == 0
        assert 1.25 < report["block_bytes_written"] / size_bytes < 1.6
        assert workers[0].run_job(job, worker_count=2) == expected_policy
