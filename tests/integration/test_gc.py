"""The steps of docs/retention.md. tests/unit/worker/garbage_collector_test.cc has the races."""

import json
import os
import re
import shutil
import signal
from pathlib import Path

import pytest
from deployment import Deployment, replace_input
from s3_servers import BUCKET, run_minio
from support.program import PROGRAM, run_command, wait_until
from test_old_stores import STORES_DIRECTORY, get_job_id
from users import create_user, read_audit_log

ALL_KINDS = ["succeeded-jobs", "manifests", "inventories", "audit-log"]


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def s3_deployment(tmp_path):
    with (
        run_minio(tmp_path / "minio") as variables,
        Deployment(tmp_path, f"s3://{BUCKET}/store", variables) as deployment,
    ):
        yield deployment


def run_gc(deployment, worker, *options, kinds=(), age="1ms"):
    """Returns the count of each kind that was removed."""
    options += tuple(f"--include={kind}" for kind in kinds)
    arguments = ["gc", "--older-than", age, "--json", "--cluster", worker.address, *options]
    report = json.loads(deployment.read_output(*arguments))
    assert report["warnings"] == []
    return {kind: totals["count"] for kind, totals in report["removed"].items()}


def export_bundle(deployment, worker, job_id):
    path = deployment.directory / "job.bundle"
    path.unlink(missing_ok=True)
    deployment.read_output("export", job_id, "--bundle", "--output", path, "--cluster", worker.address)
    return path


def finish_job(worker, job, request_id):
    return worker.wait_for_outcome(worker.submit_job(job, request_id=request_id))


def assert_removed(worker, job, request_id):
    assert worker.send_request("GET", f"/v1/jobs/{get_job_id(request_id)}").status == 404
    response = worker.send_request("POST", "/v1/jobs", {"job": job, "request_id": request_id})
    assert response.status == 400
    assert "use a new request id" in response.document["error"]


@pytest.mark.parametrize("fixture_name", ["deployment", "s3_deployment"])
def test_keeps_results_until_their_kinds_are_included(request, fixture_name):
    deployment = request.getfixturevalue(fixture_name)
    worker = deployment.start_worker()
    job = deployment.generate_job()
    refused_job = replace_input(job, expected_row_count=1)
    assert finish_job(worker, refused_job, "refused")["state"] == "refused"
    status = finish_job(worker, job, "kept")
    bundle = export_bundle(deployment, worker, status["id"]).read_bytes()
    assert run_gc(deployment, worker, kinds=ALL_KINDS, age="1h") == {}

    planned_counts = run_gc(deployment, worker, "--dry-run")
    assert planned_counts["unsuccessful-jobs"] == 1
    assert run_gc(deployment, worker) == planned_counts
    assert run_gc(deployment, worker) == {}
    assert_removed(worker, refused_job, "refused")
    assert [entry["id"] for entry in worker.request_document("/v1/jobs")["jobs"]] == [status["id"]]

    run_gc(deployment, worker, kinds=["manifests", "inventories"])
    worker.stop_process()
    worker = deployment.start_worker()
    bundle_path = export_bundle(deployment, worker, status["id"])
    assert bundle_path.read_bytes() == bundle
    deployment.read_output("verify", bundle_path, "--cluster", worker.address)

    assert set(run_gc(deployment, worker, kinds=ALL_KINDS)) >= set(ALL_KINDS)
    assert_removed(worker, job, "kept")
    assert worker.request_document("/v1/manifests") == {"manifests": []}
    assert [entry["event"] for entry in read_audit_log(deployment, worker)] == ["gc"]
    assert finish_job(worker, job, "new")["result_digest"] == status["result_digest"]


def test_job_cites_manifest_of_which_release_0_6_has_left_one_copy(deployment):
    worker = deployment.start_worker()
    job = deployment.generate_job()
    status = finish_job(worker, job, "first")
    worker.stop_process()
    output = deployment.read_output("gc", "--older-than", "1ms", "--store", deployment.store)
    assert re.fullmatch(
        r"Keeping everything since \d{4}-\d\d-\d\dT[0-9:]{8}Z\n.*Removed \d+ bytes\n", output, re.DOTALL
    )
    (manifest_path,) = deployment.store.glob("manifests/*")
    manifest_path.unlink()
    assert not any((deployment.store / "jobs").iterdir())
    job.pop("max_bins", None)
    job["manifest"] = status["details"]["manifest"]
    assert finish_job(deployment.start_worker(), job, "second")["result_digest"] == status["result_digest"]
    assert manifest_path.exists()


def test_keeps_files_that_are_no_objects_of_the_store(deployment):
    worker = deployment.start_worker()
    job_id = finish_job(worker, deployment.generate_job(), "old")["id"]
    digest, run_id = "a" * 64, "b" * 16
    (store_object,) = (path.read_bytes() for path in deployment.store.glob("clusters/*"))
    # Each has either the key or the header of an object.
    contents = dict.fromkeys(
        [f"{directory}/01-letter" for directory in ("footers", "audit", "jobs", "gc/trash", "gc/detached", "gc/uses")]
        + [f"jobs/{job_id}.txt", f"records/{job_id}.txt", "manifests/old", "listings/homes,1", "audit/0/0,0"],
        store_object,
    ) | dict.fromkeys(
        [f"{directory}/{digest}" for directory in ("footers", "manifests", "inventories", "listings")]
        + [f"audit/0000000000001,{run_id}", f"jobs/{job_id}/notes", f"submissions/1,{job_id}", f"active/a,{job_id}"]
        + [f"gc/{directory}/manifests/{digest},1" for directory in ("trash", "detached", "uses")]
        + ["ballast"],
        b"a letter",
    )
    for key, content in contents.items():
        (deployment.store / key).parent.mkdir(parents=True, exist_ok=True)
        (deployment.store / key).write_bytes(content)
        os.utime(deployment.store / key, (0, 0))
    for _ in range(2):
        worker.request_document("/v1/gc", {"older_than_ms": 1, "include": [*ALL_KINDS, "interrupted-runs"]})
    assert worker.send_request("GET", f"/v1/jobs/{job_id}").status == 404
    assert {key: (deployment.store / key).read_bytes() for key in contents} == contents


def test_token_lists_no_removed_object(deployment):
    worker = deployment.start_worker()
    job = deployment.generate_job()
    alice, admin = (create_user(deployment, worker, role, role, job["input"]["paths"]) for role in ("analyst", "admin"))
    finish_job(alice, job, "nightly")
    assert "does not allow" in alice.run_command("gc", "--older-than", "1ms", exit_code=2).stderr
    admin.run_command("gc", "--older-than", "1ms", "--include", "succeeded-jobs", "--include", "manifests")
    assert alice.list_job_ids() == []
    assert alice.request_document("/v1/manifests") == {"manifests": []}
    assert alice.send_request("POST", "/v1/jobs", {"job": job, "request_id": "nightly"}).status == 400
    assert read_audit_log(deployment, worker, event="gc", name="admin")


def test_paused_worker_does_not_revive_removed_job(deployment):
    """The worker is of $EXACTSPLIT_OTHER_RELEASE, if that is set."""
    paused_worker = deployment.start_worker(program=Path(os.environ.get("EXACTSPLIT_OTHER_RELEASE", PROGRAM)))
    job = deployment.generate_long_job()
    job_path = paused_worker.submit_job(job, request_id="long")
    paused_worker.wait_for_worker_count(job_path, 1)
    paused_worker.process.send_signal(signal.SIGSTOP)
    (index_path,) = deployment.store.glob("active/*")
    index_entry = index_path.read_bytes()
    worker = deployment.start_worker("--pool", "other")
    assert worker.request_document(job_path + "/cancel", {})["state"] == "cancelled"
    assert run_gc(deployment, worker)["unsuccessful-jobs"] == 1
    outcome_path = deployment.store / "outcomes" / get_job_id("long")
    tombstone = outcome_path.read_bytes()
    paused_worker.process.send_signal(signal.SIGCONT)
    assert_removed(paused_worker, job, "long")

    index_path.write_bytes(index_entry)  # A delayed put, from which the worker restores the record.
    wait_until((deployment.store / "records" / get_job_id("long")).exists)
    assert paused_worker.send_request("POST", job_path + "/cancel", {}).status in (400, 404)
    assert_removed(worker, job, "long")
    assert [entry["state"] for entry in worker.request_document("/v1/jobs")["jobs"]] == ["unreadable"]
    wait_until(lambda: paused_worker.request_document("/v1/workers/self")["active_job_count"] == 0)
    paused_worker.stop_process()
    run_gc(deployment, worker)
    assert worker.request_document("/v1/jobs")["jobs"] == []
    assert [path.read_bytes() for path in outcome_path.parent.glob(outcome_path.name + "*")] == [tombstone]


@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0", "0.4.1"])
def test_store_of_earlier_release_keeps_its_result_and_unfinished_jobs(tmp_path, release):
    store = shutil.copytree(STORES_DIRECTORY / release, tmp_path / "store", copy_function=shutil.copyfile)
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker("--pool", "other")
        bundle = export_bundle(deployment, worker, get_job_id("finished")).read_bytes()
        plan_paths = set(store.glob(f"jobs/{get_job_id('planned')}/**/*"))
        assert set(run_gc(deployment, worker, kinds=["manifests", "inventories"])) <= {"leftovers"}
        assert export_bundle(deployment, worker, get_job_id("finished")).read_bytes() == bundle
        shutil.rmtree(store / "outcomes/objects/policies", ignore_errors=True)
        assert run_gc(deployment, worker, kinds=ALL_KINDS)["succeeded-jobs"] == 1
        assert len(list(store.glob(f"outcomes/objects/policies/*/*,{get_job_id('finished')}"))) == 1
        assert plan_paths == set(store.glob(f"jobs/{get_job_id('planned')}/**/*"))
        assert {path.name for path in store.glob("records/*")} == {get_job_id("accepted"), get_job_id("planned")}


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ([], "--older-than is required"),
        (["--older-than", "1d", "--include", "jobs"], "succeeded-jobs"),
        (["--older-than", "12M"], "months or minutes"),
    ],
)
def test_refuses_invalid_options(deployment, options, message):
    result = run_command("gc", "--store", deployment.store, *options, exit_code=2, env=deployment.environment)
    assert message in result.stderr


def test_improvement_test_is_refused_after_training_job_is_removed(deployment, tmp_path):
    worker = deployment.start_worker()
    job = deployment.generate_job("--files", 2)
    paths = [tmp_path / "old.json", tmp_path / "new.json"]
    paths[0].write_bytes(worker.run_job(job | {"tree": {"max_depth": 0}}))
    paths[1].write_bytes(worker.run_job(job))
    assert run_gc(deployment, worker, kinds=["succeeded-jobs"])["succeeded-jobs"] == 2
    arguments = [*paths, min(Path(job["input"]["paths"][0]).iterdir()), "--require-improvement"]
    process = run_command("diff", *arguments, "--cluster", worker.address, exit_code=2, env=deployment.environment)
    assert "include training files" in process.stderr
