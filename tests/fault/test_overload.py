"""Many workers share one core. FaultCluster checks every promise."""

import os
import signal
import time

from fault_cluster import FaultCluster
from promise_check.preparation import create_synthetic_case
from promise_check.workload import Case
from support.program import wait_until

SYNC = 13  # The field of Message whose payload is the plan.


def list_members(cluster):
    return [node for node in cluster.nodes.values() if "epoch=1 begins" in node.read_log()]


def test_default_plan_counts_cores_and_replaces_paused_member(tmp_path):
    with FaultCluster(tmp_path, failure_timeout=3) as cluster:
        launcher = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
        acceptor, *_ = cluster.add_nodes(7, launcher=launcher)
        job_path = acceptor.worker.submit_job(cluster.generate_job("--job-only", row_count=10**8, feature_count=2000))
        wait_until(lambda: len(list_members(cluster)) >= 4)
        assert "epoch=1 begins with worker_count=4," in cluster.read_logs()
        member = next(node for node in list_members(cluster) if node is not acceptor)
        member.worker.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: f"{member.address} does not answer" in cluster.read_logs())
        member.worker.process.send_signal(signal.SIGCONT)
        assert "worker_count=5" not in cluster.read_logs()
        acceptor.worker.request_document(job_path + "/cancel", {})
        assert (
            cluster.run_job(Case("synthetic", **create_synthetic_case(100_000, 3, uses_reference=False)))["state"]
            == "succeeded"
        )


def test_evicted_worker_ignores_late_copy_of_its_plan(tmp_path):
    copies = {}

    def copy_plan(frame):
        if SYNC in frame.parse_header() and frame.get_epoch() == 1:
            content = frame.prefix + frame.header + frame.payload
            copies[frame.receiver] = lambda: frame.send_bytes(content)

    with FaultCluster(tmp_path, network="proxy", failure_timeout=3) as cluster:
        cluster.interceptors.append(copy_plan)
        acceptor, *_ = cluster.add_nodes(4)
        job_path = acceptor.worker.submit_job(cluster.generate_long_job(), worker_count=3)
        wait_until(lambda: len(list_members(cluster)) == 3)
        member = next(node for node in list_members(cluster) if node is not acceptor and node.address in copies)
        member.worker.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: "epoch=2 begins" in cluster.read_logs())
        member.worker.process.send_signal(signal.SIGCONT)
        wait_until(lambda: member.worker.request_document("/v1/workers/self")["active_job_count"] == 0)
        copies[member.address]()
        time.sleep(1)
        assert member.read_log().count("epoch=1 begins") == 1
        acceptor.worker.request_document(job_path + "/cancel", {})
        assert (
            cluster.run_job(Case("synthetic", **create_synthetic_case(100_000, 3, uses_reference=False)))["state"]
            == "succeeded"
        )
