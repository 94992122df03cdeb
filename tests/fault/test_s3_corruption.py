"""S3 responses over plain HTTP are corrupted in transit, and still parse."""

import itertools
import json
import re
import struct

import pyarrow as pa
import pyarrow.parquet
import pytest
from deployment import Deployment, replace_input
from s3_fault_proxy import FaultHandler, run_fault_proxy
from s3_servers import BUCKET
from support.jobs import create_job, create_table
from support.program import wait_until

JOB = create_job(input={"paths": [f"s3://{BUCKET}/input"]})
TABLE = create_table()


@pytest.fixture
def proxy(tmp_path):
    with run_fault_proxy(tmp_path) as proxy:
        yield proxy


@pytest.fixture
def worker(tmp_path, proxy):
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        yield deployment.start_worker()


def compute_result(worker, job):
    """Returns the policy and the data fingerprint."""
    job_path = worker.submit_job(job)
    return worker.wait_for_result(job_path), worker.request_document(job_path)["details"]["data_fingerprint"]


def corrupt_first_responses(proxy, corrupt_response):
    """Applies `corrupt_response` to the first response to each request. Returns a list of the affected keys."""
    counters, keys = {}, []

    def serve_request(handler):
        response = handler.fetch_response()
        counter = counters.setdefault((handler.command, handler.path, handler.headers["Range"]), itertools.count())
        if next(counter) == 0 and (corrupted := corrupt_response(handler, response)) != response:
            keys.append(handler.key)
            response = corrupted
        handler.wfile.write(response)

    proxy.serve_request = serve_request
    return keys


def change_csv_value(_, response):
    return response.replace(b"\n-0.", b"\n10.", 1)


def change_parquet_value(_, response):
    value = TABLE["x"][0].as_py()
    return response.replace(struct.pack("<d", value), struct.pack("<d", -value))


def shorten_object(handler, response):
    """Subtracts the size of a CSV object's last row from its Content-Length."""
    if handler.operation != "HEAD" or not handler.key.endswith(".csv"):
        return response
    content = handler.server.file_system.open_input_stream(f"{BUCKET}/{handler.key}").read()
    return re.sub(rb"Content-Length: \d+", b"Content-Length: %d" % (content.rindex(b"\n", 0, -1) + 1), response)


def duplicate_key(handler, response):
    return response.replace(b"O.csv", b"N.csv") if handler.operation == "LIST" else response


@pytest.mark.parametrize("target", ["csv_value", "parquet_value", "size", "key"])
def test_corrupt_response_changes_no_result(proxy, worker, target):
    for prefix in ("input", "copy"):
        proxy.put_table(f"{prefix}/N.csv", create_table(seed=1))
        if target == "parquet_value":
            stream = pa.BufferOutputStream()
            pyarrow.parquet.write_table(TABLE, stream, compression="none")
            proxy.put_object(f"{prefix}/O.parquet", stream.getvalue())
        else:
            proxy.put_table(f"{prefix}/O.csv", TABLE)
    expected = compute_result(worker, replace_input(JOB, paths=[f"s3://{BUCKET}/copy"]))
    corruptions = {
        "csv_value": change_csv_value,
        "parquet_value": change_parquet_value,
        "size": shorten_object,
        "key": duplicate_key,
    }
    keys = corrupt_first_responses(proxy, corruptions[target])
    assert compute_result(worker, JOB) == expected
    assert keys


def test_job_waits_while_no_two_responses_agree(tmp_path, proxy):
    proxy.put_table("input/a.csv", TABLE)
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        worker = deployment.start_worker()
        job = replace_input(JOB, inventory=worker.request_document("/v1/inventories", {"job": JOB})["digest"])
        expected_policy = worker.run_job(job)
        assert worker.stop_process() == 0
        counter = itertools.count()

        def replace_last_bytes(handler):
            response = handler.fetch_response()
            handler.wfile.write(response[:-6] + b"%06d" % next(counter) if handler.operation == "GET" else response)

        proxy.serve_request = replace_last_bytes
        worker = deployment.start_worker()
        job_path = worker.submit_job(job)
        wait_until(lambda: "corrupted in transit" in json.dumps(worker.request_document(job_path)))
        proxy.serve_request = FaultHandler.forward_request
        assert worker.wait_for_result(job_path) == expected_policy


def test_corrupt_response_of_store_is_requested_again(tmp_path, proxy):
    with Deployment(tmp_path, f"s3://{BUCKET}/store", proxy.variables) as deployment:
        worker = deployment.start_worker()
        job_path = worker.submit_job(deployment.generate_job("--job-only"))
        expected_policy = worker.wait_for_result(job_path)
        assert worker.stop_process() == 0
        pending_keys = {f"store/{name}/{job_path.rpartition('/')[2]}": True for name in ("records", "outcomes")}

        def corrupt_first_response(handler):
            response = bytearray(handler.fetch_response())
            if handler.operation == "GET" and pending_keys.pop(handler.key, False):
                response[-1] ^= 1
            handler.wfile.write(response)

        proxy.serve_request = corrupt_first_response
        assert deployment.start_worker().send_request("GET", job_path + "/result").body == expected_policy
        assert not pending_keys


@pytest.mark.parametrize(("uses_tls", "fetch_count"), [(False, 2), (True, 1)])
def test_only_plain_http_needs_second_response(tmp_path, uses_tls, fetch_count):
    sizes = []

    def record_size(handler):
        response = handler.fetch_response()
        if handler.operation == "GET":
            sizes.append(len(response.partition(b"\r\n\r\n")[2]))
        handler.wfile.write(response)

    with run_fault_proxy(tmp_path, uses_tls) as proxy, Deployment(tmp_path, variables=proxy.variables) as deployment:
        proxy.put_table("input/a.csv", TABLE)
        proxy.serve_request = record_size
        deployment.start_worker().run_job(JOB)
        assert sum(sizes) == fetch_count * proxy.file_system.get_file_info(f"{BUCKET}/input/a.csv").size


@pytest.mark.parametrize("name", ["part-", "_JOB", "_SUCCESS"])
def test_corrupt_status_of_write_does_not_refuse_apply(proxy, worker, name):
    def change_status(handler, response):
        is_affected = handler.operation == "PUT" and name in handler.key
        return response.replace(b"HTTP/1.1 200", b"HTTP/1.1 300", 1) if is_affected else response

    proxy.put_table("input/a.parquet", TABLE)
    parameters = {"policy": json.loads(worker.run_job(JOB)), "keys": ["x"], "output": f"s3://{BUCKET}/output"}
    keys = corrupt_first_responses(proxy, change_status)
    worker.run_job(JOB, kind="apply", parameters=parameters)
    assert keys
    assert pyarrow.parquet.read_table(f"{BUCKET}/output", filesystem=proxy.file_system).num_rows == TABLE.num_rows


def put_uncompressed_table(proxy, key):
    """Returns the object's content."""
    stream = pa.BufferOutputStream()
    table = create_table(200_000)
    pyarrow.parquet.write_table(table, stream, compression="none", write_page_checksum=True)
    proxy.put_object(key, stream.getvalue())
    return stream.getvalue().to_pybytes()


@pytest.mark.parametrize("target", ["value", "encoding", "status"])
def test_corrupt_response_with_page_checksums_changes_no_result(proxy, worker, target):
    for prefix in ("input", "copy"):
        content = put_uncompressed_table(proxy, f"{prefix}/a.parquet")
    expected = compute_result(worker, replace_input(JOB, paths=[f"s3://{BUCKET}/copy"]))
    replacements = {
        "value": (content[5000:5008], struct.pack("<d", 1e9)),
        # PLAIN becomes BYTE_STREAM_SPLIT in a page header, which no checksum covers.
        "encoding": (b"\x15\x00\x15\x06\x15\x06", b"\x15\x12\x15\x06\x15\x06"),
        "status": (b"HTTP/1.1 206", b"HTTP/1.1 406"),
    }
    keys = corrupt_first_responses(proxy, lambda _, response: response.replace(*replacements[target], 1))
    assert compute_result(worker, JOB) == expected
    assert keys
