import datetime
import json
import os
import signal

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet
import pytest
from deployment import Deployment
from s3_servers import ACCESS_KEY, BUCKET, run_minio
from saved_policies import list_leaves, save_policy, write_random_job
from support.jobs import create_job, create_table, write_job
from support.program import Cluster, read_json, run_command, start_command, wait_until


@pytest.fixture(scope="module")
def policy_path(cluster, tmp_path_factory):
    job = create_job(features=["x"], categorical=None)
    return save_policy(cluster, write_job(tmp_path_factory.mktemp("policy"), job, [create_table()]))[0]


@pytest.fixture
def run_apply(cluster, policy_path, tmp_path):
    def run_with_keys(*keys, output="output", exit_code=0):
        options = [f"--key={key}" for key in keys] + ["--output", output, *cluster.arguments]
        return run_command("apply", policy_path, "data", *options, cwd=tmp_path, exit_code=exit_code)

    return run_with_keys


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.name not in ("_JOB", "_SIGNATURE")}


@pytest.mark.parametrize("seed", range(100, 124))
def test_reproduces_policy_counts_on_training_rows(cluster, tmp_path, seed):
    job_path, table = write_random_job(tmp_path, seed)
    path, policy = save_policy(cluster, job_path)
    options = ["--key", "row", "--output", tmp_path / "output", "--workers", 1 + seed % 5, *cluster.arguments]
    summary = read_json("apply", path, tmp_path / "data", "--training-filter", "--distinct-spellings", *options)

    output = {
        name: np.array(values) for name, values in pyarrow.parquet.read_table(tmp_path / "output").to_pydict().items()
    }
    rows = output["row"].astype(int)
    assert len(rows) == len(set(rows)) == policy["row_count"] == summary["row_count"]
    treatments = policy["settings"]["treatment"]["values"]
    classes = (2 * np.array([treatments.index(name) for name in table["offer"].to_pylist()]) + table["accepted"])[rows]

    def count_classes(mask):
        return np.bincount(classes[mask], minlength=2 * len(treatments)).reshape(-1, 2).tolist()

    for leaf in list_leaves(policy):
        assert (
            count_classes((output["leaf"] == leaf["id"]) & (output["treatment"] == leaf["treatment"])) == leaf["counts"]
        )
    for cutoff in policy["cutoffs"]:
        in_scope = (output["leaf"] == cutoff["node"]) | (cutoff["node"] == 1)
        is_selected = output["cutoff_" + cutoff["name"]]
        assert count_classes(in_scope & is_selected) == cutoff["counts"]
        if cutoff["name"].startswith("uplift"):
            expected = np.where(is_selected, cutoff["treatment"], None)
            assert (output["treatment_" + cutoff["name"]] == expected)[in_scope].all()


def test_copies_keys_exactly_without_label_or_treatment(tmp_path, run_apply):
    keys = pa.table(
        {
            'signed "key"': [2**63 - 1, -(2**63), 2**53 + 1, None],
            "unsigned": pa.array([2**64 - 1, 0, None, 1], pa.uint64()),
            "small": [-(2**53), 1, None, 3],
            "text": [" 007 ", "NA", "ü", None],
            "flag": [True, None, False, True],
            "x": [0.1, np.inf, None, -1e300],
        }
    )
    write_job(tmp_path, {}, [keys])
    run_apply(*keys.column_names)
    output = pyarrow.parquet.read_table(tmp_path / "output")
    assert output.column_names == [*keys.column_names, "leaf", "treatment", "cutoff_mail", "treatment_mail"]
    assert output.select(keys.column_names) == keys
    assert output.schema.types[-4:] == [pa.int64(), pa.string(), pa.bool_(), pa.string()]


def test_copies_date_time_and_timestamp_keys_exactly(tmp_path, run_apply):
    keys = {
        "date": pa.array([datetime.date.min, None, datetime.date.max]),
        "time_ms": pa.array([0, None, 86_399_999], pa.time32("ms")),
        "time_us": pa.array([0, None, 86_399_999_999], pa.time64("us")),
        "time_ns": pa.array([0, None, 86_399_999_999_999], pa.time64("ns")),
    } | {
        f"timestamp_{unit}_{zone}": pa.array([-1, None, maximum], pa.timestamp(unit, zone))
        for unit, maximum in [("ms", 2**41 + 1), ("us", 2**53 + 1), ("ns", 2**63 - 1)]
        for zone in [None, "UTC"]
    }
    write_job(tmp_path, {}, [pa.table(keys | {"x": [0, 1, 2]})])
    run_apply(*keys)
    assert pyarrow.parquet.read_table(tmp_path / "output", columns=list(keys)) == pa.table(keys)


def write_int96_timestamps(directory, timestamps):
    (directory / "data").mkdir()
    table = pa.table({"time": timestamps, "x": range(len(timestamps))})
    pyarrow.parquet.write_table(table, directory / "data/part.parquet", use_deprecated_int96_timestamps=True)


def test_copies_int96_timestamp_key_as_nanoseconds(tmp_path, run_apply):
    timestamps = pa.array([-86_400 * 10**9, None, 2**62 + 1], pa.timestamp("ns"))
    write_int96_timestamps(tmp_path, timestamps)
    run_apply("time")
    assert pyarrow.parquet.read_table(tmp_path / "output")["time"].combine_chunks() == timestamps


def test_refuses_int96_timestamp_key_that_overflows_nanoseconds(tmp_path, run_apply):
    write_int96_timestamps(tmp_path, pa.array([0, 2**57], pa.timestamp("us")))
    assert "row_index=1: an INT96 key must be in the years" in run_apply("time", exit_code=2).stderr


def test_refuses_timestamp_key_if_files_differ_in_unit(tmp_path, run_apply):
    write_job(tmp_path, {}, [pa.table({"time": pa.array([1], pa.timestamp(unit)), "x": [0]}) for unit in ["ms", "us"]])
    assert "its files have 2 different types" in run_apply("time", exit_code=2).stderr


@pytest.mark.parametrize("key_type", [pa.date32(), pa.time32("ms"), pa.uint64(), pa.float64(), pa.bool_()], ids=str)
def test_key_keeps_its_type_beside_file_with_null_type(tmp_path, run_apply, key_type):
    expected = pa.array([None, 1], pa.int32()).cast(key_type)
    write_job(tmp_path, {}, [pa.table({"id": keys, "x": [0]}) for keys in [pa.nulls(1), expected[1:]]])
    run_apply("id")
    assert pyarrow.parquet.read_table(tmp_path / "output")["id"].combine_chunks() == expected


def test_writes_key_as_text_if_files_differ_in_type(tmp_path, run_apply):
    write_job(tmp_path, {}, [pa.table({"id": [2**62 + 1], "x": [0]})], [pa.table({"id": ["007"], "x": [1]})])
    run_apply("id")
    assert pyarrow.parquet.read_table(tmp_path / "output")["id"].to_pylist() == ["007", str(2**62 + 1)]


@pytest.mark.parametrize(
    ("columns", "key", "output", "message"),
    [
        ({"x": [0]}, "id", "output", '"id": it is missing or duplicated in 1 of 1 files'),
        ({"id": [0]}, "id", "output", 'column "x" is missing'),
        ({"x": [0], "leaf": [0]}, "leaf", "output", "is the name of a decision column"),
        ({"x": [0], "id": [[1]]}, "id", "output", "its type is unsupported"),
        ({"x": [0], "id": pa.array([2**63], pa.decimal128(38))}, "id", "output", "must fit in int64"),
        ({"x": [0]}, "x", "data/output", "is inside the input"),
        ({"x": [0]}, "x", "job.json/output", "Not a directory"),
    ],
)
def test_refuses_invalid_request_before_writing(tmp_path, run_apply, columns, key, output, message):
    write_job(tmp_path, {}, [pa.table(columns)])
    assert message in run_apply(key, output=output, exit_code=2).stderr
    assert not (tmp_path / output).exists()


@pytest.mark.parametrize("is_stored_as_integer", [False, True])
def test_copies_decimal_key_beyond_float64(tmp_path, run_apply, is_stored_as_integer):
    keys = [10**17 + 1, 1 - 10**18, None, -1, 0, -256]
    write_job(tmp_path, {})
    table = pa.table({"id": pa.array(keys, pa.decimal128(18)), "x": [0] * len(keys)})
    pyarrow.parquet.write_table(table, tmp_path / "data/a.parquet", store_decimal_as_integer=is_stored_as_integer)
    run_apply("id")
    assert pyarrow.parquet.read_table(tmp_path / "output")["id"].to_pylist() == keys


def test_keeps_earlier_output_and_other_files(tmp_path, run_apply):
    write_job(tmp_path, {}, [create_table()])
    run_apply("x")
    expected_files = read_files(tmp_path / "output")
    assert "is not empty" in run_apply("channel", exit_code=2).stderr
    (tmp_path / "output/_JOB").unlink()
    assert "is not empty" in run_apply("x", exit_code=2).stderr
    assert read_files(tmp_path / "output") == expected_files


def test_writes_no_success_marker_if_a_row_is_invalid(tmp_path, run_apply):
    write_job(tmp_path, {}, [pa.table({"x": ["1"]}), pa.table({"x": ["high"]})])
    assert '"high" is not a number' in run_apply("x", exit_code=2).stderr
    assert "_SUCCESS" not in read_files(tmp_path / "output")


def test_writes_each_row_once_when_workers_are_killed_and_paused(policy_path, tmp_path):
    bounds = np.cumsum([0, *[300_007, 1, 90_000] * 30])
    tables = (pa.table({"id": ids, "x": np.sin(ids % 1000)}) for ids in map(np.arange, bounds, bounds[1:]))
    write_job(tmp_path, {}, tables)
    output = tmp_path / "output"
    with Cluster(
        tmp_path / "cluster", 5, ("--threads", 1, "--memory-limit", "1GiB", "--failure-timeout", "1s")
    ) as cluster:
        arguments = ["apply", policy_path, tmp_path / "data", "--key", "id", *cluster.arguments, "--workers", 5]
        run_command(*arguments, "--output", tmp_path / "expected")
        pids = [worker["pid"] for worker in cluster.list_workers()]
        process = start_command(*arguments, "--output", output)
        wait_until(lambda: any(output.glob("part-*")))
        for pid, signal_number in zip(pids[:4], [signal.SIGKILL, signal.SIGSTOP] * 2, strict=True):
            os.kill(pid, signal_number)
        assert not (output / "_SUCCESS").exists()
        wait_until(lambda: len(list(output.glob("part-*"))) >= 35)
        os.kill(pids[1], signal.SIGCONT)
        errors = process.communicate(timeout=300)[1]
        os.kill(pids[3], signal.SIGCONT)
        assert process.returncode == 0, errors

    assert read_files(output) == read_files(tmp_path / "expected")
    assert np.array_equal(np.sort(pyarrow.parquet.read_table(output, columns=["id"])["id"]), np.arange(bounds[-1]))
    assert json.loads((output / "_SUCCESS").read_text())["file_count"] == 45


def test_writes_rows_of_files_that_only_one_worker_can_read(policy_path, tmp_path):
    table = create_table()
    job = {"input": {"paths": ["local://data"], "expected_row_count": len(table)}, "label": {"column": "unused"}}
    parameters = {"policy": json.loads(policy_path.read_text()), "keys": ["x"], "output": str(tmp_path / "output")}
    with Deployment(tmp_path) as deployment:
        for name, rows in {"a": table[:500], "b": table[500:]}.items():
            (tmp_path / name / "data").mkdir(parents=True)
            pyarrow.parquet.write_table(rows, tmp_path / name / f"data/{name}.parquet")
            worker = deployment.start_worker("--data-directory", tmp_path / name)
        job["input"]["inventory"] = worker.request_document("/v1/inventories", {"job": job})["digest"]
        worker.run_job(job, kind="apply", parameters=parameters)
    assert pyarrow.parquet.read_table(tmp_path / "output")["x"] == table["x"]


def test_writes_to_s3_once(policy_path, tmp_path):
    table = create_table()
    write_job(tmp_path, {}, [table[:500], table[500:]])
    arguments = ["apply", policy_path, tmp_path / "data", "--key", "x", "--output", f"s3://{BUCKET}/decisions"]
    with run_minio(tmp_path / "minio") as variables:
        environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | variables
        run_command(*arguments, "--workers", 2, env=environment)
        assert "is not empty" in run_command(*arguments, env=environment, exit_code=2).stderr
        file_system = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY,
            secret_key=ACCESS_KEY,
            region="us-east-1",
            endpoint_override=variables["AWS_ENDPOINT_URL"],
        )
        assert pyarrow.parquet.read_table(f"{BUCKET}/decisions", filesystem=file_system)["x"] == table["x"]
        assert json.loads(file_system.open_input_file(f"{BUCKET}/decisions/_SUCCESS").read())["row_count"] == len(table)
