"""A job that restarts, is requeued or needs a replacement member waits neither for later jobs nor for a timeout."""

import threading

import numpy as np
import pyarrow as pa
import pytest
from deployment import Deployment, replace_input
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET, REQUESTS_PER_READ
from support.jobs import create_job, create_table
from support.program import wait_until
from test_state_growth import create_file_job, create_wide_categorical_job, start_long_job


@pytest.fixture
def proxy(tmp_path):
    with run_fault_proxy(tmp_path) as proxy:
        yield proxy


@pytest.fixture
def deployment(tmp_path, proxy):
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        deployment.thread_count = 2
        deployment.memory_limit = "512MiB"
        yield deployment


def pin_s3_input(worker, job):
    job = replace_input(job, paths=[f"s3://{BUCKET}/input"])
    return replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])


def upload_categorical_job(proxy, deployment, worker, large_column_count):
    job = create_wide_categorical_job(deployment, large_column_count)
    proxy.put_object("input/a.parquet", (deployment.directory / "rows.parquet").read_bytes())
    return pin_s3_input(worker, job)


def submit_queued_long_job(deployment, worker):
    job = deployment.generate_job("--job-only", "--treatments", 8, row_count=2 * 10**10, feature_count=3000)
    job["tree"]["max_depth"] = 10
    job_path = worker.submit_job(job)
    wait_until(lambda: worker.request_document(job_path)["state"] == "queued")
    return job_path


def count_plans(deployment, job_path):
    return len(list((deployment.store / job_path.removeprefix("/v1/") / "plans").glob("[0-9]*")))


def block_requests(proxy):
    """Returns an event. The proxy forwards later requests only once it is set."""
    release_event = threading.Event()

    def forward_after_release(handler):
        release_event.wait(120)
        handler.forward_request()

    proxy.serve_request = forward_after_release
    return release_event


def test_small_job_passes_blocked_categorical_job(proxy, deployment):
    worker = deployment.start_worker()
    job = upload_categorical_job(proxy, deployment, worker, 0)
    job["categorical"] = job["categorical"][:40]
    long_job_path = start_long_job(deployment, worker, 2000, 10)
    release_event = block_requests(proxy)
    worker.wait_for_worker_count(worker.submit_job(job), 1)
    worker.request_document(long_job_path + "/cancel", b"")
    later_job_path = worker.submit_job(deployment.generate_job("--job-only"))
    state = worker.request_document(later_job_path + "?wait_ms=8000")["state"]
    release_event.set()
    assert state == "succeeded"


@pytest.mark.parametrize("is_requeued_before_cancellation", [True, False])
def test_requeued_job_precedes_later_long_job(proxy, deployment, is_requeued_before_cancellation):
    with deployment.start_checked_worker(512) as worker:
        job = upload_categorical_job(proxy, deployment, worker, 14)
        long_job_path = start_long_job(deployment, worker, 3000, 10)
        release_event = block_requests(proxy)
        job_path = worker.submit_job(job)
        worker.wait_for_worker_count(job_path, 1)
        later_job_path = submit_queued_long_job(deployment, worker)
        if is_requeued_before_cancellation:
            release_event.set()
            wait_until(lambda: worker.request_document(job_path)["state"] == "queued")
        worker.request_document(long_job_path + "/cancel", b"")
        if not is_requeued_before_cancellation:
            worker.request_document(later_job_path + "?wait_ms=8000")  # Gives it the time to take the memory.
            release_event.set()
        worker.wait_for_result(job_path)  # The later job never ends.
        # It may have passed the earlier job, but must never have suspended it.
        suspended_ids = {
            record["job_id"] for record in worker.read_log_records() if "needs its memory" in record["message"]
        }
        assert suspended_ids <= {later_job_path.rpartition("/")[2]}
        worker.wait_for_worker_count(later_job_path, 1)
        worker.request_document(later_job_path + "/cancel", b"")


@pytest.mark.parametrize("worker_count", [1, 3])
def test_restarted_job_precedes_later_long_job(proxy, deployment, worker_count):
    worker, *_ = [deployment.start_worker("--failure-timeout", "30s") for _ in range(worker_count)]
    job = create_file_job("unused", [f"x{index}" for index in range(2000)])  # Its bin edges leave no room.
    # The label has undeclared values.
    proxy.put_table("input/a.parquet", pa.table(dict.fromkeys([*job["features"], "y"], np.arange(5000) % 4)))
    job = pin_s3_input(worker, job)
    first_run_event, second_run_event = threading.Event(), threading.Event()

    def forward_after_release(handler):
        first_run_event.wait(120)
        if count_plans(deployment, job_path) > 1:
            second_run_event.wait(120)
        handler.forward_request()

    proxy.serve_request = forward_after_release
    job_path = worker.submit_job(job, worker_count=worker_count)
    worker.wait_for_worker_count(job_path, worker_count)
    later_job_path = submit_queued_long_job(deployment, worker)
    # Its second poll enters the queue within 1/32 of the failure timeout.
    assert worker.request_document(later_job_path + "?wait_ms=1500")["state"] == "queued"
    first_run_event.set()
    wait_until(lambda: count_plans(deployment, job_path) >= 3 or count_plans(deployment, later_job_path) > 0)
    later_plan_count = count_plans(deployment, later_job_path)
    second_run_event.set()
    assert later_plan_count == 0
    assert worker.wait_for_outcome(job_path)["state"] == "refused"
    worker.wait_for_worker_count(later_job_path, worker_count)


def test_restarted_job_succeeds_without_a_failure_timeout(proxy, deployment):
    corruptions = iter([True] * REQUESTS_PER_READ)

    def corrupt_first_match(handler):
        response = handler.fetch_response()
        if b'"control"' in response and next(corruptions, False):
            response = response.replace(b'"control"', b'"contrOl"')
        handler.wfile.write(response)

    worker, *_ = [deployment.start_worker("--failure-timeout", "600s") for _ in range(3)]
    proxy.put_table("input/a.csv", create_table())
    proxy.serve_request = corrupt_first_match
    job_path = worker.submit_job(create_job(input={"paths": [f"s3://{BUCKET}/input"]}), worker_count=3)
    worker.wait_for_result(job_path)
    assert worker.request_document(job_path + "/report")["epochs"] >= 3


def test_categorical_job_beside_long_job_replaces_member_that_cannot_read(proxy, deployment):
    for region in ["us-east-1", "us-east-2"]:  # The region in a request's signature identifies the worker.
        deployment.environment["AWS_REGION"] = region
        worker = deployment.start_worker()
    job = upload_categorical_job(proxy, deployment, worker, 0)
    long_job_path = start_long_job(deployment, worker, 2000, 10, worker_count=2)
    regions = []

    def deny_first_reader(handler):
        regions.append(region := handler.headers["Authorization"].split("/")[2])
        if region == regions[0]:
            handler.deny_request()
        else:
            handler.forward_request()

    proxy.serve_request = deny_first_reader
    worker.run_job(job, worker_count=1)
    assert worker.request_document(long_job_path)["state"] == "running"
