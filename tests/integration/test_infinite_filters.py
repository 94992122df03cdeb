"""A filter's string "inf" or "-inf" is a number, whatever file format holds the cells."""

import json
import math
import operator

import pyarrow as pa
import pytest
from support.jobs import create_job, create_table, write_job
from support.program import read_json, read_line, run_command
from support.reference import run_reference
from test_declared_types import write_typed_job
from test_filter_values import create_conditions, list_kept_cells, write_cell_job
from test_sql_input import batch, threshold_policy  # noqa: F401
from test_sql_types import assert_queries_equal_apply

# ruff: noqa: F811

CELLS = [-math.inf, -0.5, 0.0, 1e300, math.inf, None]
OPERATORS = {
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
    "==": operator.eq,
    "!=": operator.ne,
}
CONDITIONS = [(">", "-inf"), (">=", "-Infinity"), ("<=", "-INF"), ("<", "+inf"), ("==", "inf"), ("!=", "-inf")]


def list_expected_indices(name, value):
    return [index for index, cell in enumerate(CELLS) if cell is not None and OPERATORS[name](cell, float(value))]


@pytest.mark.parametrize("column_type", [None, "number"])
@pytest.mark.parametrize("is_csv", [False, True])
@pytest.mark.parametrize(("name", "value"), CONDITIONS)
def test_job_compares_numbers(cluster, tmp_path, name, value, is_csv, column_type):
    job_path = write_typed_job(tmp_path, CELLS, name, value, column_type, is_csv=is_csv)
    assert list_kept_cells(cluster, job_path) == list_expected_indices(name, value)
    assert cluster.compute_policy(job_path) == run_reference(job_path)


@pytest.mark.parametrize(("name", "value"), CONDITIONS)
def test_apply_and_query_compare_numbers(batch, threshold_policy, name, value):
    batch.write_file("0.parquet", {"x": [1] * len(CELLS), "cell": CELLS})
    expected_indices = list_expected_indices(name, value)
    rows = batch.apply_policy("--allow-drift", f"--filter=cell {name} {value}")
    assert [row["id"] for row in rows] == expected_indices
    policy = json.loads(batch.cluster.compute_policy(write_cell_job(batch.directory / "job", CELLS, name, value)))
    batch.set_policy(threshold_policy, policy["settings"]["filter"])
    assert [row["id"] for row in assert_queries_equal_apply(batch)] == expected_indices


def test_equality_keeps_a_category_of_that_name(cluster, tmp_path):
    job_path = write_cell_job(tmp_path, ["Infinity", "INF", "Gold"], "==", "Infinity")
    assert list_kept_cells(cluster, job_path) == [0]


def test_other_spelling_in_csv_is_refused_until_the_type_is_declared(cluster, tmp_path):
    cells = ["Inf", "1"]
    assert "two spellings" in cluster.read_refusal(write_cell_job(tmp_path, cells, "!=", "inf", is_csv=True))
    assert list_kept_cells(cluster, write_typed_job(tmp_path, cells, "in", ["inf", 2], "number", is_csv=True)) == [0]


def test_reader_version_5_keeps_the_byte_order(cluster, tmp_path):
    assert list_kept_cells(cluster, write_cell_job(tmp_path, CELLS[:3], ">", "-inf", reader_version=5)) == [2]


def test_inventory_of_reader_version_5_needs_the_type(cluster, tmp_path):
    job_path = write_cell_job(tmp_path, CELLS[:3], ">", "-inf", reader_version=5)
    job = json.loads(job_path.read_text())
    del job["input"]["reader_version"]
    job["input"]["inventory"] = read_line("inventory", job_path, *cluster.arguments)
    job_path.write_text(json.dumps(job))
    assert "which compares that as text" in cluster.read_refusal(job_path)
    job_path.write_text(json.dumps(job | {"types": {"cell": "number"}}))
    assert list_kept_cells(cluster, job_path) == [1, 2]


def test_evaluation_and_draft_keep_the_infinite_bound_of_a_policy(cluster, tmp_path):
    table = create_table(score=pa.array([-1, 1, math.inf] * 400))
    job_path = write_job(tmp_path, create_job(input={"filter": create_conditions(("score", "<", "inf"))}), [table])
    (policy_path := tmp_path / "policy.json").write_text(cluster.compute_policy(job_path))
    arguments = [policy_path, tmp_path / "data", "--training-filter", "--json", *cluster.arguments]
    assert read_json("evaluate", *arguments)["row_count"] == 800
    draft = json.loads(run_command("init", "--from", policy_path, tmp_path / "data", *cluster.arguments).stdout)
    assert draft["input"]["filter"] == create_conditions(("score", "<", "inf"))
