"""One worker at a time takes a job's inventory, however long that needs."""

import threading

import pytest
from deployment import Deployment
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.jobs import create_job, create_table
from support.program import wait_until

JOB = create_job(input={"paths": [f"s3://{BUCKET}/input"]})
FILE_COUNT = 100
# The inventory's consecutive requests outlast the 8 scans after which rank 0 or 1 considers a plan overdue.
REQUEST_SECONDS = 4


class SlowInput:
    """Delays each request until `is_fast` is set. An attempt lists the input before and after it reads the files."""

    def __init__(self, proxy):
        self.requests = []
        self.is_fast = threading.Event()
        proxy.serve_request = self.serve_request

    def serve_request(self, handler):
        self.requests.append((handler.operation, handler.key))
        self.is_fast.wait(REQUEST_SECONDS)
        handler.forward_request()

    def count_listings(self):
        return self.requests.count(("LIST", "input/"))


@pytest.fixture
def proxy(tmp_path):
    with run_fault_proxy(tmp_path, uses_tls=True) as proxy:
        for index in range(FILE_COUNT):
            proxy.put_table(f"input/{index:03}.parquet", create_table(20, index))
        yield proxy


@pytest.fixture
def workers(tmp_path, proxy):
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        workers = [deployment.start_worker() for _ in range(4)]
        for worker in workers:
            wait_until(lambda w=worker: len(w.request_document("/v1/workers?max_age_ms=0")["workers"]) == len(workers))
        yield workers


def is_pinned(worker, job_path):
    return any((worker.log_path.parent / "store" / job_path.removeprefix("/v1/")).glob("*/pin"))


def finish_job(slow_input, workers, job_path):
    """Asserts that the status of each of `workers` advances during the inventory, and that the job succeeds."""
    activity_counts = {worker.address: set() for worker in workers}

    def record_progress():
        for worker in workers:
            progress = worker.request_document(job_path + "?wait_ms=100").get("progress", {})
            activity_counts[worker.address].add(progress.get("activity_count", 0))
        return is_pinned(workers[0], job_path)

    wait_until(record_progress)
    slow_input.is_fast.set()
    assert all(len(counts) > 2 for counts in activity_counts.values()), activity_counts
    assert workers[0].wait_for_outcome(job_path)["details"]["row_count"] == 20 * FILE_COUNT


@pytest.mark.parametrize("repeats_submission", [False, True])
def test_advancing_inventory_is_not_repeated(proxy, workers, repeats_submission):
    slow_input = SlowInput(proxy)
    for worker in workers if repeats_submission else workers[:1]:
        job_path = worker.submit_job(JOB, request_id="nightly")
    finish_job(slow_input, workers, job_path)
    assert slow_input.count_listings() == 2, slow_input.requests
    assert not any(operation == "HEAD" and key.endswith(".parquet") for operation, key in slow_input.requests)


def test_one_worker_repeats_the_inventory_of_a_lost_acceptor(proxy, workers):
    slow_input = SlowInput(proxy)
    acceptor, *survivors = workers
    job_path = acceptor.submit_job(JOB)
    wait_until(slow_input.count_listings)
    acceptor.process.kill()
    finish_job(slow_input, survivors, job_path)
    assert slow_input.count_listings() == 3, slow_input.requests


@pytest.mark.parametrize("loses_acceptor", [False, True])
def test_cancellation_ends_the_inventory_on_all_workers(proxy, workers, loses_acceptor):
    slow_input = SlowInput(proxy)
    for worker in workers:
        job_path = worker.submit_job(JOB, request_id="nightly")
    wait_until(slow_input.count_listings)

    def list_successors():
        return [worker for worker in workers if "taking the inventory" in worker.log_path.read_text()]

    if loses_acceptor:
        workers.pop(0).process.kill()
        wait_until(lambda: slow_input.count_listings() == 2)
    successors = list_successors()
    other = next(worker for worker in reversed(workers) if worker not in successors)
    assert other.request_document(job_path + "/cancel", {})["state"] == "cancelled"
    for worker in workers:
        wait_until(lambda w=worker: b"exactsplit_active_jobs 0" in w.send_request("GET", "/metrics").body)
    assert list_successors() == successors
    assert not is_pinned(other, job_path)


def test_inventory_that_blocks_is_taken_over(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job("--files", 1)
        acceptor = deployment.start_worker("--failure-timeout", "1s", launcher=file_faults.launcher)
        with file_faults.enable_fault("blocked_read", "*.parquet"):
            job_path = acceptor.submit_job(job)
            file_faults.wait_for_injection("blocked_read")
            other = deployment.start_worker("--failure-timeout", "1s")
            wait_until(lambda: is_pinned(other, job_path))
        assert other.wait_for_outcome(job_path)["details"]["row_count"] == 6000
