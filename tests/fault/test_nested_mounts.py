"""Some workers lack a volume below the job's input path."""

import pytest
from deployment import Deployment, replace_input
from test_worker_views import MOUNT_PATH, list_files, start_machine


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def job(deployment):
    return deployment.generate_job("--files", 3)


def start_with_volumes(deployment, job, volume_indices, has_links=False):
    """Each file is on its own volume. An absent volume is an empty directory or a broken link."""
    worker, directory = start_machine(deployment, [])
    for index, path in enumerate(list_files(job)):
        mount_point = directory / f"volume{index}"
        volume = directory.parent / mount_point.name if has_links else mount_point
        if has_links:
            mount_point.symlink_to(volume)
        else:
            mount_point.mkdir()
            (mount_point / ".keep").touch()
        if index in volume_indices:
            (volume / "loans").mkdir(parents=True)
            (volume / "loans" / path.name).symlink_to(path)
    return worker


@pytest.mark.parametrize("has_links", [False, True])
@pytest.mark.parametrize("suffix", ["", "/*/loans"])
def test_job_counts_all_volumes_whichever_worker_accepts_it(deployment, job, suffix, has_links):
    workers = [start_with_volumes(deployment, job, each, has_links) for each in ([], [0], [0, 1], [1, 2], [0, 1, 2])]
    expected = workers[0].run_job(job)
    for worker in workers:
        assert worker.run_job(replace_input(job, paths=[MOUNT_PATH + suffix])) == expected


def test_job_is_refused_if_no_worker_has_all_volumes(deployment, job):
    worker, _ = (start_with_volumes(deployment, job, each) for each in ([0, 1], [1, 2]))
    status = worker.wait_for_outcome(worker.submit_job(replace_input(job, paths=[MOUNT_PATH])))
    assert status["state"] == "refused" and f"{MOUNT_PATH}/volume2" in status["error"]


@pytest.mark.parametrize("is_peer_killed", [False, True])
def test_directory_that_is_empty_on_all_workers_is_skipped(deployment, job, is_peer_killed):
    worker, peer = deployment.start_worker(), deployment.start_worker()
    expected = worker.run_job(job)
    list_files(job)[0].with_name("empty").mkdir()
    if is_peer_killed:
        peer.process.kill()
    assert worker.run_job(job) == expected


def test_io_error_on_linked_directory_does_not_refuse_job(deployment, job, file_faults):
    worker = deployment.start_worker(launcher=file_faults.launcher)
    directory = deployment.directory / "links"
    directory.mkdir()
    (directory / "archive").symlink_to(job["input"]["paths"][0])
    with file_faults.enable_fault("stale_status", "*/links/archive"):
        job_path = worker.submit_job(replace_input(job, paths=[str(directory)]))
        file_faults.wait_for_injection("stale_status")
    assert worker.wait_for_result(job_path) == worker.run_job(job)
