"""A worker reaches its limit on threads. It must neither crash, nor deadlock, nor fail a job."""

import os
import subprocess
from pathlib import Path

import pyarrow.fs
import pytest
from deployment import Deployment, replace_input
from file_faults import FileFaults
from s3_servers import ACCESS_KEY, BUCKET, run_minio
from support.program import wait_until


@pytest.fixture(scope="module")
def library_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("library") / "thread_limit.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", path, Path(__file__).with_name("thread_limit.c")], check=True)
    return path


@pytest.fixture
def deployment(tmp_path):
    with run_minio(tmp_path / "minio") as variables, Deployment(tmp_path, variables=variables) as deployment:
        yield deployment


def generate_s3_job(deployment):
    job = deployment.generate_job("--files", 48, row_count=48_000)
    endpoint = deployment.environment["AWS_ENDPOINT_URL"]
    s3 = pyarrow.fs.S3FileSystem(
        access_key=ACCESS_KEY, secret_key=ACCESS_KEY, endpoint_override=endpoint, region="us-east-1"
    )
    pyarrow.fs.copy_files(job["input"]["paths"][0], f"{BUCKET}/rows", destination_filesystem=s3)
    return job, replace_input(job, paths=[f"s3://{BUCKET}/rows/"])


@pytest.mark.parametrize("spare_thread_count", [0, 2, 3, 5, 12])
def test_jobs_succeed_after_thread_limit(tmp_path, deployment, library_path, spare_thread_count):
    local_job, job = generate_s3_job(deployment)
    faults = FileFaults(library_path, tmp_path / "faults")
    deployment.thread_count = 4
    worker = deployment.start_worker(launcher=faults.launcher)
    worker.request_document("/v1/workers")  # Starts the thread that handles requests.
    thread_count = len(os.listdir(f"/proc/{worker.process.pid}/task"))
    submission = {"job": job, "request_id": "limited"}
    with faults.enable_fault("thread_limit", str(thread_count + spare_thread_count)):
        response = worker.send_request("POST", "/v1/jobs", submission)
        assert response.status in (201, 503), response.body
        faults.wait_for_injection("thread_limit")
        if response.status == 201:
            worker.send_request("GET", f"/v1/jobs/{response.document['id']}?wait_ms=3000")
    result = worker.wait_for_result(worker.submit_job(**submission))
    assert result == worker.run_job(job) == worker.run_job(local_job)


@pytest.mark.parametrize("spare_thread_count", [0, 1, 2])
def test_jobs_succeed_beside_worker_at_thread_limit(tmp_path, library_path, spare_thread_count):
    faults = FileFaults(library_path, tmp_path / "faults")
    with Deployment(tmp_path) as deployment:
        # The path decides which worker a job prefers.
        jobs = [deployment.generate_job(row_count=3000 + index) for index in range(24)]
        limited_worker = deployment.start_worker("--failure-timeout", "1s", launcher=faults.launcher)
        thread_count = len(os.listdir(f"/proc/{limited_worker.process.pid}/task"))
        (faults.directory / "thread_limit").symlink_to(str(thread_count + spare_thread_count))
        worker = deployment.start_worker("--failure-timeout", "1s")
        for job_path in [worker.submit_job(job, worker_count=1) for job in jobs]:
            worker.wait_for_result(job_path)
        faults.reset_faults()
        wait_until(lambda: limited_worker.address in worker.list_worker_addresses())
