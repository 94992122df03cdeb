"""A slow search for a policy's job is not repeated by retries."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from deployment import Deployment
from fault_cluster import PORTS, PUBLIC_HOST
from proxy import run_proxy
from s3_servers import BUCKET, get_client_variables, run_minio


@pytest.mark.parametrize("client", ["command", "api"])
def test_slow_search_runs_once(tmp_path, client):
    """Each search ends by writing a marker, which the proxy delays beyond the first response timeout."""
    marker_requests = []

    def delay_marker(source, destination):
        while data := source.recv(1 << 16):
            if data.startswith(b"PUT") and b"/searched" in data.split(b"\r\n")[0]:
                marker_requests.append(data)
                time.sleep(4)
            destination.sendall(data)

    port = next(PORTS)
    with run_minio(tmp_path / "minio") as variables:
        endpoint = urlsplit(variables["AWS_ENDPOINT_URL"])
        with (
            run_proxy((PUBLIC_HOST, port), (endpoint.hostname, endpoint.port), forward_requests=delay_marker),
            Deployment(tmp_path, f"s3://{BUCKET}/store", get_client_variables(f"{PUBLIC_HOST}:{port}")) as deployment,
        ):
            job = deployment.generate_job()
            policy_path = tmp_path / "policy.json"
            options = ["--store", tmp_path / "other_store", "--output", policy_path, "--threads=1"]
            deployment.read_output("run", tmp_path / "loans6000/job.json", *options)
            workers = [deployment.start_worker() for _ in range(2)]
            if client == "command":
                addresses = ",".join(worker.address for worker in workers)
                deployment.read_output("evaluate", policy_path, *job["input"]["paths"], "--cluster", addresses)
            else:
                members = {"kind": "evaluate", "parameters": {"policy": json.loads(policy_path.read_text())}}
                with ThreadPoolExecutor(2) as executor:
                    list(executor.map(lambda _: workers[0].submit_job(job, **members), range(2)))
    assert len(marker_requests) == 1
