"""Workers keep being replaced for as long as a job runs. FaultCluster checks its policy, fingerprint and progress."""

import itertools
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import exactsplit
import pytest
from fault_cluster import FaultCluster
from faults import suspend_job
from promise_check.preparation import create_synthetic_case
from promise_check.workload import Case, load_cases
from support.program import wait_until

WORKER_COUNT = 6
REPLACEMENT_INTERVAL = 1.5  # Half of the failure timeout.
MIN_REPLACEMENT_COUNT = 8
MAX_STALL_SECONDS = 30


def run_job_with_replacements(cluster, nodes, case, signal_number):
    """Replaces each of `nodes` in turn with one at a new address until the job ends, and returns how many."""
    job = cluster.client.create_job(case, WORKER_COUNT)
    cluster.client.submit_job(job)
    cluster.load.jobs.append(job)
    with ThreadPoolExecutor() as executor:
        outcome = executor.submit(cluster.wait_for_outcome, job)
        for replacement_count in itertools.count():
            if wait([outcome], timeout=REPLACEMENT_INTERVAL).done:
                assert outcome.result()["state"] == "succeeded"
                return replacement_count
            node = nodes.pop(0)
            cluster.client.addresses = [other.address for other in nodes]
            cluster.client.history.append_event("fault", name=signal_number.name)
            node.is_started = False
            node.worker.process.send_signal(signal_number)
            nodes += cluster.add_nodes(1)


@pytest.mark.parametrize(
    "signal_number", [signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM], ids=lambda value: value.name
)
def test_job_advances_and_finishes_while_workers_are_replaced(tmp_path, signal_number):
    with FaultCluster(tmp_path, failure_timeout=3) as cluster:
        cluster.client.history.append_event("bound", max_stall_seconds=MAX_STALL_SECONDS)
        nodes = cluster.add_nodes(WORKER_COUNT)
        for exponent in itertools.count():
            case = Case("synthetic", **create_synthetic_case(4_000_000 * 2**exponent, 300, uses_reference=False))
            if run_job_with_replacements(cluster, nodes, case, signal_number) >= MIN_REPLACEMENT_COUNT:
                break


def test_job_finishes_when_half_of_its_workers_vanish_silently(tmp_path, workload_directory):
    with FaultCluster(tmp_path, "proxy") as cluster:
        nodes = cluster.add_nodes(WORKER_COUNT)
        with suspend_job(cluster, load_cases(workload_directory)["synthetic_wide"], "level 0") as (job, _):
            cluster.client.addresses = [node.address for node in nodes[1::2]]
            for node in nodes[::2]:  # With the root.
                node.worker.process.send_signal(signal.SIGSTOP)
        assert cluster.wait_for_outcome(job)["state"] == "succeeded"


def test_every_client_reports_why_job_does_not_advance(tmp_path, stealable_jobs, stealable_directory):
    """No worker has all files, so each tile needs a partial sum even if tasks are stolen or a member is slow."""
    first_path, *other_paths = sorted(stealable_directory.glob("data/*"))
    for name, paths in {"unique": [first_path], "replicated": other_paths}.items():
        (tmp_path / name / "data").mkdir(parents=True)
        for path in paths:
            (tmp_path / name / "data" / path.name).hardlink_to(path)
    with FaultCluster(tmp_path, "proxy", failure_timeout=3) as cluster:

        def add_node(directory_name):
            return cluster.add_nodes(1, "--data-directory", tmp_path / directory_name)[0]

        root, _, last_node = map(add_node, ["replicated", "unique", "replicated"])
        case = cluster.client.pin_inventory(stealable_jobs["freezing"].case.replace_input(paths=["local://data"]))
        client = exactsplit.Client(root.address, credentials=cluster.credentials_path)
        readers = [
            lambda: root.worker.request_document(f"/v1/jobs/{job.job_id}")["progress"]["detail"],
            lambda: client.get_status(job.job_id).progress["detail"],
            lambda: cluster.read_output("status", job.job_id, "--cluster", root.address),
        ]
        with suspend_job(cluster, case, "level 0") as (job, _):
            for read_status in readers:
                for _ in range(3):
                    last_node.stop_process()
                    last_node = add_node("replicated")
                    wait_until(lambda node=last_node: "epoch=" in node.read_log())
                wait_until(lambda read=read_status: "epochs in a row have ended before a tile was finished" in read())
        cluster.wait_for_outcome(job)
