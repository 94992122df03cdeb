"""A job of any kind that is suspended for a higher priority resumes with the same result, also after faults."""

import json
import re

import pytest
from deployment import Deployment, replace_input
from faults import remove_store
from store_backup import kill_worker
from support.program import wait_until
from test_apply_faults import read_output_files
from test_scheduling import create_wide_job, wait_for_progress

WORKER_COUNT = 3
PREEMPTION_DETAIL = "it is suspended"


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = "256MiB"
        yield deployment


def start_worker(deployment, launcher=()):
    options = ("--failure-timeout", "1s", "--log-level", "debug", "--cache-directory", deployment.directory / "cache")
    return deployment.start_worker(*options, launcher=launcher)


def start_reference_worker(deployment):
    deployment.memory_limit, deployment.thread_count = "2GiB", 2
    worker = deployment.start_worker("--pool", "other", "--disk-limit", "0")
    deployment.memory_limit, deployment.thread_count = "256MiB", 1
    return worker


def wait_for_suspension(worker, job_path):
    wait_for_progress(worker, job_path, lambda progress: PREEMPTION_DETAIL in progress["detail"])


@pytest.fixture(scope="module")
def wide_case(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("reference")) as deployment:
        job = create_wide_job(deployment, 300_000)
        return job, start_reference_worker(deployment).run_job(job)


def replace_worker(deployment, workers, index):
    kill_worker(workers[index])
    workers[index] = start_worker(deployment)


def replace_all_workers(deployment, workers):
    for worker in workers:
        kill_worker(worker)
    workers[:] = [start_worker(deployment) for _ in workers]


def interrupt_store(deployment, workers, job_path):
    with remove_store(deployment):
        for worker in workers:
            wait_until(lambda worker=worker: "cannot renew the lease" in worker.log_path.read_text())
            assert worker.send_request("GET", job_path + "/result").status == 503


FAULTS = {
    "acceptor_killed": lambda deployment, workers, _: kill_worker(workers.pop(0)),
    "member_replaced": lambda deployment, workers, _: replace_worker(deployment, workers, -1),
    "all_replaced": lambda deployment, workers, _: replace_all_workers(deployment, workers),
    "store_down": interrupt_store,
    "none_in_grid": lambda *_: None,
    "member_killed_in_grid": lambda deployment, workers, _: kill_worker(workers.pop()),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_search_resumes_after_fault_during_suspension(deployment, wide_case, fault):
    job, expected_policy = wide_case
    workers = [start_worker(deployment) for _ in range(WORKER_COUNT)]
    urgent_job = create_wide_job(deployment, 10**9)
    parameters = {"row_group_width": WORKER_COUNT if fault.endswith("in_grid") else 1}
    job_path = workers[0].submit_job(job, worker_count=WORKER_COUNT, parameters=parameters)
    wait_for_progress(workers[0], job_path, lambda progress: progress["step_index"] >= 4)
    urgent_job_path = workers[1].submit_job(urgent_job, priority="high")
    workers[1].wait_for_worker_count(urgent_job_path, WORKER_COUNT)
    wait_for_suspension(workers[0], job_path)
    FAULTS[fault](deployment, workers, job_path)
    workers[0].wait_for_worker_count(urgent_job_path, len(workers))
    wait_for_suspension(workers[0], job_path)
    workers[0].request_document(urgent_job_path + "/cancel", {})
    assert workers[0].wait_for_result(job_path) == expected_policy
    widths = re.findall(r"phase=level 1, .*row_group_width=(\d+)", workers[0].log_path.read_text())
    assert (int(widths[-1]) > 1) == fault.endswith("in_grid")


def test_both_jobs_continue_after_store_outage_during_preemption(deployment, wide_case):
    """The outage begins at the urgent job's submission, so it usually delays both jobs' plans."""
    job, expected_policy = wide_case
    workers = [start_worker(deployment) for _ in range(WORKER_COUNT)]
    urgent_job = create_wide_job(deployment, 10**9)
    job_path = workers[0].submit_job(job, worker_count=WORKER_COUNT)
    workers[0].wait_for_worker_count(job_path, WORKER_COUNT)
    urgent_job_path = workers[1].submit_job(urgent_job, priority="high")
    interrupt_store(deployment, workers, job_path)
    workers[1].wait_for_worker_count(urgent_job_path, WORKER_COUNT)
    workers[0].request_document(urgent_job_path + "/cancel", {})
    assert workers[0].wait_for_result(job_path) == expected_policy


@pytest.mark.parametrize("is_worker_replaced", [False, True])
@pytest.mark.parametrize("kind", ["apply", "prepare"])
def test_job_that_writes_resumes_after_suspension(tmp_path, deployment, file_faults, kind, is_worker_replaced):
    reference_worker = start_reference_worker(deployment)
    job = deployment.generate_job("--files", 4, row_count=1_200_000)
    job = replace_input(job, inventory=reference_worker.request_document("/v1/inventories", {"job": job})["digest"])
    policy = reference_worker.run_job(job)
    # It has less than 16 times the cells, so neither job is small, and the values that it freezes fill the cache.
    urgent_job = deployment.generate_job("--files", 2, row_count=1_000_000, feature_count=22)
    urgent_job["tree"]["max_depth"] = 1
    workers = [start_worker(deployment, file_faults.launcher) for _ in range(2)]

    def submit_job(worker, output_name):
        if kind == "prepare":
            return worker.submit_job(job, kind=kind, worker_count=2)
        parameters = {"policy": json.loads(policy), "keys": ["risk_score"], "output": str(tmp_path / output_name)}
        apply_job = {key: job[key] for key in ("input", "label")}
        return worker.submit_job(apply_job, kind=kind, parameters=parameters, worker_count=2)

    with file_faults.enable_fault("blocked_read", str(max(tmp_path.glob("loans1200000/data/*.parquet")))):
        job_path = submit_job(workers[0], "output")
        file_faults.wait_for_injection("blocked_read")
        urgent_job_path = workers[0].submit_job(urgent_job, priority="high", worker_count=2)
        wait_until(lambda: any("needs its memory" in worker.log_path.read_text() for worker in workers))
        if is_worker_replaced:
            replace_worker(deployment, workers, 0)
    workers[0].wait_for_result(urgent_job_path)
    result = json.loads(workers[0].wait_for_result(job_path))
    if kind == "apply":
        assert result == json.loads(reference_worker.wait_for_result(submit_job(reference_worker, "expected")))
        assert read_output_files(tmp_path / "output") == read_output_files(tmp_path / "expected")
    else:
        assert (result["row_count"], result["unstored_bytes"]) == (1_200_000, 0)
        cited_job = {key: value for key, value in job.items() if key != "max_bins"} | {"manifest": result["manifest"]}
        search_path = workers[0].submit_job(cited_job, worker_count=2)
        assert workers[0].wait_for_result(search_path) == policy
        assert workers[0].request_document(search_path + "/report")["block_bytes_read"] > 0
