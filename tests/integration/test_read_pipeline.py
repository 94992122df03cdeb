"""How many bytes and requests a job needs for files on S3 or on a cold disk."""

import gzip
import json
import os

import numpy as np
import pyarrow.fs
import pyarrow.parquet
import pytest
from s3_servers import ACCESS_KEY, BUCKET, REQUESTS_PER_READ, ThrottlingProxy, run_minio, run_server
from support.jobs import create_job, create_table, write_job
from support.program import read_line, run_command

ROW_COUNT = 300_000  # Two shards under the memory limit of run_job, which cut a row group.
FEATURES = [f"f{index}" for index in np.random.default_rng(0).permutation(40)]


@pytest.fixture(scope="module")
def job_path(tmp_path_factory):
    random = np.random.default_rng(1)
    table = create_table(ROW_COUNT, **{name: random.random(ROW_COUNT, np.float32) for name in FEATURES})
    job = create_job(features=["x", *FEATURES], categorical=None, cutoffs=None)
    path = write_job(tmp_path_factory.mktemp("loans"), job)
    pyarrow.parquet.write_table(table, path.parent / "data/a.parquet", row_group_size=50_000, use_dictionary=False)
    return write_job(path.parent, job | {"manifest": read_line("manifest", "freeze", path)})


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    with run_minio(tmp_path_factory.mktemp("minio")) as variables:
        yield os.environ | variables


def upload_job(job_path, environment):
    """Returns the path of the same job on a copy of its files in S3."""
    prefix = f"{BUCKET}/{job_path.parent.name}"
    bucket = pyarrow.fs.S3FileSystem(
        access_key=ACCESS_KEY,
        secret_key=ACCESS_KEY,
        region="us-east-1",
        endpoint_override=environment["AWS_ENDPOINT_URL"],
    )
    pyarrow.fs.copy_files(job_path.parent / "data", prefix, destination_filesystem=bucket)
    return write_job(
        job_path.parent / "s3", json.loads(job_path.read_text()) | {"input": {"paths": [f"s3://{prefix}"]}}
    )


def run_job(job_path, environment=None, *options):
    """Returns the policy and the run report."""
    report_path = job_path.with_name("report.json")
    options = [*options, "--workers", 1, "--threads", 6, "--memory-limit", "512MiB", "--report", report_path]
    return run_command("run", job_path, *options, env=environment).stdout, json.loads(report_path.read_text())


def run_behind_proxy(job_path, environment, rate=1e9, *options):
    """Returns the policy, the run report, and the requests for the objects of the job's input."""
    proxy = ThrottlingProxy(environment["AWS_ENDPOINT_URL"], rate)
    with run_server(proxy) as variables:
        policy, report = run_job(job_path, environment | variables, *options)
    prefix = json.loads(job_path.read_text())["input"]["paths"][0].removeprefix("s3:/") + "/"
    return policy, report, [request for request in proxy.requests if request[1].startswith(prefix)]


def sum_fetched_bytes(requests):
    return sum(size for _, _, status, size in requests if status == 206)


def evict_from_page_cache(path):
    with path.open() as file:
        os.fsync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def test_parquet_on_s3_is_fetched_once_in_merged_requests(job_path, environment):
    policy, report = run_job(upload_job(job_path, environment), environment)
    assert policy == run_job(job_path)[0]
    assert report["input_bytes_read"] / REQUESTS_PER_READ == pytest.approx(
        (job_path.parent / "data/a.parquet").stat().st_size, rel=0.03
    )
    assert report["input_request_count"] / REQUESTS_PER_READ <= 6 * len(FEATURES) / 4


@pytest.mark.parametrize("use_dictionary", [False, True])
def test_workers_that_share_a_row_group_fetch_only_their_pages(tmp_path, environment, use_dictionary):
    random = np.random.default_rng(2)
    table = create_table(ROW_COUNT, **{name: random.integers(60_000, size=ROW_COUNT) for name in FEATURES[:5]})
    job = create_job(features=FEATURES[:5], categorical=None, cutoffs=None, max_bins=100)
    path = write_job(tmp_path, job)
    data_path = tmp_path / "data/a.parquet"
    pyarrow.parquet.write_table(table, data_path, use_dictionary=use_dictionary, write_page_index=True)
    job |= {"manifest": read_line("manifest", "freeze", path)}
    del job["max_bins"]
    report_path = tmp_path / "report.json"
    options = ["--workers", 3, "--threads", 1, "--report", report_path]
    policy = run_command("run", upload_job(write_job(tmp_path, job), environment), *options, env=environment).stdout
    workers = json.loads(report_path.read_text())["workers"]
    assert policy == run_job(path)[0]
    # Each worker needs the whole dictionaries.
    assert workers[-1]["input_bytes_read"] / REQUESTS_PER_READ < data_path.stat().st_size * (
        0.7 if use_dictionary else 0.4
    )


def test_freezing_shares_its_reads_with_the_job(job_path, environment, tmp_path):
    job = json.loads(upload_job(job_path, environment).read_text())
    del job["manifest"]
    policy, report = run_job(write_job(tmp_path, job), environment)
    assert policy == run_job(job_path)[0]
    assert report["input_bytes_read"] / REQUESTS_PER_READ == pytest.approx(
        (job_path.parent / "data/a.parquet").stat().st_size, rel=0.03
    )
    assert report["input_request_count"] / REQUESTS_PER_READ <= 6 * len(FEATURES) / 4


@pytest.mark.parametrize("is_compressed", [False, True])
def test_csv_on_s3_is_fetched_once(tmp_path, environment, is_compressed):
    job_path = write_job(tmp_path, create_job(), csv_tables=[create_table(30_000), create_table(ROW_COUNT, seed=1)])
    for path in list(tmp_path.glob("data/*")) if is_compressed else []:
        path.with_suffix(".csv.gz").write_bytes(gzip.compress(path.read_bytes(), 1))
        path.unlink()
    policy, _, requests = run_behind_proxy(upload_job(job_path, environment), environment)
    assert policy == run_job(job_path)[0]
    assert sum_fetched_bytes(requests) / REQUESTS_PER_READ == sum(
        path.stat().st_size for path in tmp_path.glob("data/*")
    )


def test_throttled_job_repeats_no_read_and_keeps_its_store(tmp_path, environment):
    job_path = write_job(tmp_path, create_job(), [create_table(2000, seed) for seed in range(30)])
    s3_job_path = upload_job(job_path, environment)
    expected_policy, _, unthrottled_requests = run_behind_proxy(s3_job_path, environment)
    options = ["--store", f"s3://{BUCKET}/throttled-store", "--timeout", "3s"]
    policy, report, requests = run_behind_proxy(s3_job_path, environment, 30, *options)
    rejected_count = sum(status == 503 for _, _, status, _ in requests)
    assert policy == expected_policy
    assert report["epochs"] == 1
    assert 0 < rejected_count < len(requests) / 2
    assert len(requests) - rejected_count <= 1.1 * len(unthrottled_requests)
    assert sum(method == "HEAD" and status == 200 for method, _, status, _ in requests) == 0


def test_cold_file_gives_the_policy_of_the_cached_file(job_path):
    expected = run_job(job_path)[0]
    evict_from_page_cache(job_path.parent / "data/a.parquet")
    assert run_job(job_path)[0] == expected


def test_restarted_worker_reuses_only_intact_and_current_digests(tmp_path, monkeypatch):
    (tmp_path / "cache").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "cache"))
    job_input = {"paths": ["local://"], "expected_row_count": ROW_COUNT, "reader_version": 2}
    job_path = write_job(tmp_path, create_job(input=job_input), [create_table(ROW_COUNT)])
    command = ["inventory", job_path, "--data-directory", tmp_path / "data"]
    digest = read_line(*command)
    (record,) = tmp_path.glob("cache/exactsplit-digests-*/*")
    inode = record.stat().st_ino
    assert read_line(*command) == digest
    assert record.stat().st_ino == inode, "hashing again replaces the record"

    record.write_text(record.read_text().replace("sha256:", "sha256:0"))
    evict_from_page_cache(tmp_path / "data/part0.parquet")
    assert read_line(*command) == digest
    write_job(tmp_path, create_job(input=job_input), [create_table(ROW_COUNT, seed=1)])
    assert read_line(*command) != digest
