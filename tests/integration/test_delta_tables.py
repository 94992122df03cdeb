"""Jobs on Delta Lake tables."""

import datetime
import json
import os
import re
import shutil
import subprocess
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet
import pytest
from delta_logs import TYPE_NAMES, DeltaLog, create_metadata, create_protocol
from deltalake import DeltaTable, QueryBuilder, write_deltalake
from s3_servers import ACCESS_KEY, BUCKET, run_minio
from support.jobs import create_job, create_table, replace_values, write_job
from support.program import REPOSITORY, read_json, read_line, run_command

SHARED_TABLES = sorted((REPOSITORY.parent / "shared/tables/delta").glob("*.tar.zst"))
UTC = datetime.UTC


def write_table_job(directory, job=None, **input_members):
    return write_job(directory, (job or create_job()) | {"input": {"paths": ["table"]} | input_members})


def remove_rows(table, row_indices):
    return table.take(np.setdiff1d(np.arange(table.num_rows), row_indices))


def create_log(directory, table, row_indices=(), storage_type="u", **options):
    """Version 0 has `table` in one file, and version 1 deletes `row_indices` if there are any."""
    log = DeltaLog(directory / "table")
    action = log.write_file("part 0%.parquet", table, **options)
    type_names = TYPE_NAMES | dict.fromkeys(set(table.column_names) - set(TYPE_NAMES), "long")
    log.commit_actions(create_protocol("deletionVectors"), create_metadata(type_names), action)
    if len(row_indices):
        log.commit_actions(*log.delete_rows(action, row_indices, storage_type))
    return log


@pytest.fixture
def check_policy(cluster, tmp_path):
    """Compares the policy of the table with that of `rows` in one plain file."""

    def compare_policies(rows, job=None, filter=None, **input_members):
        conditions = {"filter": filter} if filter else {}
        plain_job = (job or create_job()) | {"input": conditions}
        expected = cluster.compute_policy(write_job(tmp_path / "plain", plain_job, [rows]))
        job_path = write_table_job(tmp_path, job, **conditions, **input_members)
        assert [cluster.compute_policy(job_path, worker_count) for worker_count in (1, 3)] == [expected] * 2

    return compare_policies


@pytest.fixture(scope="module")
def read_rows(cluster, tmp_path_factory):
    """Returns a table's columns as `apply` copies them."""
    directory = tmp_path_factory.mktemp("policy")
    job = create_job(features=["x"], categorical=None, cutoffs=None, tree={"max_depth": 0})
    (directory / "policy.json").write_text(cluster.compute_policy(write_job(directory, job, [create_table()])))

    def copy_columns(path, names, *options):
        output = tmp_path_factory.mktemp("apply") / "output"
        keys = [f"--key={name}" for name in names]
        run_command("apply", directory / "policy.json", path, *keys, *options, "--output", output, *cluster.arguments)
        return pyarrow.parquet.read_table(output, columns=names)

    return copy_columns


def list_sorted_rows(table):
    return sorted(table.to_pylist(), key=repr)


@pytest.mark.parametrize("partition_names", [None, ["channel", "accepted"]])
def test_each_version_gives_policy_of_its_rows(check_policy, tmp_path, partition_names):
    table = create_table(channel=pa.array(["a b", "c%20/d", None, "é=*"] * 300))
    write_deltalake(tmp_path / "table", table, partition_by=partition_names)
    DeltaTable(tmp_path / "table").delete("x > 1")
    DeltaTable(tmp_path / "table").create_checkpoint()
    write_deltalake(tmp_path / "table", create_table(seed=1), mode="append")
    remaining = table.filter(table["x"].to_numpy() <= 1)
    check_policy(table, snapshot={"version": 0})
    for version in (0, 1):
        (tmp_path / f"table/_delta_log/{version:020}.json").unlink()
    check_policy(remaining, snapshot={"version": 1})
    check_policy(pa.concat_tables([remaining, create_table(seed=1)]))


@pytest.mark.parametrize("storage_type", ["i", "u", "p"])
@pytest.mark.parametrize("use_dictionary", [False, True])
def test_deleted_rows_are_not_counted_filtered_or_written(
    check_policy, read_rows, tmp_path, storage_type, use_dictionary
):
    random = np.random.default_rng(1)
    table = create_table(20_000, id=pa.array(np.arange(20_000), mask=random.random(20_000) < 0.1))
    row_indices = np.union1d(random.choice(20_000, 3000), [0, *range(4000, 4200), *range(19_990, 20_000)])
    options = {"row_group_size": 7000, "data_page_size": 2000, "write_page_index": use_dictionary}
    create_log(tmp_path, table, row_indices, storage_type, use_dictionary=use_dictionary, **options)
    expected = remove_rows(table, row_indices)
    check_policy(expected, filter=[{"column": "x", "op": "<", "value": 1}])
    assert read_rows(tmp_path / "table", table.column_names) == expected


def test_deleted_rows_are_not_validated_and_errors_name_stored_row_indices(cluster, check_policy, tmp_path):
    table = replace_values(create_table(), "offer", {3: "unknown", 700: "unknown"}).select(list(TYPE_NAMES))
    log = create_log(tmp_path, table, [0, 1, 3])
    assert "row_index=700" in cluster.read_refusal(write_table_job(tmp_path))
    action = json.loads(log.get_commit_path(1).read_text().splitlines()[1])
    log.commit_actions(*log.delete_rows(action, [0, 1, 3, 700]))
    check_policy(remove_rows(table, [0, 1, 3, 700]))


def test_cached_rows_are_not_used_for_other_deletes_constants_or_mappings(check_policy, tmp_path):
    table = create_table(y=np.random.default_rng(5).normal(size=1200))
    log = DeltaLog(tmp_path / "table")
    actions = [log.write_file(f"{name}.parquet", table.drop_columns("channel"), {"channel": name}) for name in "ab"]
    protocol = create_protocol("deletionVectors", "columnMapping")
    log.commit_actions(protocol, create_metadata(TYPE_NAMES, ["channel"], "name"), *actions)

    def create_rows(channel, row_indices):
        first, second = (table.set_column(1, "channel", [[name] * 1200]) for name in ("a", channel))
        return pa.concat_tables([remove_rows(first, row_indices), second])

    for row_indices in (range(0, 1200, 2), range(1, 1200, 2)):
        removal, actions[0] = log.delete_rows(actions[0], row_indices)
        log.commit_actions(actions[0], removal)
        check_policy(create_rows("b", row_indices))
    log.commit_actions({"add": actions[1]["add"] | {"partitionValues": {"channel": "a"}}})
    check_policy(create_rows("a", row_indices))
    log.commit_actions(create_metadata(TYPE_NAMES, ["channel"], "name", {"x": "y"}))
    check_policy(create_rows("a", row_indices).drop_columns("x").rename_columns({"y": "x"}))


@pytest.mark.parametrize("mode", ["name", "id"])
def test_maps_renamed_dropped_and_added_columns(cluster, check_policy, tmp_path, mode):
    table = create_table()
    names = ["score", "channel", "offer", "accepted"]
    field_ids = [1, 9, 3, 4]  # The stored "channel" was dropped, and a column of that name was added.
    fields = [
        pa.field(name, field.type, metadata={"PARQUET:field_id": str(field_id)})
        for name, field, field_id in zip(names, table.schema, field_ids, strict=True)
    ]
    log = DeltaLog(tmp_path / "table")
    action = log.write_file("a.parquet", pa.table(table.columns, schema=pa.schema(fields)))
    physical_names = {"x": "score" if mode == "name" else "other", "channel": "col-2"}
    log.commit_actions(create_protocol("columnMapping"), create_metadata(TYPE_NAMES, (), mode, physical_names), action)
    check_policy(table.set_column(1, "channel", pa.nulls(1200, pa.string())))
    refusal = cluster.read_refusal(write_table_job(tmp_path, create_job(features=["score"], categorical=None)))
    assert 'column "score" is missing from the schema' in refusal
    refusal = cluster.read_refusal(write_table_job(tmp_path, paths=["table/a.parquet"]))
    assert 'its table reads its column "score" as "x"; set input.paths to the table' in refusal


def test_widens_stored_types(read_rows, tmp_path):
    time = datetime.datetime(2024, 2, 29, 1, 2, 3)
    columns = {
        "long": pa.array([-7, None], pa.int8()),
        "double": pa.array([2**31 - 1, None], pa.int32()),
        "decimal(20,0)": pa.array([2**62 + 1, None]),
        "timestamp_ntz": pa.array([time.date(), None]),
        "timestamp": pa.array([time, None], pa.timestamp("ms", "UTC")),
    }
    log = DeltaLog(tmp_path / "table")
    options = [{}, {"use_deprecated_int96_timestamps": True}]
    actions = [log.write_file(f"{index}.parquet", pa.table(columns), **options[index]) for index in (0, 1)]
    log.commit_actions(create_protocol("typeWidening"), create_metadata({name: name for name in columns}), *actions)
    values = [-7, 2.0**31 - 1, 2**62 + 1, datetime.datetime(2024, 2, 29), time.replace(tzinfo=UTC)]
    expected = [dict(zip(columns, values, strict=True)), dict.fromkeys(columns)] * 2
    assert read_rows(log.directory, list(columns)).to_pylist() == expected


@pytest.mark.parametrize(
    ("type_name", "texts", "values", "operand"),
    [
        ("string", ["02134", "null"], pa.array(["02134", "null"]), "null"),
        ("long", ["9007199254740993", "9007199254740992"], pa.array([2**53 + 1, 2**53]), 2**53),
        ("boolean", ["false", "true"], pa.array([False, True]), 1),
        ("float", ["0.1", "-0.0"], pa.array([0.1, 0], pa.float32()), 0),
        ("decimal(10,8)", ["1.50000000", "1E-8"], pa.array([Decimal("1.5"), Decimal("1E-8")]), 1e-8),
        ("date", ["1969-12-31", "2024-02-29"], pa.array([-1, 19782], pa.date32()), "2024-02-29"),
        (
            "timestamp",
            ["1970-01-01T00:00:01Z", "1970-01-02T00:00:00.000000Z"],
            pa.array([10**6, 86400 * 10**6], pa.timestamp("us", "UTC")),
            "1970-01-02",
        ),
    ],
)
def test_partition_values_equal_stored_values(check_policy, tmp_path, type_name, texts, values, operand):
    log = DeltaLog(tmp_path / "table")
    tables = [create_table(seed=seed) for seed in range(3)]
    # The directories contradict the log.
    actions = [
        log.write_file(f"part=7/x=1/{index}.parquet", tables[index], {"part": text})
        for index, text in enumerate([*texts, None])
    ]
    log.commit_actions(create_protocol(), create_metadata(TYPE_NAMES | {"part": type_name}, ["part"]), *actions)
    rows = pa.concat_tables(tables).append_column(
        "part", values.take(pa.array([0] * 1200 + [1] * 1200 + [None] * 1200))
    )
    check_policy(rows, filter=[{"column": "part", "op": "==", "value": operand}])
    if not pa.types.is_temporal(values.type):
        splits = {"max_depth": 2, "min_leaf_rows": 1}
        check_policy(rows, create_job(features=["part"], categorical=["part"], tree=splits))


@pytest.mark.parametrize("has_in_commit_timestamps", [False, True])
def test_time_selects_the_last_earlier_commit(cluster, tmp_path, has_in_commit_timestamps):
    log = DeltaLog(tmp_path / "table")
    for version in range(3):
        seconds = datetime.datetime(2024, 1, 1 + version, tzinfo=UTC).timestamp()
        has_timestamp = has_in_commit_timestamps and version > 0
        information = {"commitInfo": {"inCommitTimestamp": int(seconds) * 1000} if has_timestamp else {}}
        action = log.write_file(f"{version}.parquet", create_table(seed=version))
        log.commit_actions(information, create_protocol(), create_metadata(TYPE_NAMES), action)
        if not has_timestamp:
            os.utime(log.get_commit_path(version), (seconds, seconds))
    for time, row_count in [("2024-01-02T00:30:00+01:00", 1200), ("2024-01-02", 2400), ("2030-01-01", 3600)]:
        policy = cluster.compute_policy(write_table_job(tmp_path, snapshot={"time": time}))
        assert json.loads(policy)["row_count"] == row_count
    assert "the log has only later commits" in cluster.read_refusal(
        write_table_job(tmp_path, snapshot={"time": "2023-12-31"})
    )


def test_time_selects_the_same_version_in_a_copy(cluster, tmp_path):
    times = []
    for seed in range(5):
        write_deltalake(tmp_path / "original", create_table(seed=seed), mode="append")
        times.append(datetime.datetime.now(UTC).isoformat())
    shutil.copytree(tmp_path / "original", tmp_path / "table", copy_function=shutil.copy)
    for version, time in enumerate(times):
        policy = cluster.compute_policy(write_table_job(tmp_path, snapshot={"time": time}))
        assert json.loads(policy)["row_count"] == 1200 * (version + 1)


def test_time_excludes_retried_commits_that_follow_a_later_one(cluster, tmp_path):
    seconds = [10, 50, 30, 20, 60, 90, 80, 70, 65]
    for version, second in enumerate(seconds):
        write_deltalake(tmp_path / "table", create_table(seed=version), mode="append")
        path = tmp_path / f"table/_delta_log/{version:020}.json"
        path.write_text(re.sub(r'"timestamp":\d+', f'"timestamp":{1000 * second}', path.read_text()))
    for second, version in [(25, 0), (40, 0), (55, 3), (66, 4), (85, 4), (90, 8)]:
        time = datetime.datetime.fromtimestamp(second, UTC).isoformat()
        policy = cluster.compute_policy(write_table_job(tmp_path, snapshot={"time": time}))
        assert json.loads(policy)["row_count"] == 1200 * (version + 1), second


@pytest.mark.parametrize("depth", [10, 20_000])
def test_unused_column_may_have_any_depth(cluster, check_policy, tmp_path, depth):
    log = DeltaLog(tmp_path / "table")
    metadata = create_metadata(TYPE_NAMES | {"report": "NESTED"}, mode="Name")
    nested_type = '{"type": "struct", "fields": [{"name": "a", "type": ' * depth + '"long"' + "}]}" * depth
    metadata["metaData"]["schemaString"] = metadata["metaData"]["schemaString"].replace('"NESTED"', nested_type)
    log.commit_actions(create_protocol("columnMapping"), metadata, log.write_file("0.parquet", create_table()))
    check_policy(create_table())
    job = create_job(features=["report"], categorical=None, cutoffs=None)
    assert 'column "report"' in cluster.read_refusal(write_table_job(tmp_path, job))


def test_ignores_an_incomplete_checkpoint(check_policy, tmp_path):
    create_log(tmp_path, create_table())
    (tmp_path / f"table/_delta_log/{0:020}.checkpoint.{2:010}.{2:010}.parquet").write_text("incomplete")
    check_policy(create_table())


@pytest.mark.parametrize(
    ("action", "message"),
    [
        (create_protocol("catalogManaged"), 'the reader feature "catalogManaged" is unsupported'),
        ({"protocol": {"minReaderVersion": 4}}, "minReaderVersion=4 is unsupported"),
        (create_metadata(TYPE_NAMES | {"x": "long"}), "has the type float, which does not widen"),
        (create_metadata(TYPE_NAMES | {"x": "variant"}), 'column "x" has an unsupported type'),
        ({"add": {"path": "part%200%25.parquet", "stats": '{"numRecords":1100}'}}, "but its table records 1100"),
        ({"add": {"path": "absent.parquet"}}, "version 1 has expired or does not exist: its file"),
        ({"add": {"path": "gs://bucket/a.parquet"}}, "expected a path, or the scheme"),
        ({"remove": {"path": "part%200%25.parquet"}}, "version 1 has no rows"),
        ({"add": 1}, "expected an object"),
    ],
)
def test_refuses_unsupported_or_invalid_log(cluster, tmp_path, action, message):
    create_log(tmp_path, create_table()).commit_actions(action)
    assert message in cluster.read_refusal(write_table_job(tmp_path))


@pytest.mark.parametrize(
    ("members", "message"),
    [
        ({"snapshot": {"version": 2}}, "version 2 has expired or does not exist: the last version is 1"),
        ({"snapshot": {"id": "1"}}, 'a Delta table has a "version"'),
        ({"snapshot": {"time": "yesterday"}}, "expected an ISO 8601 time"),
        ({"snapshot": {"version": 0}, "paths": ["data"]}, "names no Delta or Iceberg table"),
        ({"paths": ["table", "data"]}, "set input.paths to the table alone"),
        ({"paths": ["table/part 0%.parquet"]}, "its table has deleted 2 of its rows"),
        ({"paths": ["link.parquet"]}, "its table has deleted 2 of its rows"),
        ({"paths": ["table/*.parquet"]}, "set input.paths to the table"),
    ],
)
def test_refuses_invalid_selection(cluster, tmp_path, members, message):
    create_log(tmp_path, create_table(), [0, 1])
    write_job(tmp_path, create_job(), [create_table()])
    (tmp_path / "link.parquet").symlink_to("table/part 0%.parquet")
    assert message in cluster.read_refusal(write_table_job(tmp_path, **members))


def test_reads_list_of_files_whose_rows_the_table_does_not_change(check_policy, tmp_path):
    create_log(tmp_path, create_table())
    check_policy(create_table(), paths=["table/part 0%.parquet"])


def test_cited_inventory_keeps_its_snapshot(cluster, check_policy, tmp_path):
    write_deltalake(tmp_path / "table", create_table())
    digest = read_line("inventory", write_table_job(tmp_path), *cluster.arguments)
    write_deltalake(tmp_path / "table", create_table(seed=1), mode="append")
    check_policy(create_table(), inventory=digest)
    check_policy(create_table(), inventory=digest, snapshot={"version": 0})
    refusal = cluster.read_refusal(write_table_job(tmp_path, inventory=digest, snapshot={"version": 1}))
    assert 'it has the snapshot {"version":0}' in refusal


def test_verifies_after_commits_and_compaction_and_names_expired_snapshot(cluster, tmp_path):
    directory, policy_path, bundle_path = tmp_path / "table", tmp_path / "policy.json", tmp_path / "bundle"
    for seed in range(2):
        write_deltalake(directory, create_table(seed=seed), mode="append", partition_by=["channel"])
    run_command("run", write_table_job(tmp_path), "--output", policy_path, *cluster.arguments)
    run_command("export", policy_path, "--bundle", "--output", bundle_path, *cluster.arguments)
    arguments = ["verify", bundle_path, *cluster.arguments]
    DeltaTable(directory).optimize.compact()
    write_deltalake(directory, create_table(seed=2), mode="append")
    assert "verified" in run_command(*arguments).stdout
    DeltaTable(directory).vacuum(0, dry_run=False, enforce_retention_duration=False)
    assert "version 1 has expired" in run_command(*arguments, exit_code=2).stderr
    assert "verified" in run_command(*arguments, "--snapshot", "version=2").stdout
    assert "the data differs" in run_command(*arguments, "--snapshot", "version=3", exit_code=4).stderr
    shutil.move(directory, tmp_path / "archive")
    assert "verified" in run_command(*arguments, "--input", tmp_path / "archive", "--snapshot", "version=2").stdout


def test_init_evaluate_and_diff_read_the_selected_snapshot(cluster, tmp_path):
    table = create_table(6000)
    create_log(tmp_path, table, range(0, 6000, 2))
    write_job(tmp_path, create_job(), [table])
    roles = ["--label", "accepted", "--treatment", "offer", "--control", "control"]
    options = ["--snapshot", "version=0", *cluster.arguments]
    run_command("init", "table", *roles, "--output", "draft.json", *options, cwd=tmp_path)
    run_command("run", "draft.json", "--output", "policy.json", *cluster.arguments, cwd=tmp_path)
    policy_path = tmp_path / "policy.json"
    assert json.loads(policy_path.read_text())["row_count"] == 6000
    for command in (["evaluate", policy_path], ["diff", policy_path, policy_path]):
        actual = read_json(*command, tmp_path / "table", *options)
        expected = read_json(*command, tmp_path / "data", *cluster.arguments)
        assert actual | {"inventory": ""} == expected | {"inventory": ""}


@pytest.mark.parametrize("scheme", ["s3", "s3a"])
def test_reads_table_on_s3(cluster, tmp_path, scheme):
    create_log(tmp_path, create_table(), range(100, 400))
    expected = cluster.compute_policy(write_table_job(tmp_path))
    with run_minio(tmp_path / "minio") as variables:
        file_system = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY,
            secret_key=ACCESS_KEY,
            region="us-east-1",
            endpoint_override=variables["AWS_ENDPOINT_URL"],
        )
        pyarrow.fs.copy_files(tmp_path / "table", f"{BUCKET}/loans", destination_filesystem=file_system)
        options = {"env": os.environ | variables}
        job_path = write_table_job(tmp_path, paths=[f"{scheme}://{BUCKET}/loans"])
        assert run_command("run", job_path, **options).stdout == expected
        job_path = write_table_job(tmp_path, paths=[f"{scheme}://{BUCKET}/loans/part 0%.parquet"])
        assert "has deleted 300 of its rows" in run_command("run", job_path, exit_code=2, **options).stderr


@pytest.mark.parametrize("archive", SHARED_TABLES, ids=lambda path: path.name)
def test_reads_rows_of_spark_table(read_rows, tmp_path, archive):
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    (root,) = tmp_path.iterdir()
    directory = root / "delta" if (root / "delta/_delta_log").is_dir() else root
    if (root / "expected").is_dir():
        expected = pyarrow.parquet.read_table(root / "expected", coerce_int96_timestamp_unit="us")
    else:
        expected = pa.table(QueryBuilder().register("t", DeltaTable(directory)).execute("SELECT * FROM t").read_all())
    names = [
        field.name
        for field in expected.schema
        if not pa.types.is_nested(field.type) and getattr(field.type, "scale", 0) == 0
    ]
    if "as_timestamp" in names:  # A partition that was written in California.
        names.remove("as_timestamp")
        with pytest.raises(AssertionError, match='"2021-09-08 11:11:11" of column "as_timestamp" has no time zone'):
            read_rows(directory, ["as_timestamp"])
    actual = read_rows(directory, names)
    assert list_sorted_rows(actual) == list_sorted_rows(expected.select(names).cast(actual.schema))


def test_reads_checkpoint_with_statistics_as_a_struct(check_policy, tmp_path):
    configuration = {"delta.checkpoint.writeStatsAsStruct": "true", "delta.checkpoint.writeStatsAsJson": "false"}
    write_deltalake(tmp_path / "table", create_table(), partition_by=["offer"], configuration=configuration)
    DeltaTable(tmp_path / "table").create_checkpoint()
    check_policy(create_table())


def test_reads_file_below_a_directory_that_only_resembles_a_table(check_policy, tmp_path):
    (tmp_path / "metadata").mkdir()
    (tmp_path / "metadata/loans.metadata.json").write_text("{}")
    check_policy(create_table(), paths=["plain/data/part0.parquet"])


def test_apply_does_not_write_into_the_table(cluster, tmp_path):
    create_log(tmp_path, create_table())
    (tmp_path / "policy.json").write_text(cluster.compute_policy(write_table_job(tmp_path)))
    arguments = ["apply", "policy.json", "table", "--key=x", "--output", "table/output", *cluster.arguments]
    assert "inside the input" in run_command(*arguments, cwd=tmp_path, exit_code=2).stderr


@pytest.mark.parametrize("name", [f"_delta_log/{0:020}.json", f"_delta_log/{1:020}.json", "_part=1/a.parquet"])
def test_output_does_not_replace_a_hidden_file_of_the_table(cluster, tmp_path, name):
    log = create_log(tmp_path, create_table())
    (log.directory / "_part=1").mkdir()
    commit = log.get_commit_path(0).read_bytes()
    arguments = ["run", write_table_job(tmp_path), "--output", log.directory / name, *cluster.arguments]
    assert "inside the input" in run_command(*arguments, exit_code=2).stderr
    assert log.get_commit_path(0).read_bytes() == commit


def test_bundle_of_listed_files_verifies_after_deletes_and_renames(cluster, tmp_path):
    log = create_log(tmp_path, create_table())
    job_path = write_table_job(tmp_path, paths=["table/part 0%.parquet"])
    run_command("run", job_path, "--output", "policy.json", *cluster.arguments, cwd=tmp_path)
    run_command("export", "policy.json", "--bundle", "--output", "bundle", *cluster.arguments, cwd=tmp_path)
    action = json.loads(log.get_commit_path(0).read_text().splitlines()[2])
    renamed = create_metadata({"z": "float"}, (), "name", {"z": "x"})
    for actions in ([create_protocol("deletionVectors", "columnMapping"), renamed], log.delete_rows(action, [0, 1])):
        log.commit_actions(*actions)
        assert "set input.paths to the table" in cluster.read_refusal(job_path)
        assert "verified" in run_command("verify", tmp_path / "bundle", *cluster.arguments).stdout


def test_listed_files_must_be_in_one_version(cluster, check_policy, tmp_path):
    tables = [create_table(seed=seed) for seed in range(2)]
    for table in tables:
        write_deltalake(tmp_path / "table", table, mode="append")
    earlier_paths = DeltaTable(tmp_path / "table").file_uris()
    DeltaTable(tmp_path / "table").optimize.compact()
    DeltaTable(tmp_path / "table").delete("x > 1")
    check_policy(pa.concat_tables(tables), paths=earlier_paths)
    paths = [*map(str, tmp_path.glob("table/*.parquet"))]
    refusal = cluster.read_refusal(write_table_job(tmp_path, paths=paths))
    assert "no retained snapshot has more than 2 of them" in refusal


@pytest.mark.parametrize("path", ["table", "table/part 0%.parquet"])
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_log_replay_is_reserved_against_the_memory_limit(tmp_path, path, has_checkpoint):
    log = create_log(tmp_path, create_table())
    # Only the replay holds these files, because the next commit removes them.
    files = [{"path": f"{index:0500}.parquet"} for index in range(60_000)]
    if has_checkpoint:
        log.version += 1
        actions = [create_protocol(), create_metadata(TYPE_NAMES), {"add": {"path": "part%200%25.parquet"}}]
        name = f"_delta_log/{1:020}.checkpoint.00000000-0000-0000-0000-000000000000.json"
        lines = map(json.dumps, [*actions, *({"add": file} for file in files)])
        (log.directory / name).write_text("\n".join(lines))
    else:
        log.commit_actions(*({"add": file} for file in files))
    log.commit_actions(*({"remove": file} for file in files))
    arguments = ["run", write_table_job(tmp_path, paths=[path]), "--workers=1", "--threads=1", "--memory-limit"]
    assert "--memory-limit" in run_command(*arguments, "128MiB", exit_code=2).stderr
    assert json.loads(run_command(*arguments, "1GiB").stdout)["row_count"] == 1200


def test_input_argument_notes_that_it_replaces_the_snapshot(cluster, tmp_path):
    write_deltalake(tmp_path / "table", create_table(6000))
    (tmp_path / "policy.json").write_text(cluster.compute_policy(write_table_job(tmp_path)))
    arguments = [tmp_path / "policy.json", tmp_path / "table", *cluster.arguments]
    job_path = write_table_job(tmp_path, snapshot={"version": 0})
    assert 'its snapshot {"version":0}' in run_command("evaluate", *arguments, "--job", job_path).stderr


def test_timestamp_partition_without_time_zone_is_only_checked(cluster, tmp_path):
    hours = np.random.default_rng(2).integers(0, 3, 6000)
    table = create_table(6000, loaded_at=pa.array(hours * 3600 * 10**6, pa.timestamp("us", "UTC")))
    write_deltalake(tmp_path / "table", table, partition_by=["loaded_at"])
    roles = ["--label", "accepted", "--treatment", "offer", "--control", "control"]
    run_command("init", "table", *roles, "--output", "draft.json", *cluster.arguments, cwd=tmp_path)
    run_command("run", "draft.json", "--output", "policy.json", *cluster.arguments, cwd=tmp_path)
    arguments = ["evaluate", tmp_path / "policy.json", tmp_path / "table", *cluster.arguments]
    assert "loaded_at" in read_json(*arguments)["checked_columns"]
    assert "has no time zone" in run_command(*arguments, "--filter", 'loaded_at > "1970-01-01"', exit_code=2).stderr
    offers = np.where(hours == 0, "control", table["offer"].to_numpy(zero_copy_only=False))
    write_deltalake(tmp_path / "table", table.set_column(2, "offer", [offers]), mode="overwrite")
    error = run_command(*arguments, exit_code=2).stderr
    assert "treatment assignment depends on" in error and '"loaded_at"' in error
    run_command(*arguments, "--exclude=loaded_at")


def test_bundle_of_an_earlier_reader_version_names_an_export_for_a_table(cluster, tmp_path):
    create_log(tmp_path, create_table())
    job_path = write_table_job(tmp_path, paths=["table/part 0%.parquet"], reader_version=4)
    run_command("run", job_path, "--output", "policy.json", *cluster.arguments, cwd=tmp_path)
    run_command("export", "policy.json", "--bundle", "--output", "bundle", *cluster.arguments, cwd=tmp_path)
    for options in ([], ["--snapshot", "version=0"]):
        result = run_command("verify", "bundle", "--input=table", *options, cwd=tmp_path, exit_code=2)
        assert "reader version 4, which reads no tables; export the snapshot" in result.stderr
