"""The rules that distinguish result format 2 from format 1."""

import json

import numpy as np
import pytest
from support.jobs import create_job, create_table, write_job
from support.program import read_json, run_command
from support.reference import run_reference

PAYOFFS = {"control": (0, 10), "a": (-0.1, 9), "b": (-0.1, 8)}


@pytest.mark.parametrize("criterion", ["auto", "interaction"])
@pytest.mark.parametrize("control_payoffs", [(0, 10), (1, 1), (3, -2)])
def test_new_criteria_equal_reference(tmp_path, criterion, control_payoffs):
    payoffs = {
        name: {"negative": negative, "positive": positive}
        for name, (negative, positive) in (PAYOFFS | {"control": control_payoffs}).items()
    }
    job = create_job(format=2, payoffs=payoffs, tree={"criterion": criterion, "max_depth": 3})
    job_path = write_job(tmp_path, job, [create_table(4000)])
    policy = run_command("run", job_path, "--workers", 2).stdout
    assert policy == run_reference(job_path)
    assert ("criterion" in json.loads(policy)["nodes"][0]["split"]) == (criterion == "auto")


def create_confounded_table(row_count=6000):
    """Returns rows in which "risk" predicts the offer and the label, and "x" is a noisy measurement of it."""
    random = np.random.default_rng(0)
    risk = random.normal(size=row_count)
    is_targeted = random.random(row_count) < 0.5 * (risk > 0)
    return create_table(
        row_count,
        risk=risk,
        x=risk + random.normal(scale=0.5, size=row_count),
        offer=np.where(is_targeted, "a", random.choice(["control", "a", "b"], row_count)),
        accepted=(random.random(row_count) < 0.1 + 0.5 * (risk > 0)).astype(int),
    )


@pytest.mark.parametrize("tree", [None, {}, {"max_depth": 0}, {"min_leaf_rows": 5000}])
@pytest.mark.parametrize(("feature", "score"), [("risk", "x"), ("x", "risk")])
def test_refusal_names_strongest_confounder_among_features_and_scores(tmp_path, tree, feature, score):
    cutoffs = [{"name": "approve", "score": score, "select": "above", "objective": "ks"}]
    job = create_job(format=2, features=["channel", feature], tree=tree, cutoffs=cutoffs)
    job_path = write_job(tmp_path, job, [create_confounded_table()])
    message = run_command("run", job_path, "--workers", 2, exit_code=2).stderr
    assert 'column "risk"' in message
    assert "treatment.strata" in message


@pytest.mark.parametrize(("result_format", "check_balance"), [(1, True), (2, False)])
def test_confounding_check_needs_format_2_and_check_balance(tmp_path, result_format, check_balance):
    job = create_job(format=result_format, tree=None, cutoffs=None)
    job["treatment"]["check_balance"] = check_balance
    job_path = write_job(tmp_path, job, [create_confounded_table()])
    assert run_command("run", job_path).stdout == run_reference(job_path)


def test_job_without_format_is_stored_and_replayed_as_format_2(cluster, tmp_path):
    def run_request(job_path, exit_code=0):
        return run_command("run", job_path, "--request-id", "no format", *cluster.arguments, exit_code=exit_code)

    job_path = write_job(tmp_path, create_job(format=None), [create_table()])
    policy = run_request(job_path).stdout
    assert json.loads(policy)["format"] == 2
    assert run_request(job_path).stdout == policy
    assert run_request(write_job(tmp_path, create_job(format=2))).stdout == policy
    assert "use a new request id" in run_request(write_job(tmp_path, create_job(format=1)), exit_code=2).stderr

    (status,) = (
        status for status in read_json("list", *cluster.arguments)["jobs"] if status["request_id"] == "no format"
    )
    run_command("export", status["id"], "--bundle", "--output", tmp_path / "bundle", *cluster.arguments)
    assert run_command("verify", tmp_path / "bundle").stdout.startswith("verified")
