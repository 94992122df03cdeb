"""An outage of an `apply` job's output delays the job, and only a permanent error refuses it."""

import json
import shutil
import signal
import threading

import pytest
import test_apply_commit
from s3_servers import BUCKET
from support.program import wait_until
from test_apply_commit import list_s3_names
from test_apply_mounts import send_submission, wait_for_missing_volume

scenario, s3_scenario = test_apply_commit.scenario, test_apply_commit.s3_scenario


def overwrite_input(scenario):
    for path in scenario.deployment.directory.glob("loans*/data/*"):
        path.write_bytes(b"overwritten")


@pytest.mark.parametrize("key_prefix", ["_JOB", ".tmp-part", ".tmp-barrier"])
def test_job_waits_for_s3_server_without_its_volume(s3_scenario, key_prefix):
    has_failed, has_recovered = threading.Event(), threading.Event()

    def serve_request(handler):
        if handler.operation == "PUT" and handler.key.startswith(f"output/{key_prefix}"):
            has_failed.set()
        if not has_failed.is_set() or has_recovered.is_set():
            return handler.forward_request()
        body = b"" if handler.command == "HEAD" else b"<Error><Code>NoSuchBucket</Code></Error>"
        return handler.wfile.write(b"HTTP/1.1 404 Not Found\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    s3_scenario.proxy.serve_request = serve_request
    job_path = s3_scenario.submit_job()
    wait_for_missing_volume(s3_scenario.writer, job_path, "create the bucket")
    has_recovered.set()
    assert s3_scenario.writer.wait_for_outcome(job_path)["state"] == "succeeded"
    assert "_SUCCESS" in list_s3_names(s3_scenario.proxy)


def test_submission_refuses_missing_bucket(s3_scenario):
    def is_refused():  # A submission is accepted if the server takes over 2 s.
        response = send_submission(s3_scenario, s3_scenario.writer, "s3://absent/output")
        return response.status == 400 and "bucket does not exist" in str(response.document)

    wait_until(is_refused)


@pytest.mark.parametrize(
    ("fault", "expected_detail"),
    [
        ("disconnected_mount", "not connected"),
        ("denied_access", "Permission denied"),
        ("unlink_error", "cannot remove"),
    ],
)
def test_job_moves_from_a_worker_that_cannot_claim_the_output(scenario, fault, expected_detail):
    with scenario.file_faults.enable_fault(fault, f"{scenario.output}*"):
        job_path = scenario.submit_job()
        wait_for_missing_volume(scenario.writer, job_path, expected_detail)
        scenario.assert_state(scenario.start_worker().wait_for_outcome(job_path), "succeeded")


@pytest.mark.parametrize("mode", [0o000, 0o500])
@pytest.mark.parametrize("output", ["private", "private/a/output"])
def test_output_is_refused_if_no_worker_has_permission(scenario, tmp_path, mode, output):
    scenario.writer.stop_process()
    (tmp_path / "private").mkdir(mode)
    worker = scenario.start_worker(launcher=["unshare", "--user"])  # Drops the capabilities of root.
    status = worker.wait_for_outcome(scenario.submit_job(worker, output=tmp_path / output))
    assert status["state"] == "refused"
    assert "Permission denied" in status["error"]


@pytest.mark.parametrize("has_healthy_peer", [False, True])
@pytest.mark.parametrize("expected_state", ["succeeded", "refused"])
@pytest.mark.parametrize(
    ("fault", "expected_detail"), [("disconnected_mount", "not connected"), ("forbidden_access", "not permitted")]
)
def test_refusal_of_restored_job_waits_for_its_output(
    scenario, tmp_path, expected_state, has_healthy_peer, fault, expected_detail
):
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/_JOB")
    shutil.copytree(scenario.deployment.store, tmp_path / "backup")
    if expected_state == "succeeded":
        scenario.resume_writer()
        scenario.writer.wait_for_result(job_path)
    scenario.kill_writer()
    shutil.rmtree(scenario.deployment.store)
    (tmp_path / "backup").rename(scenario.deployment.store)
    overwrite_input(scenario)
    with scenario.file_faults.enable_fault(fault, f"{scenario.output}*"):
        worker = scenario.start_worker(launcher=scenario.file_faults.launcher)
        wait_for_missing_volume(worker, job_path, expected_detail)
        if has_healthy_peer:
            scenario.start_worker().wait_for_outcome(job_path)
    scenario.assert_state(worker.wait_for_outcome(job_path), expected_state)


def test_new_job_with_invalid_input_is_refused_without_its_output(scenario):
    overwrite_input(scenario)
    with scenario.file_faults.enable_fault("disconnected_mount", f"{scenario.output}*"):
        scenario.assert_state(scenario.writer.wait_for_outcome(scenario.submit_job()), "refused")


def test_committed_job_is_refused_if_its_parent_directory_is_replaced(scenario, tmp_path):
    scenario.output = tmp_path / "today/output"
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/_SUCCESS")
    scenario.kill_writer()
    (tmp_path / "today").rename(tmp_path / "yesterday")
    (tmp_path / "today").mkdir()
    scenario.assert_state(scenario.start_worker().wait_for_outcome(job_path), "refused")


def test_refusal_after_live_restore_waits_for_the_output(scenario, tmp_path):
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/_JOB")
    shutil.copytree(scenario.deployment.store, tmp_path / "backup", ignore=shutil.ignore_patterns("plans", "steps"))
    scenario.resume_writer()
    scenario.writer.wait_for_result(job_path)
    overwrite_input(scenario)
    with scenario.file_faults.enable_fault("disconnected_mount", f"{scenario.output}*"):
        scenario.deployment.store.rename(tmp_path / "lost")
        (tmp_path / "backup").rename(scenario.deployment.store)
        scenario.file_faults.wait_for_injection("disconnected_mount")
    scenario.assert_state(scenario.start_observer().wait_for_outcome(job_path), "succeeded")


def test_late_claim_of_cancelled_job_does_not_refuse_next_job(s3_scenario):
    has_claim, is_released, is_forwarded = threading.Event(), threading.Event(), threading.Event()

    def serve_request(handler):
        if handler.operation == "PUT" and handler.key == "output/_JOB":
            has_claim.set()
            is_released.wait(120)
            try:
                handler.forward_request()
            finally:
                is_forwarded.set()
        else:
            handler.forward_request()

    worker, proxy = s3_scenario.writer, s3_scenario.proxy
    proxy.serve_request = serve_request
    job_path = s3_scenario.submit_job()
    wait_until(has_claim.is_set)
    assert worker.request_document(job_path + "/cancel", {})["state"] == "cancelled"
    proxy.file_system.delete_dir_contents(BUCKET)
    is_released.set()
    wait_until(is_forwarded.is_set)
    s3_scenario.wait_for_idle_writer()
    status = worker.wait_for_outcome(s3_scenario.submit_job())
    assert status["state"] == "succeeded", status["error"]


def test_claim_without_parts_is_replaced_only_after_its_job_has_ended(scenario):
    worker = scenario.writer
    with scenario.file_faults.enable_fault("full_disk", f"{scenario.output}/*"):
        job_path = scenario.submit_job()
        wait_for_missing_volume(worker, job_path, "No space")
        (directory,) = scenario.deployment.store.glob(f"jobs/{job_path.split('/')[-1]}/{'?' * 16}")
        identity = {"format": 2, "job_id": directory.parent.name, "record_checksum": directory.name}
        worker.process.send_signal(signal.SIGSTOP)
        (scenario.output / "_JOB").write_text(json.dumps(identity | {"inventory": "", "part_row_count": 1}))
        other_worker = scenario.deployment.start_worker("--pool", "other")
        assert "it is not empty" in other_worker.wait_for_outcome(scenario.submit_job(other_worker))["error"]
        scenario.kill_writer()
    assert other_worker.request_document(job_path + "/cancel", {})["state"] == "cancelled"
    scenario.assert_state(other_worker.wait_for_outcome(scenario.submit_job(other_worker)), "succeeded")


def test_claim_with_invalid_job_id_refuses_job(scenario):
    identity = {"format": 2, "job_id": "", "record_checksum": "0", "inventory": "", "part_row_count": 1}
    scenario.output.mkdir()
    (scenario.output / "_JOB").write_text(json.dumps(identity))
    status = scenario.writer.wait_for_outcome(scenario.submit_job())
    assert status["state"] == "refused" and "it is not empty" in status["error"]


def test_late_removal_of_unused_claim_keeps_new_claim(scenario):
    file_faults = scenario.file_faults
    cancelled_job_path = scenario.submit_and_stop("stop_after_link", "*/output/_JOB")
    observer = scenario.start_observer()
    assert observer.request_document(cancelled_job_path + "/cancel", {})["state"] == "cancelled"
    scenario.kill_writer()
    file_faults.reset_faults()
    scenario.writer = scenario.start_worker(launcher=file_faults.launcher)
    job_path = scenario.submit_and_stop("stop_before_unlink", "*/output/_JOB")
    with file_faults.enable_fault("stop_after_link", "*/commit"):
        with file_faults.enable_fault("blocked_read", "*.parquet"):  # The start must precede the stop.
            successor = scenario.start_worker(launcher=file_faults.launcher)
        file_faults.wait_for_injection("stop_after_link")
    successor.process.kill()
    successor.process.wait()
    scenario.resume_writer()
    scenario.assert_state(observer.wait_for_outcome(job_path), "succeeded")
    assert (scenario.output / "_JOB").exists()


def test_refusal_moves_from_second_worker_without_the_output(scenario):
    def start_worker(**members):  # The stall timeout, 200 s, exceeds every timeout of this test.
        return scenario.deployment.start_worker("--failure-timeout", "10s", **members)

    scenario.writer.stop_process()
    scenario.writer = start_worker(launcher=scenario.file_faults.launcher)
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/_JOB")
    scenario.kill_writer()
    overwrite_input(scenario)
    with scenario.file_faults.enable_fault("disconnected_mount", f"{scenario.output}*"):
        first_worker = start_worker(launcher=scenario.file_faults.launcher)
        wait_for_missing_volume(first_worker, job_path, "not connected")
        first_epoch = first_worker.request_document(job_path)["progress"]["epoch"]
        second_worker = start_worker(launcher=scenario.file_faults.launcher)
        wait_until(lambda: second_worker.request_document(job_path)["progress"]["epoch"] > first_epoch)
        wait_for_missing_volume(second_worker, job_path, "not connected")
        healthy_worker = start_worker()
        wait_until(lambda: healthy_worker.request_document(job_path)["state"] == "refused", timeout=20)


def test_job_waits_for_the_status_of_a_missing_parent_directory(scenario, tmp_path):
    scenario.output = tmp_path / "today/output"
    with scenario.file_faults.enable_fault("stale_status", "*/today"):
        job_path = scenario.submit_job()
        wait_for_missing_volume(scenario.writer, job_path, "Stale file handle")
    scenario.assert_state(scenario.writer.wait_for_outcome(job_path), "succeeded")


def test_late_part_of_cancelled_job_does_not_follow_the_replacement_of_its_claim(scenario):
    scenario.job = scenario.deployment.generate_job(row_count=2000)
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/part-*")
    observer = scenario.start_observer()
    assert observer.request_document(job_path + "/cancel", {})["state"] == "cancelled"
    scenario.file_faults.reset_faults()
    late_writer = scenario.writer
    scenario.writer = scenario.start_worker("--pool", "third", launcher=scenario.file_faults.launcher)
    scenario.job = scenario.deployment.generate_job(row_count=1000)
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/part-*")
    late_writer.process.send_signal(signal.SIGCONT)
    wait_until(lambda: late_writer.request_document("/v1/workers/self")["active_job_count"] == 0)
    scenario.resume_writer()
    scenario.assert_state(observer.wait_for_outcome(job_path), "succeeded", row_count=1000)


def test_jobs_with_a_full_output_yield_their_memory_before_the_stall_timeout(scenario):
    scenario.writer.stop_process()
    scenario.deployment.memory_limit = "256MiB"
    # The stall timeout, 160 s, exceeds every timeout of this test.
    worker = scenario.deployment.start_worker("--failure-timeout", "8s", launcher=scenario.file_faults.launcher)
    job_paths = []

    def is_queued():
        return "memory" in worker.request_document(job_paths[-1])["progress"]["detail"]

    with scenario.file_faults.enable_fault("full_disk", f"{scenario.output}/*"):
        while not job_paths or not is_queued():
            job_paths.append(scenario.submit_job(worker, output=scenario.output / str(len(job_paths))))
            wait_until(lambda: is_queued() or worker.request_document(job_paths[-1])["progress"]["epoch"] > 0)
        job_path = worker.submit_job(scenario.job)
        wait_until(lambda: worker.request_document(job_path)["state"] == "succeeded", timeout=100)
    assert {worker.wait_for_outcome(job_path)["state"] for job_path in job_paths} == {"succeeded"}
