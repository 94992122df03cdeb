"""A step with few large tiles ends although suspensions or replacements of workers interrupt each of them."""

import itertools

import pytest
from deployment import Deployment
from store_backup import kill_worker
from support.program import wait_until
from worker_usage import read_cpu_seconds, wait_within_cpu_time

MAX_CPU_FACTOR = 4  # Relative to the same step without interruptions.


def create_job(row_count, feature_count, seed, **members):
    return {
        "input": {"paths": [f"synthetic://loans?rows={row_count}&features={feature_count}&treatments=2&seed={seed}"]},
        "label": {"column": "accepted"},
        "treatment": {"column": "offer", "values": ["control", "offer_1"]},
        "features": [f"f{index:04}" for index in range(feature_count)],
        "max_bins": 16,
        "tree": {"criterion": "euclidean", "max_depth": 1},
    } | members


def has_finished_tile(worker, job_path):
    status = worker.request_document(job_path)
    progress = status.get("progress", {})
    return status["state"] == "succeeded" or progress.get("step_index") or progress.get("finished_tile_count")


def read_outcome(worker, job_path):
    """Waits for the policy, and returns it with the data fingerprint."""
    return worker.wait_for_result(job_path), worker.request_document(job_path)["details"]["data_fingerprint"]


def test_job_advances_between_short_jobs_of_high_priority(tmp_path):
    row_count = 150_000_000
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = "128MiB"
        worker = deployment.start_worker()
        job_path = worker.submit_job(create_job(row_count, 4, seed=0))
        wait_until(lambda: has_finished_tile(worker, job_path))
        step_cpu_seconds = read_cpu_seconds(worker)
        worker.request_document(job_path + "/cancel", {})
        job_path = worker.submit_job(create_job(row_count, 4, seed=1))
        for index in range(2 * MAX_CPU_FACTOR):
            if wait_within_cpu_time(worker, lambda: has_finished_tile(worker, job_path), step_cpu_seconds / 2):
                return
            worker.run_job(create_job(1_000_000, 8, seed=2 + index), priority="high")
        assert has_finished_tile(worker, job_path), worker.request_document(job_path)


@pytest.mark.parametrize(
    ("phase", "row_count", "feature_count", "members"),
    [("level 0", 40_000_000, 12, {}), ("fingerprint", 5_000_000, 200, {"fingerprint_version": 1})],
    ids=["few_features", "fingerprint_version_1"],
)
def test_phase_ends_while_workers_are_replaced(tmp_path, phase, row_count, feature_count, members):
    replacement_count = 8  # In the CPU time that the phase takes without replacements.
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = "512MiB"
        workers = [deployment.start_worker() for _ in range(2)]

        def get_phase():
            return workers[-1].request_document(job_path).get("progress", {"phase": "ended"}).get("phase")

        def has_phase_ended():
            """A new epoch can repeat an earlier step."""
            progress = workers[-1].request_document(job_path).get("progress")
            return progress is None or (progress["phase"] != phase and progress["step_index"] > step_index)

        job_path = workers[-1].submit_job(create_job(row_count, feature_count, 0, **members), worker_count=2)
        wait_until(lambda: get_phase() == phase)
        step_index = workers[-1].request_document(job_path)["progress"]["step_index"]
        initial_cpu_seconds = read_cpu_seconds(workers[-1])
        wait_until(has_phase_ended)
        interval = (read_cpu_seconds(workers[-1]) - initial_cpu_seconds) / replacement_count
        workers[-1].request_document(job_path + "/cancel", {})
        job = create_job(row_count, feature_count, 1, **members)
        job_path = workers[-1].submit_job(job, worker_count=2)
        wait_until(lambda: get_phase() == phase)
        for index in itertools.count():
            if wait_within_cpu_time(workers[0], has_phase_ended, interval):
                break
            assert index < MAX_CPU_FACTOR * replacement_count, workers[-1].request_document(job_path)
            workers.append(deployment.start_worker())
            kill_worker(workers.pop(0))
        outcome = read_outcome(workers[-1], job_path)
        assert outcome == read_outcome(workers[-1], workers[-1].submit_job(job, worker_count=2))
