"""Small jobs share little memory with a large job, and must finish after each fault without a further one."""

import contextlib
import random
import signal
import time
from dataclasses import replace

import pytest
from fault_cluster import FAILURE_TIMEOUT, FaultCluster
from faults import stop_nodes, throttle_nodes
from promise_check.revision_preparation import prepare_revisions
from promise_check.revisions import ChangingInput
from promise_check.workload import load_cases
from test_changes_under_load import restart_nodes_in_turn
from test_random_faults import FIRST_SEED, WORKER_COUNT, create_faults


@pytest.fixture(scope="module")
def indexed_revision_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("indexed_revisions")
    prepare_revisions(directory, has_offset_index=True)
    return directory


def test_small_jobs_finish_after_each_fault(tmp_path, workload_directory, indexed_revision_directory):
    generator = random.Random(FIRST_SEED)
    with FaultCluster(tmp_path, "proxy") as cluster, contextlib.ExitStack() as stack:
        cluster.memory_limit = "256MiB"
        nodes = cluster.add_nodes(WORKER_COUNT)
        cases = load_cases(workload_directory)
        large_case = cases.pop("synthetic_long")
        large_input = large_case.job["input"]
        paths = [large_input["paths"][0].replace(f"rows={large_input['expected_row_count']}&", f"rows={10**10}&")]
        large_case = replace(large_case, name="endless").replace_input(paths=paths, expected_row_count=10**10)
        large_job = cluster.client.create_job(large_case, WORKER_COUNT)
        cluster.client.submit_job(large_job)
        stack.callback(cluster.client.retry_request, "cancel", large_job)
        cluster.load.random.seed(FIRST_SEED)
        cluster.load.start_submitters(4, [case for case in cases.values() if "synthetic" not in case.name], len(nodes))
        for _ in range(2):
            cluster.load.start_changing_submitter(ChangingInput(indexed_revision_directory, tmp_path), WORKER_COUNT)
        faults = create_faults(cluster, generator)
        faults["rolling_restart"] = lambda: restart_nodes_in_turn(nodes)
        faults["join"] = lambda: stop_nodes(generator.sample(nodes, WORKER_COUNT - 1), signal.SIGTERM)
        faults["one_slow_member"] = lambda: throttle_nodes([generator.choice(nodes)])
        for name in generator.sample(list(faults), len(faults)):
            with faults[name]():
                cluster.client.history.append_event("fault", name=name)
                time.sleep(generator.uniform(0, 3 * FAILURE_TIMEOUT))
            cluster.wait_for_submitted_jobs()
