"""Workers keep the results of an evaluation's checks, which changes only what a later evaluation reads."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from deployment import Deployment
from support.jobs import create_job, create_table, write_job
from support.program import run_command

ROW_COUNT = 20_000


def create_rows():
    """The offer depends on `wave` only where part == 1. The rows of part 2 repeat the customers of part 0."""
    random = np.random.default_rng(0)
    parts = []
    for part in (0, 1):
        noise = {f"n{index}": random.normal(size=ROW_COUNT) for index in range(30)}
        rows = create_table(ROW_COUNT, part, **noise).to_pandas()
        is_early = (rows.offer == "control") & (random.random(ROW_COUNT) < 0.5) | (rows.accepted == 0)
        wave = np.where(is_early, 1, 2) if part == 1 else random.integers(1, 3, ROW_COUNT)
        parts.append(rows.assign(part=part, wave=wave, customer=random.integers(0, 10**9, ROW_COUNT), one=1.0))
    rows = [*parts, parts[0].assign(part=2, x=random.normal(size=ROW_COUNT))]
    return [pa.Table.from_pandas(part) for part in rows]


@pytest.fixture
def evaluate_part(tmp_path):
    """Returns a function that evaluates on one cluster, and returns the result or the error, and the bytes read."""
    write_job(tmp_path, {}, create_rows())

    def select_part(part):
        return {"paths": [str(tmp_path / "data")], "filter": [{"column": "part", "op": "==", "value": part}]}

    with Deployment(tmp_path / "cluster") as deployment:
        worker, _ = deployment.start_worker(), deployment.start_worker()

        def run_evaluation(part, training_part, max_depth=1, **parameters):
            features = ["x", "channel", *(f"n{index}" for index in range(30))]
            job = create_job(input=select_part(training_part), features=features, tree={"max_depth": max_depth})
            parameters["policy"] = json.loads(worker.run_job(job))
            path = worker.submit_job(job | {"input": select_part(part)}, kind="evaluate", parameters=parameters)
            status = worker.wait_for_outcome(path)
            if status["state"] != "succeeded":
                return json.dumps(status), None
            return worker.wait_for_result(path), worker.request_document(path + "/report")["input_bytes_read"]

        yield run_evaluation


@pytest.mark.parametrize("parameters", [{}, {"weight_column": "one"}], ids=["counts", "sums"])
def test_later_evaluation_of_any_policy_reads_no_checked_column(evaluate_part, parameters):
    result, first_bytes = evaluate_part(0, 0, **parameters)
    later_result, later_bytes = evaluate_part(0, 0, **parameters)
    assert later_result == result and later_bytes < first_bytes / 4
    assert evaluate_part(0, 0, max_depth=2, **parameters)[1] < first_bytes / 4


def test_passed_columns_are_checked_again_on_other_rows(evaluate_part):
    assert evaluate_part(0, 0)[1] is not None
    for _ in range(2):
        assert "depends on column" in evaluate_part(1, 0)[0]
    assert evaluate_part(1, 0, excluded_columns=["wave"])[1] is not None
    assert "depends on column" in evaluate_part(1, 0)[0]


def test_passed_columns_are_checked_again_against_other_training_rows(evaluate_part):
    assert evaluate_part(2, 1)[1] is not None
    assert "both evaluated rows and training rows" in evaluate_part(2, 0)[0]
    assert evaluate_part(2, 0, independent_rows=True)[1] is not None
    assert "both evaluated rows and training rows" in evaluate_part(2, 0)[0]


@pytest.mark.parametrize("command", ["evaluate", "diff"])
def test_checks_open_no_file_that_the_filter_prunes(tmp_path, command):
    policy_path = tmp_path / "policy.json"
    for day, table in enumerate([create_table(note=["a"] * 1200), create_table()]):
        (tmp_path / f"data/day={day}").mkdir(parents=True)
        pyarrow.parquet.write_table(table, tmp_path / f"data/day={day}/rows.parquet")
    job = create_job(input={"filter": [{"column": "day", "op": "==", "value": 0}]})
    run_command("run", write_job(tmp_path, job), "--output", policy_path)
    arguments = [policy_path] if command == "evaluate" else [policy_path, policy_path, "--value"]
    result = json.loads(run_command(command, *arguments, tmp_path / "data", "--filter", "day == 0", "--json").stdout)
    assert "note" in result["checked_columns"] and result["filtered_row_count"] == 1200
