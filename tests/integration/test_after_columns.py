"""A column that is recorded after the treatment looks like a confounder, so the job or the command declares it."""

import json

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from exactsplit import RefusedError, compare_policies, evaluate_policy, run_local_job
from holdout_rows import JOB, ROW_COUNT, create_evaluator, create_rows
from saved_policies import save_policy
from support.jobs import write_job
from support.program import PROGRAM, read_json, run_command
from test_reference_equality import run_reference_process

RANDOM = np.random.default_rng(1)
INDICES = np.arange(ROW_COUNT)
IS_REACHABLE = RANDOM.random(ROW_COUNT) < 0.7
SEGMENTS = RANDOM.integers(0, 30, ROW_COUNT)
ROWS = create_rows(0.6, 0.05 + 0.01 * SEGMENTS, 0.5 * IS_REACHABLE)
IS_CONTACTED = IS_REACHABLE & (ROWS.offer == 1)
DATES = np.datetime64("2026-01-05") + INDICES % 28
AMOUNTS = RANDOM.integers(10_000, 90_000, ROW_COUNT) + 40_000 * ROWS.accepted
OFFERS = ROWS.offer.astype(str)
AFTER_COLUMNS = {
    "amount": AMOUNTS,
    "amount with a unit": AMOUNTS.map("{}-pts".format),
    "placeholder date": np.where(IS_CONTACTED, DATES.astype(str), "9999-12-31"),
    "uncommon placeholder": np.where(IS_CONTACTED, DATES.astype(str), "2030-12-31"),
    "placeholder number": np.where(IS_CONTACTED, 1 + INDICES % 4, 0),
    "date of the outcome": np.where(ROWS.accepted, DATES.astype(str), ""),
    "weekends moved to Monday": np.where(ROWS.offer, np.busday_offset(DATES, 0, roll="forward"), DATES),
    "treated in one week": np.where(ROWS.offer, DATES[INDICES % 7], DATES),
    "description of the treatment": np.where(ROWS.offer, "F", "M"),
    "segment and offer": [f"band{segment}_{offer}" for segment, offer in zip(SEGMENTS, OFFERS, strict=True)],
    "identifier with the treatment": [f"C{100_000 + index}-0{offer}" for index, offer in OFFERS.items()],
    "identifier with an outcome": [f"C{100_000 + index}-0{1 + label}" for index, label in ROWS.accepted.items()],
    "index after a sort by contact": IS_CONTACTED.rank(method="first").astype(int),
    "index after a sort by an outcome": AMOUNTS.rank(method="first").astype(int),
    "index within each treatment": ROWS.groupby("offer").cumcount(),
}
DECLARING_JOB = JOB | {"treatment": JOB["treatment"] | {"after_columns": ["spend"]}}


@pytest.fixture
def evaluate_rows(cluster, tmp_path):
    return create_evaluator(cluster, tmp_path)


@pytest.mark.parametrize("kind", AFTER_COLUMNS)
def test_refuses_column_until_it_is_declared(evaluate_rows, kind):
    rows = ROWS.assign(recorded=AFTER_COLUMNS[kind])
    message = evaluate_rows(rows, exit_code=2)
    assert 'column "recorded"' in message
    assert "pass --exclude COLUMN, or list it in treatment.after_columns" in message
    evaluate_rows(rows, "--exclude=recorded")
    evaluate_rows(rows, after_columns=["recorded"])


def test_refusal_names_assignment_by_random_identifier(evaluate_rows):
    rows = ROWS.assign(application=2 * np.random.default_rng(2).integers(0, 10**12, ROW_COUNT) + ROWS.offer)
    assert "random identifier" in evaluate_rows(rows, exit_code=2)
    evaluate_rows(rows, "--exclude=application")


@pytest.mark.parametrize("command", ["evaluate", "report", "diff"])
def test_one_refusal_names_all_failing_columns(evaluate_rows, command):
    rows = ROWS.assign(**AFTER_COLUMNS, segment=SEGMENTS, loan_id=INDICES)
    message = evaluate_rows(rows, exit_code=2, command=command)
    assert {name for name in rows if f'"{name}"' in message} == set(AFTER_COLUMNS)
    assert "filter the input" in message
    evaluate_rows(rows, command=command, after_columns=list(AFTER_COLUMNS))


def test_declares_row_index_without_name(evaluate_rows):
    rows = ROWS.assign(**{"": AFTER_COLUMNS["index after a sort by an outcome"]})
    assert 'depends on column ""' in evaluate_rows(rows, exit_code=2, file_argument="csv_tables")
    evaluate_rows(rows, file_argument="csv_tables", after_columns=[""])


def test_excludes_checked_column_but_no_feature(evaluate_rows):
    rows = ROWS.assign(code=AFTER_COLUMNS["identifier with the treatment"])
    evaluate_rows(rows, check_columns=["code"], exit_code=2)
    evaluate_rows(rows, "--exclude=code", check_columns=["code"])
    rows = ROWS.assign(income=ROWS.income.where(ROWS.holdout == 0, AMOUNTS))
    assert 'remove it from the job, which names "income"' in evaluate_rows(rows, "--exclude=income", exit_code=2)


@pytest.mark.parametrize("command", ["evaluate", "report", "diff"])
def test_refuses_filter_on_declared_column(evaluate_rows, command):
    rows = ROWS.assign(spend=AMOUNTS)
    settings = {"command": command, "after_columns": ["spend"]}
    expected = 'the filter uses column "spend"'
    assert expected in evaluate_rows(rows, "--filter=spend < 80000", exit_code=2, **settings)
    assert expected in evaluate_rows(rows, "--filter=spend < 80000", "--exclude=spend", exit_code=2, command=command)
    evaluate_rows(rows, "--filter=spend < 80000", "--no-balance-check", **settings)


def test_suggests_no_range_with_only_one_label(evaluate_rows):
    message = evaluate_rows(ROWS.assign(spend=AMOUNTS * ROWS.accepted), exit_code=2)
    assert 'depends on column "spend"' in message
    assert "rows with 'spend" not in message


def test_policy_differs_only_in_key(cluster, tmp_path):
    job_path = write_job(tmp_path, DECLARING_JOB, [pa.table(ROWS)])
    policy = cluster.compute_policy(job_path)
    assert policy == run_reference_process(job_path).stdout
    for treatment in (JOB["treatment"], JOB["treatment"] | {"after_columns": []}):
        expected = cluster.compute_policy(write_job(tmp_path, JOB | {"treatment": treatment}))
        assert policy.replace('"after_columns":["spend"],', "") == expected != policy


@pytest.mark.parametrize(
    ("treatment", "members", "expected_path"),
    [
        ({"after_columns": ["income"]}, {}, "$.features[0]"),
        ({"after_columns": ["accepted"]}, {}, "$.treatment.after_columns"),
        ({"after_columns": ["spend", "spend"]}, {}, "$.treatment.after_columns[1]"),
        ({"strata": "spend"}, {}, "$.treatment.strata"),
        ({"check_columns": ["spend"]}, {}, "$.treatment.check_columns[0]"),
        ({}, {"input": {"filter": [{"column": "spend", "op": "<", "value": 5}]}}, "$.input.filter[0].column"),
        ({}, {"format": 1}, "$.treatment.after_columns"),
        (
            {},
            {"cutoffs": [{"name": "a", "score": "spend", "select": "above", "objective": "ks"}]},
            "$.cutoffs[0].score",
        ),
    ],
)
def test_refuses_invalid_key(cluster, tmp_path, treatment, members, expected_path):
    job = JOB | {"treatment": DECLARING_JOB["treatment"] | treatment} | members
    assert f"at {expected_path}:" in cluster.read_refusal(write_job(tmp_path, job, [pa.table(ROWS)]))


def test_result_lists_checked_and_declared_columns(cluster, tmp_path):
    table = pa.table(ROWS.assign(spend=AMOUNTS, note=OFFERS, segment=SEGMENTS, tags=[[1]] * ROW_COUNT))
    policy_path, _ = save_policy(cluster, write_job(tmp_path, DECLARING_JOB, [table]))
    arguments = [policy_path, tmp_path / "data", "--exclude=note", *cluster.arguments]
    evaluation = read_json("evaluate", *arguments)
    assert evaluation["checked_columns"] == ["holdout", "income", "segment"]
    assert (evaluation["excluded_columns"], evaluation["unchecked_columns"]) == (["note", "spend"], ["tags"])
    assert "after the treatment, and not checked: note, spend." in run_command("report", *arguments).stdout


def test_python_client_declares_column_for_either_policy():
    options = {"program": PROGRAM, "options": ["--threads=2"]}
    rows = pd.concat([ROWS, AMOUNTS.rename(7)], axis=1)
    old_policy = run_local_job(JOB, rows, **options).policy
    policy = run_local_job(JOB | {"treatment": JOB["treatment"] | {"after_columns": [7]}}, rows, **options).policy
    options["options"] += ["--filter=holdout == 1"]
    with pytest.raises(RefusedError, match='depends on column "7"'):
        evaluate_policy(old_policy, rows, **options)
    assert evaluate_policy(policy, rows, **options).document["excluded_columns"] == ["7"]
    for policies in ((old_policy, policy), (policy, old_policy)):
        assert compare_policies(*policies, rows, value=True, **options).document["excluded_columns"] == ["7"]


def test_init_writes_only_the_declared_columns_and_checks_the_other_skipped_ones(cluster, tmp_path):
    times = pd.date_range("2025-01-06", periods=ROW_COUNT, freq="h").strftime("%Y%m%dT%H%M%S")
    write_job(tmp_path, {}, [pa.table(ROWS.assign(spend=AMOUNTS * ROWS.accepted, zeitpunkt=times))])
    arguments = ["init", tmp_path / "data", "--label=accepted", "--treatment=offer", "--control=0", *cluster.arguments]
    process = run_command(*arguments)
    assert "so it may record the outcome; --after declares that" in process.stderr
    expected = JOB["treatment"] | {"check_columns": ["zeitpunkt"]}
    assert json.loads(process.stdout)["treatment"] == expected
    job = json.loads(run_command(*arguments, "--after=spend").stdout)
    assert (job["treatment"], job["features"]) == (expected | {"after_columns": ["spend"]}, ["holdout", "income"])
    assert 'no column "Spend"' in run_command(*arguments, "--after=Spend", exit_code=2).stderr
