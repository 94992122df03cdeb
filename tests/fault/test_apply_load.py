"""`apply` jobs, of which many are cancelled, under sustained faults."""

import random
import time
from collections import Counter

from fault_cluster import FAILURE_TIMEOUT, FaultCluster
from faults import unmount_store
from promise_check.history import get_state
from promise_check.workload import create_apply_cases, load_cases
from test_random_faults import FIRST_SEED, WORKER_COUNT, create_faults

JOB_COUNT = 20  # That are cancelled, and as many that succeed.


def test_only_succeeded_jobs_have_complete_outputs(tmp_path, workload_directory):
    generator = random.Random(FIRST_SEED)
    with FaultCluster(tmp_path) as cluster:
        cluster.add_nodes(WORKER_COUNT)
        cluster.load.random.seed(FIRST_SEED)
        cases = create_apply_cases(load_cases(workload_directory), tmp_path / "outputs")
        cluster.load.start_submitters(8, cases.values(), WORKER_COUNT)
        faults = create_faults(cluster, generator) | {"store_outage": lambda: unmount_store(cluster)}
        state_counts = Counter()
        while min(state_counts["cancelled"], state_counts["succeeded"]) < JOB_COUNT:
            for name in generator.sample(list(faults), len(faults)):
                time.sleep(generator.uniform(0, FAILURE_TIMEOUT))
                with faults[name]():
                    cluster.client.history.append_event("fault", name=name)
                    time.sleep(generator.uniform(0, 3 * FAILURE_TIMEOUT))
                cluster.wait_for_overdue_jobs()
            state_counts = Counter(map(get_state, tuple(cluster.load.final_responses)))
