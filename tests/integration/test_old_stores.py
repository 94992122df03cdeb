"""Stores that earlier releases wrote open whole, also after gc, and their unfinished jobs finish."""

import hashlib
import json
import shutil
from pathlib import Path

import pytest
from deployment import Deployment
from support.program import wait_until
from test_old_defaults import write_object

STORES_DIRECTORY = Path(__file__).parent.parent / "golden/stores"
REQUEST_IDS = ["accepted", "planned", "finished"]  # The latest first.
GC_ARGUMENTS = ["gc", "--older-than=1ms", "--include=manifests", "--include=inventories"]


def get_job_id(request_id):
    return hashlib.sha256(request_id.encode()).hexdigest()[:24]


def restore_store(deployment, release):
    """Replaces the deployment's store, and gives its credentials the cluster id that accepted the store's jobs."""
    (cluster_path,) = deployment.store.glob("clusters/*")
    (cluster_id,) = {entry.stem for entry in (STORES_DIRECTORY / release / "active").iterdir()}
    credentials = deployment.credentials_path.read_text()
    deployment.credentials_path.write_text(credentials.replace(cluster_path.name, cluster_id))
    shutil.rmtree(deployment.store)
    shutil.copytree(STORES_DIRECTORY / release, deployment.store, copy_function=shutil.copyfile)
    deployment.read_output("cluster", "credentials", "--store", deployment.store)
    return deployment.store


@pytest.mark.parametrize(("has_index", "has_early_gc"), [(True, False), (False, False), (True, True), (False, True)])
@pytest.mark.parametrize("release", ["0.2.0", "0.3.0", "0.4.0", "0.4.1", "0.5.0", "0.6.0"])
def test_unfinished_jobs_of_earlier_release_finish_with_its_result(tmp_path, release, has_index, has_early_gc):
    with Deployment(tmp_path) as deployment:
        store = restore_store(deployment, release)
        finished_outcome = (store / "outcomes" / get_job_id("finished")).read_bytes()
        if not has_index:
            for name in "active", "reservations":
                shutil.rmtree(store / name, ignore_errors=True)
        if has_early_gc:
            deployment.read_output(*GC_ARGUMENTS, "--store", store)
        worker = deployment.start_worker()
        for request_id in REQUEST_IDS:
            job_id = get_job_id(request_id)
            wait_until((store / "outcomes" / job_id).exists, timeout=60)
            assert worker.wait_for_result(f"/v1/jobs/{job_id}") == finished_outcome.split(b"\n", 2)[2]
            bundle_path = tmp_path / f"{request_id}.bundle"
            deployment.read_output("export", job_id, "--bundle", "--output", bundle_path, "--cluster", worker.address)
            job = json.loads((store / "records" / job_id).read_bytes().split(b"\n")[1])["job"]
            assert worker.request_document("/v1/jobs", {"job": job, "request_id": request_id})["is_repeated"]
        assert [job["request_id"] for job in worker.request_document("/v1/jobs")["jobs"]] == REQUEST_IDS
        wait_until(lambda: not any(store.glob("active/*")))
        deployment.read_output(*GC_ARGUMENTS, "--cluster", worker.address)
        for request_id in REQUEST_IDS:
            arguments = ["--bundle", "--output", tmp_path / "later.bundle", "--cluster", worker.address]
            deployment.read_output("export", get_job_id(request_id), *arguments)
            assert (tmp_path / "later.bundle").read_bytes() == (tmp_path / f"{request_id}.bundle").read_bytes()
        deployment.read_output("verify", tmp_path / "finished.bundle", "--cluster", worker.address)
    assert (store / "outcomes" / get_job_id("finished")).read_bytes() == finished_outcome


def test_job_of_release_0_2_0_does_not_inherit_the_plan_of_a_lost_job(tmp_path):
    store = shutil.copytree(STORES_DIRECTORY / "0.2.0", tmp_path / "store", copy_function=shutil.copyfile)
    job_id = get_job_id("planned")
    record = (store / "records" / job_id).read_bytes().split(b"\n")[1].replace(b"rows=2000", b"rows=3000")
    write_object(store / "records" / job_id, record)
    shutil.rmtree(store / "active")
    with Deployment(tmp_path) as deployment:
        assert json.loads(deployment.start_worker().wait_for_result(f"/v1/jobs/{job_id}"))["row_count"] == 3000
