"""The query of `export --sql --input` has the decisions of `apply` on those files, or the export or the query fails."""

import itertools
import json
from datetime import date, datetime
from decimal import Decimal

import deltalake
import duckdb
import exactsplit
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.jobs import create_job, create_table, write_job
from support.open_bugs import mark_open_bug
from support.program import run_command
from test_sql_export import connect_to_duckdb, write_single_column_job

WIDE_DECIMALS = pa.array([Decimal("0.5"), Decimal(2)], pa.decimal256(40, 2))


class Batch:
    """Files in `data`, whose column `id` numbers the rows in the order in which they were written."""

    def __init__(self, cluster, directory):
        self.cluster, self.directory, self.data_directory = cluster, directory, directory / "it's [data]"
        self.policy_path = directory / "policy.json"
        self.ids, self.output_indices = itertools.count(), itertools.count()

    def write_file(self, name, columns, **options):
        table = pa.table(columns)
        table = table.append_column("id", pa.array(itertools.islice(self.ids, len(table)), pa.int64()))
        (self.data_directory / name).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(table, self.data_directory / name, **options)

    def set_policy(self, policy_text, conditions=(), **settings):
        policy = json.loads(policy_text)
        policy["settings"] |= settings
        if conditions:
            policy["settings"]["filter"] = conditions
            policy["filtered_row_count"] = 0
        self.policy_path.write_text(json.dumps(policy))

    def export_query(self, *options, path=None, exit_code=0):
        """Returns the query, or the error."""
        arguments = [self.policy_path, "--sql", "--training-filter", "--input", path or self.data_directory, *options]
        process = run_command("export", *arguments, exit_code=exit_code)
        return process.stderr if exit_code else process.stdout

    def apply_policy(self, *options, exit_code=0):
        """Returns the rows, or the error."""
        output = self.directory / f"output{next(self.output_indices)}"
        arguments = [self.policy_path, self.data_directory, "--training-filter", "--key=id", "--output", output]
        process = run_command("apply", *arguments, *options, *self.cluster.arguments, exit_code=exit_code)
        return process.stderr if exit_code else pq.read_table(output).sort_by("id").to_pylist()

    def assert_leaves(self, expected_leaves, *options):
        assert [row["leaf"] for row in self.apply_policy(*options)] == expected_leaves
        assert query_leaves(self.export_query(*options)) == expected_leaves


def query_rows(query, statement="SELECT 1"):
    with connect_to_duckdb() as connection:
        connection.execute(statement)
        return connection.sql(query).to_arrow_table().sort_by("id").to_pylist()


def query_leaves(query, statement="SELECT 1"):
    return [row["leaf"] for row in query_rows(query, statement)]


@pytest.fixture(scope="module")
def threshold_policy(cluster, tmp_path_factory):
    """Rows with x <= 1 go to leaf 2, and the others to leaf 3."""
    return cluster.compute_policy(write_single_column_job(tmp_path_factory.mktemp("policy"), [1.0, 2.0, 3.0], 0))


@pytest.fixture(scope="module")
def grade_policy(cluster, tmp_path_factory):
    """Rows with the grade A go to leaf 2, and the others to leaf 3."""
    directory = tmp_path_factory.mktemp("policy")
    return cluster.compute_policy(
        write_single_column_job(directory, ["A", "A+", "B"], 0, "grade", categorical=["grade"])
    )


@pytest.fixture
def batch(cluster, tmp_path, threshold_policy):
    batch = Batch(cluster, tmp_path)
    batch.set_policy(threshold_policy)
    return batch


@pytest.mark.parametrize("options", [[], ["--input=data", "--table=input"]])
def test_export_requires_exactly_one_source(batch, options):
    error = run_command("export", batch.policy_path, "--sql", *options, exit_code=2).stderr
    assert "exactly one of --input PATH" in error


@pytest.mark.parametrize("write_statistics", [True, False])
@pytest.mark.parametrize(
    ("directory", "columns", "expected_leaf"),
    [
        ("grade=A+", {"grade": ["A "]}, 2),
        ("grade=A+", {"grade": ["A+"]}, 3),
        ("grade=A+", {}, 3),
        ("grade=A%20", {}, 2),
        ("grade=A%2B", {}, 3),
    ],
)
def test_reads_directory_with_plus_sign(batch, grade_policy, directory, columns, expected_leaf, write_statistics):
    batch.set_policy(grade_policy)
    batch.write_file(f"{directory}/0.parquet", {"x": [1]} | columns, write_statistics=write_statistics)
    batch.write_file("grade=B/0.parquet", {"x": [1]})
    batch.write_file("grade=C+/0.parquet", dict.fromkeys(["x", "grade"], pa.array([], pa.string())))
    batch.assert_leaves([expected_leaf, 3])


def test_filter_compares_infinite_text_of_earlier_policy_as_number(batch, threshold_policy):
    batch.set_policy(threshold_policy, [{"column": "s", "op": ">", "text": "-inf"}])
    batch.write_file("0.parquet", {"x": [1, 2, 1], "s": ["-1", "1", "-inf"]})
    batch.assert_leaves([2, 3])


@pytest.mark.parametrize("cell", [date(2023, 7, 1), datetime(2023, 7, 1, 10)], ids=["date", "timestamp"])
@pytest.mark.parametrize(
    ("operator", "text"), [("!=", "unknown"), ("<", "q3"), ("in", ["a", "b"]), ("in", ["2023-07-01", "a"])]
)
def test_filter_fails_for_temporal_column_and_text_that_is_no_date(batch, threshold_policy, cell, operator, text):
    batch.set_policy(threshold_policy, [{"column": "day", "op": operator, "text": text}])
    batch.write_file("0.parquet", {"x": [1], "day": [cell]})
    batch.apply_policy(exit_code=2)
    with pytest.raises(duckdb.Error, match="cannot be compared"):
        query_leaves(batch.export_query())


def test_filter_reads_stored_space_instead_of_directory(batch, threshold_policy):
    batch.set_policy(threshold_policy, [{"column": "term", "op": "!=", "text": "36 months"}])
    batch.write_file("term=36+months/0.parquet", {"x": [1], "term": ["36 months"]})
    batch.write_file("term=60+months/0.parquet", {"x": [2], "term": ["60 months"]})
    batch.assert_leaves([3])


@pytest.mark.parametrize(("column", "expected_leaves"), [("replace(grade, '+', ' ')", [2, 3]), ("grade", [3, 3])])
def test_table_query_decides_values_of_view(batch, grade_policy, column, expected_leaves):
    batch.set_policy(grade_policy)
    batch.write_file("grade=A+/0.parquet", {"grade": ["A "]})
    batch.write_file("grade=B/0.parquet", {"grade": ["B"]})
    link = batch.directory / "link"
    link.symlink_to(batch.data_directory)
    query = run_command("export", batch.policy_path, "--sql", "--table=rows").stdout
    statement = f"CREATE VIEW rows AS SELECT id, {column} AS grade FROM '{link}/*/*.parquet'"
    assert query_leaves(query, statement) == expected_leaves


@pytest.mark.xfail(strict=True, reason="a table that DuckDB has filled keeps no trace of the stored cell")
def test_table_query_on_copy_of_encoded_partition_equals_apply_on_its_files(batch, grade_policy):
    batch.set_policy(grade_policy)
    batch.write_file("grade=A+/0.parquet", {"grade": ["A "]})
    link = batch.directory / "link"
    link.symlink_to(batch.data_directory)
    query = run_command("export", batch.policy_path, "--sql", "--table=rows").stdout
    leaves = query_leaves(query, f"CREATE TABLE rows AS FROM '{link}/*/*.parquet'")
    assert leaves == [row["leaf"] for row in batch.apply_policy()]


def test_refuses_column_that_contradicts_its_directory(batch):
    batch.write_file("x=1/0.parquet", {"x": [1, 1, 2]})
    assert "differs from the value" in batch.apply_policy(exit_code=2)
    assert "differs from the value" in batch.export_query(exit_code=2)


@pytest.mark.parametrize(
    ("category", "type_name", "expected_leaves"),
    [("1.10", "text", [2, 3]), ("1.1", "text", [3, 3]), ("1.1", "number", [2, 3])],
)
def test_refuses_directory_that_may_be_a_decimal_or_a_version(
    batch, cluster, tmp_path, category, type_name, expected_leaves
):
    job_path = write_single_column_job(tmp_path / "job", [category, "1.3", "1.4"], 0, categorical=["x"])
    batch.set_policy(cluster.compute_policy(job_path))
    for version in ("1.10", "1.20"):
        batch.write_file(f"x={version}/0.parquet", {"y": [1]})
    assert "may be text or decimals" in batch.apply_policy(exit_code=2)
    assert "may be text or decimals" in batch.export_query(exit_code=2)
    batch.assert_leaves(expected_leaves, f"--type=x={type_name}")


@pytest.mark.parametrize("decimal_type", [pa.decimal256(39, 2), pa.decimal256(40, 2), pa.decimal256(76, 38)], ids=str)
def test_refuses_used_decimal_with_precision_over_38(batch, decimal_type):
    batch.write_file("0.parquet", {"x": WIDE_DECIMALS.cast(pa.decimal128(38, 2))})
    batch.assert_leaves([2, 3])
    batch.write_file("1.parquet", {"x": WIDE_DECIMALS.cast(decimal_type), "previous": [{"x": 1}] * 2})
    assert "use apply, or store the column as strings" in batch.export_query(exit_code=2)
    batch.write_file("1.parquet", {"x": WIDE_DECIMALS.cast(pa.string())})
    batch.assert_leaves([2, 3, 2, 3])


def test_omits_unused_decimals_with_precision_over_38(batch):
    nested_columns = {"previous": pa.StructArray.from_arrays([WIDE_DECIMALS], ["x"]), "other": [{"x": [1]}] * 2}
    batch.write_file("0.parquet", nested_columns | {"x": [0.5, 2], "amount": WIDE_DECIMALS})
    batch.assert_leaves([2, 3])
    assert list(query_rows(batch.export_query())[0]) == ["leaf", "treatment", "other", "x", "id"]
    warnings = run_command("export", batch.policy_path, "--sql", "--input", batch.data_directory).stderr
    assert 'omits the unused column "amount"' in warnings


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"x": WIDE_DECIMALS}, "precision over 38 in column x"),
        ({"x": [1, 2], "y": WIDE_DECIMALS}, "precision over 38 in column y"),
        ({"x": [0.5, 2]}, "other columns or types"),
        ({"x": pa.array([1, 2], pa.uint64())}, "other columns or types"),
        ({"y": [1, 2]}, "other columns or types"),
        ({"X": [5, 5], "x": [1, 2]}, "other columns or types"),
        ({"X": [1, 2]}, "other columns or types"),
    ],
)
@pytest.mark.parametrize("conditions", [[], [{"column": "id", "op": "<", "number": "0"}]])
def test_query_fails_for_changed_schema(batch, threshold_policy, columns, message, conditions):
    batch.set_policy(threshold_policy, conditions)
    for name in ("0.parquet", "1.parquet"):
        batch.write_file(name, {"x": [1, 2]})
    query = batch.export_query()
    batch.write_file("1.parquet", {"new": [[1], [2], []], "x": [3, 0, 1]})
    assert query_leaves(query) == ([] if conditions else [2, 3, 3, 2, 2])
    batch.write_file("1.parquet", columns)
    with pytest.raises(duckdb.Error, match=f"1.parquet has .*{message}.*export the query again"):
        query_leaves(query)


@pytest.mark.parametrize("pattern", ["", "*", "p=*/", "**/*.parquet"])
@pytest.mark.parametrize("name", ["p=1/1.parquet", "p=2/0.parquet", "p=2/a/b/c/0.parquet", "p=3/1.parquet"])
def test_query_fails_for_added_file(batch, pattern, name):
    batch.write_file("p=1/0.parquet", {"x": [1]})
    batch.write_file("../linked/0.parquet", {"x": [2]})
    (batch.data_directory / "p=3").symlink_to("../linked")
    batch.write_file("p=1/.ipynb_checkpoints/0.parquet", {"x": [2]})
    query = batch.export_query(path=f"{batch.data_directory}/{pattern}")
    (batch.data_directory / "p=1/_SUCCESS").touch()
    assert [(row["leaf"], row["p"]) for row in query_rows(query)] == [(2, "1"), (3, "3")]
    batch.write_file(name, {"x": [1]})
    with pytest.raises(duckdb.Error, match="was added after the export"):
        query_leaves(query)


@pytest.mark.parametrize(
    ("pattern", "name"),
    [
        ("part-[^x].parquet", "part-2.parquet"),
        ("part-[[:digit:]].parquet", "part-2.parquet"),
        ("part-?.parquet", "part-ü.parquet"),
        ("part-[!x].parquet", "part-ü.parquet"),
        ("part-[1ü].parquet", "part-ü.parquet"),
        ("part-[0-9].parquet", "part-[0-9].parquet"),
        ("p*?-?*.parquet", "part-üü.parquet"),
        ("", "_late.parquet"),
        ("", "_started_1"),
        ("", "_temporary/"),
        ("*", "p=2/"),
        ("part-[]1-2].parquet", "part-].parquet"),
        ("part-[!]].parquet", "part-2.parquet"),
        ("p*-?.parquet", "p(+-).parquet"),
    ],
)
def test_query_fails_for_added_name_that_changes_listing(batch, pattern, name):
    batch.write_file("part-1.parquet", {"x": [1]})
    query = batch.export_query(path=f"{batch.data_directory}/{pattern}")
    (batch.data_directory / ".part-1.parquet.crc").touch()
    assert query_leaves(query, "SET default_order = 'desc'") == [2]
    if name.endswith("/"):
        (batch.data_directory / name).mkdir()
    else:
        batch.write_file(name, {"x": [1]})
    with pytest.raises(duckdb.Error, match="was added after the export"):
        query_leaves(query)


@mark_open_bug("the query takes every name that begins with ._ for an AppleDouble file")
def test_query_fails_for_added_data_file_with_name_of_sidecar(batch):
    batch.write_file("0.parquet", {"x": [1]})
    query = batch.export_query()
    batch.write_file("._1.parquet", {"x": [2]})
    assert "._1.parquet" in batch.apply_policy(exit_code=2)
    with pytest.raises(duckdb.Error):
        query_leaves(query)


@mark_open_bug("only the export compares the files with each other")
def test_query_fails_for_file_that_is_overwritten_with_a_copy_of_another(batch):
    for name in ("0.parquet", "1.parquet"):
        batch.write_file(name, {"x": [1, 2] * 100})
    query = batch.export_query()
    (batch.data_directory / "1.parquet").write_bytes((batch.data_directory / "0.parquet").read_bytes())
    assert "have the same content" in batch.apply_policy(exit_code=2)
    with pytest.raises(duckdb.Error):
        query_leaves(query)


@mark_open_bug("the query checks a column's cells, and apply its type")
@pytest.mark.parametrize("is_categorical", [False, True])
def test_table_query_fails_for_date_column_of_nulls_that_apply_refuses(batch, grade_policy, is_categorical):
    if is_categorical:
        batch.set_policy(grade_policy)
    batch.write_file("0.parquet", {"grade" if is_categorical else "x": pa.nulls(2, pa.date32())})
    assert "unsupported type" in batch.apply_policy(exit_code=2)
    assert "unsupported type" in batch.export_query(exit_code=2)
    query = run_command("export", batch.policy_path, "--sql", "--table=rows").stdout
    with pytest.raises(duckdb.Error):
        query_leaves(query, "CREATE TABLE rows AS SELECT 0 AS id, NULL::DATE AS x, NULL::DATE AS grade")


def test_query_ignores_added_file_outside_range_of_pattern(batch):
    batch.write_file("part-1.parquet", {"x": [1]})
    query = batch.export_query(path=batch.data_directory / "part-[0-4].parquet")
    batch.write_file("part-5.parquet", {"x": [2]})
    assert query_leaves(query) == [2]


@pytest.mark.parametrize("pattern", ["t/p=*", "t/p=1", "t/*/*.parquet", "*/p=?/0.parquet", "t/p=1/0.parquet"])
@pytest.mark.parametrize(
    "marker",
    ["t/_temporary/", "t/.spark-staging-1/", "t/p=1/_started_1", "_delta_log/0.json", "metadata/v1.metadata.json"],
)
def test_query_fails_for_marker_beside_or_above_path(batch, pattern, marker):
    batch.write_file("t/p=1/0.parquet", {"x": [1]})
    query = batch.export_query(path=batch.data_directory / pattern)
    for name in ("../_temporary", "../.cache", "t/_SUCCESS"):
        (batch.data_directory / name).touch()
    assert query_leaves(query) == [2]
    path = batch.data_directory / marker
    path.parent.mkdir(exist_ok=True)
    if marker.endswith("/"):
        path.mkdir()
    else:
        path.touch()
    with pytest.raises(duckdb.Error, match="was added after the export"):
        query_leaves(query)


@pytest.mark.parametrize("pattern", ["part-?.parquet", "part-[!5].parquet"])
def test_query_ignores_added_file_that_is_longer_than_pattern(batch, pattern):
    batch.write_file("part-1.parquet", {"x": [1]})
    query = batch.export_query(path=batch.data_directory / pattern)
    batch.write_file("part-10.parquet", {"x": [2]})
    assert query_leaves(query) == [2]


@pytest.mark.parametrize(
    ("text", "cells", "other_cell"),
    [
        ("A", ["A", " A"], "a"),
        ("A", ["A"], None),
        ("A+", ["A ", "A+"], "A"),
        ("a.%20b", ["a. b"], "a.+b"),
        ("__HIVE_DEFAULT_PARTITION__", [None, ""], "A"),
        ("01", [1], 2),
        ("0.1", pa.array([0.1], pa.float32()), 0.2),
        ("True", [True], False),
        ("2023-07-01", [date(2023, 7, 1)], date(2023, 7, 2)),
        ("2023-07-01T10%3A00%3A00", [datetime(2023, 7, 1, 10)], datetime(2023, 7, 1, 11)),
    ],
)
def test_query_fails_for_rewritten_file_that_contradicts_its_directory(
    batch, threshold_policy, text, cells, other_cell
):
    cells = pa.array(cells)
    is_number = pa.types.is_integer(cells.type) or pa.types.is_floating(cells.type) or cells.type == pa.bool_()
    operand = {"number": "7"} if is_number else {"text": "2000-01-01"}
    batch.set_policy(threshold_policy, [{"column": "p", "op": "!="} | operand])
    batch.write_file(f"p={text}/0.parquet", {"x": [1] * len(cells), "p": cells})
    query = batch.export_query()
    assert query_leaves(query) == [row["leaf"] for row in batch.apply_policy()]
    cells = pa.concat_arrays([cells, pa.array([other_cell], cells.type)])
    batch.write_file(f"p={text}/0.parquet", {"x": [1] * len(cells), "p": cells})
    assert "differs from the value" in batch.export_query(exit_code=2)
    with pytest.raises(duckdb.Error, match="differs from the value of its partition directory"):
        query_leaves(query, "SET default_collation = 'nocase'")


@pytest.mark.parametrize(
    ("data_type", "metadata"),
    [
        (pa.date32(), {"org.apache.spark.legacyDateTime": ""}),
        (pa.date32(), {"writer.date.proleptic": "false"}),
        (pa.timestamp("us", "UTC"), {"org.apache.spark.version": "2.4.8"}),
        (pa.timestamp("us"), {"org.apache.spark.version": "3.0.1"}),  # Stored as INT96.
    ],
)
def test_query_fails_for_file_rewritten_in_legacy_calendar(batch, threshold_policy, data_type, metadata):
    batch.set_policy(threshold_policy, [{"column": "day", "op": "<", "text": "2000-01-01"}])
    table = pa.table({"x": [1], "day": pa.array([date(1970, 1, 5)]).cast(data_type)})
    options = {"use_deprecated_int96_timestamps": data_type == pa.timestamp("us")}
    batch.write_file("0.parquet", table.replace_schema_metadata({"org.apache.spark.version": "3.5.0"}), **options)
    query = batch.export_query()
    assert query_leaves(query) == [2]
    batch.write_file("0.parquet", table.replace_schema_metadata(metadata), **options)
    with pytest.raises(duckdb.Error, match="has a legacy calendar"):
        query_leaves(query)
    batch.assert_leaves([2])


def test_query_fails_for_deleted_file_and_for_rows_in_empty_file(batch):
    for name, cells in {"0.parquet": [1], "1.parquet": [2], "2.parquet": []}.items():
        batch.write_file(name, {"x": pa.array(cells, pa.int64())})
    query = batch.export_query()
    assert query_leaves(query) == [2, 3]
    batch.write_file("2.parquet", {"x": [1]})
    with pytest.raises(duckdb.Error, match="had no rows at the export"):
        query_leaves(query)
    query = batch.export_query()
    (batch.data_directory / "1.parquet").unlink()
    with pytest.raises(duckdb.Error, match="1.parquet"):
        query_leaves(query)


def test_output_beside_pattern_is_no_added_file_and_inside_input_is_refused(batch):
    batch.write_file("a/0.parquet", {"x": [1]})
    output_path = batch.data_directory / "policy.sql"
    batch.export_query("--output", output_path, exit_code=2)
    batch.export_query("--output", output_path, path=batch.data_directory / "**/*.parquet")
    assert query_leaves(output_path.read_text()) == [2]


@pytest.mark.parametrize("text", ["'); DROP TABLE t; --", 'a"b', "*", "?", "[1]", "{x}", "Ü\n"])
def test_paths_and_partitions_stay_text(batch, text):
    batch.write_file(f"p{text}=v{text}/{text}.parquet", {"x": [1]})
    batch.write_file("p1=v1/1.parquet", {"x": [2], "filename": ["f"]})
    rows = query_rows(batch.export_query())
    assert [(row["leaf"], row[f"p{text}"], row["filename"]) for row in rows] == [
        (2, f"v{text}".strip(" "), None),
        (3, None, "f"),
    ]


def test_unused_partition_keeps_its_spelling(batch):
    for text in ("1.10", "1.20", "null"):
        batch.write_file(f"release={text}/0.parquet", {"x": [1]})
    assert [row["release"] for row in query_rows(batch.export_query())] == ["1.10", "1.20", None]


def test_refuses_backslash_that_duckdb_takes_for_a_separator(batch):
    batch.write_file("a\\b.parquet", {"x": [1]})
    assert "backslash" in batch.export_query(exit_code=2)


def test_distinguishes_paths_under_any_collation(batch):
    for name, cell in {"p=a": 1, "p=A": 2, "p=ä": 3}.items():
        batch.write_file(f"{name}/0.parquet", {"x": [cell]})
    rows = query_rows(batch.export_query(), "SET default_collation = 'NOCASE.NOACCENT'")
    assert [(row["leaf"], row["p"]) for row in rows] == [(2, "a"), (3, "A"), (3, "ä")]


@pytest.mark.parametrize(
    ("name", "columns", "message"),
    [
        ("0.parquet", {"y": [1]}, 'column "x" is missing'),
        ("0.parquet", {"X": [5], "x": [1]}, "differ only in case"),
        ("x=1/0.parquet", {"X": [5]}, "differ only in case"),
        ("0.parquet", {"x": [[1]]}, 'column "x"'),
        ("0.parquet", {"x": pa.array([1], pa.duration("s"))}, "duration"),
    ],
)
def test_refuses_column_that_duckdb_would_read_differently(batch, name, columns, message):
    batch.write_file(name, columns)
    assert message in batch.export_query(exit_code=2)


@pytest.mark.parametrize("operator", ["<=", ">="])
def test_filter_on_int96_equals_apply_or_fails(batch, threshold_policy, operator):
    batch.set_policy(threshold_policy, [{"column": "time", "op": operator, "text": "2023-07-01"}])
    times = pa.array([1688169600 * 10**9 + offset for offset in (-1, 1)], pa.timestamp("ns"))
    batch.write_file("0.parquet", {"x": [1, 2], "time": times}, use_deprecated_int96_timestamps=True)
    if operator == ">=":
        batch.assert_leaves([3])
    else:
        with pytest.raises(duckdb.Error, match="whose nanoseconds DuckDB discards"):
            query_leaves(batch.export_query())
    batch.write_file("0.parquet", {"x": [1], "time": pa.array([datetime(2023, 7, 1)], pa.timestamp("us", "UTC"))})
    batch.assert_leaves([2])


@pytest.mark.parametrize("options", [[], ["--distinct-spellings"]])
def test_fails_for_unknown_stratum(batch, cluster, tmp_path, options):
    job = create_job(features=["x"], categorical=[])
    job["treatment"]["strata"] = "term"
    batch.set_policy(cluster.compute_policy(write_job(tmp_path, job, [create_table(term=[36, None] * 600)])))
    for term in ("36.0", "nan"):
        batch.write_file(f"term={term}/0.parquet", {"x": [1]})
    assert [row["stratum"] for row in query_rows(batch.export_query(*options))] == ["36", ""]
    batch.write_file("term=48.0/0.parquet", {"x": [1]})
    with pytest.raises(duckdb.Error, match='"48", which is no stratum'):
        query_rows(batch.export_query(*options))


@pytest.mark.parametrize("suffix", ["", "/p=a", "/..", "/**/*.parquet"])
@pytest.mark.parametrize("table_format", ["delta", "iceberg"])
def test_refuses_table_format(batch, table_format, suffix):
    root = batch.directory / "lake/table"
    if table_format == "delta":
        for cell in (1, 2):
            deltalake.write_deltalake(root, pa.table({"x": [cell], "p": ["a"]}), mode="overwrite", partition_by="p")
    else:
        batch.write_file("../lake/table/p=a/0.parquet", {"x": [1]})
        (root / "metadata").mkdir()
        (root / "metadata/v1.metadata.json").write_text("{}")
    assert "export with --table NAME" in batch.export_query(path=f"{root}{suffix}", exit_code=2)


def test_refuses_csv_and_uri(batch):
    (batch.directory / "rows.csv").write_text("x,id\n1,0\n")
    for path in (batch.directory / "rows.csv", "local://rows"):
        assert "export with --table NAME" in batch.export_query(path=path, exit_code=2)


def test_python_client_exports_both_forms(batch):
    batch.write_file("0.parquet", {"x": [1]})
    batch.write_file("1.parquet", {"x": ["2"]})
    policy = exactsplit.load_policy(batch.policy_path)
    assert query_leaves(exactsplit.export_sql(policy, input_paths=batch.data_directory)) == [2, 3]
    assert query_leaves(exactsplit.export_sql(policy, input_paths=[batch.data_directory / "1.parquet"])) == [3]
    query = exactsplit.export_sql(batch.policy_path, table="rows", options=["--no-filter"])
    assert query_leaves(query, "CREATE TABLE rows AS SELECT 0 AS id, 1 AS x") == [2]
    with pytest.raises(exactsplit.RefusedError, match="exactly one of"):
        exactsplit.export_sql(policy)
