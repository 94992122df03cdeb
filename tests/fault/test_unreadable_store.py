"""One worker can write its lease, but the store denies some of its other requests."""

import re
import socket
import threading
import time
from pathlib import Path

import pytest
from deployment import FINAL_STATES, Deployment, replace_input
from s3_fault_proxy import FaultHandler, run_fault_proxy
from s3_servers import BUCKET, get_client_variables
from support.program import wait_until
from test_absent_input import pin_files

RECORD_READS = "GET store/records/[0-9a-f]{24}"
PLAN_KEYS = "store/jobs/[0-9a-f]{24}/.*plans/"


def create_denying_handler(request_pattern):
    def serve_request(handler):
        is_denied = re.match(request_pattern, f"{handler.operation} {handler.key}")
        return handler.deny_request() if is_denied else handler.forward_request()

    return serve_request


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
        RECORD_READS,
    ],
)
def test_jobs_succeed_beside_worker_with_denied_store_requests(tmp_path, request_pattern):
    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", get_client_variables(proxy.target_address)) as deployment,
    ):
        # The path decides which worker a job prefers.
        jobs = [deployment.generate_job(row_count=3000 + index) for index in range(24)]
        launcher = ["env", f"AWS_ENDPOINT_URL={proxy.variables['AWS_ENDPOINT_URL']}"]
        denied_worker = deployment.start_worker("--failure-timeout", "1s", launcher=launcher)
        worker = deployment.start_worker("--failure-timeout", "1s")
        proxy.serve_request = create_denying_handler(request_pattern)
        job_paths = [worker.submit_job(job, worker_count=1) for job in jobs]
        wait_until(lambda: all(worker.request_document(path)["state"] in FINAL_STATES for path in job_paths), 30)
        for job_path in job_paths:
            worker.wait_for_result(job_path)
        proxy.serve_request = FaultHandler.forward_request
        wait_until(lambda: denied_worker.address in worker.list_worker_addresses())


@pytest.mark.parametrize("worker_count", [1, 2])
def test_jobs_leave_members_that_are_all_denied_their_records(tmp_path, worker_count):
    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", get_client_variables(proxy.target_address)) as deployment,
    ):
        jobs = [deployment.generate_job(row_count=3000 + index) for index in range(12)]
        launcher = ["env", f"AWS_ENDPOINT_URL={proxy.variables['AWS_ENDPOINT_URL']}"]
        denied_workers = [deployment.start_worker("--failure-timeout", "1s", launcher=launcher) for _ in range(4)]
        worker = deployment.start_worker("--failure-timeout", "1s")
        proxy.serve_request = create_denying_handler(RECORD_READS)
        job_paths = [worker.submit_job(job, worker_count=worker_count) for job in jobs]
        policies = [worker.wait_for_result(job_path) for job_path in job_paths]
        for denied_worker in denied_workers:
            wait_until(lambda worker=denied_worker: not worker.request_document("/v1/workers/self")["active_job_count"])
        proxy.serve_request = FaultHandler.forward_request
        assert policies == [worker.run_job(job) for job in jobs]


def test_job_waits_for_only_holder_that_is_denied_its_record(tmp_path):
    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", get_client_variables(proxy.target_address)) as deployment,
    ):
        job = deployment.generate_job()
        launcher = ["env", f"AWS_ENDPOINT_URL={proxy.variables['AWS_ENDPOINT_URL']}"]
        data_directory = Path(job["input"]["paths"][0]).parent
        deployment.start_worker("--failure-timeout", "1s", "--data-directory", data_directory, launcher=launcher)
        worker = deployment.start_worker("--failure-timeout", "1s")
        local_job = pin_files(worker, replace_input(job, paths=["local://data"], expected_row_count=6000))
        proxy.serve_request = create_denying_handler(RECORD_READS)
        job_path = worker.submit_job(local_job)
        assert worker.request_document(job_path + "?wait_ms=25000")["state"] not in FINAL_STATES
        proxy.serve_request = FaultHandler.forward_request
        assert worker.wait_for_result(job_path) == worker.run_job(job)


def test_health_check_fails_promptly_while_store_blocks(tmp_path):
    resumed = threading.Event()

    def block_request(handler):
        resumed.wait()
        handler.forward_request()

    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", proxy.variables) as deployment,
    ):
        worker = deployment.start_worker()
        deployment.callback(resumed.set)
        proxy.serve_request = block_request
        start_time = time.monotonic()
        assert worker.send_request("GET", "/healthz").status == 503
        assert time.monotonic() - start_time < 15
        start_time = time.monotonic()
        with socket.create_connection(tuple(worker.address.split(":"))) as connection:
            connection.sendall(b"GET /healthz HTTP/1.0\r\n\r\n")
            assert connection.makefile("rb").read().split()[1] == b"503"
        assert time.monotonic() - start_time < 15
        resumed.set()
        wait_until(lambda: worker.send_request("GET", "/healthz").status == 200)


def test_workers_are_unhealthy_only_while_all_are_denied_plans(tmp_path):
    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", proxy.variables) as deployment,
    ):
        job = deployment.generate_job()
        workers = [deployment.start_worker("--failure-timeout", "1s") for _ in range(2)]

        def get_health_statuses():
            return {worker.send_request("GET", "/healthz").status for worker in workers}

        proxy.serve_request = create_denying_handler("PUT store/jobs/")
        job_paths = [worker.submit_job(job) for worker in workers]
        wait_until(lambda: get_health_statuses() == {503})
        proxy.serve_request = FaultHandler.forward_request
        wait_until(lambda: get_health_statuses() == {200})
        for job_path in job_paths:
            workers[0].wait_for_result(job_path)


def test_members_stay_after_store_outage_of_all_workers(tmp_path):
    outage_end = threading.Event()

    # The outage ends with the first request of the worker outside the plan.
    def serve_request(handler):
        if handler.operation == "PUT" and re.match(PLAN_KEYS, handler.key):
            if handler.headers["Host"].startswith("localhost"):
                outage_end.set()
            if not outage_end.is_set():
                return handler.deny_request()
        return handler.forward_request()

    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", proxy.variables) as deployment,
    ):
        members = [deployment.start_worker("--failure-timeout", "1s") for _ in range(3)]
        job_path = members[0].submit_job(deployment.generate_long_job(), worker_count=3)
        members[0].wait_for_worker_count(job_path, 3)
        launcher = ["env", f"AWS_ENDPOINT_URL=http://localhost:{proxy.server_port}"]
        deployment.start_worker("--failure-timeout", "1s", launcher=launcher)
        epoch = members[0].request_document(job_path)["progress"]["epoch"]
        proxy.serve_request = serve_request
        members.pop().process.kill()
        outage_end.wait(30)
        outage_end.set()
        wait_until(lambda: any(f"epoch={epoch + 1} begins" in member.log_path.read_text() for member in members))


def test_takeover_needs_no_permission_to_delete_plans(tmp_path):
    def serve_request(handler):
        is_member = not handler.headers["Host"].startswith("localhost")
        create_denying_handler(f"(DELETE{'|PUT' if is_member else ''}) {PLAN_KEYS}")(handler)

    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", proxy.variables) as deployment,
    ):
        members = [deployment.start_worker("--failure-timeout", "1s") for _ in range(2)]
        job_path = members[0].submit_job(deployment.generate_long_job(), worker_count=2)
        members[0].wait_for_worker_count(job_path, 2)
        launcher = ["env", f"AWS_ENDPOINT_URL=http://localhost:{proxy.server_port}"]
        worker = deployment.start_worker("--failure-timeout", "1s", launcher=launcher)
        proxy.serve_request = serve_request
        members.pop().process.kill()
        wait_until(lambda: re.search(r"epoch=\d+ begins", worker.log_path.read_text()))


def test_job_leaves_member_that_is_denied_only_plans(tmp_path):
    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", get_client_variables(proxy.target_address)) as deployment,
    ):
        launcher = ["env", f"AWS_ENDPOINT_URL={proxy.variables['AWS_ENDPOINT_URL']}"]
        members = [deployment.start_worker("--failure-timeout", "1s", launcher=launcher) for _ in range(2)]
        job_path = members[0].submit_job(deployment.generate_long_job(), worker_count=2)
        members[0].wait_for_worker_count(job_path, 2)
        worker = deployment.start_worker("--failure-timeout", "1s")
        proxy.serve_request = create_denying_handler(f"PUT {PLAN_KEYS}")
        members.pop().process.kill()
        wait_until(lambda: re.search(r"epoch=\d+ begins", worker.log_path.read_text()))
