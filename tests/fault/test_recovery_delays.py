"""Paused workers and a faulty store cause no longer delays than docs/guarantees.md and docs/api.md allow."""

import contextlib
import os
import random
import signal
import threading
import time

import exactsplit
import pytest
from deployment import Deployment
from s3_fault_proxy import FaultHandler, run_fault_proxy
from s3_servers import BUCKET
from support.program import run_command, wait_until
from test_recovery_bound import compute_recovery_bound


@contextlib.contextmanager
def run_s3_deployment(directory):
    """Yields a deployment whose store is behind a proxy, and that proxy."""
    with run_fault_proxy(directory) as proxy, Deployment(directory, f"s3://{BUCKET}/store", proxy.variables) as result:
        yield result, proxy


def start_member_and_observer(deployment, *options):
    """Returns the only member of a long job, another worker, and the job's path."""
    member = deployment.start_worker(*options)
    job_path = member.submit_job(deployment.generate_long_job(), worker_count=1)
    member.wait_for_worker_count(job_path, 1)
    observer = deployment.start_worker(*options)
    wait_until(lambda: len(observer.list_worker_addresses()) == 2)
    return member, observer, job_path


@pytest.mark.parametrize("query", ["wait_ms=500", "allow_unconfirmed=1"])
def test_status_neither_waits_for_paused_member_nor_blames_store(tmp_path, query):
    with Deployment(tmp_path) as deployment:
        member, observer, job_path = start_member_and_observer(deployment, "--failure-timeout", "10s")
        observer.wait_for_worker_count(job_path, 1)
        member.process.send_signal(signal.SIGSTOP)
        os.waitpid(member.process.pid, os.WUNTRACED)
        start_time = time.monotonic()
        status = observer.request_document(f"{job_path}?{query}")
        assert "store_error" not in status
        assert f"worker {member.address} does not answer" in status["progress"]["detail"]
        assert time.monotonic() - start_time < 8  # The promise is 2 s, and the remainder is for a loaded machine.


def test_job_of_paused_member_resumes_within_bound_after_stall_of_store(tmp_path):
    with run_s3_deployment(tmp_path) as (deployment, proxy):
        member, observer, job_path = start_member_and_observer(deployment, "--failure-timeout", "1s")
        has_recovered = threading.Event()
        proxy.serve_request = lambda handler: has_recovered.wait() and handler.forward_request()
        time.sleep(6)
        has_recovered.set()
        time.sleep(2)  # The member renews its lease.
        member.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: "begins with" in observer.log_path.read_text(), timeout=compute_recovery_bound(2))


def test_small_job_ends_while_store_rejects_most_requests(tmp_path):
    rejected_fraction, generator = 0.8, random.Random(0)

    def serve_request(handler):
        if generator.random() >= rejected_fraction:
            return FaultHandler.forward_request(handler)
        handler.wfile.write(b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\n\r\n")

    with run_s3_deployment(tmp_path) as (deployment, proxy):
        deployment.generate_job()
        workers = [deployment.start_worker() for _ in range(4)]
        proxy.serve_request = serve_request
        time.sleep(10)  # The renewals of the leases use the initial retry budget.
        options = ["--cluster", workers[0].address, "--workers", len(workers)]
        run_command("run", tmp_path / "loans6000/job.json", *options, env=deployment.environment, timeout=20)


@pytest.mark.parametrize("client", ["command", "python"])
def test_client_reaches_healthy_worker_after_paused_ones(tmp_path, client):
    with Deployment(tmp_path) as deployment:
        workers = [deployment.start_worker() for _ in range(4)]
        for worker in workers[:3]:
            worker.process.send_signal(signal.SIGSTOP)
        addresses = ",".join(worker.address for worker in workers)
        if client == "command":
            deployment.read_output("list", "--cluster", addresses, "--timeout", "15s")
        else:
            python_client = exactsplit.Client(addresses, credentials=deployment.credentials_path, timeout=15)
            assert workers[3].address in python_client.discover_workers()
