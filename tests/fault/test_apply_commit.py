"""An `apply` job has _SUCCESS exactly if it succeeds, and its output then has each row once."""

import contextlib
import json
import os
import shutil
import signal
import threading

import pyarrow.fs
import pyarrow.parquet
import pytest
from deployment import Deployment
from file_faults import FileFaults
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.program import wait_until
from test_old_defaults import write_object

ROW_COUNT = 300_000  # Two parts, or more on a worker with 64 MiB.
S3_OUTPUT = f"s3://{BUCKET}/output"


class ApplyScenario:
    """One worker, `writer`, in which the file faults are enabled, and a policy for its jobs."""

    def __init__(self, deployment, file_faults):
        self.deployment, self.file_faults = deployment, file_faults
        self.output = deployment.directory / "output"
        self.writer = self.start_worker(launcher=file_faults.launcher)
        self.job = deployment.generate_job(row_count=ROW_COUNT)
        self.policy = json.loads(self.writer.run_job(self.job))

    def start_worker(self, *options, **members):
        return self.deployment.start_worker("--failure-timeout", "1s", *options, **members)

    def start_observer(self):
        """Returns a worker that answers for the writer's jobs, and does not resume them."""
        return self.start_worker("--pool", "other")

    def submit_job(self, worker=None, job=None, output=None):
        parameters = {"policy": self.policy, "keys": ["risk_score"], "output": str(output or self.output)}
        job = {key: (job or self.job)[key] for key in ("input", "label")}
        return (worker or self.writer).submit_job(job, kind="apply", parameters=parameters | {"allow_drift": True})

    def submit_and_stop(self, stop_fault, path_pattern, output=None):
        """Returns the job's path once the writer has stopped."""
        with self.file_faults.enable_fault(stop_fault, path_pattern):
            with self.file_faults.enable_fault("blocked_read", "*.parquet"):  # The response must precede the stop.
                job_path = self.submit_job(output=output)
                self.file_faults.wait_for_injection("blocked_read")
            os.waitid(os.P_PID, self.file_faults.wait_for_injection(stop_fault), os.WSTOPPED)
        return job_path

    def wait_for_idle_writer(self):
        wait_until(lambda: self.writer.request_document("/v1/workers/self")["active_job_count"] == 0)

    def resume_writer(self):
        self.writer.process.send_signal(signal.SIGCONT)
        self.wait_for_idle_writer()

    def kill_writer(self):
        self.writer.process.kill()
        self.writer.process.wait()

    def read_files(self):
        return {path.name: path.read_bytes() for path in self.output.glob("[!.]*")}

    def assert_state(self, status, expected_state, row_count=ROW_COUNT):
        assert status["state"] == expected_state, status
        assert (self.output / "_SUCCESS").exists() == (expected_state == "succeeded")
        if expected_state == "succeeded":
            assert pyarrow.parquet.read_table(self.output).num_rows == status["details"]["row_count"] == row_count


@pytest.fixture
def scenario(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        yield ApplyScenario(deployment, file_faults)


@pytest.fixture
def s3_scenario(tmp_path, file_faults):
    with run_fault_proxy(tmp_path) as proxy, Deployment(tmp_path, variables=proxy.variables) as deployment:
        scenario = ApplyScenario(deployment, file_faults)
        scenario.output, scenario.proxy = S3_OUTPUT, proxy
        yield scenario


def list_s3_names(proxy):
    selector = pyarrow.fs.FileSelector(f"{BUCKET}/output")
    return sorted(file.base_name for file in proxy.file_system.get_file_info(selector))


@pytest.mark.parametrize("ends_writer", [ApplyScenario.resume_writer, ApplyScenario.kill_writer])
@pytest.mark.parametrize(
    ("stop_fault", "path_pattern", "expected_state"),
    [
        ("stop_after_link", "*/output/part-00000001.parquet", "cancelled"),
        ("stop_before_link", "*/commit", "cancelled"),
        ("stop_after_link", "*/commit", "succeeded"),
        ("stop_before_link", "*/output/_SUCCESS", "succeeded"),
        ("stop_after_link", "*/output/_SUCCESS", "succeeded"),
        ("stop_before_link", "*/outcomes/[0-9a-f]*", "succeeded"),
    ],
)
def test_cancellation_agrees_with_success_file(scenario, stop_fault, path_pattern, expected_state, ends_writer):
    job_path = scenario.submit_and_stop(stop_fault, path_pattern)
    observer = scenario.start_observer()
    status = observer.request_document(job_path + "/cancel", {})
    scenario.assert_state(status, expected_state)
    ends_writer(scenario)
    assert observer.request_document(job_path) == status
    scenario.assert_state(status, expected_state)


@pytest.mark.parametrize("stop_fault", ["stop_before_link", "stop_after_link"])
def test_committed_job_succeeds_although_its_input_is_gone(scenario, stop_fault):
    job_path = scenario.submit_and_stop(stop_fault, "*/output/_SUCCESS")
    scenario.kill_writer()
    for path in scenario.deployment.directory.glob("loans*/data/*"):
        path.write_bytes(b"overwritten")
    worker = scenario.start_worker()
    scenario.assert_state(worker.wait_for_outcome(job_path), "succeeded")
    assert worker.wait_for_result(job_path) == (scenario.output / "_SUCCESS").read_bytes()


def test_committed_job_is_refused_if_its_directory_is_deleted(scenario):
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/_SUCCESS")
    shutil.rmtree(scenario.output)
    scenario.resume_writer()
    scenario.assert_state(scenario.writer.wait_for_outcome(job_path), "refused")


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_restored_job_keeps_its_complete_output(scenario, tmp_path, is_cancelled):
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/_JOB")
    # Without its first plan, a job takes the size of its parts from the workers that resume it.
    shutil.copytree(scenario.deployment.store, tmp_path / "backup", ignore=shutil.ignore_patterns("plans", "steps"))
    scenario.resume_writer()
    expected_result = scenario.writer.wait_for_result(job_path)
    expected_files = scenario.read_files()
    scenario.writer.stop_process()
    shutil.rmtree(scenario.deployment.store)
    (tmp_path / "backup").rename(scenario.deployment.store)
    scenario.deployment.memory_limit = "64MiB"
    worker = scenario.start_observer() if is_cancelled else scenario.start_worker()
    if is_cancelled:
        worker.request_document(job_path + "/cancel", {})
    assert worker.wait_for_result(job_path) == expected_result
    assert scenario.read_files() == expected_files


@pytest.mark.xfail(strict=True, reason="Only the unreadable output shows that the restored job has committed")
def test_restored_job_with_complete_output_is_not_cancelled_during_an_output_outage(scenario, tmp_path):
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/_JOB")
    shutil.copytree(scenario.deployment.store, tmp_path / "backup")
    scenario.resume_writer()
    scenario.writer.wait_for_result(job_path)
    scenario.writer.stop_process()
    shutil.rmtree(scenario.deployment.store)
    (tmp_path / "backup").rename(scenario.deployment.store)
    with scenario.file_faults.enable_fault("disconnected_mount", "*/output/*"):
        worker = scenario.start_worker("--pool", "observer", launcher=scenario.file_faults.launcher)
        response = worker.send_request("POST", job_path + "/cancel", {})
    assert response.document.get("state") != "cancelled"


@pytest.mark.parametrize(
    ("stop_fault", "path_pattern"), [("stop_after_link", "*/commit"), ("stop_before_link", "*/output/_SUCCESS")]
)
def test_paused_writer_does_not_complete_job_that_is_cancelled_after_a_restore(scenario, stop_fault, path_pattern):
    job_path = scenario.submit_and_stop(stop_fault, path_pattern)
    (commit_path,) = scenario.deployment.store.glob("jobs/*/*/commit")
    commit_path.unlink()  # As a restore of an earlier backup does.
    status = scenario.start_observer().request_document(job_path + "/cancel", {})
    scenario.resume_writer()
    scenario.assert_state(status, "cancelled")


@pytest.mark.parametrize(("has_same_id", "expected_state"), [(True, "succeeded"), (False, "refused")])
def test_resumes_directory_that_an_earlier_release_claimed(scenario, has_same_id, expected_state):
    job_path = scenario.submit_and_stop("stop_after_link", "*/output/part-00000000.parquet")
    scenario.kill_writer()
    identity = {"format": 1, "job_id": job_path.split("/")[-1] if has_same_id else "0" * 24, "request_digest": "0" * 64}
    (scenario.output / "_JOB").write_text(json.dumps(identity))
    scenario.assert_state(scenario.start_worker().wait_for_outcome(job_path), expected_state)


def test_directory_that_an_earlier_release_claimed_keeps_its_part_size(scenario):
    scenario.writer.stop_process()
    scenario.deployment.memory_limit = "64MiB"
    scenario.writer = scenario.start_worker(launcher=scenario.file_faults.launcher)
    job_path = scenario.submit_and_stop("stop_after_link", "*/output/_JOB")
    scenario.kill_writer()
    identity = {"format": 1, "job_id": job_path.split("/")[-1], "request_digest": "0" * 64}
    (scenario.output / "_JOB").write_text(json.dumps(identity))
    scenario.assert_state(scenario.start_worker().wait_for_outcome(job_path), "succeeded")
    assert pyarrow.parquet.read_metadata(scenario.output / "part-00000000.parquet").num_rows == 2**17


def test_earlier_releases_cannot_resume_job_once_its_directory_is_claimed(scenario):
    """They read every crash record before they resume a job, and wait if one has a later object version."""
    scenario.submit_and_stop("stop_before_link", "*/output/_JOB")
    assert [path.read_text().split()[1] for path in scenario.deployment.store.glob("jobs/*/crashes/version")] == ["2"]


@pytest.mark.parametrize(
    ("change", "expected_state"), [("none", "succeeded"), ("order", "refused"), ("end", "refused")]
)
def test_compares_existing_part_by_its_rows(scenario, change, expected_state):
    job_path = scenario.submit_and_stop("stop_after_link", "*/output/part-00000000.parquet")
    scenario.kill_writer()
    table = pyarrow.parquet.read_table(path := scenario.output / "part-00000000.parquet")
    table = {"none": table, "order": table.sort_by("risk_score"), "end": table[:-1024]}[change]
    pyarrow.parquet.write_table(table, path, compression="zstd", store_schema=False)  # As another library would.
    scenario.assert_state(scenario.start_worker().wait_for_outcome(job_path), expected_state)


@pytest.mark.parametrize("name", ["part-00000001.parquet", "_SUCCESS"])
def test_paused_writer_adds_nothing_to_reused_directory(scenario, file_fault_library, name):
    scenario.submit_and_stop("stop_before_link", f"*/output/{name}")
    for path in scenario.output.glob("[!.]*"):  # As `rm output/*` does.
        path.unlink()
    next_job = scenario.deployment.generate_job(row_count=6000)
    next_faults = FileFaults(file_fault_library, scenario.deployment.directory / "next_faults")
    next_writer = scenario.start_worker("--pool", "next", launcher=next_faults.launcher)
    with next_faults.enable_fault("blocked_sync", "*/output/.tmp-*"):
        job_path = scenario.submit_job(next_writer, next_job)
        next_faults.wait_for_injection("blocked_sync")  # Within its claim.
        scenario.resume_writer()
    scenario.assert_state(next_writer.wait_for_outcome(job_path), "succeeded", row_count=6000)


@contextlib.contextmanager
def delay_request(proxy, predicate):
    """Yields an event that is set when the first request that satisfies `predicate` waits, until the context ends."""
    is_delayed, is_released, is_answered = (threading.Event() for _ in range(3))

    def serve_request(handler):
        if is_delayed.is_set() or not predicate(handler):
            return handler.forward_request()
        is_delayed.set()
        is_released.wait()
        response = handler.fetch_response()
        is_answered.set()
        return handler.wfile.write(response)

    proxy.serve_request = serve_request
    try:
        yield is_delayed
    finally:
        is_released.set()
    wait_until(is_answered.is_set)


@pytest.mark.parametrize("key_prefix", ["part-00000001", ".tmp-part-00000001", "_SUCCESS", ".tmp-_SUCCESS"])
def test_delayed_request_adds_nothing_to_reused_s3_prefix(s3_scenario, key_prefix):
    scenario, proxy = s3_scenario, s3_scenario.proxy
    next_job = scenario.deployment.generate_job(row_count=6000)
    with delay_request(
        proxy, lambda handler: handler.operation == "PUT" and handler.key.startswith(f"output/{key_prefix}")
    ) as is_delayed:
        scenario.submit_job()
        wait_until(is_delayed.is_set)
        scenario.kill_writer()
        for name in list_s3_names(proxy):
            if not name.startswith("."):
                proxy.file_system.delete_file(f"{BUCKET}/output/{name}")
        worker = scenario.start_observer()
        result = worker.wait_for_result(scenario.submit_job(worker, next_job))
    assert proxy.file_system.open_input_file(f"{BUCKET}/output/_SUCCESS").read() == result
    assert pyarrow.parquet.read_table(f"{BUCKET}/output", filesystem=proxy.file_system).num_rows == 6000


def test_writes_only_its_files_to_s3_prefix_with_special_characters(s3_scenario):
    name = "a b+c%20é=&?"
    s3_scenario.writer.wait_for_result(s3_scenario.submit_job(output=f"{S3_OUTPUT}/{name}"))
    files = s3_scenario.proxy.file_system.get_file_info(pyarrow.fs.FileSelector(f"{BUCKET}/output/{name}"))
    expected_names = ["_JOB", "_SIGNATURE", "_SUCCESS", "part-00000000.parquet", "part-00000001.parquet"]
    assert sorted(file.base_name for file in files if file.size > 0) == expected_names


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_output_outage_affects_only_its_job(s3_scenario, is_cancelled):
    scenario, proxy, writer = s3_scenario, s3_scenario.proxy, s3_scenario.writer
    has_part, has_recovered = threading.Event(), threading.Event()

    def serve_request(handler):
        if has_part.is_set() and not has_recovered.is_set():
            return handler.wfile.write(b"HTTP/1.1 500 Internal Server Error\r\nContent-Length: 0\r\n\r\n")
        if (handler.operation, handler.key) == ("PUT", "output/part-00000000.parquet"):
            has_part.set()
        return handler.forward_request()

    def wait_for_progress(predicate):
        while not predicate(status := writer.request_document(job_path + "?wait_ms=100")):
            assert writer.send_request("GET", "/healthz").status == 200
            assert "progress" in status
        return status["progress"]

    proxy.serve_request = serve_request
    job_path = scenario.submit_job(job=scenario.deployment.generate_job(row_count=6000))
    progress = wait_for_progress(lambda status: status["state"] == "waiting")
    assert progress["detail"].startswith(f'cannot use the output "{S3_OUTPUT}/"')
    wait_for_progress(lambda status: status["progress"]["epoch"] > progress["epoch"])
    assert json.loads(writer.run_job(scenario.job)) == scenario.policy
    if is_cancelled:
        assert writer.request_document(job_path + "/cancel", {})["state"] == "cancelled"
    has_recovered.set()
    assert writer.wait_for_outcome(job_path)["state"] == ("cancelled" if is_cancelled else "succeeded")
    scenario.wait_for_idle_writer()
    assert ("_SUCCESS" in list_s3_names(proxy)) != is_cancelled


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_blocked_output_leaves_compute_threads_to_other_jobs(scenario, is_cancelled):
    writer = scenario.writer
    with scenario.file_faults.enable_fault("blocked_sync", "*/output/*"):
        job_path = scenario.submit_job()
        scenario.file_faults.wait_for_injection("blocked_sync")
        assert json.loads(writer.run_job(scenario.job)) == scenario.policy
        expected_detail = f'cannot use the output "{scenario.output}/"'
        wait_until(lambda: writer.request_document(job_path)["progress"]["detail"].startswith(expected_detail))
        assert writer.send_request("GET", "/healthz").status == 200
        if is_cancelled:
            assert writer.request_document(job_path + "/cancel", {})["state"] == "cancelled"
    scenario.assert_state(writer.wait_for_outcome(job_path), "cancelled" if is_cancelled else "succeeded")


@pytest.mark.parametrize("path_pattern", ["*/output/part-00000001.parquet", "*/commit"])
def test_idle_worker_completes_job_whose_only_member_cannot_write(scenario, path_pattern):
    job_path = scenario.submit_and_stop("stop_after_link", path_pattern)
    with scenario.file_faults.enable_fault("full_disk", "*/output/*"):
        scenario.writer.process.send_signal(signal.SIGCONT)
        scenario.file_faults.wait_for_injection("full_disk")
        scenario.assert_state(scenario.start_worker().wait_for_outcome(job_path), "succeeded")


def test_succeeds_despite_cached_negative_lookups(scenario):
    with scenario.file_faults.enable_fault("cached_absence", "*/output/_JOB"):
        scenario.assert_state(scenario.writer.wait_for_outcome(scenario.submit_job()), "succeeded")


@pytest.mark.parametrize(
    ("fault", "path_pattern", "message"),
    [
        ("unsupported_link", "*/output/*", "does not support hard links"),
        ("unsupported_sync", "*/output", "does not support fsync of a directory"),
    ],
)
def test_refuses_file_system_without_atomic_creation(scenario, fault, path_pattern, message):
    with scenario.file_faults.enable_fault(fault, path_pattern):
        status = scenario.writer.wait_for_outcome(scenario.submit_job())
    scenario.assert_state(status, "refused")
    assert message in status["error"]
    assert not list(scenario.output.iterdir())


def test_refuses_server_that_ignores_if_none_match(s3_scenario):
    def serve_request(handler):
        response = handler.fetch_response()
        is_rejected = response.startswith(b"HTTP/1.1 412")
        handler.wfile.write(b'HTTP/1.1 200 OK\r\nETag: "0"\r\nContent-Length: 0\r\n\r\n' if is_rejected else response)

    s3_scenario.proxy.serve_request = serve_request
    assert "ignores If-None-Match" in s3_scenario.writer.wait_for_outcome(s3_scenario.submit_job())["error"]


def test_job_that_release_0_4_1_cancels_during_its_inventory_writes_nothing(scenario):
    store = scenario.deployment.store
    outcome = json.loads(next(store.glob("outcomes/[0-9a-f]*")).read_bytes().split(b"\n")[1])
    job = scenario.deployment.generate_job(row_count=1000)
    with scenario.file_faults.enable_fault("blocked_read", "*.parquet"):
        job_path = scenario.submit_job(job=job)
        scenario.file_faults.wait_for_injection("blocked_read")
        # That release stores only the outcome, and no abort of the output.
        job_id = job_path.rpartition("/")[2]
        checksum = (store / "records" / job_id).read_bytes().split()[2].decode()
        outcome |= {"state": "cancelled", "error": "cancelled", "record_checksum": checksum, "result_digest": ""}
        del outcome["save_id"]
        write_object(store / "outcomes" / job_id, json.dumps(outcome).encode() + b"\n")
    scenario.wait_for_idle_writer()
    scenario.assert_state(scenario.writer.request_document(job_path), "cancelled")


def test_outage_of_output_during_submission_is_not_taken_for_a_mount(scenario):
    scenario.output = scenario.deployment.directory / "decisions/today"
    scenario.output.parent.mkdir()
    with scenario.file_faults.enable_fault("disconnected_mount", "*/decisions"):
        job_path = scenario.submit_job()
    record = (scenario.deployment.store / "records" / job_path.rpartition("/")[2]).read_bytes().split(b"\n")[1]
    assert json.loads(record)["output_volume"]["mount_point"] != str(scenario.output.parent)
    scenario.assert_state(scenario.writer.wait_for_outcome(job_path), "succeeded")
