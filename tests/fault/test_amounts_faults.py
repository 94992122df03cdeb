"""Faults hit jobs with amounts, weights, propensities and constraints. FaultCluster checks every promise."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from fault_cluster import FaultCluster
from faults import NODE_FAULTS, kill_node, run_job_with_node_fault, suspend_phase
from promise_check.preparation import split_evenly, write_layout
from promise_check.workload import Case
from proxy import PARTIAL
from support.amounts import create_logged_job, create_logged_table
from support.program import run_command
from support.reference import run_reference

ROW_COUNT = 40_000


@pytest.fixture(scope="module")
def logged_case(tmp_path_factory):
    directory, random = tmp_path_factory.mktemp("input"), np.random.default_rng(0)
    noise = {f"n{index}": random.integers(0, 4, ROW_COUNT) for index in range(24)}
    job = create_logged_job(
        weight_column="weight", features=["x", "z", "channel", *noise], max_bins=16, tree={"max_depth": 3}
    )
    # A step needs several tiles to be suspended between two of its partial sums.
    job["cutoffs"] = [job["cutoffs"][0] | {"name": name, "score": name} for name in ["x", *noise]]
    tables = split_evenly(create_logged_table(ROW_COUNT, **noise), 8)
    job, job_path = write_layout(directory, "logged", job, ROW_COUNT, tables=tables), directory / "logged/job.json"
    fingerprint = json.loads(run_reference(job_path, "--fingerprint"))["data_fingerprint"]
    case = Case("logged", job, run_reference(job_path), fingerprint=fingerprint, parameters={"row_group_width": 2})
    return case.replace_input(paths=[str(directory / "logged/data")])


@pytest.mark.parametrize("inject_fault", NODE_FAULTS)
@pytest.mark.parametrize("phase", ["sums", "level 0", "level 1", "cutoffs"])
def test_result_is_exact_after_fault_within_step(tmp_path, logged_case, phase, inject_fault):
    with FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(4, "--reduction-radix", 2)
        run_job_with_node_fault(cluster, logged_case, (phase, PARTIAL, 0), "sender", inject_fault)


@pytest.fixture(scope="module")
def budget_case(request, tmp_path_factory):
    """Constraints accept propensities or weights, but not both. The parameter replaces keys of the job."""
    directory, random = tmp_path_factory.mktemp("budget"), np.random.default_rng(1)
    limits = [{"treatments": ["a"], "max_share": "0.2"}, {"column": "defaulted", "max_rate": "0.3"}]
    constraints = {"score": "x", "select": "above", "limits": limits}
    job = create_logged_job(max_bins=16, cutoffs=None, constraints=constraints, **getattr(request, "param", {}))
    table = create_logged_table(ROW_COUNT, defaulted=random.binomial(1, 0.1, ROW_COUNT)).drop_columns("accepted")
    job = write_layout(directory, "budget", job, ROW_COUNT, tables=split_evenly(table, 8))
    job_path = directory / "budget/job.json"
    fingerprint = json.loads(run_reference(job_path, "--fingerprint"))["data_fingerprint"]
    case = Case("budget", job, run_reference(job_path), fingerprint=fingerprint)
    return case.replace_input(paths=[str(directory / "budget/data")])


WEIGHTED_JOB = {"weight_column": "weight", "treatment": {"propensity_column": None, "check_balance": False}}


@pytest.mark.parametrize("budget_case", [{}, WEIGHTED_JOB], ids=["propensities", "weights"], indirect=True)
@pytest.mark.parametrize("inject_fault", NODE_FAULTS)
@pytest.mark.parametrize("step_offset", [0, 1], ids=["selections", "events"])
def test_allocation_is_exact_after_fault_within_step(tmp_path, budget_case, step_offset, inject_fault):
    with FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(4, "--reduction-radix", 2)
        run_job_with_node_fault(cluster, budget_case, ("constraints", PARTIAL, step_offset), "sender", inject_fault)


@pytest.mark.parametrize(
    ("phase", "step_offset"),
    [("confounding", 0), ("confounding", 1), ("evaluate", 1), ("constraints", 0), ("qini", 0)],
    ids=["columns", "weights", "moments", "constraints", "qini"],
)
def test_evaluation_is_unchanged_after_worker_is_killed(tmp_path, budget_case, phase, step_offset):
    (tmp_path / "job.json").write_text(json.dumps(budget_case.job))
    run_command("run", tmp_path / "job.json", "--output", tmp_path / "policy.json")
    arguments = ["evaluate", tmp_path / "policy.json", "--job", tmp_path / "job.json", "--json"]
    expected = run_command(*arguments).stdout
    with ThreadPoolExecutor() as executor, FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(4)
        arguments += ["--cluster", ",".join(cluster.nodes), "--workers=4"]

        def start_client():
            return executor.submit(run_command, *arguments, env=cluster.environment)

        with suspend_phase(cluster, start_client, phase, PARTIAL, step_offset) as (client, frame):
            epoch = cluster.find_latest_epoch()
            with kill_node(cluster.nodes[frame.sender]):
                cluster.wait_for_epoch_after(epoch)
        assert client.result().stdout == expected
        cluster.run_job(budget_case)
