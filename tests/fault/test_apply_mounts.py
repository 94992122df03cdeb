"""A worker that lacks the mount of an `apply` output neither writes into the mount point nor ends the job."""

import functools
import json
import os
import signal
import subprocess

import pytest
from deployment import Deployment
from support.program import PROGRAM, UNSHARE, wait_until
from test_apply_commit import ApplyScenario

READ_ONLY_SCRIPT = "mount --bind volume mount; mount -o remount,bind,ro mount"
READ_ONLY_CLIENT_SCRIPT = "mount --bind volume volume; mount -o remount,bind,ro volume"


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


def start_namespace_worker(scenario, setup_script):
    """Runs `setup_script` in the deployment's directory and the worker's mount namespace."""
    script = f'(cd "$1"; {setup_script}); shift; exec "$@"'
    launcher = [*UNSHARE, "--mount", "sh", "-ec", script, "sh", scenario.deployment.directory]
    return scenario.start_worker(launcher=[*launcher, *scenario.file_faults.launcher])


def start_mounted_worker(scenario, target="mount"):
    return start_namespace_worker(scenario, f"mount --bind volume {target}")


def wait_for_peer(worker):
    wait_until(lambda: len(worker.request_document("/v1/workers?max_age_ms=0")["workers"]) == 2)


def wait_for_missing_volume(worker, job_path, expected_detail="no volume mounted at"):
    def has_missing_volume():
        status = worker.request_document(job_path)
        assert "progress" in status, status
        return expected_detail in status["progress"]["detail"]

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
    wait_for_peer(scenario.writer)
    job_path = scenario.submit_job(output=tmp_path / "mount/output")
    scenario.assert_state(scenario.writer.wait_for_outcome(job_path), "succeeded")


@pytest.mark.parametrize("target", ["mount", "volume"])
def test_acceptor_learns_of_the_mount_from_the_client(scenario, tmp_path, target):
    """With the target "volume", the acceptor has no mount there because it exports the volume."""
    (tmp_path / "policy.json").write_text(json.dumps(scenario.policy))
    arguments = ["apply", "policy.json", *scenario.job["input"]["paths"], "--key", "risk_score", "--allow-drift"]
    arguments += ["--output", f"{target}/output", "--cluster", scenario.writer.address]
    launcher = [*UNSHARE, "--mount", "sh", "-ec", f'mount --bind volume {target}; exec "$@"', "sh"]
    with subprocess.Popen(
        [*launcher, PROGRAM, *arguments], cwd=tmp_path, env=scenario.deployment.environment
    ) as client:
        if target == "mount":
            wait_until(lambda: len(scenario.writer.request_document("/v1/jobs")["jobs"]) == 2)
            (job,) = [job for job in scenario.writer.request_document("/v1/jobs")["jobs"] if job["kind"] == "apply"]
            wait_for_missing_volume(scenario.writer, f"/v1/jobs/{job['id']}")
            start_mounted_worker(scenario)
        assert client.wait() == 0
    assert (scenario.output / "_SUCCESS").exists()


def test_worker_that_exports_the_volume_needs_no_mount(scenario):
    scenario.kill_writer()
    scenario.writer = start_mounted_worker(scenario, target="volume")
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/_JOB")
    scenario.kill_writer()
    scenario.assert_state(scenario.start_worker().wait_for_outcome(job_path), "succeeded")


def assert_job_uses_peer_volume(scenario, output, mount_point):
    """Returns the job's record."""
    wait_for_peer(scenario.writer)
    job_path = scenario.submit_job(output=output)
    # The outcome alone would depend on which worker claims the directory.
    record = (scenario.deployment.store / "records" / job_path.split("/")[-1]).read_bytes()
    assert f'"mount_point":{json.dumps(str(mount_point))}'.encode() in record
    scenario.assert_state(scenario.writer.wait_for_outcome(job_path), "succeeded")
    return record


@pytest.mark.parametrize("acceptor_directory", ["parent/other", "parent/mount/stale"])
def test_acceptor_whose_mount_point_is_absent_or_has_files_uses_the_volume(scenario, tmp_path, acceptor_directory):
    (tmp_path / acceptor_directory).mkdir(parents=True)
    start_namespace_worker(scenario, "mount -t tmpfs none parent; mkdir parent/mount; mount --bind volume parent/mount")
    assert_job_uses_peer_volume(scenario, tmp_path / "parent/mount/output", tmp_path / "parent/mount")
    assert not (tmp_path / "parent/mount/output").exists()


def test_acceptor_follows_dangling_link_from_another_file_system(scenario, tmp_path):
    for name in ["home", "volume/decisions"]:
        (tmp_path / name).mkdir()
    (tmp_path / "home/link").symlink_to("../mount/decisions")
    scenario.output = tmp_path / "volume/decisions/output"
    scenario.writer.stop_process()
    scenario.writer = start_namespace_worker(scenario, "mount --bind home home")
    start_mounted_worker(scenario)
    assert_job_uses_peer_volume(scenario, tmp_path / "home/link/output", tmp_path / "mount")


def test_committed_job_waits_for_the_volume_that_its_committer_exports(scenario, tmp_path):
    for name in ["server_disk/volume", "client_disk/volume"]:
        (tmp_path / name).mkdir(parents=True)
    scenario.output = tmp_path / "server_disk/volume/output"
    scenario.kill_writer()
    scenario.writer = start_namespace_worker(scenario, "mount --bind server_disk mount")
    job_path = scenario.submit_and_stop("stop_after_link", "*/output/_SUCCESS", tmp_path / "mount/volume/output")
    scenario.kill_writer()
    worker = start_namespace_worker(scenario, "mount --bind client_disk mount")
    assert worker.send_request("POST", job_path + "/cancel", {}).status == 503
    start_namespace_worker(scenario, "mount --bind client_disk mount; mount --bind server_disk/volume mount/volume")
    scenario.assert_state(worker.wait_for_outcome(job_path), "succeeded")


def test_committed_job_waits_on_worker_whose_root_has_the_inode_number_of_the_committer(scenario, tmp_path):
    scenario.kill_writer()
    scenario.writer = start_namespace_worker(scenario, "mount -t tmpfs server_disk mount; mkdir mount/volume")
    job_path = scenario.submit_and_stop("stop_after_link", "*/output/_SUCCESS", tmp_path / "mount/volume/output")
    worker = start_namespace_worker(scenario, "mount -t tmpfs client_disk mount")
    assert worker.send_request("POST", job_path + "/cancel", {}).status == 503
    scenario.resume_writer()
    assert worker.wait_for_outcome(job_path)["state"] == "succeeded"


@pytest.mark.xfail(strict=True, reason="A directory of a cloned disk has the inode number of the committer's")
def test_committed_job_waits_on_worker_whose_disk_is_a_clone_of_that_of_the_committer(scenario, tmp_path):
    scenario.kill_writer()
    scenario.writer = start_namespace_worker(scenario, "mount -t tmpfs server_disk mount; mkdir -p mount/data/volume")
    job_path = scenario.submit_and_stop("stop_after_link", "*/output/_SUCCESS", tmp_path / "mount/data/volume/output")
    worker = start_namespace_worker(scenario, "mount -t tmpfs client_disk mount; mkdir mount/data")
    assert worker.send_request("POST", job_path + "/cancel", {}).status == 503


@pytest.mark.xfail(strict=True, reason="Only a machine that has the volume can tell its mount point from a directory")
def test_job_does_not_write_into_mount_point_of_volume_that_no_asked_machine_has(scenario, tmp_path):
    (mount_point := tmp_path / "unmounted").mkdir()
    job_path = scenario.submit_job(output=mount_point / "output")
    wait_for_missing_volume(scenario.writer, job_path)
    assert not any(mount_point.iterdir())


def test_job_moves_from_a_worker_whose_volume_is_read_only(scenario, tmp_path):
    scenario.kill_writer()
    scenario.writer = start_mounted_worker(scenario)
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/_JOB", tmp_path / "mount/output")
    scenario.kill_writer()
    worker = start_namespace_worker(scenario, READ_ONLY_SCRIPT)
    wait_for_missing_volume(worker, job_path, "Read-only file system")
    start_mounted_worker(scenario)
    scenario.assert_state(worker.wait_for_outcome(job_path), "succeeded")


@pytest.mark.parametrize("has_writable_peer", [False, True])
def test_read_only_volume_is_refused_unless_a_peer_can_write(scenario, tmp_path, has_writable_peer):
    scenario.writer.stop_process()
    scenario.writer = start_namespace_worker(scenario, READ_ONLY_SCRIPT)
    if has_writable_peer:
        start_mounted_worker(scenario)
        wait_for_peer(scenario.writer)
    status = scenario.writer.wait_for_outcome(scenario.submit_job(output=tmp_path / "mount/output"))
    scenario.assert_state(status, "succeeded" if has_writable_peer else "refused")


def test_exporter_claims_the_volume_that_a_peer_reaches_through_a_link(scenario, tmp_path):
    scenario.output = tmp_path / "server_disk/share/output"
    scenario.output.parent.mkdir(parents=True)
    scenario.kill_writer()
    scenario.writer = start_namespace_worker(
        scenario,
        "mount --bind server_disk/share mount; mount -t tmpfs none server_disk; ln -s ../mount server_disk/share",
    )
    job_path = scenario.submit_and_stop("stop_before_link", "*/output/_JOB")
    scenario.kill_writer()
    scenario.assert_state(scenario.start_worker().wait_for_outcome(job_path), "succeeded")


@pytest.mark.parametrize("is_exporter_acceptor", [False, True])
def test_volume_is_writable_if_only_its_exporter_can_write(scenario, tmp_path, is_exporter_acceptor):
    client = start_namespace_worker(scenario, READ_ONLY_CLIENT_SCRIPT)
    if not is_exporter_acceptor:
        scenario.writer = client
    assert b"is_read_only" not in assert_job_uses_peer_volume(scenario, scenario.output, tmp_path / "volume")


def test_read_only_volume_is_refused_if_the_only_peer_lacks_it(scenario, tmp_path):
    scenario.writer = start_namespace_worker(scenario, READ_ONLY_SCRIPT)
    wait_for_peer(scenario.writer)
    status = scenario.writer.wait_for_outcome(scenario.submit_job(output=tmp_path / "mount/output"))
    scenario.assert_state(status, "refused")


def send_submission(scenario, worker, output):
    job = {key: scenario.job[key] for key in ("input", "label")}
    parameters = {"policy": scenario.policy, "keys": ["risk_score"], "output": str(output)}
    return worker.send_request("POST", "/v1/jobs", {"kind": "apply", "job": job, "parameters": parameters})


def test_only_writable_worker_is_found_among_many_read_only_ones(scenario):
    acceptor = start_namespace_worker(scenario, READ_ONLY_CLIENT_SCRIPT)
    scenario.deployment.memory_limit = "128MiB"
    for _ in range(18):
        start_namespace_worker(scenario, READ_ONLY_CLIENT_SCRIPT)

    def try_submit_job(output):
        response = send_submission(scenario, acceptor, output)
        return response.status != 503 and response.document["id"]

    for index in range(12):
        job_id = wait_until(functools.partial(try_submit_job, scenario.output.with_name(f"output{index}")))
        assert b"is_read_only" not in (scenario.deployment.store / "records" / job_id).read_bytes()


def test_read_only_client_does_not_decide_for_a_paused_exporter(scenario):
    scenario.writer.stop_process()
    exporter = scenario.deployment.start_worker()
    client = start_namespace_worker(scenario, READ_ONLY_CLIENT_SCRIPT)
    exporter.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, exporter.process.pid, os.WSTOPPED)
    response = send_submission(scenario, client, scenario.output)
    has_lease = len(client.request_document("/v1/workers?max_age_ms=0")["workers"]) == 2
    assert response.status == 503 or not has_lease
