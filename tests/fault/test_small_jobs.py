"""A small job does not wait for the running tasks of a large one."""

import json

import pytest
from deployment import Deployment, replace_input
from support.program import wait_until


def wait_for_task(worker, job_path):
    """Waits until the job completes a further task."""
    worker.wait_for_worker_count(job_path, 1)  # The inventory has an activity count of its own.
    initial_count = worker.request_document(job_path)["progress"]["activity_count"]
    wait_until(lambda: worker.request_document(job_path)["progress"]["activity_count"] > initial_count + 1)


def test_small_job_finishes_while_tasks_of_large_job_block_every_thread(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        workers = [deployment.start_worker(launcher=file_faults.launcher) for _ in range(2)]
        small_job = deployment.generate_job("--job-only")
        expected_policy = workers[0].run_job(small_job, worker_count=1)
        large_job = deployment.generate_job(row_count=200_000)
        inventory = workers[0].request_document("/v1/inventories", {"job": large_job})["digest"]
        with file_faults.enable_fault("blocked_read", "*.parquet"):
            large_job_path = workers[0].submit_job(replace_input(large_job, inventory=inventory), worker_count=2)
            file_faults.wait_for_injection("blocked_read")
            assert workers[1].run_job(small_job, worker_count=2) == expected_policy
        assert json.loads(workers[0].wait_for_result(large_job_path))["row_count"] == 200_000


def test_small_job_with_large_shard_passes_large_job_on_worker_with_little_memory(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = "512MiB"
        worker = deployment.start_worker()
        worker.wait_for_worker_count(worker.submit_job(deployment.generate_long_job()), 1)
        small_job = deployment.generate_job("--job-only", row_count=2_500_000)
        assert json.loads(worker.run_job(small_job))["row_count"] == 2_500_000


@pytest.mark.parametrize(
    ("memory_limit", "max_depth", "large_job_count"), [("128MiB", 3, 2), ("512MiB", 20, 1), ("1GiB", 20, 1)]
)
def test_small_job_without_own_thread_passes_tiles_that_take_hours(tmp_path, memory_limit, max_depth, large_job_count):
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = memory_limit
        worker = deployment.start_worker()
        large_job = deployment.generate_job("--job-only", row_count=10**11)
        large_job["tree"]["max_depth"] = max_depth
        for _ in range(large_job_count):
            wait_for_task(worker, worker.submit_job(large_job))
        small_job = deployment.generate_job("--job-only", row_count=2_500_000)
        assert json.loads(worker.run_job(small_job))["row_count"] == 2_500_000


def test_jobs_of_equal_size_share_a_thread_within_a_tile(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job_paths = [worker.submit_job(deployment.generate_long_job()) for _ in range(2)]
        for job_path in job_paths * 2:
            wait_for_task(worker, job_path)
