"""File lists and shard lists are charged, and each worker of a pool holds a job to its own --memory-limit."""

import contextlib
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deployment import Deployment, parse_sufficient_limit, replace_input
from support.program import UNSHARE, wait_until
from worker_usage import read_peak_mib


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.thread_count = 2
        yield deployment


@pytest.fixture(scope="module")
def file_directories(tmp_path_factory):
    """Returns 60 directories of 1,000 files with two rows."""
    root = tmp_path_factory.mktemp("warehouse_of_consumer_lending_with_scored_loan_offers")
    directories = [root / f"month_{month}" for month in range(60)]
    for month, directory in enumerate(directories):
        directory.mkdir()
        for index in range(1000):
            name = f"part-{index:05d}-3f2b8c1e-5a47-4d09-9c6b-7e1d2a90b4f3-c000.csv"
            (directory / name).write_text(f"y,x\n0,{index}\n1,{month}.5\n")
    return directories


def create_file_job(directories):
    paths = list(map(str, directories))
    return {"input": {"paths": paths}, "label": {"column": "y"}, "features": ["x"], "tree": {"max_depth": 1}}


def submit_listed_job(deployment, worker, job):
    """Submits the job with the client's listing, and returns its path in the API."""
    (path := deployment.directory / "listed_job.json").write_text(json.dumps(job))
    return "/v1/jobs/" + deployment.read_output("submit", path, "--cluster", worker.address).strip()


def create_wide_job(deployment, row_count, feature_count=1000):
    """Returns a job whose bin edges take 64 KiB for each feature."""
    job = deployment.generate_job("--job-only", row_count=row_count, feature_count=feature_count)
    return job | {"tree": {"max_depth": 2}, "max_bins": 4096}


def start_checked_pool(stack, deployment, *limits_mib):
    return [stack.enter_context(deployment.start_checked_worker(limit_mib)) for limit_mib in limits_mib]


def get_row_count(worker, job_path):
    return json.loads(worker.wait_for_result(job_path))["row_count"]


def test_concurrent_file_lists_wait_for_memory(deployment, file_directories):
    with deployment.start_checked_worker(160) as worker:
        job_paths = [worker.submit_job(create_file_job(file_directories[index : index + 5])) for index in range(8)]
        assert {get_row_count(worker, job_path) for job_path in job_paths} == {10_000}


def test_files_of_earlier_inventories_do_not_accumulate(deployment, file_directories):
    with deployment.start_checked_worker(80) as worker:
        for directory in file_directories:
            worker.request_document("/v1/inventories", {"job": create_file_job([directory])})


def test_file_list_is_refused_while_it_is_listed_and_named_limit_suffices(deployment, file_directories):
    job = create_file_job(file_directories)
    with deployment.start_checked_worker(64) as worker:
        response = worker.send_request("POST", "/v1/jobs", {"job": job})
        assert response.status == 400
        error = response.document["error"]
        assert "--memory-limit" in worker.send_request("POST", "/v1/inventories", {"job": job}).document["error"]
    with deployment.start_checked_worker(parse_sufficient_limit(error)) as worker:
        assert get_row_count(worker, worker.submit_job(job)) == 120_000


def test_nested_partitions_fit_the_documented_file_limit(deployment):
    root = deployment.directory / "data"
    for index in range(4096):
        directory = root / f"customer={index}/year=2026/month=01/day=01"
        directory.mkdir(parents=True)
        (directory / "part.csv").write_text(f"y,x\n0,{index}\n1,{index}\n")
    with deployment.start_checked_worker(128) as worker:
        assert get_row_count(worker, worker.submit_job(create_file_job([root]))) == 8192


def test_cited_inventory_is_refused_before_it_is_decoded(deployment, file_directories):
    job = create_file_job(file_directories[:20])
    with deployment.start_checked_worker(1024) as worker:
        job = replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])
    with deployment.start_checked_worker(80) as worker:
        response = worker.send_request("POST", "/v1/jobs", {"job": job})
        assert response.status == 400
    with deployment.start_checked_worker(parse_sufficient_limit(response.document["error"])) as worker:
        assert get_row_count(worker, worker.submit_job(job)) == 40_000


def test_small_acceptor_passes_large_file_list_to_larger_worker(deployment, file_directories):
    with contextlib.ExitStack() as stack:
        small_worker, *_ = start_checked_pool(stack, deployment, 80, 80, 400)
        job_path = small_worker.submit_job(create_file_job(file_directories[:15]))
        assert get_row_count(small_worker, job_path) == 30_000


def start_worker_without_directory(deployment, directory, *options):
    script = 'mount -t tmpfs none "$1"; shift; exec "$@"'
    return deployment.start_worker(*options, launcher=[*UNSHARE, "--mount", "sh", "-ec", script, "sh", directory])


def test_job_waits_for_larger_holder_if_all_holders_of_file_list_are_too_small(deployment, file_directories):
    start_worker_without_directory(deployment, file_directories[0].parent)
    large_limit, deployment.memory_limit = deployment.memory_limit, "64MiB"
    holders = [deployment.start_worker() for _ in range(2)]
    job_path = holders[0].submit_job(create_file_job(file_directories[:8]))
    time.sleep(5)
    deployment.memory_limit = large_limit
    assert deployment.start_worker().wait_for_outcome(job_path)["state"] == "succeeded"


def test_job_of_small_holder_is_refused_if_no_larger_holder_starts(deployment, file_directories):
    options = ["--failure-timeout", "1s"]
    start_worker_without_directory(deployment, file_directories[0].parent, *options)
    deployment.memory_limit = "64MiB"
    holders = [deployment.start_worker(*options) for _ in range(2)]
    job = create_file_job(file_directories[:8])
    status = holders[0].wait_for_outcome(holders[0].submit_job(job))
    assert status["state"] == "refused", status
    assert "its files may need" in status["error"]
    deployment.memory_limit = f"{parse_sufficient_limit(status['error'])}MiB"
    deployment.start_worker(*options)
    assert get_row_count(holders[0], holders[0].submit_job(job)) == 16_000


def test_worker_without_path_tries_all_holders_of_large_file_list(deployment, file_directories):
    job = create_file_job(file_directories[:8])
    worker = start_worker_without_directory(deployment, file_directories[0].parent)
    deployment.memory_limit = "64MiB"
    for _ in range(5):
        deployment.start_worker()
    error = worker.wait_for_outcome(submit_listed_job(deployment, worker, job))["error"]
    deployment.memory_limit = f"{parse_sufficient_limit(error)}MiB"
    deployment.start_worker()
    for _ in range(5):  # The holders reply in any order.
        assert get_row_count(worker, submit_listed_job(deployment, worker, job)) == 16_000


@pytest.mark.parametrize("cited_object", ["inventory", "manifest"])
def test_small_acceptor_forwards_submission_to_largest_worker(deployment, file_directories, cited_object):
    with deployment.start_checked_worker(1024) as large_worker:
        if cited_object == "inventory":
            job = create_file_job(file_directories[:20])
            job = replace_input(job, inventory=large_worker.request_document("/v1/inventories", {"job": job})["digest"])
        else:
            job = create_wide_job(deployment, 20_000, feature_count=2000)
            job["manifest"] = large_worker.wait_for_outcome(large_worker.submit_job(job))["details"]["manifest"]
            del job["max_bins"]
        with contextlib.ExitStack() as stack:
            small_worker, _ = start_checked_pool(stack, deployment, 80, 96)
            submission = {"job": job, "request_id": "forwarded"}
            responses = [small_worker.send_request("POST", "/v1/jobs", submission) for _ in range(2)]
            assert [response.status for response in responses] == [201, 200]
            assert small_worker.wait_for_result("/v1/jobs/" + responses[0].document["id"]) == large_worker.run_job(job)


def create_job_with_manifest(deployment, worker, feature_count=2000):
    job = create_wide_job(deployment, 20_000, feature_count)
    job["manifest"] = worker.wait_for_outcome(worker.submit_job(job, kind="freeze"))["details"]["manifest"]
    del job["max_bins"]
    return job


def create_large_evaluation(deployment, worker):
    """Returns a submission with a policy of about 1 MB, which a worker of 80 MiB cannot parse."""
    job = deployment.generate_job(row_count=200_000)
    job = {key: job[key] for key in ["input", "label", "features", "categorical"] if key in job}
    policy = json.loads(worker.run_job(job | {"tree": {"max_depth": 18, "min_leaf_rows": 5}}))
    return {"kind": "evaluate", "job": job, "parameters": {"policy": policy}}


def test_repetition_does_not_load_cited_manifest(deployment):
    with deployment.start_checked_worker(1024) as large_worker:
        job = create_job_with_manifest(deployment, large_worker)
        status = large_worker.wait_for_outcome(large_worker.submit_job(job, request_id="nightly"))
    with deployment.start_checked_worker(80) as small_worker:
        submission = {"job": job, "request_id": "nightly"}
        assert small_worker.request_document("/v1/jobs", submission) == status | {"is_repeated": True}
        response = small_worker.send_request("POST", "/v1/jobs", submission | {"worker_count": 2})
        assert response.status == 400
        assert "use a new request id" in response.document["error"]


def test_submission_too_large_to_parse_is_forwarded_and_repeatable(deployment):
    large_worker = deployment.start_worker()
    submission = create_large_evaluation(deployment, large_worker) | {"request_id": 'a "quoted", {escaped} id\\'}
    with deployment.start_checked_worker(80) as small_worker:
        response = small_worker.send_request("POST", "/v1/jobs", submission)
        assert response.status == 201, response.body
        status = large_worker.wait_for_outcome("/v1/jobs/" + response.document["id"])
        assert status["state"] == "succeeded"
        large_worker.stop_process()
        wait_until(lambda: large_worker.address not in small_worker.list_worker_addresses())
        assert small_worker.request_document("/v1/jobs", submission) == status | {"is_repeated": True}
        response = small_worker.send_request("POST", "/v1/jobs", json.dumps(submission, sort_keys=True))
        assert response.status == 503
        assert status["id"] in response.document["error"]
        response = small_worker.send_request("POST", "/v1/jobs", submission | {"request_id": "new"})
        assert response.status == 400
        assert parse_sufficient_limit(response.document["error"]) > 80


@pytest.mark.parametrize("feature_count", [300, 2000], ids=["loaded", "forwarded"])
def test_submissions_do_not_hold_memory_while_waiting_for_manifest(deployment, feature_count):
    large_worker = deployment.start_worker()
    job = create_job_with_manifest(deployment, large_worker, feature_count)
    # The manifest lacks this feature, so no job starts and competes for memory.
    job["features"].append("absent")
    # The padding makes each parsed document reserve over half of what a request may.
    body = json.dumps({"job": job}) + " " * 600_000
    with deployment.start_checked_worker(80) as small_worker, ThreadPoolExecutor(4) as executor:
        for response in executor.map(lambda _: small_worker.send_request("POST", "/v1/jobs", body), range(4)):
            assert response.status == 400, response.body
            assert "absent" in response.document["error"]


def test_submission_does_not_hold_memory_while_waiting_for_inventory(deployment, file_directories):
    job = create_file_job(file_directories[:15])
    with deployment.start_checked_worker(1024) as worker:
        job = replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])
    with deployment.start_checked_worker(256) as worker:
        job_id = worker.request_document("/v1/jobs", json.dumps({"job": job}) + " " * 8_000_000)["id"]
        assert get_row_count(worker, "/v1/jobs/" + job_id) == 30_000


def test_submission_is_refused_only_if_no_larger_worker_has_a_lease(deployment, file_directories):
    job = create_file_job(file_directories[:20])
    large_worker = deployment.start_worker()
    job = replace_input(job, inventory=large_worker.request_document("/v1/inventories", {"job": job})["digest"])
    with contextlib.ExitStack() as stack:
        small_worker, *_ = start_checked_pool(stack, deployment, 80, 96, 96)
        large_worker.process.send_signal(signal.SIGSTOP)
        response = small_worker.send_request("POST", "/v1/jobs", {"job": job})
        assert response.status == 503 or large_worker.address not in small_worker.list_worker_addresses()
        large_worker.process.send_signal(signal.SIGCONT)
        large_worker.stop_process()
        wait_until(lambda: large_worker.address not in small_worker.list_worker_addresses())
        response = small_worker.send_request("POST", "/v1/jobs", {"job": job})
        assert response.status == 400
        assert parse_sufficient_limit(response.document["error"]) > 96


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["sigkill", "sigterm"])
def test_job_waits_for_restart_of_only_large_worker(deployment, signal_number):
    job = create_wide_job(deployment, 30_000)
    deployment.memory_limit = "64MiB"
    small_worker = deployment.start_worker()
    deployment.memory_limit = "256MiB"
    large_worker = deployment.start_worker()
    job_path = large_worker.submit_job(job)
    wait_until(lambda: large_worker.request_document(job_path).get("progress", {}).get("epoch", 1) >= 1)
    large_worker.process.send_signal(signal_number)
    large_worker.process.wait()

    def is_memory_shortage_reported():
        status = small_worker.request_document(job_path)
        return "progress" not in status or "waiting for a worker with more memory" in status["progress"]["detail"]

    wait_until(is_memory_shortage_reported)
    deployment.start_worker()
    assert get_row_count(small_worker, job_path) == 30_000


def test_shard_lists_are_refused_before_they_are_allocated(deployment):
    job = deployment.generate_job("--job-only", row_count=10**13, feature_count=3)
    with contextlib.ExitStack() as stack:
        worker, *_ = start_checked_pool(stack, deployment, 256, 256, 256)
        status = worker.wait_for_outcome(worker.submit_job(job))
    assert status["state"] == "refused"
    assert parse_sufficient_limit(status["error"]) > 256


@pytest.mark.parametrize("worker_count", [1, 2, 4])
def test_small_workers_leave_job_to_larger_one(deployment, worker_count):
    job = create_wide_job(deployment, 10_000)
    with contextlib.ExitStack() as stack:
        small_worker, *_, large_worker = start_checked_pool(stack, deployment, 96, 96, 96, 400)
        result = small_worker.wait_for_result(small_worker.submit_job(job, worker_count=worker_count))
        assert result == large_worker.run_job(job)


def test_job_is_refused_if_every_worker_is_too_small(deployment):
    job = create_wide_job(deployment, 10_000)
    with contextlib.ExitStack() as stack:
        worker, *_ = start_checked_pool(stack, deployment, 80, 96, 96, 112)
        status = worker.wait_for_outcome(worker.submit_job(job, worker_count=1))
    assert status["state"] == "refused"
    assert parse_sufficient_limit(status["error"]) > 112


def test_small_worker_that_starts_during_job_stays_within_its_limit(deployment):
    job = create_wide_job(deployment, 3_000_000, feature_count=2000)
    with deployment.start_checked_worker(1024) as large_worker:
        job_path = large_worker.submit_job(job, worker_count=2)
        wait_until(lambda: large_worker.request_document(job_path).get("progress", {}).get("step_index", 1) > 0)
        with deployment.start_checked_worker(128):
            assert get_row_count(large_worker, job_path) == 3_000_000


def test_mixed_load_stays_within_limits(deployment, file_directories):
    row_count = 60_000
    columns = {f"c{column}": [f"{row + column:034}" for row in range(row_count)] for column in range(3)}
    path = deployment.directory / "categories.parquet"
    pq.write_table(pa.table(columns | {"y": np.arange(row_count) % 2}), path)
    category_job = create_file_job([path]) | {"features": list(columns), "categorical": list(columns)}
    wide_job = create_wide_job(deployment, 10_000)
    jobs = []
    for index in range(4):
        jobs += [create_file_job(file_directories[index * 8 : index * 8 + 8]), category_job, wide_job]
    with contextlib.ExitStack() as stack:
        workers = start_checked_pool(stack, deployment, 256, 128)
        job_paths = [workers[index % 2].submit_job(job) for index, job in enumerate(jobs)]
        assert [get_row_count(workers[0], job_path) for job_path in job_paths] == [16_000, row_count, 10_000] * 4


def test_mixed_load_beside_long_job_stays_within_limit(deployment, file_directories):
    """The long job keeps the cache full, while the others allocate and free small pieces of the heap."""
    row_count = 30_000
    columns = {f"c{column}": [f"{row + column:0200}" for row in range(row_count)] for column in range(2)}
    path = deployment.directory / "categories.parquet"
    table = pa.table(columns | {"y": np.arange(row_count) % 2})
    pq.write_table(table, path, use_dictionary=False, data_page_size=2**30, max_rows_per_page=row_count)
    category_job = create_file_job([path]) | {"features": list(columns), "categorical": list(columns)}
    jobs = [create_file_job(file_directories[:3]), category_job, create_wide_job(deployment, 5000, 200)]
    with deployment.start_checked_worker(256) as worker:
        long_job_path = worker.submit_job(deployment.generate_job("--job-only", row_count=10**10))
        wait_until(lambda: read_peak_mib(worker) > 160)
        job_paths = [worker.submit_job(job) for job in jobs]
        assert [get_row_count(worker, job_path) for job_path in job_paths] == [6000, row_count, 5000]
        worker.request_document(long_job_path + "/cancel", b"")


def test_file_job_is_queued_while_other_jobs_hold_the_memory(deployment, file_directories):
    job = create_file_job(file_directories[:3])
    with deployment.start_checked_worker(128) as worker:
        long_job_path = worker.submit_job(create_wide_job(deployment, 10**10))
        wait_until(lambda: worker.request_document(long_job_path)["progress"]["tile_count"] > 0)
        # An inventory request can use only the cache, so this shows that the list does not fit there.
        assert worker.send_request("POST", "/v1/inventories", {"job": job}).status == 503
        job_path = worker.submit_job(job)
        worker.request_document(long_job_path + "/cancel", b"")
        assert get_row_count(worker, job_path) == 6000


@pytest.mark.parametrize(("row_count", "worker_count"), [(6_700_000, 1), (4_000_000_000, 600)])
def test_full_job_is_admitted_at_its_documented_limit(deployment, row_count, worker_count):
    job = deployment.generate_job("--job-only", "--treatments", 8, row_count=row_count, feature_count=2000)
    with deployment.start_checked_worker(330) as worker:
        job_path = worker.submit_job(job, worker_count=worker_count)

        def get_started_status():
            status = worker.request_document(job_path)
            return ("error" in status or status["progress"]["tile_count"] > 0) and status

        assert wait_until(get_started_status)["state"] == "running"
        worker.request_document(job_path + "/cancel", b"")
