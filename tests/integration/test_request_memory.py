"""Stored objects of any size are served within --memory-limit, also while a job has reserved all that it may."""

import hashlib
import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest
from deployment import Deployment, parse_sufficient_limit
from support.open_bugs import check_promise, mark_open_bug
from support.program import wait_until
from worker_memory import MEBIBYTE, create_deep_job, create_job, start_checked_worker


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


def fetch_body(worker, path):
    response = wait_until(lambda: (response := worker.send_request("GET", path)).status != 503 and response)
    assert response.status == 200, response.body
    return response.body


def freeze_large_manifests(deployment, manifest_count):
    """Returns the digests of manifests with 2,000 columns of about 4,096 bins."""
    job = create_job(deployment, 8000, 2000, tree={"max_depth": 1})
    with start_checked_worker(deployment, 4096) as worker:
        paths = [worker.submit_job(job | {"max_bins": 4096 - index}, kind="freeze") for index in range(manifest_count)]
        return [worker.wait_for_outcome(path)["details"]["manifest"] for path in paths]


def test_concurrent_exports_of_different_manifests_stay_within_limit(deployment):
    digests = freeze_large_manifests(deployment, 8)
    with start_checked_worker(deployment, 256) as worker, ThreadPoolExecutor(len(digests)) as executor:

        def count_exported_columns(digest):
            return fetch_body(worker, f"/v1/manifests/{digest}/export").count(b'"kind"')

        assert min(executor.map(count_exported_columns, digests)) >= 2000


def test_outcome_above_limit_is_listed_and_served(deployment):
    with start_checked_worker(deployment, 2048) as worker:
        job_path = worker.submit_job(create_deep_job(deployment, 50_000, 64, 7, 1000))
        status = worker.wait_for_outcome(job_path)
        outcome = worker.request_document(job_path + "/outcome")
    with start_checked_worker(deployment, 80) as worker:
        assert worker.request_document("/v1/jobs") == {"jobs": [status]}
        assert worker.request_document(job_path + "/cancel", b"") == status
        assert worker.request_document(job_path + "/report") == outcome["report"]
        assert worker.request_document(job_path + "/outcome") == outcome
        result = fetch_body(worker, job_path + "/result")
    assert len(outcome["job"]["cutoffs"]) == 1000
    assert len(result) > 40 * MEBIBYTE
    assert hashlib.sha256(result).hexdigest() == status["result_digest"]


def test_status_and_cancellation_do_not_parse_large_policy(deployment):
    with start_checked_worker(deployment, 4096) as worker:
        job = create_deep_job(deployment, 20_000, 64, 6, 120)
        parameters = {"policy": json.loads(worker.run_job(job))}
        long_job = job | {"input": {"paths": [f"synthetic://loans?rows={10**11}&features=6&treatments=64"]}}
        job_path = worker.submit_job(long_job, kind="evaluate", parameters=parameters, worker_count=1)
        wait_until(lambda: worker.request_document(job_path)["progress"]["activity_count"] > 0)
        with start_checked_worker(deployment, 80) as small_worker:
            assert small_worker.request_document(job_path)["state"] == "running"
            assert small_worker.request_document(job_path + "/cancel", b"")["state"] == "cancelled"


def test_scanner_does_not_parse_large_policy_and_named_limit_suffices(deployment):
    with start_checked_worker(deployment, 4096) as worker:
        job = create_deep_job(deployment, 20_000, 64, 6, 120)
        parameters = {"policy": json.loads(worker.run_job(job))}
        long_job = job | {"input": {"paths": [f"synthetic://loans?rows={10**11}&features=6&treatments=64"]}}
        job_path = worker.submit_job(long_job, kind="evaluate", parameters=parameters)
        wait_until(lambda: worker.request_document(job_path)["progress"]["activity_count"] > 0)
    with deployment.start_checked_worker(64, "--failure-timeout", "1s") as worker:
        status = worker.wait_for_outcome(job_path)
    assert status["state"] == "refused"
    with start_checked_worker(deployment, parse_sufficient_limit(status["error"])) as worker:
        worker.run_job(job, kind="evaluate", parameters=parameters)


def fetch_limit_for_submission(deployment, limit_mib=160, **submission):
    with start_checked_worker(deployment, limit_mib) as worker:
        response = worker.send_request("POST", "/v1/jobs", submission)
    assert b"cannot parse the request" in response.body
    return parse_sufficient_limit(response.body.decode())


def test_limit_named_for_unparsed_policy_suffices_for_its_job(deployment):
    with start_checked_worker(deployment, 4096) as worker:
        job = create_deep_job(deployment, 20_000, 64, 6, 20)
        submission = {"job": job, "kind": "evaluate", "parameters": {"policy": json.loads(worker.run_job(job))}}
    with start_checked_worker(deployment, fetch_limit_for_submission(deployment, **submission)) as worker:
        worker.run_job(**submission)


@pytest.mark.parametrize(("cutoff_count", "limit_mib"), [(1500, 64), (12_000, 160)])
def test_limit_named_for_unparsed_job_suffices_for_training(deployment, cutoff_count, limit_mib):
    job = create_deep_job(deployment, 20_000, 64, 6, cutoff_count)
    with start_checked_worker(deployment, fetch_limit_for_submission(deployment, limit_mib, job=job)) as worker:
        job_path = worker.submit_job(job)
        wait_until(lambda: "progress" not in worker.request_document(job_path + "?wait_ms=5000"), timeout=500)
        worker.wait_for_result(job_path)


@mark_open_bug("an acceptor that cannot parse a submission considers only the live workers")
def test_unparsed_submission_is_not_refused_while_the_only_large_worker_restarts(deployment):
    submission = {"job": create_deep_job(deployment, 20_000, 64, 6, 1500)}
    large_worker = deployment.start_worker()
    with start_checked_worker(deployment, 64) as worker:
        wait_until(lambda: len(worker.list_worker_addresses()) == 2)
        large_worker.stop_process()
        wait_until(lambda: len(worker.list_worker_addresses()) == 1)
        response = worker.send_request("POST", "/v1/jobs", submission)
        check_promise(response.status != 400, response)


def test_many_stored_jobs_are_listed_and_indexed_within_limit(deployment):
    job = deployment.generate_job("--job-only", row_count=200, feature_count=1)
    with start_checked_worker(deployment, 256) as worker:
        status = worker.wait_for_outcome(worker.submit_job(job, kind="freeze"))
    store = deployment.directory / "store"
    for index in range(60_000):
        job_id = f"{index:024x}"
        (record_path := store / "records" / job_id).touch()
        for key in [f"submissions/{index},{job_id}", f"outcomes/{job_id}", f"outcomes/objects/saves/{job_id},0"]:
            (store / key).hardlink_to(record_path)
    # The last step of an index rebuild removes this checkpoint, whose job has no record.
    checkpoint_path = store / "jobs" / ("f" * 24) / "steps" / "0"
    checkpoint_path.parent.mkdir(parents=True)
    checkpoint_path.touch()
    with start_checked_worker(deployment, 64) as worker, ThreadPoolExecutor(4) as executor:
        for body in executor.map(lambda _: fetch_body(worker, "/v1/jobs?limit=1"), range(4)):
            assert json.loads(body) == {"jobs": [status]}
        wait_until(lambda: not checkpoint_path.exists())


def test_saved_objects_are_served_beside_job_that_reserves_all_memory(deployment):
    (digest,) = freeze_large_manifests(deployment, 1)
    shutil.rmtree(deployment.directory / "input")
    with start_checked_worker(deployment, 512) as worker:
        job_path = worker.submit_job(create_deep_job(deployment, 20_000, 64, 6, 600))
        policy = worker.wait_for_result(job_path)
        assert len(policy) > 16 * MEBIBYTE
        deep_job = deployment.generate_long_job()
        deep_job["tree"]["max_depth"] = 20
        worker.wait_for_worker_count(worker.submit_job(deep_job), 1)
        assert worker.send_request("GET", job_path + "/result").body == policy
        for suffix in ["", "/encoded", "/export"]:
            assert worker.send_request("GET", f"/v1/manifests/{digest}{suffix}").status == 200


def test_worker_that_can_run_job_imports_its_encoded_manifest(deployment, tmp_path):
    (digest,) = freeze_large_manifests(deployment, 1)
    with start_checked_worker(deployment, 128) as worker:
        manifest = fetch_body(worker, f"/v1/manifests/{digest}/encoded")
    (tmp_path / "auditor").mkdir()
    with Deployment(tmp_path / "auditor") as auditor, start_checked_worker(auditor, 330) as worker:
        assert worker.request_document("/v1/manifests/encoded", manifest) == {"digest": digest}
        assert fetch_body(worker, f"/v1/manifests/{digest}/encoded") == manifest


def test_listing_of_several_batches_has_each_job_once_and_in_order(deployment):
    job = deployment.generate_job("--job-only", row_count=200, feature_count=1)
    worker = deployment.start_worker()
    job_ids = [worker.wait_for_outcome(worker.submit_job(job, kind="freeze"))["id"] for _ in range(257)]
    for limit in [128, 129, 256, 10_000]:
        listed_ids = [status["id"] for status in worker.request_document(f"/v1/jobs?limit={limit}")["jobs"]]
        assert listed_ids == job_ids[::-1][:limit]
