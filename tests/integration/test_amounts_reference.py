"""Policies on amounts, weights and propensities equal the reference implementation's, byte for byte."""

import json
import os

import numpy as np
import pyarrow as pa
import pytest
from deployment import Deployment, replace_input
from random_jobs import (
    LAYOUTS,
    create_random_filter,
    create_random_table,
    create_stratified_table,
    select_members,
    select_value,
    split_table,
)
from support.amounts import create_logged_job, create_logged_table
from support.jobs import write_job
from support.program import run_command
from support.reference import run_reference, run_reference_process

SEED_COUNT = int(os.environ.get("EXACTSPLIT_SEED_COUNT", 4))
FEATURES = ["normal", "narrow", "count", "extreme", "flag", "absent", "Énergie", "channel", "region"]
# Whether the job has an outcome, a weight column and a propensity column.
KINDS = {
    "amounts": (True, False, False),
    "logged_amounts": (True, False, True),
    "sampled_amounts": (True, True, False),
    "sampled_logged_amounts": (True, True, True),
    "logged_label": (False, False, True),
    "sampled_label": (False, True, False),
}


@pytest.fixture(scope="module")
def worker(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("deployment")) as deployment:
        yield [deployment.start_worker() for _ in range(3)][-1]


def create_random_amounts(random, table, max_amount):
    """Returns amounts in cents. Half-cents are ties, and few distinct values make equal gains."""
    is_accepted, row_count = table["accepted"].to_numpy(), len(table)
    return select_value(
        random,
        is_accepted * np.round(random.normal(300, 200, row_count), 3),
        np.round(random.normal(-50 + 100 * is_accepted, 30), 3),
        is_accepted * random.choice([-1, 1, 1, 1], row_count) * max_amount,
        max_amount - 0.01 * is_accepted,
        is_accepted * -2.0,
        is_accepted * np.where(np.arange(row_count) == 7, max_amount, 0.015),
    )


def add_random_columns(random, table, kind):
    _, has_weight, has_propensity = KINDS[kind]
    row_count = len(table)
    offers = table["offer"].to_numpy()
    shares = {offer: np.mean(offers == offer) for offer in set(offers)}
    propensities = np.round([shares[offer] for offer in offers], 3)
    choices = select_value(
        random, [1], [0.5, 1, 20], [103 / 512, 105 / 512, 1.001], [1, 1, 1, 65535 * min(propensities)]
    )
    weights = random.choice(choices, row_count).astype(float)
    scale = 256 * (weights if has_weight else 1) / (propensities if has_propensity else 1)
    max_weight = np.max(scale) + 1 if has_weight or has_propensity else 1
    amounts = create_random_amounts(random, table, (2**45 // max_weight - 1) / 100)
    return (
        table.append_column("profit", [amounts])
        .append_column("weight", [weights])
        .append_column("propensity", [propensities])
    )


def create_random_cutoff(random, objective, scope, treatments):
    optional = {"min_selected_fraction": 0.2, "max_selected_fraction": "2/3"}
    if objective == "uplift":
        optional |= {"treatment": treatments[-1], "min_z_score": select_value(random, 0, 0, "1/2", 2)}
    return select_members(random, 0.4, optional) | {
        "name": f"{objective} {scope}",
        "score": select_value(random, "normal", "narrow", "count"),
        "select": select_value(random, "above", "at_or_below"),
        "objective": objective,
        "scope": scope,
        "min_selected_rows": select_value(random, 1, 50),
    }


def create_random_job(random, kind, treatments):
    has_outcome, has_weight, has_propensity = KINDS[kind]
    features = ["normal", *random.choice(FEATURES[1:], 3, replace=False).tolist()]
    criteria = ["auto", "payoff", "interaction", "euclidean"] * (len(treatments) > 1) + ["gini"] * (not has_outcome)
    job = {
        "features": features,
        "categorical": [name for name in features if name in ("channel", "region")],
        "max_bins": select_value(random, 2, 7, 20, 40),
        "min_treatment_rows": select_value(random, 1, 3, 10),
        "cutoffs": [
            create_random_cutoff(random, objective, scope, treatments)
            for objective in ("volume", "uplift" if len(treatments) > 1 else "profit")
            for scope in ("global", "leaf")
        ],
    }
    if criteria:
        optional = {"min_z_score": select_value(random, 0, "3/2"), "runner_up_count": 2}
        job["tree"] = select_members(random, 0.5, optional) | {
            "criterion": select_value(random, *criteria),
            "max_depth": select_value(random, 1, 2, 3, 4),
            "min_leaf_rows": select_value(random, 1, 20, 100),
        }
    if len(treatments) > 1:
        job["treatment"] = {"column": "offer", "values": treatments}
    if has_propensity:
        job["treatment"]["propensity_column"] = "propensity"
    if has_weight:
        job["weight_column"] = "weight"
    if has_outcome:
        job["outcome"] = {"column": "profit", "resolution": select_value(random, "0.01", 0.01, "1/3", 1)}
        if len(treatments) > 1:
            costs = {name: select_value(random, 0, 0.45, "-7/3") for name in treatments}
            job["treatment"]["costs"] = select_members(random, 0.5, costs)
    else:
        job["label"] = {"column": "accepted"}
        job["payoffs"] = {
            name: {"negative": select_value(random, 0, -0.45, 1), "positive": select_value(random, -2, 1, "5/2")}
            for name in treatments
        }
    return job


def compare_layouts(cluster, directory, random, job, table):
    """Returns the parsed policy."""
    expected = run_reference_process(write_job(directory / "original", job, [table]))
    assert expected.returncode == 0, expected.stderr
    for write_layout in LAYOUTS:
        job_path = write_layout(random, directory / write_layout.__name__, job, table)
        worker_count = random.integers(1, cluster.worker_count + 1)
        assert cluster.compute_policy(job_path, worker_count) == expected.stdout, f"{job_path}, {worker_count=}"
    # `show` recomputes every treatment, gain and cutoff from the policy's sums.
    (directory / "policy.json").write_text(expected.stdout)
    run_command("show", directory / "policy.json")
    return json.loads(expected.stdout)


@pytest.mark.parametrize("seed", range(2 * SEED_COUNT))
@pytest.mark.parametrize("kind", KINDS)
def test_random_job_equals_reference_in_every_layout(cluster, tmp_path, kind, seed):
    random = np.random.default_rng([list(KINDS).index(kind), seed])
    treatments = [f"offer {index}" for index in range(select_value(random, 2, 3, 5))]
    if seed % 4 == 3 and not KINDS[kind][2]:
        treatments = ["all"]
    table = add_random_columns(random, create_random_table(random, int(random.integers(1500, 5000)), treatments), kind)
    job = create_random_job(random, kind, treatments)
    if seed % 3 == 1:
        job["input"] = {"filter": create_random_filter(random)}
    compare_layouts(cluster, tmp_path, random, job, table)


@pytest.mark.parametrize("kind", KINDS)
def test_strata_equal_reference(cluster, tmp_path, kind):
    random = np.random.default_rng(list(KINDS).index(kind))
    treatments = [f"offer {index}" for index in range(4)]
    rows = create_stratified_table(random, treatments, 900)
    table = pa.concat_tables(
        add_random_columns(random, rows[index : index + 900], kind) for index in range(0, 4500, 900)
    )
    job = create_random_job(random, kind, treatments)
    job["treatment"]["strata"] = "tier"
    if kind == "sampled_logged_amounts":
        del job["cutoffs"][0]
    assert len({node["stratum"] for node in compare_layouts(cluster, tmp_path, random, job, table)["nodes"]}) == 5


@pytest.mark.parametrize("runner_up_count", [0, 2])
def test_fixed_splits_equal_reference(cluster, tmp_path, runner_up_count):
    fixed_splits = [
        {"node": 1, "feature": "channel", "category": "web", "missing": "left"},
        {"node": 2},
        {"node": 3, "feature": "z", "threshold": 0, "missing": "right"},
    ]
    job = create_logged_job(tree={"max_depth": 3, "fixed_splits": fixed_splits, "runner_up_count": runner_up_count})
    policy = compare_layouts(cluster, tmp_path, np.random.default_rng(0), job, create_logged_table(12_000))
    assert [node["split"]["feature"] for node in policy["nodes"] if node["split"]] == ["channel", "z", "x", "x"]


@pytest.mark.parametrize("amount", [0.0, 19.99])
def test_constant_amounts_give_no_split(cluster, tmp_path, amount):
    table = create_logged_table(profit=np.full(3000, amount))
    job = create_logged_job({"costs": {"b": -1}}, tree={"max_depth": 2, "runner_up_count": 1})
    (root,) = compare_layouts(cluster, tmp_path, np.random.default_rng(0), job, table)["nodes"]
    assert (root["treatment"], root["runner_ups"]) == ("b", [])


@pytest.mark.parametrize("propensity_column", ["propensity", None])
@pytest.mark.parametrize("criterion", ["auto", "euclidean"])
def test_guess_changes_neither_policy_nor_fingerprint(worker, tmp_path, criterion, propensity_column):
    random = np.random.default_rng(0)
    noise = {f"n{index}": random.integers(0, 4, 30_000) for index in range(12)}
    table = create_logged_table(30_000, tier=np.arange(30_000) % 2, **noise)
    treatment = {"propensity_column": propensity_column, "check_balance": bool(propensity_column), "strata": "tier"}
    job = create_logged_job(
        treatment, features=["x", "z", "channel", *noise], max_bins=12, tree={"criterion": criterion, "max_depth": 4}
    )
    job_path = write_job(tmp_path, job, split_table(random, table, 3))
    expected, fingerprint = run_reference(job_path).encode(), json.loads(run_reference(job_path, "--fingerprint"))
    job = replace_input(json.loads(job_path.read_text()), paths=[str(tmp_path / "data")])
    for worker_count, speculation in [(3, False), (1, True), (3, True)]:
        api_path = worker.submit_job(job, worker_count=worker_count, parameters={"speculation": speculation})
        assert worker.wait_for_result(api_path) == expected, f"{worker_count=} {speculation=}"
        assert fingerprint.items() <= worker.request_document(api_path)["details"].items()
        phases = [phase["name"] for phase in worker.request_document(api_path + "/report")["phases"]]
        assert ("guess" in phases) == speculation


def test_cached_rows_of_one_job_do_not_change_the_next(cluster, tmp_path):
    table = create_logged_table()
    variants = [
        {},
        {"outcome": {"column": "profit", "resolution": 500}},
        {"outcome": {"column": "accepted", "resolution": "1/100"}},
        {"weight_column": "weight"},
        {"treatment": {"propensity_column": None, "check_balance": False}},
        {"treatment": {"costs": None}, "outcome": None, "label": {"column": "accepted"}},
    ]
    write_job(tmp_path, {}, [table])
    for members in variants:
        job_path = write_job(tmp_path, create_logged_job(**members, max_bins=16))
        assert cluster.compute_policy(job_path, 1) == run_reference(job_path), members
    # The passed checks of those jobs say nothing about this one.
    job_path = write_job(tmp_path, create_logged_job({"propensity_column": None}, max_bins=16))
    assert 'depends on column "z"' in cluster.run_job(job_path, 1, exit_code=2).stderr


@pytest.mark.parametrize("propensity_column", ["propensity", None])
def test_rows_in_counting_order_equal_reference_in_every_grid(worker, tmp_path, propensity_column):
    """Stripes of this size are sorted by treatment, and several shards add to one table."""
    random = np.random.default_rng(0)
    noise = {f"n{index}": random.integers(0, 3, 300_000) for index in range(20)}
    table = create_logged_table(300_000, **noise)
    treatment = {"propensity_column": propensity_column, "check_balance": bool(propensity_column)}
    job = create_logged_job(treatment, features=["x", "z", "channel", *noise], max_bins=12, tree={"max_depth": 3})
    job["input"] = {"filter": [{"column": "z", "op": "<", "value": 2}]}
    job_path = write_job(tmp_path, job, [table[:70_000], table[70_000:150_000], table[150_000:]])
    expected, fingerprint = run_reference(job_path).encode(), json.loads(run_reference(job_path, "--fingerprint"))
    job = replace_input(json.loads(job_path.read_text()), paths=[str(tmp_path / "data")])
    for worker_count, width, speculation in [(3, 3, True), (3, 1, False), (1, 1, True), (2, 2, False)]:
        parameters = {"speculation": speculation, "row_group_width": width}
        api_path = worker.submit_job(job, worker_count=worker_count, parameters=parameters)
        assert worker.wait_for_result(api_path) == expected, f"{worker_count=} {parameters=}"
        assert fingerprint.items() <= worker.request_document(api_path)["details"].items()
