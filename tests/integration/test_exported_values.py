"""Values as databases, statistics programs and spreadsheets export them are read as in the clean file, or refused."""

import json

import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest
from support.jobs import create_job, create_table, write_job
from support.program import run_command
from support.reference import run_reference
from test_declared_types import write_typed_job
from test_filter_values import list_kept_cells


@pytest.mark.parametrize("is_csv", [False, True])
@pytest.mark.parametrize(
    ("column_type", "cells", "expected_indices"),
    [
        ("date", ["2023-06-30 23:59:59.999000 UTC", "2023-07-01 00:00:00 UTC"], [0]),
        (
            "date",
            ["2023-06-30 17:00:00.000 -0700", "2023-06-30 16:59:59.999 -0700", "2023-06-30 23:00:00.000 Z"],
            [1, 2],
        ),
        ("date", ["2023-07-01 05:29:59.9999990 +05:30", "2023-07-01 00:00:00.0000000 +00:00"], [0]),
        (
            "date",
            ["9999-12-31 23:59:59.9999999 +00:00", "0001-01-01 00:00:00.0000000 +00:00", "9999-12-31 23:59:59.9999999"],
            [1],
        ),
        ("date", ["NA", "\\N", "2023-01-01", "NULL", "#N/A"], [2]),
        ({"date": "%d%b%Y"}, [".", "01JAN2023", ".A"], [1]),
    ],
    ids=["BigQuery", "Snowflake", "SQL Server", "SQL Server limits", "null tokens", "SAS"],
)
def test_declared_date_is_compared_by_time(cluster, tmp_path, column_type, cells, expected_indices, is_csv):
    job_path = write_typed_job(tmp_path, cells, "<", "2023-07-01", column_type, is_csv=is_csv)
    assert list_kept_cells(cluster, job_path) == expected_indices
    assert cluster.compute_policy(job_path) == run_reference(job_path)


@pytest.mark.parametrize(
    ("date_format", "cells", "message"),
    [
        ("%Y-%d-%m", ["2023-13-01", "2023-01-13"], '"2023-01-13" is not of the type'),
        ("%Y-%d-%m %H:%M", ["2023-13-01 10:00", "2023-01-02"], '"2023-01-02" is not of the type'),
        ("%Y.%m", [2023.01, 2023.10], "may be the date 2023.1 or 2023.10"),
    ],
)
def test_date_with_two_readings_is_refused_from_reader_version_6(cluster, tmp_path, date_format, cells, message):
    job_path = write_typed_job(tmp_path, cells, "<", "2023-07-31", {"date": date_format})
    assert message in cluster.read_refusal(job_path)
    assert run_reference(job_path) is None
    job_path = write_typed_job(tmp_path, cells, "<", "2023-07-31", {"date": date_format}, reader_version=5)
    assert list_kept_cells(cluster, job_path) == [0, 1]


def write_amount_job(directory, cells, **csv_options):
    job = create_job(
        label=None,
        cutoffs=None,
        features=["channel"],
        outcome={"column": "profit", "resolution": "0.01"},
        input={"csv": csv_options},
    )
    table = create_table(profit=cells * (1200 // len(cells)))
    return write_job(directory, job, csv_tables=[table])


@pytest.mark.parametrize(
    ("cells", "csv_options"),
    [
        ([" $-   ", " $1,200.50 ", " $(3.00)"], {"thousands_separator": ",", "number_symbols": ["$"]}),
        ([" -   € ", " 1200,50 € ", "-3,00 € "], {"decimal_separator": ",", "number_symbols": ["€"]}),
    ],
)
def test_accounting_zero_gives_the_policy_of_the_plain_file(cluster, tmp_path, cells, csv_options):
    expected = cluster.compute_policy(write_amount_job(tmp_path / "plain", ["0", "1200.5", "-3"]))
    assert cluster.compute_policy(write_amount_job(tmp_path, cells, **csv_options)) == expected
    assert "input.csv.number_symbols to" in cluster.read_refusal(write_amount_job(tmp_path, cells[:1]))


def test_dash_without_symbol_is_no_zero(cluster, tmp_path):
    message = cluster.read_refusal(write_amount_job(tmp_path, ["$1", " -   "], number_symbols=["$"]))
    assert "is not a number; correct the value;" in message


@pytest.mark.parametrize("values", [["2.0", "2.1"], ["True", "False"], ["1e-07", "nan"], ["1.10", "1.11"]])
def test_partition_key_is_copied_as_spelled(cluster, tmp_path, values):
    (policy_path := tmp_path / "policy.json").write_text(
        cluster.compute_policy(write_job(tmp_path, create_job(), [create_table()]))
    )
    pyarrow.parquet.write_to_dataset(create_table(contract=values * 600), tmp_path / "batch", ["contract"])
    arguments = [policy_path, tmp_path / "batch", "--key=contract", "--output", tmp_path / "decisions"]
    run_command("apply", *arguments, *cluster.arguments)
    assert sorted(pyarrow.parquet.read_table(tmp_path / "decisions")["contract"].to_pylist()) == sorted(values * 600)


def draft_version_job(cluster, directory, versions, *options):
    table = create_table(version=versions * (1200 // len(versions))).select(["version", "offer"])
    labels = [
        int(row == {"version": "1.1", "offer": "a"} or index % 7 == 0) for index, row in enumerate(table.to_pylist())
    ]
    pyarrow.csv.write_csv(table.append_column("accepted", pa.array(labels)), directory / "rows.csv")
    roles = ["--label=accepted", "--treatment=offer", "--control=control", "--categorical=version", *options]
    run_command("init", directory / "rows.csv", *roles, "--output", directory / "job.json", *cluster.arguments)
    return directory / "job.json"


def apply_to_float_versions(cluster, job_path):
    """Returns the refusal."""
    (policy_path := job_path.with_name("policy.json")).write_text(cluster.compute_policy(job_path))
    pyarrow.parquet.write_table(pa.table({"version": [1.10, 1.9]}), batch_path := job_path.with_name("batch.parquet"))
    arguments = [policy_path, batch_path, "--allow-drift", "--key=version", "--output", job_path.with_name("decisions")]
    return run_command("apply", *arguments, *cluster.arguments, exit_code=2).stderr


def test_draft_declares_text_so_that_a_batch_of_floats_is_refused(cluster, tmp_path):
    job_path = draft_version_job(cluster, tmp_path, ["1.1", "1.2.1", "1.3"])
    assert "store it as a string" in apply_to_float_versions(cluster, job_path)


@pytest.mark.parametrize("versions", [["1.1", "1.3", "NA"], ["1", "2", "other"]])
def test_draft_declares_no_text_without_both_a_fraction_and_a_text(cluster, tmp_path, versions):
    assert "types" not in json.loads(draft_version_job(cluster, tmp_path, versions).read_text())


@pytest.mark.parametrize("versions", [["1.1", "2", "2.0", "other"], ["1.1", "True", "true", "other"]])
def test_draft_declares_no_text_that_would_split_a_category(cluster, tmp_path, versions):
    assert "types" not in json.loads(draft_version_job(cluster, tmp_path, versions).read_text())


def test_draft_declares_no_text_that_would_change_the_order_of_a_filter(cluster, tmp_path):
    versions = ["1.1", "(1, 2]", "(2, 10]", "(10, 20]"]
    job_path = draft_version_job(cluster, tmp_path, versions, '--filter=version >= "(2, 10]"')
    assert json.loads(cluster.compute_policy(job_path))["row_count"] == 900


def test_draft_declares_no_text_for_column_that_a_file_stores_as_numbers(cluster, tmp_path):
    pyarrow.parquet.write_table(
        create_table(version=[1.1, 2] * 600).select(["version", "offer", "accepted"]), tmp_path / "numbers.parquet"
    )
    job_path = draft_version_job(cluster, tmp_path, ["1.1", "2", "other"], "--input", tmp_path / "numbers.parquet")
    assert json.loads(cluster.compute_policy(job_path))["row_count"] == 2400


@pytest.mark.xfail(strict=True, reason="These files equal those of a rate, for which the float 1.1 is the category 1.1")
def test_batch_of_floats_is_refused_if_each_version_in_training_was_a_number(cluster, tmp_path):
    apply_to_float_versions(cluster, draft_version_job(cluster, tmp_path, ["1.1", "1.2", "1.3"]))
