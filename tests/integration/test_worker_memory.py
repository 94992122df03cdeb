"""A worker stays within --memory-limit, up to its last response, with large policies and concurrent clients."""

import contextlib
import json
import os
import resource
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deployment import Deployment, parse_sufficient_limit, replace_input
from support.program import wait_until
from worker_memory import MEBIBYTE, create_deep_job, create_job, start_checked_worker


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


def run_at_lowest_limit(deployment, job, **members):
    """Raises the limit by a third, or to the one that a refusal names, until the job runs. Returns its result."""
    limit_mib = 80
    while True:
        with start_checked_worker(deployment, limit_mib) as worker:
            status = worker.send_request("POST", "/v1/jobs", {"job": job, **members}).document
            if "id" in status:
                status = worker.wait_for_outcome("/v1/jobs/" + status["id"])
            if "error" not in status:
                assert limit_mib > 80
                return worker.wait_for_result("/v1/jobs/" + status["id"])
        assert parse_sufficient_limit(status["error"]) > limit_mib
        limit_mib = min(limit_mib * 4 // 3, parse_sufficient_limit(status["error"]))


@pytest.mark.parametrize(
    ("row_count", "treatment_count", "max_depth", "cutoff_count"),
    [(20_000, 2, 8, 1000), (20_000, 64, 6, 500), (200_000, 2, 20, 0), (100_000, 64, 20, 0)],
)
def test_large_policy_is_refused_or_stays_within_limit(deployment, row_count, treatment_count, max_depth, cutoff_count):
    job = create_deep_job(deployment, row_count, treatment_count, max_depth, cutoff_count)
    assert len(run_at_lowest_limit(deployment, job)) > 2 * MEBIBYTE


@pytest.mark.parametrize("kind", ["evaluate", "apply"])
def test_analysis_of_large_policy_is_refused_or_stays_within_limit(deployment, kind):
    job = create_deep_job(deployment, 50_000, 8, 14, 0)
    with start_checked_worker(deployment, 256) as worker:
        parameters = {"policy": json.loads(worker.run_job(job))}
    if kind == "apply":
        parameters |= {"keys": [job["label"]["column"]], "output": str(deployment.directory / "decisions")}
    assert json.loads(run_at_lowest_limit(deployment, job, kind=kind, parameters=parameters))["row_count"] == 50_000


def test_many_files_are_refused_or_stay_within_limit(deployment):
    directory = deployment.directory / "input"
    directory.mkdir()
    for index in range(15_000):
        (directory / f"{index}.csv").write_text(f"x,y\n{index},{index % 2}\n")
    job = {"input": {"paths": [str(directory)]}, "label": {"column": "y"}}
    assert json.loads(run_at_lowest_limit(deployment, job))["row_count"] == 15_000


def import_large_manifest(deployment):
    """Returns the digest and the document."""
    edges = [str((index + 0.1) ** 0.5) for index in range(4095)]
    columns = [{"name": f"f{index:04}", "kind": "numeric", "edges": edges} for index in range(1000)]
    manifest = {"format": 1, "columns": columns}
    with start_checked_worker(deployment, 4096) as worker:
        return worker.request_document("/v1/manifests", manifest)["digest"], manifest


def test_large_cited_manifest_is_refused_or_stays_within_limit(deployment):
    digest, _ = import_large_manifest(deployment)
    job = deployment.generate_job() | {"manifest": digest, "cutoffs": []}
    assert json.loads(run_at_lowest_limit(deployment, job))["row_count"] == 6000


def test_export_of_large_manifest_stays_within_limit(deployment):
    digest, manifest = import_large_manifest(deployment)
    with start_checked_worker(deployment, 160) as worker:
        is_equal = worker.request_document(f"/v1/manifests/{digest}/export") == manifest
    assert is_equal


def test_distinct_long_texts_stay_within_limit(deployment):
    row_count = 1_100_000
    notes = pc.utf8_lpad(pa.array(np.arange(row_count)).cast(pa.string()), 200, "n")
    last_note = notes[-1].as_py()
    path = deployment.directory / "notes.parquet"
    parities = np.arange(row_count) % 2
    offers = np.random.default_rng(0).integers(2, size=row_count)
    pq.write_table(pa.table({"x": parities, "y": parities, "offer": offers, "note": notes}), path)
    job = {"input": {"paths": [str(path)]}, "label": {"column": "y"}, "features": ["x"]}
    filtered_job = replace_input(job, filter=[{"column": "note", "op": "!=", "value": last_note}])
    filtered_job["treatment"] = {"column": "offer", "values": ["0", "1"]}
    note_job = job | {"features": ["note"], "categorical": ["note"], "tree": {"criterion": "gini", "max_depth": 1}}

    def train_on_category(category):
        training_path = deployment.directory / f"{category[0]}.parquet"
        training_notes = [*notes[:60_000].to_pylist(), *[category] * 6000]
        pq.write_table(pa.table({"y": [0] * 60_000 + [1] * 6000, "note": training_notes}), training_path)
        return {"policy": json.loads(worker.run_job(replace_input(note_job, paths=[str(training_path)])))}

    def get_error(job, **members):
        return worker.wait_for_outcome(worker.submit_job(job, **members))["error"]

    with start_checked_worker(deployment, 256) as worker:
        policy = json.loads(worker.run_job(filtered_job))
        evaluation = json.loads(worker.run_job(filtered_job, kind="evaluate", parameters={"policy": policy}))
        assert policy["filtered_row_count"] == evaluation["filtered_row_count"] == 1
        assert "65534" in get_error(note_job)
        assert "row_index=1000000" in get_error(job | {"label": {"column": "note"}})
        error = get_error(note_job, kind="evaluate", parameters=train_on_category(last_note.upper()))
        assert f"row_index={row_count - 1}:" in error
        output_path = deployment.directory / "decisions"
        parameters = train_on_category(last_note) | {"keys": ["x"], "output": str(output_path), "allow_drift": True}
        worker.run_job(note_job, kind="apply", parameters=parameters)
    leaves = pq.read_table(output_path)["leaf"].to_numpy()
    assert np.flatnonzero(leaves != leaves[0]).tolist() == [row_count - 1]


def test_balance_check_of_many_strata_stays_within_lowest_limit(deployment):
    row_count = 400_000
    random = np.random.default_rng(0)
    value_counts = {"y": 2, "offer": 32, "tier": 128} | dict.fromkeys("abcdef", 1000)
    columns = {
        name: pa.array(random.integers(count, size=row_count)).cast(pa.string()) for name, count in value_counts.items()
    }
    path = deployment.directory / "strata.parquet"
    pq.write_table(pa.table(columns), path)
    job = {
        "input": {"paths": [str(path)]},
        "label": {"column": "y"},
        "features": list("abcdef"),
        "max_bins": 4,
        "min_treatment_rows": 1,
    }
    job["input"]["filter"] = [{"column": name, "op": "!=", "value": "none"} for name in job["features"]]
    job["treatment"] = {
        "column": "offer",
        "values": list(map(str, range(32))),
        "strata": "tier",
        "check_balance": False,
    }
    with start_checked_worker(deployment, 1024) as worker:
        parameters = {"policy": json.loads(worker.run_job(job))}
    with start_checked_worker(deployment, 80) as worker:
        request = {"job": job, "kind": "evaluate", "parameters": parameters}
        status = worker.send_request("POST", "/v1/jobs", request).document
        evaluation = json.loads(worker.wait_for_result("/v1/jobs/" + status["id"]))
    assert (evaluation["row_count"], evaluation["checked_columns"]) == (row_count, job["features"])


def test_concurrent_readers_of_large_outcomes_stay_within_limit(deployment):
    job = create_deep_job(deployment, 20_000, 64, 6, 300)
    with start_checked_worker(deployment, 300) as worker, ThreadPoolExecutor(48) as executor:
        job_paths = [worker.submit_job(job) for _ in range(2)]
        (policy,) = {worker.wait_for_result(job_path) for job_path in job_paths}
        assert len(policy) > 8 * MEBIBYTE

        def read_route(path):
            response = wait_until(lambda: (response := worker.send_request("GET", path)).status != 503 and response)
            return response.body == policy if path.endswith("/result") else response.status == 200

        assert all(executor.map(read_route, ["/v1/jobs", *job_paths, *(path + "/result" for path in job_paths)] * 12))


def test_jobs_wait_when_their_edges_do_not_fit_together(deployment):
    job = create_job(deployment, 6000, 2000, tree={"max_depth": 1})
    with start_checked_worker(deployment, 340) as worker:
        job_paths = [worker.submit_job(job) for _ in range(5)]
        assert len({worker.wait_for_result(job_path) for job_path in job_paths}) == 1


def test_concurrent_jobs_that_cite_different_large_manifests_stay_within_limit(deployment):
    job = create_job(deployment, 8000, 2000, tree={"max_depth": 1})
    with start_checked_worker(deployment, 4096) as worker:
        freeze_paths = [worker.submit_job(job | {"max_bins": 4096 - index}, kind="freeze") for index in range(12)]
        digests = {worker.wait_for_outcome(path)["details"]["manifest"] for path in freeze_paths}
    assert len(digests) == 12
    with start_checked_worker(deployment, 400) as worker, ThreadPoolExecutor(12) as executor:

        def run_job(digest):
            body = {"job": job | {"manifest": digest}}
            response = wait_until(lambda: (r := worker.send_request("POST", "/v1/jobs", body)).status != 503 and r)
            return json.loads(worker.wait_for_result("/v1/jobs/" + response.document["id"]))["row_count"]

        assert set(executor.map(run_job, digests)) == {8000}


def test_large_submissions_get_503_while_queued_jobs_fill_their_share(deployment):
    job = deployment.generate_long_job()
    large_job = job | {"cutoffs": [job["cutoffs"][0] | {"name": f"c{index}"} for index in range(1000)]}
    with start_checked_worker(deployment, 256) as worker:
        job_paths = []
        while (response := worker.send_request("POST", "/v1/jobs", {"job": large_job})).status == 201:
            job_paths.append("/v1/jobs/" + response.document["id"])
        assert response.status == 503
        assert "queued jobs" in response.document["error"]
        for job_path in [*job_paths, worker.submit_job(job)]:
            worker.request_document(job_path + "/cancel", b"")
        wait_until(lambda: worker.send_request("POST", "/v1/jobs", {"job": large_job}).status == 201)


def test_adopts_only_as_many_jobs_of_lost_worker_as_fit(deployment):
    job = deployment.generate_long_job()
    large_job = job | {"cutoffs": [job["cutoffs"][0] | {"name": f"c{index}"} for index in range(1000)]}
    deployment.memory_limit = "16GiB"
    lost_worker = deployment.start_worker()
    job_paths = [lost_worker.submit_job(large_job) for _ in range(60)]
    small_job_path = lost_worker.submit_job(job)
    lost_worker.process.kill()
    with start_checked_worker(deployment, 256) as worker:

        def count_active_jobs():
            return worker.request_document("/v1/workers/self")["active_job_count"]

        for remaining_path in job_paths[:-1]:
            assert wait_until(count_active_jobs) < 30
            worker.request_document(remaining_path + "/cancel", b"")
        worker.request_document(small_job_path + "/cancel", b"")
        wait_until(lambda: worker.request_document(job_paths[-1])["state"] == "running")


@pytest.mark.parametrize("path", ["/v1/jobs", "/v1/inventories", "/v1/manifests"])
def test_concurrent_large_documents_are_refused_or_parsed_in_turn(deployment, path):
    with start_checked_worker(deployment, 256) as worker, ThreadPoolExecutor(8) as executor:
        for element, size in [(b"{},", 16 * MEBIBYTE), (b"{},", MEBIBYTE // 2), (b"0,", MEBIBYTE), (b'"",', 800_000)]:
            body = b'{"job":[' + element * (size // len(element) - 6) + b"0]}"
            responses = list(executor.map(worker.send_request, ["POST"] * 8, [path] * 8, [body] * 8))
            assert {response.status for response in responses} - {503} == {400}
            message = next(response.document["error"] for response in responses if response.status == 400)
            assert ("need --memory-limit" in message) == (size == 16 * MEBIBYTE)


def test_slow_client_receives_refusal_of_large_document(deployment):
    def generate_body():
        for _ in range(16):
            yield b" " * MEBIBYTE
            time.sleep(0.2)

    with start_checked_worker(deployment, 64) as worker:
        headers = worker.authorization | {"Content-Length": 16 * MEBIBYTE}
        response = worker.send_request("POST", "/v1/manifests", generate_body(), headers)
        assert response.status == 413
        assert "Content-Length" in response.document["error"]


def open_stalled_connection(deployment, worker, content):
    host, _, port = worker.address.rpartition(":")
    connection = deployment.enter_context(socket.create_connection((host, port)))
    connection.settimeout(0.5)
    with contextlib.suppress(OSError):
        connection.sendall(content)


@pytest.mark.parametrize("size", [MEBIBYTE // 4, 16 * MEBIBYTE])
def test_stalled_uploads_do_not_block_job(deployment, size):
    job = deployment.generate_job()
    with start_checked_worker(deployment, 256) as worker, ThreadPoolExecutor(100) as executor:
        token = worker.authorization["Authorization"]
        content = f"POST /v1/jobs HTTP/1.1\r\nAuthorization: {token}\r\nContent-Length: {size}\r\n\r\n".encode()
        content += b" " * (size - 1)
        list(executor.map(lambda _: open_stalled_connection(deployment, worker, content), range(100)))
        assert json.loads(worker.run_job(job))["row_count"] == 6000


def test_stalled_connections_do_not_block_api(deployment):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with start_checked_worker(deployment, 256) as worker:
        for content in [b"", b"GET /healthz HTTP/1.1\r\n", b"\x16\x03\x01"] * 700:
            open_stalled_connection(deployment, worker, content)
        assert worker.request_document("/healthz") == {"status": "ok"}
        assert worker.request_document("/v1/jobs") == {"jobs": []}


def test_750_000_shards_stay_within_limit(deployment):
    job = deployment.generate_job("--job-only", row_count=2 * 10**11, feature_count=2)
    with start_checked_worker(deployment, 256) as worker:
        worker.submit_job(job)
        stat_path = Path(f"/proc/{worker.process.pid}/stat")
        # The classes of the first shards fill the cache in less CPU time.
        wait_until(lambda: int(stat_path.read_text().split()[13]) > 6 * os.sysconf("SC_CLK_TCK"))
