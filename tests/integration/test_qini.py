"""Qini curves equal a computation from the rows, for any layout."""

import json
from fractions import Fraction

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from exactsplit import apply_policy, evaluate_policy
from support.amounts import TREATMENTS, create_logged_job, create_logged_table
from support.jobs import create_job, create_table, write_job
from support.program import PROGRAM, read_json, run_command

ROW_COUNT = 9000
CUTOFFS = [
    {"name": "high", "score": "risk", "select": "above", "objective": "uplift"},
    {"name": "again", "score": "risk", "select": "above", "objective": "volume"},
    {"name": "low", "score": "x", "select": "at_or_below", "objective": "volume"},
]
PAYOFFS = {name: {"negative": -cost, "positive": 10 - cost} for cost, name in enumerate(TREATMENTS)}
JOBS = {
    "label": create_job(cutoffs=CUTOFFS),
    "strata": create_job(
        cutoffs=CUTOFFS,
        payoffs=PAYOFFS,
        features=["x"],
        categorical=None,
        treatment={"column": "offer", "values": TREATMENTS, "strata": "channel"},
    ),
    "amounts": create_logged_job(cutoffs=CUTOFFS),
    "weights": create_logged_job(cutoffs=CUTOFFS, weight_column="weight"),
}


def create_rows(case, seed):
    table = (create_logged_table if "outcome" in JOBS[case] else create_table)(ROW_COUNT, seed)
    table = table.drop_columns(["accepted"] if "outcome" in JOBS[case] else [])
    random = np.random.default_rng(seed + 100)
    risk = np.round(table["x"].to_numpy() + random.normal(size=ROW_COUNT), 1)
    return table.append_column("risk", pa.array(risk, mask=random.random(ROW_COUNT) < 0.05))


def describe_rows(job, policy_path, table):
    """Returns the rows with their leaf, payoff, sampling weight `k` and weight `w`."""
    rows = table.to_pandas()
    decisions = apply_policy(policy_path, rows, program=PROGRAM, options=["--allow-drift"])
    rows = rows.assign(leaf=decisions.leaf, assigned=decisions.treatment, stratum=decisions.get("stratum", ""))
    rows["k"] = rows[job["weight_column"]] if "weight_column" in job else 1
    if "outcome" in job:
        costs = rows.offer.map(job["treatment"]["costs"]).fillna(0).astype(float)
        return rows.assign(payoff=rows.profit - costs, w=np.round(256 * rows.k / rows.propensity))
    payoffs = job.get("payoffs", dict.fromkeys(TREATMENTS, {"negative": 0, "positive": 1}))
    labels = np.where(rows.accepted, "positive", "negative")
    return rows.assign(payoff=[payoffs[name][label] for name, label in zip(rows.offer, labels, strict=True)], w=1)


def compute_uplift(rows, treatment):
    arms = [rows[rows.offer == name] for name in (treatment, "control")]
    if not all(map(len, arms)):
        return 0
    treated, control = (np.average(arm.payoff, weights=arm.w) for arm in arms)
    return treated - control


def rank_leaves(training_rows):
    leaves = []
    for (stratum, leaf), rows in training_rows.groupby(["stratum", "leaf"]):
        uplifts = {name: compute_uplift(rows, name) for name in TREATMENTS[1:]}
        offer = rows.assigned.iloc[0] if rows.assigned.iloc[0] != "control" else max(uplifts, key=uplifts.get)
        leaves.append({"stratum": stratum, "leaf": leaf, "leaf_offer": offer, "uplift": uplifts[offer]})
    return pd.DataFrame(leaves)


def compute_point(rows, is_selected):
    pools = rows[is_selected].groupby(["stratum", "leaf_offer"])
    gain = sum(pool.k.sum() * compute_uplift(pool, offer) for (_, offer), pool in pools)
    return rows.k[is_selected].sum() / rows.k.sum(), gain / rows.k.sum()


def select_rows(rows, curve, threshold):
    scores = rows[curve["score"]]
    if threshold in (None, "unbounded"):
        return scores.notna() | (threshold is None)
    return scores > float(threshold) if curve["select"] == "above" else scores <= float(threshold)


@pytest.mark.parametrize("case", JOBS)
def test_curves_equal_those_of_the_rows_in_any_layout(cluster, tmp_path, case):
    policy_path, training_table, table = tmp_path / "policy.json", create_rows(case, 0), create_rows(case, 1)
    policy_path.write_text(cluster.compute_policy(write_job(tmp_path / "training", JOBS[case], [training_table])))
    write_job(tmp_path / "sorted", {}, [table.sort_by("risk")])
    write_job(tmp_path / "parts", {}, [table[:1000], table[5000:]], [table[1000:5000]])
    curves = read_json("evaluate", policy_path, tmp_path / "sorted/data", "--workers=1")["qini"]
    assert read_json("evaluate", policy_path, tmp_path / "parts/data", *cluster.arguments)["qini"] == curves
    rankings = [(curve["score"], curve["select"]) for curve in curves]
    assert rankings == [(None, None), ("risk", "above"), ("x", "at_or_below")]

    leaves = rank_leaves(describe_rows(JOBS[case], policy_path, training_table))
    rows = describe_rows(JOBS[case], policy_path, table).merge(leaves)
    for curve in curves:
        if curve["score"] is None:
            selections = [rows.uplift >= uplift for uplift in sorted(set(rows.uplift), reverse=True)]
        else:
            selections = [select_rows(rows, curve, point["threshold"]) for point in curve["points"]]
            assert len(selections) >= min(95, rows[curve["score"]].nunique())
        shares, gains = np.transpose([(0, 0), *(compute_point(rows, selection) for selection in selections)])
        assert [point["share"] for point in curve["points"]] == pytest.approx(shares[1:])
        assert [point["gain"] for point in curve["points"]] == pytest.approx(gains[1:])
        assert shares[-1] == 1 and all(np.diff(shares) > 0)
        area = np.dot(np.diff(shares), gains[1:] + gains[:-1]) / 2 - gains[-1] / 2
        assert curve["area"] == pytest.approx(area)
    assert curves[0]["area"] > 0 and curves[1]["area"] > 0 > curves[2]["area"]


def test_curve_of_one_offer_is_that_of_radcliffe_for_the_whole_population(tmp_path):
    """Half of the rows of each score are treated, so his gain for the treated rows is half of that for all."""
    counts = {3: (40, 10), 2: (25, 20), 1: (10, 30)}  # By score: the positives of 100 treated and 100 control rows.
    rows = [
        {"score": score, "x": 0, "offer": offer, "accepted": int(index < positive_count)}
        for score, pair in counts.items()
        for offer, positive_count in zip(["a", "control"], pair, strict=True)
        for index in range(100)
    ]
    cutoffs = [{"name": "mail", "score": "score", "select": "above", "objective": "volume"}]
    treatment = {"column": "offer", "values": ["control", "a"]}
    job = create_job(features=["x"], categorical=None, treatment=treatment, cutoffs=cutoffs)
    policy_path = tmp_path / "policy.json"
    run_command("run", write_job(tmp_path, job, [pa.Table.from_pylist(rows)]), "--output", policy_path)
    with pytest.warns(UserWarning, match="training"):
        evaluation = evaluate_policy(policy_path, pd.DataFrame(rows), program=PROGRAM)
    points = evaluation.qini_curves.dropna(subset="score")
    assert points.share.tolist() == [0, 1 / 3, 2 / 3, 1]
    assert (points.gain * 300).tolist() == pytest.approx([0, 30, 35, 15])
    assert evaluation.qini_areas.area.tolist() == pytest.approx([0, Fraction(50, 900)])

    text = run_command("evaluate", policy_path, tmp_path / "data").stdout
    assert "Qini area" in text and "score, highest first" in text and "0.05556" in text
    page = run_command("report", policy_path, tmp_path / "data").stdout
    assert page.count("Gain by selection rate") == 2 and "0.05556" in page


def test_policy_without_treatment_has_no_curve(tmp_path):
    job_path = write_job(tmp_path, create_job(treatment=None, cutoffs=None), [create_table()])
    run_command("run", job_path, "--output", tmp_path / "policy.json")
    assert (
        json.loads(run_command("evaluate", tmp_path / "policy.json", tmp_path / "data", "--json").stdout)["qini"] == []
    )
