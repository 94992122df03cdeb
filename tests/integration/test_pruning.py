"""A filter's pruning of files and row groups changes no result and no refusal."""

import datetime
import json
import os
import re
import urllib.parse

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.fs
import pyarrow.parquet
import pytest
from delta_logs import TYPE_NAMES, DeltaLog, create_metadata, create_protocol
from deltalake import write_deltalake
from s3_servers import ACCESS_KEY, BUCKET, run_minio
from support.jobs import create_job, create_table, replace_values, write_job
from support.program import read_json, run_command

SEED_COUNT = int(os.environ.get("EXACTSPLIT_PRUNING_SEED_COUNT", "32"))
PARTITION_ROW_COUNT = 600
DATES = [datetime.date(2024, 1, day) for day in (1, 2, 10, 11)]
# The values of the column "part", the operands of its conditions, and its possible declared types.
DOMAINS = [
    ([1, 2, 10, 2**53 + 1, -999, None], [1, 2, 9.5, 2**53, -999], [None]),
    ([0.1, -0.0, 2.5, float("nan"), 1e300, None], [0, 0.1, 2.5], [None, "number"]),
    (["a", "b", "B", "é", "a b", None], ["a", "b", "é", "B"], [None, "text"]),
    (["1", "2", "10", "x", "-999", None], [1, 2, 5], [None, "number"]),
    (["1.1", "1.10", "01", "1", "2", "v"], ["1.1", "1", "2"], [None, "text"]),
    ([*DATES, None], ["2024-01-02", "2024-01-10", 3], [None, "date"]),
    (["2024-01-01", "2024-01-10", "1/2/2024", "soon", None], ["2024-01-01", "2024-01-05"], [None, "date", "text"]),
    (["12.31.2023", "01.02.2024", "02.01.2024", None], ["01.02.2024", "01.15.2024"], [{"date": "%m.%d.%Y"}]),
]


def create_case(seed):
    """Returns one table for each value of "part", and a job whose filter compares it. Some rows are invalid."""
    random = np.random.default_rng(seed)

    def choose_element(elements):
        return elements[random.integers(len(elements))]

    values, operands, types = DOMAINS[seed % len(DOMAINS)]
    tables = []
    for index, value in enumerate(values):
        part = pa.array([value] * PARTITION_ROW_COUNT, pa.array(values).type)
        table = create_table(PARTITION_ROW_COUNT, seed * 10 + index, part=part)
        for name in ("x", "offer"):
            table = replace_values(table, name, {7: "invalid"} if random.random() < 0.06 else {})
        tables.append(table)
    operator = choose_element(["==", "!=", "<", ">=", "in"])
    operand = operands[:2] if operator == "in" else choose_element(operands)
    conditions = [{"column": "part", "op": operator, "value": operand}]
    if random.random() < 0.4:
        conditions.insert(random.integers(2), {"column": "x", "op": "<", "value": 1})
    column_type = choose_element(types)
    job = create_job(
        types={"part": column_type} if column_type else None,
        missing_values={"part": [-999]} if -999 in operands and random.random() < 0.5 else None,
        input={"filter": conditions},
    )
    return values, tables, job


def compute_outcome(cluster, directory, job, **input_members):
    """Returns the policy, or else the refusal without its directory."""
    job_path = write_job(directory, job | {"input": job["input"] | input_members})
    try:
        return cluster.compute_policy(job_path, 3)
    except AssertionError:
        return "refused: " + cluster.read_refusal(job_path).replace(str(directory), "")


def write_partition(directory, value, table, suffix="parquet"):
    name = "__HIVE_DEFAULT_PARTITION__" if value is None else urllib.parse.quote(str(value), safe="")
    path = directory / f"data/batch=1/part={name}/rows.{suffix}"
    path.parent.mkdir(parents=True)
    (pyarrow.csv.write_csv if suffix == "csv" else pyarrow.parquet.write_table)(table, path)
    return path


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_pruned_directories_give_outcome_of_unpruned_ones(cluster, tmp_path, seed):
    values, tables, job = create_case(seed)
    for index, (value, table) in enumerate(zip(values, tables, strict=True)):
        table, suffix = table.drop_columns("part"), "csv" if (seed + index) % 4 == 0 else "parquet"
        write_partition(tmp_path / "pruned", value, table, suffix)
        # A file that stores the column of any of its directories is not pruned.
        write_partition(tmp_path / "unpruned", value, table.append_column("batch", [[1] * len(table)]), suffix)
    actual, expected = (compute_outcome(cluster, tmp_path / name, job) for name in ("pruned", "unpruned"))
    # Of several invalid rows, a refusal names whichever a worker reads first.
    if expected.startswith("refused"):
        assert actual.startswith("refused")
        assert re.findall(r"\d+ of \d+ rows|all \d+ rows", actual) == re.findall(
            r"\d+ of \d+ rows|all \d+ rows", expected
        )
    else:
        assert actual == expected


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_table_and_sorted_row_groups_give_outcome_of_shuffled_rows(cluster, tmp_path, seed):
    _, tables, job = create_case(seed)
    rows = pa.concat_tables(tables)
    shuffled_rows = rows.take(np.random.default_rng(seed).permutation(len(rows)))
    pyarrow.parquet.write_table(shuffled_rows, tmp_path / "shuffled.parquet")
    options = {"row_group_size": [600, 250, 77][seed % 3], "write_page_index": seed % 2 == 0}
    pyarrow.parquet.write_table(rows, tmp_path / "sorted.parquet", **options)
    paths = ["shuffled.parquet", "sorted.parquet"]
    # deltalake spells 1e300 with more digits than a directory's name may have.
    if not pa.types.is_floating(rows["part"].type):
        write_deltalake(tmp_path / "table", rows, partition_by=["part"])
        paths.append("table")
    outcomes = [compute_outcome(cluster, tmp_path, job, paths=[path]) for path in paths]
    assert len({"refused" if outcome.startswith("refused") else outcome for outcome in outcomes}) == 1, outcomes


def test_skips_row_groups_between_deleted_rows(cluster, tmp_path):
    table = create_table(6000, day=np.arange(6000) // 500)
    log = DeltaLog(tmp_path / "table")
    action = log.write_file("a.parquet", table, row_group_size=500)
    log.commit_actions(create_protocol("deletionVectors"), create_metadata(TYPE_NAMES | {"day": "long"}), action)
    deleted_rows = sorted({*range(0, 6000, 7), *range(1490, 2010), 2499, 2500})
    log.commit_actions(*log.delete_rows(action, deleted_rows))
    rows = table.take(np.random.default_rng(0).permutation(np.setdiff1d(np.arange(6000), deleted_rows)))
    job = create_job(input={"filter": [{"column": "day", "op": "in", "value": [2, 4, 5, 10]}]})
    expected = cluster.compute_policy(write_job(tmp_path, job, [rows]))
    assert compute_outcome(cluster, tmp_path, job, paths=["table"]) == expected


def test_contradicting_stored_column_is_refused_in_a_removed_directory(cluster, tmp_path):
    for value in (1, 2):
        write_partition(tmp_path, value, create_table(seed=value, part=[1] * 1200))
    job = create_job(input={"filter": [{"column": "part", "op": "==", "value": 1}]})
    assert "part=2" in cluster.read_refusal(write_job(tmp_path, job))


def test_each_command_counts_pruned_rows(cluster, tmp_path):
    tables = [create_table(3000, day, id=np.arange(3000) + 3000 * day) for day in range(3)]
    for day, table in enumerate(tables):
        write_partition(tmp_path, day, table)
    flat_path, policy_path = tmp_path / "flat.parquet", tmp_path / "policy.json"
    rows = pa.concat_tables(tables).append_column("part", [np.repeat([0, 1, 2], 3000)])
    pyarrow.parquet.write_table(rows.append_column("batch", [[1] * 9000]), flat_path)
    policy_path.write_text(cluster.compute_policy(write_job(tmp_path / "training", create_job(), [create_table()])))

    def run_commands(path):
        options = [path, "--filter", "part == 1", *cluster.arguments]
        output = tmp_path / f"output_{path.stem}"
        run_command("apply", policy_path, *options, "--key=id", "--output", output)
        summary = json.loads((output / "_SUCCESS").read_text())
        results = [read_json("evaluate", policy_path, *options), read_json("diff", policy_path, policy_path, *options)]
        assert [result["filtered_row_count"] for result in [summary, *results]] == [6000] * 3
        return [pyarrow.parquet.read_table(output), *(result | {"inventory": ""} for result in results)]

    assert run_commands(tmp_path / "data") == run_commands(flat_path)


@pytest.mark.parametrize("is_remote", [False, True])
def test_one_day_of_ten_reads_a_fraction_of_the_bytes(tmp_path, is_remote):
    random = np.random.default_rng(0)
    features = {f"f{index}": random.normal(size=200_000) for index in range(20)}
    rows = create_table(200_000, day=np.arange(200_000) // 20_000, **features)
    directory = tmp_path / "input"
    pyarrow.parquet.write_to_dataset(rows, directory / "hive", partition_cols=["day"])
    write_deltalake(directory / "table", rows, partition_by=["day"])
    pyarrow.parquet.write_table(rows, directory / "sorted.parquet", row_group_size=20_000)

    def run_job(path, variables, conditions):
        root = f"s3://{BUCKET}/input" if is_remote else directory
        job = create_job(features=["x", "channel", *features], input={"paths": [f"{root}/{path}"]} | conditions)
        report_path = tmp_path / "report.json"
        arguments = ["run", write_job(tmp_path, job), "--workers=2", "--threads=1", "--report", report_path]
        policy = run_command(*arguments, env=os.environ | variables).stdout
        report = json.loads(report_path.read_text())
        return policy, report["input_bytes_read"], sum(worker["row_count"] for worker in report["workers"])

    def compare_layouts(variables):
        conditions = {"filter": [{"column": "day", "op": "==", "value": 3}]}
        _, day_bytes, _ = run_job("hive/day=3", variables, {})
        policies, sizes, row_counts = zip(
            *(run_job(path, variables, conditions) for path in ("hive", "table", "sorted.parquet")), strict=True
        )
        assert len(set(policies)) == 1
        assert max(sizes) < 2 * day_bytes
        assert row_counts == (20_000, 20_000, 200_000)

    if not is_remote:
        return compare_layouts({})
    with run_minio(tmp_path / "minio") as variables:
        file_system = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY,
            secret_key=ACCESS_KEY,
            region="us-east-1",
            endpoint_override=variables["AWS_ENDPOINT_URL"],
        )
        pyarrow.fs.copy_files(directory, f"{BUCKET}/input", destination_filesystem=file_system)
        compare_layouts(variables)


@pytest.mark.parametrize("layout", ["directories", "row_groups"])
def test_evaluation_finds_its_customers_in_the_filtered_training_rows(cluster, tmp_path, layout):
    first_rows = create_table(20_000, customer=np.random.default_rng(1).permutation(20_000))
    for part in (0, 1):
        write_partition(tmp_path, part, first_rows)
    path = tmp_path / "data"
    if layout == "row_groups":
        rows, path = pa.concat_tables([first_rows] * 2), tmp_path / "sorted.parquet"
        pyarrow.parquet.write_table(rows.append_column("part", [np.repeat([0, 1], 20_000)]), path, 20_000)
    job = create_job(input={"paths": [str(path)], "filter": [{"column": "part", "op": "==", "value": 0}]})
    policy_path = tmp_path / "policy.json"
    policy_path.write_text(cluster.compute_policy(write_job(tmp_path, job)))
    result = run_command("evaluate", policy_path, path, "--filter", "part == 1", *cluster.arguments, exit_code=2)
    assert '"customer"' in result.stderr


@pytest.mark.parametrize("options", [["--value"], []])
@pytest.mark.parametrize("is_old_stratified", [True, False])
def test_diff_prunes_by_the_missing_values_of_the_policy_whose_rows_it_counts(
    cluster, tmp_path, is_old_stratified, options
):
    random = np.random.default_rng(2)
    regions = random.choice(["north", "south", "unknown"], 6000)
    rows = create_table(6000, region=regions, wave=random.integers(2, size=6000))
    job = create_job(features=["x", "region"], categorical=["region"])
    jobs = [job | {"treatment": job["treatment"] | {"strata": "wave"}}, job | {"missing_values": {"*": ["unknown"]}}]
    paths = [tmp_path / "old.json", tmp_path / "new.json"]
    for path, document in zip(paths, jobs if is_old_stratified else jobs[::-1], strict=True):
        path.write_text(cluster.compute_policy(write_job(tmp_path / path.stem, document, [rows])))
    pyarrow.parquet.write_table(rows, tmp_path / "flat.parquet")
    pyarrow.parquet.write_to_dataset(rows, tmp_path / "partitioned", partition_cols=["region"])
    options = ["--filter", "region != north", *options, *cluster.arguments]
    results = [read_json("diff", *paths, tmp_path / name, *options) for name in ("flat.parquet", "partitioned")]
    is_unknown_counted = "--value" in options or not is_old_stratified
    assert results[0]["row_count"] == np.sum(regions != "north" if is_unknown_counted else regions == "south")
    assert results[0] == results[1]
