"""A _SUCCESS that no worker has written is not the commit of an `apply` job."""

import json
import os

import pytest
from deployment import Deployment
from test_apply_commit import ApplyScenario
from test_old_defaults import write_object
from users import create_user

NESTED_ARRAY = "[" * 500_000 + "]" * 500_000
NESTED_SUMMARY = f'{{"inventory":"","row_count":1,"filtered_row_count":0,"file_count":0,"policy":{NESTED_ARRAY}}}'


class InterruptedJob:
    """The job of a token, whose worker was killed at `stop_fault` of `path_pattern`."""

    def __init__(self, deployment, file_faults, stop_fault="stop_after_link", path_pattern="*/_JOB"):
        self.deployment = deployment
        self.scenario = scenario = ApplyScenario(deployment, file_faults)
        writer, self.output = scenario.writer, scenario.output
        prefixes = scenario.job["input"]["paths"]
        user = create_user(deployment, writer, "alice", "analyst", prefixes, "--output-prefix", self.output)
        scenario.writer = user
        self.path = scenario.submit_and_stop(stop_fault, path_pattern)
        scenario.kill_writer()
        self.worker = scenario.start_observer()
        self.user = user.switch_worker(self.worker)
        (self.pin_path,) = deployment.store.glob(f"{self.path.removeprefix('/v1/')}/*/pin")

    def remove_secret(self):
        """Leaves the job as releases 0.5 and 0.6 store it."""
        self.pin_path.with_name("secret").unlink(missing_ok=True)

    def create_summary(self, **members):
        inventory = json.loads((self.output / "_JOB").read_text())["inventory"]
        summary = {"inventory": inventory, "policy": "f" * 64, "row_count": 1, "filtered_row_count": 0, "file_count": 0}
        return json.dumps(summary | members)

    def cancel_job(self):
        return self.user.request_document(self.path + "/cancel", {})["state"]


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


def test_summary_without_its_signature_is_no_commit(deployment, file_faults):
    job = InterruptedJob(deployment, file_faults, "stop_before_link", "*/commit")
    (job.output / "_SUCCESS").write_text(job.create_summary(file_count=len(list(job.output.glob("part-*")))))
    assert job.cancel_job() == "cancelled"


@pytest.mark.parametrize("content", ["empty", "nested", "huge"])
def test_malformed_summary_is_no_commit_of_job_of_earlier_release(deployment, file_faults, content):
    job = InterruptedJob(deployment, file_faults)
    job.remove_secret()
    (job.output / "_SUCCESS").write_text(NESTED_SUMMARY if content == "nested" else "")
    if content == "huge":
        os.truncate(job.output / "_SUCCESS", 1 << 40)  # Sparse.
    assert job.cancel_job() == "cancelled"


@pytest.mark.parametrize("summary", ["", NESTED_SUMMARY], ids=["empty", "nested"])
def test_job_ends_after_earlier_release_has_stored_malformed_summary(deployment, file_faults, summary):
    job = InterruptedJob(deployment, file_faults)
    job.remove_secret()
    (job.output / "_SUCCESS").write_text(summary)
    identity = json.loads((job.output / "_JOB").read_text())
    commit = {"format": 1, "decision": "commit", "identity": identity, "mount_point": "/", "summary": summary}
    write_object(job.pin_path.with_name("commit"), commit)
    worker = job.scenario.start_worker()
    assert worker.request_document(job.path + "?wait_ms=60000")["state"] == "refused"


def test_unsigned_summary_grants_no_inventory(deployment, file_faults):
    job = InterruptedJob(deployment, file_faults)
    job.remove_secret()
    digest = job.worker.request_document("/v1/inventories", {"job": deployment.generate_job()})["digest"]
    (job.output / "_SUCCESS").write_text(job.create_summary(inventory=digest))
    job.cancel_job()
    assert job.user.send_request("GET", f"/v1/inventories/{digest}").status == 404


@pytest.mark.xfail(
    strict=True, reason="Releases up to 0.6.0 stored no secret, and their _SUCCESS must survive a restore"
)
def test_well_formed_summary_is_no_commit_of_job_of_earlier_release(deployment, file_faults):
    job = InterruptedJob(deployment, file_faults)
    job.remove_secret()
    (job.output / "_SUCCESS").write_text(job.create_summary())
    assert job.cancel_job() == "cancelled"
