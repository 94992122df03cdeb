"""Sustained faults under load."""

import contextlib
import itertools
import os
import random
import re
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from fault_cluster import FAILURE_TIMEOUT, FaultCluster
from faults import (
    flip_bit,
    intercept_frames,
    partition_network,
    pause_node,
    remove_store,
    restart_node,
    stop_nodes,
    throttle_nodes,
    unmount_store,
)
from promise_check.preparation import create_synthetic_case
from promise_check.workload import Case, load_cases
from proxied_minio import ProxiedMinio
from s3_servers import BUCKET

WORKER_COUNT = 5
JOB_COUNT = 206  # For each configuration.
RECOVERED_JOB_COUNT = 10
CONFIGURATIONS = [
    ("direct", "directory", "shared"),
    ("proxy", "directory", "shared"),
    ("proxy", "directory", "local"),
    ("tls", "directory", "shared"),
    ("tls", "s3", "local"),
]
FIRST_SEED = int(os.environ.get("EXACTSPLIT_FAULT_SEED", 0))


def create_faults(cluster, generator):
    """Returns a function for each kind of fault, which selects the affected nodes and returns a context manager."""
    nodes = list(cluster.nodes.values())
    frame_generator = random.Random(generator.random())

    def corrupt_frame(frame):
        if frame_generator.random() < 0.02:
            flip_bit(frame.payload or frame.header, frame_generator.getrandbits(32))

    def select_addresses():
        return generator.sample(list(cluster.nodes), generator.randrange(1, WORKER_COUNT))

    faults = {
        "restart": lambda: restart_node(generator.choice(nodes)),
        "pause": lambda: pause_node(generator.choice(nodes)),
        "throttle": lambda: throttle_nodes(generator.sample(nodes, 3)),
        "drain": lambda: stop_nodes([generator.choice(nodes)], signal.SIGTERM),
        "kill_some": lambda: stop_nodes([cluster.nodes[address] for address in select_addresses()]),
        "kill_all": lambda: stop_nodes(nodes),
    }
    if cluster.network == "proxy":
        faults["partition"] = lambda: partition_network(cluster, select_addresses(), is_one_way=False)
        faults["one_way_partition"] = lambda: partition_network(cluster, select_addresses(), is_one_way=True)
        faults["corrupt_frames"] = lambda: intercept_frames(cluster, corrupt_frame)
    return faults


def count_recovered_jobs(cluster):
    return len(set(re.findall(r'"job_id":"(\w+)","message":"epoch=2 begins', cluster.read_logs())))


# A later fault, such as a restart of all workers, can end a hang. But waiting keeps a job from meeting several faults.
@pytest.mark.parametrize("waits_after_fault", [False, True], ids=["overlapping", "awaited"])
@pytest.mark.parametrize(
    ("seed", "network", "store", "input_kind"),
    [(seed, *configuration) for seed, configuration in enumerate(CONFIGURATIONS, FIRST_SEED)],
)
def test_promises_hold_under_random_faults(
    tmp_path, workload_directory, seed, network, store, input_kind, waits_after_fault
):
    generator = random.Random(seed)
    with contextlib.ExitStack() as stack:
        if store == "s3":
            server = stack.enter_context(ProxiedMinio(tmp_path / "minio"))
            cluster = FaultCluster(tmp_path, network, store=f"s3://{BUCKET}/store", variables=server.variables)
            faults = {"store_outage": server.requests.drop_messages, "lost_responses": server.responses.drop_messages}
        else:
            cluster = FaultCluster(tmp_path, network)
            faults = {"store_outage": lambda: unmount_store(cluster), "absent_store": lambda: remove_store(cluster)}
        stack.enter_context(cluster)
        cluster.add_nodes(WORKER_COUNT, "--data-directory", workload_directory, "--reduction-radix", 2 + seed % 4)
        cases = load_cases(workload_directory, is_local=input_kind == "local")
        cluster.load.random.seed(seed)
        cluster.load.start_submitters(8, cases.values(), WORKER_COUNT)
        faults |= create_faults(cluster, generator)
        fault_counts = Counter()
        while len(cluster.load.final_responses) < JOB_COUNT or count_recovered_jobs(cluster) < RECOVERED_JOB_COUNT:
            for name in generator.sample(list(faults), len(faults)):
                time.sleep(generator.uniform(0, FAILURE_TIMEOUT))
                with faults[name]():
                    cluster.client.history.append_event("fault", name=name)
                    time.sleep(generator.uniform(0, 3 * FAILURE_TIMEOUT))
                if waits_after_fault:
                    cluster.wait_for_submitted_jobs()
                else:
                    cluster.wait_for_overdue_jobs()
                fault_counts[name] += 1
        print(f"fault_count={fault_counts.total()}, recovered_job_count={count_recovered_jobs(cluster)}")


def test_job_finishes_while_one_of_16_workers_restarts_every_two_seconds(tmp_path):
    generator = random.Random(FIRST_SEED)
    # On two cores, a job that is cheap to verify lasts for several restarts.
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    with FaultCluster(tmp_path, failure_timeout=3) as cluster, ThreadPoolExecutor() as executor:
        nodes = cluster.add_nodes(16, launcher=["taskset", "--cpu-list", cores])
        for exponent in itertools.count():
            case = Case("synthetic", **create_synthetic_case(40_000_000 * 2**exponent, 20, uses_reference=False))
            job = cluster.submit_job(case)
            outcome = executor.submit(cluster.wait_for_outcome, job)
            killed_member_count = 0
            while not wait([outcome], timeout=2).done:
                node = generator.choice(nodes)
                killed_member_count += f'{job.job_id}","message":"epoch=' in node.worker.log_path.read_text()
                node.restart_process()
            assert outcome.result()["state"] == "succeeded"
            print(f"row_count={outcome.result()['details']['row_count']}, killed_member_count={killed_member_count}")
            if killed_member_count >= 5:
                break
