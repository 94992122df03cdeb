"""Constraints in job files, and policies with them in each command."""

import json

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from exactsplit import apply_policy, run_local_job
from support.amounts import create_logged_job
from support.jobs import create_job, create_table, write_job
from support.program import PROGRAM, run_command
from support.reference import run_reference

ROW_COUNT = 20_000
SHARE = {"treatments": ["a"], "max_share": "0.2"}
COST = {"costs": {"a": 2, "b": 1}, "max_cost": 9000}
RATE = {"column": "defaulted", "max_rate": "0.15"}


def create_budget_table():
    """Treatment "a" pays where x > 0, and causes defaults. The score is x with noise, or missing."""
    random, table = np.random.default_rng(1), create_table(ROW_COUNT)
    scores = np.round(table["x"].to_numpy() + random.normal(size=ROW_COUNT), 1)
    is_defaulted = random.random(ROW_COUNT) < np.where(table["offer"].to_numpy() == "a", 0.3, 0.1)
    scores = pa.array(scores, mask=random.random(ROW_COUNT) < 0.1)
    return create_table(ROW_COUNT, risk=scores, defaulted=is_defaulted.astype(int), id=np.arange(ROW_COUNT))


TABLE = create_budget_table()


def create_budget_job(limits=(SHARE, COST, RATE), constraints=(), **members):
    constraints = {"score": "risk", "select": "above", "limits": list(limits)} | dict(constraints)
    return create_job(**{"cutoffs": None, "constraints": constraints} | members)


@pytest.fixture(scope="module")
def policy_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("budget")
    run_command("run", write_job(directory, create_budget_job(), [TABLE]), "--output", directory / "policy.json")
    run_command("export", directory / "policy.json", "--bundle", "--output", directory / "policy.bundle")
    return directory / "policy.json"


@pytest.mark.parametrize(
    ("job", "path"),
    [
        (create_budget_job([]), "$.constraints.limits"),
        (create_budget_job([SHARE] * 9), "$.constraints.limits"),
        (create_budget_job([{"treatments": ["a"]}]), "$.constraints.limits[0]"),
        (create_budget_job([SHARE | COST]), "$.constraints.limits[0]"),
        (create_budget_job([SHARE | {"max_share": 8}]), "$.constraints.limits[0].max_share"),
        (create_budget_job([SHARE | {"treatments": ["a", "a"]}]), "$.constraints.limits[0].treatments[1]"),
        (create_budget_job([COST | {"costs": {"c": 1}}]), "$.constraints.limits"),
        (create_budget_job([{"max_cost": 1}]), "$.constraints.limits[0]"),
        (create_budget_job([RATE, RATE]), "$.constraints.limits[1].column"),
        (create_budget_job([RATE | {"column": "risk"}]), "$.constraints.limits[0].column"),
        (create_budget_job(constraints={"score": "channel"}), "$.constraints.score"),
        (create_budget_job(constraints={"score": "accepted"}), "$.constraints.score"),
        (create_budget_job(constraints={"score": None}), "$.constraints.select"),
        (create_budget_job(constraints={"min_z_score": -1}), "$.constraints.min_z_score"),
        (create_budget_job(format=1), "$.constraints"),
        (create_budget_job(treatment=None), "$.constraints"),
        (create_budget_job(tree={"criterion": "gini"}), "$.constraints"),
        (create_budget_job(cutoffs=create_job()["cutoffs"]), "$.constraints"),
        (
            create_logged_job(cutoffs=None, weight_column="weight", constraints={"limits": [COST]}),
            "$.constraints: excludes $.weight_column",
        ),
    ],
)
def test_invalid_constraints_are_refused(tmp_path, job, path):
    assert f"invalid job at {path}" in run_command("run", write_job(tmp_path, job), exit_code=2).stderr


@pytest.mark.parametrize(
    ("job", "expected_text"),
    [
        (
            create_budget_job([SHARE, RATE | {"max_rate": 0.05}]),
            "no policy meets $.constraints.limits[1] (max_rate=0.05;",
        ),
        (
            create_budget_job([SHARE, {"treatments": ["control", "b"], "max_share": 0.7}]),
            "least usage is 0) and $.constraints.limits[1]",
        ),
        (
            create_budget_job(
                [SHARE, {"treatments": ["control", "b"], "max_share": 0.9}], {"score": None, "select": None}
            ),
            "the search found no policy",
        ),
        (create_budget_job([RATE | {"column": "id"}]), "it has other values"),
        (create_budget_job([RATE | {"column": "zero"}]), "it has at most one value"),
        (create_budget_job([RATE | {"column": "sparse"}]), "it is missing in 1 rows"),
    ],
)
def test_infeasible_job_is_refused_with_cause(cluster, tmp_path, job, expected_text):
    table = TABLE.append_column("zero", [np.zeros(ROW_COUNT)])
    table = table.append_column("sparse", [[None, *TABLE["defaulted"].to_pylist()[1:]]])
    job_path = write_job(tmp_path, job | {"max_bins": 64}, [table])
    assert expected_text in cluster.read_refusal(job_path)
    assert run_reference(job_path) is None


def test_check_that_omits_rate_column_does_not_pass_it_as_score(cluster, tmp_path):
    is_defaulted = (TABLE["offer"].to_numpy() == "a") & (TABLE["accepted"].to_numpy() == 1)
    table = TABLE.drop_columns("defaulted").append_column("defaulted", [is_defaulted.astype(int)])
    job = create_budget_job([RATE], {"score": None, "select": None})
    cluster.compute_policy(write_job(tmp_path, job, [table]), 1)
    job_path = write_job(tmp_path, create_budget_job([SHARE], {"score": "defaulted"}))
    assert 'column "defaulted"' in cluster.run_job(job_path, 1, exit_code=2).stderr


@pytest.mark.parametrize("constraints", [{}, {"select": "at_or_below"}, {"score": None, "select": None}])
def test_apply_and_sql_give_training_rows_the_allocation(cluster, tmp_path, constraints):
    policy_path, rows_path = tmp_path / "policy.json", tmp_path / "rows.parquet"
    policy_path.write_text(
        cluster.compute_policy(write_job(tmp_path, create_budget_job(constraints=constraints), [TABLE]))
    )
    allocation = json.loads(policy_path.read_text())["allocation"]
    pyarrow.parquet.write_table(TABLE.select(["id", "x", "channel", "risk"]), rows_path)
    options = ["--input", rows_path, "--key", "id", "--reasons", "--fail-on-violation", "--json"]
    summary = json.loads(run_command("apply", policy_path, *options, "--output", tmp_path / "decisions").stdout)
    decisions = pyarrow.parquet.read_table(tmp_path / "decisions").sort_by("id").to_pandas()
    is_treated = decisions.treatment == "a"
    assert is_treated.mean() == float(allocation["limits"][0]["usage"]) <= 0.2
    assert summary["treatment_row_counts"] == {"a": is_treated.sum(), "b": 0, "control": (~is_treated).sum()}
    for leaf in allocation["leaves"]:
        assert (is_treated & (decisions.leaf == leaf["node"])).sum() == np.sum(leaf["counts"])
    if constraints.get("score", "risk"):
        assert is_treated.mean() > 0.17 and decisions.reason[is_treated].str.contains("risk [<>]").all()
        assert decisions.reason[~is_treated].str.endswith("risk is missing").any()
    query = run_command("export", policy_path, "--sql", "--input", rows_path).stdout
    rows = duckdb.sql(f"SELECT treatment FROM ({query.rstrip().removesuffix(';')}) ORDER BY id").fetchall()
    assert [treatment for (treatment,) in rows] == decisions.treatment.tolist()


def test_apply_and_sql_agree_under_strata(cluster, tmp_path):
    job = create_budget_job([SHARE], features=["x"], categorical=None)
    job["treatment"]["strata"] = "channel"
    policy_path, data_options = tmp_path / "policy.json", ["--input", tmp_path / "rows.parquet"]
    policy_path.write_text(cluster.compute_policy(write_job(tmp_path, job, [TABLE])))
    pyarrow.parquet.write_table(TABLE, tmp_path / "rows.parquet")
    run_command("apply", policy_path, *data_options, "--key", "id", "--output", tmp_path / "decisions")
    treatments = pyarrow.parquet.read_table(tmp_path / "decisions").sort_by("id")["treatment"].to_pylist()
    usage = json.loads(policy_path.read_text())["allocation"]["limits"][0]["usage"]
    assert 0.19 < treatments.count("a") / ROW_COUNT == float(usage)
    query = run_command("export", policy_path, "--sql", *data_options).stdout.rstrip().removesuffix(";")
    assert [row[0] for row in duckdb.sql(f"SELECT treatment FROM ({query}) ORDER BY id").fetchall()] == treatments


def test_apply_reports_batch_that_exceeds_limits(policy_path, tmp_path):
    rows = TABLE.to_pandas()
    rows.assign(risk=rows.risk + 1).to_csv(tmp_path / "rows.csv", index=False)
    apply = ["apply", policy_path, "--input", tmp_path / "rows.csv", "--key", "id", "--allow-drift", "--output"]
    assert "violate max_share of constraints.limits[0]" in run_command(*apply, tmp_path / "first").stderr
    process = run_command(*apply, tmp_path / "second", "--fail-on-violation", exit_code=2)
    assert "violate max_cost of constraints.limits[1]" in process.stderr


@pytest.mark.parametrize("shift", [np.nan, 100, -100])
def test_apply_refuses_drift_of_score(policy_path, tmp_path, shift):
    rows = TABLE.to_pandas()
    rows.assign(risk=rows.risk + shift).to_parquet(tmp_path / "rows.parquet")
    apply = ["apply", policy_path, "--input", tmp_path / "rows.parquet", "--key", "id", "--output"]
    process = run_command(*apply, tmp_path / "default", exit_code=2)
    assert "severe drift: constraints.score risk selects" in process.stderr
    assert not (tmp_path / "default/_SUCCESS").exists()
    assert "constraints.score" in run_command(*apply, tmp_path / "limit", "--max-psi=0.1", exit_code=2).stderr
    summary = json.loads(run_command(*apply, tmp_path / "allowed", "--allow-drift", "--json").stdout)
    assert [(entry.get("score"), entry["has_drift"]) for entry in summary["stability"]] == [
        (None, False),
        ("risk", True),
    ]


def test_apply_accepts_batch_without_rows_in_leaves_with_threshold(policy_path):
    rows = TABLE.to_pandas().query("x < -1").head(1)
    assert apply_policy(policy_path, rows, program=PROGRAM).treatment.tolist() == ["control"]


def test_show_prints_decisions_and_limits(policy_path):
    allocation, text = json.loads(policy_path.read_text())["allocation"], run_command("show", policy_path).stdout
    leaf = next(leaf for leaf in allocation["leaves"] if leaf["threshold"])
    assert f"-> a if risk > {leaf['threshold']} ({np.sum(leaf['counts'])} of " in text
    assert f"share of a <= 0.2: usage {allocation['limits'][0]['usage']}, slack" in text
    assert "rate of defaulted <= 0.15" in text and f"gap {float(allocation['gap']):.6g}" in text


@pytest.mark.parametrize(
    "members", [{"treatment": "b"}, {"treatment": "control"}, {"threshold": None}, {"value": "1"}, {"event_count": "0"}]
)
def test_policy_with_edited_allocation_is_refused(policy_path, tmp_path, members):
    policy = json.loads(policy_path.read_text())
    next(leaf for leaf in policy["allocation"]["leaves"] if leaf["threshold"]).update(members)
    (tmp_path / "edited.json").write_text(json.dumps(policy))
    assert "invalid policy" in run_command("show", tmp_path / "edited.json", exit_code=2).stderr


def test_bundle_covers_rate_column(policy_path, tmp_path):
    verify = ["verify", policy_path.with_suffix(".bundle"), "--input"]
    write_job(tmp_path / "same", {}, csv_tables=[TABLE.sort_by("x")])
    assert run_command(*verify, tmp_path / "same/data").stdout.startswith("verified")
    rows = TABLE.to_pandas()
    rows.loc[0, "defaulted"] ^= 1
    write_job(tmp_path / "changed", {}, [pa.Table.from_pandas(rows)])
    run_command(*verify, tmp_path / "changed/data", exit_code=4)


def test_python_trains_and_applies(policy_path):
    policy = run_local_job(create_budget_job(), TABLE.to_pandas(), program=PROGRAM).policy
    assert policy.content == policy_path.read_bytes()
    assert policy.limits.maximum.tolist() == [0.2, 9000, 0.15] and (policy.limits.slack >= 0).all()
    assert policy.nodes[policy.nodes.is_leaf].treatment.tolist() == policy.allocation.treatment.tolist()
    decisions = apply_policy(policy, TABLE.to_pandas()[["x", "channel", "risk"]], program=PROGRAM)
    assert (decisions.treatment == "a").sum() == policy.allocation.row_count.sum() > 0


@pytest.mark.parametrize(("wildcard", "expected"), [([0], []), ([-999, 1, False], ["-999"]), ([-999], None)])
def test_wildcard_of_missing_values_spares_the_two_values_of_the_rate_column(tmp_path, wildcard, expected):
    job_path = write_job(tmp_path, create_budget_job(missing_values={"*": wildcard}), [TABLE])
    policy = run_command("run", job_path).stdout
    assert policy == run_reference(job_path)
    assert json.loads(policy)["settings"]["missing_values"].get("defaulted") == expected
