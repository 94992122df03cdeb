"""Filters on integers that share a float64."""

import json
from decimal import Decimal

import duckdb
import pyarrow as pa
import pytest
from support.jobs import create_job, create_table, write_job
from support.program import read_json, read_line, run_command
from support.reference import run_reference
from test_sql_export import query_decisions

IDENTIFIER = 120210000000000001


def write_identifier_job(directory, cells, operator, value, is_csv=False, **input_members):
    """Each of the four `cells` is in 300 rows."""
    job = create_job(input={"filter": [{"column": "id", "op": operator, "value": value}]} | input_members)
    tables = [create_table(id=pa.concat_arrays([cells] * 300))]
    return write_job(directory, job, [] if is_csv else tables, tables if is_csv else [])


def create_neighbors(value, cell_type=None):
    return pa.array([value - 1, value, value + 1, None], cell_type)


@pytest.mark.parametrize(("operator", "row_count"), [("==", 300), ("!=", 600), ("<", 300), (">=", 600)])
@pytest.mark.parametrize(
    ("value", "cells", "is_csv"),
    [
        (IDENTIFIER, create_neighbors(IDENTIFIER), False),
        (IDENTIFIER, create_neighbors(IDENTIFIER), True),
        (IDENTIFIER, create_neighbors(IDENTIFIER).cast(pa.string()), False),
        (IDENTIFIER, create_neighbors(Decimal(IDENTIFIER), pa.decimal128(38, 0)), False),
        (-(2**53) - 1, create_neighbors(-(2**53) - 1), False),
        (2**64 - 2, create_neighbors(2**64 - 2, pa.uint64()), False),
    ],
    ids=["int64", "csv", "text", "decimal", "negative", "uint64"],
)
def test_compares_integers_exactly(cluster, tmp_path, value, cells, is_csv, operator, row_count):
    job_path = write_identifier_job(tmp_path, cells, operator, value, is_csv)
    policy_text = cluster.compute_policy(job_path)
    assert policy_text == run_reference(job_path)
    policy = json.loads(policy_text)
    assert (policy["row_count"], policy["settings"]["filter"][0]["number"]) == (row_count, str(value))
    assert len(query_decisions(tmp_path, policy_text, reader="read_csv" if is_csv else "read_parquet")) == row_count


def test_evaluate_keeps_the_digits_of_inherited_and_given_conditions(cluster, tmp_path):
    job_path = write_identifier_job(tmp_path, create_neighbors(IDENTIFIER), "==", IDENTIFIER)
    (tmp_path / "policy.json").write_text(cluster.compute_policy(job_path))
    arguments = ["evaluate", tmp_path / "policy.json", tmp_path / "data", "--json", *cluster.arguments]
    assert read_json(*arguments, "--training-filter")["row_count"] == 300
    assert read_json(*arguments, "--filter", f"id != {IDENTIFIER}")["row_count"] == 600


@pytest.mark.parametrize(
    ("cells", "value"),
    [
        (create_neighbors(float(IDENTIFIER)), IDENTIFIER),
        (create_neighbors(IDENTIFIER), float(IDENTIFIER)),
    ],
    ids=["float cell", "float operand"],
)
def test_refuses_comparison_that_depends_on_lost_digits(cluster, tmp_path, cells, value):
    assert "both round to one float64" in cluster.read_refusal(write_identifier_job(tmp_path, cells, "==", value))


def test_reader_version_2_rounds_and_its_bundle_replays(cluster, tmp_path):
    job_path = write_identifier_job(tmp_path, create_neighbors(IDENTIFIER), "==", IDENTIFIER, reader_version=2)
    policy_text = cluster.compute_policy(job_path)
    assert policy_text == run_reference(job_path)
    assert json.loads(policy_text)["row_count"] == 900
    job_id = read_line("submit", job_path, *cluster.arguments)
    run_command("result", job_id, *cluster.arguments)
    run_command("export", job_id, "--bundle", "--output", tmp_path / "job.bundle", *cluster.arguments)
    run_command("verify", tmp_path / "job.bundle", *cluster.arguments)

    job = json.loads(job_path.read_text())
    job["input"] |= {"inventory": read_line("inventory", job_path, *cluster.arguments), "reader_version": 3}
    assert "the inventory has reader version 2" in cluster.read_refusal(write_job(tmp_path, job))
    job["input"]["reader_version"] = 2
    assert cluster.compute_policy(write_job(tmp_path, job)) == policy_text


@pytest.mark.parametrize("operator", ["==", ">="])
def test_rounded_operand_of_policy_is_not_compared_exactly(cluster, tmp_path, operator):
    job_path = write_identifier_job(tmp_path, create_neighbors(IDENTIFIER), operator, IDENTIFIER, reader_version=2)
    policy_text = cluster.compute_policy(job_path)
    (tmp_path / "policy.json").write_text(policy_text)
    arguments = ["evaluate", tmp_path / "policy.json", tmp_path / "data", *cluster.arguments]
    assert "both round to one float64" in run_command(*arguments, exit_code=2).stderr
    assert read_json(*arguments, "--filter", f"id >= {IDENTIFIER}")["row_count"] == 600
    with pytest.raises(duckdb.InvalidInputException, match="cannot be compared"):
        query_decisions(tmp_path, policy_text)
