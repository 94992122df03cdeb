"""No output replaces a data file, a job file or credentials, or is written into a table, of any job."""

import gzip
import json
import shutil

import exactsplit
import pyarrow.csv
import pyarrow.fs
import pyarrow.parquet
import pytest
from delta_logs import TYPE_NAMES, DeltaLog, create_metadata, create_protocol
from deployment import Deployment
from s3_servers import ACCESS_KEY, BUCKET, run_minio
from support.jobs import create_job, create_table, write_job
from support.program import read_line, run_command
from test_output_paths import read_files

FILE_COMMANDS = [
    "run job.json --output",
    "result JOB_ID --report",
    "result JOB_ID --trace",
    "export policy.json --sql --table applicants --output",
    "export JOB_ID --bundle --output",
    "manifest export MANIFEST --output",
    "report policy.json data --output",
]


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Has a job and its policy, and in other/ files that this job does not name."""
    directory = tmp_path_factory.mktemp("replaced")
    write_job(directory, create_job(), [create_table()])
    other = directory / "other"
    (other / "iceberg/metadata").mkdir(parents=True)
    (other / "iceberg/metadata/v1.metadata.json").write_text("{}")
    (other / "delta/_delta_log").mkdir(parents=True)
    (other / "link").symlink_to("delta/_delta_log")
    shutil.copy(directory / "job.json", other / "job")
    pyarrow.parquet.write_table(create_table(), other / "parquet")
    pyarrow.csv.write_csv(create_table(), other / "text.dat")
    (other / "rows.CSV.gz").write_bytes(gzip.compress(b"x\n1\n"))
    (other / "part-0.gz").write_bytes(gzip.compress(b"x\n1\n", mtime=0))
    (other / "braces.csv").write_text("{id},x\n1,2\n")
    (other / "title.txt").write_text("Offers\nid,x\n1,2\n")
    return directory


@pytest.fixture(scope="module")
def run_in_directory(directory):
    with Deployment(directory) as deployment:
        worker = deployment.start_worker()
        shutil.copy(deployment.credentials_path, directory / "other/secrets")
        options = ["--cluster", worker.address, "--credentials", deployment.credentials_path]
        job_id = read_line("submit", directory / "job.json", *options)
        run_command("result", job_id, "--output", directory / "policy.json", *options)
        manifest = worker.request_document(f"/v1/jobs/{job_id}")["details"]["manifest"]

        def run_in_directory(command, output, exit_code=0):
            arguments = command.replace("JOB_ID", job_id).replace("MANIFEST", manifest).split()
            return run_command(*arguments, output, *options, exit_code=exit_code, cwd=directory)

        yield run_in_directory


@pytest.mark.parametrize(
    ("name", "expected_text"),
    [
        ("job", "it is a job file"),
        ("secrets", "it is a credentials file"),
        ("parquet", "it is a data file"),
        ("text.dat", "it is a data file"),
        ("rows.CSV.gz", "it is a data file"),
        ("part-0.gz", "it is a data file"),
        ("braces.csv", "it is a data file"),
        ("title.txt", "it is a data file"),
        ("delta/_policy.json", "inside a Delta or Iceberg table"),
        ("link/policy.json", "inside a Delta or Iceberg table"),
        ("iceberg/metadata/v1.metadata.json", "inside a Delta or Iceberg table"),
    ],
)
def test_no_output_replaces_file_of_another_job(directory, run_in_directory, name, expected_text):
    expected_files = read_files(directory / "other")
    for command in FILE_COMMANDS:
        assert expected_text in run_in_directory(command, f"other/{name}", exit_code=2).stderr, command
    with pytest.raises(exactsplit.RefusedError, match=expected_text):
        exactsplit.load_policy(directory / "policy.json").write_file(directory / "other" / name)
    assert read_files(directory / "other") == expected_files


@pytest.mark.parametrize("command", FILE_COMMANDS)
def test_output_replaces_earlier_output(directory, run_in_directory, command):
    for _ in range(2):
        run_in_directory(command, "output")
    policy = exactsplit.load_policy(directory / "policy.json")
    policy.write_file(directory / "output")
    assert (directory / "output").read_bytes() == policy.content


@pytest.mark.parametrize("name", ["delta", "iceberg/data/new"])
def test_no_directory_is_written_into_table(directory, run_in_directory, name):
    expected_paths = set((directory / "other").rglob("*"))
    for command in ["apply policy.json data --key x --output", "prepare job.json --output"]:
        assert "inside a Delta or Iceberg" in run_in_directory(command, f"other/{name}", exit_code=2).stderr
    run_command("generate", "--rows", 10, "--output", directory / "other" / name, exit_code=2)
    assert set((directory / "other").rglob("*")) == expected_paths


def test_no_prefix_is_written_into_s3_table(tmp_path):
    log = DeltaLog(tmp_path / "table")
    log.commit_actions(create_protocol(), create_metadata(TYPE_NAMES), log.write_file("a.parquet", create_table()))
    with run_minio(tmp_path / "minio") as variables, Deployment(tmp_path, variables=variables) as deployment:
        file_system = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY,
            secret_key=ACCESS_KEY,
            region="us-east-1",
            endpoint_override=variables["AWS_ENDPOINT_URL"],
        )
        files = {f"delta/{path.relative_to(log.directory)}": data for path, data in read_files(log.directory).items()}
        files |= {"plain/a.parquet": files["delta/a.parquet"], "iceberg/metadata/v1.metadata.json": b"{}"}
        files["lake/iceberg/metadata/v1.metadata.json"] = b"{}"
        for key, data in files.items():
            with file_system.open_output_stream(f"{BUCKET}/{key}") as stream:
                stream.write(data)
        worker = deployment.start_worker()
        job = create_job(input={"paths": [f"s3://{BUCKET}/delta"]})
        parameters_by_kind = {"apply": {"policy": json.loads(worker.run_job(job)), "keys": ["x"]}, "prepare": {}}
        for kind, parameters in parameters_by_kind.items():
            for key in ["delta/_new", "delta/_delta_log/new/", "iceberg/data/new", "lake//iceberg/new", "/iceberg/new"]:
                body = {"job": job, "kind": kind, "parameters": parameters | {"output": f"s3://{BUCKET}/{key}"}}
                response = worker.send_request("POST", "/v1/jobs", body)
                assert response.status == 400, (kind, key)
                assert "inside a Delta or Iceberg" in response.document["error"]
            plain_job = create_job(input={"paths": [f"s3://{BUCKET}/plain"]})
            worker.run_job(plain_job, kind=kind, parameters=parameters | {"output": f"s3://{BUCKET}/delta_{kind}"})


@pytest.mark.xfail(strict=True, reason="Nothing tells these files from an earlier output")
@pytest.mark.parametrize("text", ["x\n1\n2\n", '{"input": {"paths": ["data"]},}'], ids=["column", "invalid_job"])
def test_unrecognizable_file_of_another_job_is_not_replaced(run_in_directory, tmp_path, text):
    (tmp_path / "file").write_text(text)
    run_in_directory("manifest export MANIFEST --output", tmp_path / "file", exit_code=2)
