"""The rules that distinguish result format 3 from format 2, and the jobs to which they apply."""

import itertools
import json
from fractions import Fraction

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from support.amounts import create_logged_job, create_logged_table
from support.jobs import create_job, create_table, write_job
from support.program import read_json, run_command
from support.reference import run_reference

CUTOFF = {"name": "mail", "score": "score", "select": "above", "objective": "uplift", "min_z_score": 0}
COSTS = {"control": 0, "a": 25, "b": 8}


@pytest.mark.parametrize(
    ("job", "table"),
    [(create_job(), create_table()), (create_logged_job(weight_column="weight"), create_logged_table())],
    ids=["label", "sampled log"],
)
def test_job_without_a_rule_of_format_3_has_the_bytes_of_format_2(cluster, tmp_path, job, table):
    members = [{}, {"format": 2}, {"format": 3}]
    (policy,) = {cluster.compute_policy(write_job(tmp_path, job | member, [table])) for member in members}
    assert json.loads(policy)["format"] == 2


def write_sampled_log(directory, seed, cutoff, bonus_share=0.05, **members):
    """A tenth of the declined offers was kept."""
    random, row_count = np.random.default_rng(seed), 60_000
    has_bonus = random.random(row_count) < bonus_share
    rows = pd.DataFrame({"income": random.integers(0, 2, row_count), "score": random.integers(300, 851, row_count)})
    rows = rows.assign(offer=np.where(has_bonus, "bonus", "none"), p=np.where(has_bonus, bonus_share, 1 - bonus_share))
    rows["accepted"] = (random.random(row_count) < 0.03 + has_bonus * (0.1 + 0.3 * rows.income)).astype(int)
    rows["weight"] = np.where(rows.accepted == 1, 1, 10)
    treatment = {"column": "offer", "values": ["none", "bonus"], "propensity_column": "p"}
    job = {"label": {"column": "accepted"}, "treatment": treatment, "weight_column": "weight", "cutoffs": [cutoff]}
    table = pa.Table.from_pandas(rows[random.random(row_count) < 1 / rows.weight], preserve_index=False)
    return write_job(directory, job | {"features": ["income"], "tree": {"max_depth": 1}} | members, [table])


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    "members",
    [
        {"max_selected_fraction": "0.3"},
        {"max_selected_fraction": "0.3", "scope": "leaf", "select": "at_or_below"},
        {"min_selected_fraction": "0.29", "max_selected_fraction": "0.3"},
    ],
)
def test_cutoff_of_sampled_log_keeps_its_fraction_on_its_training_rows(cluster, tmp_path, seed, members):
    # The job of format 2 leaves histograms of the same score with other weights.
    old_job_path = write_sampled_log(tmp_path, seed, CUTOFF | members, format=2)
    assert cluster.compute_policy(old_job_path) == run_reference(old_job_path)
    job_path = write_job(tmp_path, json.loads(old_job_path.read_text()) | {"format": 3})
    (tmp_path / "policy.json").write_text(policy := cluster.compute_policy(job_path))
    assert policy == run_reference(job_path) and json.loads(policy)["format"] == 3
    arguments = [tmp_path / "policy.json", tmp_path / "data", "--fail-on-violation", *cluster.arguments]
    assert all(0.2 < cutoff["share"] <= 0.3 for cutoff in read_json("evaluate", *arguments)["cutoffs"])


@pytest.mark.parametrize("seed", range(4))
def test_sampled_log_with_a_rare_treatment_does_not_drift_from_itself(cluster, tmp_path, seed):
    job_path = write_sampled_log(tmp_path, seed, CUTOFF | {"max_selected_fraction": "0.3"}, bonus_share=0.005)
    (tmp_path / "policy.json").write_text(cluster.compute_policy(job_path))
    arguments = [tmp_path / "policy.json", tmp_path / "data", "--max-psi", "0.0001", *cluster.arguments]
    stability = read_json("evaluate", *arguments)["stability"][1]
    assert stability["training_selection_rate"] == pytest.approx(stability["selection_rate"], abs=0.002)
    assert stability["selection_rate"] > 0.1


def write_budget_job(directory, seed, **members):
    random = np.random.default_rng(seed)
    grades = random.choice(6, 20_000, p=random.dirichlet(np.full(6, 5)))
    offers = random.integers(0, 3, len(grades))
    effects = np.vstack([np.zeros(6), random.uniform(0, 0.5, 6), random.uniform(0, 0.25, 6)])
    labels = (random.random(len(grades)) < 0.1 + effects[offers, grades]).astype(int)
    table = pa.table({"grade": grades, "offer": np.array(list(COSTS))[offers], "accepted": labels})
    constraints = {"min_z_score": 0, "limits": [{"costs": COSTS, "max_cost": 100_000}]}
    tree = {"criterion": "euclidean"}
    job = create_job(features=["grade"], categorical=None, tree=tree, cutoffs=None, constraints=constraints, **members)
    return write_job(directory, job, [table])


def enumerate_optimum(policy):
    leaves = []
    for counts in (node["counts"] for node in policy["nodes"] if node["split"] is None):
        row_count, rates = sum(map(sum, counts)), [Fraction(pair[1], sum(pair)) for pair in counts]
        values = (Fraction(float(row_count * (rate - rates[0]))) for rate in rates)
        leaves.append([(value, row_count * cost) for value, cost in zip(values, COSTS.values(), strict=True)])
    totals = (map(sum, zip(*options, strict=True)) for options in itertools.product(*leaves))
    return float(max(value for value, cost in totals if cost <= 100_000))


def test_budget_is_the_optimum_by_default_and_the_local_search_in_format_2(cluster, tmp_path):
    improved_count = 0
    for seed in range(12):
        policy = json.loads(cluster.compute_policy(write_budget_job(tmp_path / str(seed), seed)))
        allocation = policy["allocation"]
        assert (policy["format"], allocation["gap"]) == (3, "0")
        assert float(allocation["value"]) == float(allocation["bound"]) == enumerate_optimum(policy)
        job_path = write_budget_job(tmp_path / f"{seed}-old", seed, format=2)
        assert (old_policy := cluster.compute_policy(job_path)) == run_reference(job_path)
        improved_count += float(json.loads(old_policy)["allocation"]["value"]) < float(allocation["value"])
    assert improved_count > 0


def write_deep_budget_job(directory, limits, treatments, is_uplift_constant=False):
    """The tree has 64 leaves, and the uplift of each offer rises with the score."""
    random, row_count = np.random.default_rng(0), 60_000
    grades, scores, offers = (random.integers(0, count, row_count) for count in (64, 16, len(treatments)))
    labels = (
        random.random(row_count)
        < 0.1 + (offers > 0) * random.uniform(0, 0.04, (len(treatments), 64))[offers, grades] * scores
    )
    labels = offers > 0 if is_uplift_constant else labels
    columns = {"grade": grades, "score": scores, "offer": np.array(treatments)[offers], "accepted": labels.astype(int)}
    splits = [
        {
            "node": 2**depth + index,
            "feature": "grade",
            "threshold": (2 * index + 1) * 2 ** (5 - depth) - 1,
            "missing": "left",
        }
        for depth in range(6)
        for index in range(2**depth)
    ]
    constraints = {"score": "score", "select": "above", "min_z_score": 0, "limits": limits}
    job = create_job(features=["grade"], categorical=None, tree={"fixed_splits": splits}, cutoffs=None)
    return write_job(
        directory,
        job | {"treatment": {"column": "offer", "values": treatments}, "constraints": constraints},
        [pa.table(columns)],
    )


def test_one_limit_on_64_leaves_is_solved_and_replayed(cluster, tmp_path):
    job_path = write_deep_budget_job(tmp_path, [{"costs": COSTS, "max_cost": 200_000}], list(COSTS))
    run_command("run", job_path, "--output", tmp_path / "policy.json")
    policy = (tmp_path / "policy.json").read_text()
    assert policy == run_reference(job_path) == cluster.compute_policy(job_path)
    allocation = json.loads(policy)["allocation"]
    assert (len(allocation["leaves"]), allocation["gap"]) == (64, "0")
    run_command("export", tmp_path / "policy.json", "--bundle", "--output", tmp_path / "policy.bundle")
    assert run_command("verify", tmp_path / "policy.bundle").stdout.startswith("verified")


@pytest.fixture(scope="module")
def unsolved_job_path(tmp_path_factory):
    limits = [{"treatments": [name], "max_share": "0.1"} for name in "abcde"]
    return write_deep_budget_job(tmp_path_factory.mktemp("budget"), limits, ["control", *"abcde"])


def test_search_that_exceeds_its_limits_equals_the_reference(cluster, unsolved_job_path):
    assert cluster.compute_policy(unsolved_job_path) == run_reference(unsolved_job_path)


@pytest.mark.xfail(strict=True, reason="the exact search ends after a fixed number of steps or states")
def test_five_limits_on_64_leaves_are_solved(cluster, unsolved_job_path):
    assert json.loads(cluster.compute_policy(unsolved_job_path))["allocation"]["gap"] == "0"


@pytest.mark.parametrize("costs", [{"a": 2}, {"a": 7, "b": 7}])
def test_one_limit_is_solved_if_all_leaves_have_the_same_uplift(cluster, tmp_path, costs):
    limits = [{"costs": costs, "max_cost": 60_001}]
    job_path = write_deep_budget_job(tmp_path, limits, ["control", *costs], is_uplift_constant=True)
    assert (policy := cluster.compute_policy(job_path)) == run_reference(job_path)
    allocation = json.loads(policy)["allocation"]
    assert (allocation["value"], allocation["gap"]) == (str(60_001 // costs["a"]), "0")


def write_fee_job(directory, fees):
    """Each offer earns its fee in every row, and costs 25 or 8. The tree has 4 leaves with 200 scores."""
    random, row_count = np.random.default_rng(1), 100_000
    grades, scores, offers = (random.integers(0, count, row_count) for count in (4, 200, 3))
    columns = {"grade": grades, "score": scores, "offer": np.array(list(COSTS))[offers]}
    splits = [
        {"node": node, "feature": "grade", "threshold": edge, "missing": "left"}
        for node, edge in [(1, 1), (2, 0), (3, 2)]
    ]
    job = {"outcome": {"column": "fee", "resolution": "0.01"}, "treatment": {"column": "offer", "values": list(COSTS)}}
    constraints = {"score": "score", "select": "above", "limits": [{"costs": COSTS, "max_cost": 900_000}]}
    job |= {"features": ["grade"], "tree": {"max_depth": 2, "fixed_splits": splits}, "constraints": constraints}
    return write_job(directory, job, [pa.table(columns | {"fee": np.array([0, *fees])[offers]})])


def test_one_limit_is_solved_if_each_offer_earns_a_multiple_of_its_cost(cluster, tmp_path):
    job_path = write_fee_job(tmp_path, [27.5, 8.8])
    assert (policy := cluster.compute_policy(job_path)) == run_reference(job_path)
    allocation = json.loads(policy)["allocation"]
    assert (allocation["value"], allocation["gap"]) == ("990000", "0")


@pytest.mark.xfail(strict=True, reason="the limit lies between the sizes of 32 and 33 leaves, which no bound uses")
def test_one_limit_is_solved_if_64_whole_leaves_have_similar_sizes_and_the_same_uplift(cluster, tmp_path):
    job_path = write_deep_budget_job(tmp_path, [{"costs": {"a": 1}, "max_cost": 32_500_000}], ["control", "a"])
    grades, is_treated = np.divmod(np.arange(64_000) % 128, 2)
    weights = np.random.default_rng(0).uniform(990, 1010, 64)[grades] + np.random.default_rng(1).random(64_000)
    columns = {
        "grade": grades,
        "offer": np.where(is_treated, "a", "control"),
        "accepted": is_treated,
        "weight": weights,
    }
    job = json.loads(job_path.read_text()) | {"weight_column": "weight"}
    job["constraints"] = {"limits": job["constraints"]["limits"]}
    assert json.loads(cluster.compute_policy(write_job(tmp_path, job, [pa.table(columns)])))["allocation"]["gap"] == "0"


def test_selection_of_the_optimum_is_refused_if_its_treatments_are_imbalanced(cluster, tmp_path):
    """The limit selects the highest scores, where the offer was more frequent in one leaf and less so in the other."""
    random, row_count = np.random.default_rng(0), 40_000
    grades, scores = random.integers(0, 2, row_count), random.integers(0, 10, row_count)
    tree = {"max_depth": 1, "fixed_splits": [{"node": 1, "feature": "grade", "threshold": 0, "missing": "left"}]}
    constraints = {"score": "score", "select": "above", "limits": [{"treatments": ["a"], "max_share": "0.11"}]}
    job = create_job(features=["grade"], categorical=None, tree=tree, cutoffs=None, constraints=constraints)
    job["treatment"] = {"column": "offer", "values": ["control", "a"]}
    for shift in (0, 0.2):
        is_treated = random.random(row_count) < 0.5 + (scores == 9) * (2 * grades - 1) * shift
        labels = random.random(row_count) < 0.1 + is_treated * (scores == 9) * 0.5
        columns = {"grade": grades, "score": scores, "offer": np.where(is_treated, "a", "control")}
        job_path = write_job(tmp_path / str(shift), job, [pa.table(columns | {"accepted": labels.astype(int)})])
        if shift:
            assert 'treatment assignment depends on column "score"' in cluster.read_refusal(job_path)
        else:
            assert json.loads(cluster.compute_policy(job_path))["allocation"]["gap"] == "0"
