"""S3 objects that change, have unusual keys, or are described incompletely."""

import bz2
import gzip
import json
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest
from deployment import Deployment, replace_input
from pyarrow.fs import FileSelector
from s3_fault_proxy import FaultHandler, run_fault_proxy
from s3_servers import BUCKET, REQUESTS_PER_READ
from support.jobs import create_job, create_table
from support.open_bugs import check_promise, mark_open_bug
from support.program import run_command, wait_until

JOB = create_job(input={"paths": [f"s3://{BUCKET}/table/input"]})


@pytest.fixture
def proxy(tmp_path):
    with run_fault_proxy(tmp_path) as proxy:
        yield proxy


@pytest.fixture
def deployment(tmp_path, proxy):
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        yield deployment


@pytest.fixture
def worker(deployment):
    return deployment.start_worker()


def count_rows(worker, job=JOB):
    return json.loads(worker.run_job(job))["row_count"]


def read_refusal(worker, job=JOB):
    status = worker.wait_for_outcome(worker.submit_job(job))
    assert status["state"] == "refused", status
    return status["error"]


def encode_csv(table):
    stream = pa.BufferOutputStream()
    pyarrow.csv.write_csv(table, stream)
    return stream.getvalue().to_pybytes()


def test_job_reads_only_changed_object(proxy, worker):
    def put_part(index, seed):
        random = np.random.default_rng(seed)
        row_count = 33_001  # A directory with this many rows has its own stripe.
        table = create_table(row_count, seed, **{name: random.random(row_count) for name in features})
        proxy.put_table(f"table/input/{index}/a.parquet", table)

    def count_read_bytes():
        job_path = worker.submit_job(job)
        worker.wait_for_result(job_path)
        return worker.request_document(f"{job_path}/report")["input_bytes_read"] / REQUESTS_PER_READ

    features = [f"f{index}" for index in range(20)]
    for index in range(10):
        put_part(index, index)
    job = JOB | {"features": ["x", "channel", *features]}
    job["manifest"] = worker.wait_for_outcome(worker.submit_job(job))["details"]["manifest"]
    job.pop("max_bins", None)
    count_read_bytes()
    assert count_read_bytes() == 0
    part_bytes = proxy.file_system.get_file_info(f"{BUCKET}/table/input/0/a.parquet").size
    for index in (0, 4, 10):
        put_part(index, 100 + index)
        assert 0.9 * part_bytes < count_read_bytes() < 3 * part_bytes


def test_reads_unusual_keys_on_several_pages(proxy, worker):
    names = ["a&#xA;b", "a&amp;b", "a&b", "a+b", "a b", "a%20b", " a", "ä<'>"]
    for index in range(1050):
        proxy.put_object(f"table/input/_{index}+ %.crc", b"")
    for seed, name in enumerate(names):
        proxy.put_table(f"table/input/{name}.parquet", create_table(seed=seed))
    assert count_rows(worker) == 1200 * len(names)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
@pytest.mark.parametrize("part_count", [2, 6])
def test_counts_rows_of_prefix_that_is_rewritten_after_listing(proxy, worker, suffix, part_count):
    def write_parts(count):
        proxy.file_system.delete_dir_contents(f"{BUCKET}/table", missing_dir_ok=True)
        for index in range(count):
            proxy.put_table(
                f"table/input/{index}.{suffix}", create_table(1200).slice(index * 1200 // count, 1200 // count)
            )

    lock, pending_counts = threading.Lock(), [part_count]

    def serve_request(handler):
        with lock:
            if handler.key.endswith(suffix) and pending_counts:
                write_parts(pending_counts.pop())
        handler.forward_request()

    write_parts(3)
    proxy.serve_request = serve_request
    assert count_rows(worker) == 1200
    assert not pending_counts


def test_refuses_deleted_object_of_inventory(proxy, worker):
    for seed in range(2):
        proxy.put_table(f"table/input/{seed}.parquet", create_table(seed=seed))
    job = replace_input(JOB, inventory=worker.request_document("/v1/inventories", {"job": JOB})["digest"])
    proxy.file_system.delete_file(f"{BUCKET}/table/input/1.parquet")
    assert re.search("1.parquet.*deleted", read_refusal(worker, job))


def test_object_without_etag_is_refused_or_read_again(proxy, worker):
    def remove_etags(handler):
        handler.wfile.write(re.sub(rb"(?i)(\r\n|</?)ETag(?=[:>])", rb"\1XTag", handler.fetch_response()))

    table = create_table()
    proxy.put_table("table/input/a.csv", table)
    job = replace_input(JOB, reader_version=3)
    job["manifest"] = json.loads(worker.run_job(job))["manifest"]
    expected_policies = {}
    for serve_request in (FaultHandler.forward_request, remove_etags):
        proxy.serve_request = serve_request
        for labels in (table["accepted"].to_numpy(), 1 - table["accepted"].to_numpy()):
            proxy.put_table("table/input/a.csv", create_table(accepted=labels))
            policy = worker.run_job(job)
            assert policy == expected_policies.setdefault(labels[0], policy)
    assert "no ETag" in read_refusal(worker)


def test_credentials_need_only_the_prefix_of_the_input(proxy, worker):
    proxy.put_table("table/input/a.parquet", create_table())
    proxy.serve_request = lambda handler: (
        handler.forward_request() if handler.key.startswith("table/input/") else handler.deny_request()
    )
    assert count_rows(worker) == count_rows(worker) == 1200


def test_recognizes_table_despite_transient_denials(proxy, worker):
    proxy.put_table("table/input/a.parquet", create_table())
    proxy.put_object("table/_delta_log/0.json", b"{}")
    denials = iter(range(8))
    proxy.serve_request = lambda handler: (
        handler.deny_request()
        if handler.key == "table/_delta_log/" and next(denials, None) is not None
        else handler.forward_request()
    )
    assert "Delta Lake" in read_refusal(worker)


@pytest.mark.parametrize(
    ("name", "old_bytes", "new_bytes"),
    [
        ("a.csv.gz", b"\x1f\x8b\x08", b"\x1f\x8b\x09"),
        ("a.csv", b'"accepted"', b'"accepteD"'),
        ("a.csv", b'"control"', b'"contrOl"'),
        ("a.csv", b"\n0.", b"\nx."),
        ("a.parquet", b"accepted", b"accepteD"),
    ],
)
def test_corrupt_response_does_not_affect_later_job(proxy, worker, name, old_bytes, new_bytes):
    def corrupt_response(handler):
        handler.wfile.write(handler.fetch_response().replace(old_bytes, new_bytes))

    if name.endswith(".gz"):
        proxy.put_object(f"table/input/{name}", gzip.compress(encode_csv(create_table())))
    else:
        proxy.put_table(f"table/input/{name}", create_table())
    proxy.serve_request = corrupt_response
    read_refusal(worker)
    proxy.serve_request = FaultHandler.forward_request
    assert count_rows(worker) == 1200


@pytest.mark.parametrize(("worker_count", "response_count"), [(1, 1), (1, REQUESTS_PER_READ), (3, REQUESTS_PER_READ)])
@pytest.mark.parametrize(
    ("name", "old_bytes", "new_bytes"),
    [
        ("a.csv", b'"control"', b'"contrOl"'),
        ("a.csv", b'"accepted"', b'"accepteD"'),
        ("a.csv", b"\n0.", b"\nx."),
        ("a.parquet", b"accepted", b"accepteD"),
        ("a.csv", b"\n0.", b"x0."),
    ],
)
def test_job_survives_one_corrupt_response(proxy, deployment, worker_count, response_count, name, old_bytes, new_bytes):
    corruptions = iter([True] * response_count)

    def corrupt_first_match(handler):
        response = handler.fetch_response()
        if old_bytes in response and next(corruptions, False):
            response = response.replace(old_bytes, new_bytes, 1)
        handler.wfile.write(response)

    worker, *_ = [deployment.start_worker() for _ in range(worker_count)]
    proxy.put_table(f"table/input/{name}", create_table())
    proxy.serve_request = corrupt_first_match
    policy = worker.wait_for_result(worker.submit_job(JOB, worker_count=worker_count))
    assert not list(corruptions)
    proxy.put_table(f"copy/{name}", create_table())
    assert policy == worker.run_job(replace_input(JOB, paths=[f"s3://{BUCKET}/copy"]))


@pytest.mark.parametrize(("old_bytes", "new_bytes"), [(b'"control"', b'"invalid"'), (b"\n0.", b"\ninvalid")])
def test_invalid_object_is_refused_without_a_failure_timeout(proxy, deployment, old_bytes, new_bytes):
    worker, *_ = [deployment.start_worker("--failure-timeout", "600s") for _ in range(4)]
    proxy.put_object("table/input/a.csv", encode_csv(create_table()).replace(old_bytes, new_bytes))
    for _ in range(5):
        status = worker.wait_for_outcome(worker.submit_job(JOB, worker_count=4))
        assert status["state"] == "refused" and "invalid" in status["error"]


@pytest.mark.parametrize("title", [b"", b"Monthly export\n"])
def test_corrupt_csv_header_is_not_pinned_as_a_title(proxy, worker, title):
    corruptions = iter([True] * REQUESTS_PER_READ)

    def corrupt_first_header(handler):
        response = handler.fetch_response()
        if b'"channel",' in response and next(corruptions, False):
            response = response.replace(b'"channel",', b'"channel"<', 1)
        handler.wfile.write(response)

    proxy.put_object("table/input/a.csv", title + encode_csv(create_table(id=np.arange(1200))))
    proxy.serve_request = corrupt_first_header
    assert count_rows(worker) == 1200
    assert not list(corruptions)


def test_inventory_repeats_corrupt_response(proxy, worker):
    corruptions = iter([True] * REQUESTS_PER_READ)

    def corrupt_first_response(handler):
        response = bytearray(handler.fetch_response())
        if len(response) > 5000 and next(corruptions, False):
            response[-1000] ^= 1
        handler.wfile.write(response)

    proxy.put_object("table/input/a.csv.gz", gzip.compress(encode_csv(create_table())))
    proxy.serve_request = corrupt_first_response
    assert count_rows(worker) == 1200
    assert not list(corruptions)


def test_timeout_expires_while_inventory_keeps_failing(tmp_path, proxy, deployment, worker):
    def withhold_objects(handler):
        if handler.key.endswith(".parquet") and handler.operation == "GET":
            handler.wfile.write(b"HTTP/1.1 412 Precondition Failed\r\nContent-Length: 0\r\n\r\n")
        else:
            handler.forward_request()

    proxy.put_table("table/input/a.parquet", create_table())
    proxy.serve_request = withhold_objects
    (tmp_path / "job.json").write_text(json.dumps(JOB))
    arguments = ["run", tmp_path / "job.json", "--cluster", worker.address, "--timeout", "5s"]
    message = run_command(*arguments, exit_code=3, env=deployment.environment, timeout=90).stderr
    assert "no progress" in message


def report_missing_bucket(handler):
    body = b"" if handler.command == "HEAD" else b"<Error><Code>NoSuchBucket</Code></Error>"
    handler.wfile.write(b"HTTP/1.1 404 Not Found\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


@pytest.mark.parametrize(("is_listed", "outage_seconds"), [(False, 0.5), (True, 4)], ids=["first_listing", "later"])
def test_inventory_waits_for_missing_bucket(proxy, worker, is_listed, outage_seconds):
    request_times = []

    def serve_request(handler):
        if request_times or not is_listed or handler.key.endswith(".parquet"):
            request_times.append(time.monotonic())
        if request_times and request_times[-1] - request_times[0] < outage_seconds:
            report_missing_bucket(handler)
        else:
            handler.forward_request()

    proxy.put_table("table/input/a.parquet", create_table())
    proxy.serve_request = serve_request
    assert count_rows(worker) == 1200


@pytest.mark.parametrize(("is_listed", "failure_timeout"), [(False, "60"), (True, "0.3")], ids=["mistyped", "deleted"])
def test_refuses_bucket_that_stays_missing(proxy, deployment, is_listed, failure_timeout):
    worker = deployment.start_worker("--failure-timeout", failure_timeout)
    if is_listed:
        proxy.put_table("table/input/a.parquet", create_table())
        worker.request_document("/v1/inventories", {"job": JOB})
    proxy.serve_request = report_missing_bucket
    assert "HTTP status 404" in read_refusal(worker)


def test_job_waits_for_missing_bucket(proxy, worker):
    proxy.put_table("table/input/a.parquet", create_table())
    job = replace_input(JOB, inventory=worker.request_document("/v1/inventories", {"job": JOB})["digest"])
    proxy.serve_request = report_missing_bucket
    job_path = worker.submit_job(job)
    wait_until(lambda: "HTTP status 404" in worker.log_path.read_text())
    proxy.serve_request = FaultHandler.forward_request
    assert json.loads(worker.wait_for_result(job_path))["row_count"] == 1200


def upload_large_csv_job(proxy, deployment, is_compressed=False):
    """Stores two objects with 91 MiB of text each."""
    job = deployment.generate_job("--format", "csv", "--files", 2, row_count=600_000, feature_count=20)
    for path in (deployment.directory / "loans600000/data").iterdir():
        if is_compressed:
            proxy.put_object(f"table/input/{path.name}.gz", gzip.compress(path.read_bytes(), 1))
        else:
            proxy.put_object(f"table/input/{path.name}", path.read_bytes())
    deployment.thread_count = 4
    return replace_input(job, paths=JOB["input"]["paths"]) | {"tree": {"max_depth": 4}, "max_bins": 256}


def test_gzip_objects_beyond_cache_are_not_fetched_for_each_column(proxy, deployment):
    job = upload_large_csv_job(proxy, deployment, is_compressed=True)
    size_bytes = sum(file.size for file in proxy.file_system.get_file_info(FileSelector(f"{BUCKET}/table/input")))
    deployment.memory_limit = "128MiB"
    worker = deployment.start_worker("--disk-limit", "700MiB")
    job_path = worker.submit_job(job)
    worker.wait_for_result(job_path)
    assert worker.request_document(f"{job_path}/report")["input_bytes_read"] / REQUESTS_PER_READ < 5 * size_bytes


@pytest.mark.parametrize("is_compressed", [False, True], ids=["plain", "gzip"])
def test_csv_job_stays_within_smallest_memory_limit(proxy, deployment, is_compressed):
    job = upload_large_csv_job(proxy, deployment, is_compressed)
    with deployment.start_checked_worker(64, "--disk-limit", "700MiB") as worker:
        worker.run_job(job)


@pytest.mark.parametrize("limit_mib", [128, 256])
def test_inventory_of_gzip_objects_stays_within_memory_limit(proxy, deployment, limit_mib):
    job = upload_large_csv_job(proxy, deployment, is_compressed=True)
    with deployment.start_checked_worker(limit_mib) as worker:
        assert worker.request_document("/v1/inventories", {"job": job})["row_count"] == 600_000


def test_concurrent_csv_inventories_stay_within_smallest_memory_limit(proxy, deployment):
    request_count = 16
    for index in range(request_count):
        proxy.put_object(f"table/{index}/rows.csv", b"x,y\n" + (b"7" * 61 + b",1\n") * 200_000)
    jobs = [replace_input(JOB, paths=[f"s3://{BUCKET}/table/{index}"]) for index in range(request_count)]
    with deployment.start_checked_worker(64) as worker, ThreadPoolExecutor(request_count) as executor:
        documents = executor.map(lambda job: worker.request_document("/v1/inventories", {"job": job}), jobs)
        assert [document["row_count"] for document in documents] == [200_000] * request_count


def test_concurrent_bzip2_inventories_of_objects_and_files_stay_within_smallest_memory_limit(
    proxy, deployment, tmp_path
):
    random = np.random.default_rng(0)
    row_count = 80_000  # Compressed, they exceed one request of 4 MiB.
    content = bz2.compress(b"x,y\n" + b"".join(random.bytes(60).hex().encode() + b",1\n" for _ in range(row_count)))
    paths = []
    for index in range(4):
        proxy.put_object(f"table/{index}.csv.bz2", content)
        (tmp_path / f"{index}.csv.bz2").write_bytes(content)
        paths += [f"s3://{BUCKET}/table/{index}.csv.bz2", f"{tmp_path}/{index}.csv.bz2"]
    jobs = [replace_input(JOB, paths=[path]) for path in paths]
    with (
        deployment.start_checked_worker(64, "--disk-limit", "200MiB") as worker,
        ThreadPoolExecutor(len(jobs)) as executor,
    ):
        documents = executor.map(lambda job: worker.request_document("/v1/inventories", {"job": job}), jobs)
        assert [document["row_count"] for document in documents] == [row_count] * len(jobs)


def test_stalled_s3_inventory_does_not_delay_local_inventory(proxy, deployment, tmp_path):
    content = b"x,y\n" + (b"7" * 61 + b",1\n") * 200_000
    proxy.put_object("table/input/rows.csv", content)
    local_path = tmp_path / "rows.csv"
    local_path.write_bytes(content)
    is_stalled, is_released = threading.Event(), threading.Event()

    def serve_request(handler):
        if handler.operation == "GET":
            is_stalled.set()
            is_released.wait()
        handler.forward_request()

    proxy.serve_request = serve_request
    deployment.memory_limit = "64MiB"
    worker = deployment.start_worker()
    with ThreadPoolExecutor() as executor:
        try:
            s3_request = executor.submit(worker.request_document, "/v1/inventories", {"job": JOB})
            wait_until(is_stalled.is_set)
            local_job = replace_input(JOB, paths=[str(local_path)])
            assert worker.request_document("/v1/inventories", {"job": local_job})["row_count"] == 200_000
        finally:
            is_released.set()
        # It would have failed if the local inventory had waited for its timeout.
        assert s3_request.result()["row_count"] == 200_000


@mark_open_bug("a stalled inspection keeps its share of the memory for S3 objects")
def test_stalled_s3_inventory_does_not_delay_inventory_of_other_object(proxy, deployment):
    for name in ("input", "other"):
        proxy.put_object(f"table/{name}/rows.csv", b"x,y\n" + (b"7" * 61 + b",1\n") * 200_000)
    is_stalled, is_released = threading.Event(), threading.Event()

    def serve_request(handler):
        if handler.operation == "GET" and handler.key.startswith("table/input/"):
            is_stalled.set()
            is_released.wait()
        handler.forward_request()

    proxy.serve_request = serve_request
    deployment.memory_limit = "64MiB"
    worker = deployment.start_worker()
    with ThreadPoolExecutor() as executor:
        try:
            executor.submit(worker.request_document, "/v1/inventories", {"job": JOB})
            wait_until(is_stalled.is_set)
            other_job = replace_input(JOB, paths=[f"s3://{BUCKET}/table/other"])
            request = executor.submit(worker.request_document, "/v1/inventories", {"job": other_job})
            has_ended = bool(wait([request], timeout=4).done)  # The stalled read times out after 10 s.
        finally:
            is_released.set()
        assert request.result()["row_count"] == 200_000
    check_promise(has_ended, "the inventory waits for the stalled object")
