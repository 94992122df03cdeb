"""The exported SQL follows declared types and the operator `in` as `apply` does."""

import random
from datetime import date, datetime, timedelta
from decimal import Decimal

import duckdb
import pyarrow as pa
import pytest
from support.jobs import create_job, create_table, write_job
from support.program import run_command
from test_sql_export import write_single_column_job
from test_sql_input import batch, query_leaves, query_rows, threshold_policy  # noqa: F401

# ruff: noqa: F811

DATE_FORMATS = ["%d/%m/%Y", "%Y%m%d", "%y%m%d %H%M", "%b-%Y", "%B %d, %y", "%Y-%d-%m", "%Y'(%m)%%\\.%d0 %H:%M:%S", "%Y"]


def assert_queries_equal_apply(batch, *options):
    """For the file 0.parquet. Returns the rows."""
    expected_rows = batch.apply_policy("--allow-drift", *options)
    link = batch.directory / "link.parquet"
    link.unlink(missing_ok=True)
    link.symlink_to(batch.data_directory / "0.parquet")
    arguments = [batch.policy_path, "--sql", "--training-filter", "--table=rows", "--allow-drift", *options]
    statement = f"SET TimeZone = 'Asia/Tokyo'; SET default_collation = 'NOCASE'; CREATE VIEW rows AS FROM '{link}'"
    for query in (batch.export_query("--allow-drift", *options), run_command("export", *arguments).stdout):
        rows = query_rows(query, statement)
        assert [{name: row[name] for name in expected_rows[0]} for row in rows] == expected_rows
    return expected_rows


def assert_both_fail(batch, message, *options):
    batch.apply_policy("--allow-drift", *options, exit_code=2)
    with pytest.raises(duckdb.Error, match=message):
        query_leaves(batch.export_query("--allow-drift", *options))


def train_strata_policy(batch, cells, column_type, **members):
    """The column `stratum` of the decisions shows the category of each cell."""
    job = create_job(features=["x"], categorical=[], types={"cell": column_type}, min_treatment_rows=1, **members)
    job["treatment"] |= {"strata": "cell", "check_balance": False}
    table = create_table(cell=cells.take([index % len(cells) for index in range(1200)]))
    batch.set_policy(batch.cluster.compute_policy(write_job(batch.directory / "job", job, [table])))
    batch.write_file("0.parquet", {"x": [1] * len(cells), "cell": cells})


@pytest.mark.parametrize(
    ("column_type", "cells"),
    [
        ("text", pa.array(["1.0", "1", " 1.10", "1.1", "TRUE", "true", "0e3", "9.0", "", None])),
        ("text", pa.array([b"1.0", b"02134"])),
        ("number", pa.array(["02134", "2134.0", "2.134e3", "true", "-0", "1e-7", "9.00", "NA", None])),
        ("number", pa.array([0.1, 9, float("nan")], pa.float32())),
        ("number", pa.array([Decimal("1.10"), Decimal("1234567.1234567890123456789")])),
        ("number", pa.array([True, False])),
        (
            "date",
            pa.array(["2023-07-01", "2023-07-01T02:00+02:00", "1969-12-31 23:59:59.9999995", "1900-01-01T00", "9"]),
        ),
        ("date", pa.array([date(1, 1, 1), date(9999, 12, 31), date(1900, 1, 1), None])),
        ("date", pa.array([-1, 0, 10**9, 1688169600 * 10**9 + 10], pa.timestamp("ns"))),
        ("date", pa.array([-1, 0, 1688169600_500], pa.timestamp("ms", "America/New_York"))),
        ({"date": "%Y-%d-%m"}, pa.array([date(2023, 1, 2)])),
        ({"date": "%Y-%d-%m"}, pa.array(["2023-01-02", "2023-1-2", "2023-13-01"])),
        (
            "date",
            pa.array(["2023-07-01 14:30:00.367000 UTC", "2023-07-01 14:30:00.367 -0700", "2023-07-01 14:30:00 Z"]),
        ),
        ("date", pa.array(["2023-07-01 14:30:00.1234567 +05:30", "NA", "\\N", ".", ".b", "NULL"])),
        ({"date": "%Y.%m"}, pa.array([2023.01, 2023.11, 2023.9])),
        ({"date": "%Y.%m"}, pa.array(["2023.1", "2023.10"])),
        ({"date": "%Y%m%d"}, pa.array([20230701, 19000101, 9, None])),
        ({"date": "%Y%m%d"}, pa.array([20230701, float("nan")])),
        ({"date": "%d%b%y"}, pa.array(["1JUL68", "01jul69", "29Feb24"])),
    ],
)
def test_categories_of_declared_types_equal_apply(batch, column_type, cells):
    train_strata_policy(batch, cells, column_type, missing_values={"cell": [9, "1900-01-01"]})
    assert len(assert_queries_equal_apply(batch)) == len(cells)


@pytest.mark.parametrize(
    ("column_type", "valid_cell", "cell", "message"),
    [
        ("text", "1.1", 1.1, "is not stored as text"),
        ("text", "true", True, "is not stored as text"),
        ("number", 1, 2**53, "is too large"),
        ("number", 1, "a", "is not a number"),
        *(
            ("date", "2023-07-01", cell, "is not of the type")
            for cell in ("2023/07/01", "2023-02-30", "pending", 20230701)
        ),
        *(
            ("date", "2023-07-01", cell, "is not of the type")
            for cell in ("2023-07-01 UTC", "2023-07-01 14:30Z UTC", "2023-07-01 14:30 PST")
        ),
        ({"date": "%Y-%d-%m"}, "2023-13-01", "2023-01-13", "is not of the type"),
        ({"date": "%Y.%m"}, 2023.01, 2023.10, "is not of the type"),
        *(
            ({"date": "%d/%m/%Y %H:%M:%S"}, "2023-07-01", cell, "is not of the type")
            for cell in ("29/2/2023 0:0:0", "1/1/2023 24:0:0", "1/1/2023 0:0:60", "1/1/23 0:0:0", "1/1/2023  0:0:0")
        ),
        ({"date": "%y%m%d"}, 250106, 50106, "is not of the type"),
    ],
)
def test_fails_for_cell_that_the_type_does_not_allow(batch, column_type, valid_cell, cell, message):
    train_strata_policy(batch, pa.array([valid_cell]), column_type)
    batch.write_file("0.parquet", {"x": [1], "cell": [cell]})
    assert_both_fail(batch, message)


@pytest.mark.parametrize("date_format", DATE_FORMATS)
def test_date_filter_equals_apply(batch, threshold_policy, date_format):
    generator = random.Random(date_format)
    times = [datetime(1990, 1, 1) + timedelta(seconds=generator.randrange(2**31)) for _ in range(40)]
    other_format = date_format if date_format.startswith("%Y-%d") else "%Y-%m-%dT%H:%M:%S"
    cells = [time.strftime(generator.choice([date_format, date_format, other_format])) for time in times]
    batch.write_file("0.parquet", {"x": [1] * 42, "cell": ["pending", None, *cells], "kept": [0] + [1] * 41})
    for operator in ("<", "<=", "==", "!=", ">", ">=", "in"):
        operand = generator.sample(cells, 7) if operator == "in" else cells[times.index(sorted(times)[20])]
        conditions = [
            {"column": "cell", "op": operator, "text": operand},
            {"column": "kept", "op": "==", "number": "1"},
        ]
        batch.set_policy(threshold_policy, conditions, types={"cell": {"date": date_format}})
        assert_queries_equal_apply(batch)
    batch.set_policy(threshold_policy, conditions[:1], types={"cell": {"date": date_format}})
    assert_both_fail(batch, '"pending", which is not of the type')


@pytest.mark.parametrize(
    ("condition", "cells", "types", "expected_ids"),
    [
        ({"op": "<", "text": "9"}, ["10", "9", "9.0", "(0, 5]", None], {"cell": "text"}, [0, 3]),
        ({"op": "==", "text": "May 2024"}, ["May 2024", "March Madness 2024", "may 2024"], {"cell": "text"}, [0]),
        ({"op": "in", "text": ["1.10", "a'"]}, ["1.1", "1.10", "a'", "A'"], {"cell": "text"}, [1, 2]),
        ({"op": "in", "text": list("abcdefgh")}, ["A", "b", None, "z"], {}, [1]),
        ({"op": "in", "text": ["a", "1", "(0, 5]"]}, ["a", "1.0", "(0.0, 5.0]", "2", None], {}, [0, 1, 2]),
        ({"op": "in", "text": ["02134", "2134"]}, ["2134", "02134", "1"], {}, [0, 1]),
        ({"op": "in", "text": ["2023-07-01", "never"]}, ["2023-07-01", "2023-07-02", "never"], {}, [0, 2]),
        ({"op": "in", "text": ["2023-07-01", "2023-07-03"]}, [date(2023, 7, day) for day in (1, 2, 3)], {}, [0, 2]),
        ({"op": "in", "text": [str(number) for number in range(1000)]}, ["999", "1000"], {}, [0]),
        ({"op": "in", "number": [str(number) for number in range(1000)]}, [999, 0.5, float("nan"), None], {}, [0]),
        ({"op": "in", "number": ["0.1", "2"]}, pa.array([0.1, 2], pa.float32()), {"cell": "number"}, [1]),
        ({"op": "in", "number": [str(2**53 + 1), "2"]}, [2**53, 2**53 + 1, 2], {}, [1, 2]),
    ],
)
def test_filter_equals_apply(batch, threshold_policy, condition, cells, types, expected_ids):
    batch.set_policy(threshold_policy, [{"column": "cell"} | condition], **({"types": types} if types else {}))
    batch.write_file("0.parquet", {"x": [1] * len(cells), "cell": cells})
    assert [row["id"] for row in assert_queries_equal_apply(batch)] == expected_ids


@pytest.mark.parametrize(
    ("operand", "cell", "message"),
    [({"text": ["a", "2134"]}, "02134", "cannot be compared"), ({"number": ["1", "2"]}, "a", "is not a number")],
)
def test_in_fails_for_cell_that_cannot_be_compared(batch, threshold_policy, operand, cell, message):
    batch.set_policy(threshold_policy, [{"column": "cell", "op": "in"} | operand])
    batch.write_file("0.parquet", {"x": [1], "cell": [cell]})
    assert_both_fail(batch, message)


@pytest.mark.parametrize(
    ("column_type", "directories"),
    [("text", ["1.10", "1.1", "True"]), ("number", ["02134", "1.10"]), ({"date": "%d.%m.%Y"}, ["1.10.2023"])],
)
def test_directories_follow_declared_type(batch, column_type, directories):
    train_strata_policy(batch, pa.array(directories), column_type)
    (batch.data_directory / "0.parquet").unlink()
    for directory in directories:
        batch.write_file(f"cell={directory}/0.parquet", {"x": [1]})
    strata = [row["stratum"] for row in batch.apply_policy("--allow-drift")]
    assert [row["stratum"] for row in query_rows(batch.export_query())] == strata
    assert len(set(strata)) == len(directories)


@pytest.mark.parametrize(
    ("category", "cell", "types", "options", "is_refused"),
    [
        ("1.10", "1.1", {"x": "text"}, [], False),
        ("yes", "Y", {"x": "text"}, [], False),
        ("Straße a", "STRASSE+A", {"x": "text"}, [], True),
        ("1.10", "1.1", {}, [], True),
        ("1.10", "1.1", {}, ["--type=x=text"], False),
        ("0e344511", "0e99", {}, [], False),
        ("12000", "12E3", {}, [], False),
        ("(0, 5]", "(0.0, 5.0]", {}, ["--distinct-spellings", "--type=x=text"], False),
    ],
)
def test_spelling_check_follows_type(batch, cluster, category, cell, types, options, is_refused):
    members = {"categorical": ["x"]} | ({"types": types} if types else {})
    batch.set_policy(
        cluster.compute_policy(write_single_column_job(batch.directory, [category, "b", "c"], 0, **members))
    )
    batch.write_file("0.parquet", {"x": [category, cell]})
    if is_refused:
        assert_both_fail(batch, "spells its category", *options)
    else:
        assert [row["leaf"] for row in assert_queries_equal_apply(batch, *options)] == [2, 3]


def test_distinct_spellings_do_not_cover_bounds_of_interval(batch, cluster):
    job_path = write_single_column_job(batch.directory, ["(0, 5]", "b", "c"], 0, categorical=["x"])
    batch.set_policy(cluster.compute_policy(job_path))
    batch.write_file("0.parquet", {"x": ["(0.0, 5.0]"]})
    with pytest.raises(duckdb.Error, match="spells its category"):
        query_leaves(batch.export_query("--distinct-spellings"))


def test_fails_for_date_in_legacy_calendar(batch, threshold_policy):
    batch.set_policy(threshold_policy, [{"column": "day", "op": ">=", "text": "1000-01-03"}])

    def write_days(*days):
        table = pa.table({"x": [1] * len(days), "day": days})
        batch.write_file("0.parquet", table.replace_schema_metadata({"org.apache.spark.legacyDateTime": ""}))

    write_days(date(1582, 10, 15), date(2023, 7, 1))
    batch.assert_leaves([2, 2])
    write_days(date(1000, 1, 6), date(2023, 7, 1))
    assert len(batch.apply_policy()) == 1
    with pytest.raises(duckdb.Error, match="in a legacy calendar.*use apply"):
        query_leaves(batch.export_query())


def test_refuses_category_whose_nanoseconds_duckdb_discards(batch):
    train_strata_policy(batch, pa.array([0, 1], pa.timestamp("ns", "UTC")), "date")
    assert "use apply, or store it in microseconds" in batch.export_query(exit_code=2)
