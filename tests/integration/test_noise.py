"""Under its defaults, format 2 acts on real effects and not on noise or on unequal treatment shares."""

import json

import numpy as np
import pyarrow as pa
import pytest
from saved_policies import list_leaves
from support.jobs import write_job
from support.reference import run_reference

ROW_COUNT = 200_000
OFFERS = ["control", "a", "b"]
FEATURES = [f"x{index}" for index in range(6)]
CUTOFF = {"name": "mail", "score": "x1", "select": "above", "objective": "uplift", "scope": "leaf"}
JOB = {
    "format": 2,
    "label": {"column": "accepted"},
    "treatment": {"column": "offer", "values": OFFERS},
    "features": FEATURES,
    "tree": {},
    "cutoffs": [CUTOFF],
}


def create_trial(seed, compute_rates, assign_offers=None):
    """`compute_rates` maps the features and the offers' indices to each row's probability of a positive label."""
    random = np.random.default_rng(seed)
    features = random.normal(size=(len(FEATURES), ROW_COUNT))
    offers = assign_offers(random, features) if assign_offers else random.integers(len(OFFERS), size=ROW_COUNT)
    labels = random.random(ROW_COUNT) < compute_rates(features, offers)
    columns = {"offer": np.array(OFFERS)[offers], "accepted": labels.astype(int)}
    return pa.table(dict(zip(FEATURES, features, strict=True)) | columns)


def compute_policies(cluster, directory, table, **members):
    """Returns the policies of formats 1 and 2."""
    write_job(directory, {}, [table])
    jobs = (JOB | members | {"format": result_format} for result_format in (1, 2))
    return [json.loads(cluster.compute_policy(write_job(directory, job))) for job in jobs]


@pytest.mark.parametrize("seed", range(3))
def test_mails_nobody_without_true_effect(cluster, tmp_path, seed):
    table = create_trial(seed, lambda features, _: 0.05 + 0.05 * (features[0] > 0))
    old_policy, policy = compute_policies(cluster, tmp_path, table)
    assert "selected" in {cutoff["status"] for cutoff in old_policy["cutoffs"]}
    assert {cutoff["status"] for cutoff in policy["cutoffs"]} == {"empty"}
    assert {node["treatment"] for node in policy["nodes"]} == {"control"}


def test_leaf_without_positives_keeps_offer_of_its_parent(cluster, tmp_path):
    table = create_trial(0, lambda features, offers: (features[0] < 2.75) * (0.3 + 0.1 * (offers == 1)))
    payoffs = {name: {"negative": -cost, "positive": 1000 - cost} for cost, name in enumerate(OFFERS)}
    policies = compute_policies(cluster, tmp_path, table, payoffs=payoffs, tree={"criterion": "gini", "max_depth": 1})
    assert [positive_count for _, positive_count in policies[1]["nodes"][2]["counts"]] == [0, 0, 0]
    assert [policy["nodes"][2]["treatment"] for policy in policies] == ["control", "a"]


@pytest.mark.parametrize("omitted_keys", [[], ["tree", "features"]], ids=["feature", "score without tree"])
def test_refuses_offer_shares_of_47_and_53_percent(cluster, tmp_path, omitted_keys):
    table = create_trial(
        0,
        lambda features, _: 0.05 + 0.3 * (features[1] > 0),
        lambda random, features: random.binomial(1, np.where(features[1] > 0, 0.53, 0.47)),
    )
    job = {key: JOB[key] for key in JOB.keys() - omitted_keys} | {
        "treatment": {"column": "offer", "values": OFFERS[:2]}
    }
    job_path = write_job(tmp_path, job, [table])
    assert run_reference(job_path) is None
    error = cluster.read_refusal(job_path)
    assert '"x1"' in error and "treatment.strata" in error


def test_accepts_unequal_shares_that_do_not_predict_label(cluster, tmp_path):
    table = create_trial(
        0, lambda *_: 0.2, lambda random, features: random.binomial(1, np.where(features[1] > 0, 0.53, 0.47))
    )
    job_path = write_job(tmp_path, JOB | {"treatment": {"column": "offer", "values": OFFERS[:2]}}, [table])
    assert cluster.compute_policy(job_path) == run_reference(job_path)


def test_assigns_each_offer_where_it_has_true_effect(cluster, tmp_path):
    def compute_rates(features, offers):
        return 0.05 + 0.05 * (features[2] > 0) + 0.02 * (offers == np.where(features[0] > 0, 1, 2))

    _, policy = compute_policies(cluster, tmp_path, create_trial(0, compute_rates))
    root, left, right = policy["nodes"][:3]
    assert root["split"]["feature"] == "x0" and abs(float(root["split"]["threshold"])) < 0.2
    assert (left["treatment"], right["treatment"]) == ("b", "a")
    assert len(list_leaves(policy)) <= 4
