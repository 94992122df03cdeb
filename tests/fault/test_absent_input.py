"""Pinned input is absent: for a while, or because it was deleted."""

import shutil
import signal
import time
from pathlib import Path

import pyarrow.parquet
import pytest
from deployment import FINAL_STATES, Deployment, replace_input
from store_backup import kill_worker
from support.jobs import create_job, create_table
from support.open_bugs import check_promise, mark_open_bug
from support.program import UNSHARE, wait_until

FAST_TIMEOUTS = ("--failure-timeout", "0.5s")


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


def pin_files(worker, job):
    return replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])


def test_jobs_without_plan_that_wait_for_holder_let_later_job_run(deployment):
    deployment.memory_limit = "512MiB"
    job = deployment.generate_job("--files", 1, row_count=5000, feature_count=1000)
    holder_options = ("--data-directory", deployment.directory / "disk", *FAST_TIMEOUTS)
    shutil.copytree(job["input"]["paths"][0], deployment.directory / "disk/rows")
    holder, worker = deployment.start_worker(*holder_options), deployment.start_worker(*FAST_TIMEOUTS)
    local_job = pin_files(worker, replace_input(job, paths=["local://rows"], expected_row_count=5000))
    kill_worker(holder)
    job_paths = [worker.submit_job(local_job) for _ in range(24)]
    time.sleep(3)  # The intervals between their attempts grow to the maximum.
    policy = worker.run_job(job)
    for job_path in job_paths[1:]:
        assert worker.request_document(job_path + "/cancel", b"")["state"] == "cancelled"
    deployment.start_worker(*holder_options)
    assert worker.wait_for_result(job_paths[0]) == policy


def write_partitions(directory):
    """Returns a job, and the paths of its two files in each of two partitions."""
    paths = [directory / f"day={index // 2}/part{index}.parquet" for index in range(4)]
    for seed, path in enumerate(paths):
        path.parent.mkdir(parents=True, exist_ok=True)
        pyarrow.parquet.write_table(create_table(seed=seed), path)
    return create_job(input={"paths": [str(directory)]}), paths


def wait_for_detail(worker, job_path, paths):
    """Waits until the status of the waiting job names one of `paths`."""

    def names_path():
        status = worker.request_document(job_path + "?wait_ms=200")
        assert status["state"] not in FINAL_STATES, status
        return status["state"] == "waiting" and any(str(path) in status["progress"]["detail"] for path in paths)

    wait_until(names_path)


@pytest.mark.parametrize("worker_count", [1, 3])
@pytest.mark.parametrize("change", ["delete_file", "replace_all_files", "delete_partition"])
def test_job_names_deleted_file_on_shared_path(deployment, tmp_path, change, worker_count):
    job, paths = write_partitions(tmp_path / "input")
    worker, *_ = [deployment.start_worker(*FAST_TIMEOUTS) for _ in range(4)]
    job = pin_files(worker, job)
    if change == "delete_partition":
        shutil.rmtree(paths[3].parent)
    elif change == "delete_file":
        paths[3].unlink()
    else:
        for path in paths:
            path.rename(path.with_stem(path.stem + "_new"))
    job_path = worker.submit_job(job, worker_count=worker_count)
    if change == "delete_file":  # Only then does another pinned file show that the volume is present.
        status = worker.wait_for_outcome(job_path)
        assert status["state"] == "refused" and str(paths[3]) in status["error"], status
    else:
        wait_for_detail(worker, job_path, [path for path in paths if not path.exists()])


def start_limited_worker(deployment, memory_limit, launcher=()):
    previous_limit, deployment.memory_limit = deployment.memory_limit, memory_limit
    worker = deployment.start_worker(*FAST_TIMEOUTS, launcher=launcher)
    deployment.memory_limit = previous_limit
    return worker


def generate_wide_job(deployment):
    """Returns a job that exceeds --memory-limit 128MiB, and the second of its two files."""
    deployment.memory_limit = "512MiB"
    job = deployment.generate_job("--files", 2, row_count=5000, feature_count=1000)
    return job, max(Path(job["input"]["paths"][0]).glob("*.parquet"))


def test_job_waits_for_only_holder_with_too_little_memory(deployment, tmp_path):
    job, path = generate_wide_job(deployment)
    (tmp_path / "unmounted/data").mkdir(parents=True)
    holder_launcher = ["env", f"--chdir={path.parents[1]}"]
    holder = start_limited_worker(deployment, "128MiB", launcher=holder_launcher)
    mounted_job = pin_files(holder, replace_input(job, paths=["/proc/self/cwd/data"]))
    shutil.copy(path, tmp_path / "unmounted/data/new.parquet")
    worker = deployment.start_worker(*FAST_TIMEOUTS, launcher=["env", f"--chdir={tmp_path / 'unmounted'}"])
    job_path = worker.submit_job(mounted_job)
    status = worker.request_document(job_path + "?wait_ms=25000")
    assert status["state"] not in FINAL_STATES, status
    deployment.start_worker(*FAST_TIMEOUTS, launcher=holder_launcher)
    assert worker.wait_for_result(job_path) == worker.run_job(job)


@pytest.mark.parametrize("memory_limit", ["512MiB", "128MiB"])
def test_job_on_deleted_directory_releases_memory_while_another_worker_restarts(deployment, memory_limit):
    job, path = generate_wide_job(deployment)
    worker, _ = [deployment.start_worker(*FAST_TIMEOUTS) for _ in range(2)]
    job = pin_files(worker, job)
    shutil.rmtree(path.parent)
    job_path = worker.submit_job(job, worker_count=2)
    wait_until(lambda: worker.request_document(job_path)["state"] == "waiting")
    epoch = worker.request_document(job_path).get("progress", {}).get("epoch", 0)

    def restart_worker_and_check_job():
        other_worker = start_limited_worker(deployment, memory_limit)
        status = worker.request_document(job_path + "?wait_ms=4000")
        other_worker.stop_process()
        # The suspension starts a new epoch.
        return status["progress"].get("epoch", 0) > epoch

    wait_until(restart_worker_and_check_job)


def test_high_priority_job_on_absent_files_lets_other_job_run(deployment):
    deployment.memory_limit = "256MiB"  # The bin edges of two jobs do not fit.
    job, other_job = (deployment.generate_job(row_count=count, feature_count=1000) for count in (5000, 5001))
    worker = deployment.start_worker(*FAST_TIMEOUTS)
    job = pin_files(worker, job)
    path = Path(job["input"]["paths"][0])
    moved_path = path.rename(deployment.directory / "moved")
    job_path = worker.submit_job(job, priority="high")
    wait_until(lambda: worker.request_document(job_path)["state"] == "waiting")
    worker.run_job(other_job)
    # A starving job is promoted too, but only after 200 failure timeouts and many suspensions.
    assert worker.log_path.read_text().count("an earlier one needs its memory") <= 2
    moved_path.rename(path)
    worker.wait_for_result(job_path)


def test_job_regains_its_priority_when_its_holder_returns(deployment):
    deployment.memory_limit = "256MiB"  # The bin edges of two jobs do not fit.
    job = deployment.generate_job("--files", 2, row_count=5000, feature_count=1000)
    paths, holder_options = sorted(Path(job["input"]["paths"][0]).iterdir()), []
    for index, path in enumerate(paths):
        (directory := deployment.directory / f"disk{index}").mkdir()
        shutil.copy(path, directory)
        holder_options.append(("--data-directory", directory))
    worker, holder = (deployment.start_worker(*options) for options in holder_options)
    other_job = pin_files(worker, replace_input(job, paths=[f"local://{paths[0].name}"], expected_row_count=2500))
    job = pin_files(worker, replace_input(job, paths=["local://"], expected_row_count=5000))
    kill_worker(holder)
    job_path = worker.submit_job(job, priority="high")
    wait_until(lambda: worker.request_document(job_path)["state"] == "waiting")
    time.sleep(1)  # Its next attempt ranks it as low.
    other_paths = [worker.submit_job(other_job, parameters={"reuse_histograms": False}) for _ in range(30)]
    deployment.start_worker(*holder_options[1])
    worker.wait_for_result(job_path)
    assert worker.request_document(other_paths[-5])["state"] not in FINAL_STATES


@mark_open_bug("a poll finds only local:// files, so the job ranks as low for 200 failure timeouts")
def test_job_regains_its_priority_when_its_shared_path_returns(deployment):
    deployment.memory_limit = "256MiB"  # The bin edges of two jobs do not fit.
    job = deployment.generate_job(row_count=5000, feature_count=1000)
    long_job = deployment.generate_job("--job-only", row_count=10**8, feature_count=1000)
    worker = deployment.start_worker(*FAST_TIMEOUTS)
    job = pin_files(worker, job)
    path = Path(job["input"]["paths"][0])
    moved_path = path.rename(deployment.directory / "moved")
    job_path = worker.submit_job(job, priority="high")
    wait_until(lambda: worker.request_document(job_path)["state"] == "waiting")
    long_job_path = worker.submit_job(long_job)
    wait_until(lambda: worker.request_document(long_job_path)["progress"]["epoch"])  # The first job is suspended.
    moved_path.rename(path)
    status = worker.request_document(job_path + "?wait_ms=5000")
    assert worker.request_document(long_job_path)["state"] not in FINAL_STATES
    check_promise(status["state"] in ("running", "succeeded"), status)


@pytest.mark.parametrize("mount_point", ["absent", "empty", "old_files", "dangling_link", "empty_partition"])
def test_job_waits_for_mount_that_all_workers_lack(deployment, tmp_path, mount_point):
    substitute = tmp_path / "substitute"
    if mount_point == "dangling_link":
        substitute.symlink_to(tmp_path / "target")
    else:
        substitute.mkdir()
    if mount_point == "old_files":
        for path in write_partitions(substitute)[1]:
            path.rename(path.with_stem(path.stem + "_old"))
    worker, _ = [deployment.start_worker(*FAST_TIMEOUTS) for _ in range(2)]
    job, paths = write_partitions(tmp_path / "input")
    job = pin_files(worker, job)
    directory = paths[3].parent if mount_point in ("dangling_link", "empty_partition") else tmp_path / "input"
    volume = directory.rename(tmp_path / "volume")
    if mount_point != "absent":
        substitute.rename(directory)
    job_path = worker.submit_job(job)
    assert worker.request_document(job_path + "?wait_ms=4000")["state"] not in FINAL_STATES
    if mount_point == "old_files":
        directory.rename(substitute)
    volume.rename(directory.resolve())
    assert worker.wait_for_result(job_path) == worker.run_job(job)


def start_machine(deployment, name, *options):
    return deployment.start_worker(*options, launcher=["env", f"--chdir={deployment.directory / name}"])


def pin_mounted_files(deployment):
    """Returns the holder, a job that every worker can read, and the same job on the holder's mount."""
    job, _ = write_partitions(deployment.directory / "mounted/input")
    holder = start_machine(deployment, "mounted")
    mounted_job = pin_files(holder, replace_input(job, paths=["/proc/self/cwd/input"]))
    for path in write_partitions(deployment.directory / "unmounted/input")[1]:
        path.rename(path.with_stem(path.stem + "_new"))
    return holder, job, mounted_job


def test_job_runs_on_only_worker_whose_mount_has_pinned_files(deployment):
    worker, job, mounted_job = pin_mounted_files(deployment)
    for _ in range(4):
        start_machine(deployment, "unmounted")
    for worker_count in 1, 2, 5:
        assert worker.run_job(mounted_job, worker_count=worker_count) == worker.run_job(job)


@pytest.mark.parametrize("fault", ["pause", "restart"])
def test_job_waits_for_only_worker_whose_mount_has_pinned_files(deployment, fault):
    holder, job, mounted_job = pin_mounted_files(deployment)
    worker = start_machine(deployment, "unmounted")
    if fault == "pause":
        holder.process.send_signal(signal.SIGSTOP)
    else:
        holder.stop_process()
    job_path = worker.submit_job(mounted_job)
    status = worker.request_document(job_path + "?wait_ms=12000")
    if fault == "pause":
        holder.process.send_signal(signal.SIGCONT)
    else:
        start_machine(deployment, "mounted")
    assert status["state"] not in FINAL_STATES, status
    assert worker.wait_for_result(job_path) == worker.run_job(job)


@pytest.mark.parametrize("is_partition_mounted", [True, False])
def test_job_waits_for_long_absent_holder_of_a_partition(deployment, tmp_path, is_partition_mounted):
    # Both workers have day=0, from one directory. Only the holder has day=1, or a mount point for it.
    job, _ = write_partitions(tmp_path / "input")
    (tmp_path / "holder_view/day=0").mkdir(parents=True)
    (tmp_path / "input/day=1").rename(tmp_path / "holder_view/day=1")

    def start_worker(mount_script):
        script = f'(cd "$1"; {mount_script}); shift; exec "$@"'
        return deployment.start_worker(
            *FAST_TIMEOUTS, launcher=[*UNSHARE, "--mount", "sh", "-ec", script, "sh", tmp_path]
        )

    holder_script = "mount --bind input/day=0 holder_view/day=0; mount --rbind holder_view input"
    holder = start_worker(holder_script)
    job = pin_files(holder, job)
    holder.stop_process()
    worker = start_worker("mount --bind input/day=0 input/day=0" if is_partition_mounted else "true")
    job_path = worker.submit_job(job)
    # This is twice the stall timeout, after which the job is suspended.
    status = worker.request_document(job_path + "?wait_ms=20000")
    assert status["state"] not in FINAL_STATES, status
    start_worker(holder_script)
    assert worker.wait_for_outcome(job_path)["details"]["row_count"] == 4800
