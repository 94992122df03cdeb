"""Files with the same bytes, or with the same decoded text."""

import bz2
import gzip
import json
import shutil
import subprocess

import numpy as np
import pyarrow.csv
import pyarrow.parquet
import pytest
from deployment import Deployment
from exactsplit import run_local_job
from exactsplit.frames import FILE_ROW_COUNT
from support.jobs import create_job, create_table, write_job
from support.open_bugs import check_promise, mark_open_bug
from support.program import PROGRAM


@pytest.mark.parametrize("name", ["copy.parquet", "copy.csv", "backup/part0.parquet"])
def test_refuses_copy_except_under_reader_version_2(cluster, tmp_path, name):
    job_path = write_job(tmp_path, create_job(), [create_table()], [create_table(seed=1)])
    copy_path = tmp_path / "data" / name
    copy_path.parent.mkdir(exist_ok=True)
    shutil.copy(tmp_path / f"data/part0{copy_path.suffix}", copy_path)
    message = cluster.read_refusal(job_path)
    assert "have the same content" in message
    assert name in message
    policy = cluster.compute_policy(write_job(tmp_path, create_job(input={"reader_version": 2})))
    assert json.loads(policy)["row_count"] == 3600


@pytest.mark.parametrize(
    ("first", "second"), [("a.csv", "a.csv.gz"), ("a.csv.bz2", "backup/b.txt.gz"), ("a.csv.gz", "b.csv.gz")]
)
def test_refuses_compressed_copy_except_under_reader_version_5(cluster, tmp_path, first, second):
    """The plain file has more blocks than a compressed one."""
    job_path = write_job(tmp_path, create_job())
    pyarrow.csv.write_csv(create_table(50_000), tmp_path / "rows.csv")
    text = (tmp_path / "rows.csv").read_bytes()
    for level, name in enumerate([first, second], 1):
        path = tmp_path / "data" / name
        path.parent.mkdir(exist_ok=True)
        codec = {".gz": gzip, ".bz2": bz2}.get(path.suffix)
        path.write_bytes(codec.compress(text, 4 * level) if codec else text)
    message = cluster.read_refusal(job_path)
    assert "have the same content" in message
    assert second in message
    policy = cluster.compute_policy(write_job(tmp_path, create_job(input={"reader_version": 5})))
    assert json.loads(policy)["row_count"] == 100_000


def test_refuses_copy_with_byte_order_mark(cluster, tmp_path):
    job_path = write_job(tmp_path, create_job())
    path = tmp_path / "data/a.csv"
    path.parent.mkdir(exist_ok=True)
    pyarrow.csv.write_csv(create_table(), path)
    path.with_name("b.csv").write_text(path.read_text(), encoding="utf-8-sig")
    assert "have the same content" in cluster.read_refusal(job_path)


@mark_open_bug("the checksum of a CSV file includes the offsets of its rows")
def test_refuses_copy_with_blank_line_after_header(cluster, tmp_path):
    job_path = write_job(tmp_path, create_job())
    path = tmp_path / "data/a.csv"
    path.parent.mkdir(exist_ok=True)
    pyarrow.csv.write_csv(create_table(), path)
    path.with_name("b.csv").write_text(path.read_text().replace("\n", "\n\n", 1))
    process = subprocess.run([PROGRAM, "run", job_path, *map(str, cluster.arguments)], capture_output=True, check=False)
    assert process.returncode in (0, 2), process.stderr
    check_promise(process.returncode == 2, "the copy's rows were counted")


@pytest.mark.parametrize("difference", ["cell", "header", "partition"])
def test_accepts_compressed_file_beside_similar_one(cluster, tmp_path, difference):
    job_path = write_job(tmp_path, create_job())
    table = create_table(note=np.zeros(1200, int))
    for index, name in enumerate(["a.csv", "a.csv.gz"]):
        path = tmp_path / "data" / f"region={index if difference == 'partition' else 0}" / name
        path.parent.mkdir(exist_ok=True)
        with pyarrow.output_stream(path) as stream:
            pyarrow.csv.write_csv(table, stream)
        if difference == "cell":
            table = create_table(note=(np.arange(1200) == 7).astype(int))
        if difference == "header":
            table = create_table(text=np.zeros(1200, int))
    assert json.loads(cluster.compute_policy(job_path))["row_count"] == 2400


@pytest.mark.parametrize(
    ("name", "is_refused"),
    [("disk/term=36/a.csv.gz", True), ("copy/a.csv.gz", True), ("copy/term=60/a.csv.gz", False)],
)
def test_compares_local_csv_file_with_compressed_files(tmp_path, name, is_refused):
    for path in (tmp_path / "disk/term=36/a.csv", tmp_path / name):
        path.parent.mkdir(parents=True, exist_ok=True)
        with pyarrow.output_stream(path) as stream:
            pyarrow.csv.write_csv(create_table(), stream)
    paths = ["local://term=36"] + [str(tmp_path / name)] * name.startswith("copy")
    job = create_job(input={"paths": paths, "expected_row_count": 2400})
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker("--data-directory", tmp_path / "disk")
        response = worker.send_request("POST", "/v1/inventories", {"job": job})
    assert b"have the same content" in response.body if is_refused else response.document["digest"]


def test_accepts_same_bytes_in_two_partitions_and_in_files_without_rows(cluster, tmp_path):
    job_path = write_job(tmp_path, create_job(), [create_table()[:0]] * 2)
    for region in "ab":
        (tmp_path / f"data/region={region}").mkdir()
        pyarrow.parquet.write_table(create_table(), tmp_path / f"data/region={region}/0.parquet")
    assert json.loads(cluster.compute_policy(job_path))["row_count"] == 2400


def test_accepts_files_with_equal_footers_that_differ_in_one_value(cluster, tmp_path):
    job_path = write_job(tmp_path, create_job())
    for index in range(2):
        values = np.arange(20_000.0)
        values[7] += index
        path = tmp_path / f"data/{index}.parquet"
        pyarrow.parquet.write_table(create_table(20_000, x=values), path, compression=None, use_dictionary=False)
    first, second = (path.read_bytes() for path in (tmp_path / "data").iterdir())
    assert first[1000:] == second[1000:]
    assert json.loads(cluster.compute_policy(job_path))["row_count"] == 40_000


def test_accepts_data_frame_with_equal_slices():
    data = pyarrow.concat_tables([create_table(FILE_ROW_COUNT)] * 2).to_pandas()
    policy = run_local_job(create_job(), data, program=PROGRAM, options=["--threads", "2"]).policy
    assert policy.nodes.row_count[0] == 2 * FILE_ROW_COUNT


@pytest.mark.parametrize(
    ("first", "second"), [("36", "36.0"), ("True", "true"), ("null", "__HIVE_DEFAULT_PARTITION__")]
)
def test_refuses_copy_under_another_spelling_of_a_partition_value(cluster, tmp_path, first, second):
    job_path = write_job(tmp_path, create_job())
    for value in (first, second):
        (tmp_path / f"data/term={value}").mkdir()
        pyarrow.parquet.write_table(create_table(), tmp_path / f"data/term={value}/0.parquet")
    assert "have the same content" in cluster.read_refusal(job_path)
    policy = cluster.compute_policy(write_job(tmp_path, create_job(input={"reader_version": 3})))
    assert json.loads(policy)["row_count"] == 2400


@pytest.mark.parametrize(
    ("shared_name", "reader_version", "is_refused"),
    [
        ("disk/term=36/0.parquet", 4, True),
        ("copy/term=36.0/0.parquet", 4, True),
        ("copy/0.parquet", 4, True),
        ("copy/term=60/0.parquet", 4, False),
        ("disk/term=36/0.parquet", 3, False),
    ],
)
def test_compares_local_files_with_shared_files(tmp_path, shared_name, reader_version, is_refused):
    for name in ("disk/term=36/0.parquet", shared_name):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        pyarrow.parquet.write_table(create_table(), tmp_path / name)
    paths = ["local://term=36", str(tmp_path / shared_name)]
    job = create_job(input={"paths": paths, "expected_row_count": 2400, "reader_version": reader_version})
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker("--data-directory", tmp_path / "disk")
        response = worker.send_request("POST", "/v1/inventories", {"job": job})
    assert b"have the same content" in response.body if is_refused else response.document["digest"]
