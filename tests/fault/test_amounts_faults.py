"""Faults hit a job with amounts, weights and propensities. FaultCluster checks every promise."""

import json

import numpy as np
import pytest
from fault_cluster import FaultCluster
from faults import NODE_FAULTS, run_job_with_node_fault
from promise_check.preparation import split_evenly, write_layout
from promise_check.workload import Case
from proxy import PARTIAL
from support.amounts import create_logged_job, create_logged_table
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
