"""Clients and peers of release 0.6.0, which EXACTSPLIT_OTHER_RELEASE names, beside upgraded workers."""

import json

import pytest
from deployment import Deployment, replace_input
from support.jobs import create_table, write_job
from support.program import PROGRAM
from test_mixed_releases import EARLIER_PROGRAM, run_program, write_case
from test_worker_views import MOUNT_PATH


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


def test_earlier_client_uses_upgraded_worker(deployment, tmp_path):
    worker = deployment.start_worker()
    job = write_case(tmp_path, "label")
    write_job(tmp_path / "holdout", {}, [create_table(seed=1)])
    policy_path = tmp_path / "policy.json"
    for arguments in [
        ["run", tmp_path / "job.json", "--output", policy_path],
        ["prepare", tmp_path / "job.json"],
        ["evaluate", policy_path, tmp_path / "holdout/data"],
        ["export", policy_path, "--bundle", "--output", tmp_path / "job.bundle"],
    ]:
        process = run_program(deployment, EARLIER_PROGRAM, *arguments, "--cluster", worker.address)
        assert process.returncode == 0, process.stderr
    assert policy_path.read_bytes() == worker.run_job(job)
    deployment.read_output("verify", tmp_path / "job.bundle", "--cluster", worker.address)


def test_job_waits_for_the_upgrade_of_the_worker_that_has_its_files(deployment, tmp_path):
    job = write_case(tmp_path / "machine", "label")
    (tmp_path / "machine/data").rename(tmp_path / "machine/mount")
    (job_path := tmp_path / "job.json").write_text(json.dumps(replace_input(job, paths=[MOUNT_PATH])))
    launcher = ["env", f"--chdir={tmp_path / 'machine'}"]
    holder = deployment.start_worker(launcher=launcher, program=EARLIER_PROGRAM)
    worker = deployment.start_worker()
    process = run_program(deployment, *launcher, PROGRAM, "submit", job_path, "--cluster", worker.address)
    api_path = "/v1/jobs/" + process.stdout.strip()
    status = worker.request_document(api_path + "?wait_ms=3000")
    assert "finish the upgrade" in status.get("progress", {}).get("detail", ""), status
    holder.stop_process()
    deployment.start_worker(launcher=launcher)
    assert worker.wait_for_outcome(api_path)["state"] == "succeeded"


def test_inventory_waits_for_the_upgrade_of_a_holder(deployment, tmp_path):
    job = write_case(tmp_path, "label")
    job = replace_input(job, paths=["local://data"], expected_row_count=len(create_table()))
    deployment.start_worker("--data-directory", tmp_path, program=EARLIER_PROGRAM)
    response = deployment.start_worker().send_request("POST", "/v1/inventories", {"job": job})
    assert response.status == 503 and "finish the upgrade" in response.document["error"]


@pytest.mark.parametrize("reader_version", [4, 5, 6])
@pytest.mark.parametrize("name", ["amounts", "budget"])
def test_running_earlier_workers_do_not_harm_the_job(deployment, tmp_path, name, reader_version):
    job = write_case(tmp_path, name, reader_version=reader_version)
    acceptor, _ = (deployment.start_worker() for _ in range(2))
    expected = acceptor.run_job(job)
    earlier_workers = [deployment.start_worker(program=EARLIER_PROGRAM) for _ in range(2)]
    api_path = acceptor.submit_job(job, worker_count=4)
    for worker in (earlier_workers[0], acceptor):
        assert worker.wait_for_result(api_path) == expected


def test_earlier_client_refuses_policy_of_later_format(deployment, tmp_path):
    (path := tmp_path / "policy.json").write_bytes(deployment.start_worker().run_job(write_case(tmp_path, "budget")))
    process = run_program(deployment, EARLIER_PROGRAM, "show", path)
    assert process.returncode == 2 and "$.format" in process.stderr, process.stderr
