"""One worker can write its lease, but cannot read the store."""

import pytest
from deployment import Deployment
from s3_fault_proxy import FaultHandler, run_fault_proxy
from s3_servers import BUCKET, get_client_variables
from support.program import wait_until


@pytest.mark.parametrize("denied_operations", ["GET HEAD LIST DELETE", "GET HEAD", "GET"])
def test_jobs_succeed_beside_worker_that_cannot_read_store(tmp_path, denied_operations):
    def serve_request(handler):
        return handler.deny_request() if handler.operation in denied_operations.split() else handler.forward_request()

    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", get_client_variables(proxy.target_address)) as deployment,
    ):
        # The path decides which worker a job prefers.
        jobs = [deployment.generate_job(row_count=3000 + index) for index in range(24)]
        launcher = ["env", f"AWS_ENDPOINT_URL={proxy.variables['AWS_ENDPOINT_URL']}"]
        denied_worker = deployment.start_worker("--failure-timeout", "1s", launcher=launcher)
        worker = deployment.start_worker("--failure-timeout", "1s")
        proxy.serve_request = serve_request
        for job_path in [worker.submit_job(job, worker_count=1) for job in jobs]:
            worker.wait_for_result(job_path)
        proxy.serve_request = FaultHandler.forward_request
        wait_until(lambda: denied_worker.address in worker.list_worker_addresses())


@pytest.mark.parametrize("denied_prefix", ["records", "outcomes"])
def test_jobs_succeed_beside_worker_that_cannot_read_prefix(tmp_path, denied_prefix):
    def serve_request(handler):
        is_denied = handler.operation in ("GET", "HEAD") and handler.key.startswith(f"store/{denied_prefix}/")
        return handler.deny_request() if is_denied else handler.forward_request()

    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", get_client_variables(proxy.target_address)) as deployment,
    ):
        # The path decides which worker a job prefers.
        jobs = [deployment.generate_job(row_count=3000 + index) for index in range(24)]
        launcher = ["env", f"AWS_ENDPOINT_URL={proxy.variables['AWS_ENDPOINT_URL']}"]
        denied_worker = deployment.start_worker("--failure-timeout", "1s", launcher=launcher)
        worker = deployment.start_worker("--failure-timeout", "1s")
        proxy.serve_request = serve_request
        job_paths = [worker.submit_job(job, worker_count=1) for job in jobs]
        for job_path in job_paths:
            worker.wait_for_result(job_path)
        proxy.serve_request = FaultHandler.forward_request
        wait_until(lambda: denied_worker.address in worker.list_worker_addresses())
