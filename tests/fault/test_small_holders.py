"""A job on local:// files is not refused for a small holder while a larger one may return."""

import shutil

from deployment import Deployment, replace_input
from test_absent_input import FAST_TIMEOUTS, pin_files


def test_job_waits_for_absent_large_holder_beside_small_holder_of_replicas(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job(row_count=5000, feature_count=500) | {"tree": {"max_depth": 1}}
        holder_options = ("--data-directory", job["input"]["paths"][0], *FAST_TIMEOUTS)
        replica_directory = shutil.copytree(job["input"]["paths"][0], tmp_path / "replica")
        worker, holder = deployment.start_worker(*FAST_TIMEOUTS), deployment.start_worker(*holder_options)
        deployment.memory_limit = "64MiB"
        deployment.start_worker("--data-directory", replica_directory, *FAST_TIMEOUTS)
        job = pin_files(worker, replace_input(job, paths=["local://"]))
        holder.process.kill()
        job_path = worker.submit_job(job)
        assert worker.request_document(job_path + "?wait_ms=15000")["state"] != "refused"
        deployment.memory_limit = "1GiB"
        deployment.start_worker(*holder_options)
        worker.wait_for_result(job_path)
