"""A symbolic link in the input that is created again has its pinned version."""

from pathlib import Path

from deployment import Deployment
from support.open_bugs import check_promise, mark_open_bug
from support.program import wait_until
from test_absent_input import FAST_TIMEOUTS, pin_files
from worker_usage import has_job_ended


def submit_without_link(deployment, worker):
    """Returns the job's path, the path of its pinned and removed link, and that link's target."""
    job = deployment.generate_job("--files", 2)
    link_path = max(Path(job["input"]["paths"][0]).iterdir())
    target_path = link_path.rename(deployment.directory / "target.parquet")
    link_path.symlink_to(target_path)
    job = pin_files(worker, job)
    link_path.unlink()
    return worker.submit_job(job), link_path, target_path


def test_job_waits_for_link_that_is_being_replaced(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker(*FAST_TIMEOUTS)
        job_path, link_path, target_path = submit_without_link(deployment, worker)

        def is_waiting_or_ended():
            # A slow machine must not make the directory's last change old.
            (temporary_path := link_path.with_name(".temporary")).touch()
            temporary_path.unlink()
            return worker.request_document(job_path)["state"] == "waiting" or has_job_ended(worker, job_path)

        wait_until(is_waiting_or_ended)
        link_path.symlink_to(target_path)
        worker.wait_for_result(job_path)


@mark_open_bug("an inventory does not record links, so one that is absent for 5 s equals a deleted file")
def test_job_waits_for_link_that_is_absent_for_a_minute(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker(*FAST_TIMEOUTS)
        job_path, link_path, target_path = submit_without_link(deployment, worker)
        status = worker.request_document(job_path + "?wait_ms=60000")
        check_promise(status["state"] != "refused", status)
        link_path.symlink_to(target_path)
        worker.wait_for_result(job_path)
