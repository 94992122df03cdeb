"""Faults hit the steps of a guess and of its proof. FaultCluster checks every promise at the end of each test."""

import re

import pytest
from fault_cluster import FaultCluster
from faults import (
    NODE_FAULTS,
    count_checkpoints,
    delay_reports,
    intercept_frames,
    kill_all_nodes,
    run_job_with_node_fault,
    run_job_with_partition,
    suspend_job,
)
from promise_check.workload import load_cases
from proxy import PARTIAL, REPORT
from support.program import wait_until

# The phase, the message type and the step_offset.
STEP_POINTS = {
    "sample_merge": ("sample", PARTIAL, 0),
    "after_sample": ("sample", REPORT, 0),
    "guess_merge": ("guess", PARTIAL, 1),
    "after_guess_level": ("guess", REPORT, 1),
    "proof_merge": ("level 0", PARTIAL, 0),
    "after_proof": ("level 0", REPORT, 0),
}
# The phase of the pass that repairs each case's guess.
REPAIR_PHASES = {"wide": "level 3", "wide_with_ties": "level 2"}


@pytest.fixture(params=["wide", "wide_with_ties"])
def wide_case(request, workload_directory):
    return load_cases(workload_directory)[request.param]


@pytest.mark.parametrize("inject_fault", NODE_FAULTS)
@pytest.mark.parametrize("role", ["sender", "receiver"])
@pytest.mark.parametrize("point", [*STEP_POINTS, "repair_merge"])
def test_result_is_exact_after_fault_within_speculation(tmp_path, wide_case, point, role, inject_fault):
    points = STEP_POINTS | {"repair_merge": (REPAIR_PHASES[wide_case.name], PARTIAL, 0)}
    with FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(4, "--reduction-radix", 2)
        run_job_with_node_fault(cluster, wide_case, points[point], role, inject_fault)


@pytest.mark.parametrize(("sender_count", "is_one_way"), [(2, False), (1, True)], ids=["even_split", "cannot_send"])
@pytest.mark.parametrize("point", ["after_guess_level", "proof_merge"])
def test_speculation_finishes_during_partition(tmp_path, wide_case, point, sender_count, is_one_way):
    with FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(4)
        run_job_with_partition(cluster, wide_case, STEP_POINTS[point], sender_count, is_one_way)


@pytest.mark.parametrize("restarted_count", [1, 4])
def test_proof_resumes_from_checkpoints_of_guess(tmp_path, wide_case, restarted_count):
    with FaultCluster(tmp_path, "proxy") as cluster:
        nodes = cluster.add_nodes(4)[:restarted_count]
        with (
            intercept_frames(cluster, delay_reports),
            suspend_job(cluster, wide_case, *STEP_POINTS["proof_merge"]) as (job, delivered_frame),
        ):
            wait_until(lambda: count_checkpoints(cluster) == delivered_frame.get_step_index())
            kill_all_nodes(cluster)
        for node in nodes:
            node.start_process()
        cluster.wait_for_outcome(job)
        logs = "".join(node.worker.log_path.read_text() for node in nodes)
        step_indices = set(map(int, re.findall(r"step_index=(\d+) begins", logs)))
        assert min(step_indices - {0}) == delivered_frame.get_step_index()
