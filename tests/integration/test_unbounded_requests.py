"""Limits on the length and the number of paths, on the width of generated inputs, and on one user's jobs."""

import contextlib
import http.client
import json
import select

import pytest
from deployment import Deployment, replace_input
from users import create_user
from worker_usage import assert_job_fits, read_cpu_seconds, read_peak_mib, wait_within_cpu_time

MAX_UNFINISHED_JOB_COUNT = 256


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


def create_job(*paths):
    return {"input": {"paths": list(paths)}, "label": {"column": "accepted"}, "features": ["f0000"], "tree": {}}


def test_path_with_many_parent_components_is_rejected_within_memory_limit(deployment, tmp_path):
    deployment.memory_limit = "96MiB"
    user = create_user(deployment, deployment.start_worker(), "alice", "analyst", [tmp_path / "data"])
    job = create_job(f"{tmp_path}/other" + "/.." * 12_000)  # Memory grows with the square of this count.
    assert user.send_request("POST", "/v1/jobs", {"job": job}).status in (400, 403)
    assert read_peak_mib(user) <= 96


def test_path_with_many_components_is_rejected_promptly(deployment, tmp_path):
    """After 60 s, the computation counts as a blocked system call, and all jobs on the directory get 503."""
    (directory := tmp_path / "data").mkdir()
    user = create_user(deployment, deployment.start_worker(), "alice", "analyst", [directory])
    job = create_job(f"{directory}/" + "a/" * 500_000)
    with contextlib.closing(http.client.HTTPConnection(user.address)) as connection:
        connection.request("POST", "/v1/jobs", json.dumps({"job": job}), user.authorization)
        has_response = wait_within_cpu_time(user, lambda: select.select([connection.sock], [], [], 0)[0], 3)
        assert has_response
        assert connection.getresponse().status < 500


def test_many_paths_with_parent_components_take_linear_time(deployment, tmp_path):
    user = create_user(deployment, deployment.start_worker(), "alice", "analyst", [tmp_path])
    paths = [f"{tmp_path}/{'a/' * 1500}{'../' * 1500}{index}" for index in range(100)]
    start_seconds = read_cpu_seconds(user)
    assert user.send_request("POST", "/v1/jobs", {"job": create_job(*paths, "/outside")}).status == 403
    assert read_cpu_seconds(user) - start_seconds < 2


@pytest.mark.parametrize("route", ["/v1/jobs", "/v1/inventories"])
def test_length_and_number_of_paths_are_limited(deployment, route):
    worker = deployment.start_worker()
    for paths, expected_error in [
        (["/" * 8193], "paths[0]: expected at most 8192 bytes, found 8193"),
        ([f"/{index:x}" for index in range(500_001)], "paths: expected at most 500000 paths, found 500001"),
    ]:
        response = worker.send_request("POST", route, {"job": create_job(*paths)})
        assert response.status == 400
        assert expected_error in response.document["error"]


def test_columns_of_synthetic_paths_are_charged(deployment):
    paths = [f"synthetic://loans?rows=100&features=10000&seed={seed}" for seed in range(300)]
    assert_job_fits(deployment, 96, create_job(*paths))


def test_jobs_of_one_user_leave_capacity_for_another_user(deployment):
    worker = deployment.start_worker()
    alice, bob = (create_user(deployment, worker, name, "analyst", ["synthetic://"]) for name in ("alice", "bob"))
    job = create_job("synthetic://loans?rows=1000&features=1")
    for seed in range(MAX_UNFINISHED_JOB_COUNT):
        long_job = replace_input(job, paths=[f"synthetic://loans?rows=20000000000&features=1&seed={seed}"])
        if alice.send_request("POST", "/v1/jobs", {"job": long_job, "priority": "low"}).status != 201:
            break
    assert alice.list_job_ids()
    response = bob.send_request("POST", "/v1/jobs", {"job": job})
    assert response.status == 201, response.body
