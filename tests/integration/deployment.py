"""Starts workers one by one, as an operator does, and calls their HTTP API."""

import contextlib
import http.client
import json
import os
import re
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

from support.program import PROGRAM, run_command, wait_until

FINAL_STATES = {"succeeded", "refused", "cancelled", "failed"}


@dataclass
class Response:
    status: int
    body: bytes

    @property
    def document(self):
        return json.loads(self.body)


def send_request(connection, method, path, body=None, headers=None):
    with contextlib.closing(connection):
        connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers or {})
        response = connection.getresponse()
        return Response(response.status, response.read())


@dataclass
class Worker:
    process: subprocess.Popen
    address: str
    authorization: dict
    log_path: Path
    # Of the deployment's searches. None for another release.
    job_texts: set | None = field(default=None, kw_only=True)

    def send_request(self, method, path, body=None, headers=None):
        connection = http.client.HTTPConnection(self.address, timeout=120)
        return send_request(connection, method, path, body, self.authorization if headers is None else headers)

    def request_document(self, path, body=None):
        response = self.send_request("GET" if body is None else "POST", path, body)
        assert response.status in (200, 201), response.body
        return response.document

    def submit_job(self, job, **members):
        """Returns the job's path in the API. A repeated search counts its rows again."""
        if self.job_texts is not None and members.get("kind", "train") == "train" and "request_id" not in members:
            if (text := json.dumps(job)) in self.job_texts:
                members["parameters"] = {"reuse_histograms": False} | (members.get("parameters") or {})
            self.job_texts.add(text)
        return "/v1/jobs/" + self.request_document("/v1/jobs", {"job": job, **members})["id"]

    def wait_for_outcome(self, job_path):
        wait_until(lambda: self.request_document(job_path + "?wait_ms=5000")["state"] in FINAL_STATES)
        return self.request_document(job_path)

    def wait_for_result(self, job_path):
        status = self.wait_for_outcome(job_path)
        assert status["state"] == "succeeded", status
        return self.send_request("GET", job_path + "/result").body

    def wait_for_worker_count(self, job_path, worker_count):
        wait_until(lambda: self.request_document(job_path)["progress"]["worker_count"] == worker_count)

    def run_job(self, job, **members):
        return self.wait_for_result(self.submit_job(job, **members))

    def list_worker_addresses(self):
        return {worker["address"] for worker in self.request_document("/v1/workers")["workers"]}

    def read_log_records(self):
        return [json.loads(line) for line in self.log_path.read_text().splitlines()]

    def stop_process(self):
        """Sends SIGTERM and returns the exit code."""
        self.process.terminate()
        return self.process.wait()


class Deployment(contextlib.ExitStack):
    """A store with registered credentials. Leaving the context kills the workers."""

    memory_limit = "1GiB"
    thread_count = 1

    def __init__(self, directory, store=None, variables=None):
        super().__init__()
        self.directory = directory
        self.store = store or directory / "store"
        self.credentials_path = directory / "credentials"
        self.environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
        self.environment.pop("EXACTSPLIT_INSTANCE_CREDENTIALS", None)
        self.environment.update(variables or {}, EXACTSPLIT_CREDENTIALS=str(self.credentials_path))
        self.worker_count = 0
        self.job_texts = set()
        self.read_output("cluster", "credentials", "--store", self.store)

    def read_output(self, *arguments):
        return run_command(*arguments, env=self.environment).stdout

    def start_worker(self, *options, launcher=(), program=PROGRAM):
        self.worker_count += 1
        log_path = self.directory / f"worker{self.worker_count}.log"
        command = [
            *launcher,
            program,
            "worker",
            "--store",
            self.store,
            "--threads",
            str(self.thread_count),
            "--memory-limit",
            self.memory_limit,
        ]
        with log_path.open("w") as log:
            process = subprocess.Popen([*command, *options], env=self.environment, stdout=subprocess.PIPE, stderr=log)
        self.enter_context(process)
        self.callback(process.kill)
        address = process.stdout.readline().decode().strip()
        assert address, log_path.read_text()
        token = json.loads(self.credentials_path.read_text().splitlines()[0])["token"]
        return Worker(
            process,
            address,
            {"Authorization": f"Bearer {token}"},
            log_path,
            job_texts=self.job_texts if program == PROGRAM else None,
        )

    @contextlib.contextmanager
    def start_checked_worker(self, limit_mib, *options, launcher=()):
        """Yields a worker, and then checks its peak memory and stops it."""
        self.memory_limit = f"{limit_mib}MiB"
        worker = self.start_worker(*options, launcher=launcher)
        yield worker
        peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{worker.process.pid}/status").read_text())[1])
        worker.stop_process()
        print(f"peak={peak_kib // 1024} MiB, limit={limit_mib} MiB")
        assert peak_kib <= limit_mib * 1024

    def generate_job(self, *options, row_count=6000, feature_count=5):
        """Writes DIRECTORY/loans<row_count>/{job.json,data/} and returns the job with absolute paths."""
        directory = self.directory / f"loans{row_count}"
        self.read_output("generate", "--rows", row_count, "--features", feature_count, "--output", directory, *options)
        job = json.loads((directory / "job.json").read_text())
        job["input"]["paths"] = [path if "://" in path else str(directory / path) for path in job["input"]["paths"]]
        return job

    def generate_long_job(self):
        """Returns a job that runs for longer than any test."""
        return self.generate_job("--job-only", row_count=10**11)


def parse_sufficient_limit(message):
    return int(re.search(r"need --memory-limit (\d+)MiB", message)[1])


def replace_input(job, **members):
    return {**job, "input": {**job["input"], **members}}
