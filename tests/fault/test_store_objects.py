"""One stored object is corrupt, unreadable or no object at all."""

import shutil

import pytest
from deployment import Deployment
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from store_backup import export_bundle, get_job_id, kill_worker
from support.program import wait_until


def flip_bit(path, index=-5):
    content = bytearray(path.read_bytes())
    content[index] ^= 1
    path.write_bytes(content)


@pytest.mark.parametrize("is_worker_restarted", [False, True])
@pytest.mark.parametrize("cites_objects", [False, True])
def test_succeeded_job_has_repaired_its_corrupt_objects(tmp_path, cites_objects, is_worker_restarted):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job = deployment.generate_job()
        job_path = worker.submit_job(job)
        worker.wait_for_result(job_path)
        paths = [path for name in ("inventories", "manifests") for path in deployment.store.glob(f"**/{name}/*")]
        if cites_objects:
            outcome = worker.request_document(job_path + "/outcome")
            job["manifest"], job["input"]["inventory"] = outcome["details"]["manifest"], outcome["inventory"]
            job.pop("max_bins", None)
            worker.run_job(job)
        if is_worker_restarted:
            kill_worker(worker)
            worker = deployment.start_worker()
        expected_contents = [path.read_bytes() for path in paths]
        for path in paths:
            # A worker without a cache needs one intact copy of what the job cites.
            if not (cites_objects and is_worker_restarted and "outcomes" in path.parts):
                flip_bit(path)
        job_path = worker.submit_job(job)
        worker.wait_for_result(job_path)
        assert [path.read_bytes() for path in paths] == expected_contents
        assert export_bundle(deployment, deployment.start_worker(), job_path)


def test_import_and_inventory_repair_their_corrupt_objects(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job = deployment.generate_job()
        digest = worker.run_job(job, kind="freeze").decode().strip()
        exported_manifest = worker.send_request("GET", f"/v1/manifests/{digest}/export").body
        contents = {path: path.read_bytes() for path in deployment.store.glob("[im]*/*")}
        assert len(contents) == 2
        for path in contents:
            flip_bit(path)
        worker.request_document("/v1/manifests", exported_manifest)
        worker.request_document("/v1/inventories", {"job": job})
        assert {path: path.read_bytes() for path in contents} == contents


@pytest.mark.parametrize("directory_name", ["manifests", "inventories"])
def test_misdirected_object_leaves_cache_when_store_is_repaired(tmp_path, directory_name):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        worker.run_job(deployment.generate_job(), kind="freeze")
        (path,) = deployment.store.glob(f"{directory_name}/*")
        worker.run_job(deployment.generate_job(row_count=5000), kind="freeze")
        (other_path,) = set(deployment.store.glob(f"{directory_name}/*")) - {path}
        content = path.read_bytes()
        shutil.copyfile(other_path, path)
        worker = deployment.start_worker()
        response = worker.send_request("GET", f"/v1/{directory_name}/{path.name}")
        assert response.status == 500
        assert f"{directory_name}/{path.name}" in response.document["error"]
        path.write_bytes(content)
        assert worker.request_document(f"/v1/{directory_name}/{path.name}")


@pytest.mark.parametrize(
    "defect", ["version", "version_and_content", "other_object", "invalid_name", "unreadable_plan", "unreadable_step"]
)
def test_job_resumes_despite_defective_recovery_object(tmp_path, file_faults, defect):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker("--failure-timeout", "1s", launcher=file_faults.launcher)
        job = deployment.generate_job()
        # Checkpoints are stored periodically, also while the save fails.
        with file_faults.enable_fault("sync_error", "*/store/manifests*"):
            job_path = worker.submit_job(job)
            file_faults.wait_for_injection("sync_error")
            if defect == "unreadable_step":
                wait_until(lambda: any(deployment.store.glob("jobs/*/steps/[0-9a-f]*")))
            kill_worker(worker)
        plan_path = max(deployment.store.glob("jobs/*/plans/0*"))
        if defect == "version":
            flip_bit(plan_path, len("exactsplit-object "))
        elif defect == "version_and_content":
            plan_path.write_bytes(plan_path.read_bytes().replace(b"exactsplit-object 1", b"exactsplit-object 3"))
            flip_bit(plan_path)
        elif defect == "other_object":
            shutil.copyfile(deployment.store / "records" / get_job_id(job_path), plan_path)
        elif defect == "invalid_name":
            shutil.copyfile(plan_path, f"{plan_path} (copy)")
        pattern = {"unreadable_plan": plan_path, "unreadable_step": "*/steps/*"}.get(defect)
        if pattern:
            deployment.enter_context(file_faults.enable_fault("bad_sector", pattern))
        worker = deployment.start_worker(launcher=file_faults.launcher)
        assert worker.wait_for_result(job_path) == worker.run_job(job)


@pytest.mark.parametrize("directory_name", ["records", "outcomes"])
def test_listing_tells_unreadable_object_from_unreadable_store(tmp_path, file_faults, directory_name):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker(launcher=file_faults.launcher)
        job = deployment.generate_job()
        job_paths = [worker.submit_job(job) for _ in range(2)]
        for job_path in job_paths:
            worker.wait_for_result(job_path)
        unreadable_id, intact_id = map(get_job_id, job_paths)
        shutil.rmtree(deployment.store / "submissions", ignore_errors=True)
        with file_faults.enable_fault("bad_sector", f"*/{directory_name}/{unreadable_id}"):
            states = {job["id"]: job["state"] for job in worker.request_document("/v1/jobs")["jobs"]}
        assert states == {unreadable_id: "unreadable", intact_id: "succeeded"}
        with file_faults.enable_fault("bad_sector", f"{deployment.store}/*"):
            assert worker.send_request("GET", "/v1/jobs").status == 503


def test_listing_does_not_take_failed_sync_for_unreadable_outcome(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        deployment.start_worker().run_job(deployment.generate_job())
        reader = deployment.start_worker("--pool", "other", launcher=file_faults.launcher)
        with file_faults.enable_fault("sync_error", "*/store/outcomes"):
            assert reader.send_request("GET", "/v1/jobs").status == 503
        assert [job["state"] for job in reader.request_document("/v1/jobs")["jobs"]] == ["succeeded"]


def test_listing_does_not_take_rejected_barrier_for_unreadable_outcome(tmp_path):
    def reject_barrier(handler):
        if handler.operation != "PUT" or "/.barriers/" not in handler.key:
            return handler.forward_request()
        handler.fetch_response()  # Consumes the request's body.
        return handler.wfile.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n")

    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, store=f"s3://{BUCKET}/store", variables=proxy.variables) as deployment,
    ):
        deployment.start_worker().run_job(deployment.generate_job())
        reader = deployment.start_worker("--pool", "other")
        proxy.serve_request = reject_barrier
        assert reader.send_request("GET", "/v1/jobs").status == 503
