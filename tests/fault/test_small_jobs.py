"""A small job does not wait for the running tasks of a large one."""

import json

from deployment import Deployment, replace_input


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
