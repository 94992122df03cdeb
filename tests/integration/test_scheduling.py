"""Priorities decide which jobs have the workers' memory, and statuses show the queue."""

import contextlib
import json
import re

import pytest
from deployment import Deployment
from support.program import run_command, wait_until

WIDE_FEATURE_COUNT = 1000  # The bin edges of two such jobs do not fit in 256 MiB.


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = "256MiB"
        yield deployment


def create_wide_job(deployment, row_count):
    job = deployment.generate_job("--job-only", row_count=row_count, feature_count=WIDE_FEATURE_COUNT)
    return job | {"tree": job["tree"] | {"max_depth": 2}}


def wait_for_progress(worker, job_path, is_expected):
    return wait_until(lambda: is_expected(progress := worker.request_document(job_path)["progress"]) and progress)


@pytest.mark.parametrize("worker_count", [1, 3])
def test_high_priority_suspends_job_that_fills_the_memory_which_then_resumes(deployment, worker_count):
    job = create_wide_job(deployment, 300_000)
    with contextlib.ExitStack() as stack:
        workers = [
            stack.enter_context(deployment.start_checked_worker(256, "--log-level", "debug"))
            for _ in range(worker_count)
        ]
        worker = workers[-1]
        urgent_job = create_wide_job(deployment, 10**9)
        job_path = worker.submit_job(job, worker_count=worker_count)
        step_index = wait_for_progress(worker, job_path, lambda progress: progress["step_index"] >= 4)["step_index"]
        urgent_job_path = workers[0].submit_job(urgent_job, priority="high")
        worker.wait_for_worker_count(urgent_job_path, worker_count)
        wait_for_progress(worker, job_path, lambda progress: "it is suspended" in progress["detail"])
        assert worker.request_document(job_path)["state"] == "queued"
        record_count = len(worker.read_log_records())
        worker.request_document(urgent_job_path + "/cancel", {})
        policy = worker.wait_for_result(job_path)
        messages = [json.dumps(record) for record in worker.read_log_records()[record_count:]]
        text = "".join(message for message in messages if job_path.rpartition("/")[2] in message)
        # A member prepares the first step before it learns the decisions.
        resumed_indices = set(map(int, re.findall(r"step_index=(\d+) begins", text))) - {0}
        assert min(resumed_indices) >= step_index
    deployment.memory_limit, deployment.thread_count = "2GiB", 4
    assert deployment.start_worker("--pool", "other").run_job(job) == policy


def test_listing_shows_state_priority_position_and_time_left(deployment):
    worker = deployment.start_worker()
    job = create_wide_job(deployment, 10**7)
    running_path = worker.submit_job(job, priority="high")
    worker.wait_for_worker_count(running_path, 1)
    job_paths = []
    for priority in "low", "normal", "normal", "high":
        job_paths.append(worker.submit_job(job, priority=priority))
        wait_for_progress(worker, job_paths[-1], lambda progress: progress["queue_position"])
    for job_path, position in zip(job_paths, (4, 2, 3, 1), strict=True):
        wait_for_progress(
            worker,
            job_path,
            lambda progress, position=position: progress["queue_position"] == position and progress["seconds_left"],
        )
    rows = [line.split() for line in deployment.read_output("list", "--cluster", worker.address).splitlines()]
    assert [row[3:6] for row in reversed(rows[1:])] == [
        ["high", "running", "-"],
        ["low", "queued", "4"],
        ["normal", "queued", "2"],
        ["normal", "queued", "3"],
        ["high", "queued", "1"],
    ]
    assert all(row[6].isdigit() for row in rows[1:])
    text = deployment.read_output("status", job_paths[0].rpartition("/")[2], "--cluster", worker.address)
    assert re.search(r"queued, position 4, about \d+ \w+ left", text)


def test_priority_is_validated_and_stays_out_of_the_policy(deployment):
    worker = deployment.start_worker()
    job = deployment.generate_job()
    job_file = deployment.directory / "loans6000" / "job.json"
    policies = {
        deployment.read_output("run", job_file, "--cluster", worker.address, "--priority", priority)
        for priority in ("high", "normal", "low")
    }
    assert len(policies) == 1
    assert [status["priority"] for status in worker.request_document("/v1/jobs")["jobs"]] == ["low", "normal", "high"]
    response = worker.send_request("POST", "/v1/jobs", {"job": job, "priority": "urgent"})
    assert response.status == 400
    assert b"priority" in response.body
    process = run_command("run", job_file, "--priority", "urgent", env=deployment.environment, exit_code=2)
    assert 'invalid --priority "urgent": expected high, normal or low' in process.stderr
