"""Policies with constraints equal the reference implementation's, byte for byte."""

import json
from fractions import Fraction

import numpy as np
import pyarrow as pa
import pytest
from deployment import Deployment, replace_input
from random_jobs import create_random_filter, create_random_table, create_stratified_table, select_value
from support.amounts import create_logged_job, create_logged_table
from support.jobs import write_job
from support.reference import run_reference
from test_amounts_reference import KINDS, SEED_COUNT, add_random_columns, compare_layouts, create_random_job

BUDGET_KINDS = [
    "label",
    *(kind for kind, (_, is_sampled, is_logged) in KINDS.items() if not (is_sampled and is_logged)),
]


def create_random_constraints(random, table, treatments):
    """The control meets the shares and costs. It may exceed the rate."""
    limits = [
        {"treatments": [treatments[-1]], "max_share": select_value(random, 0, "1/12", 0.3, 1)},
        {"treatments": treatments[:0:-1], "max_share": select_value(random, 0.1, "1/2")},
        {
            "costs": {name: select_value(random, 1, 0.6, "7/3") for name in treatments[1:]},
            "max_cost": len(table) // select_value(random, 3, 10),
        },
        {"column": "defaulted", "max_rate": select_value(random, "0.13", "0.15", 1)},
    ]
    constraints = {"limits": [limits[index] for index in random.permutation(4)[: random.integers(1, 5)]]}
    if random.random() < 0.8:
        constraints["score"] = select_value(random, "normal", "narrow", "count")
        constraints["select"] = select_value(random, "above", "at_or_below")
    return constraints | select_value(random, {}, {"min_z_score": 0}, {"min_z_score": 0}, {"min_z_score": "1/2"})


def create_random_case(random, kind, table, treatments):
    """Returns a job with constraints, and its rows."""
    sum_kind = "sampled_label" if kind == "label" else kind
    job = create_random_job(random, sum_kind, treatments)
    if kind == "label":
        del job["weight_column"]
    job["cutoffs"] = [job["cutoffs"][1]]
    job["tree"] |= {"criterion": select_value(random, "auto", "payoff", "euclidean"), "min_leaf_rows": 100}
    job["constraints"] = create_random_constraints(random, table, treatments)
    rates = np.where(table["offer"].to_numpy() == treatments[0], 0.05, 0.25)
    return job, table.append_column("defaulted", [(random.random(len(table)) < rates).astype(int)])


def check_limits(policy):
    for limit, result in zip(policy["settings"]["constraints"]["limits"], policy["allocation"]["limits"], strict=True):
        (maximum,) = (Fraction(value) for key, value in limit.items() if key.startswith("max_"))
        assert float(result["usage"]) <= float(maximum) and float(result["shadow_price"]) >= 0
    assert float(policy["allocation"]["gap"]) >= 0


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("kind", BUDGET_KINDS)
def test_random_job_equals_reference_in_every_layout(cluster, tmp_path, kind, seed):
    random = np.random.default_rng([["label", *KINDS].index(kind), seed])
    treatments = [f"offer {index}" for index in range(select_value(random, 2, 3, 5))]
    table = create_random_table(random, int(random.integers(1500, 5000)), treatments)
    table = add_random_columns(random, table, kind if kind in KINDS else "amounts")
    if kind.startswith("sampled"):
        # One extreme weight could make the control's rate exceed the limit.
        table = table.drop_columns("weight").append_column("weight", [np.minimum(table["weight"].to_numpy(), 2)])
    job, table = create_random_case(random, kind, table, treatments)
    if seed % 3 == 1:
        job["input"] = {"filter": create_random_filter(random)}
    check_limits(compare_layouts(cluster, tmp_path, random, job, table))


@pytest.mark.parametrize("kind", ["label", "amounts", "logged_amounts", "sampled_label"])
def test_strata_equal_reference(cluster, tmp_path, kind):
    random = np.random.default_rng(len(kind))
    treatments = [f"offer {index}" for index in range(4)]
    rows = create_stratified_table(random, treatments, 900)
    parts = (rows[index : index + 900] for index in range(0, 4500, 900))
    table = pa.concat_tables(add_random_columns(random, part, kind if kind in KINDS else "amounts") for part in parts)
    job, table = create_random_case(random, kind, table, treatments)
    job["treatment"]["strata"] = "tier"
    limits = [{"treatments": treatments[1:], "max_share": 0.2}, {"column": "defaulted", "max_rate": 0.3}]
    job["constraints"] = {"score": "normal", "select": "above", "min_z_score": 0, "limits": limits}
    policy = compare_layouts(cluster, tmp_path, random, job, table)
    check_limits(policy)
    assert len({leaf["stratum"] for leaf in policy["allocation"]["leaves"]}) == 5


def test_minimum_share_and_leaves_with_constant_events_equal_reference(cluster, tmp_path):
    table = create_logged_table(6000)
    table = table.append_column("defaulted", [(table["x"].to_numpy() > 0).astype(int)])
    limits = [{"treatments": ["control", "a"], "max_share": 0.7}, {"column": "defaulted", "max_rate": 0.6}]
    constraints = {"score": "z", "select": "at_or_below", "min_z_score": 0, "limits": limits}
    job = create_logged_job(cutoffs=None, constraints=constraints)
    policy = compare_layouts(cluster, tmp_path, np.random.default_rng(0), job, table)
    check_limits(policy)
    assert "b" in {leaf["treatment"] for leaf in policy["allocation"]["leaves"]}


def test_rate_equals_reference_in_every_grid(tmp_path):
    random = np.random.default_rng(0)
    table = create_logged_table(200_000, **{f"n{index}": random.integers(0, 3, 200_000) for index in range(8)})
    table = table.append_column("defaulted", [(table["profit"].to_numpy() < 0).astype(int)])
    limits = [{"max_cost": 900_000}, {"column": "defaulted", "max_rate": 0.024}]
    job = create_logged_job(
        features=["x", "channel", *(f"n{index}" for index in range(8))],
        max_bins=12,
        cutoffs=None,
        constraints={"score": "z", "select": "above", "limits": limits},
    )
    job_path = write_job(tmp_path, job, [table[:70_000], table[70_000:150_000], table[150_000:]])
    expected, fingerprint = run_reference(job_path).encode(), json.loads(run_reference(job_path, "--fingerprint"))
    assert any(leaf["threshold"] for leaf in json.loads(expected)["allocation"]["leaves"])
    job = replace_input(json.loads(job_path.read_text()), paths=[str(tmp_path / "data")])
    (tmp_path / "deployment").mkdir()
    with Deployment(tmp_path / "deployment") as deployment:
        worker = [deployment.start_worker() for _ in range(3)][-1]
        for worker_count, width, speculation in [(3, 3, True), (3, 1, False), (1, 1, True), (2, 2, False)]:
            parameters = {"speculation": speculation, "row_group_width": width}
            api_path = worker.submit_job(job, worker_count=worker_count, parameters=parameters)
            assert worker.wait_for_result(api_path) == expected, f"{worker_count=} {parameters=}"
            assert fingerprint.items() <= worker.request_document(api_path)["details"].items()
