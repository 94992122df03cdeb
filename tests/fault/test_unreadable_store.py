"""One worker can write its lease, but the store denies some of its other requests."""

import re

import pytest
from deployment import FINAL_STATES, Deployment
from s3_fault_proxy import FaultHandler, run_fault_proxy
from s3_servers import BUCKET, get_client_variables
from support.program import wait_until


@pytest.mark.parametrize(
    "request_pattern",
    [
        "GET|HEAD|LIST|DELETE",
        "GET|HEAD",
        "GET",
        "(GET|HEAD) store/records/",
        "(GET|HEAD) store/outcomes/",
        "(GET|HEAD) store/inventories/",
        # A member uses jobs/ only to propose a plan, which the unreadable inventory makes it do.
        "GET store/inventories/|GET store/jobs/",
        "GET store/inventories/|LIST store/jobs/.*/plans/",
        "GET store/inventories/|PUT store/jobs/",
        pytest.param(
            "GET store/records/[0-9a-f]{24}",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="the self-check reads absent keys"),
        ),
    ],
)
def test_jobs_succeed_beside_worker_with_denied_store_requests(tmp_path, request_pattern):
    def serve_request(handler):
        is_denied = re.match(request_pattern, f"{handler.operation} {handler.key}")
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
        wait_until(lambda: all(worker.request_document(path)["state"] in FINAL_STATES for path in job_paths), 30)
        for job_path in job_paths:
            worker.wait_for_result(job_path)
        proxy.serve_request = FaultHandler.forward_request
        wait_until(lambda: denied_worker.address in worker.list_worker_addresses())
