"""evaluate, report, diff and init on rows with amounts, weights and propensities."""

import json

import numpy as np
import pyarrow as pa
import pytest
from deployment import Deployment
from exactsplit import compare_policies, evaluate_policy
from support.amounts import OUTCOME, TREATMENTS, create_logged_job, create_logged_table
from support.jobs import write_job
from support.program import PROGRAM, read_json, run_command

COSTS = {"control": 0, "a": 15, "b": 12.5}
LABEL_MEMBERS = {"outcome": None, "label": {"column": "accepted"}}
ROLES = ["--outcome=profit", "--resolution=0.01", "--cost=a=15", "--cost=b=12.5", "--propensity=propensity"]
TRAINING_TABLE = create_logged_table(20_000)
# `accepted` was recorded after the treatment.
ROWS = create_logged_table(30_000, seed=1).to_pandas().drop(columns="accepted")
NORMAL_QUANTILE = 1.959963984540054


def train_policy(directory, job, table=TRAINING_TABLE):
    run_command("run", write_job(directory, job, [table]), "--output", directory / "policy.json")
    return directory / "policy.json"


def write_rows(directory, rows):
    rows.to_parquet(directory / "rows.parquet", index=False)
    return directory / "rows.parquet"


@pytest.fixture(scope="module")
def policy_path(tmp_path_factory):
    path = train_policy(tmp_path_factory.mktemp("amounts"), create_logged_job(tree={"max_depth": 1}))
    assert [node["treatment"] for node in json.loads(path.read_text())["nodes"][1:]] == ["control", "a"]
    return path


@pytest.fixture(scope="module")
def label_policy_path(tmp_path_factory):
    """Gives "a" to every row."""
    treatment = {"costs": None, "propensity_column": None}
    payoffs = {name: {"negative": -cost, "positive": 1000 - cost} for name, cost in COSTS.items()}
    job = create_logged_job(treatment, **LABEL_MEMBERS, payoffs=payoffs, tree=None, cutoffs=None, features=["x"])
    del job["categorical"]
    path = train_policy(tmp_path_factory.mktemp("label"), job)
    assert json.loads(path.read_text())["nodes"][0]["treatment"] == "a"
    return path


def assign_treatments(policy_path, rows):
    return np.where(
        rows.x > float(json.loads(policy_path.read_text())["nodes"][0]["split"]["threshold"]), "a", "control"
    )


def compute_values(rows, assigned, sampling_weights, multiplicities=1):
    """Returns the values of `assigned`, the control and the logged treatments, with repeated rows."""
    weights = np.round(256 * sampling_weights / rows.propensity) * multiplicities
    sampling_weights = sampling_weights * multiplicities
    payoffs = rows.profit - rows.offer.map(COSTS)
    values = np.array([0, 0, np.average(payoffs, weights=sampling_weights)])
    for treatment in set(assigned):
        share = np.average(assigned == treatment, weights=sampling_weights)
        for index, offer in enumerate([treatment, "control"]):
            values[index] += share * np.average(
                payoffs, weights=weights * (assigned == treatment) * (rows.offer == offer)
            )
    return values


@pytest.mark.parametrize("has_weights", [False, True])
def test_values_and_intervals_equal_those_of_the_jackknife(policy_path, tmp_path, has_weights):
    rows = ROWS[:1500]
    options = ["--weight=weight"] if has_weights else []
    result = read_json("evaluate", policy_path, write_rows(tmp_path, rows), *options)
    assigned, weights = assign_treatments(policy_path, rows), rows.weight if has_weights else np.ones(len(rows))
    values = compute_values(rows, assigned, weights)
    changes = np.array([compute_values(rows, assigned, weights, rows.index != row) - values for row in rows.index])
    contrasts = {"policy": [1, 0, 0], "control": [0, 1, 0], "logged": [0, 0, 1]}
    contrasts |= {"policy_minus_control": [1, -1, 0], "policy_minus_logged": [1, 0, -1]}
    for name, contrast in contrasts.items():
        interval = result["value"][name]
        assert interval["estimate"] == pytest.approx(values @ contrast, rel=1e-12)
        margin = NORMAL_QUANTILE * np.linalg.norm(changes @ contrast)
        assert 0.99 * margin < interval["upper"] - interval["estimate"] < 1.04 * margin, name
    assert result["value"]["logged"]["effective_row_count"] == pytest.approx(weights.sum() ** 2 / (weights**2).sum())
    leaf = result["leaves"][1]
    assert leaf["share"] == pytest.approx(np.average(assigned == "a", weights=weights))
    leaf_weights = np.round(256 * weights / rows.propensity)[(assigned == "a") & (rows.offer == "a")]
    assert leaf["values"][1]["effective_row_count"] == pytest.approx(leaf_weights.sum() ** 2 / (leaf_weights**2).sum())


def test_evaluation_does_not_depend_on_files_or_workers(policy_path, tmp_path):
    expected = read_json("evaluate", policy_path, write_rows(tmp_path, ROWS), "--weight=weight")
    table = pa.Table.from_pandas(ROWS.sample(frac=1, random_state=0), preserve_index=False)
    write_job(tmp_path, {}, [table[:100], table[100:9000]], [table[9000:]])
    assert read_json("evaluate", policy_path, tmp_path / "data", "--weight=weight", "--workers=3") == expected


def test_training_rows_give_the_values_of_the_policy(policy_path):
    result = read_json("evaluate", policy_path, policy_path.parent / "data", "--exclude=accepted")
    assert result["training_overlap"] == "identical_counts"
    (cutoff,) = json.loads(policy_path.read_text())["cutoffs"]
    assert result["cutoffs"][0]["value"] == pytest.approx(float(cutoff["value"]))
    gain = result["cutoff_values"][0]["policy_minus_control"]["estimate"]
    assert gain * result["row_count"] == pytest.approx(float(cutoff["value"]))
    assert [entry["psi"] for entry in result["stability"]] == [0, 0]


def test_label_policy_is_evaluated_on_the_named_columns(label_policy_path, tmp_path):
    rows_path = write_rows(tmp_path, ROWS)
    values = read_json("evaluate", label_policy_path, rows_path, *ROLES)["value"]
    expected = compute_values(ROWS, np.full(len(ROWS), "a"), np.ones(len(ROWS)))
    assert [values[name]["estimate"] for name in ("policy", "control", "logged")] == pytest.approx(expected)
    assert values["policy_minus_best_single"] == {"estimate": 0, "lower": 0, "upper": 0}
    text = run_command("evaluate", label_policy_path, rows_path, *ROLES).stdout
    assert "A payoff is the amount in profit, minus the cost: a 15, b 12.5." in text and "ositive" not in text


def test_refusal_of_logged_rows_names_the_option(label_policy_path, tmp_path):
    process = run_command("evaluate", label_policy_path, write_rows(tmp_path, TRAINING_TABLE.to_pandas()), exit_code=2)
    assert "pass --propensity COLUMN" in process.stderr


def test_label_keeps_its_payoffs_with_propensities(label_policy_path, tmp_path):
    rows = create_logged_table(5000, seed=2).to_pandas().drop(columns="profit")
    result = read_json("evaluate", label_policy_path, write_rows(tmp_path, rows), "--propensity=propensity")
    expected = compute_values(rows.assign(profit=1000 * rows.accepted), np.full(5000, "a"), np.ones(5000))
    assert result["value"]["policy"]["estimate"] == pytest.approx(expected[0])


def test_weights_restore_the_population_of_a_sample(policy_path, tmp_path):
    is_thinned = ROWS.x <= 0
    sample = ROWS.assign(weight=np.where(is_thinned, 10.0, 1.0))[~is_thinned | (ROWS.index % 10 == 0)]
    result = read_json("evaluate", policy_path, write_rows(tmp_path, sample), "--weight=weight", "--max-psi=0.01")
    expected = read_json("evaluate", policy_path, write_rows(tmp_path, ROWS))
    assert result["cutoffs"][0]["share"] == pytest.approx(expected["cutoffs"][0]["share"], abs=0.02)
    for name in ("policy", "logged", "policy_minus_control"):
        assert result["value"][name]["lower"] < expected["value"][name]["estimate"] < result["value"][name]["upper"]


@pytest.mark.parametrize("seed", range(3))
def test_weighted_policy_without_treatment_meets_its_constraints_on_its_training_rows(tmp_path, seed):
    cutoff = {"score": "z", "select": "above", "objective": "volume"}
    cutoffs = [cutoff | {"name": "all"}, cutoff | {"name": "third", "max_selected_fraction": "1/3"}]
    job = {"label": {"column": "accepted"}, "weight_column": "weight", "features": ["x", "z"], "cutoffs": cutoffs}
    table = create_logged_table(5000, seed)
    path = train_policy(tmp_path, job | {"tree": {"max_depth": 4, "min_z_score": 0}}, table)
    result = read_json("evaluate", path, tmp_path / "data", "--fail-on-violation", "--max-psi=0")
    assert result["value"]["policy"]["estimate"] == pytest.approx(
        np.average(table["accepted"], weights=table["weight"])
    )
    expected = [float(cutoff["value"]) for cutoff in json.loads(path.read_text())["cutoffs"]]
    assert [cutoff["value"] for cutoff in result["cutoffs"]] == expected
    assert "Value (positive rate)" in run_command("report", path, tmp_path / "data").stdout


def test_strata_with_different_treatments_are_weighted_by_their_rows(tmp_path):
    rows = ROWS[(ROWS.channel != "web") | (ROWS.offer != "b")]
    rows = rows.assign(propensity=rows.propensity / np.where(rows.channel == "web", np.where(rows.z > 0, 0.4, 0.8), 1))
    job = create_logged_job({"strata": "channel"}, features=["x"], categorical=None, tree=None, cutoffs=None)
    path = train_policy(tmp_path, job, pa.Table.from_pandas(rows, preserve_index=False))
    result = read_json("evaluate", path, tmp_path / "data")
    expected = 0
    for node in json.loads(path.read_text())["nodes"]:
        stratum = rows[rows.channel == node["stratum"]]
        values = compute_values(stratum, np.full(len(stratum), node["treatment"]), np.ones(len(stratum)))
        expected += values * len(stratum) / len(rows)
    assert [result["value"][name]["estimate"] for name in ("policy", "control", "logged")] == pytest.approx(expected)


def test_mean_of_zero_amounts_has_a_wide_interval(policy_path, tmp_path):
    rows = ROWS[:100].assign(profit=ROWS.profit.where(ROWS.offer != "a", 0))
    interval = read_json("evaluate", policy_path, write_rows(tmp_path, rows))["leaves"][1]["values"][1]
    assert interval["estimate"] == -15 and interval["upper"] > 0


@pytest.mark.parametrize("command", ["evaluate", "report", "diff"])
@pytest.mark.parametrize(
    ("rows", "expected_text"),
    [
        (ROWS.assign(propensity=1 / 3), 'contradict the propensities in column "propensity"'),
        (ROWS.assign(propensity=ROWS.propensity**0.7), 'contradict the propensities in column "propensity"'),
        (ROWS.assign(propensity=ROWS.offer.map(ROWS.offer.value_counts(normalize=True))), 'still differ in column "z"'),
        (ROWS.assign(contact=ROWS.offer == "a"), "pass --exclude COLUMN"),
        (ROWS.assign(propensity=ROWS.propensity.where(ROWS.index != 7, 0)), 'row_index=7, where "profit" is'),
        (ROWS[:60].query("x <= 0 or offer != 'a'"), 'rows of leaf 3 got its treatment "a"'),
        (ROWS[:3000].loc[np.arange(18_000) // 6].reset_index(names="customer"), "assumes independent rows"),
    ],
)
def test_rows_that_give_no_estimate_are_refused(policy_path, tmp_path, command, rows, expected_text):
    arguments = [policy_path, "--value"] if command == "diff" else []
    process = run_command(command, policy_path, *arguments, write_rows(tmp_path, rows), exit_code=2)
    assert expected_text in process.stderr and process.stdout == ""


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (ROLES[:-1], 'depends on column "propensity", which also predicts'),
        ([*ROLES[:-1], "--weight=weight"], 'treatment assignment depends on column "propensity", "z"'),
        (ROLES[:2], 'may include a cost of treatment "a"'),
        ([*ROLES, "--cost=c=1"], 'unknown or duplicate treatment "c"'),
        ([*ROLES, "--cost=a=1"], "once for each treatment"),
        (["--cost=a=1"], "requires an outcome"),
        (["--outcome=profit"], "require each other"),
        ([*ROLES, "--weight=profit"], "has two roles"),
        ([*ROLES, "--weight=x"], "is a feature"),
        ([*ROLES, "--weight=weight", "--group=channel"], "excludes a weight column"),
    ],
)
def test_invalid_roles_are_refused(label_policy_path, tmp_path, options, expected_text):
    process = run_command("evaluate", label_policy_path, write_rows(tmp_path, ROWS), *options, exit_code=2)
    assert expected_text in process.stderr


def test_diff_values_label_policy_on_the_roles_of_the_other(policy_path, label_policy_path, tmp_path):
    rows_path = write_rows(tmp_path, ROWS)
    expected = read_json("evaluate", policy_path, rows_path)["value"]
    assert expected["best_single_treatment"] == "a"
    result = read_json("diff", label_policy_path, policy_path, rows_path, "--require-improvement")
    difference, selected = result["value_difference"], expected["policy_minus_best_single"]
    assert difference["estimate"] == pytest.approx(selected["estimate"])
    # The best of three treatments has the normal quantile of 1 - 0.05 / 6.
    ratio = (selected["upper"] - selected["lower"]) / (difference["upper"] - difference["lower"])
    assert ratio == pytest.approx(2.394 / NORMAL_QUANTILE, rel=0.01)
    reverse = compare_policies(policy_path, label_policy_path, ROWS, value=True, program=PROGRAM)
    assert not reverse.is_improvement and reverse.values.upper[0] == pytest.approx(-result["value_difference"]["lower"])
    unlabeled = read_json("diff", label_policy_path, policy_path, write_rows(tmp_path, ROWS[["x"]]))
    assert unlabeled["transitions"] == result["transitions"]


def test_report_shows_weighted_values_and_no_rates(policy_path, tmp_path):
    arguments = [policy_path, write_rows(tmp_path, ROWS), "--weight=weight"]
    page, result = run_command("report", *arguments).stdout, read_json("evaluate", *arguments)
    assert "It is better than the logged treatments" in page and "ositive" not in page
    assert f"<td>{result['leaves'][1]['share']:.2%}</td>" in page
    assert f"<td>{result['cutoffs'][0]['share']:.2%}</td>" in page


def test_python_and_http_return_the_same_values(label_policy_path, tmp_path):
    evaluation = evaluate_policy(label_policy_path, ROWS, options=ROLES, program=PROGRAM)
    assert evaluation.values.effective_row_count["logged"] == len(ROWS)
    leaves = evaluation.leaves
    assert "positive_rate" not in leaves and leaves.mean_payoff[1] == evaluation.values.estimate["policy"]
    job = {"input": {"paths": [str(write_rows(tmp_path, ROWS))]}, "label": {"column": "profit"}}
    parameters = {"outcome": OUTCOME, "costs": COSTS, "propensity_column": "propensity"}
    parameters["policy"] = json.loads(label_policy_path.read_text())
    with Deployment(tmp_path) as deployment:
        result = deployment.start_worker().run_job(job, kind="evaluate", parameters=parameters)
    assert json.loads(result)["value"] == evaluation.document["value"]


@pytest.mark.parametrize("has_outcome", [True, False])
def test_init_drafts_each_role(tmp_path, has_outcome):
    rows_path = write_rows(tmp_path, TRAINING_TABLE.to_pandas().assign(id=np.arange(20_000)))
    options = [*(ROLES if has_outcome else [ROLES[-1], "--label=accepted"]), "--weight=weight"]
    process = run_command("init", rows_path, "--treatment=offer", "--control=control", *options)
    job = json.loads(process.stdout)
    assert job["features"] == ["channel", "x", "z"] and job["weight_column"] == "weight"
    costs = {"costs": {"a": "15", "b": "12.5"}} if has_outcome else {}
    assert job["treatment"].pop("check_columns") == ["id"]
    assert job["treatment"] == {"column": "offer", "values": TREATMENTS, "propensity_column": "propensity"} | costs
    assert job.get("outcome") == (OUTCOME if has_outcome else None)
    (tmp_path / "job.json").write_text(process.stdout)
    assert json.loads(run_command("run", tmp_path / "job.json").stdout)["nodes"][0]["split"]["feature"] == "x"


def test_init_from_policy_keeps_its_sums(policy_path, tmp_path):
    run_command("init", "--from", policy_path, "--output", tmp_path / "job.json")
    policies = [json.loads(run_command("run", tmp_path / "job.json").stdout), json.loads(policy_path.read_text())]
    first, second = ([(node["sums"], node["treatment"]) for node in policy["nodes"]] for policy in policies)
    assert first == second and policies[0]["nodes"][0]["split"]["fixed"]
