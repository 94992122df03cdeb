"""One worker's view of the input differs from the others'. It must neither stop a job nor decide its outcome."""

import json
import os
import re
import shutil
import time
from pathlib import Path

import pytest
from deployment import Deployment, replace_input
from faults import remove_store
from file_faults import FileFaults
from store_backup import kill_worker
from support.program import wait_until

# Each worker resolves this path in its own working directory, which stands for its machine's mounts.
MOUNT_PATH = "/proc/self/cwd/mount"
FAST_TIMEOUTS = ("--failure-timeout", "0.5s")


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def job(deployment):
    return deployment.generate_job("--files", 4, row_count=40_000)


def list_files(job):
    return sorted(Path(job["input"]["paths"][0]).iterdir())


def start_machine(deployment, paths, *options, launcher=()):
    """Returns a worker that has copies of `paths` under local://mount and MOUNT_PATH, and that directory."""
    directory = deployment.directory / f"machine{deployment.worker_count}/mount"
    directory.mkdir(parents=True)
    for path in paths:
        shutil.copy(path, directory)
    return start_on_machine(deployment, directory, *options, launcher=launcher), directory


def start_on_machine(deployment, directory, *options, launcher=()):
    launcher = ["env", f"--chdir={directory.parent}", *launcher]
    return deployment.start_worker("--data-directory", directory.parent, *options, launcher=launcher)


def pin_local_files(worker, job):
    job = replace_input(job, paths=["local://mount"])
    return replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])


def wait_for_detail(worker, job_path, text):
    wait_until(lambda: text in worker.request_document(job_path)["progress"]["detail"])


def test_path_that_the_addressed_worker_lacks_is_refused(deployment, job):
    worker, _ = start_machine(deployment, [])
    start_machine(deployment, list_files(job))
    status = worker.wait_for_outcome(worker.submit_job(replace_input(job, paths=[MOUNT_PATH])))
    assert status["state"] == "refused" and MOUNT_PATH in status["error"]


def test_adopter_without_mount_waits_for_a_worker_that_has_it(deployment, job, file_faults):
    acceptor, directory = start_machine(deployment, list_files(job), launcher=file_faults.launcher)
    with file_faults.enable_fault("blocked_read", "*.parquet"):
        job_path = acceptor.submit_job(replace_input(job, paths=[MOUNT_PATH]))
        file_faults.wait_for_injection("blocked_read")
        acceptor.process.kill()
        acceptor.process.wait()
    adopter, _ = start_machine(deployment, [], *FAST_TIMEOUTS)
    wait_for_detail(adopter, job_path, list_files(job)[0].name)
    start_on_machine(deployment, directory, *FAST_TIMEOUTS)
    assert adopter.wait_for_result(job_path) == adopter.run_job(job)


@pytest.mark.parametrize("missing_resource", ["mount", "memory"])
def test_store_outage_does_not_count_toward_timeout_for_another_worker(deployment, file_faults, missing_resource):
    job = deployment.generate_job(row_count=5000, feature_count=1000 if missing_resource == "memory" else 5)
    acceptor, directory = start_machine(deployment, list_files(job), launcher=file_faults.launcher)
    job = replace_input(job, paths=[MOUNT_PATH]) | {"tree": {"max_depth": 1}, "max_bins": 4096}
    with file_faults.enable_fault("blocked_read", "*.parquet"):
        job_path = acceptor.submit_job(job)
        file_faults.wait_for_injection("blocked_read")
        kill_worker(acceptor)
    options = ("--failure-timeout", "1s")
    if missing_resource == "mount":
        adopter, _ = start_machine(deployment, [], *options)
    else:
        deployment.memory_limit = "64MiB"
        adopter = start_on_machine(deployment, directory, *options)
        deployment.memory_limit = Deployment.memory_limit
    wait_for_detail(
        adopter, job_path, "no other reachable worker" if missing_resource == "mount" else "waiting for a worker "
    )
    time.sleep(2)  # The timeout for memory starts with the next poll.
    with remove_store(deployment):
        time.sleep(22)  # Exceeds 20 failure timeouts.
    time.sleep(4)  # The adopter retries meanwhile.
    start_on_machine(deployment, directory, *options)
    adopter.wait_for_result(job_path)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("file_format", ["parquet", "csv"])
def test_replica_that_is_corrupt_without_a_new_status_is_not_read(
    tmp_path, deployment, file_faults, file_format, is_restarted
):
    # A restarted worker has the recorded digests and block checksums of files over 1 MiB.
    job = deployment.generate_job(
        "--files", 4, "--format", file_format, row_count=40_000, feature_count=80 if is_restarted else 5
    )
    options = ("--cache-directory", tmp_path / "cache")
    faulty, faulty_directory = start_machine(deployment, list_files(job), *options, launcher=file_faults.launcher)
    healthy, directory = start_machine(deployment, list_files(job))
    local_job = pin_local_files(healthy, job)
    assert healthy.stop_process() == 0
    if is_restarted:
        assert faulty.stop_process() == 0
        faulty = start_on_machine(deployment, faulty_directory, *options, launcher=file_faults.launcher)
    with file_faults.enable_fault("flipped_bit", "*/mount/*"):
        job_path = faulty.submit_job(local_job)
        wait_for_detail(faulty, job_path, "replica is corrupt")
        healthy = start_on_machine(deployment, directory)
        assert healthy.wait_for_result(job_path) == healthy.run_job(job)


def count_read_bytes(worker):
    return int(re.search(r"rchar: (\d+)", Path(f"/proc/{worker.process.pid}/io").read_text())[1])


def test_report_counts_hashed_bytes_of_replicas(deployment, job):
    paths = list_files(job)
    workers = [start_machine(deployment, paths)[0] for _ in range(2)]
    local_job = pin_local_files(workers[0], job)
    assert [worker.stop_process() for worker in workers] == [0, 0]
    worker, _ = start_machine(deployment, paths)
    initial_byte_count = count_read_bytes(worker)
    job_path = worker.submit_job(local_job)
    worker.wait_for_result(job_path)
    byte_count = count_read_bytes(worker) - initial_byte_count
    unreported_byte_count = byte_count - worker.request_document(job_path + "/report")["input_bytes_read"]
    assert 0 <= unreported_byte_count < sum(path.stat().st_size for path in paths)


@pytest.mark.parametrize("record_state", ["intact", "zeroed", "truncated"])
def test_restarted_worker_hashes_replica_only_without_intact_checksums(tmp_path, deployment, record_state):
    job = deployment.generate_job("--files", 1, row_count=40_000, feature_count=80)
    (path,) = list_files(job)
    options = ("--cache-directory", tmp_path / "cache")
    worker, directory = start_machine(deployment, [path], *options)
    other_worker, _ = start_machine(deployment, [path])
    local_job = pin_local_files(worker, job)
    assert [worker.stop_process(), other_worker.stop_process()] == [0, 0]
    (record,) = tmp_path.glob("cache/exactsplit-checksums-*/*")
    checksums, inode = record.read_bytes(), record.stat().st_ino
    record.write_bytes({"intact": checksums, "zeroed": bytes(len(checksums)), "truncated": b""}[record_state])
    os.link(record, tmp_path / "record")  # Keeps the inode number from being reused.
    worker = start_on_machine(deployment, directory, *options)
    assert worker.run_job(local_job) == worker.run_job(job)
    assert record.read_bytes() == checksums
    assert (record.stat().st_ino == inode) == (record_state == "intact"), "hashing replaces the record"


@pytest.mark.parametrize("source", ["report", "kernel"])
def test_job_reuses_cached_bins_of_replicas(deployment, source):
    job = deployment.generate_job("--files", 4, row_count=560_000)  # Each file has its own stripe.
    paths = list_files(job)
    worker, _ = start_machine(deployment, paths)
    other_worker, _ = start_machine(deployment, paths)
    local_job = pin_local_files(worker, job)
    earlier_job = replace_input(
        job, paths=[f"local://mount/{path.name}" for path in paths[:3]], expected_row_count=420_000
    )
    digest = worker.request_document("/v1/inventories", {"job": earlier_job})["digest"]
    assert other_worker.stop_process() == 0

    def run_job(job, suffix=""):
        job_path = worker.submit_job(job)
        worker.wait_for_result(job_path)
        return worker.request_document(job_path + suffix)

    earlier_job = replace_input(earlier_job, inventory=digest)
    manifest = run_job(earlier_job)["details"]["manifest"]
    earlier_job, local_job = (
        {key: value for key, value in job.items() if key != "max_bins"} | {"manifest": manifest}
        for job in (earlier_job, local_job)
    )
    run_job(earlier_job)
    # The kernel also counts the reads of the store, which are all that a job with only cached bins has.
    initial_byte_count = count_read_bytes(worker)
    assert run_job(earlier_job, "/report")["input_bytes_read"] == 0
    store_byte_count = count_read_bytes(worker) - initial_byte_count
    assert store_byte_count < sum(path.stat().st_size for path in paths[:3])
    initial_byte_count = count_read_bytes(worker) + store_byte_count
    report = run_job(local_job, "/report")
    byte_count = report["input_bytes_read"] if source == "report" else count_read_bytes(worker) - initial_byte_count
    assert 0.9 < byte_count / paths[3].stat().st_size < 3


@pytest.mark.parametrize(
    ("added_paths", "row_count", "is_complete"),
    [
        ([], 10_000, True),
        (["local://mount/.day=2.tmp"], 20_000, True),
        (["local://mount/.day=*"], 20_000, True),
        ([], 10_000, False),
    ],
)
def test_staged_partition_is_skipped_if_another_worker_has_its_sibling(
    deployment, job, added_paths, row_count, is_complete
):
    for name, path in zip(["day=1", ".day=2.tmp"], list_files(job), strict=False):
        worker, directory = start_machine(deployment, [])
        (directory / name).mkdir()
        copy_path = shutil.copy(path, directory / name)
    if not is_complete:
        os.truncate(copy_path, 1000)
    if added_paths:
        shutil.copytree(deployment.directory / "machine0/mount/day=1", directory / "day=1")
    job = replace_input(job, paths=["local://mount", *added_paths], expected_row_count=row_count)
    assert worker.request_document("/v1/inventories", {"job": job})["row_count"] == row_count


@pytest.mark.parametrize("path", ["local://mount", "local://mount/*/*.parquet"])
@pytest.mark.parametrize("sibling_name", ["day=1", "month=1"])
def test_named_partition_is_reached_twice_unless_it_is_staged(deployment, job, path, sibling_name):
    for name, file_path in zip([sibling_name, ".day=2.tmp"], list_files(job), strict=False):
        worker, directory = start_machine(deployment, [])
        (directory / name).mkdir()
        shutil.copy(file_path, directory / name)
    paths = [path, "local://mount/.day=2.tmp"]
    for ordered_paths in (paths, paths[::-1]):
        job = replace_input(job, paths=ordered_paths, expected_row_count=20_000)
        response = worker.send_request("POST", "/v1/inventories", {"job": job})
        if sibling_name == "day=1":
            assert response.document.get("row_count") == 20_000, response.body
        else:
            assert response.status == 400 and "reached twice" in response.document["error"]


def test_partition_with_leading_dot_is_inspected_unless_it_is_staged(deployment, job):
    for name, path in zip(["day=1", ".day=2.tmp", ".batch=1"], list_files(job), strict=False):
        worker, directory = start_machine(deployment, [])
        (directory / name).mkdir()
        copy_path = shutil.copy(path, directory / name)
        if name.endswith(".tmp"):
            os.truncate(copy_path, 1000)
    job = replace_input(job, paths=["local://mount"], expected_row_count=20_000)
    assert worker.request_document("/v1/inventories", {"job": job})["file_count"] == 2
    os.truncate(copy_path, 1000)
    with pytest.raises(AssertionError, match=r"cannot read file.*\.batch=1"):
        worker.request_document("/v1/inventories", {"job": job})


def test_unreadable_replica_does_not_block_the_other_files_of_its_shard(deployment, job, file_faults):
    paths = list_files(job)
    start_machine(deployment, paths[:2], launcher=file_faults.launcher)
    worker, _ = start_machine(deployment, paths[1:])
    local_job = pin_local_files(worker, job)
    worker.run_job(local_job | {"max_bins": 64})  # The next plan joins each worker's rows of this job.
    with file_faults.enable_fault("read_error", f"*/mount/{paths[1].name}"):
        assert worker.run_job(local_job) == worker.run_job(job)


def submit_jobs_until_queued(worker, job):
    """Returns the jobs' paths. The earlier jobs leave no memory for the last one."""
    job_paths = []

    def is_planned_or_queued():
        progress = worker.request_document(job_paths[-1])["progress"]
        return progress["epoch"] > 0 or "memory" in progress["detail"]

    while not job_paths or worker.request_document(job_paths[-1])["progress"]["epoch"] > 0:
        job_paths.append(worker.submit_job(job))
        wait_until(is_planned_or_queued)
    return job_paths


def test_jobs_that_wait_for_a_missing_holder_release_their_memory(deployment, job, file_faults):
    deployment.memory_limit = "128MiB"
    paths = list_files(job)
    worker, _ = start_machine(deployment, paths[:2], *FAST_TIMEOUTS)
    holder, directory = start_machine(deployment, paths[2:], *FAST_TIMEOUTS, launcher=file_faults.launcher)
    local_job = pin_local_files(worker, job)
    with file_faults.enable_fault("blocked_read", "*.parquet"):
        job_paths = submit_jobs_until_queued(worker, local_job)
        file_faults.wait_for_injection("blocked_read")
        holder.process.kill()
        holder.process.wait()
    policy = worker.run_job(job)
    for job_path in job_paths:
        wait_for_detail(worker, job_path, paths[3].name)
    start_on_machine(deployment, directory, *FAST_TIMEOUTS)
    assert {worker.wait_for_result(job_path) for job_path in job_paths} == {policy}


def test_jobs_that_retry_unreadable_input_let_other_jobs_run(deployment, job, file_faults):
    deployment.memory_limit = "128MiB"
    worker, directory = start_machine(deployment, list_files(job), *FAST_TIMEOUTS, launcher=file_faults.launcher)
    copy_job = replace_input(job, paths=[str(directory)])
    copy_job = replace_input(
        copy_job, inventory=worker.request_document("/v1/inventories", {"job": copy_job})["digest"]
    )
    with file_faults.enable_fault("read_error", "*/mount/*"):
        job_paths = submit_jobs_until_queued(worker, copy_job)
        policy = worker.run_job(job)
    assert {worker.wait_for_result(job_path) for job_path in job_paths} == {policy}


def test_every_member_names_the_stalled_holder_of_a_local_file(deployment, job, file_faults):
    paths = list_files(job)
    workers = [start_machine(deployment, [path], *FAST_TIMEOUTS)[0] for path in paths[:2]]
    holder, _ = start_machine(deployment, paths[2:], *FAST_TIMEOUTS, launcher=file_faults.launcher)
    local_job = pin_local_files(holder, job)
    with file_faults.enable_fault("blocked_read", "*.parquet"):
        job_path = workers[0].submit_job(local_job)
        for worker in workers:
            wait_for_detail(worker, job_path, f"worker {holder.address} has completed no task")
    assert holder.wait_for_result(job_path) == holder.run_job(job)


def restore_file(path):
    shutil.copy2(path, path.with_name("restored")).rename(path)


def invert_byte(path):
    """Keeps the size and the sampled bytes."""
    content = bytearray(path.read_bytes())
    content[100] ^= 0xFF
    path.write_bytes(content)


@pytest.mark.parametrize("change_file", [Path.touch, restore_file])
def test_job_reads_the_only_copy_of_a_local_file_with_a_new_status(deployment, job, change_file):
    worker, directory = start_machine(deployment, list_files(job))
    local_job = pin_local_files(worker, job)
    change_file(next(directory.iterdir()))
    assert worker.run_job(local_job) == worker.run_job(job)


@pytest.mark.parametrize("change_file", [invert_byte, lambda path: os.truncate(path, 100)])
def test_job_is_refused_once_the_only_copy_of_a_local_file_has_changed(deployment, job, change_file):
    paths = list_files(job)
    worker, _ = start_machine(deployment, paths[:2])
    _, directory = start_machine(deployment, paths[2:])
    local_job = pin_local_files(worker, job)
    change_file(directory / paths[3].name)
    status = worker.wait_for_outcome(worker.submit_job(local_job))
    assert status["state"] == "refused"
    assert re.findall(r"local://mount/([\w.-]+)", status["error"]) == [paths[3].name]


@pytest.mark.parametrize("is_replica", [False, True])
def test_waiting_job_reports_that_its_file_returned_changed(deployment, file_faults, is_replica):
    job = deployment.generate_job("--files", 1, row_count=40_000)
    (path,) = list_files(job)
    worker, directory = start_machine(deployment, [path], launcher=file_faults.launcher)
    other_worker, _ = start_machine(deployment, [path])
    if is_replica:
        job = pin_local_files(worker, job)
    else:
        job = replace_input(job, paths=[str(directory)])
        job = replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])
    assert other_worker.stop_process() == 0
    with file_faults.enable_fault("blocked_read", "*.parquet"):
        job_path = worker.submit_job(job)
        file_faults.wait_for_injection("blocked_read")
        moved_directory = directory.rename(directory.with_name("unmounted"))
    wait_for_detail(worker, job_path, "No such file")
    os.truncate(moved_directory / path.name, 100)
    moved_directory.rename(directory)
    if is_replica:
        wait_until(lambda: "it changed" in worker.request_document(job_path)["progress"]["detail"], timeout=60)
    else:
        assert "it changed" in worker.wait_for_outcome(job_path)["error"]


def test_small_job_reaches_a_third_worker_after_two_slow_failures(tmp_path, deployment, job, file_fault_library):
    all_faults = {}
    for index in range(3):
        faults = FileFaults(file_fault_library, tmp_path / f"faults{index}")
        worker = deployment.start_worker(launcher=faults.launcher)
        all_faults[worker.address] = faults
    pinned_job = replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])
    for faults in all_faults.values():
        (faults.directory / "slow_read_error").symlink_to("*.parquet")
    job_path = worker.submit_job(pinned_job, worker_count=1)

    def list_untried_faults():
        return [faults for faults in all_faults.values() if not faults.get_marker("slow_read_error").is_symlink()]

    wait_until(lambda: len(list_untried_faults()) == 1)
    (list_untried_faults()[0].directory / "slow_read_error").unlink()
    assert worker.wait_for_outcome(job_path)["state"] == "succeeded"


def test_outcome_that_the_store_rejects_costs_no_lease(deployment, job, file_faults):
    worker = deployment.start_worker(*FAST_TIMEOUTS, launcher=file_faults.launcher)
    with file_faults.enable_fault("full_disk", "*/outcomes/*"):
        job_path = worker.submit_job(job)
        wait_for_detail(worker, job_path, "No space left")
        assert worker.request_document(job_path)["state"] == "waiting"
        # At least 0.5 s pass between later attempts, and a suspended lease makes the worker unhealthy after 10 s.
        wait_until(lambda: sum("No space left" in record["message"] for record in worker.read_log_records()) > 30)
        assert worker.send_request("GET", "/healthz").status == 200
    assert json.loads(worker.wait_for_result(job_path))["row_count"] == 40_000


def start_worker_with_corrupt_manifests(deployment):
    """Only this worker's view of the store has the corrupt objects, as if its memory or its mount were faulty."""
    store, view = deployment.store, deployment.directory / f"view{deployment.worker_count}"
    view.mkdir()
    for path in store.iterdir():
        if path.name != "manifests":
            (view / path.name).symlink_to(path)
    shutil.copytree(store / "manifests", view / "manifests")
    for path in filter(Path.is_file, (view / "manifests").rglob("*")):
        path.write_bytes(path.read_bytes()[:-1])
    deployment.store = view
    worker = deployment.start_worker()
    deployment.store = store
    return worker


@pytest.mark.parametrize(("faulty_count", "state"), [(1, "succeeded"), (2, "failed")])
def test_internal_errors_fail_a_job_only_on_a_second_worker(deployment, faulty_count, state):
    job = deployment.generate_job("--job-only")
    acceptor = deployment.start_worker()
    job["manifest"] = acceptor.wait_for_outcome(acceptor.submit_job(job))["details"]["manifest"]
    workers = [start_worker_with_corrupt_manifests(deployment) for _ in range(faulty_count)]
    # The input's location decides which workers a small job prefers.
    for seed in range(200):
        shutil.rmtree(deployment.store / "outcomes/objects/manifests")  # Each save retains an intact copy.
        path = re.sub(r"seed=\d+", f"seed={seed}", job["input"]["paths"][0])
        status = acceptor.wait_for_outcome(acceptor.submit_job(replace_input(job, paths=[path])))
        if all(re.search(f"{status['id']}.*manifests/", worker.log_path.read_text()) for worker in workers):
            assert status["state"] == state, status
            return
        assert status["state"] == "succeeded", status
    pytest.fail("no job has reached the faulty workers")


def crash_worker_on_job(deployment, file_faults, host):
    worker = deployment.start_worker("--listen", f"{host}:0", launcher=file_faults.launcher)
    wait_until(lambda: worker.process.poll() is not None)


@pytest.mark.parametrize(
    ("hosts", "state"),
    [(["127.0.0.2"], "succeeded"), (["127.0.0.3"], "refused"), (["127.0.0.2", "127.0.0.2"], "refused")],
    ids=["one_machine_twice", "two_machines", "one_machine_three_times"],
)
def test_crashes_of_one_restarted_worker_leave_the_job_to_others(deployment, job, file_faults, hosts, state):
    worker = deployment.start_worker("--listen", "127.0.0.2:0", launcher=file_faults.launcher)
    pinned_job = replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])
    with file_faults.enable_fault("crash_on_read", "*.parquet"):
        with file_faults.enable_fault("blocked_read", "*.parquet"):
            job_path = worker.submit_job(pinned_job)
            file_faults.wait_for_injection("blocked_read")
        wait_until(lambda: worker.process.poll() is not None)
        for host in hosts:
            crash_worker_on_job(deployment, file_faults, host)
    assert deployment.start_worker().wait_for_outcome(job_path)["state"] == state
