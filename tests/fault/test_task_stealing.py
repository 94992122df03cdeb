"""Two of three workers are slow, which is too many to evict, so the third computes some of their tasks."""

import json

import pyarrow.fs
import pytest
from deployment import Deployment, replace_input
from faults import throttle_process
from s3_servers import ACCESS_KEY, BUCKET, run_minio
from support.jobs import generate_job

ROW_COUNT = 150_000
FEATURE_COUNT = 400


@pytest.fixture(scope="module")
def job_directory(tmp_path_factory):
    return generate_job(tmp_path_factory.mktemp("loans"), ROW_COUNT, FEATURE_COUNT, "--files", 3).parent


def assert_stealing_keeps_result(deployment, job, *options):
    workers = [deployment.start_worker("--failure-timeout", "1s", *options) for _ in range(3)]
    job = replace_input(job, inventory=workers[0].request_document("/v1/inventories", {"job": job})["digest"])
    # With a stored manifest, the first long step is the one that also computes the fingerprint.
    job_file = deployment.directory / "pinned.json"
    job_file.write_text(json.dumps(job))
    job["manifest"] = deployment.read_output("manifest", "freeze", job_file, "--cluster", workers[0].address).strip()
    job.pop("max_bins", None)
    job["tree"]["max_depth"] = 1
    with throttle_process(workers[1].process), throttle_process(workers[2].process):
        job_path = workers[0].submit_job(job, worker_count=3)
        policy = workers[0].wait_for_result(job_path)
    status = workers[0].request_document(job_path)
    report = workers[0].request_document(job_path + "/report")
    assert sum(worker["stolen_task_seconds"] for worker in report["workers"]) > 0, report

    reference_worker = deployment.start_worker("--pool", "reference", *options)
    reference_path = reference_worker.submit_job(job)
    assert policy == reference_worker.wait_for_result(reference_path)
    assert (
        status["details"]["data_fingerprint"]
        == reference_worker.request_document(reference_path)["details"]["data_fingerprint"]
    )


def read_job(job_directory, path):
    return replace_input(json.loads((job_directory / "job.json").read_text()), paths=[str(path)])


def test_steals_generated_rows(tmp_path):
    job = json.loads(generate_job(tmp_path, ROW_COUNT, FEATURE_COUNT, "--job-only").read_text())
    with Deployment(tmp_path) as deployment:
        assert_stealing_keeps_result(deployment, job)


def test_steals_rows_of_shared_files(tmp_path, job_directory):
    with Deployment(tmp_path) as deployment:
        assert_stealing_keeps_result(deployment, read_job(job_directory, job_directory / "data"))


def test_steals_rows_of_local_replicas(tmp_path, job_directory):
    with Deployment(tmp_path) as deployment:
        job = replace_input(read_job(job_directory, "local://data"), expected_row_count=ROW_COUNT)
        assert_stealing_keeps_result(deployment, job, "--data-directory", job_directory)


def test_steals_rows_on_s3(tmp_path, job_directory):
    with run_minio(tmp_path / "minio") as variables, Deployment(tmp_path, variables=variables) as deployment:
        bucket = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY,
            secret_key=ACCESS_KEY,
            region="us-east-1",
            endpoint_override=variables["AWS_ENDPOINT_URL"],
        )
        pyarrow.fs.copy_files(job_directory / "data", f"{BUCKET}/data", destination_filesystem=bucket)
        assert_stealing_keeps_result(deployment, read_job(job_directory, f"s3://{BUCKET}/data"))
