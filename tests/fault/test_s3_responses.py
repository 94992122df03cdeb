"""Connections to S3 end within a response."""

import json
import random
import re
import threading
from collections import Counter

import pyarrow.parquet
import pytest
from deployment import Deployment
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.jobs import create_job, create_table, write_job

# By operation, first segment of the key, and status.
REQUIRED_KINDS = {
    ("HEAD", "input", 200),
    ("HEAD", "input", 404),
    ("LIST", "input", 200),
    ("GET", "input", 206),
    ("HEAD", "store", 200),
    ("HEAD", "store", 404),
    ("GET", "store", 200),
    ("GET", "store", 404),
    ("PUT", "store", 200),
    ("LIST", "store", 200),
    ("DELETE", "store", 204),
    ("LIST", "output", 200),
    ("GET", "output", 206),
    ("PUT", "output", 200),
    ("PUT", "output", 412),
}


def list_cut_offsets(response):
    """Returns the start of each header line, two offsets within lines, and up to three in the body."""
    body_offset = response.index(b"\r\n\r\n") + 4
    offsets = [0, 10, body_offset - 1, *(match.end() for match in re.finditer(b"\r\n", response[:body_offset]))]
    offsets += [(body_offset + len(response)) // 2, len(response) - 1] if len(response) > body_offset else []
    return [offset for offset in offsets if offset < len(response)]


class ResponseCutter:
    """Cuts each kind of response at each offset, by close and by reset, and one request at most 4 times in a row."""

    def __init__(self, seed):
        self.seed, self.lock = seed, threading.Lock()
        self.remaining_cuts_by_kind, self.cut_counts_by_request = {}, Counter()

    def select_cut(self, handler, response):
        kind = (handler.operation, handler.key.split("/")[0], int(response[9:12]))
        request = (handler.operation, handler.key)
        offsets = list_cut_offsets(response)
        if kind not in self.remaining_cuts_by_kind:
            cuts = [(index, is_reset) for index in range(len(offsets)) for is_reset in (False, True)]
            self.remaining_cuts_by_kind[kind] = random.Random(self.seed).sample(cuts, len(cuts))
        self.cut_counts_by_request[request] += 1
        if not self.remaining_cuts_by_kind[kind] or self.cut_counts_by_request[request] % 5 == 0:
            return None, False
        index, is_reset = self.remaining_cuts_by_kind[kind].pop()
        return offsets[index % len(offsets)], is_reset

    def serve_request(self, handler):
        response = handler.fetch_response()
        with self.lock:
            offset, is_reset = self.select_cut(handler, response)
        handler.wfile.write(response[:offset])
        if offset is not None:
            handler.end_connection(is_reset)

    def list_unfinished_kinds(self):
        with self.lock:
            return [kind for kind in REQUIRED_KINDS if self.remaining_cuts_by_kind.get(kind, True)]


@pytest.mark.parametrize("uses_tls", [False, True])
def test_cut_responses_change_no_result(tmp_path, cluster, uses_tls):
    names = ["a.csv", "b.parquet", "parts/c.csv", "parts/d.parquet"]
    tables = [create_table(seed=seed) for seed in range(len(names))]
    expected_policy = cluster.compute_policy(write_job(tmp_path, create_job(), tables))
    policy_path, job_path = tmp_path / "policy.json", tmp_path / "s3_job.json"
    policy_path.write_text(expected_policy)
    with (
        run_fault_proxy(tmp_path, uses_tls) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", proxy.variables) as deployment,
    ):
        cutter = ResponseCutter(seed=1)
        proxy.serve_request = cutter.serve_request
        for round_index in range(30):
            # A new worker has no cached objects.
            worker = deployment.start_worker()
            for name, table in zip(names, tables, strict=True):
                proxy.put_table(f"input/{round_index}/{name}", table)
            paths = [f"s3://{BUCKET}/input/{round_index}/{name}" for name in (*names[:2], "parts")]
            job_path.write_text(json.dumps(create_job(input={"paths": paths})))
            assert deployment.read_output("run", job_path, "--cluster", worker.address) == expected_policy
            output = f"{BUCKET}/output/{round_index}"
            arguments = [policy_path, "--input", *paths, "--output", f"s3://{output}", "--cluster", worker.address]
            deployment.read_output("apply", *arguments, "--key", "x")
            assert pyarrow.parquet.read_table(output, filesystem=proxy.file_system).num_rows == sum(map(len, tables))
            assert worker.send_request("GET", f"/v1/jobs/{round_index:024x}").status == 404
            # A job's record is found by HEAD, but an inventory by GET.
            assert worker.send_request("GET", f"/v1/inventories/{round_index:064x}").status == 404
            assert worker.stop_process() == 0
            if not cutter.list_unfinished_kinds():
                break
        assert not cutter.list_unfinished_kinds()


@pytest.mark.parametrize(
    ("status", "page_headers"),
    [
        (302, None),
        (404, None),
        (405, None),
        (302, b"Content-Type: text/plain\r\n"),
        (301, b"Content-Type: text/html\r\n"),
        (307, b"Content-Type: text/html; charset=utf-8\r\nx-amz-request-id: 1\r\n"),
    ],
)
def test_gateway_404_changes_no_result(tmp_path, cluster, status, page_headers):
    """With `page_headers`, the gateway redirects to a maintenance page with the status 200."""
    tables = [create_table(seed=seed) for seed in range(2)]
    expected_policy = cluster.compute_policy(write_job(tmp_path, create_job(), tables))
    lock, request_counts = threading.Lock(), Counter()

    def serve_request(handler):
        def send_page(page_status, headers):
            body = b"" if handler.command == "HEAD" else b"404 page not found\n"
            headers += b"Content-Length: %d\r\n" % len(body)
            handler.wfile.write(b"HTTP/1.1 %d Gateway\r\n%s\r\n%s" % (page_status, headers, body))

        if handler.path == "/gateway/maintenance":
            return send_page(200, page_headers + b'ETag: "1"\r\n')
        kind = (handler.operation, handler.key.split("/")[0])
        with lock:
            request_counts[kind] += 1
            has_route = request_counts[kind] > 4
        if has_route:
            return handler.forward_request()
        return send_page(status, b"Location: /gateway/maintenance\r\n" if page_headers else b"")

    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, f"s3://{BUCKET}/store", proxy.variables) as deployment,
    ):
        worker = deployment.start_worker()
        for name, table in zip(["a.parquet", "parts/b.parquet"], tables, strict=True):
            proxy.put_table(f"input/{name}", table)
        proxy.serve_request = serve_request
        job = create_job(input={"paths": [f"s3://{BUCKET}/input/{name}" for name in ("a.parquet", "parts")]})
        assert worker.run_job(job).decode() == expected_policy
        parameters = {"policy": json.loads(expected_policy), "keys": ["x"], "output": f"s3://{BUCKET}/output"}
        worker.wait_for_result(worker.submit_job(job, kind="apply", parameters=parameters))
        decisions = pyarrow.parquet.read_table(f"{BUCKET}/output", filesystem=proxy.file_system)
        assert decisions.num_rows == sum(map(len, tables))
