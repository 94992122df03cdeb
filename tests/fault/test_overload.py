"""Many workers share one core. FaultCluster checks every promise."""

import json
import os
import signal
import time

import numpy as np
import pyarrow as pa
from deployment import Deployment
from fault_cluster import FaultCluster
from promise_check.preparation import create_synthetic_case
from promise_check.workload import Case
from support.jobs import write_job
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


def start_workers_on_one_core(deployment, *options):
    launcher = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
    workers = []
    for index in range(6):
        cache_directory = deployment.directory / f"cache{index}"
        cache_directory.mkdir()
        workers.append(deployment.start_worker("--cache-directory", cache_directory, *options, launcher=launcher))
    wait_until(lambda: len(workers[0].request_document("/v1/workers")["workers"]) == len(workers))
    return workers


def test_default_plans_use_disks_and_blocks_of_all_workers_of_one_core(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job("--files", 6, row_count=400_000, feature_count=60) | {"tree": {"max_depth": 1}}
        worker, *_ = start_workers_on_one_core(deployment, "--disk-limit", "8MiB")
        summary = json.loads(worker.run_job(job, kind="prepare"))
        assert summary["size_bytes"] > 4 * 7 * 2**20
        assert summary["unstored_bytes"] == 0
        job.pop("max_bins", None)
        job_path = worker.submit_job(job | {"manifest": summary["manifest"]})
        worker.wait_for_result(job_path)
        assert worker.request_document(job_path + "/report")["input_bytes_read"] < summary["size_bytes"] / 10


def test_default_plan_has_members_for_parsed_csv_columns(tmp_path):
    random = np.random.default_rng(0)
    features = [f"f{index}" for index in range(60)]
    table = pa.table({name: random.integers(2, size=340_000, dtype=np.int8) for name in [*features, "y", "t"]})
    job = {
        "input": {"paths": [str(tmp_path / "data")]},
        "label": {"column": "y"},
        "treatment": {"column": "t", "values": ["0", "1"]},
        "features": features,
        "tree": {"criterion": "euclidean", "max_depth": 1},
    }
    write_job(tmp_path, job, csv_tables=[table])
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = "80MiB"
        workers = start_workers_on_one_core(deployment, "--disk-limit", "32MiB")
        workers[0].run_job(job)
        assert any("epoch=1 begins with worker_count=6," in worker.log_path.read_text() for worker in workers)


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
