"""The HTTP API of docs/api.md, on three workers."""

import contextlib
import hashlib
import http.client
import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from deployment import Deployment, replace_input
from support.program import REPOSITORY, wait_until

OPENAPI_TEXT = (REPOSITORY / "docs/openapi.yaml").read_text()
OPENAPI_ROUTES = {
    (method.upper(), path)
    for path, operations in re.findall(r"^  (/\S+):\n((?:    .*\n)+)", OPENAPI_TEXT, re.MULTILINE)
    for method in re.findall(r"^    (\w+):", operations, re.MULTILINE)
}
ABSENT_DIGEST = "0" * 64


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("api")) as deployment:
        yield deployment


@pytest.fixture(scope="module")
def workers(deployment):
    workers = [deployment.start_worker() for _ in range(3)]
    yield workers
    assert [worker.stop_process() for worker in workers] == [0, 0, 0]


@pytest.fixture
def worker(workers):
    return workers[0]


@pytest.fixture(scope="module")
def job(deployment):
    return deployment.generate_job("--files", 3)


def assert_error(response, status, text, kind="refused"):
    assert (response.status, response.document["kind"]) == (status, kind), response.body
    assert text in response.document["error"]


def assert_keys_match_schema(document, schema_name):
    schemas = OPENAPI_TEXT.partition("\n  schemas:\n")[2]
    schema = re.search(rf"^    {schema_name}:\n((?:      .*\n)+)", schemas, re.MULTILINE)[1]
    required_keys = set(re.search(r"required: \[(.*)\]", schema)[1].split(", "))
    assert required_keys <= set(document) <= set(re.findall(r"^        (\w+):", schema, re.MULTILINE))


def test_openapi_lists_routes_of_source_and_manual():
    source = "".join(path.read_text() for path in (REPOSITORY / "src/worker/api").glob("*.cc"))
    source_routes = re.findall(r'add_route\(\s*\{"(\w+)", "([^"]+)"', source)
    assert {(method, path.format(id=":job_id", digest=":digest")) for method, path in OPENAPI_ROUTES} == {
        *source_routes
    }
    assert {*re.findall(r"\| `(GET|POST) ([^`?]+)", (REPOSITORY / "docs/api.md").read_text())} == OPENAPI_ROUTES


@pytest.mark.parametrize("headers", [{}, {"Authorization": "Bearer wrong"}])
def test_requires_token_except_for_health_check(worker, headers):
    for method, path in OPENAPI_ROUTES:
        response = worker.send_request(method, path.format(id="0" * 24, digest=ABSENT_DIGEST), headers=headers)
        assert response.status == (200 if path == "/healthz" else 401), path


def test_responds_404_for_unknown_route_job_or_digest(worker):
    assert worker.send_request("GET", "/v2/jobs").status == 404
    for method, path in OPENAPI_ROUTES:
        if "{" in path:
            assert_error(worker.send_request(method, path.format(id="0" * 24, digest=ABSENT_DIGEST)), 404, "0" * 24)


@pytest.mark.smoke
def test_every_worker_serves_outcome_of_job_that_one_worker_ran(workers, job):
    job_path = workers[0].submit_job(job, worker_count=1)
    with ThreadPoolExecutor() as executor:
        (result,) = set(executor.map(lambda worker: worker.wait_for_result(job_path), workers))
    for worker in workers:
        status = worker.request_document(job_path)
        outcome = worker.request_document(job_path + "/outcome")
        assert_keys_match_schema(status, "Status")
        assert_keys_match_schema(outcome, "Outcome")
        assert status["result_digest"] == outcome["result_digest"] == hashlib.sha256(result).hexdigest()
        assert status["details"]["row_count"] == json.loads(result)["row_count"] == 6000
        assert outcome["job"] == job
        assert worker.request_document(job_path + "/report")["worker_count"] == 1
        assert status in worker.request_document("/v1/jobs")["jobs"]
        inventory = worker.send_request("GET", "/v1/inventories/" + outcome["inventory"]).body
        assert hashlib.sha256(inventory).hexdigest() == outcome["inventory"]


def test_concurrent_submissions_with_one_request_id_create_one_job(workers, job):
    submission = {"job": job, "request_id": "nightly/2027 é"}
    with ThreadPoolExecutor(9) as executor:
        responses = list(executor.map(lambda worker: worker.send_request("POST", "/v1/jobs", submission), workers * 3))
    assert [response.status for response in responses].count(201) <= 1
    (job_id,) = {response.document["id"] for response in responses}
    status = workers[1].wait_for_outcome(f"/v1/jobs/{job_id}")
    assert status["state"] == "succeeded"
    assert workers[2].request_document("/v1/jobs", submission) == status | {"is_repeated": True}
    assert_error(workers[2].send_request("POST", "/v1/jobs", submission | {"worker_count": 2}), 400, "nightly/2027 é")


@pytest.mark.parametrize(
    ("body", "expected_text"),
    [
        (b"", "submission"),
        (b'{"job": ', "submission"),
        (b'{"job": "\xff"}', "submission"),
        pytest.param(b"[" * 100_000, "submission", id="deep_nesting"),
        (b"[]", "expected an object"),
        (b'{"job": {}, "job": {}}', "duplicate"),
        (b'{"job": 3}', "expected an object"),
    ],
)
def test_refuses_malformed_body(worker, body, expected_text):
    assert_error(worker.send_request("POST", "/v1/jobs", body), 400, expected_text)


@pytest.mark.parametrize(
    ("members", "input_members", "expected_text"),
    [
        ({"priority": 1}, {}, "priority"),
        ({"kind": "boost"}, {}, "boost"),
        ({"parameters": []}, {}, "$.parameters"),
        ({"request_id": "x" * 257}, {}, "$.request_id"),
        ({"worker_count": -1}, {}, "$.worker_count"),
        ({}, {"paths": ["data"]}, "$.input.paths[0]"),
        ({}, {"paths": ["local://data"]}, "exactsplit inventory"),
        ({}, {"inventory": ABSENT_DIGEST}, ABSENT_DIGEST),
    ],
)
def test_refuses_invalid_submission_without_storing_it(worker, job, members, input_members, expected_text):
    job_count = len(worker.request_document("/v1/jobs")["jobs"])
    submission = {"job": replace_input(job, **input_members), **members}
    assert_error(worker.send_request("POST", "/v1/jobs", submission), 400, expected_text)
    assert len(worker.request_document("/v1/jobs")["jobs"]) == job_count


@pytest.mark.parametrize("limit", ["0", "10001", "-1", "1x"])
def test_refuses_invalid_query_parameter(worker, limit):
    assert_error(worker.send_request("GET", f"/v1/jobs?limit={limit}"), 400, "from 1 to 10000")


@pytest.mark.parametrize(("path", "limit"), [("/v1/jobs", 16 << 20), ("/v1/manifests", (1 << 30) // 8)])
def test_refuses_oversized_body_before_reading_it(worker, path, limit):
    headers = worker.authorization | {"Content-Length": str(limit + 1)}
    assert_error(worker.send_request("POST", path, headers=headers), 413, str(limit))


def test_result_of_refused_job_is_its_error(worker, job):
    job_path = worker.submit_job(replace_input(job, expected_row_count=5999))
    status = worker.wait_for_outcome(job_path)
    assert status["state"] == "refused" and "5999" in status["error"]
    assert_error(worker.send_request("GET", job_path + "/result"), 400, status["error"])


@pytest.mark.smoke
def test_cancellation_on_non_member_stops_job_and_ends_long_polls(deployment, workers):
    def list_idle_workers():
        return [worker for worker in workers if worker.request_document("/v1/workers/self")["active_job_count"] == 0]

    job_path = workers[0].submit_job(deployment.generate_long_job(), worker_count=2)
    for worker in workers:
        worker.wait_for_worker_count(job_path, 2)
        assert_keys_match_schema(worker.request_document(job_path)["progress"], "Progress")
    assert_error(workers[0].send_request("GET", job_path + "/result"), 503, "has not finished", "unavailable")
    wait_until(lambda: len(list_idle_workers()) == 1)
    with ThreadPoolExecutor() as executor:
        statuses = executor.map(lambda worker: worker.request_document(job_path + "?wait_ms=60000"), workers)
        cancellation = list_idle_workers()[0].request_document(job_path + "/cancel", b"")
        assert cancellation["state"] == "cancelled"
        assert list(statuses) == [cancellation] * 3
    wait_until(lambda: list_idle_workers() == workers)


def test_cancellation_keeps_outcome_of_finished_job(workers, job):
    job_path = workers[0].submit_job(job)
    status = workers[0].wait_for_outcome(job_path)
    assert workers[1].request_document(job_path + "/cancel", b"") == status


def test_exported_manifest_gives_same_policy_in_another_store(worker, job, tmp_path):
    digest = worker.wait_for_outcome(worker.submit_job(job, kind="freeze"))["details"]["manifest"]
    assert digest in [manifest["digest"] for manifest in worker.request_document("/v1/manifests")["manifests"]]
    assert_keys_match_schema(worker.request_document(f"/v1/manifests/{digest}"), "ManifestSummary")
    exported = worker.send_request("GET", f"/v1/manifests/{digest}/export").body
    frozen_job = {key: value for key, value in job.items() if key != "max_bins"} | {"manifest": digest}
    with Deployment(tmp_path) as other_deployment:
        importer, *_ = [other_deployment.start_worker("--reduction-radix", "2") for _ in range(4)]
        assert_error(importer.send_request("POST", "/v1/jobs", {"job": frozen_job}), 400, digest)
        assert_error(importer.send_request("POST", "/v1/manifests", exported[:-9]), 400, "manifest")
        assert importer.request_document("/v1/manifests", exported) == {"digest": digest}
        assert importer.run_job(frozen_job, worker_count=4) == worker.run_job(job)


def test_refuses_inventory_of_other_paths(worker, job):
    summary = worker.request_document("/v1/inventories", {"job": job})
    assert_keys_match_schema(summary, "InventorySummary")
    assert (summary["file_count"], summary["row_count"]) == (3, 6000)
    pinned_job = replace_input(job, inventory=summary["digest"])
    assert worker.run_job(pinned_job) == worker.run_job(job)
    stale_job = replace_input(pinned_job, paths=["/loans/next-day"])
    assert_error(worker.send_request("POST", "/v1/jobs", {"job": stale_job}), 400, "outside input.paths")


def test_describes_workers(workers):
    for worker in workers:
        assert worker.list_worker_addresses() == {peer.address for peer in workers}
        description = worker.request_document("/v1/workers/self")
        assert_keys_match_schema(description, "Worker")
        assert (description["pid"], description["memory_limit"]) == (worker.process.pid, 1 << 30)


def test_metrics_and_log_record_accepted_job(worker, job):
    def read_metrics():
        return dict(
            re.findall(r"^exactsplit_(\w+)\S* (\S+)$", worker.send_request("GET", "/metrics").body.decode(), re.M)
        )

    accepted_count = int(read_metrics()["accepted_jobs_total"])
    job_id = worker.wait_for_outcome(worker.submit_job(job, worker_count=3))["id"]
    metrics = read_metrics()
    assert int(metrics["accepted_jobs_total"]) == accepted_count + 1
    assert float(metrics["sent_bytes_total"]) > 0
    assert set(re.findall(r"`exactsplit_(\w+)", (REPOSITORY / "docs/deployment.md").read_text())) == set(metrics)
    record = next(record for record in worker.read_log_records() if record.get("job_id") == job_id)
    assert set(record) == {"time", "level", "worker", "job_id", "message"}


@pytest.mark.parametrize(("kind", "expected"), [("train", "application/json"), ("freeze", "text/plain")])
def test_result_has_content_type_of_its_bytes(worker, job, kind, expected):
    job_path = worker.submit_job(job, kind=kind)
    worker.wait_for_result(job_path)
    with contextlib.closing(http.client.HTTPConnection(worker.address, timeout=60)) as connection:
        connection.request("GET", job_path + "/result", headers=worker.authorization)
        assert connection.getresponse().getheader("Content-Type") == expected
