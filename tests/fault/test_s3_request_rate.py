"""A cluster keeps its requests below EXACTSPLIT_S3_REQUEST_RATE."""

import time

import pytest
from deployment import Deployment, replace_input
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.jobs import create_job, create_table

TOTAL_RATE = 60


def test_three_workers_share_the_rate(tmp_path):
    job = create_job(input={"paths": [f"s3://{BUCKET}/input"]})
    times = []

    def record_time(handler):
        times.append(time.monotonic())
        handler.forward_request()

    with run_fault_proxy(tmp_path) as proxy:
        for index in range(36):
            proxy.put_table(f"input/{index}.parquet", create_table(seed=index))
        variables = proxy.variables | {"EXACTSPLIT_S3_REQUEST_RATE": str(TOTAL_RATE)}
        with Deployment(tmp_path, variables=variables) as deployment:
            workers = [deployment.start_worker() for _ in range(3)]
            digest = workers[0].request_document("/v1/inventories", {"job": job})["digest"]
            proxy.serve_request = record_time
            job_path = workers[0].submit_job(replace_input(job, inventory=digest), worker_count=3)
            workers[0].wait_for_result(job_path)
            assert len(workers[0].request_document(job_path + "/report")["workers"]) == 3
    assert len(times) > 2 * TOTAL_RATE
    assert len(times) <= TOTAL_RATE * (times[-1] - times[0] + 0.5)


@pytest.mark.parametrize("text", ["0", "-1", "5k"])
def test_invalid_rate_is_refused(tmp_path, text):
    with Deployment(tmp_path) as deployment, pytest.raises(AssertionError, match="invalid EXACTSPLIT_S3_REQUEST_RATE"):
        deployment.environment["EXACTSPLIT_S3_REQUEST_RATE"] = text
        deployment.start_worker()
