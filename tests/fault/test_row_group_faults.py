"""Faults hit row groups with little memory and runner-ups. FaultCluster checks every promise."""

import json
import signal

import pytest
from fault_cluster import FaultCluster
from faults import NODE_FAULTS, run_job_with_node_fault, stop_nodes, suspend_job
from promise_check.preparation import compute_fingerprints, create_stealable_case, run_on_one_worker
from promise_check.workload import Case
from proxy import PARTIAL
from support.program import wait_until

POINTS = {"guess": ("guess", PARTIAL, 0), "proof": ("level 0", PARTIAL, 0)}


@pytest.fixture(scope="module")
def runner_up_case(tmp_path_factory):
    job = create_stealable_case()["job"]
    job["tree"] |= {"max_depth": 3, "runner_up_count": 3}
    job_path = tmp_path_factory.mktemp("runner_ups") / "job.json"
    job_path.write_text(json.dumps(job))
    policy = run_on_one_worker(job_path)
    fingerprint = compute_fingerprints([Case("grids", job, policy)])["grids"]
    return Case("grids", job, policy, fingerprint=fingerprint, parameters={"row_group_width": 3, "speculation": True})


def add_grid_nodes(cluster):
    cluster.memory_limit = "96MiB"
    return cluster.add_nodes(6, "--reduction-radix", 3)


def find_member(cluster, nodes):
    """Returns the first of `nodes` in the latest plan, or None. An evicted node has nothing to drain."""
    message = f"epoch={cluster.find_latest_epoch()} begins"
    return next((node for node in nodes if message in node.read_log()), None)


@pytest.mark.parametrize("inject_fault", NODE_FAULTS)
@pytest.mark.parametrize("point", POINTS)
def test_result_is_exact_after_holder_fails(tmp_path, runner_up_case, point, inject_fault):
    with FaultCluster(tmp_path, "proxy") as cluster:
        add_grid_nodes(cluster)
        run_job_with_node_fault(cluster, runner_up_case, POINTS[point], "sender", inject_fault)


@pytest.mark.parametrize("point", POINTS)
def test_result_is_exact_after_holders_restart_in_turn(tmp_path, runner_up_case, point):
    with FaultCluster(tmp_path, "proxy") as cluster:
        nodes = add_grid_nodes(cluster)
        with suspend_job(cluster, runner_up_case, *POINTS[point]) as (job, _):
            for _ in range(4):
                node = wait_until(lambda: find_member(cluster, nodes))
                nodes.remove(node)
                with stop_nodes([node], signal.SIGTERM):
                    wait_until(lambda address=node.address: f"{address} drains" in cluster.read_logs())
                wait_until(lambda log_path=node.worker.log_path: "phase=" + POINTS[point][0] in log_path.read_text())
        cluster.wait_for_outcome(job)
