"""Memory that blocked reads keep allocated is not given to another job."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deployment import Deployment, replace_input
from support.program import wait_until

ROW_COUNT = 5000


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.thread_count = 2
        yield deployment


def create_file_job(worker, paths, features):
    job = {"input": {"paths": list(map(str, paths))}, "label": {"column": "y"}, "features": list(features)}
    job["tree"] = {"max_depth": 1}
    return replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])


def create_manifest_job(worker, path, feature_count, seed=0):
    """Returns a job that cites a manifest with 4,096 bins for each feature."""
    random = np.random.default_rng(seed)
    columns = {f"x{index}": random.random(ROW_COUNT, np.float32) for index in range(feature_count)}
    pq.write_table(pa.table(columns | {"y": np.arange(ROW_COUNT) % 2}), path, use_dictionary=False)
    job = create_file_job(worker, [path], columns)
    return job | {"manifest": worker.wait_for_outcome(worker.submit_job(job, kind="freeze"))["details"]["manifest"]}


def wait_for_detail(worker, job_path, expected_text):
    """Returns False if the job ends first."""

    def get_matching_status():
        status = worker.request_document(job_path)
        return ("progress" not in status or expected_text in status["progress"]["detail"]) and status

    return "progress" in wait_until(get_matching_status)


def create_long_categorical_job(worker, directory):
    """Returns a job of over 2^28 cells, whose state grows to over 200 MiB while it freezes its categories."""
    names = ["c0", "c1", "c2"]
    paths = [directory / "categories.parquet", directory / "constant.parquet"]
    column = pa.array([f"{index:0300}" for index in range(60_000)])
    pq.write_table(pa.table(dict.fromkeys(names, column) | {"y": np.arange(len(column)) % 2}), paths[0])
    constant_column = pa.DictionaryArray.from_arrays(np.zeros(2**22, np.int8), ["0"])
    pq.write_table(pa.concat_tables([pa.table(dict.fromkeys([*names, "y"], constant_column))] * 16), paths[1])
    types = dict.fromkeys(names, "text")
    return create_file_job(worker, paths, names) | {"categorical": names, "types": types, "tree": {"max_depth": 20}}


@pytest.mark.parametrize("is_validation_cached", [False, True])
def test_long_job_waits_for_memory_of_blocked_job(deployment, file_faults, tmp_path, is_validation_cached):
    reference_worker = deployment.start_worker("--pool", "other")
    blocked_job = create_manifest_job(reference_worker, tmp_path / "blocked.parquet", 3000)
    long_job = create_long_categorical_job(reference_worker, tmp_path)
    with deployment.start_checked_worker(512, launcher=file_faults.launcher) as worker:
        if is_validation_cached:
            worker.run_job({key: blocked_job[key] for key in ["input", "label", "tree"]} | {"features": ["x0"]})
        with file_faults.enable_fault("blocked_read", "*.parquet"):
            job_paths = []
            for job in long_job, blocked_job:
                job_paths.append(worker.submit_job(job))
                assert wait_for_detail(worker, job_paths[-1], "a system call on")
            # Unblocks only the long job's files.
            (tmp_path / "pattern").symlink_to("*/blocked.parquet")
            (tmp_path / "pattern").rename(file_faults.directory / "blocked_read")
            assert wait_for_detail(worker, job_paths[0], "state needs more memory than the other jobs leave")
            worker.run_job(deployment.generate_job())
        results = [worker.wait_for_result(job_path) for job_path in job_paths]
    assert results == [reference_worker.run_job(job) for job in (long_job, blocked_job)]


def test_memory_of_cancelled_blocked_jobs_stays_reserved(deployment, file_faults, tmp_path):
    reference_worker = deployment.start_worker("--pool", "other")
    jobs = [create_manifest_job(reference_worker, tmp_path / f"blocked{seed}.parquet", 3500, seed) for seed in range(4)]
    with deployment.start_checked_worker(512, launcher=file_faults.launcher) as worker:
        with file_faults.enable_fault("blocked_read", "*/blocked?.parquet"):
            for job in jobs:
                response = worker.send_request("POST", "/v1/jobs", {"job": job})
                if response.status == 503:
                    break
                job_path = "/v1/jobs/" + response.document["id"]
                # The detail names a worker both for a blocked read and for missing memory.
                assert wait_for_detail(worker, job_path, "worker")
                worker.request_document(job_path + "/cancel", {})
            worker.run_job(deployment.generate_job())
        assert worker.run_job(jobs[-1]) == reference_worker.run_job(jobs[-1])
