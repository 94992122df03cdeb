"""Faults hit a job with fixed splits, with and without runner-ups. FaultCluster checks every promise."""

import json
from dataclasses import replace

import pytest
from fault_cluster import FaultCluster
from faults import NODE_FAULTS, run_job_with_node_fault
from promise_check.workload import load_cases
from proxy import PARTIAL
from support.reference import run_reference

FIXED_SPLITS = [
    {"stratum": "prime", "node": 1, "feature": "channel", "category": "web", "missing": "left"},
    {"stratum": "prime", "node": 2},
    {"stratum": "prime", "node": 3, "feature": "x0", "threshold": "Infinity", "missing": "right"},
    {"stratum": "", "node": 1},
]


@pytest.fixture(scope="module")
def steered_case(request, workload_directory, tmp_path_factory):
    """The parameter is the runner_up_count."""
    case = load_cases(workload_directory)["strata_with_guess"]
    job = case.job | {"tree": case.job["tree"] | {"runner_up_count": request.param, "fixed_splits": FIXED_SPLITS}}
    job_path = tmp_path_factory.mktemp("steered") / "job.json"
    job_path.write_text(json.dumps(job))
    policy = run_reference(job_path)
    assert policy
    return replace(case, name="steered", job=job, policy=policy)


@pytest.mark.parametrize("inject_fault", NODE_FAULTS)
@pytest.mark.parametrize(
    ("steered_case", "phase"),
    [(0, "fixed splits"), (0, "confounding"), (0, "level 0"), (3, "level 0")],
    indirect=["steered_case"],
)
def test_result_is_exact_after_fault_within_step(tmp_path, steered_case, phase, inject_fault):
    with FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(4, "--reduction-radix", 2)
        run_job_with_node_fault(cluster, steered_case, (phase, PARTIAL, 0), "sender", inject_fault)
