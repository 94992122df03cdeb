"""No link, whenever it appears, leads a job's writes or reads out of its token's output prefixes."""

import json
import os
import shutil
import signal

import pytest
from deployment import Deployment
from support.program import wait_until
from users import create_user


@pytest.fixture
def deployment(tmp_path):
    (tmp_path / "outside").mkdir()
    with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def user(deployment, file_faults, tmp_path):
    worker = deployment.start_worker(launcher=file_faults.launcher)
    return create_user(deployment, worker, "adam", "admin", [tmp_path], "--output-prefix", tmp_path / "new/prefix")


def create_apply_members(user, job, output):
    parameters = {"policy": json.loads(user.run_job(job)), "keys": ["risk_score"], "output": str(output)}
    return {"kind": "apply", "parameters": parameters}


def replace_with_link(directory, target):
    """Copies the visible files of `directory` to `target`, whose modification time becomes 0."""
    shutil.copytree(directory, target, ignore=shutil.ignore_patterns(".*"), dirs_exist_ok=True)
    directory.rename(directory.with_name("moved"))
    directory.symlink_to(target)
    os.utime(target, ns=(0, 0))


def test_apply_writes_nothing_through_link_that_appears_during_operation(deployment, user, file_faults, tmp_path):
    job, output = deployment.generate_job(), tmp_path / "new/prefix/a/output"
    members = create_apply_members(user, job, output)
    with file_faults.enable_fault("stop_after_link", "*/_JOB"):
        with file_faults.enable_fault("blocked_read", "*.parquet"):  # The response must precede the stop.
            job_path = user.submit_job(job, **members)
            file_faults.wait_for_injection("blocked_read")
        os.waitid(os.P_PID, file_faults.wait_for_injection("stop_after_link"), os.WSTOPPED)
    replace_with_link(output, tmp_path / "outside")
    user.process.send_signal(signal.SIGCONT)
    assert user.wait_for_outcome(job_path)["cause"] == "forbidden"
    assert (tmp_path / "outside").stat().st_mtime_ns == 0


def test_cancellation_removes_nothing_through_link(deployment, user, file_faults, tmp_path):
    job, output = deployment.generate_job(), tmp_path / "new/prefix/output"
    members = create_apply_members(user, job, output)
    with file_faults.enable_fault("unsupported_link", "*/part-*"):
        job_path = user.submit_job(job, **members)
        wait_until(lambda: "cannot link" in user.request_document(job_path)["progress"]["detail"])
        assert f"{output}/part-" in user.request_document(job_path)["progress"]["detail"]
        # A cancellation removes such files from an output that has the job's _JOB.
        temporary_path = tmp_path / "outside" / f".tmp-_SUCCESS-{'0' * 16}"
        temporary_path.touch()
        replace_with_link(output, tmp_path / "outside")
        assert user.request_document(f"{job_path}/cancel", {})["state"] in ("cancelled", "refused")
    assert temporary_path.exists()


def test_prepare_writes_nothing_through_link_below_output(deployment, user, tmp_path):
    job, output = deployment.generate_job(), tmp_path / "new/prefix/prepared"
    members = {"kind": "prepare", "parameters": {"output": str(output)}}
    assert json.loads(user.run_job(job, **members))["uploaded_bytes"] > 0
    assert json.loads(user.run_job(job, **members))["uploaded_bytes"] == 0
    (archive,) = output.iterdir()
    for directory in [min(archive.iterdir()), archive]:
        shutil.rmtree(directory)
        directory.symlink_to(tmp_path / "outside")
        assert user.wait_for_outcome(user.submit_job(job, **members))["cause"] == "forbidden"
        assert not list((tmp_path / "outside").iterdir())
