"""Preparation and prepared searches while disks and workers fail."""

import contextlib
import json
import re
from dataclasses import replace

import pytest
from fault_cluster import FaultCluster
from faults import suspend_phase
from promise_check.preparation import run_on_one_worker
from promise_check.workload import Case
from support.jobs import generate_job

BLOCK_FILES = "*.blocks"
READ_FAULTS = ["flipped_bit", "misdirected_read", "read_error", "blocked_read"]


@pytest.fixture(scope="module")
def case(tmp_path_factory):
    job_path = generate_job(tmp_path_factory.mktemp("blocks"), 800_000, 40)
    job = json.loads(job_path.read_text()) | {"tree": {"max_depth": 2}}
    job_path.write_text(json.dumps(job))
    return Case("blocks", job, run_on_one_worker(job_path)).replace_input(paths=[str(job_path.parent / "data")])


def prepare_case(worker, case):
    """Returns the summary, and the case that cites its manifest."""
    summary = json.loads(worker.run_job(case.job, kind="prepare"))
    return summary, cite_manifest(case, summary)


def cite_manifest(case, summary):
    job = {key: value for key, value in case.job.items() if key != "max_bins"}
    return replace(case, job=job | {"manifest": summary["manifest"]})


def assert_detected_errors(worker, fault):
    """A flipped bit rarely changes the policy, so only the counter shows that it was detected."""
    metrics = worker.send_request("GET", "/metrics").body.decode()
    error_count = float(re.search(r"^exactsplit_block_errors_total (\S+)", metrics, re.MULTILINE)[1])
    assert (error_count > 0) == (fault not in ("blocked_read", "partial_submission"))


@pytest.mark.parametrize("fault", READ_FAULTS)
def test_search_survives_failing_block_reads(tmp_path, case, file_faults, fault):
    with FaultCluster(tmp_path) as cluster:
        (node,) = cluster.add_nodes(1, launcher=file_faults.launcher)
        _, search = prepare_case(node.worker, case)
        node.restart_process()
        with file_faults.enable_fault("uncached_file", BLOCK_FILES), file_faults.enable_fault(fault, BLOCK_FILES):
            assert cluster.run_job(search)["state"] == "succeeded"
        assert_detected_errors(node.worker, fault)


@pytest.mark.parametrize("fault", [*READ_FAULTS, "partial_submission"])
def test_search_survives_failing_batches_of_direct_reads(tmp_path, case, file_faults, fault):
    with FaultCluster(tmp_path) as cluster:
        (node,) = cluster.add_nodes(1, launcher=file_faults.launcher)
        _, search = prepare_case(node.worker, case)
        with file_faults.enable_fault("small_memory", "*"):
            node.restart_process()
        with file_faults.enable_fault("batched_read", BLOCK_FILES), file_faults.enable_fault(fault, BLOCK_FILES):
            assert cluster.run_job(search)["state"] == "succeeded"
        assert_detected_errors(node.worker, fault)


@pytest.mark.parametrize("fault", ["blocked_sync", "sync_error"])
def test_preparation_syncs_its_blocks_without_waiting(tmp_path, case, file_faults, fault):
    with FaultCluster(tmp_path) as cluster:
        (node,) = cluster.add_nodes(1, launcher=file_faults.launcher)
        with file_faults.enable_fault(fault, BLOCK_FILES):
            _, search = prepare_case(node.worker, case)
            file_faults.wait_for_injection(fault)
            assert cluster.run_job(search)["state"] == "succeeded"


@pytest.mark.parametrize("fault", ["full_disk", "lost_write", "blocked_write"])
def test_preparation_and_search_survive_failing_block_writes(tmp_path, case, file_faults, fault):
    with FaultCluster(tmp_path) as cluster:
        (node,) = cluster.add_nodes(1, launcher=file_faults.launcher)
        with file_faults.enable_fault(fault, BLOCK_FILES):
            summary, search = prepare_case(node.worker, case)
            assert summary["unstored_bytes"] == (0 if fault == "lost_write" else summary["size_bytes"])
            assert cluster.run_job(search)["state"] == "succeeded"
        node.restart_process()
        assert cluster.run_job(search)["state"] == "succeeded"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_preparation_survives_loss_of_worker(tmp_path, case, is_restarted):
    with FaultCluster(tmp_path, "proxy") as cluster, contextlib.ExitStack() as stack:
        nodes = cluster.add_nodes(3)

        def submit_job():
            return nodes[0].worker.submit_job(case.job, kind="prepare", worker_count=3)

        job_path, frame = stack.enter_context(suspend_phase(cluster, submit_job, "blocks"))
        lost_node = cluster.nodes[frame.sender]
        lost_node.restart_process() if is_restarted else lost_node.stop_process()
        stack.close()
        worker = cluster.nodes[frame.receiver].worker
        summary = json.loads(worker.wait_for_result(job_path))
        assert summary["size_bytes"] > 0.5 * summary["row_count"] * summary["column_count"]
        assert cluster.run_job(cite_manifest(case, summary))["state"] == "succeeded"
