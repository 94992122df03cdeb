"""Faults hit a job with treatment.subject_column. FaultCluster checks every promise."""

import json

import numpy as np
import pytest
from fault_cluster import FaultCluster
from faults import NODE_FAULTS, run_job_with_node_fault
from promise_check.preparation import split_evenly, write_layout
from promise_check.workload import Case
from proxy import PARTIAL
from support.jobs import create_job, create_table
from support.reference import run_reference

ROW_COUNT = 40_000


@pytest.fixture(scope="module")
def subject_case(tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    job = create_job(max_bins=16)
    job["treatment"]["subject_column"] = "customer"
    table = create_table(ROW_COUNT, customer=np.random.default_rng(0).integers(ROW_COUNT // 5, size=ROW_COUNT))
    job = write_layout(directory, "subjects", job, ROW_COUNT, tables=split_evenly(table, 8))
    job_path = directory / "subjects/job.json"
    fingerprint = json.loads(run_reference(job_path, "--fingerprint"))["data_fingerprint"]
    case = Case("subjects", job, run_reference(job_path), fingerprint=fingerprint)
    return case.replace_input(paths=[str(directory / "subjects/data")])


@pytest.mark.parametrize("inject_fault", NODE_FAULTS)
def test_design_effect_is_exact_after_fault_within_step(tmp_path, subject_case, inject_fault):
    with FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(4, "--reduction-radix", 2)
        run_job_with_node_fault(cluster, subject_case, ("subjects", PARTIAL, 0), "sender", inject_fault)
