"""An earlier release completed the output of an `apply` job, whose outcome a crash or a restore has lost."""

import json
import shutil
from pathlib import Path

import pytest
from deployment import Deployment, parse_sufficient_limit
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.program import wait_until
from test_old_defaults import write_object
from worker_memory import create_deep_job

APPLIED_DIRECTORY = Path(__file__).parent.parent / "golden/applied"
RELEASES = ["0.2.0", "0.3.0", "0.4.0", "0.4.1"]


class CompletedJob:
    def __init__(self, deployment, proxy, release):
        self.deployment, self.proxy, self.file_system = deployment, proxy, proxy.file_system
        shutil.copytree(APPLIED_DIRECTORY / release / "store", deployment.store, dirs_exist_ok=True)
        (self.record_path,) = deployment.store.glob("records/*")
        (self.pin_path,) = deployment.store.glob("jobs/**/inventory")
        self.job_path = f"/v1/jobs/{self.record_path.name}"
        self.files = {path.name: path.read_bytes() for path in (APPLIED_DIRECTORY / release / "output").iterdir()}
        for name, content in self.files.items():
            self.write_file(name, content)

    def write_file(self, name, content):
        with self.file_system.open_output_stream(f"{BUCKET}/output/{name}") as stream:
            stream.write(content)

    def replace_input(self, path, **record_members):
        """Removes the pin, and sets input.paths to `path`."""
        self.pin_path.unlink()
        record = json.loads(self.record_path.read_bytes().partition(b"\n")[2])
        record["job"]["input"]["paths"] = [str(path)]
        write_object(self.record_path, record | record_members)

    def delete_output(self):
        for name in self.files:
            self.file_system.delete_file(f"{BUCKET}/output/{name}")

    def resume_job(self, *options):
        (cluster_path,) = self.deployment.store.glob("clusters/*")
        entry_path = self.deployment.store / f"active/{cluster_path.name}.default,{self.record_path.name}"
        entry_path.parent.mkdir()
        shutil.copyfile(self.record_path, entry_path)
        return self.deployment.start_worker(*options)

    def cancel_job(self):
        worker = self.deployment.start_worker("--pool", "other")  # It does not resume the job.
        worker.request_document(self.job_path + "/cancel", {})
        return worker

    def assert_success(self, worker):
        assert worker.wait_for_result(self.job_path) == self.files["_SUCCESS"]
        for name, content in self.files.items():
            assert self.file_system.open_input_file(f"{BUCKET}/output/{name}").read() == content


@pytest.fixture
def job(tmp_path, request):
    with run_fault_proxy(tmp_path) as proxy, Deployment(tmp_path, variables=proxy.variables) as deployment:
        yield CompletedJob(deployment, proxy, getattr(request, "param", RELEASES[-1]))


@pytest.mark.parametrize("job", RELEASES, indirect=True)
def test_resumed_job_keeps_output_that_an_earlier_release_completed(job):
    job.assert_success(job.resume_job())


@pytest.mark.parametrize("job", RELEASES, indirect=True)
def test_cancellation_keeps_output_that_an_earlier_release_completed(job):
    job.assert_success(job.cancel_job())


@pytest.mark.parametrize("has_pin", [True, False])
def test_cancellation_ignores_output_of_another_request_with_the_same_id(job, has_pin):
    if not has_pin:
        job.pin_path.unlink()
    job.write_file("_JOB", json.dumps(json.loads(job.files["_JOB"]) | {"request_digest": "0" * 64}).encode())
    assert job.cancel_job().request_document(job.job_path)["state"] == "cancelled"


def test_cancellation_ignores_output_of_the_same_request_on_other_input(job):
    shutil.copyfile(next(APPLIED_DIRECTORY.glob("0.2.0/store/jobs/*/inventory")), job.pin_path)
    assert job.cancel_job().request_document(job.job_path)["state"] == "cancelled"


@pytest.mark.parametrize("job", RELEASES, indirect=True)
def test_cancellation_keeps_output_of_earlier_release_before_the_job_has_a_pin(job):
    job.pin_path.unlink()
    job.assert_success(job.cancel_job())


def test_cancellation_compares_large_policy_within_memory_limit(job):
    record = json.loads(job.record_path.read_bytes().partition(b"\n")[2])
    (directory := job.deployment.directory / "training").mkdir()
    with Deployment(directory) as deployment:
        policy = deployment.start_worker().run_job(create_deep_job(deployment, 20_000, 64, 6, 120))
    record["parameters"]["policy"] = json.loads(policy)
    write_object(job.record_path, record)
    with job.deployment.start_checked_worker(96, "--pool", "other") as worker:
        response = worker.send_request("POST", job.job_path + "/cancel", {})
    assert response.status == 503
    limit_mib = parse_sufficient_limit(response.document["error"])
    with job.deployment.start_checked_worker(limit_mib, "--pool", "other") as worker:
        response = worker.send_request("POST", job.job_path + "/cancel", {})
    assert response.document["state"] == "cancelled"


def test_cancellation_without_pin_and_input_waits_until_the_output_is_removed(job, tmp_path):
    job.replace_input(tmp_path / "unmounted")
    worker = job.deployment.start_worker("--pool", "other")
    response = worker.send_request("POST", job.job_path + "/cancel", {})
    assert response.status == 503
    assert "move the output directory" in response.document["error"] and "unmounted" in response.document["error"]
    job.delete_output()
    assert worker.request_document(job.job_path + "/cancel", {})["state"] == "cancelled"


def test_refusal_without_pin_and_input_waits_until_the_output_is_removed(job, tmp_path):
    job.replace_input(tmp_path / "unmounted")
    worker = job.resume_job("--failure-timeout", "1s")

    def get_state():
        return worker.request_document(job.job_path)["state"]

    wait_until(lambda: "move the output directory" in worker.log_path.read_text() or get_state() == "refused")
    assert get_state() != "refused"
    job.delete_output()
    assert worker.wait_for_outcome(job.job_path)["state"] == "refused"


def test_job_of_this_release_is_cancelled_while_its_input_is_denied(job):
    def deny_input(handler):
        (handler.deny_request if "denied" in handler.path else handler.forward_request)()

    job.proxy.serve_request = deny_input
    job.replace_input(f"s3://{BUCKET}/denied", default_reader_version=4)
    assert job.cancel_job().request_document(job.job_path)["state"] == "cancelled"


def test_cancellation_without_pin_waits_if_the_worker_finds_only_part_of_the_input(job):
    job.replace_input("synthetic://loans?rows=100&features=2&treatments=2&seed=1")
    worker = job.deployment.start_worker("--pool", "other")
    response = worker.send_request("POST", job.job_path + "/cancel", {})
    assert response.status == 503 and "other input files" in response.document["error"]
    job.delete_output()
    assert worker.request_document(job.job_path + "/cancel", {})["state"] == "cancelled"


def test_cancellation_beside_output_of_another_request_needs_no_input(job, tmp_path):
    job.replace_input(tmp_path / "unmounted")
    job.write_file("_JOB", json.dumps(json.loads(job.files["_JOB"]) | {"request_digest": "0" * 64}).encode())
    assert job.cancel_job().request_document(job.job_path)["state"] == "cancelled"


@pytest.mark.parametrize("job", RELEASES, indirect=True)
def test_resumed_job_does_not_pin_other_input_than_that_of_its_completed_output(job):
    job.replace_input("synthetic://loans?rows=100&features=2&treatments=2&seed=1")
    worker = job.resume_job()

    def get_state():
        return worker.request_document(job.job_path)["state"]

    wait_until(lambda: "other input files" in worker.log_path.read_text() or get_state() == "refused")
    assert get_state() != "refused" and not list(job.deployment.store.glob("jobs/**/inventory"))
    worker.stop_process()
    job.delete_output()
    assert json.loads(job.deployment.start_worker().wait_for_result(job.job_path))["row_count"] == 100
