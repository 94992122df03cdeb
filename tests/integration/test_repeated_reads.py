"""Input that exceeds the caches is not read again for each column, nor in one request for each."""

import itertools
import json
import re
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from deployment import Deployment, replace_input
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.jobs import create_job, create_table
from support.program import PROGRAM, wait_until
from worker_usage import has_job_ended

MAX_CSV_READ_COUNT = 10
SMALL_DISK = ("--disk-limit", "8MiB")


def start_small_worker(deployment, *options, limit_mib=64):
    deployment.memory_limit = f"{limit_mib}MiB"
    (cache_directory := deployment.directory / f"cache{deployment.worker_count}").mkdir()
    return deployment.start_worker("--cache-directory", cache_directory, *options)


def write_csv_job(directory):
    """Returns the file's path, and a job whose parsed columns exceed a small worker's memory and SMALL_DISK."""
    row_count, random = 200_000, np.random.default_rng(1)
    columns = {f"x{index}": random.normal(size=row_count).round(4) for index in range(30)}
    path = directory / "rows.csv"
    pyarrow.csv.write_csv(pa.table(columns | {"y": random.integers(0, 2, row_count)}), path)
    job = {"input": {"paths": [str(path)]}, "label": {"column": "y"}, "features": list(columns), "max_bins": 64}
    return path, job | {"tree": {"max_depth": 1}}


def count_read_bytes(worker, job_path):
    """Returns 0 for a job that is refused with a limit to raise."""
    status = worker.wait_for_outcome(job_path)
    if status["state"] == "refused" and "-limit" in status["error"]:
        return 0
    assert status["state"] == "succeeded", status
    return worker.request_document(job_path + "/report")["input_bytes_read"]


def record_response_sizes(proxy):
    """Returns a list that gets the size of each response to a GET request."""
    sizes = []

    def serve_request(handler):
        response = handler.fetch_response()
        if handler.operation == "GET":
            sizes.append(len(response))
        handler.wfile.write(response)

    proxy.serve_request = serve_request
    return sizes


def test_csv_beyond_memory_and_disk_is_read_few_times(tmp_path):
    path, job = write_csv_job(tmp_path)
    with Deployment(tmp_path) as deployment:
        worker = start_small_worker(deployment, *SMALL_DISK)
        read_count = count_read_bytes(worker, worker.submit_job(job)) / path.stat().st_size
        assert read_count <= MAX_CSV_READ_COUNT


def test_disk_limit_that_csv_refusal_names_suffices(tmp_path):
    path, job = write_csv_job(tmp_path)
    with Deployment(tmp_path) as deployment:
        worker = start_small_worker(deployment, *SMALL_DISK)
        option = re.search(
            r"(--disk-limit) (\d+MiB)", worker.wait_for_outcome(worker.submit_job(job))["error"]
        ).groups()
        worker.stop_process()
        worker = start_small_worker(deployment, *option)
        assert 0 < count_read_bytes(worker, worker.submit_job(job)) < 2 * path.stat().st_size


def test_csv_jobs_that_fit_alone_succeed_together(tmp_path):
    path, job = write_csv_job(tmp_path)
    with Deployment(tmp_path) as deployment:
        worker = start_small_worker(deployment, "--disk-limit", "0", limit_mib=192)
        copies = [shutil.copy(path, tmp_path / f"copy{index}.csv") for index in range(3)]
        job_paths = [worker.submit_job(replace_input(job, paths=[str(copy)])) for copy in copies]
        assert [worker.wait_for_outcome(job_path)["state"] for job_path in job_paths] == ["succeeded"] * 3


def test_csv_refusal_of_apply_names_disk_limit_for_unread_rows(tmp_path):
    row_count, random = 20_000, np.random.default_rng(1)
    columns = {f"x{index}": random.normal(size=row_count).round(3) for index in range(20)}
    table = pa.table(columns | {"y": (sum(columns.values()) > 0).astype("int8")})
    pyarrow.csv.write_csv(table, training_path := tmp_path / "training.csv")
    header, rows = training_path.read_bytes().split(b"\n", 1)
    repetition_count = 100
    with (path := tmp_path / "rows.csv").open("wb") as stream:
        stream.writelines([header + b"\n", *[rows] * repetition_count])
    job = {"input": {"paths": [str(training_path)]}, "label": {"column": "y"}, "features": list(columns)}
    with Deployment(tmp_path) as deployment:
        worker = start_small_worker(deployment, *SMALL_DISK, limit_mib=96)
        (tmp_path / "policy.json").write_bytes(worker.run_job(job | {"max_bins": 64, "tree": {"max_depth": 6}}))
        command = [PROGRAM, "apply", "policy.json", path, "--key", "x0", "--output", "output"]
        command += ["--cluster", worker.address]
        error = subprocess.run(command, cwd=tmp_path, env=deployment.environment, capture_output=True, text=True).stderr
    assert int(re.search(r"--disk-limit (\d+)MiB", error)[1]) << 20 > 8 * len(columns) * row_count * repetition_count
    assert "--workers" in error


def test_evaluation_parses_unused_csv_columns_few_times(tmp_path):
    row_count, random = 400, np.random.default_rng(1)
    table = create_table(row_count, **{f"u{index}": random.integers(0, 2, row_count) for index in range(1500)})
    pyarrow.csv.write_csv(table, path := tmp_path / "rows.csv")
    pq.write_table(create_table(row_count, 1), tmp_path / "training.parquet")
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        policy = worker.run_job(create_job(input={"paths": [str(tmp_path / "training.parquet")]}))
        (tmp_path / "policy.json").write_bytes(policy)
        earlier_outcomes = set((deployment.store / "outcomes").iterdir())
        deployment.read_output("evaluate", tmp_path / "policy.json", path, "--cluster", worker.address)
        outcomes = set((deployment.store / "outcomes").iterdir()) - earlier_outcomes
        read_bytes = sum(count_read_bytes(worker, f"/v1/jobs/{outcome.name}") for outcome in outcomes)
        assert 0 < read_bytes <= MAX_CSV_READ_COUNT * path.stat().st_size


def test_csv_object_beyond_memory_and_disk_is_downloaded_few_times(tmp_path):
    path, job = write_csv_job(tmp_path)
    with run_fault_proxy(tmp_path, uses_tls=True) as proxy, Deployment(tmp_path, None, proxy.variables) as deployment:
        proxy.put_object(path.name, path.read_bytes())
        sizes = record_response_sizes(proxy)
        worker = start_small_worker(deployment, *SMALL_DISK)
        job_path = worker.submit_job(replace_input(job, paths=[f"s3://{BUCKET}/{path.name}"]))
        max_bytes = MAX_CSV_READ_COUNT * path.stat().st_size
        wait_until(lambda: sum(sizes) > max_bytes or has_job_ended(worker, job_path))
        download_count = sum(sizes) / path.stat().st_size
        assert download_count <= MAX_CSV_READ_COUNT
        assert count_read_bytes(worker, job_path) <= max_bytes


def test_footers_of_local_files_beyond_cache_are_read_few_times(tmp_path):
    file_count, placeholder = 1200, b"value_xxxx"
    columns = {f"x{index}": [0.5, 1.5] for index in range(1000)}
    table, stream = pa.table(columns | {"y": [0, 1], "name": [placeholder.decode()] * 2}), pa.BufferOutputStream()
    pq.write_table(table, stream, compression="none", store_schema=False, write_statistics=["name"])
    content = stream.getvalue().to_pybytes()
    (tmp_path / "data").mkdir()
    for index in range(file_count):
        (tmp_path / f"data/{index}.parquet").write_bytes(content.replace(placeholder, b"value_%04d" % index))
    job = {"input": {"paths": ["local://"], "expected_row_count": 2 * file_count}, "label": {"column": "y"}}
    job |= {"features": list(columns)[::170], "tree": {"max_depth": 1}}
    with Deployment(tmp_path) as deployment:
        worker = start_small_worker(deployment, "--data-directory", tmp_path / "data")
        job = replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])
        read_count = count_read_bytes(worker, worker.submit_job(job)) / (file_count * len(content))
        assert read_count <= 4


@pytest.mark.parametrize(
    ("command", "limit_mib", "disk_limit"),
    [
        ("prepare", 64, "1GiB"),
        ("manifest freeze", 64, "1GiB"),
        ("evaluate", 112, "1GiB"),
        ("init", 112, "1GiB"),
        pytest.param(
            "manifest freeze", 64, "0", marks=pytest.mark.xfail(strict=True, reason="windows need disk space")
        ),
    ],
)
def test_requests_for_each_object_do_not_grow_with_object_count(tmp_path, command, limit_mib, disk_limit):
    file_counts = (4, 48)
    with run_fault_proxy(tmp_path, uses_tls=True) as proxy, Deployment(tmp_path, None, proxy.variables) as deployment:
        job = deployment.generate_job("--files", file_counts[1], row_count=4000 * file_counts[1], feature_count=64)
        paths = sorted(Path(job["input"]["paths"][0]).iterdir())
        job["max_bins"] = 64
        training_job = job | deployment.generate_job("--job-only", "--seed", 9, row_count=20_000, feature_count=64)
        worker = deployment.start_worker()
        (policy_path := tmp_path / "policy.json").write_bytes(worker.run_job(training_job))
        if command == "prepare":
            job["manifest"] = worker.run_job(training_job, kind="freeze").decode().strip()
            del job["max_bins"]
        sizes, request_counts = record_response_sizes(proxy), []
        for file_count in file_counts:
            for path in paths[:file_count]:
                proxy.put_object(f"files{file_count}/{path.name}", path.read_bytes())
            uri = f"s3://{BUCKET}/files{file_count}"
            (job_path := tmp_path / "job.json").write_text(json.dumps(job | {"input": {"paths": [uri]}}))
            worker.stop_process()
            worker = start_small_worker(deployment, "--disk-limit", disk_limit, limit_mib=limit_mib)
            init_arguments = [uri, "--label", job["label"]["column"], "--treatment", job["treatment"]["column"]]
            init_arguments += ["--control", "control", "--output", tmp_path / f"draft{file_count}.json"]
            arguments = {"evaluate": [policy_path, uri], "init": init_arguments}.get(command, [job_path])
            sizes.clear()
            deployment.read_output(*command.split(), *arguments, "--cluster", worker.address)
            request_counts.append(len(sizes) / file_count)
        assert request_counts[1] <= 2 * request_counts[0]


@pytest.mark.parametrize(("disk_limit", "has_faults"), [("1GiB", True), ("6MiB", False)], ids=["faults", "small_disk"])
def test_search_through_windows_equals_search_of_files(tmp_path, disk_limit, has_faults):
    """The small disk holds neither the input nor its blocks. The faults end every third request of a window."""
    file_count, feature_count = 24, 128
    with run_fault_proxy(tmp_path, uses_tls=True) as proxy, Deployment(tmp_path, None, proxy.variables) as deployment:
        job = deployment.generate_job("--files", file_count, row_count=3000 * file_count, feature_count=feature_count)
        job |= {"max_bins": 256, "tree": {"max_depth": 1}}
        worker = deployment.start_worker()
        expected_policy = worker.run_job(job)
        worker.stop_process()
        for path in Path(job["input"]["paths"][0]).iterdir():
            proxy.put_object(f"files/{path.name}", path.read_bytes())
        window_counter = itertools.count()

        def serve_request(handler):
            response = handler.fetch_response()
            if has_faults and len(response) > 200_000 and next(window_counter) % 3 == 0:
                return handler.end_connection(is_reset=True)
            return handler.wfile.write(response)

        proxy.serve_request = serve_request
        worker = start_small_worker(deployment, "--disk-limit", disk_limit)
        job_path = worker.submit_job(replace_input(job, paths=[f"s3://{BUCKET}/files"]))
        assert worker.wait_for_result(job_path) == expected_policy
        if has_faults:
            assert worker.request_document(job_path + "/report")["input_request_count"] < file_count * feature_count / 8
