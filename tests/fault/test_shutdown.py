"""SIGTERM ends a worker although one of its store calls never returns."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from deployment import Deployment
from proxied_minio import ProxiedMinio
from s3_servers import BUCKET
from support.program import start_command

EXIT_TIMEOUT = 20  # As docs/deployment.md promises.


@pytest.mark.parametrize("directory_name", ["records", "jobs", "outcomes"])
def test_worker_exits_during_blocked_store_call(tmp_path, near_tie_case, file_faults, directory_name):
    with ThreadPoolExecutor() as executor, Deployment(tmp_path) as deployment:
        worker = deployment.start_worker(launcher=file_faults.launcher)
        with file_faults.enable_fault("blocked_sync", f"*/store/{directory_name}/*"):
            executor.submit(worker.submit_job, near_tie_case.job, request_id="nightly")
            file_faults.wait_for_injection("blocked_sync")
            worker.process.terminate()
            assert worker.process.wait(EXIT_TIMEOUT) == 0
        assert (
            deployment.start_worker().run_job(near_tie_case.job, request_id="nightly").decode() == near_tie_case.policy
        )


def test_member_exits_although_its_lease_removal_and_its_drain_both_block(tmp_path):
    with (
        ProxiedMinio(tmp_path / "minio") as server,
        Deployment(tmp_path, f"s3://{BUCKET}/store", server.variables) as deployment,
    ):
        worker, peer = (deployment.start_worker("--failure-timeout", "60") for _ in range(2))
        worker.wait_for_worker_count(worker.submit_job(deployment.generate_long_job(), worker_count=2), 2)
        peer.process.send_signal(signal.SIGSTOP)
        with server.requests.drop_messages():
            worker.process.terminate()
            assert worker.process.wait(EXIT_TIMEOUT) == 0


def test_starting_worker_exits_during_blocked_read(tmp_path):
    path = tmp_path / "credentials"
    os.mkfifo(path, 0o600)
    with start_command("worker", "--store", tmp_path / "store", "--credentials", path) as worker, path.open("w"):
        worker.terminate()
        assert worker.wait(EXIT_TIMEOUT) == 0
