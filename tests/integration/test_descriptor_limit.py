"""Decoded files and HTTP connections stay within their shares of the descriptors and the disk."""

import contextlib
import json
import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow as pa
import pytest
from deployment import Deployment
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET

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
