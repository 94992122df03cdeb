"""A job reads its table as it was at the submission, whatever the workers have and whenever it starts."""

import contextlib
import json
import shutil
import subprocess
import threading
import time

import deltalake
import pyarrow.fs
import pyarrow.parquet
import pytest
from deployment import Deployment
from s3_fault_proxy import FaultHandler, run_fault_proxy
from s3_servers import ACCESS_KEY, BUCKET, ThrottlingProxy, run_minio, run_server
from support.jobs import create_job, create_table, write_job
from support.open_bugs import check_promise, mark_open_bug
from support.program import PROGRAM, UNSHARE, read_line, wait_until
from test_path_viewer import CLOCK_TICK_SECONDS, create_mount_launcher, read_refusal
from test_worker_views import wait_for_detail

S3_JOB = create_job(input={"paths": [f"s3://{BUCKET}/loans"]})


def append_rows(directory, seed):
    deltalake.write_deltalake(directory, create_table(seed=seed), mode="append")


def create_stale_copy(directory):
    """Returns a table with two commits, and its copy with one."""
    append_rows(directory / "current", 0)
    shutil.copytree(directory / "current", directory / "stale")
    append_rows(directory / "current", 1)
    time.sleep(CLOCK_TICK_SECONDS)
    return directory / "current", directory / "stale"


def test_stale_copy_of_the_viewer_is_refused_if_a_worker_has_a_later_commit(tmp_path):
    current, stale = create_stale_copy(tmp_path)
    with Deployment(tmp_path) as deployment:
        deployment.start_worker(launcher=create_mount_launcher(current, stale))
        message = read_refusal(deployment.start_worker(), create_job(input={"paths": [str(stale)]}))
    assert "has the later commit" in message and f"{1:020}.json" in message


@pytest.mark.parametrize("stems", [("00001-a", "00002-b"), ("v1", "v2")])
def test_stale_copy_of_the_viewer_is_refused_if_a_worker_has_a_later_hint(tmp_path, stems):
    for name, count in [("current", 2), ("stale", 1)]:
        (directory := tmp_path / name / "metadata").mkdir(parents=True)
        for stem in stems[:count]:
            (directory / f"{stem}.metadata.json").write_text("{}")
            (directory / "version-hint.text").write_text(stem)
    time.sleep(CLOCK_TICK_SECONDS)
    with Deployment(tmp_path) as deployment:
        deployment.start_worker(launcher=create_mount_launcher(tmp_path / "current", tmp_path / "stale"))
        message = read_refusal(deployment.start_worker(), create_job(input={"paths": [str(tmp_path / "stale")]}))
    assert "has the later commit" in message and f"{stems[1]}.metadata.json" in message


def test_stale_copy_with_the_same_inode_is_not_read(tmp_path):
    current, stale = create_stale_copy(tmp_path)
    (mount_point := tmp_path / "mount").mkdir()
    job_path = write_job(tmp_path, create_job(input={"paths": [str(mount_point / "table")]}))
    # Each tmpfs numbers its inodes from the start, as a cloned disk does.
    script = 'mount -t tmpfs tmpfs "$2"; cp -r "$1" "$2/table"; shift 2; exec "$@"'
    launcher = [*UNSHARE, "--mount", "sh", "-ec", script, "sh"]
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker(launcher=[*launcher, stale, mount_point])
        token = subprocess.check_output([*launcher, current, mount_point, PROGRAM, "listing", job_path], text=True)
        status = worker.request_document(f"/v1/jobs?listing={token.strip()}", {"job": json.loads(job_path.read_text())})
        wait_for_detail(worker, f"/v1/jobs/{status['id']}", "no reachable worker has the one that")


@pytest.mark.parametrize("change", ["commit", "recreation"])
def test_change_after_the_listing_does_not_count(tmp_path, change):
    append_rows(table := tmp_path / "table", 0)
    job = create_job(input={"paths": [str(table)]})
    token = read_line("listing", write_job(tmp_path, job))
    if change == "recreation":
        shutil.rmtree(table)
    append_rows(table, 1)
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job_id = worker.request_document(f"/v1/jobs?listing={token}", {"job": job})["id"]
        status = worker.wait_for_outcome(f"/v1/jobs/{job_id}")
    if change == "commit":
        assert status["details"]["row_count"] == 1200
    else:
        assert status["state"] == "refused" and "submit the job again" in status["error"]


@contextlib.contextmanager
def serve_table(directory, table):
    """Yields a proxy for MinIO, a file system that bypasses it, and a deployment. S3_JOB reads a copy of `table`."""
    with run_minio(directory / "minio") as variables:
        url = variables["AWS_ENDPOINT_URL"]
        files = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY, secret_key=ACCESS_KEY, region="us-east-1", endpoint_override=url
        )
        pyarrow.fs.copy_files(table, f"{BUCKET}/loans", destination_filesystem=files)
        proxy = ThrottlingProxy(url)
        with run_server(proxy) as variables, Deployment(directory, variables=variables) as deployment:
            yield proxy, files, deployment


def test_job_survives_a_checkpoint_and_a_clean_up_after_the_listing_of_the_log(tmp_path):
    current, _ = create_stale_copy(tmp_path)
    with serve_table(tmp_path, current) as (proxy, files, deployment):
        deltalake.DeltaTable(current).create_checkpoint()
        checkpoint, first_commit = f"_delta_log/{1:020}.checkpoint.parquet", f"_delta_log/{0:020}.json"
        has_cleaned = threading.Event()

        def clean_log(path):
            if path.endswith(first_commit) and not has_cleaned.is_set():
                pyarrow.fs.copy_files(
                    current / checkpoint, f"{BUCKET}/loans/{checkpoint}", destination_filesystem=files
                )
                files.delete_file(f"{BUCKET}/loans/{first_commit}")
                has_cleaned.set()

        proxy.delay_request = clean_log
        assert json.loads(deployment.start_worker().run_job(S3_JOB))["row_count"] == 2400
        assert has_cleaned.is_set()


@pytest.mark.parametrize("fault", ["slow_start", "outage", "only_checkpoint"])
def test_commit_on_s3_after_the_acknowledgment_does_not_count(tmp_path, fault):
    current, stale = create_stale_copy(tmp_path)
    if fault == "only_checkpoint":
        for table in (stale, current):
            deltalake.DeltaTable(table).create_checkpoint()
            (table / f"_delta_log/{0:020}.json").unlink()
    has_committed = threading.Event()
    with serve_table(tmp_path, stale) as (proxy, files, deployment):
        worker = deployment.start_worker()
        if fault == "outage":
            proxy.rate = 0
            response = worker.send_request("POST", "/v1/jobs", {"job": S3_JOB})
            assert response.status == 503 and "is a table" in response.document["error"]
            assert not any(deployment.store.glob("records/*"))
        proxy.rate = 1e9
        # The job's record is stored after the submission's requests, and before those of the job.
        proxy.delay_request = lambda _: any(deployment.store.glob("records/*")) and has_committed.wait(60)
        job_path = worker.submit_job(S3_JOB)
        for path in sorted(current.rglob("*.*"), key=lambda path: path.suffix == ".json"):
            if not (stale / (name := path.relative_to(current))).exists():
                pyarrow.fs.copy_files(path, f"{BUCKET}/loans/{name}", destination_filesystem=files)
        has_committed.set()
        status = worker.wait_for_outcome(job_path)
        assert json.loads(worker.run_job(S3_JOB))["row_count"] == 2400
    assert status["details"]["row_count"] == 1200


@mark_open_bug("the job is accepted without its table's last commit")
def test_table_whose_listing_is_denied_at_the_submission_is_not_refused_later(tmp_path):
    append_rows(table := tmp_path / "table", 0)
    with run_fault_proxy(tmp_path) as proxy, Deployment(tmp_path, variables=proxy.variables) as deployment:
        pyarrow.fs.copy_files(table, f"{BUCKET}/loans", destination_filesystem=proxy.file_system)
        worker = deployment.start_worker()

        def deny_until_job_is_stored(handler):
            is_stored = any(deployment.store.glob("records/*"))
            (FaultHandler.forward_request if is_stored else FaultHandler.deny_request)(handler)

        proxy.serve_request = deny_until_job_is_stored
        # A submission gets 503 if S3 answers late.
        job_id = wait_until(lambda: worker.send_request("POST", "/v1/jobs", {"job": S3_JOB}).document.get("id"))
        status = worker.wait_for_outcome(f"/v1/jobs/{job_id}")
        # Until the bug is fixed, this refusal keeps the job from counting a later commit.
        assert status["state"] == "succeeded" or "did not show its last commit" in status["error"], status
        check_promise(status["state"] == "succeeded", status)


def test_submission_does_not_wait_behind_the_paced_requests_of_other_jobs(tmp_path):
    append_rows(table := tmp_path / "table", 0)
    with serve_table(tmp_path, table) as (proxy, files, deployment):
        for index in range(48):
            pyarrow.parquet.write_table(create_table(20, index), f"{BUCKET}/other/{index}.parquet", filesystem=files)
        deployment.environment["EXACTSPLIT_S3_REQUEST_RATE"] = "4"
        worker = deployment.start_worker()
        other_path = worker.submit_job(create_job(input={"paths": [f"s3://{BUCKET}/other"]}))

        def count_file_requests():
            return sum(path.endswith(".parquet") for _, path, _, _ in proxy.requests)

        wait_until(lambda: count_file_requests() >= 4)
        job_path = worker.submit_job(S3_JOB)
        worker.request_document(other_path + "/cancel", {})
        assert worker.wait_for_outcome(job_path)["state"] == "succeeded"
