"""The report's constraints, verdict and ratios say what the search and the rows show."""

import re

import numpy as np
import pyarrow as pa
import pytest
from saved_policies import save_policy
from support.jobs import create_job, create_table, write_job
from support.program import read_json, run_command

ROW_COUNT = 8000
CUTOFF = {"name": "mail", "score": "score", "select": "above", "objective": "uplift"}


def render_report(cluster, directory, cutoff, effect):
    """Trains on rows in which the treatment adds `effect` to the positive rate of the highest scores."""
    random = np.random.default_rng(2)
    score, offer = random.integers(0, 50, ROW_COUNT), random.integers(0, 2, ROW_COUNT)
    label = random.binomial(1, 0.1 + score / 200 + effect * offer * (score > 44))
    job = {"label": {"column": "y"}, "treatment": {"column": "t", "values": ["0", "1"]}, "cutoffs": [CUTOFF | cutoff]}
    path, _ = save_policy(cluster, write_job(directory, job, [pa.table({"score": score, "t": offer, "y": label})]))
    return run_command("report", path, directory / "data", *cluster.arguments).stdout


@pytest.mark.parametrize(
    ("cutoff", "name"),
    [
        ({"min_z_score": 4}, "min_z_score"),
        ({"objective": "volume", "min_positive_rate": 0.3, "rate_z_score": 3}, "rate_z_score"),
    ],
)
def test_no_threshold_that_is_met_beats_the_policy(cluster, tmp_path, cutoff, name):
    page = render_report(cluster, tmp_path, cutoff, effect=0.25)
    rows = re.findall(r'<tr( class="policy")?>.*<td>([-\d.e+]+)</td><td>(met|violated|fails \w+)</td></tr>', page)
    (policy_value,) = [float(value) for is_policy, value, text in rows if is_policy and text == "met"]
    assert max(float(value) for _, value, text in rows if text == "met") == policy_value
    assert f"fails {name}" in [text for *_, text in rows]
    assert f"({name})" in page
    assert "Every cutoff meets" in page


@pytest.mark.parametrize("cutoff", [{"min_z_score": 4}, {"objective": "volume", "min_positive_rate": 0.9}])
def test_verdict_warns_of_cutoff_that_selects_no_row(cluster, tmp_path, cutoff):
    page = render_report(cluster, tmp_path, cutoff, effect=0)
    assert re.search('<ul class="violation"><li[^>]*>Cutoff mail selects no row: in training', page)
    for text in ["Every cutoff meets", "Treating only", "<td>met</td>"]:
        assert text not in page
    text = run_command("evaluate", tmp_path / "policy.json", tmp_path / "data", *cluster.arguments).stdout
    assert re.search("^mail .* no rows .*  (-|violates .*)$", text, re.MULTILINE)


def test_small_group_is_not_the_reference_of_ratios(cluster, tmp_path):
    score = np.arange(ROW_COUNT)
    group = np.where(score < 14, "small", np.where((score % 3 == 0) & (score > 1000), "b", "a"))
    table = create_table(ROW_COUNT, score=score, group=group)
    volume = {"score": "score", "select": "at_or_below", "objective": "volume"}
    cutoffs = [volume | {"name": "half", "max_selected_fraction": 0.5}]
    path, _ = save_policy(cluster, write_job(tmp_path, create_job(cutoffs=cutoffs), [table]))
    arguments = [path, tmp_path / "data", "--group=group", *cluster.arguments]
    decision = read_json("evaluate", *arguments)["groups"][0]["decisions"][-1]
    rates = decision["rates"]
    assert rates[1] < rates[0] < rates[2] == 1
    assert decision["reference"] == "a"
    assert decision["ratios"] == pytest.approx([rate / rates[0] for rate in rates])
    for command in ["evaluate", "report"]:
        assert re.search(f"cutoff half.*{rates[0]:.2%}.*reference 1.000", run_command(command, *arguments).stdout)
