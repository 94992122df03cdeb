"""Jobs that wait for admission send few store requests, and still notice cancellations and free memory."""

import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from deployment import Deployment
from s3_servers import BUCKET, ThrottlingProxy, run_minio, run_server
from support.program import wait_until
from test_admission import wait_for_admission_decision

QUEUED_JOB_COUNT = 40


@pytest.fixture
def proxy(tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    with run_minio(tmp_path / "minio") as variables:
        yield ThrottlingProxy(variables["AWS_ENDPOINT_URL"])


def fill_queue(deployment, worker):
    """Returns the paths of the running jobs, and those of the queued jobs in order of submission."""
    long_job = deployment.generate_long_job()
    running_paths, queued_paths = [], []
    while len(queued_paths) < QUEUED_JOB_COUNT:
        job_path = worker.submit_job(long_job)
        (running_paths if wait_for_admission_decision(worker, job_path) else queued_paths).append(job_path)
    return running_paths, queued_paths


def test_queued_jobs_rarely_read_their_inventories(tmp_path, proxy):
    with run_server(proxy) as variables, Deployment(tmp_path, f"s3://{BUCKET}/store", variables) as deployment:
        fill_queue(deployment, deployment.start_worker())
        proxy.requests.clear()
        # Each snapshot of a queued job checks its inventory. The scan for unfinished jobs does not.
        time.sleep(6)
        assert sum("/inventories/" in path for _, path, _, _ in proxy.requests.copy()) < QUEUED_JOB_COUNT


def test_job_starts_after_another_worker_cancels_its_predecessors(tmp_path):
    with Deployment(tmp_path) as deployment:
        workers = [deployment.start_worker() for _ in range(2)]
        running_paths, queued_paths = fill_queue(deployment, workers[0])
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda path: workers[1].request_document(path + "/cancel", {}), queued_paths[:-1]))
        workers[1].request_document(running_paths[0] + "/cancel", {})
        wait_until(lambda: workers[0].request_document(queued_paths[-1])["progress"]["epoch"], 30)


def count_active_jobs(worker):
    return int(re.search(rb"^exactsplit_active_jobs (\d+)", worker.send_request("GET", "/metrics").body, re.M)[1])


def cancel_jobs_without_notification(deployment, job_paths):
    """Stores the outcomes that a worker writes in a copy of the store, as if its messages reached no proposer."""
    store_copy = deployment.directory / "store_copy"
    for name in "clusters", "records":
        shutil.copytree(deployment.store / name, store_copy / name)
    with Deployment(deployment.directory, store_copy) as copy_deployment:
        copy_deployment.worker_count = deployment.worker_count
        worker = copy_deployment.start_worker()
        for job_path in job_paths:
            worker.request_document(job_path + "/cancel", {})
    (deployment.store / "outcomes").mkdir(exist_ok=True)
    for job_path in job_paths:
        key = "outcomes/" + job_path.rpartition("/")[2]
        (store_copy / key).rename(deployment.store / key)


def test_cancelled_jobs_leave_the_queue_without_notification(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        running_paths, queued_paths = fill_queue(deployment, worker)
        cancel_jobs_without_notification(deployment, queued_paths[1:])
        wait_until(lambda: count_active_jobs(worker) <= len(running_paths) + 1, 5)


def test_backlog_on_s3_store_stays_within_low_memory_limit(tmp_path):
    with (
        run_minio(tmp_path / "minio") as variables,
        Deployment(tmp_path, f"s3://{BUCKET}/store", variables) as deployment,
    ):
        job = deployment.generate_job(row_count=20000, feature_count=6)
        with deployment.start_checked_worker(96) as worker:

            def submit_job(index):
                submission = {"job": job, "request_id": f"job{index}"}
                wait_until(lambda: worker.send_request("POST", "/v1/jobs", submission).status in (200, 201))

            with ThreadPoolExecutor(16) as pool:
                list(pool.map(submit_job, range(250)))
            time.sleep(5)


def test_few_workers_adopt_a_job_that_waits_for_memory(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = "128MiB"
        workers = sorted((deployment.start_worker() for _ in range(6)), key=lambda worker: worker.address)
        long_job = deployment.generate_long_job()
        job_path = workers[0].submit_job(long_job, worker_count=6)
        while wait_for_admission_decision(workers[0], job_path):
            job_path = workers[0].submit_job(long_job, worker_count=6)
        progress_path = job_path.replace("/v1/jobs/", "/internal/progress/")
        # The worker of rank r finds the plan overdue after 8 (r + 1) s, and then after 16 (r + 1) s.
        wait_until(lambda: workers[3].request_document(progress_path))
        time.sleep(25)
        assert [worker.request_document(progress_path) for worker in workers[4:]] == [None, None]
