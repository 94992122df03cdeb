"""Faults in a search that finds some of its histograms in the workers' caches."""

import pytest
from fault_cluster import FaultCluster
from faults import NODE_FAULTS, run_job_with_node_fault
from proxy import LOOKUP_REPORT, NEXT_ROUND, REPORT


@pytest.mark.parametrize("inject_fault", NODE_FAULTS)
@pytest.mark.parametrize("role", ["sender", "receiver"])
@pytest.mark.parametrize("body_field", [LOOKUP_REPORT, NEXT_ROUND, REPORT], ids=["lookup", "start", "after_scoring"])
def test_result_is_exact_after_fault_in_partly_cached_pass(tmp_path, near_tie_case, body_field, role, inject_fault):
    features = near_tie_case.job["features"]
    narrow_job = near_tie_case.job | {"features": features[::2]}
    if "categorical" in narrow_job:
        narrow_job["categorical"] = [name for name in narrow_job["categorical"] if name in features[::2]]
    with FaultCluster(tmp_path, "proxy") as cluster:
        worker = cluster.add_nodes(4, "--reduction-radix", 2)[0].worker
        worker.run_job(narrow_job, worker_count=4)
        run_job_with_node_fault(cluster, near_tie_case, ("level 0", body_field), role, inject_fault)
