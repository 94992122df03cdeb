"""A job that can never succeed is refused, or can be ended."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from deployment import Deployment, replace_input
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.open_bugs import check_promise, mark_open_bug
from support.program import PROGRAM, start_command, wait_until
from test_absent_input import FAST_TIMEOUTS, pin_files
from test_apply_commit import S3_OUTPUT, ApplyScenario

END_TIMEOUT_MS = 15_000  # 30 failure timeouts.


def assert_job_is_refused(worker, job_path):
    status = worker.request_document(f"{job_path}?wait_ms={END_TIMEOUT_MS}")
    assert status["state"] == "refused", status
    return status["error"]


def test_committed_job_can_be_cancelled_after_deletion_of_its_bucket(tmp_path, file_faults):
    with run_fault_proxy(tmp_path) as proxy, Deployment(tmp_path, variables=proxy.variables) as deployment:
        scenario = ApplyScenario(deployment, file_faults)
        job_path = scenario.submit_and_stop("stop_after_link", "*/commit", S3_OUTPUT)
        scenario.kill_writer()
        shutil.rmtree(tmp_path / "minio/data" / BUCKET)
        response = scenario.start_worker().send_request("POST", job_path + "/cancel", {})
        assert response.document.get("state") == "cancelled", response
        assert "bucket does not exist" in response.document["error"]


@mark_open_bug("only the output shows whether a committed job has succeeded")
def test_committed_job_can_be_cancelled_while_its_output_is_disconnected(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        scenario = ApplyScenario(deployment, file_faults)
        job_path = scenario.submit_and_stop("stop_after_link", "*/commit")
        scenario.kill_writer()
        with file_faults.enable_fault("disconnected_mount", f"{scenario.output}*"):
            worker = scenario.start_worker("--pool", "observer", launcher=file_faults.launcher)
            response = worker.send_request("POST", job_path + "/cancel", {})
        check_promise(response.status == 200, response)


@pytest.mark.parametrize(("last_path", "state"), [("*/output/_SUCCESS", "succeeded"), ("*/commit", "refused")])
def test_job_with_corrupt_commit_ends_as_its_output_shows(tmp_path, file_faults, last_path, state):
    with Deployment(tmp_path) as deployment:
        scenario = ApplyScenario(deployment, file_faults)
        job_path = scenario.submit_and_stop("stop_after_link", last_path)
        scenario.kill_writer()
        (path,) = deployment.store.glob("jobs/*/*/commit")
        path.write_bytes(path.read_bytes().replace(b"commit", b"comlit"))
        worker = deployment.start_worker(*FAST_TIMEOUTS)
        status = worker.request_document(f"{job_path}?wait_ms={END_TIMEOUT_MS}")
        scenario.assert_state(status, state)
        assert state == "succeeded" or "is corrupt" in status["error"]


def test_result_resumes_job_whose_temporary_worker_was_killed_with_its_command(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        (job_path := tmp_path / "job.json").write_text(json.dumps(deployment.generate_job()))
        options = ["--store", deployment.store]
        with file_faults.enable_fault("stop_after_link", "*/plans/*"):
            command = [*file_faults.launcher, PROGRAM, "run", job_path, *options, "--threads", "1"]
            client = deployment.enter_context(subprocess.Popen(command, env=deployment.environment))
            deployment.callback(client.kill)
            worker_pid = file_faults.wait_for_injection("stop_after_link")
        client.send_signal(signal.SIGSTOP)  # Both end at once, as in a container that exceeds its memory.
        os.kill(worker_pid, signal.SIGKILL)
        client.kill()
        job_id = next(deployment.store.glob("jobs/*/plans")).parent.name
        process = start_command("result", job_id, *options, "--timeout", "20s", env=deployment.environment)
        policy, error = process.communicate()
        assert process.returncode == 0, error
        assert json.loads(policy)["row_count"] == 6000


@pytest.mark.parametrize("output", ["regular_file", "regular_file/blocks"])
def test_preparation_with_invalid_output_is_refused(tmp_path, output):
    (tmp_path / "regular_file").touch()
    with Deployment(tmp_path) as deployment:
        (job_path := tmp_path / "job.json").write_text(json.dumps(deployment.generate_job()))
        options = ["--cluster", deployment.start_worker(*FAST_TIMEOUTS).address, "--timeout", "10s"]
        process = start_command(
            "prepare", job_path, "--output", tmp_path / output, *options, env=deployment.environment
        )
        _, error = process.communicate()
        assert process.returncode == 2 and output in error, error


def test_job_on_deleted_shared_file_is_refused(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker(*FAST_TIMEOUTS)
        job = pin_files(worker, deployment.generate_job("--files", 2))
        path = min(Path(job["input"]["paths"][0]).iterdir())
        path.unlink()
        assert path.name in assert_job_is_refused(worker, worker.submit_job(job))


@mark_open_bug("a deleted directory equals a volume that no worker has mounted")
def test_job_on_deleted_shared_directory_is_refused(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker(*FAST_TIMEOUTS)
        job = pin_files(worker, deployment.generate_job())
        shutil.rmtree(job["input"]["paths"][0])
        job_path = worker.submit_job(job)
        wait_until(lambda: worker.request_document(job_path)["state"] in ("waiting", "refused"))
        status = worker.request_document(job_path + "?wait_ms=5000")
        check_promise(status["state"] == "refused", status)


def test_job_that_exceeds_memory_of_its_only_holder_is_refused(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job(row_count=20_000, feature_count=300)
        worker = deployment.start_worker(*FAST_TIMEOUTS)
        deployment.memory_limit = "64MiB"
        deployment.start_worker("--data-directory", job["input"]["paths"][0], *FAST_TIMEOUTS)
        job = pin_files(worker, replace_input(job, paths=["local://"]))
        assert "--memory-limit" in assert_job_is_refused(worker, worker.submit_job(job))


def test_job_waits_for_absent_large_holder_beside_small_worker(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job(row_count=20_000, feature_count=300)
        holder_options = ("--data-directory", job["input"]["paths"][0], *FAST_TIMEOUTS)
        worker, holder = deployment.start_worker(*FAST_TIMEOUTS), deployment.start_worker(*holder_options)
        job = pin_files(worker, replace_input(job, paths=["local://"]))
        holder.stop_process()
        with deployment.start_checked_worker(64, *FAST_TIMEOUTS):
            job_path = worker.submit_job(job)
            assert worker.request_document(f"{job_path}?wait_ms={END_TIMEOUT_MS}")["state"] == "waiting"
        deployment.memory_limit = "1GiB"
        deployment.start_worker(*holder_options)
        worker.wait_for_result(job_path)
