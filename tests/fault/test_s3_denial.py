"""S3 rejects the requests for the store or the input, for a while or for good."""

import contextlib
import json
import os
import re
from urllib.parse import urlsplit

import pyarrow.fs
import pytest
from deployment import Deployment, replace_input
from fault_cluster import PORTS, PUBLIC_HOST
from proxy import run_proxy
from s3_servers import ACCESS_KEY, BUCKET, get_client_variables, run_minio
from support.program import run_command, wait_until


class RequestRejecter:
    """Answers the requests that match `pattern` with an S3 error, and forwards the others."""

    pattern = None

    def forward_requests(self, source, destination):
        while data := source.recv(1 << 16):
            if (pattern := self.pattern) and re.match(pattern.encode(), data, re.DOTALL | re.IGNORECASE):
                body = "" if data.startswith(b"HEAD") else f"<Error><Code>{self.code}</Code></Error>"
                headers = f"Connection: close\r\nContent-Length: {len(body)}"
                source.sendall(f"HTTP/1.1 {self.status} Error\r\n{headers}\r\n\r\n{body}".encode())
                while source.recv(1 << 16):
                    pass
                return
            destination.sendall(data)

    @contextlib.contextmanager
    def reject_requests(self, pattern, status, code):
        self.status, self.code, self.pattern = status, code, pattern
        yield
        self.pattern = None


@pytest.fixture
def rejecter():
    return RequestRejecter()


@pytest.fixture
def deployment(tmp_path, near_tie_case, rejecter, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    with run_minio(tmp_path / "minio") as variables:
        url, port = variables["AWS_ENDPOINT_URL"], next(PORTS)
        s3 = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY, secret_key=ACCESS_KEY, region="us-east-1", endpoint_override=url
        )
        pyarrow.fs.copy_files(near_tie_case.job["input"]["paths"][0], f"{BUCKET}/input", destination_filesystem=s3)
        with (
            run_proxy((PUBLIC_HOST, port), ("127.0.0.1", urlsplit(url).port), rejecter.forward_requests),
            Deployment(tmp_path, f"s3://{BUCKET}/store", get_client_variables(f"{PUBLIC_HOST}:{port}")) as deployment,
        ):
            yield deployment


@pytest.fixture
def job(near_tie_case):
    return replace_input(near_tie_case.job, paths=[f"s3://{BUCKET}/input/"])


@pytest.mark.parametrize(
    ("pattern", "status", "code"),
    [
        (r"\w+ \S*/store/jobs/", 403, "AccessDenied"),
        (r"PUT \S*/plans/", 404, "NoSuchBucket"),
        (r"\w+ \S*/store/manifests/", 400, "ExpiredToken"),
        (r"HEAD \S*/input/", 400, "ExpiredToken"),
        (r"\w+ \S*/input/\S*\.parquet", 400, "ExpiredToken"),  # The inventory's request for a listed object's footer.
        (r"GET \S*/input/", 400, "ExpiredToken"),
        (r"GET \S*/input/", 400, "AuthorizationHeaderMalformed"),
        (r"GET \S*/input/", 407, "ProxyAuthenticationRequired"),
    ],
)
def test_job_succeeds_after_temporary_rejection(deployment, rejecter, job, near_tie_case, pattern, status, code):
    worker = deployment.start_worker()
    if pattern.startswith("GET"):  # The rejection hits a task instead of the inventory.
        job = replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])
    if pattern.startswith("HEAD"):  # The objects of a listing need no HEAD request.
        names = sorted(os.listdir(near_tie_case.job["input"]["paths"][0]))
        job = replace_input(job, paths=[f"s3://{BUCKET}/input/{name}" for name in names])
    with rejecter.reject_requests(pattern, status, code):
        job_path = worker.submit_job(job)
        wait_until(lambda: f"HTTP status {status}" in worker.log_path.read_text())
    assert worker.wait_for_result(job_path).decode() == near_tie_case.policy


def test_preparation_is_refused_for_denied_output_and_outlasts_expired_token(deployment, rejecter, job):
    worker = deployment.start_worker()
    members = {"kind": "prepare", "parameters": {"output": f"s3://{BUCKET}/blocks"}}
    with rejecter.reject_requests(r"PUT \S*/blocks/", 403, "AccessDenied"):
        outcome = worker.wait_for_outcome(worker.submit_job(job, **members))
    assert outcome["state"] == "refused"
    assert f"s3://{BUCKET}/blocks" in outcome["error"]
    with rejecter.reject_requests(r"PUT \S*/blocks/", 400, "ExpiredToken"):
        job_path = worker.submit_job(job, **members)
        wait_until(lambda: re.search("cannot use the output .*HTTP status 400", worker.log_path.read_text()))
    assert json.loads(worker.wait_for_result(job_path))["uploaded_bytes"] > 0


def test_client_reports_denied_input_and_job_resumes_with_permission(deployment, rejecter, job, near_tie_case):
    worker = deployment.start_worker()
    job_path = deployment.directory / "job.json"
    job_path.write_text(json.dumps(job))
    arguments = ["run", job_path, "--cluster", worker.address, "--request-id", "nightly"]
    with rejecter.reject_requests(r"\w+ \S*/input/", 403, "AccessDenied"):
        error = run_command(*arguments, exit_code=3, env=deployment.environment).stderr
    assert re.search("denied access.*/input/.*HTTP status 403", error)
    assert deployment.read_output(*arguments) == near_tie_case.policy


def test_denied_store_fails_health_check_and_refuses_new_worker(deployment, rejecter):
    worker = deployment.start_worker()
    with rejecter.reject_requests(r"\w+ /", 403, "AccessDenied"):
        assert worker.send_request("GET", "/healthz").status == 503
        process = run_command("worker", "--store", deployment.store, exit_code=2, env=deployment.environment)
    assert "HTTP status 403" in process.stderr
    wait_until(lambda: worker.send_request("GET", "/healthz").status == 200)
