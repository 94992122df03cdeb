"""Faults hit a format 2 job with strata, in each round of freezing too. FaultCluster checks every promise."""

import pytest
from fault_cluster import FaultCluster
from faults import (
    NODE_FAULTS,
    count_checkpoints,
    delay_reports,
    intercept_frames,
    kill_all_nodes,
    run_job_with_node_fault,
    suspend_job,
)
from promise_check.workload import load_cases
from proxy import PARTIAL, REPORT
from support.program import wait_until

# The phase, the message type and the step_offset.
STEP_POINTS = {
    "strata": ("strata", PARTIAL, 0),
    **{f"freezing_round_{index}": ("freeze", PARTIAL, index) for index in range(4)},
    "after_freezing_candidates": ("freeze", REPORT, 2),
    "guess": ("guess", PARTIAL, 1),
    "proof": ("level 0", PARTIAL, 0),
    "repair": ("level 1", PARTIAL, 0),
    "cutoffs": ("cutoffs", PARTIAL, 1),
}


@pytest.fixture
def stratified_case(workload_directory):
    return load_cases(workload_directory)["strata_with_guess"]


@pytest.mark.parametrize("inject_fault", NODE_FAULTS)
@pytest.mark.parametrize("point", STEP_POINTS)
def test_result_is_exact_after_fault_within_step(tmp_path, stratified_case, point, inject_fault):
    with FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(4, "--reduction-radix", 2)
        run_job_with_node_fault(cluster, stratified_case, STEP_POINTS[point], "sender", inject_fault)


@pytest.mark.parametrize("point", ["freezing_round_3", "repair"])
def test_one_worker_resumes_from_checkpoints_of_four(tmp_path, stratified_case, point):
    with FaultCluster(tmp_path, "proxy") as cluster:
        node, *_ = cluster.add_nodes(4)
        with (
            intercept_frames(cluster, delay_reports),
            suspend_job(cluster, stratified_case, *STEP_POINTS[point]) as (job, delivered_frame),
        ):
            wait_until(lambda: count_checkpoints(cluster) == delivered_frame.get_step_index())
            kill_all_nodes(cluster)
        node.start_process()
        cluster.wait_for_outcome(job)
        assert "step_index=2 begins" not in node.worker.log_path.read_text()
