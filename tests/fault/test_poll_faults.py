"""Faults hit the polls that precede a plan. FaultCluster checks every promise at the end of each test."""

import pytest
from fault_cluster import FaultCluster
from faults import NODE_FAULTS, block_frames
from proxy import RELAY_TARGETS
from support.program import wait_until


@pytest.mark.parametrize("inject_fault", NODE_FAULTS)
@pytest.mark.parametrize("role", ["sender", "receiver"], ids=["proposer", "relay"])
def test_job_is_planned_after_fault_within_relayed_poll(tmp_path, near_tie_case, role, inject_fault):
    with FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(6, "--reduction-radix", 3)
        with block_frames(cluster, lambda frame: RELAY_TARGETS in frame.parse_header() and not frames) as frames:
            job = cluster.submit_job(near_tie_case)
            wait_until(lambda: frames)
            with inject_fault(cluster.nodes[getattr(frames[0], role)]):
                wait_until(lambda: (cluster.store / "outcomes" / job.job_id).exists())
        cluster.run_job(near_tie_case)  # The old poll arrives now.
