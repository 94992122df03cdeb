"""This build beside release 0.6.0, which EXACTSPLIT_OTHER_RELEASE names, during an upgrade and after a rollback."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import test_budgets
from deployment import FINAL_STATES, Deployment
from file_faults import FileFaults, compile_library
from support.amounts import create_logged_job, create_logged_table
from support.jobs import create_job, create_table, write_job
from support.program import PROGRAM
from test_old_stores import get_job_id

EARLIER_PROGRAM = Path(os.environ["EXACTSPLIT_OTHER_RELEASE"])
CASES = {
    "label": (create_job(), create_table()),
    "amounts": (create_logged_job(weight_column="weight"), create_logged_table()),
    "budget": (test_budgets.create_budget_job(), test_budgets.TABLE),
}
STOP_PATTERNS = pytest.mark.parametrize(
    "stop_pattern", ["*/active/*", "*/jobs/*/pin", "*/plans/*"], ids=["entry", "pin", "plan"]
)


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def file_faults(tmp_path):
    return FileFaults(compile_library("file_faults", tmp_path), tmp_path / "faults")


def write_case(directory, name, **input_members):
    job, table = CASES[name]
    write_job(directory, job, [table])
    return job | {"input": {"paths": [str(directory / "data")], **input_members}}


def run_program(deployment, program, *arguments):
    return subprocess.run([program, *arguments], capture_output=True, text=True, env=deployment.environment)


def submit_and_kill(deployment, file_faults, program, job, stop_pattern):
    """Returns the address of the killed acceptor."""
    acceptor = deployment.start_worker(launcher=file_faults.launcher, program=program)
    with ThreadPoolExecutor(1) as executor, file_faults.enable_fault("stop_after_link", stop_pattern):
        executor.submit(acceptor.send_request, "POST", "/v1/jobs", {"job": job, "request_id": "nightly"})
        file_faults.wait_for_injection("stop_after_link")
        acceptor.process.kill()
        acceptor.process.wait()
    return acceptor.address


def export_bundle(deployment, worker, job_path):
    path = deployment.directory / "job.bundle"
    job_id = job_path.rsplit("/", 1)[1]
    deployment.read_output("export", job_id, "--bundle", "--output", path, "--cluster", worker.address)
    return path


@STOP_PATTERNS
@pytest.mark.parametrize("input_members", [{}, {"reader_version": 5}], ids=["latest_reader", "earlier_reader"])
@pytest.mark.parametrize("name", ["label", "budget"])
def test_earlier_release_leaves_job_unfinished(deployment, file_faults, tmp_path, name, input_members, stop_pattern):
    job = write_case(tmp_path, name, **input_members)
    address = submit_and_kill(deployment, file_faults, PROGRAM, job, stop_pattern)
    earlier_worker = deployment.start_worker("--listen", address, program=EARLIER_PROGRAM)
    # That release takes a record of format 3 for that of another request.
    response = earlier_worker.send_request("POST", "/v1/jobs", {"job": job, "request_id": "nightly"})
    assert response.status == (400 if name == "budget" else 200)
    job_path = "/v1/jobs/" + get_job_id("nightly")
    assert earlier_worker.request_document(job_path + "?wait_ms=8000")["state"] not in FINAL_STATES
    assert "begins with worker_count" not in earlier_worker.log_path.read_text()
    worker = deployment.start_worker()
    assert earlier_worker.wait_for_result(job_path) == worker.run_job(job)
    assert worker.request_document(job_path + "/outcome")["release"] != "0.6.0"


@STOP_PATTERNS
@pytest.mark.parametrize("name", CASES)
def test_job_of_earlier_release_finishes_with_its_result(deployment, file_faults, tmp_path, name, stop_pattern):
    job = write_case(tmp_path, name)
    address = submit_and_kill(deployment, file_faults, EARLIER_PROGRAM, job, stop_pattern)
    worker = deployment.start_worker("--listen", address)
    job_path = worker.submit_job(job, request_id="nightly")
    result = worker.wait_for_result(job_path)
    earlier_worker = deployment.start_worker(program=EARLIER_PROGRAM)
    assert earlier_worker.run_job(job) == result
    bundle_path = export_bundle(deployment, earlier_worker, job_path)
    for address in [worker.address, earlier_worker.address]:
        assert run_program(deployment, EARLIER_PROGRAM, "verify", bundle_path, "--cluster", address).returncode == 0


@pytest.mark.parametrize("reader_version", [4, 5, 6])
@pytest.mark.parametrize("name", CASES)
def test_earlier_release_verifies_or_refuses_bundle(deployment, tmp_path, name, reader_version):
    worker = deployment.start_worker()
    job_path = worker.submit_job(write_case(tmp_path, name, reader_version=reader_version))
    is_readable = json.loads(worker.wait_for_result(job_path))["format"] <= 2 and reader_version <= 5
    bundle_path = export_bundle(deployment, worker, job_path)
    for options in [["--cluster", worker.address], ["--store", deployment.store]]:
        process = run_program(deployment, EARLIER_PROGRAM, "verify", bundle_path, *options)
        assert process.returncode == (0 if is_readable else 2), process.stderr


@pytest.mark.parametrize("cites_manifest", [False, True])
def test_earlier_release_names_the_remedy_after_a_rollback(deployment, tmp_path, cites_manifest):
    job = write_case(tmp_path, "label")
    worker = deployment.start_worker()
    if cites_manifest:
        job["manifest"] = worker.run_job(job, kind="freeze").decode().strip()
    job_path = worker.submit_job(job)
    policy_path = tmp_path / "policy.json"
    policy_path.write_bytes(worker.wait_for_result(job_path))
    worker.stop_process()
    worker = deployment.start_worker(program=EARLIER_PROGRAM)
    assert worker.wait_for_result(job_path) == policy_path.read_bytes()
    write_job(tmp_path / "holdout", {}, [create_table(seed=1)])
    for arguments in [
        ["export", policy_path, "--bundle", "--output", tmp_path / "policy.bundle"],
        ["evaluate", policy_path, tmp_path / "holdout/data"],
    ]:
        process = run_program(deployment, EARLIER_PROGRAM, *arguments, "--cluster", worker.address)
        assert process.returncode == 2 and "upgrade exactsplit" in process.stderr, process.stderr
    options = ["--older-than=1ms", "--include=manifests", "--include=inventories", "--cluster", worker.address]
    assert run_program(deployment, EARLIER_PROGRAM, "gc", *options).returncode == 0
    worker = deployment.start_worker()
    deployment.read_output("verify", export_bundle(deployment, worker, job_path), "--cluster", worker.address)


def test_replication_waits_for_the_upgrade_of_all_holders(deployment, tmp_path):
    job, table = CASES["label"]
    write_job(tmp_path / "earlier", job, [table])
    job = job | {"input": {"paths": ["local://data"], "expected_row_count": len(table), "reader_version": 5}}
    (job_path := tmp_path / "local.json").write_text(json.dumps(job))
    (tmp_path / "later").mkdir()
    holder = deployment.start_worker("--data-directory", tmp_path / "earlier", program=EARLIER_PROGRAM)
    leader = deployment.start_worker("--data-directory", tmp_path / "later")
    arguments = ["replicate", job_path, "--cluster", leader.address, "--timeout", "4s"]
    process = run_program(deployment, PROGRAM, *arguments)
    assert process.returncode == 3 and holder.address in process.stderr, process.stderr
    assert "finish the upgrade" in process.stderr
    holder.stop_process()
    deployment.start_worker("--data-directory", tmp_path / "earlier")
    assert run_program(deployment, PROGRAM, *arguments).returncode == 0


@pytest.mark.xfail(strict=True, reason="Release 0.6.0 reads the inventory of every job that has computed the policy")
def test_earlier_release_evaluates_its_policy_after_a_later_rerun(deployment, tmp_path):
    job = write_case(tmp_path, "label")
    worker = deployment.start_worker(program=EARLIER_PROGRAM)
    (tmp_path / "policy.json").write_bytes(worker.run_job(job))
    deployment.start_worker("--pool", "later").run_job(job)
    write_job(tmp_path / "holdout", {}, [create_table(seed=1)])
    arguments = ["evaluate", tmp_path / "policy.json", tmp_path / "holdout/data", "--cluster", worker.address]
    assert run_program(deployment, EARLIER_PROGRAM, *arguments).returncode == 0
