"""Reads that block, as on a hung mount, delay only the jobs that need them."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from deployment import Deployment, replace_input
from file_faults import FileFaults
from support.program import wait_until


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


def start_worker(deployment, *options, launcher=()):
    return deployment.start_worker("--failure-timeout", "1s", *options, launcher=launcher)


def create_inventory(worker, job):
    return worker.request_document("/v1/inventories", {"job": job})["digest"]


def wait_for_worker_count(worker, worker_count):
    wait_until(lambda: len(worker.request_document("/v1/workers?max_age_ms=0")["workers"]) == worker_count)


def wait_for_detail(worker, job_path, expected_text):
    wait_until(lambda: expected_text in worker.request_document(job_path)["progress"]["detail"])


def test_inventory_ends_although_the_reads_of_a_peer_block(deployment, file_faults, file_fault_library, tmp_path):
    job = deployment.generate_job("--files", 48)
    acceptor_faults = FileFaults(file_fault_library, tmp_path / "acceptor_faults")
    start_worker(deployment, launcher=file_faults.launcher)
    acceptor = start_worker(deployment, launcher=acceptor_faults.launcher)
    wait_for_worker_count(acceptor, 2)
    with ThreadPoolExecutor() as executor, file_faults.enable_fault("blocked_read", "*.parquet"):
        # Only a slow inspection is shared.
        with acceptor_faults.enable_fault("blocked_read", "*.parquet"):
            digest = executor.submit(create_inventory, acceptor, job)
            file_faults.wait_for_injection("blocked_read")
        assert digest.result() == create_inventory(start_worker(deployment, "--pool", "other"), job)


def test_inventory_of_local_files_names_a_worker_whose_reads_block(deployment, file_faults, tmp_path):
    job = deployment.generate_job()
    shutil.copytree(job["input"]["paths"][0], tmp_path / "disk/rows")
    job = replace_input(job, paths=["local://rows"], expected_row_count=6000)
    holder = start_worker(deployment, "--data-directory", tmp_path / "disk", launcher=file_faults.launcher)
    acceptor = start_worker(deployment)
    wait_for_worker_count(acceptor, 2)
    with file_faults.enable_fault("blocked_read", "*.parquet"):
        for worker in acceptor, holder:
            response = worker.send_request("POST", "/v1/inventories", {"job": job})
            assert response.status == 503
            assert holder.address in response.body.decode()
    wait_until(lambda: acceptor.send_request("POST", "/v1/inventories", {"job": job}).status == 200)


def test_inventory_request_names_the_file_whose_read_blocks(deployment, file_faults):
    job = deployment.generate_job()
    worker = start_worker(deployment, launcher=file_faults.launcher)
    with file_faults.enable_fault("blocked_read", "*.parquet"):
        for _ in range(2):
            response = worker.send_request("POST", "/v1/inventories", {"job": job})
            assert response.status == 503
            assert f'a system call on "{job["input"]["paths"][0]}' in response.document["error"]
    wait_until(lambda: worker.send_request("POST", "/v1/inventories", {"job": job}).status == 200)


def test_blocked_csv_inventory_does_not_keep_the_memory_that_another_needs(deployment, file_faults, tmp_path):
    job = replace_input(deployment.generate_job(), expected_row_count=50_000)
    blocked_path, healthy_path = tmp_path / "blocked.csv", tmp_path / "healthy.csv"
    for path in blocked_path, healthy_path:
        path.write_bytes(b"x,y\n" + (b"7" * 61 + b",1\n") * 50_000)
    deployment.memory_limit = "64MiB"
    worker = start_worker(deployment, launcher=file_faults.launcher)
    with ThreadPoolExecutor() as executor, file_faults.enable_fault("blocked_read", "*/blocked.csv"):
        executor.submit(create_inventory, worker, replace_input(job, paths=[str(blocked_path)]))
        file_faults.wait_for_injection("blocked_read")
        assert create_inventory(worker, replace_input(job, paths=[str(healthy_path)]))


@pytest.mark.parametrize("cites_inventory", [False, True])
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_job_ends_although_the_reads_of_others_block(deployment, file_faults, cites_inventory, is_cancelled):
    deployment.thread_count = 2
    blocked_job = deployment.generate_job("--files", 6, row_count=7000)
    healthy_job = deployment.generate_job()
    reference_worker = start_worker(deployment, "--pool", "other")
    if cites_inventory:
        blocked_job = replace_input(blocked_job, inventory=create_inventory(reference_worker, blocked_job))
    worker = start_worker(deployment, launcher=file_faults.launcher)
    directory = blocked_job["input"]["paths"][0]
    with file_faults.enable_fault("blocked_read", f"{directory}*"):
        # These would block more threads than a worker replaces, if they ran on the replacements.
        for _ in range(12):
            job_path = worker.submit_job(blocked_job)
            wait_for_detail(worker, job_path, f'a system call on "{directory}')
            if is_cancelled:
                assert worker.request_document(job_path + "/cancel", {})["state"] == "cancelled"
        assert worker.run_job(healthy_job) == reference_worker.run_job(healthy_job)
    if is_cancelled:
        job_path = worker.submit_job(blocked_job)
    assert worker.wait_for_result(job_path) == reference_worker.run_job(blocked_job)


def test_worker_exits_while_its_reads_block(deployment, file_faults):
    job = deployment.generate_job()
    worker = start_worker(deployment, launcher=file_faults.launcher)
    with file_faults.enable_fault("blocked_read", "*.parquet"):
        worker.submit_job(job)
        file_faults.wait_for_injection("blocked_read")
        start_time = time.monotonic()
        assert worker.stop_process() == 0
        assert time.monotonic() - start_time < 20
