"""Known bugs: a job that can never succeed stays unfinished."""

import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from deployment import FINAL_STATES, Deployment, replace_input
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.program import PROGRAM, start_command
from test_absent_input import FAST_TIMEOUTS, pin_files
from test_apply_commit import S3_OUTPUT, ApplyScenario

END_TIMEOUT_MS = 15_000  # 30 failure timeouts.


def assert_job_is_refused(worker, job_path):
    status = worker.request_document(f"{job_path}?wait_ms={END_TIMEOUT_MS}")
    assert status["state"] == "refused", status
    return status["error"]


@pytest.mark.xfail(strict=False, reason="a missing bucket counts as an outage, and the commit precedes every outcome")
def test_committed_job_can_be_cancelled_after_deletion_of_its_bucket(tmp_path, file_faults):
    with run_fault_proxy(tmp_path) as proxy, Deployment(tmp_path, variables=proxy.variables) as deployment:
        scenario = ApplyScenario(deployment, file_faults)
        job_path = scenario.submit_and_stop("stop_after_link", "*/commit", S3_OUTPUT)
        scenario.kill_writer()
        shutil.rmtree(tmp_path / "minio/data" / BUCKET)
        response = scenario.start_worker().send_request("POST", job_path + "/cancel", {})
        assert response.document.get("state") in FINAL_STATES, response


@pytest.mark.xfail(strict=True, reason="a corrupt commit counts as an outage of the store")
def test_job_with_corrupt_commit_succeeds_from_its_complete_output(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        scenario = ApplyScenario(deployment, file_faults)
        job_path = scenario.submit_and_stop("stop_after_link", "*/output/_SUCCESS")
        scenario.kill_writer()
        (path,) = deployment.store.glob("jobs/*/*/commit")
        path.write_bytes(path.read_bytes().replace(b"commit", b"comlit"))
        worker = deployment.start_worker(*FAST_TIMEOUTS)
        scenario.assert_state(worker.request_document(f"{job_path}?wait_ms={END_TIMEOUT_MS}"), "succeeded")


@pytest.mark.xfail(strict=True, reason="no later worker joins the pool of temporary workers")
def test_result_ends_job_whose_temporary_worker_was_killed_with_its_command(tmp_path, file_faults):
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
        _, error = process.communicate()
        assert process.returncode != 3, error


@pytest.mark.xfail(strict=True, reason="every error of the output counts as a failed read of the input")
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


@pytest.mark.xfail(strict=True, reason="a deleted file is taken for one that may return")
def test_job_on_deleted_shared_file_is_refused(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker(*FAST_TIMEOUTS)
        job = pin_files(worker, deployment.generate_job("--files", 2))
        path = min(Path(job["input"]["paths"][0]).iterdir())
        path.unlink()
        assert path.name in assert_job_is_refused(worker, worker.submit_job(job))


@pytest.mark.xfail(strict=True, reason="a worker without the files counts as one that can hold the job")
def test_job_that_exceeds_memory_of_its_only_holder_is_refused(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job(row_count=20_000, feature_count=300)
        worker = deployment.start_worker(*FAST_TIMEOUTS)
        deployment.memory_limit = "64MiB"
        deployment.start_worker("--data-directory", job["input"]["paths"][0], *FAST_TIMEOUTS)
        job = pin_files(worker, replace_input(job, paths=["local://"]))
        assert "--memory-limit" in assert_job_is_refused(worker, worker.submit_job(job))
