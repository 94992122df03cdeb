"""Once a fault stops, every job ends within the recovery bound of docs/guarantees.md. No restart precedes that."""

import contextlib
import math
import os
import random
import re
import shutil
import signal
import time

import pytest
from fault_cluster import FAILURE_TIMEOUT, FaultCluster
from faults import pause_node

WORKER_COUNT = int(os.environ.get("EXACTSPLIT_FAULT_WORKER_COUNT", 6))
# For the jobs' own work, which takes about a second on an idle machine.
WORK_SECONDS = 30
SINGLE_JOB_WORK_SECONDS = 5  # For one job without other load, which takes 0.1 s.
STORE_WRITE_PATTERN = "*/store/[!l]*"  # All objects but the leases.


def compute_recovery_bound(worker_count):
    """Returns the bound in seconds, for workers that share one host."""
    failure_timeout = FAILURE_TIMEOUT * (1 + (worker_count - 1) / 100)
    lease_expiry_age = max(8, 4 * 2 ** math.ceil(math.log2(0.015 * worker_count)))
    return (20 + worker_count / 50) * failure_timeout + lease_expiry_age


def assert_jobs_end_within_bound(cluster, fault_name):
    start_time = time.monotonic()
    cluster.wait_for_submitted_jobs()
    seconds = time.monotonic() - start_time
    print(f"fault={fault_name}, seconds={seconds:.1f}")
    assert seconds < compute_recovery_bound(len(cluster.nodes)) + WORK_SECONDS, fault_name


def submit_job(cluster, case, worker_count):
    job = cluster.client.create_job(case, worker_count)
    cluster.client.submit_job(job)
    cluster.load.jobs.append(job)
    return job


def restart_killed_node(cluster, file_faults):
    if not file_faults.get_marker("kill_after_write").is_symlink():
        return
    pid = file_faults.wait_for_injection("kill_after_write")
    (node,) = (node for node in cluster.nodes.values() if node.worker.process.pid == pid)
    assert node.worker.process.wait() == -signal.SIGKILL
    node.start_process()


def run_job_on_new_cluster(directory, case, member_count, file_faults, path_pattern):
    """Returns the keys of the job's store writes that match `path_pattern`."""
    directory.mkdir()
    with FaultCluster(directory) as cluster:
        cluster.add_nodes(3, launcher=file_faults.launcher)
        (file_faults.directory / "numbered_write").symlink_to(path_pattern)
        start_time = time.monotonic()
        with contextlib.ExitStack() as stack:
            if "/steps/" in path_pattern:  # The job must last until its first checkpoint.
                stack.enter_context(file_faults.enable_fault("blocked_sync", "*/store/outcomes/*"))
                stack.callback(file_faults.wait_for_injection, "blocked_sync")
                stack.callback(file_faults.wait_for_injection, "kill_after_write")
            job = submit_job(cluster, case, member_count)
        assert cluster.wait_for_outcome(job)["state"] == "succeeded"
        seconds = time.monotonic() - start_time
        print(f"path_pattern={path_pattern}, seconds={seconds:.1f}")
        assert seconds < compute_recovery_bound(len(cluster.nodes)) + SINGLE_JOB_WORK_SECONDS, path_pattern
        if (file_faults.directory / "kill_after_write").is_symlink():
            file_faults.wait_for_injection("kill_after_write")
        for node in cluster.nodes.values():
            assert node.worker.process.poll() in (None, -signal.SIGKILL), node.worker.log_path
            node.is_started = False  # A killed writer stays down.
    return [str(link.readlink().relative_to(cluster.store)) for link in file_faults.directory.glob("write.*")]


@pytest.mark.parametrize("member_count", [1, 3])
def test_job_ends_after_a_kill_at_each_store_write(tmp_path, near_tie_case, file_faults, member_count):
    keys = run_job_on_new_cluster(tmp_path / "control", near_tie_case, member_count, file_faults, STORE_WRITE_PATTERN)
    assert {key.split("/")[0] for key in keys} >= {"active", "records", "inventories", "jobs", "outcomes"}
    # Only a slow run stores checkpoints or a second plan.
    keys = {key for key in keys if not re.search("/steps/|/plans/(?!0*1$)", key)}
    assert any("/plans/" in key for key in keys)
    # Concurrent writes have no fixed order, so patterns select them.
    patterns = {re.sub("[0-9a-f]{8,}", lambda match: "?" * len(match[0]), key) for key in keys}
    assert len(patterns) == len(keys), keys
    for index, pattern in enumerate([*sorted(patterns), "jobs/*/steps/*"]):
        file_faults.reset_faults()
        with file_faults.enable_fault("kill_after_write", "0"):
            directory = tmp_path / f"write{index}"
            run_job_on_new_cluster(directory, near_tie_case, member_count, file_faults, f"*/store/{pattern}")


def create_faults(cluster, file_faults, generator):
    """Returns each fault's duration in failure timeouts, and a function that returns its context manager."""

    @contextlib.contextmanager
    def kill_writer(path_pattern, write_index):
        with (
            file_faults.enable_fault("kill_after_write", str(write_index)),
            file_faults.enable_fault("numbered_write", path_pattern),
        ):
            yield
            file_faults.wait_for_injection("kill_after_write")

    @contextlib.contextmanager
    def inject_file_fault(fault, pattern):
        with file_faults.enable_fault(fault, pattern):
            yield
            file_faults.wait_for_injection(fault)

    return {
        "rejecting_partition": (5, lambda: inject_file_fault("rejected_port", "2???[0-3]")),
        "all_connections_rejected": (5, lambda: inject_file_fault("rejected_port", "2????")),
        "blocked_reads": (25, lambda: inject_file_fault("blocked_read", "*/part0.parquet")),
        "lost_announcement": (0, lambda: kill_writer("*/plans/*", 0)),
        "kill_after_store_write": (0, lambda: kill_writer(STORE_WRITE_PATTERN, generator.randrange(30))),
        "pause": (5, lambda: pause_node(generator.choice(list(cluster.nodes.values())))),
    }


def test_jobs_end_within_bound_after_each_fault(tmp_path, near_tie_case, file_faults):
    generator = random.Random(int(os.environ.get("EXACTSPLIT_FAULT_SEED", 0)))
    with FaultCluster(tmp_path) as cluster:
        cluster.memory_limit = "128MiB"
        cluster.add_nodes(WORKER_COUNT, launcher=file_faults.launcher)
        for max_worker_count in 1, WORKER_COUNT:
            cluster.load.start_submitters(1, [near_tie_case], max_worker_count)
        for name, (duration, create_fault) in create_faults(cluster, file_faults, generator).items():
            # No worker has cached the bins of a new copy.
            directory = shutil.copytree(near_tie_case.job["input"]["paths"][0], tmp_path / name)
            case = cluster.client.pin_inventory(near_tie_case.replace_input(paths=[str(directory)]))
            with create_fault():
                cluster.client.history.append_event("fault", name=name)
                for worker_count in 1, 2, WORKER_COUNT:
                    submit_job(cluster, case, worker_count)
                time.sleep(duration * FAILURE_TIMEOUT)
            assert_jobs_end_within_bound(cluster, name)
            restart_killed_node(cluster, file_faults)
            file_faults.reset_faults()
