"""SIGTERM ends a worker although one of its store calls, or a write to its log, never returns."""

import contextlib
import fcntl
import json
import os
import select
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from deployment import Deployment, Worker
from file_faults import compile_library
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


@pytest.fixture
def full_pipe():
    """Yields the reader and the writer of a pipe that is filled with one line."""
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor) as reader, os.fdopen(write_descriptor, "wb", buffering=0) as writer:
        writer.write(b"\n".rjust(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        yield reader, writer


@contextlib.contextmanager
def start_worker_process(deployment, **streams):
    options = ["--store", deployment.store, "--threads", 1, "--memory-limit", deployment.memory_limit]
    with start_command("worker", *options, env=deployment.environment, **streams) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("resumes_reading", [False, True])
def test_worker_runs_jobs_and_exits_with_blocked_log(tmp_path, near_tie_case, full_pipe, resumes_reading):
    reader, writer = full_pipe
    with Deployment(tmp_path) as deployment, start_worker_process(deployment, stderr=writer) as process:
        writer.close()
        assert select.select([process.stdout], [], [], 60)[0]
        token = json.loads(deployment.credentials_path.read_text().splitlines()[0])["token"]
        worker = Worker(process, process.stdout.readline().strip(), {"Authorization": f"Bearer {token}"}, None)
        assert worker.run_job(near_tie_case.job).decode() == near_tie_case.policy
        if resumes_reading:
            reader.readline()
            assert json.loads(reader.readline())["message"].startswith("started")
        process.terminate()
        assert process.wait(EXIT_TIMEOUT) == 0


def test_worker_exits_with_log_file_on_hung_mount(tmp_path, full_pipe):
    _, writer = full_pipe
    with Deployment(tmp_path) as deployment:
        deployment.environment["LD_PRELOAD"] = str(compile_library("network_log", tmp_path))
        with start_worker_process(deployment, stderr=writer) as process:
            assert select.select([process.stdout], [], [], 60)[0]  # The address follows the first record.
            assert process.stdout.readline()
            process.terminate()
            assert process.wait(EXIT_TIMEOUT) == 0


def test_worker_exits_while_printing_its_address_blocks(tmp_path, full_pipe):
    _, writer = full_pipe
    with Deployment(tmp_path) as deployment, start_worker_process(deployment, stdout=writer) as process:
        assert json.loads(process.stderr.readline())["message"].startswith("started")
        process.terminate()
        assert process.wait(EXIT_TIMEOUT) == 0


def test_starting_worker_exits_during_blocked_read(tmp_path):
    path = tmp_path / "credentials"
    os.mkfifo(path, 0o600)
    with start_command("worker", "--store", tmp_path / "store", "--credentials", path) as worker, path.open("w"):
        worker.terminate()
        assert worker.wait(EXIT_TIMEOUT) == 0
