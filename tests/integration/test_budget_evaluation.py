"""`evaluate`, `report`, `diff` and `init --from` use the decisions of a policy with constraints."""

import json

import numpy as np
import pyarrow as pa
import pytest
from exactsplit import apply_policy, evaluate_policy
from support.amounts import create_logged_job, create_logged_table
from support.jobs import create_job, create_table, write_job
from support.program import PROGRAM, read_json, run_command

ROW_COUNT = 20_000
LIMITS = [
    {"treatments": ["a"], "max_share": "0.2"},
    {"costs": {"a": 2, "b": 1}, "max_cost": 16_000},
    {"column": "defaulted", "max_rate": "0.15"},
]
CONSTRAINTS = {"score": "risk", "select": "above", "limits": LIMITS}
JOBS = {
    "label": create_job(cutoffs=None, constraints=CONSTRAINTS),
    "amounts": create_logged_job(cutoffs=None, constraints=CONSTRAINTS),
    "weights": create_job(cutoffs=None, constraints=CONSTRAINTS, weight_column="weight"),
}


def create_rows(case, seed, shift=0):
    """Treatment "a" pays where x > 0, and causes defaults. The score is x with noise, or missing."""
    rows = (create_logged_table if case == "amounts" else create_table)(ROW_COUNT, seed).to_pandas()
    rows = rows.drop(columns=["accepted", "weight"] if case == "amounts" else [])
    random = np.random.default_rng(seed + 100)
    risk = np.round(rows.x + shift + random.normal(size=ROW_COUNT), 1).mask(random.random(ROW_COUNT) < 0.1)
    is_defaulted = random.random(ROW_COUNT) < np.where(rows.offer == "a", 0.3, 0.1)
    if case == "weights":
        rows = rows.assign(weight=random.choice([0.5, 1.75], ROW_COUNT))
    return rows.assign(risk=risk, defaulted=is_defaulted.astype(int))


def write_rows(directory, rows):
    rows = rows.drop(columns=["decision", "leaf", "k", "w", "payoff"], errors="ignore")  # Those of decide_rows.
    return write_job(directory, {}, [pa.Table.from_pandas(rows, preserve_index=False)]).with_name("data")


def train_policy(directory, job, rows):
    write_rows(directory, rows)
    run_command("run", write_job(directory, job), "--output", directory / "policy.json")
    return directory / "policy.json"


@pytest.fixture(scope="module", params=JOBS)
def case(request):
    return request.param


@pytest.fixture(scope="module")
def policy_path(tmp_path_factory, case):
    return train_policy(tmp_path_factory.mktemp("budget"), JOBS[case], create_rows(case, 0))


def decide_rows(policy_path, rows):
    """Adds each row's decision and leaf, its sampling weight `k`, its weight `w` and its payoff."""
    decisions = apply_policy(policy_path, rows, program=PROGRAM, options=["--allow-drift"])
    rows = rows.assign(decision=decisions.treatment, leaf=decisions.leaf)
    if "profit" not in rows:
        return rows.assign(k=rows.get("weight", 1), w=rows.get("weight", 1), payoff=rows.accepted)
    costs = rows.offer.map({"control": 0, "a": 15, "b": 12.5})
    return rows.assign(k=1, w=np.round(256 / rows.propensity), payoff=rows.profit - costs)


def estimate_mean(rows, column, treatment=None):
    def estimate_total(decision, pool):
        arm = pool[pool.offer == (treatment or decision)]
        return pool.k.sum() * np.average(arm[column], weights=arm.w)

    return sum(estimate_total(*group) for group in rows.groupby("decision")) / rows.k.sum()


def estimate_rate(rows):
    def count_events(rows, treatment):
        arm = rows[rows.offer == treatment]
        return rows.k.sum() * np.average(arm.defaulted, weights=arm.w)

    event_count = sum(count_events(leaf, "control") for _, leaf in rows.groupby("leaf"))
    for (_, treatment), selection in rows[rows.decision != "control"].groupby(["leaf", "decision"]):
        event_count += count_events(selection, treatment) - count_events(selection, "control")
    return event_count / rows.k.sum()


def test_value_and_limits_are_those_of_the_applied_decisions(cluster, tmp_path, case, policy_path):
    rows = create_rows(case, 1)
    options = ["--group=channel"] if case == "label" else []
    result = read_json("evaluate", policy_path, write_rows(tmp_path, rows), *options, *cluster.arguments)
    sorted_path = write_rows(tmp_path / "sorted", rows.sort_values("risk"))
    assert read_json("evaluate", policy_path, sorted_path, *options, "--workers=1") == result
    rows = decide_rows(policy_path, rows)

    gain = result["value"]["policy_minus_control"]
    assert result["value"]["policy"]["estimate"] == pytest.approx(estimate_mean(rows, "payoff"))
    assert gain["estimate"] == pytest.approx(estimate_mean(rows, "payoff") - estimate_mean(rows, "payoff", "control"))
    assert 0 < gain["lower"] < gain["upper"] < result["unconstrained_value"]["policy_minus_control"]["estimate"]
    assert result["treatment_row_counts"] == {"a": 0, "b": 0} | rows.decision.value_counts().to_dict()
    for leaf in result["leaves"]:
        selection = rows[(rows.leaf == leaf["id"]) & (rows.decision != "control")]
        assert leaf["allocation"]["row_count"] == len(selection)
        if len(selection) > 0:
            uplift = estimate_mean(selection, "payoff") - estimate_mean(selection, "payoff", "control")
            assert leaf["allocation"]["uplift"]["estimate"] == pytest.approx(uplift)

    share = np.average(rows.decision == "a", weights=rows.k)
    cost = np.dot(rows.k, rows.decision.map({"control": 0, "a": 2, "b": 1}))
    usages = [share, cost, estimate_rate(rows)]
    assert [limit["usage"] for limit in result["limits"]] == pytest.approx(usages)
    assert [limit["slack"] for limit in result["limits"]] == pytest.approx(np.subtract([0.2, 16_000, 0.15], usages))
    assert result["limits"][2]["interval"]["lower"] < 0.1 + 0.2 * share < result["limits"][2]["interval"]["upper"]
    assert "risk" in result["checked_columns"] and result["excluded_columns"] == ["defaulted"]
    for group in result["groups"]:
        decision = next(decision for decision in group["decisions"] if decision["treatment"] == "a")
        assert decision["row_counts"] == (rows.decision == "a").groupby(rows.channel).sum().tolist()


def test_training_rows_have_the_recorded_usages_and_selection_rate(policy_path):
    result = read_json("evaluate", policy_path, policy_path.with_name("data"), "--fail-on-violation")
    assert [limit["usage"] for limit in result["limits"]] == [limit["training_usage"] for limit in result["limits"]]
    assert [(entry.get("score"), entry["psi"]) for entry in result["stability"]] == [(None, 0), ("risk", 0)]


def select_leaf_with_threshold(policy_path, rows):
    leaves = json.loads(policy_path.read_text())["allocation"]["leaves"]
    return rows.leaf == next(leaf["node"] for leaf in leaves if leaf["threshold"])


def test_rate_is_pooled_if_a_selection_lacks_the_control(tmp_path, case, policy_path):
    rows = decide_rows(policy_path, create_rows(case, 1))
    is_selected = select_leaf_with_threshold(policy_path, rows) & (rows.decision != "control")
    rows = rows[~is_selected | (rows.index == (is_selected & (rows.offer == "a")).idxmax())]
    limit = read_json("evaluate", policy_path, write_rows(tmp_path, rows))["limits"][2]
    assert limit["usage"] == pytest.approx(estimate_mean(rows, "defaulted"))


def test_remainder_needs_the_control_only_in_its_pool(tmp_path):
    policy_path = train_policy(tmp_path / "training", JOBS["amounts"], create_rows("amounts", 0))
    rows = decide_rows(policy_path, create_rows("amounts", 1))
    is_in_leaf = select_leaf_with_threshold(policy_path, rows)
    is_remainder = is_in_leaf & (rows.decision == "control")
    is_kept = ~is_remainder | (rows.index == (is_remainder & (rows.offer == "a")).idxmax())
    value = read_json("evaluate", policy_path, write_rows(tmp_path, rows[is_kept]))["value"]["policy"]
    assert value["estimate"] == pytest.approx(estimate_mean(rows[is_kept], "payoff"))
    process = run_command("evaluate", policy_path, write_rows(tmp_path, rows[is_kept & is_in_leaf]), exit_code=2)
    assert 'it gives treatment "control" to 1 rows, and none of them got it' in process.stderr


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_exceeded_limits_are_violations_in_each_output(tmp_path, case, policy_path):
    rows = create_rows(case, 1, shift=4).assign(x=lambda rows: rows.x.abs())
    arguments = [policy_path, write_rows(tmp_path, rows)]
    process = run_command("evaluate", *arguments, "--fail-on-violation", exit_code=2)
    assert all(f"constraints.limits[{index}]" in process.stderr for index in range(3))
    assert process.stdout.count("violated") == 3 and "risk > " in process.stdout
    page = run_command("report", *arguments).stdout
    assert "with its limits, is better than the control" in page and page.count(">violated<") == 3
    limits = evaluate_policy(policy_path, rows, program=PROGRAM).limits
    assert (limits.slack < 0).all() and limits.lower.notna().tolist() == [False, False, True]


def test_rate_column_is_complete_or_excluded(tmp_path, case, policy_path):
    rows = create_rows(case, 1)
    data_path = write_rows(tmp_path, rows.assign(defaulted=rows.defaulted.mask(rows.index < 3)))
    assert "it is missing in 3 rows" in run_command("evaluate", policy_path, data_path, exit_code=2).stderr
    arguments = [policy_path, write_rows(tmp_path, rows.drop(columns="defaulted")), "--exclude=defaulted"]
    assert [limit["usage"] is None for limit in read_json("evaluate", *arguments)["limits"]] == [False, False, True]
    assert "unknown" in run_command("evaluate", *arguments).stdout


def test_confounded_score_is_refused_although_excluded(tmp_path, case, policy_path):
    rows = create_rows(case, 1)
    data_path = write_rows(tmp_path, rows.assign(risk=rows.risk + 2 * (rows.offer == "a") + rows.get("accepted", 0)))
    assert '"risk"' in run_command("evaluate", policy_path, data_path, "--exclude=risk", exit_code=2).stderr


def test_diff_compares_the_applied_decisions(tmp_path, case, policy_path):
    job = {key: value for key, value in JOBS[case].items() if key != "constraints"}
    job["treatment"] = job["treatment"] | {"values": ["control", "b", "a"]}
    old_path = train_policy(tmp_path / "old", job, create_rows(case, 0))
    rows = create_rows(case, 1)
    result = read_json("diff", old_path, policy_path, write_rows(tmp_path, rows), "--value")
    old_rows, rows = decide_rows(old_path, rows), decide_rows(policy_path, rows)
    expected = rows.assign(old=old_rows.decision).value_counts(["old", "decision"]).to_dict()
    assert {(entry["old"], entry["new"]): entry["row_count"] for entry in result["transitions"]} == expected
    assert read_json("diff", old_path, policy_path, tmp_path / "data")["transitions"] == result["transitions"]
    difference = result["value_difference"]
    assert difference["lower"] < estimate_mean(rows, "payoff") - estimate_mean(old_rows, "payoff") < difference["upper"]
    assert difference["upper"] < 0


def test_draft_from_policy_keeps_its_limits_and_allocation(tmp_path, policy_path):
    job_path = tmp_path / "job.json"
    job_path.write_text(run_command("init", "--from", policy_path, policy_path.with_name("data")).stdout)
    assert json.loads(job_path.read_text())["constraints"] == CONSTRAINTS
    policy = json.loads(run_command("run", job_path).stdout)
    assert policy["allocation"] == json.loads(policy_path.read_text())["allocation"]
