"""A quantity has one definition in the policy, `apply`, SQL, `evaluate`, Python, `show` and the report."""

import json
import re
import subprocess

import duckdb
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from exactsplit import apply_policy, evaluate_policy, load_policy
from support.amounts import OUTCOME
from support.jobs import write_job
from support.program import PROGRAM, read_json, run_command

TREATMENT = {"column": "offer", "values": ["none", "bonus"]}
LABEL_JOB = {"label": {"column": "accepted"}, "treatment": TREATMENT, "features": ["income"]}
CUTOFF = {"name": "mail", "score": "score", "select": "above", "objective": "uplift"}
BUDGET = {"score": "score", "select": "above", "limits": [{"treatments": ["bonus"], "max_share": "0.1"}]}


def create_rows(seed, compute_rate, row_count=20_000):
    """`compute_rate` takes the rows, whose column "offer" is still a boolean."""
    random = np.random.default_rng(seed)
    rows = pd.DataFrame({"id": np.arange(row_count), "offer": random.random(row_count) < 0.5})
    rows = rows.assign(income=random.integers(0, 100, row_count), score=random.integers(1, 101, row_count))
    labels = (random.random(row_count) < compute_rate(rows)).astype(int)
    return rows.assign(accepted=labels, offer=np.where(rows.offer, "bonus", "none"))


def train_policy(cluster, directory, job, rows):
    job_path = write_job(directory, job, [pa.Table.from_pandas(rows, preserve_index=False)])
    (directory / "policy.json").write_text(cluster.compute_policy(job_path))
    return directory / "policy.json"


def write_rows(path, rows):
    rows.to_parquet(path, index=False)
    return path


def is_applied(cluster, policy_path, path):
    """Returns False if `apply` refuses the rows for their drift."""
    arguments = [policy_path, "--input", path, "--key", "id", "--output", path.with_suffix(""), *cluster.arguments]
    process = subprocess.run([PROGRAM, "apply", *arguments], capture_output=True, text=True)
    assert process.returncode == 0 or "severe drift" in process.stderr, process.stderr
    return process.returncode == 0


@pytest.mark.parametrize("seed", range(8))
def test_weighted_cutoff_that_selects_all_rows_drifts_only_without_scores(cluster, tmp_path, seed):
    rows = create_rows(seed, lambda rows: 0.05 + rows.offer * (0.2 + 0.007 * rows.income))
    rows = rows.assign(weight=np.random.default_rng(seed + 100).choice([1, 3.0], len(rows)), score=rows.score // 20)
    tree = {"max_depth": 3, "criterion": "euclidean"}
    policy_path = train_policy(
        cluster, tmp_path, LABEL_JOB | {"weight_column": "weight", "tree": tree, "cutoffs": [CUTOFF]}, rows
    )
    assert json.loads(policy_path.read_text())["cutoffs"][0]["threshold"] == "unbounded"
    path = write_rows(tmp_path / "training.parquet", rows)
    assert is_applied(cluster, policy_path, path)
    assert not is_applied(cluster, policy_path, write_rows(tmp_path / "null.parquet", rows.assign(score=np.nan)))
    stability = read_json("evaluate", policy_path, path, *cluster.arguments)["stability"][1]
    assert (stability["selection_rate"], stability["training_selection_rate"]) == (1, 1)


@pytest.mark.parametrize(("population_share", "sample_share"), [(0.6, 0.02), (0.005, 0.5)])
def test_sql_and_apply_weight_the_training_share_of_an_absent_category(
    cluster, tmp_path, population_share, sample_share
):
    def is_web(rows):
        return rows.id < sample_share * len(rows)

    rows = create_rows(0, lambda rows: 0.3 + rows.offer * np.where(is_web(rows), 0.6, -0.1))
    weights = np.where(is_web(rows), population_share / sample_share, (1 - population_share) / (1 - sample_share))
    rows = rows.assign(channel=np.where(is_web(rows), "app", "branch"), weight=100 * weights)
    members = {"features": ["channel"], "categorical": ["channel"], "weight_column": "weight", "tree": {"max_depth": 1}}
    policy_path = train_policy(cluster, tmp_path, LABEL_JOB | members, rows)
    path = write_rows(tmp_path / "batch.parquet", pd.DataFrame({"id": range(100), "channel": "branch"}))
    query = run_command("export", policy_path, "--sql", "--input", path).stdout
    assert is_applied(cluster, policy_path, path) == (population_share < 0.01)
    if population_share < 0.01:
        assert len(duckdb.connect().sql(query).fetchall()) == 100
    else:
        with pytest.raises(duckdb.Error, match='has the category "app" in none'):
            duckdb.connect().sql(query).fetchall()


@pytest.mark.parametrize("members", [{"label": {"column": "accepted"}}, {"outcome": OUTCOME | {"column": "accepted"}}])
def test_printed_z_score_has_the_design_effect(cluster, tmp_path, members):
    customers = create_rows(0, lambda rows: 0.3 + 0.03 * rows.offer, 2000)
    job = members | {
        "treatment": TREATMENT | {"subject_column": "id"},
        "features": ["income"],
        "tree": {"max_depth": 0},
    }
    z_scores = []
    for copy_count in (1, 16):
        rows = customers.loc[customers.index.repeat(copy_count)]
        text = run_command("show", train_policy(cluster, tmp_path, job, rows)).stdout
        z_scores.append(float(re.search(r"z = (-?[0-9.]+)", text)[1]))
    assert z_scores[1] == pytest.approx(z_scores[0], rel=0.03) != 0


def test_selection_has_the_interval_of_the_same_rows_as_a_leaf(cluster, tmp_path):
    def create_profits(seed, row_count):
        rows = create_rows(seed, lambda rows: 0.02 + 0.04 * rows.offer, row_count)
        return rows.assign(profit=rows.pop("accepted") * (1000.0 + rows.income))

    job = {"outcome": OUTCOME, "treatment": TREATMENT, "features": ["score"], "tree": {"max_depth": 0}}
    budget_path = train_policy(cluster, tmp_path / "budget", job | {"constraints": BUDGET}, create_profits(0, 20_000))
    threshold = json.loads(budget_path.read_text())["allocation"]["leaves"][0]["threshold"]
    split = {"node": 1, "feature": "score", "threshold": threshold, "missing": "left"}
    job["tree"] = {"max_depth": 1, "fixed_splits": [split]}
    tree_path = train_policy(cluster, tmp_path / "tree", job, create_profits(0, 20_000))
    rows = create_profits(1, 1000)
    path = write_rows(tmp_path / "holdout.parquet", rows.assign(profit=rows.profit * (rows.score <= float(threshold))))
    budget, tree = (read_json("evaluate", policy, path, *cluster.arguments) for policy in (budget_path, tree_path))
    interval = budget["leaves"][0]["allocation"]["uplift"]
    assert interval == pytest.approx(tree["leaves"][1]["uplift"][1])
    assert interval["upper"] > 40


@pytest.fixture(scope="module")
def budget_rows():
    rows = create_rows(1, lambda rows: 0.2 + rows.offer * np.where(rows.income > 30, rows.score / 200, -0.1))
    return rows.assign(defaulted=rows.accepted * (rows.id % 10 == 0))


def test_reason_of_budget_holds_exactly_for_its_rows(cluster, tmp_path, budget_rows):
    job = LABEL_JOB | {"tree": {"max_depth": 1}, "constraints": BUDGET}
    policy_path = train_policy(cluster, tmp_path, job, budget_rows)
    reasons = apply_policy(policy_path, budget_rows, program=PROGRAM, options=["--reasons"]).reason
    assert any("or missing" in reason and "score" in reason for reason in set(reasons))
    for reason in set(reasons):
        assert budget_rows.eval(reason.replace("missing", "income != income")).equals(reasons == reason), reason


def test_python_evaluation_assigns_the_allocated_treatments(cluster, tmp_path, budget_rows):
    job = LABEL_JOB | {"tree": {"max_depth": 1}, "constraints": {"limits": BUDGET["limits"]}}
    policy = load_policy(train_policy(cluster, tmp_path, job, budget_rows))
    with pytest.warns(UserWarning):
        evaluation = evaluate_policy(policy, budget_rows, program=PROGRAM)
    assert evaluation.document["leaves"][1]["treatment"] == "bonus"
    assert evaluation.leaves.query("is_assigned").treatment.tolist() == ["none", "none"]
    columns = ["node", "treatment", "threshold", "row_count", "positive_count"]
    assert evaluation.allocation[columns].equals(policy.allocation[columns])


RATE_MEMBERS = {"constraints": {"limits": [{"column": "defaulted", "max_rate": "0.05"}]}}
FIXED_SPLIT = {"node": 1, "feature": "income", "threshold": 5, "missing": "left"}


@pytest.mark.parametrize(
    ("members", "change_rows"),
    [
        (RATE_MEMBERS, lambda rows: rows.assign(defaulted=rows.defaulted.mask(rows.id == 0))),
        (RATE_MEMBERS, lambda rows: rows.assign(defaulted=rows.defaulted.mask(rows.id == 0, 2))),
        (RATE_MEMBERS, lambda rows: rows.assign(defaulted=rows.id % 2)),
        ({"tree": {"fixed_splits": [FIXED_SPLIT]}}, lambda rows: rows.assign(income=rows.income + 10)),
    ],
)
def test_verify_reports_a_refusal_of_changed_rows_as_different_data(tmp_path, budget_rows, members, change_rows):
    job_path = write_job(tmp_path, LABEL_JOB | {"tree": {}} | members, [pa.Table.from_pandas(budget_rows)])
    run_command("run", job_path, "--output", tmp_path / "policy.json")
    run_command("export", tmp_path / "policy.json", "--bundle", "--output", tmp_path / "policy.bundle")
    path = write_rows(tmp_path / "archive.parquet", change_rows(budget_rows))
    assert "the data differs" in run_command("verify", tmp_path / "policy.bundle", "--input", path, exit_code=4).stderr
