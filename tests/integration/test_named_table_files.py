"""A table's files get the same guards under every scheme, also if a job names them one by one."""

import json
import os
import shutil

import pyarrow.fs
import pyarrow.parquet
import pytest
from delta_logs import TYPE_NAMES, DeltaLog, create_metadata, create_protocol
from deltalake import DeltaTable, write_deltalake
from deployment import Deployment
from s3_servers import ACCESS_KEY, BUCKET, run_minio
from support.jobs import create_job, create_table
from support.program import run_command

UUID = "3f1c2a9e-5b7d-4e60-9a1b-0c2d3e4f5a6b"


@pytest.fixture(scope="module")
def s3_variables(tmp_path_factory):
    with run_minio(tmp_path_factory.mktemp("minio")) as variables:
        yield variables


@pytest.fixture(params=["path", "local", "s3"])
def pin_files(request, tmp_path, s3_variables):
    """Runs `inventory` on files below `tmp_path / "data"`, each with 1,200 rows, and returns its standard error."""
    directory = tmp_path / "data"
    prefix = f"{BUCKET}/{tmp_path.name}"

    def run_inventory(names, exit_code):
        if request.param == "s3":
            url = s3_variables["AWS_ENDPOINT_URL"]
            files = pyarrow.fs.S3FileSystem(
                access_key=ACCESS_KEY, secret_key=ACCESS_KEY, region="us-east-1", endpoint_override=url
            )
            pyarrow.fs.copy_files(directory, prefix, destination_filesystem=files)
        root = {"path": f"{directory}/", "local": "local://", "s3": f"s3://{prefix}/"}[request.param]
        job = create_job(input={"paths": [root + name for name in names], "expected_row_count": 1200 * len(names)})
        (tmp_path / "job.json").write_text(json.dumps(job))
        arguments = ["inventory", tmp_path / "job.json", "--data-directory", directory]
        return run_command(*arguments, exit_code=exit_code, env=os.environ | s3_variables).stderr

    return run_inventory


@pytest.mark.parametrize("history", ["replacement", "stale_log", "two_replacements", "append", "separate_tables"])
@pytest.mark.parametrize("is_plain", [False, True])
def test_files_on_two_workers_must_be_in_one_snapshot(tmp_path, history, is_plain):
    for index in range(2):
        log = DeltaLog(tmp_path / f"worker{index}/table")
        actions = [log.write_file(f"{seed}.parquet", create_table(seed=seed)) for seed in range(3)]
        log.commit_actions(
            create_protocol(), create_metadata(TYPE_NAMES), actions[index if history == "separate_tables" else 0]
        )
        if history == "append":
            log.commit_actions(actions[1])
        elif history != "separate_tables" and (history, index) != ("stale_log", 0):
            log.commit_actions({"remove": actions[0]["add"]}, actions[1])
        if history == "two_replacements":
            log.commit_actions({"remove": actions[1]["add"]}, actions[2])
        (log.directory / f"{1 - index}.parquet").unlink()
    paths = ["local://table/0.parquet", f"{log.directory if is_plain else 'local://table'}/1.parquet"]
    job = create_job(input={"paths": paths, "expected_row_count": 2400})
    with Deployment(tmp_path) as deployment:
        workers = [deployment.start_worker("--data-directory", tmp_path / f"worker{index}") for index in range(2)]
        response = workers[1].send_request("POST", "/v1/inventories", {"job": job})
    if history in ("append", "separate_tables"):
        assert response.status in (200, 201), response.body
    else:
        assert "no retained snapshot has more than 1" in response.document["error"]


def test_file_that_a_cleaned_log_may_have_replaced_is_refused(tmp_path):
    table_path = tmp_path / "worker1/table"
    write_deltalake(table_path, create_table(seed=0))
    (old_path,) = table_path.glob("*.parquet")
    shutil.copytree(table_path, tmp_path / "worker0/table")
    write_deltalake(table_path, create_table(seed=1), mode="overwrite")
    old_path.unlink()
    (new_path,) = table_path.glob("*.parquet")
    DeltaTable(table_path).create_checkpoint()
    for path in table_path.glob("_delta_log/*.json"):
        path.unlink()
    paths = [f"local://table/{path.name}" for path in (old_path, new_path)]
    job = create_job(input={"paths": paths, "expected_row_count": 2400})
    with Deployment(tmp_path) as deployment:
        workers = [deployment.start_worker("--data-directory", tmp_path / f"worker{index}") for index in range(2)]
        response = workers[0].send_request("POST", "/v1/inventories", {"job": job})
    assert "earlier ones have expired" in response.document["error"]


def test_delta_files_are_refused_once_their_table_changes_their_rows(pin_files, tmp_path):
    log = DeltaLog(tmp_path / "data/table")
    first, second = (log.write_file(f"{seed}.parquet", create_table(seed=seed)) for seed in range(2))
    log.commit_actions(create_protocol(), create_metadata(TYPE_NAMES), first)
    pin_files(["table/0.parquet"], exit_code=0)
    log.commit_actions({"remove": first["add"]}, second)
    assert "no retained snapshot" in pin_files(["table/0.parquet", "table/1.parquet"], exit_code=2)
    renamed = create_metadata({"z": "float"}, (), "name", {"z": "x"})
    log.commit_actions(create_protocol("deletionVectors", "columnMapping"), renamed)
    assert 'reads its column "x" as "z"' in pin_files(["table/1.parquet"], exit_code=2)
    log.commit_actions(*log.delete_rows(second, range(100)))
    assert "has deleted 100 of its rows" in pin_files(["table/1.parquet"], exit_code=2)


@pytest.mark.parametrize(
    ("name", "marker", "message"),
    [
        ("2026/01/0.parquet", ".hoodie/hoodie.properties", "a Hudi table"),
        ("day=1/0.parquet", "_spark_metadata/0", "a Spark streaming table"),
        (f"ducklake-{UUID}.parquet", None, "a DuckLake table"),
        (f"bucket-0/data-{UUID}-0.parquet", None, "a Paimon table"),
        ("base_0000001/000000_0", None, "a Hive ACID table"),
        (f"data/00000-0-{UUID}.parquet", None, "an Iceberg table's data file"),
        ("day=1/0.parquet", "_temporary/0/1.parquet", "was interrupted"),
        ("0.parquet", ".spark-staging-1/1.parquet", "was interrupted"),
        ("day=1/0.parquet", ".spark-staging-1/1.parquet", "was interrupted"),
        ("day=1/hour=2/0.parquet", "__magic_job-1/1.pending", "was interrupted"),
        ("0.parquet", "_started_1", "was interrupted"),
        ("0.parquet", "_committed_1", "run VACUUM"),
    ],
)
def test_files_are_refused_as_their_directory_is(pin_files, tmp_path, name, marker, message):
    for path in (tmp_path / "data/table" / name, tmp_path / "data/other/0.parquet"):
        path.parent.mkdir(parents=True)
        pyarrow.parquet.write_table(create_table(), path)
    if marker:
        (tmp_path / "data/table" / marker).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / "data/table" / marker).write_text(json.dumps({"removed": ["0.parquet"]}))
    assert message in pin_files([f"table/{name}"], exit_code=2)
    pin_files(["other/0.parquet"], exit_code=0)
