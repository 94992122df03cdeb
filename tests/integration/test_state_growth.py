"""Pessimistic memory estimates neither delay short work until a long job ends, nor refuse work that fits."""

import contextlib
import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deployment import FINAL_STATES, Deployment, replace_input
from support.program import wait_until


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.thread_count = 2
        yield deployment


def create_categorical_job(deployment, columns):
    table = pa.table(columns)
    path = deployment.directory / "rows.parquet"
    pq.write_table(table.append_column("y", pa.array(np.arange(len(table)) % 2)), path)
    return create_file_job(path, list(columns)) | {"categorical": list(columns)}


def create_file_job(path, features):
    return {"input": {"paths": [str(path)]}, "label": {"column": "y"}, "features": features, "tree": {"max_depth": 2}}


def create_long_job(deployment, feature_count, max_depth):
    job = deployment.generate_job("--job-only", "--treatments", 8, row_count=10**10, feature_count=feature_count)
    job["tree"]["max_depth"] = max_depth
    return job


def start_long_job(deployment, worker, feature_count, max_depth, worker_count=1):
    job_path = worker.submit_job(create_long_job(deployment, feature_count, max_depth))
    worker.wait_for_worker_count(job_path, worker_count)
    return job_path


def check_job_passes_long_job(deployment, limit_mib, job, feature_count, max_depth):
    with deployment.start_checked_worker(limit_mib) as worker:
        long_job_path = start_long_job(deployment, worker, feature_count, max_depth)
        worker.run_job(job)
        assert worker.request_document(long_job_path)["state"] == "running"
        worker.request_document(long_job_path + "/cancel", b"")


@pytest.mark.parametrize(
    ("limit_mib", "categorical_count", "feature_count", "max_depth"),
    [
        (1024, 40, 200, 3),
        (1024, 5, 20, 20),
        (256, 10, 20, 3),
        (2048, 100, 2000, 10),
        (256, 200, 200, 10),
    ],
)
def test_small_categorical_job_passes_long_job(deployment, limit_mib, categorical_count, feature_count, max_depth):
    job = create_categorical_job(
        deployment, {f"c{index}": np.arange(100_000) % 4 for index in range(categorical_count)}
    )
    check_job_passes_long_job(deployment, limit_mib, job, feature_count, max_depth)


def test_small_categorical_job_passes_wide_long_job(deployment):
    job = create_categorical_job(deployment, {f"c{index}": np.arange(100_000) % 4 for index in range(40)})
    with deployment.start_checked_worker(1024) as worker:
        long_job_path = start_long_job(deployment, worker, 2000, 10)
        state = worker.request_document(worker.submit_job(job) + "?wait_ms=5000")["state"]
        assert worker.request_document(long_job_path)["state"] == "running"
        worker.request_document(long_job_path + "/cancel", b"")
    assert state == "succeeded"


def create_wide_categorical_job(deployment, large_column_count):
    """Returns a job with 40 categorical columns, of which `large_column_count` have 60,000 values of 40 bytes."""
    large_column = pa.array([f"{index % 60_000:040}" for index in range(100_000)])
    small_column = np.arange(100_000) % 4
    columns = {f"c{index}": large_column if index < large_column_count else small_column for index in range(40)}
    return create_categorical_job(deployment, columns)


def run_job_alone(deployment, job):
    (deployment.directory / "control").mkdir()
    with Deployment(deployment.directory / "control") as control_deployment:
        return control_deployment.start_worker().run_job(job)


@pytest.mark.parametrize("worker_count", [1, 3])
def test_job_that_outgrows_its_admission_passes_long_job(deployment, worker_count):
    job = create_wide_categorical_job(deployment, 2)
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(deployment.start_checked_worker(512)) for _ in range(worker_count)]
        worker = workers[-1]
        long_job_path = start_long_job(deployment, worker, 2000, 10, worker_count)
        job_path = worker.submit_job(job, worker_count=worker_count)
        policy = worker.wait_for_result(job_path)
        assert worker.request_document(long_job_path)["state"] == "running"
        assert "suspending the job" not in worker.log_path.read_text()
        worker.request_document(long_job_path + "/cancel", b"")
    assert run_job_alone(deployment, job) == policy


@pytest.mark.parametrize("worker_count", [1, 3])
def test_job_whose_state_is_denied_is_admitted_again_with_the_same_result(deployment, worker_count):
    job = create_wide_categorical_job(deployment, 14)
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(deployment.start_checked_worker(512)) for _ in range(worker_count)]
        worker = workers[-1]
        long_job_path = start_long_job(deployment, worker, 3000, 10, worker_count)
        job_path = worker.submit_job(job, worker_count=worker_count)
        wait_until(lambda: "state needs more memory" in worker.request_document(job_path)["progress"]["detail"])
        worker.request_document(long_job_path + "/cancel", b"")
        policy = worker.wait_for_result(job_path)
        assert worker.request_document(job_path + "/report")["epochs"] > 1
    assert run_job_alone(deployment, job) == policy


def test_jobs_whose_categories_do_not_fit_beside_long_job_wait_within_limit(deployment):
    job = create_wide_categorical_job(deployment, 14)
    with deployment.start_checked_worker(512) as worker:
        long_job_path = start_long_job(deployment, worker, 3000, 10)
        job_paths = [worker.submit_job(job | {"tree": {"max_depth": depth}}) for depth in (1, 2, 3)]
        plan_directories = [deployment.store / job_path.removeprefix("/v1/") / "plans" for job_path in job_paths]
        # A job with 4 plans has outgrown two admissions.
        wait_until(lambda: any(len(list(directory.glob("*"))) >= 4 for directory in plan_directories))
        wait_until(lambda: all(worker.request_document(job_path)["state"] == "queued" for job_path in job_paths))
        worker.request_document(long_job_path + "/cancel", b"")
        for job_path in job_paths:
            worker.wait_for_result(job_path)


@pytest.mark.parametrize("worker_count", [1, 3])
def test_small_jobs_pass_job_that_waits_for_long_job(deployment, worker_count):
    job = deployment.generate_job("--job-only", row_count=500_000, feature_count=20)  # Over an eighth of the cache.
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(deployment.start_checked_worker(256)) for _ in range(worker_count)]
        worker = workers[-1]
        long_job_path = start_long_job(deployment, worker, 1000, 20, worker_count)
        queued_job_path = worker.submit_job(create_long_job(deployment, 1000, 20))
        assert worker.request_document(queued_job_path + "?wait_ms=2000")["state"] == "queued"
        job_paths = [worker.submit_job(job) for _ in range(3)]
        assert len({worker.wait_for_result(job_path) for job_path in job_paths}) == 1
        assert worker.request_document(queued_job_path)["state"] == "queued"
        worker.request_document(long_job_path + "/cancel", b"")
        worker.wait_for_worker_count(queued_job_path, worker_count)
        worker.request_document(queued_job_path + "/cancel", b"")


@pytest.mark.parametrize("file_count", [3000, 8000])
def test_small_job_on_many_files_passes_deep_job(deployment, file_count):
    input_directory = deployment.directory / "input"
    input_directory.mkdir()
    for index in range(file_count):
        (input_directory / f"part-{index}.csv").write_text(f"y,x\n0,{index}\n1,0.5\n")
    check_job_passes_long_job(deployment, 256, create_file_job(input_directory, ["x"]), 20, 20)


def test_short_categories_that_fit_are_not_refused(deployment):
    random = np.random.default_rng(0)
    columns = {f"c{index}": random.integers(10_000, 50_000, 100_000) for index in range(8)}
    with deployment.start_checked_worker(128) as worker:
        assert json.loads(worker.run_job(create_categorical_job(deployment, columns)))["row_count"] == 100_000


def freeze_categories(deployment, categories):
    with deployment.start_checked_worker(256) as worker:
        return json.loads(worker.run_job(create_categorical_job(deployment, {"c": categories})))["manifest"]


def test_categorical_manifest_is_served_beside_deep_job(deployment):
    digest = freeze_categories(deployment, [f"{index:024}" for index in range(60_000)])
    with deployment.start_checked_worker(256) as worker:
        job_path = start_long_job(deployment, worker, 20, 20)
        for suffix in ["", "/encoded", "/export"]:
            assert worker.send_request("GET", f"/v1/manifests/{digest}{suffix}").status == 200
        worker.request_document(job_path + "/cancel", b"")


def test_smallest_worker_serves_categorical_manifest(deployment):
    digest = freeze_categories(deployment, np.arange(10_000, 47_000))
    with deployment.start_checked_worker(64) as worker:
        for suffix in ["", "/encoded"]:
            assert worker.send_request("GET", f"/v1/manifests/{digest}{suffix}").status == 200


def test_concurrent_jobs_with_long_categories_stay_within_limit(deployment):
    column = pa.array([f"{index:0300}" for index in range(20_000)])
    job = create_categorical_job(deployment, {f"c{index}": column for index in range(3)})
    with deployment.start_checked_worker(256) as worker:
        job_paths = [worker.submit_job(job) for _ in range(6)]
        assert len({worker.wait_for_result(job_path) for job_path in job_paths}) == 1


@pytest.mark.parametrize("small_job_count", [1, 4])
def test_small_jobs_stay_within_limit_beside_long_job_with_large_state(deployment, small_job_count):
    column = pa.array([f"{index:0300}" for index in range(60_000)])
    job = create_categorical_job(deployment, {f"c{index}": column for index in range(3)})
    job["types"] = dict.fromkeys(job["categorical"], "text")
    constant_column = pa.DictionaryArray.from_arrays(np.zeros(2**22, np.int8), ["0"])
    table = pa.table(dict.fromkeys([*job["features"], "y"], constant_column))
    pq.write_table(pa.concat_tables([table] * 16), path := deployment.directory / "constant.parquet")
    long_job = replace_input(job, paths=[*job["input"]["paths"], str(path)]) | {"tree": {"max_depth": 20}}
    with deployment.start_checked_worker(512) as worker:
        long_job_path = worker.submit_job(long_job)
        job_paths = []

        def is_finished(job_path):
            return worker.request_document(job_path + "?wait_ms=50")["state"] in FINAL_STATES

        def submit_until_long_job_ends():
            if all(map(is_finished, job_paths)):
                job_paths.extend(worker.submit_job(job) for _ in range(small_job_count))
            return is_finished(long_job_path)

        wait_until(submit_until_long_job_ends, timeout=400)
        worker.wait_for_result(long_job_path)
        assert len({worker.wait_for_result(job_path) for job_path in job_paths}) == 1
