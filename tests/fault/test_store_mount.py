"""The store's volume is unmounted, which leaves an empty directory, or it caches failed lookups."""

import contextlib
import os
import shutil

from deployment import Deployment
from faults import unmount_store
from support.program import run_command, wait_until


def test_worker_acknowledges_nothing_into_empty_mount_point(tmp_path, near_tie_case, file_faults):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker(launcher=file_faults.launcher)
        saved_path = worker.submit_job(near_tie_case.job)
        worker.wait_for_result(saved_path)
        with contextlib.ExitStack() as outage_stack:
            with file_faults.enable_fault("sync_error", "*/store/outcomes/*"):
                unsaved_path = worker.submit_job(near_tie_case.job)
                file_faults.wait_for_injection("sync_error")
                outage_stack.enter_context(unmount_store(deployment))
            wait_until(lambda: worker.log_path.read_text().count("is mounted") >= 5)
            assert worker.send_request("POST", "/v1/jobs", {"job": near_tie_case.job}).status == 503
            for path in ["/healthz", "/v1/jobs", saved_path, unsaved_path, unsaved_path + "/result"]:
                assert worker.send_request("GET", path).status == 503, path
        for job_path in [saved_path, unsaved_path]:
            assert worker.wait_for_result(job_path).decode() == near_tie_case.policy
        wait_until(lambda: worker.send_request("GET", "/healthz").status == 200)


def test_commands_do_not_create_store_in_empty_mount_point(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.generate_job()
        store_options = ["--store", deployment.store, "--threads", 1]
        run_arguments = ["run", tmp_path / "loans6000/job.json", *store_options]
        cluster_arguments = ["cluster", "up", "--directory", tmp_path / "cluster", *store_options]
        cluster_arguments += ["--credentials", deployment.credentials_path]
        with unmount_store(deployment):
            for arguments in [run_arguments, cluster_arguments, ["worker", *store_options]]:
                assert "mount" in run_command(*arguments, exit_code=2, env=deployment.environment).stderr
            assert not os.listdir(deployment.store)
            deployment.read_output("cluster", "credentials", "--store", deployment.store)
            policy = deployment.read_output(*run_arguments)
        shutil.rmtree(deployment.store)  # A deleted store leaves no mount point.
        assert deployment.read_output(*run_arguments) == policy


def test_result_is_visible_despite_cached_negative_lookups(tmp_path, near_tie_case, file_faults):
    with Deployment(tmp_path) as deployment, file_faults.enable_fault("cached_absence", "*/store/[or]*/[0-9a-f]*"):
        acceptor, reader = (deployment.start_worker(launcher=file_faults.launcher) for _ in range(2))
        assert reader.wait_for_result(acceptor.submit_job(near_tie_case.job)).decode() == near_tie_case.policy
