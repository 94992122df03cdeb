"""The bytes and the concurrency of requests for S3 input, at a low --memory-limit and beside other work."""

import gzip
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from deployment import Deployment, replace_input
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.jobs import create_job, create_table
from support.program import wait_until

JOB = create_job(input={"paths": [f"s3://{BUCKET}/input"]})


@pytest.fixture
def proxy(tmp_path):
    with run_fault_proxy(tmp_path, uses_tls=True) as proxy:
        yield proxy


@pytest.fixture
def deployment(tmp_path, proxy):
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        yield deployment


def record_response_sizes(proxy):
    """Returns a list that receives the size of each later response."""
    response_sizes = []

    def serve_request(handler):
        response = handler.fetch_response()
        response_sizes.append(len(response))
        handler.wfile.write(response)

    proxy.serve_request = serve_request
    return response_sizes


def detect_concurrent_reads(proxy, request_count):
    """Returns an event that is set once `request_count` GET requests are in flight. It delays them until then."""
    event = threading.Event()
    handlers = set()

    def serve_request(handler):
        if handler.operation == "GET":
            handlers.add(handler)
            if len(handlers) >= request_count:
                event.set()
            event.wait(0.3)
            handlers.remove(handler)
        handler.forward_request()

    proxy.serve_request = serve_request
    return event


def count_inventory_rows(worker, job=JOB):
    return worker.request_document("/v1/inventories", {"job": job})["row_count"]


def test_inspection_without_cached_chunks_reads_each_csv_block_once(proxy, deployment):
    content = b"x,y\n" + (b"7" * 61 + b",1\n") * 300_000
    proxy.put_object("input/rows.csv", content)
    response_sizes = record_response_sizes(proxy)
    deployment.memory_limit = "64MiB"
    assert count_inventory_rows(deployment.start_worker()) == 300_000
    assert sum(response_sizes) < 2 * len(content)


def test_objects_are_inspected_concurrently_beside_blocked_inventory(proxy, deployment, file_faults, tmp_path):
    (tmp_path / "mount").mkdir()
    for index in range(16):
        (tmp_path / f"mount/{index}.csv").write_bytes(b"x,y\n%d,1\n" % index)
        proxy.put_table(f"input/{index}.csv", create_table(100, index))
    has_concurrent_reads = detect_concurrent_reads(proxy, 8)
    deployment.memory_limit = "1GiB"
    worker = deployment.start_worker(launcher=file_faults.launcher)
    blocked_job = replace_input(JOB, paths=[str(tmp_path / "mount")])
    with ThreadPoolExecutor() as executor, file_faults.enable_fault("blocked_read", "*/mount/*"):
        executor.submit(worker.send_request, "POST", "/v1/inventories", {"job": blocked_job})
        file_faults.wait_for_injection("blocked_read")
        assert count_inventory_rows(worker) == 1600
    assert has_concurrent_reads.is_set()


@pytest.mark.parametrize("csv_indices", [[], [12, 13]], ids=["parquet", "mixed"])
def test_parquet_objects_without_suffix_are_inspected_concurrently(proxy, deployment, csv_indices):
    for index in range(16):
        if index in csv_indices:
            proxy.put_object(f"input/{index:06}_0", b"x,y\n" + b"%d,1\n" % index * 100)
        else:
            proxy.put_table(f"input/{index:06}_0", create_table(100, index))
    has_concurrent_reads = detect_concurrent_reads(proxy, 8)
    deployment.memory_limit = "64MiB"
    assert count_inventory_rows(deployment.start_worker()) == 1600
    assert has_concurrent_reads.is_set()


@pytest.mark.parametrize("suffix", ["", ".gz"], ids=["plain", "gzip"])
def test_csv_job_beside_large_job_is_not_fetched_for_each_column(proxy, deployment, suffix):
    job = deployment.generate_job("--format", "csv", "--files", 3, row_count=200_000, feature_count=20)
    job = replace_input(job, paths=JOB["input"]["paths"]) | {"tree": {"max_depth": 4}, "max_bins": 256}
    size_bytes = 0
    for path in (deployment.directory / "loans200000/data").iterdir():
        content = gzip.compress(path.read_bytes(), 1) if suffix else path.read_bytes()
        proxy.put_object(f"input/{path.name}{suffix}", content)
        size_bytes += len(content)
    response_sizes = record_response_sizes(proxy)
    deployment.thread_count, deployment.memory_limit = 2, "256MiB"
    worker = deployment.start_worker("--disk-limit", "2GiB")
    worker.submit_job(deployment.generate_job("--job-only", row_count=10**10))
    job_path = worker.submit_job(job)
    max_bytes = 8 * size_bytes
    wait_until(lambda: sum(response_sizes) > max_bytes or worker.request_document(job_path)["state"] == "succeeded")
    assert sum(response_sizes) <= max_bytes
