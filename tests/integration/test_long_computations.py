"""The solver of `constraints` and exact scoring run on the job's threads, and end with the job."""

import os

import numpy as np
from deployment import Deployment
from support.open_bugs import check_promise, mark_open_bug
from support.program import wait_until
from test_input_memory import create_parquet_job
from worker_usage import has_job_ended, read_cpu_seconds, wait_within_cpu_time


def test_worker_stays_healthy_while_it_solves_constraints(tmp_path):
    row_count, random = 2_000_000, np.random.default_rng(1)
    columns = {f"x{index}": random.standard_normal(row_count, "float32") for index in range(5)}
    columns["offer"] = random.integers(0, 8, row_count, "int8")
    rates = {"y": 0.3 + 0.1 * np.tanh(columns["x1"]) * (columns["offer"] % 2), "defaulted": 0.05}
    columns |= {name: (random.random(row_count) < rate).astype("int8") for name, rate in rates.items()}
    limits = [{"treatments": [str(offer)], "max_share": "0.03"} for offer in range(1, 8)]
    limits.append({"column": "defaulted", "max_rate": "0.047"})
    members = {
        "treatment": {"column": "offer", "values": list(range(8)), "check_balance": False},
        "features": ["x0", "x1", "x2", "x3"],
        "max_bins": 1024,
        "tree": {"max_depth": 9, "min_leaf_rows": 400, "criterion": "euclidean"},
        "constraints": {"min_z_score": 0, "score": "x4", "select": "above", "limits": limits},
    }
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = "2GiB"  # The job reserves far more than it uses.
        # On one CPU, the concurrent solves outlast the lease.
        launcher = ["taskset", "--cpu-list", str(max(os.sched_getaffinity(0)))]
        worker = deployment.start_worker("--failure-timeout", "0.25s", launcher=launcher)
        job, job_paths = create_parquet_job(deployment, columns, members), []
        for index in range(3):
            limits[-1]["max_rate"] = f"0.047{index}"
            job_paths.append(worker.submit_job(job))

        def check_health():
            assert worker.send_request("GET", "/healthz").status == 200
            return all(has_job_ended(worker, job_path) for job_path in job_paths)

        wait_until(check_health)
        for job_path in job_paths:
            worker.wait_for_result(job_path)


def create_amount_job(deployment, mean_amount):
    """From a `mean_amount` of about 10^7, the floating-point bounds exclude no candidate."""
    row_count, random = 500_000, np.random.default_rng(1)
    columns = {"x": random.normal(size=row_count), "amount": mean_amount + random.normal(size=row_count).round(2)}
    columns["offer"] = random.integers(0, 64, row_count)
    members = {"outcome": {"column": "amount", "resolution": "0.01"}, "features": ["x"], "max_bins": 65535}
    members["treatment"] = {"column": "offer", "values": list(range(64))}
    deployment.memory_limit = "2GiB"  # The job reserves far more than it uses.
    job = create_parquet_job(deployment, columns, members)
    del job["label"]
    return job


@mark_open_bug("every candidate is scored exactly")
def test_offset_of_amounts_does_not_multiply_the_cpu_time(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = create_amount_job(deployment, 0) | {"tree": {"max_depth": 1}}
        worker = deployment.start_worker()
        worker.run_job(job)
        max_cpu_seconds = 3 * read_cpu_seconds(worker)
        job_path = worker.submit_job(create_amount_job(deployment, 10**7) | {"tree": job["tree"]})
        has_ended = wait_within_cpu_time(worker, lambda: has_job_ended(worker, job_path), max_cpu_seconds)
        check_promise(has_ended, f"the job exceeds max_cpu_seconds={max_cpu_seconds}")


def test_cancelled_scoring_releases_its_thread(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = create_amount_job(deployment, 10**7)
        worker = deployment.start_worker()
        job_path = worker.submit_job(job)
        wait_within_cpu_time(worker, lambda: has_job_ended(worker, job_path), 4)
        assert worker.request_document(job_path + "/cancel", {})["state"] in ("cancelled", "succeeded")
        job_path = worker.submit_job(deployment.generate_job())
        has_small_job_ended = wait_within_cpu_time(worker, lambda: has_job_ended(worker, job_path), 4)
        assert has_small_job_ended
