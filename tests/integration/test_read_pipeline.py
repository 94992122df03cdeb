"""How many bytes and requests a job needs for files on S3 or on a cold disk."""

import json
import os

import numpy as np
import pyarrow.fs
import pyarrow.parquet
import pytest
from s3_servers import ACCESS_KEY, BUCKET, run_minio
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


def run_job(job_path, environment=None):
    """Returns the policy and the run report."""
    report_path = job_path.with_name("report.json")
    options = ["--workers", 1, "--threads", 6, "--memory-limit", "512MiB", "--report", report_path]
    return run_command("run", job_path, *options, env=environment).stdout, json.loads(report_path.read_text())


def evict_from_page_cache(path):
    with path.open() as file:
        os.fsync(file)
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def test_parquet_on_s3_is_fetched_once_in_merged_requests(job_path, environment):
    policy, report = run_job(upload_job(job_path, environment), environment)
    assert policy == run_job(job_path)[0]
    assert report["input_bytes_read"] == pytest.approx((job_path.parent / "data/a.parquet").stat().st_size, rel=0.03)
    assert report["input_request_count"] <= 6 * len(FEATURES) / 4


def test_freezing_shares_its_reads_with_the_job(job_path, environment, tmp_path):
    job = json.loads(upload_job(job_path, environment).read_text())
    del job["manifest"]
    policy, report = run_job(write_job(tmp_path, job), environment)
    assert policy == run_job(job_path)[0]
    assert report["input_bytes_read"] == pytest.approx((job_path.parent / "data/a.parquet").stat().st_size, rel=0.03)
    assert report["input_request_count"] <= 6 * len(FEATURES) / 4


def test_csv_on_s3_is_fetched_once_by_the_tasks(tmp_path, environment):
    job_path = write_job(tmp_path, create_job(), csv_tables=[create_table(30_000, seed) for seed in range(2)])
    policy, report = run_job(upload_job(job_path, environment), environment)
    assert policy == run_job(job_path)[0]
    assert report["input_bytes_read"] == sum(path.stat().st_size for path in tmp_path.glob("data/*"))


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
