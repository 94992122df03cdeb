"""The check of an evaluation for confounding that no single column shows."""

import os
import re
import subprocess

import numpy as np
import pyarrow as pa
import pytest
from saved_policies import save_policy
from support.jobs import write_job
from support.program import PROGRAM, run_command

# The inputs of each scenario. journal/joint-confounding.md has the results of a larger count.
SEED_COUNT = int(os.environ.get("EXACTSPLIT_SEED_COUNT", 8))
FEATURE_COUNT = 200


def draw_features(random, row_count, correlation):
    factor = random.normal(size=row_count)
    noise = random.standard_normal((FEATURE_COUNT, row_count), np.float32)
    return correlation**0.5 * factor.astype(np.float32) + (1 - correlation) ** 0.5 * noise


def compute_sigmoid(values):
    return 1 / (1 + np.exp(-values))


def compute_risk(features):
    return features.sum(0) / features.sum(0).std()


def write_rows(directory, features, treatments, labels, strata=None):
    columns = {f"x{index}": values for index, values in enumerate(features)}
    treatment = {"column": "offer", "values": list(range(treatments.max() + 1))}
    job = {"label": {"column": "y"}, "treatment": treatment, "features": list(columns), "tree": {"max_depth": 0}}
    if strata is not None:
        columns["tier"] = strata
        treatment["strata"] = "tier"
    treatment["check_balance"] = False  # Only the evaluation is under test.
    return write_job(directory, job, [pa.table(columns | {"offer": treatments, "y": labels})])


def draw_independent(random):
    features = draw_features(random, 3000, 0)
    return features, random.integers(0, 2, 3000), random.binomial(1, compute_sigmoid(compute_risk(features) - 2))


def draw_correlated(random):
    features, treatments = draw_features(random, 3000, 0.9), random.binomial(1, 0.1, 3000)
    return features, treatments, random.binomial(1, compute_sigmoid(compute_risk(features) + 2 * treatments - 2))


def draw_heterogeneous(random):
    """The treatment works only on the few rows with rare values. A row's own label must not enter its score."""
    is_rare = random.random(3000) < 0.2
    features = np.where(is_rare, np.char.add("c", random.integers(0, 600, (FEATURE_COUNT, 3000)).astype(str)), "")
    treatments = random.binomial(1, 0.3, 3000)
    return features, treatments, random.binomial(1, 0.05 + 0.9 * is_rare * treatments)


def draw_small_treatments(random):
    """Twenty treatments have 15 rows each, and 2% of the rows have extreme scores."""
    features = (draw_features(random, 3000, 0.95) > 2).astype(np.float32)
    treatments = random.permutation(np.r_[np.zeros(2700, int), np.repeat(np.arange(1, 21), 15)])
    return features, treatments, random.binomial(1, 0.02 + 0.9 * features.mean(0))


def draw_small_control(random):
    features, _, labels = draw_small_treatments(random)
    return features, random.permutation(np.arange(3000) >= 30).astype(int), labels


def draw_sparse_features(random, row_count):
    """Returns features that are 0 in 90% of the rows, and a risk that depends only on the size of the other values."""
    is_present = random.random((FEATURE_COUNT, row_count)) < 0.1
    sizes = random.uniform(-1, 1, is_present.shape)
    return (is_present * (2 + sizes)).astype(np.float32), compute_risk(is_present * sizes)


def draw_sparse(random):
    (features, risk), treatments = draw_sparse_features(random, 3000), random.binomial(1, 0.2, 3000)
    return features, treatments, random.binomial(1, compute_sigmoid(2 * risk + treatments - 2))


def draw_stratified(random):
    """The features, the treated share and the base rate all differ between the strata."""
    features = draw_features(random, 3000, 0.5)
    strata = np.digitize(compute_risk(features), [-0.7, 0, 0.7])
    treatments = random.binomial(1, 0.2 + 0.2 * strata)
    return features, treatments, random.binomial(1, compute_sigmoid(compute_risk(features) + treatments - 1)), strata


@pytest.mark.parametrize(
    "draw_rows",
    [
        draw_independent,
        draw_correlated,
        draw_heterogeneous,
        draw_small_treatments,
        draw_small_control,
        draw_sparse,
        draw_stratified,
    ],
)
def test_refuses_under_1_in_500_randomized_inputs(cluster, tmp_path, draw_rows):
    features, *other_columns = draw_rows(np.random.default_rng(0))
    policy_path, _ = save_policy(cluster, write_rows(tmp_path, np.zeros(features.shape), *other_columns))
    refusals = {}
    for seed in range(SEED_COUNT):
        write_rows(tmp_path, *draw_rows(np.random.default_rng(seed)))
        command = [PROGRAM, "evaluate", policy_path, tmp_path / "data", *cluster.arguments, "--workers", "1"]
        process = subprocess.run(command, capture_output=True, encoding="utf-8")
        if process.returncode:
            refusals[seed] = process.stderr
    print(f"{draw_rows.__name__}: {len(refusals)} of {SEED_COUNT} refused: {refusals}")
    assert 500 * len(refusals) < SEED_COUNT


@pytest.mark.parametrize("has_strata", [False, True])
def test_refuses_confounding_that_is_spread_over_features(cluster, tmp_path, has_strata):
    random = np.random.default_rng(1)
    features = draw_features(random, 10_000, 0)
    risk = compute_risk(features)
    features[:20] = np.where(features[:20] > 1, np.nan, features[:20].round())
    treatments, labels = random.binomial(1, [compute_sigmoid(0.7 * risk), compute_sigmoid(risk - 2)])
    strata = random.integers(0, 3, 10_000) if has_strata else None
    policy_path, _ = save_policy(cluster, write_rows(tmp_path, features, treatments, labels, strata))
    arguments = [policy_path, tmp_path / "data", *cluster.arguments]
    message = run_command("evaluate", *arguments, "--workers", 1, exit_code=2).stderr
    assert 'columns together: they predict a higher positive rate for the rows of treatment "1"' in message
    assert ("set treatment.strata" in message) != has_strata

    # The same rows, in another order and as text.
    order = random.permutation(10_000)
    write_rows(
        tmp_path,
        features[:, order].astype(float).astype(str),
        treatments[order],
        labels[order],
        strata[order] if has_strata else None,
    )
    assert message.splitlines()[-1] in run_command("report", *arguments, "--workers", 3, exit_code=2).stderr


def test_refuses_confounding_in_the_tails_of_sparse_features(cluster, tmp_path):
    random = np.random.default_rng(3)
    features, risk = draw_sparse_features(random, 10_000)
    treatments, labels = random.binomial(1, [compute_sigmoid(0.7 * risk), compute_sigmoid(risk - 2)])
    policy_path, _ = save_policy(cluster, write_rows(tmp_path, features, treatments, labels))
    arguments = ["evaluate", policy_path, tmp_path / "data", *cluster.arguments]
    assert "columns together" in run_command(*arguments, exit_code=2).stderr


@pytest.mark.parametrize(("label_slope", "exit_code"), [(0.8, 2), (0, 0)])
def test_refuses_predictable_control_if_rare_label_depends_on_same_features(cluster, tmp_path, label_slope, exit_code):
    """The positives are too few to estimate the outcome effects."""
    random = np.random.default_rng(2)
    features = draw_features(random, 3000, 0)
    risk = compute_risk(features)
    treatments, labels = random.binomial(1, [compute_sigmoid(risk), compute_sigmoid(label_slope * risk - 3)])
    policy_path, _ = save_policy(cluster, write_rows(tmp_path, features, treatments, labels))
    message = run_command("evaluate", policy_path, tmp_path / "data", *cluster.arguments, exit_code=exit_code).stderr
    assert ("which rows are in the control" in message) == (exit_code == 2)


@pytest.mark.parametrize("slope", [0, 0.05])
def test_many_rows_are_read_again_only_until_the_verdict_is_proven(cluster, tmp_path, slope):
    random, row_count = np.random.default_rng(4), 1_100_000
    features = random.integers(0, 2, (40, row_count), np.int8)
    risk = (features.sum(0) - 20) / np.sqrt(10)
    treatments, labels = random.binomial(1, [compute_sigmoid(slope * risk), compute_sigmoid(risk - 2)])
    policy_path, _ = save_policy(cluster, write_rows(tmp_path, 0 * features[:, :999], treatments[:999], labels[:999]))
    outputs = set()
    for order in (slice(None), np.argsort(risk)):
        write_rows(tmp_path, features[:, order], treatments[order], labels[order])
        arguments = ["evaluate", policy_path, tmp_path / "data", "--workers=2", "--threads=2", "--log-level=debug"]
        process = run_command(*arguments, exit_code=2 if slope else 0)
        outputs.add(process.stdout + "".join(re.findall(r"columns together.*\(z=[\d.]+\)", process.stderr)[:1]))
        round_count = len(set(re.findall(r"step_index=(\d+) begins: phase=confounding", process.stderr))) - 1
        assert round_count == 4 if slope else round_count < 4
    assert len(outputs) == 1 and ("columns together" in outputs.pop()) == (slope > 0)
