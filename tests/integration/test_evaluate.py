import re
from html.parser import HTMLParser

import numpy as np
import pyarrow as pa
import pytest
from saved_policies import list_leaves, save_policy, write_random_job
from support.jobs import create_job, create_table, write_job
from support.program import read_json, run_command


def create_groups(*groups):
    """Returns the rows of groups (channel, offer, positive_count, row_count)."""
    return pa.Table.from_pylist(
        [
            {"channel": channel, "offer": offer, "accepted": int(index < positive_count)}
            for channel, offer, positive_count, row_count in groups
            for index in range(row_count)
        ]
    )


@pytest.fixture
def evaluate_groups(cluster, tmp_path):
    """Evaluates a policy that assigns "a" to the channel "mail", and the control to other and missing channels."""
    job = create_job(features=["channel"], treatment={"column": "offer", "values": ["control", "a"]}, cutoffs=None)
    table = create_groups(
        ("mail", "a", 90, 100), ("mail", "control", 10, 100), ("web", "a", 20, 200), ("web", "control", 180, 200)
    )
    path, _ = save_policy(cluster, write_job(tmp_path, job, [table]))

    def evaluate_policy(*groups):
        write_job(tmp_path / "holdout", {}, csv_tables=[create_groups(*groups)])
        return read_json("evaluate", path, tmp_path / "holdout/data", *cluster.arguments)

    return evaluate_policy


@pytest.mark.parametrize("seed", range(24))
def test_reproduces_policy_counts_on_training_rows(cluster, tmp_path, seed):
    job_path, _ = write_random_job(tmp_path, seed)
    path, policy = save_policy(cluster, job_path)
    options = ["--distinct-spellings", *cluster.arguments]  # `channel` has both "NA" and nulls.
    evaluation = read_json("evaluate", path, tmp_path / "data", *options, "--workers", 1 + seed % 5)
    assert evaluation["row_count"] == policy["row_count"]
    assert evaluation["filtered_row_count"] == policy.get("filtered_row_count", 0)
    for leaf, expected in zip(evaluation["leaves"], list_leaves(policy), strict=True):
        assert (leaf["id"], leaf["counts"]) == (expected["id"], expected["counts"])
    for cutoff, expected in zip(evaluation["cutoffs"], policy["cutoffs"], strict=True):
        assert (cutoff["counts"], cutoff["threshold"]) == (expected["counts"], expected["threshold"])
        assert cutoff["value"] == float(expected["value"] or 0)
        assert bool(cutoff["violations"]) == (expected["status"] == "infeasible")
    page = run_command("report", path, "--job", job_path, *options, "--workers", 1 + seed % 3).stdout
    assert "match the training counts" in page
    highlighted_counts = re.findall(r'<tr class="policy"><td>[^<]*</td><td>(\d+)', page)
    assert highlighted_counts == [str(np.sum(cutoff["counts"])) for cutoff in policy["cutoffs"] if cutoff["threshold"]]


def test_estimates_values_with_unseen_and_missing_categories(evaluate_groups):
    evaluation = evaluate_groups(
        ("mail", "a", 56, 70), ("mail", "control", 48, 80), ("unseen", "a", 5, 20), (None, "control", 15, 30)
    )
    assert [leaf["counts"] for leaf in evaluation["leaves"]] == [[[32, 48], [14, 56]], [[15, 15], [15, 5]]]
    assert evaluation["leaves"][0]["uplift"][1] == pytest.approx(
        {"estimate": 0.2, "lower": 0.0524, "upper": 0.3339}, abs=1e-4
    )
    values = evaluation["value"]
    assert values.pop("best_single_treatment") == "a"
    assert {name: interval["estimate"] for name, interval in values.items()} == {
        "policy": 0.725,
        "control": 0.575,
        "best_single": 0.6625,
        "policy_minus_control": 0.15,
        "policy_minus_best_single": 0.0625,
    }


def test_reports_null_where_a_treatment_has_no_rows(evaluate_groups):
    evaluation = evaluate_groups(("mail", "control", 0, 10))
    assert [leaf["uplift"][1] for leaf in evaluation["leaves"]] == [None, None]
    assert evaluation["value"]["policy"] is None
    assert evaluation["value"]["control"] == pytest.approx({"estimate": 0, "lower": 0, "upper": 0.2775}, abs=1e-4)


@pytest.fixture
def approval_arguments(cluster, tmp_path):
    """A policy and rows with the scores 1 to 1,000, which are positive above 505, or above 300 in the holdout."""
    score = np.tile(np.arange(1, 1001), 2)
    holdout = np.repeat([0, 1], 1000)
    table = pa.table({"score": score, "holdout": holdout, "bad": (score > np.where(holdout, 300, 505)).astype(int)})
    cutoff = {"name": "approve", "score": "score", "select": "at_or_below", "objective": "volume"}
    job = {
        "input": {"filter": [{"column": "holdout", "op": "==", "value": 0}]},
        "label": {"column": "bad"},
        "cutoffs": [cutoff | {"max_positive_rate": 0}],
    }
    return [save_policy(cluster, write_job(tmp_path, job, [table]))[0], tmp_path / "data", *cluster.arguments]


def test_names_constraint_that_holdout_violates(approval_arguments):
    text = run_command("evaluate", *approval_arguments, "--filter", "holdout == 1").stdout
    assert "1000 rows with holdout == 1 (1000 filtered out)" in text
    assert re.search(r"approve +1 +score <= 505 +505 +50.50% +40.59% +505 +violates max_positive_rate\n", text)


def test_report_lists_cumulative_and_marginal_rates(approval_arguments):
    page = run_command("report", *approval_arguments, "--filter", "holdout == 1").stdout
    rows = [re.findall("<td>(.*?)</td>", line) for line in page.splitlines()]
    assert ["300", "300", "30.00%", "0.00%", "0.00%", "300", "met"] in rows
    assert ["400", "400", "40.00%", "25.00%", "100.00%", "400", "violated"] in rows
    assert ["505", "505", "50.50%", "40.59%", "100.00%", "505", "violated"] in rows
    assert ["unbounded", "1000", "100.00%", "70.00%", "100.00%", "1000", "violated"] in rows


def test_report_escapes_names_and_cites_no_external_resource(cluster, tmp_path):
    label, feature, category, treatment, cutoff = (f"'\"><injected index={index}>&" for index in range(5))
    table = create_table()
    columns = {
        label: table["accepted"],
        feature: np.where(table["x"].to_numpy() > 0, category, "other"),
        "offer": [treatment if name == "a" else name for name in table["offer"].to_pylist()],
        cutoff: table["x"],
    }
    job = create_job(label={"column": label}, features=[feature], categorical=[feature])
    job["treatment"]["values"][1] = treatment
    job["cutoffs"][0].update(name=cutoff, score=cutoff)
    job["input"] = {"filter": [{"column": feature, "op": "!=", "value": label}]}
    job_path = write_job(tmp_path, job, [pa.table(columns)])
    page = run_command("report", save_policy(cluster, job_path)[0], "--job", job_path, *cluster.arguments).stdout

    elements, texts = [], []
    parser = HTMLParser()
    parser.handle_starttag = lambda tag, attributes: elements.append((tag, dict(attributes)))
    parser.handle_data = texts.append
    parser.feed(page)
    assert {tag for tag, _ in elements}.isdisjoint({"injected", "script", "link", "img"})
    assert all(attributes.get("href", "#").startswith("#") for _, attributes in elements)
    assert set(re.findall(r"<injected index=(\d)>&", "".join(texts))) == set("01234")


def test_refuses_unknown_treatment(cluster, tmp_path):
    path, _ = save_policy(cluster, write_job(tmp_path, create_job(), [create_table()]))
    write_job(tmp_path, {}, [create_table(offer=["control", "c"] * 600)])
    assert (
        '"c": row_count=600' in run_command("evaluate", path, tmp_path / "data", *cluster.arguments, exit_code=2).stderr
    )
