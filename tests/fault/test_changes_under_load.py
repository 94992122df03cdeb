"""Files and workers change under load, while jobs guess and form row groups."""

import contextlib
import random
import signal
import time

import pytest
from fault_cluster import FAILURE_TIMEOUT, FaultCluster
from faults import stop_nodes
from promise_check.checker import group_jobs
from promise_check.history import read_events
from promise_check.load import audit_jobs
from promise_check.revision_preparation import prepare_revisions
from promise_check.revisions import ChangingInput
from promise_check.workload import create_grid_cases, load_cases
from s3_servers import BUCKET, REQUESTS_PER_READ, run_minio
from test_random_faults import FIRST_SEED, WORKER_COUNT, create_faults

CASE_NAMES = ["even_files", "strata_with_guess", "wide_with_ties", "synthetic_wide", "synthetic_wide_with_guess"]
CONFIGURATIONS = [("proxy", "shared"), ("direct", "local"), ("tls", "s3")]
JOB_COUNT = 120  # For each configuration.
REUSING_JOB_COUNT = 5
MAX_JOB_COUNT = 600  # About one job in 7 finds most of its bins cached, by chance.


@pytest.fixture(scope="module")
def revision_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("revisions")
    prepare_revisions(directory, has_separate_stripes=True)
    return directory


@contextlib.contextmanager
def restart_nodes_in_turn(nodes):
    for node in nodes:
        with stop_nodes([node], signal.SIGTERM):
            pass
    yield


@contextlib.contextmanager
def lose_plans(cluster):
    """Removes each job's latest plan, as a power loss of the store may."""
    for directory in cluster.store.glob("jobs/*/plans"):
        for path in sorted(directory.glob("[!.]*"))[-1:]:
            path.unlink()
    yield


def count_reusing_jobs(cluster, part_bytes):
    """Counts the jobs on changing files that read at least one file but less than three."""
    with cluster.client.history.lock:
        jobs = group_jobs(read_events(cluster.history_path)).values()
    reports = [
        report for job in jobs if "manifest" in job.expected["submission"]["job"] for report in job.list_reports()[:1]
    ]
    return sum(0.9 * part_bytes < report["input_bytes_read"] < 3 * part_bytes for report in reports)


def needs_more_jobs(cluster, part_bytes):
    job_count = len(cluster.load.final_responses)
    if job_count < JOB_COUNT:
        return True
    audit_jobs(cluster.client)  # Records the reports.
    return job_count < MAX_JOB_COUNT and count_reusing_jobs(cluster, part_bytes) < REUSING_JOB_COUNT


@pytest.mark.parametrize(
    ("seed", "network", "input_kind"),
    [(seed, *configuration) for seed, configuration in enumerate(CONFIGURATIONS, FIRST_SEED)],
)
def test_promises_hold_while_files_and_workers_change(
    tmp_path, workload_directory, revision_directory, seed, network, input_kind
):
    generator = random.Random(seed)
    part_bytes = (revision_directory / "0.parquet").stat().st_size * (REQUESTS_PER_READ if input_kind == "s3" else 1)
    with contextlib.ExitStack() as stack:
        variables = stack.enter_context(run_minio(tmp_path / "minio")) if input_kind == "s3" else {}
        cluster = stack.enter_context(FaultCluster(tmp_path, network, variables=variables))
        nodes = cluster.add_nodes(WORKER_COUNT, "--data-directory", tmp_path, "--reduction-radix", 3 + seed % 3)
        cases = load_cases(workload_directory)
        cluster.load.random.seed(seed)
        grid_cases = create_grid_cases({name: cases[name] for name in CASE_NAMES})
        cluster.load.start_submitters(3, grid_cases.values(), WORKER_COUNT)
        for _ in range(3):
            parent = f"s3://{BUCKET}" if input_kind == "s3" else tmp_path
            changing_input = ChangingInput(revision_directory, parent, input_kind == "local", variables)
            cluster.load.start_changing_submitter(changing_input, WORKER_COUNT)
        faults = create_faults(cluster, generator)
        faults["rolling_restart"] = lambda: restart_nodes_in_turn(nodes)
        faults["lost_plans"] = lambda: lose_plans(cluster)
        faults["join"] = lambda: stop_nodes(generator.sample(nodes, WORKER_COUNT - 1), signal.SIGTERM)
        while needs_more_jobs(cluster, part_bytes):
            for name in generator.sample(list(faults), len(faults)):
                time.sleep(generator.uniform(0, 2 * FAILURE_TIMEOUT))
                with faults[name]():
                    cluster.client.history.append_event("fault", name=name)
                    time.sleep(generator.uniform(0, 2 * FAILURE_TIMEOUT))
                cluster.wait_for_overdue_jobs()
    reusing_job_count = count_reusing_jobs(cluster, part_bytes)
    print(f"reusing_job_count={reusing_job_count}")
    assert reusing_job_count >= REUSING_JOB_COUNT
