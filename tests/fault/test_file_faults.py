"""The cache disk and the input files fail or change."""

import json
import os
import shutil
from dataclasses import replace
from pathlib import Path

import pyarrow.parquet
import pytest
from fault_cluster import FaultCluster
from faults import suspend_job
from promise_check.near_tie import WINNER, create_near_tie_table
from promise_check.preparation import run_on_one_worker
from promise_check.workload import Case
from support.jobs import generate_job
from support.reference import run_reference


@pytest.fixture(scope="session")
def spilling_case(tmp_path_factory):
    """A job whose bins exceed the cache of a worker with --memory-limit 64MiB."""
    job_path = generate_job(tmp_path_factory.mktemp("spilling"), 400_000, 50)
    job = json.loads(job_path.read_text()) | {"tree": {"max_depth": 3}}
    job_path.write_text(json.dumps(job))
    return Case("spilling", job, run_on_one_worker(job_path)).replace_input(paths=[str(job_path.parent / "data")])


@pytest.fixture
def rewritable_case(tmp_path, near_tie_case):
    path = tmp_path / "rows.parquet"
    write_plain_parquet(create_near_tie_table(), path)
    return near_tie_case.replace_input(paths=[str(path)])


def write_plain_parquet(table, path):
    pyarrow.parquet.write_table(table, path, compression="none", use_dictionary=False, write_statistics=False)


def get_input_path(case):
    return Path(case.job["input"]["paths"][0])


def rewrite_input(case):
    """Reverses the winning column, and keeps the file's inode, size and mtime."""
    path, table = get_input_path(case), create_near_tie_table()
    old = path.stat()
    write_plain_parquet(table.set_column(0, WINNER, table[WINNER][::-1]), path)
    os.utime(path, ns=(old.st_atime_ns, old.st_mtime_ns))
    new = path.stat()
    assert (new.st_ino, new.st_size, new.st_mtime_ns) == (old.st_ino, old.st_size, old.st_mtime_ns)


@pytest.mark.parametrize("fault", ["flipped_bit", "lost_write", "misdirected_read", "read_error", "full_disk"])
def test_bins_are_recomputed_after_cache_disk_fault(tmp_path, spilling_case, file_faults, fault):
    with FaultCluster(tmp_path) as cluster, file_faults.enable_fault(fault, "*/cache/spill-*"):
        cluster.memory_limit = "64MiB"
        cluster.add_nodes(1, launcher=file_faults.launcher)
        for _ in range(2):
            cluster.run_job(spilling_case)


def test_cached_bins_are_not_used_for_rewritten_file(tmp_path, rewritable_case):
    with FaultCluster(tmp_path) as cluster:
        cluster.add_nodes(2)
        cluster.run_job(rewritable_case)
        rewrite_input(rewritable_case)
        (tmp_path / "job.json").write_text(json.dumps(rewritable_case.job))
        policy = run_reference(tmp_path / "job.json")
        assert policy != rewritable_case.policy
        cluster.run_job(replace(rewritable_case, policy=policy))


@pytest.mark.parametrize("moves_rows", [False, True])
@pytest.mark.parametrize("phase", ["validate", "freeze", "level 1", "cutoffs"])
def test_file_rewritten_during_job_never_changes_result(tmp_path, rewritable_case, phase, moves_rows):
    case = replace(rewritable_case, faulty_file=str(get_input_path(rewritable_case)))
    with FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(3)
        with suspend_job(cluster, case, phase) as (job, delivered_frame):
            rewrite_input(case)
            if moves_rows:
                cluster.nodes[delivered_frame.receiver].stop_process()
        state = cluster.wait_for_outcome(job)["state"]
        if moves_rows or phase == "validate":  # Otherwise the job may already have read all that it needs.
            assert state == "refused"


@pytest.mark.parametrize("fault", ["read_error", "blocked_read"])
def test_rows_that_one_worker_cannot_read_are_reassigned(tmp_path, near_tie_case, file_faults, fault):
    with FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(2)
        cluster.add_nodes(1, launcher=file_faults.launcher)
        with suspend_job(cluster, near_tie_case, "validate"):
            cluster.enter_context(file_faults.enable_fault(fault, "*.parquet"))


def test_file_that_crashes_its_readers_refuses_job(tmp_path, near_tie_case, file_faults):
    with FaultCluster(tmp_path, "proxy") as cluster:
        nodes = cluster.add_nodes(6, launcher=file_faults.launcher)
        with suspend_job(cluster, replace(near_tie_case, faulty_file="part0.parquet"), "validate") as (job, _):
            cluster.enter_context(file_faults.enable_fault("crash_on_read", "*/part0.parquet"))
        assert cluster.wait_for_outcome(job)["state"] == "refused"
        for node in nodes:
            node.is_started = "crashed while reading" not in node.read_log()
        assert sum(node.is_started for node in nodes) >= 3


def test_job_waits_for_only_holder_of_local_file(tmp_path, near_tie_case):
    with FaultCluster(tmp_path, "proxy") as cluster:
        for node_index, file_indices in enumerate([(0, 1, 2), (2, 3, 4), (4, 5)]):
            directory = tmp_path / f"data{node_index}/rows"
            directory.mkdir(parents=True)
            for file_index in file_indices:
                shutil.copy(get_input_path(near_tie_case) / f"part{file_index}.parquet", directory)
            (holder,) = cluster.add_nodes(1, "--data-directory", directory.parent)
        case = cluster.client.pin_inventory(near_tie_case.replace_input(paths=["local://rows"]))
        with suspend_job(cluster, case, "level 1") as (job, _):
            holder.stop_process()
        detail = cluster.wait_for_waiting_state(job)
        assert "local://rows/part5.parquet" in detail
        assert "part4" not in detail
        cluster.assert_result_unavailable(job)
        holder.start_process()
