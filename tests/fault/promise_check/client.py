"""A client of the HTTP API that records each request and response."""

import contextlib
import hashlib
import http.client
import json
import random
import re
import ssl
import time
import uuid
from dataclasses import dataclass, field
from pathlib import Path

from promise_check.history import FINAL_STATES, get_state

SOCKET_TIMEOUT = 5
RETRY_DELAY = 0.05
ROUTES = {
    "inventory": ("POST", "/v1/inventories"),
    "submit": ("POST", "/v1/jobs"),
    "submit_conflict": ("POST", "/v1/jobs"),
    "cancel": ("POST", "/v1/jobs/{}/cancel"),
    "status": ("GET", "/v1/jobs/{}"),
    "wait": ("GET", "/v1/jobs/{}?wait_ms=1000"),
    "result": ("GET", "/v1/jobs/{}/result"),
    "report": ("GET", "/v1/jobs/{}/report"),
}


@dataclass
class Job:
    request_id: str
    job_id: str = ""
    submission: dict | None = None
    creation_time: float = field(default_factory=time.monotonic)


def is_definite(response):
    """Returns whether the response is one that a client does not retry."""
    return response["status"] not in (None, 503)


def is_final(response):
    return is_definite(response) and (response["status"] != 200 or get_state(response) in FINAL_STATES)


def describe_output(directory):
    success_path = directory / "_SUCCESS"
    success_digest = hashlib.sha256(success_path.read_bytes()).hexdigest() if success_path.exists() else None
    return {"success_digest": success_digest, "file_count": len(list(directory.glob("[!._]*")))}


class RecordingClient:
    """Sends each request to a random one of `addresses`, and retries for up to `timeout` seconds. Thread-safe."""

    def __init__(self, addresses, credentials_path, history, timeout):
        self.addresses = addresses
        self.history = history
        self.timeout = timeout
        self.case_names = set()
        self.recounts_repeated_cases = True  # Earlier releases refuse the parameter.
        self.output_paths = {}  # Of `apply` jobs, by request id.
        token = json.loads(credentials_path.read_text().splitlines()[0])["token"]
        self.headers = {"Authorization": f"Bearer {token}"}
        self.tls_context = ssl.create_default_context(cafile=credentials_path)
        self.tls_context.check_hostname = False  # The certificate identifies the cluster.
        self.tls_context.load_cert_chain(credentials_path)

    def create_connection(self, address):
        if re.fullmatch(r"127(\.\d+){3}:\d+", address):
            return http.client.HTTPConnection(address, timeout=SOCKET_TIMEOUT)
        return http.client.HTTPSConnection(address, timeout=SOCKET_TIMEOUT, context=self.tls_context)

    def describe_body(self, operation, status, body):
        if operation == "result" and status == 200:
            return {"digest": self.history.append_text(body)}
        try:
            return {"document": json.loads(body)}
        except ValueError:
            return {"document": {"malformed_body": body.decode(errors="replace")}}

    def send_request(self, operation, job, body=None, address=None):
        """Makes one attempt and returns its response event."""
        method, path = ROUTES[operation]
        members = {"request_id": job.request_id, "operation": operation}
        if method == "POST":
            self.history.append_event("request", **members)
        members |= {"address": address or random.choice(self.addresses), "start_time": time.time()}
        try:
            with contextlib.closing(self.create_connection(members["address"])) as connection:
                connection.request(method, path.format(job.job_id), body and json.dumps(body), self.headers)
                response = connection.getresponse()
                status, content = response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return self.history.append_event("response", **members, status=None, document={"error": repr(error)})
        members |= self.describe_body(operation, status, content)
        if job.request_id in self.output_paths and get_state(members) in FINAL_STATES:
            members["output"] = describe_output(Path(self.output_paths[job.request_id]))
        return self.history.append_event("response", **members, status=status)

    def retry_request(self, operation, job, body=None, address=None, is_complete=is_definite):
        """Returns the first response that `is_complete`, or raises TimeoutError. `address` gets the first attempt."""
        deadline = time.monotonic() + self.timeout
        while not is_complete(response := self.send_request(operation, job, body, address)):
            if time.monotonic() > deadline:
                self.history.append_event("timeout", request_id=job.request_id, operation=operation)
                raise TimeoutError(f"operation={operation} exceeded timeout={self.timeout} s: {response}")
            address = None
            time.sleep(RETRY_DELAY)
        return response

    def pin_inventory(self, case):
        """Returns `case` with the digest of a stored inventory."""
        response = self.retry_request("inventory", Job(""), {"job": case.job})
        assert response["status"] == 200, response
        return case.replace_input(inventory=response["document"]["digest"])

    def create_job(self, case, worker_count=0, reuses_histograms=False):
        """A repeated case counts its rows again unless `reuses_histograms`, so that faults meet its passes."""
        request_id = str(uuid.uuid4())
        submission = {"job": case.job, "request_id": request_id, "worker_count": worker_count}
        if case.parameters:
            submission["parameters"] = case.parameters
        if self.recounts_repeated_cases and case.name in self.case_names and not reuses_histograms:
            submission["parameters"] = {"reuse_histograms": False} | (case.parameters or {})
        self.case_names.add(case.name)
        if case.output_directory:
            self.output_paths[request_id] = f"{case.output_directory}/{request_id}"
            submission |= {"kind": "apply", "parameters": case.parameters | {"output": self.output_paths[request_id]}}
        self.history.append_event(
            "job",
            request_id=request_id,
            case=case.name,
            submission=submission,
            policy_digest=case.policy and self.history.append_text(case.policy.encode()),
            fingerprint=case.fingerprint,
            unknown_values=case.unknown_values,
            faulty_file=case.faulty_file,
        )
        return Job(request_id, submission=submission)

    def submit_job(self, job, address=None):
        """Sets job.job_id, unless the submission is refused."""
        job.job_id = self.retry_request("submit", job, job.submission, address)["document"].get("id", job.job_id)

    def wait_for_outcome(self, job):
        """Returns the response with the final status."""
        return self.retry_request("wait", job, is_complete=is_final)
