"""Decoded files and HTTP connections stay within their shares of the descriptors and the disk."""

import contextlib
import json
import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet
import pytest
from deployment import Deployment, replace_input
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.jobs import create_job, create_table
from support.program import wait_until

DESCRIPTOR_LIMIT = 256
LAUNCHER = ("sh", "-c", f'ulimit -n {DESCRIPTOR_LIMIT} && exec "$@"', "sh")


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


def create_csv_job(deployment, file_count, row_count, extension="csv.zst", **csv_options):
    directory = deployment.directory / extension
    directory.mkdir()
    for index in range(file_count):
        content = (
            "y,x,note\n" + "".join(f"{row % 2},{index + row % 7},{'n' * 100}\n" for row in range(row_count))
        ).encode()
        if extension.endswith("zst"):
            content = pa.compress(content, "zstd", asbytes=True)
        (directory / f"{index}.{extension}").write_bytes(content)
    job_input = {"paths": [str(directory)], "csv": csv_options}
    return {"input": job_input, "label": {"column": "y"}, "features": ["x"], "tree": {"max_depth": 2}}


@pytest.mark.parametrize(("extension", "csv_options"), [("csv.zst", {}), ("txt", {"encoding": "iso-8859-1"})])
def test_reads_more_decoded_files_than_descriptors(deployment, extension, csv_options):
    file_count = 2 * DESCRIPTOR_LIMIT
    worker = deployment.start_worker(launcher=LAUNCHER)
    policy = worker.run_job(create_csv_job(deployment, file_count, 20, extension, **csv_options))
    assert policy == worker.run_job(create_csv_job(deployment, file_count, 20, "csv"))


def test_decoded_files_stay_near_disk_limit(deployment):
    file_count, row_count, disk_limit = 100, 10_000, 4 * 2**20
    worker = deployment.start_worker("--disk-limit", str(disk_limit))
    policy = json.loads(worker.run_job(create_csv_job(deployment, file_count, row_count)))
    assert policy["row_count"] == file_count * row_count
    decoded_bytes = 0
    for path in Path(f"/proc/{worker.process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if Path(os.readlink(path)).name.startswith("exactsplit-"):
                decoded_bytes += path.stat().st_size
    # The files have over 100 MB together. Those that were in use at the last eviction are exempt from the limit.
    assert decoded_bytes < 8 * disk_limit


def test_idle_connections_leave_descriptors_for_the_store(deployment):
    job = deployment.generate_job()
    worker = deployment.start_worker(launcher=LAUNCHER)
    host, port = worker.address.rsplit(":", 1)
    for _ in range(DESCRIPTOR_LIMIT + 20):
        deployment.enter_context(socket.create_connection((host, int(port))))
    job_path = worker.submit_job(job)
    assert len(os.listdir(f"/proc/{worker.process.pid}/fd")) < DESCRIPTOR_LIMIT * 3 // 4
    assert json.loads(worker.wait_for_result(job_path))["row_count"] == 6000


@pytest.mark.parametrize(("option", "is_limited"), [("-n", True), ("-Sn", False)], ids=["hard_limit", "soft_limit"])
def test_s3_connections_stay_within_their_share(tmp_path, option, is_limited):
    request_count, active_handlers, active_counts = 40, set(), []

    def delay_lookup(handler):
        if "records/" in handler.key:
            active_handlers.add(handler)
            active_counts.append(len(active_handlers))
            time.sleep(1)
            active_handlers.remove(handler)
        handler.forward_request()

    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", proxy.variables) as deployment,
    ):
        worker = deployment.start_worker(
            launcher=("sh", "-c", f'ulimit {option} {DESCRIPTOR_LIMIT} && exec "$@"', "sh")
        )
        proxy.serve_request = delay_lookup
        with ThreadPoolExecutor(request_count) as pool:
            paths = [f"/v1/jobs/{index:024x}" for index in range(request_count)]
            assert set(pool.map(lambda path: worker.send_request("GET", path).status, paths)) == {404}
    assert (max(active_counts) <= DESCRIPTOR_LIMIT // 32) == is_limited


def test_lease_renewal_precedes_requests_that_wait_for_s3_connections(tmp_path):
    """The server answers one lookup a second. The renewal is 1 of 49 waiting requests."""
    connection_count, request_count = DESCRIPTOR_LIMIT // 32, 56
    lookup_permits, lookups = threading.Semaphore(0), []
    has_renewal = threading.Event()

    def hold_lookup(handler):
        if handler.operation == "PUT" and "leases/" in handler.key:
            has_renewal.set()
        else:
            lookups.append(handler.key)
            lookup_permits.acquire()
        handler.forward_request()

    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", proxy.variables) as deployment,
        ThreadPoolExecutor(request_count) as pool,
    ):
        worker = deployment.start_worker(launcher=LAUNCHER)
        proxy.serve_request = hold_lookup
        try:
            for index in range(request_count):
                pool.submit(worker.send_request, "GET", f"/v1/jobs/{index:024x}")
                time.sleep(0.04)  # After a burst, the SDK's pool often serves the renewal early by chance.
            wait_until(lambda: len(lookups) >= connection_count)
            time.sleep(0.5)
            has_renewal.clear()
            for _ in range(8):
                lookup_permits.release()
                if has_renewal.wait(1):
                    break
            assert has_renewal.is_set()
        finally:
            proxy.serve_request = lambda handler: handler.forward_request()
            lookup_permits.release(1000)


def test_stalled_s3_reads_leave_connections_for_other_jobs(tmp_path):
    """A job that took all connections would yield one only when its requests time out, and are sent again."""
    connection_count, stalled_keys, is_released, stalled_counts = DESCRIPTOR_LIMIT // 32, [], threading.Event(), []
    has_healthy_request = threading.Event()

    def stall_read(handler):
        if handler.operation == "GET" and handler.key.startswith("stalled/"):
            stalled_keys.append(handler.key)
            is_released.wait()
        elif handler.key.startswith("healthy"):
            has_healthy_request.set()
            if handler.operation == "GET":  # A listing takes no ConnectionPermit.
                stalled_counts.append(len(stalled_keys))
        handler.forward_request()

    with run_fault_proxy(tmp_path) as proxy, Deployment(tmp_path, None, proxy.variables) as deployment:
        job = deployment.generate_job("--files", 20)
        for path in deployment.directory.glob("loans*/data/*"):
            proxy.put_object(f"stalled/{path.name}", path.read_bytes())
        proxy.put_object(f"healthy/{path.name}", path.read_bytes())
        worker = deployment.start_worker(launcher=LAUNCHER)
        proxy.serve_request = stall_read
        try:
            worker.submit_job(replace_input(job, paths=[f"s3://{BUCKET}/stalled"]))
            wait_until(lambda: len(stalled_keys) >= connection_count // 2)
            time.sleep(0.5)  # The job sends all requests that it may.
            with ThreadPoolExecutor(1) as pool:
                pool.submit(worker.submit_job, replace_input(job, paths=[f"s3://{BUCKET}/healthy"]))
                is_served = has_healthy_request.wait(2)
                wait_until(lambda: stalled_counts)
                is_released.set()
            assert is_served
            assert stalled_counts[0] < connection_count
        finally:
            is_released.set()


def test_very_many_narrow_files_equal_one_file_and_a_change_is_refused(deployment):
    """Such files are opened for each read, and their footers are cached in batches."""
    file_count, row_count = 4200, 2
    table = create_table(file_count * row_count)
    directory = deployment.directory / "narrow"
    directory.mkdir()
    table = table.append_column("row_index", pa.array(range(len(table))))
    for index in range(file_count):
        pyarrow.parquet.write_table(table.slice(index * row_count, row_count), directory / f"{index:04}.parquet")
    pyarrow.parquet.write_table(table, deployment.directory / "flat.parquet")
    worker, _ = (deployment.start_worker(launcher=LAUNCHER) for _ in range(2))
    job = create_job(input={"paths": [str(directory)]})
    job = replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])
    expected = worker.run_job(create_job(input={"paths": [str(deployment.directory / "flat.parquet")]}))
    assert worker.run_job(job, worker_count=2) == expected
    pyarrow.parquet.write_table(table.slice(0, row_count), directory / "4000.parquet")
    status = worker.wait_for_outcome(worker.submit_job(job, worker_count=2))
    assert status["state"] == "refused"
    assert '4000.parquet": it changed after it was pinned' in status["error"]
