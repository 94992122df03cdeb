"""A worker that lacks the mount of an `apply` output neither writes into the mount point nor ends the job."""

import os
import signal
import subprocess

import pytest
from deployment import Deployment
from support.program import UNSHARE, wait_until
from test_apply_commit import ApplyScenario


@pytest.fixture
def scenario(tmp_path, file_faults):
    """Its writer lacks the mount. `output` is the directory on the volume."""
    for name in ["volume", "mount"]:
        (tmp_path / name).mkdir()
    with Deployment(tmp_path) as deployment:
        scenario = ApplyScenario(deployment, file_faults)
        scenario.output = tmp_path / "volume/output"
        yield scenario
    assert not any((tmp_path / "mount").iterdir())


def start_mounted_worker(scenario, target="mount"):
    directory = scenario.deployment.directory
    script = 'mount --bind "$1" "$2" && shift 2 && exec "$@"'
    launcher = [*UNSHARE, "--mount", "sh", "-c", script, "sh", directory / "volume", directory / target]
    return scenario.start_worker(launcher=[*launcher, *scenario.file_faults.launcher])


def wait_for_missing_volume(worker, job_path):
    def has_missing_volume():
        status = worker.request_document(job_path)
        assert "progress" in status, status
        return "no volume mounted at" in status["progress"]["detail"]

    wait_until(has_missing_volume)


@pytest.mark.parametrize("name", ["_JOB", "part-00000000.parquet"])
def test_job_waits_for_a_worker_with_the_mount(scenario, tmp_path, name):
    scenario.kill_writer()
    scenario.writer = start_mounted_worker(scenario)
    job_path = scenario.submit_and_stop("stop_before_link", f"*/output/{name}", tmp_path / "mount/output")
    scenario.kill_writer()
    worker = scenario.start_worker()
    wait_for_missing_volume(worker, job_path)
    start_mounted_worker(scenario)
    scenario.assert_state(worker.wait_for_outcome(job_path), "succeeded")


def test_job_moves_from_a_worker_that_loses_the_mount(scenario, tmp_path):
    scenario.kill_writer()
    scenario.writer = writer = start_mounted_worker(scenario)
    job_path = scenario.submit_and_stop("stop_after_link", "*/output/part-00000000.parquet", tmp_path / "mount/output")
    user_options = [] if os.geteuid() == 0 else ["--user", "--preserve-credentials"]
    namespace = ["nsenter", "--target", str(writer.process.pid), "--mount", *user_options]
    subprocess.run([*namespace, "umount", "--lazy", tmp_path / "mount"], check=True)
    writer.process.send_signal(signal.SIGCONT)
    wait_for_missing_volume(writer, job_path)
    scenario.assert_state(start_mounted_worker(scenario).wait_for_outcome(job_path), "succeeded")


def test_acceptor_without_the_mount_learns_of_it_from_another_worker(scenario, tmp_path):
    start_mounted_worker(scenario)
    wait_until(lambda: len(scenario.writer.request_document("/v1/workers?max_age_ms=0")["workers"]) == 2)
    job_path = scenario.submit_job(output=tmp_path / "mount/output")
    scenario.assert_state(scenario.writer.wait_for_outcome(job_path), "succeeded")


def test_worker_that_exports_the_volume_needs_no_mount(scenario):
    scenario.kill_writer()
    scenario.writer = start_mounted_worker(scenario, target="volume")
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/_JOB")
    scenario.kill_writer()
    scenario.assert_state(scenario.start_worker().wait_for_outcome(job_path), "succeeded")
