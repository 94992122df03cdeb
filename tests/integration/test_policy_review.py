"""Groups, drift, reasons and `diff` agree with a recount of the decisions that `apply` writes."""

import json
import re
from collections import Counter

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from saved_policies import list_leaves, save_policy
from support.jobs import create_job, create_table, write_job
from support.program import read_json, run_command

ROW_COUNT = 6000
CUTOFFS = [
    {"name": "mail", "score": "x", "select": "above", "objective": "uplift", "scope": "leaf"},
    {"name": "approve", "score": "risk", "select": "at_or_below", "objective": "volume", "max_selected_fraction": 0.55},
]


def create_applicants(seed=0, risk_scale=1):
    random = np.random.default_rng([seed, 1])
    region = random.choice(["north", "south", None], ROW_COUNT)
    risk = np.where(
        random.random(ROW_COUNT) < 0.05, np.nan, random.integers(1, 100, ROW_COUNT) + 30 * (region == "south")
    )
    return create_table(ROW_COUNT, seed, risk=risk * risk_scale, region=pa.array(region), id=np.arange(ROW_COUNT))


@pytest.fixture(scope="module")
def policy_path(cluster, tmp_path_factory):
    job_path = write_job(tmp_path_factory.mktemp("policy"), create_job(cutoffs=CUTOFFS), [create_applicants()])
    return save_policy(cluster, job_path)[0]


@pytest.fixture
def decide_rows(cluster, tmp_path):
    def join_decisions(path, table, *options):
        """Writes `table` to tmp_path/data, and returns its rows with their decisions."""
        write_job(tmp_path, {}, [table[:1000], table[1000:]])
        output = tmp_path / f"decisions_{path.parent.name}"
        run_command("apply", path, tmp_path / "data", "--key=id", "--output", output, *options, *cluster.arguments)
        return table.to_pandas().merge(pd.read_parquet(output))

    return join_decisions


def test_groups_have_the_rates_of_their_decisions(cluster, policy_path, tmp_path, decide_rows):
    rows = decide_rows(policy_path, create_applicants(1), "--filter", "id >= 500").fillna({"region": ""})
    arguments = [policy_path, tmp_path / "data", "--filter", "id >= 500", "--group=region", "--group=channel"]
    arguments += [*cluster.arguments, "--workers", 3]
    for column, grouping in zip(["region", "channel"], read_json("evaluate", *arguments)["groups"], strict=True):
        assert dict(zip(grouping["values"], grouping["row_counts"], strict=True)) == Counter(rows[column])
        assert len(grouping["decisions"]) == 5
        for decision in grouping["decisions"]:
            mask = (
                rows[f"cutoff_{decision['cutoff']}"]
                if "cutoff" in decision
                else rows.treatment == decision["treatment"]
            )
            rates = mask.groupby(rows[column]).mean()
            assert decision["rates"] == pytest.approx(list(rates))
            assert decision["ratios"] == (pytest.approx(list(rates / rates.max())) if mask.any() else [None] * 3)
    rates = rows.groupby("region").cutoff_approve.mean()
    for command in ("evaluate", "report"):
        expected = rf"cutoff approve.*south.*{rates['south']:.2%}.*{rates['south'] / rates.max():.3f}"
        assert re.search(expected, run_command(command, *arguments).stdout)
    assert "more than 256 distinct values" in run_command("evaluate", *arguments, "--group=id", exit_code=2).stderr


def test_values_the_assignment_of_an_uplift_cutoff(cluster, policy_path, tmp_path, decide_rows):
    rows = decide_rows(policy_path, create_applicants(1)).fillna({"treatment_mail": "control"})
    (values,) = read_json("evaluate", policy_path, tmp_path / "data", *cluster.arguments)["cutoff_values"]
    rates = rows.groupby(["treatment_mail", "offer"]).accepted.mean()
    shares = rows.treatment_mail.value_counts(normalize=True)
    expected = sum(share * (rates[name, name] - rates[name, "control"]) for name, share in shares.items())
    assert values["policy_minus_control"]["estimate"] == pytest.approx(expected)
    assert values["policy_minus_control"]["lower"] > 0.1


@pytest.mark.parametrize("command", ["evaluate", "apply"])
def test_reports_drift_of_rescaled_score_and_fails_on_request(cluster, policy_path, tmp_path, command):
    def run_with_options(name, *options, exit_code=0):
        output = ["--key=id", "--output", tmp_path / name] if command == "apply" else []
        arguments = [command, policy_path, tmp_path / "data", *output, *options, "--json", *cluster.arguments]
        process = run_command(*arguments, exit_code=exit_code)
        assert (tmp_path / name / "_SUCCESS").exists() == (command == "apply" and exit_code == 0)
        return process

    write_job(tmp_path, {}, [create_applicants()])
    process = run_with_options("stable", "--max-psi=0", "--fail-on-violation")
    assert [entry["psi"] for entry in json.loads(process.stdout)["stability"]] == [0, 0, 0]
    assert "warning" not in process.stderr

    write_job(tmp_path, {}, [create_applicants(risk_scale=0.01)])
    override = ["--allow-drift"] if command == "apply" else []
    assert re.search(r"warning: cutoff approve selects 9\d.* against 5\d", run_with_options("warned", *override).stderr)
    assert "exceed --max-psi 0.25: cutoff approve" in run_with_options("drift", "--max-psi=0.25", exit_code=2).stderr
    assert "violates max_selected_fraction" in run_with_options("cap", "--fail-on-violation", exit_code=2).stderr
    assert "invalid --max-psi" in run_with_options("invalid", "--max-psi=0,25", exit_code=2).stderr


def test_computes_stability_index_of_leaves(policy_path, tmp_path, decide_rows):
    table = create_applicants()
    rows = decide_rows(policy_path, table.set_column(0, "x", [table["x"].to_numpy() + 1]), "--allow-drift")
    leaves = list_leaves(json.loads(policy_path.read_text()))
    counts = np.array([[np.sum(leaf["counts"]), np.sum(rows.leaf == leaf["id"])] for leaf in leaves]) + 0.5
    before, after = (counts / counts.sum(axis=0)).T
    expected = pytest.approx(np.sum((after - before) * np.log(after / before)), abs=1e-6)
    summary = json.loads(next(tmp_path.glob("*/_SUCCESS")).read_text())
    assert summary["stability"][0] == {"cutoff": None, "psi": expected, "has_drift": True}


@pytest.mark.parametrize("row_count", [0, 1, 20])
def test_sampling_noise_of_small_batch_is_no_drift(policy_path, tmp_path, decide_rows, row_count):
    assert len(decide_rows(policy_path, create_applicants(1), "--reasons", f"--filter=id < {row_count}")) == row_count
    summary = json.loads(next(tmp_path.glob("*/_SUCCESS")).read_text())
    assert not any(entry["has_drift"] for entry in summary["stability"])


def test_each_reason_selects_exactly_the_rows_that_have_it(policy_path, decide_rows):
    rows = decide_rows(policy_path, create_applicants(1), "--reasons")
    assert rows.reason.nunique() == rows.leaf.nunique() > 1
    assert rows.reason_approve.nunique() == 3
    assert (rows.reason_approve.str.contains("<=") == rows.cutoff_approve).all()
    for column in ("reason", "reason_approve"):
        for reason in rows[column].unique():
            query = reason.replace(" or missing", "").replace(" is missing", ".isna()")
            assert (rows.eval(query, engine="python") == (rows[column] == reason)).all(), reason


def test_diff_counts_the_transitions_between_two_outputs_of_apply(cluster, policy_path, tmp_path, decide_rows):
    # The new policy has other treatment indices, reads a score by other rules, and lacks one of the cutoffs.
    job = create_job(
        format=2,
        treatment={"column": "offer", "values": ["control", "b", "a"]},
        missing_values={"risk": [1, 2, 3]},
        cutoffs=[CUTOFFS[1] | {"max_selected_fraction": 0.7}],
    )
    new_path, _ = save_policy(cluster, write_job(tmp_path / "new", job, [create_applicants(2)[:500]]))
    old, new = (decide_rows(path, create_applicants(1), "--filter", "id >= 500") for path in (policy_path, new_path))
    arguments = [policy_path, new_path, tmp_path / "data", "--filter", "id >= 500", *cluster.arguments, "--workers", 3]
    result = read_json("diff", *arguments)

    def count_transitions(entry):
        return {(move["old"], move["new"]): move["row_count"] for move in entry["transitions"]}

    approve, mail = result["cutoffs"]
    assert count_transitions(result) == Counter(zip(old.treatment, new.treatment, strict=True))
    assert count_transitions(approve) == Counter(zip(old.cutoff_approve, new.cutoff_approve, strict=True))
    assert count_transitions(mail) == Counter((isinstance(name, str) and name, False) for name in old.treatment_mail)
    is_changed = (old.treatment != new.treatment) | (old.cutoff_approve != new.cutoff_approve) | old.cutoff_mail
    text = run_command("diff", *arguments).stdout
    assert f"{is_changed.sum()} of 5500 rows" in text
    assert re.search(rf"cutoff approve +selected +not selected +{(old.risk <= 3).sum()} ", text)
    assert read_json("diff", new_path, *arguments[1:])["changed_row_count"] == 0
