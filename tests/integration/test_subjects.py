"""treatment.subject_column: customers with several rows."""

import hashlib
import json
from decimal import Decimal
from fractions import Fraction
from uuid import UUID

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from exactsplit import evaluate_policy, run_local_job
from support.amounts import create_logged_job, create_logged_table
from support.jobs import create_job, create_table, replace_values, write_job
from support.program import PROGRAM, read_json, run_command
from support.reference import run_reference

TREATMENT = {"column": "offer", "values": ["control", "a", "b"]}
SUBJECT = {"subject_column": "customer"}


def repeat_rows(table, row_counts, seed=0):
    """Returns shuffled copies of each row, whose index is the column "customer"."""
    customers = np.random.default_rng(seed).permutation(np.repeat(np.arange(len(table)), row_counts))
    return table.take(customers).append_column("customer", [customers])


def create_subject_job(treatment=(), **members):
    return create_job(treatment=TREATMENT | SUBJECT | dict(treatment), **members)


def list_decisions(policy):
    splits = [(node["split"] or {}) | {"gain": None} for node in policy["nodes"]]
    cutoffs = [(cutoff["threshold"], cutoff["treatment"]) for cutoff in policy["cutoffs"]]
    return splits, [node["treatment"] for node in policy["nodes"]], cutoffs


def write_rows(path, table):
    pq.write_table(table, path)
    return path


@pytest.mark.parametrize("seed", range(8))
def test_policy_equals_the_reference_for_any_layout(cluster, tmp_path, seed):
    random = np.random.default_rng(seed)
    customer_count = int(random.integers(300, 900))
    if seed % 2:
        table, job = create_logged_table(customer_count, seed), create_logged_job(SUBJECT)
    else:
        table = create_table(customer_count, seed, day=random.integers(9, size=customer_count))
        job = create_subject_job({"check_columns": ["day"]})
        volume = {"name": "safe", "score": "x", "select": "at_or_below", "objective": "volume"}
        job["cutoffs"].append(volume | {"max_positive_rate": "0.3", "rate_z_score": 2})
    if seed % 4 >= 2:
        job["treatment"]["strata"] = "channel"
        job["constraints"] = {"score": "x", "select": "above", "limits": [{"treatments": ["a"], "max_share": "0.2"}]}
        job["cutoffs"] = [cutoff for cutoff in job["cutoffs"] if cutoff["objective"] != "uplift"]
    job["input"] = {"filter": [{"column": "customer", "op": ">", "value": 20}]}
    rows = repeat_rows(table, random.integers(1, 9, customer_count), seed)
    job_path = write_job(tmp_path / "whole", job, [rows])
    expected_policy = run_reference(job_path)
    assert 5 < Fraction(json.loads(expected_policy)["design_effect"]) < 6.5
    assert cluster.compute_policy(job_path, 1) == expected_policy
    floats = rows[:700].set_column(rows.num_columns - 1, "customer", rows[:700]["customer"].cast(pa.float64()))
    job_path = write_job(tmp_path / "parts", job, [floats, rows[1200:]], [rows[700:1200]])
    assert cluster.compute_policy(job_path, 4) == expected_policy


@pytest.mark.parametrize("seed", range(3))
def test_copies_of_rows_add_no_evidence(cluster, tmp_path, seed):
    table = create_table(1500, seed)
    tree = {"criterion": "interaction", "max_depth": 4}
    job = create_job(tree=tree, cutoffs=None)
    policy = json.loads(cluster.compute_policy(write_job(tmp_path / "single", job, [table])))
    assert "design_effect" not in policy
    # One directory, so that the second job could find what the first has kept.
    job |= {"min_treatment_rows": 60, "tree": tree | {"min_leaf_rows": 600}}
    job["treatment"]["check_balance"] = False
    overfitted_policy = json.loads(cluster.compute_policy(write_job(tmp_path, job, [repeat_rows(table, 6)])))
    assert len(overfitted_policy["nodes"]) > 2 * len(policy["nodes"])
    widened_policy = json.loads(cluster.compute_policy(write_job(tmp_path, job | {"treatment": TREATMENT | SUBJECT})))
    assert widened_policy["design_effect"] == "6"
    assert list_decisions(widened_policy) == list_decisions(policy)


def test_kept_results_depend_on_the_subject_column(cluster, tmp_path):
    days = np.random.default_rng(0).integers(500, size=1500)
    rows = repeat_rows(create_table(1500, day=days), 20).append_column("row", [np.arange(30_000)])
    job = create_subject_job({"check_columns": ["day"]})
    assert "design_effect" in json.loads(cluster.compute_policy(write_job(tmp_path, job, [rows])))
    job["treatment"]["subject_column"] = "row"
    job_path = write_job(tmp_path, job)
    assert run_reference(job_path) is None
    assert 'depends on column "day"' in cluster.read_refusal(job_path)


def test_confounded_customers_are_still_refused(cluster, tmp_path):
    table = create_table(3000)
    is_replaced = (table["x"].to_numpy() > 0) & (table["offer"].to_numpy() == "control") & (np.arange(3000) % 4 > 0)
    job_path = write_job(tmp_path, create_subject_job(), [repeat_rows(table.filter(~is_replaced), 6)])
    assert run_reference(job_path) is None
    assert 'depends on column "x"' in cluster.read_refusal(job_path)


@pytest.mark.parametrize(
    ("members", "treatment", "message"),
    [
        ({}, {}, 'subject column "customer" is missing in 2 rows'),
        ({}, {"subject_column": "client"}, '"client"'),
        ({}, {"subject_column": "offer"}, "$.treatment.subject_column"),
        ({"format": 1}, {}, "requires $.format 2"),
    ],
)
def test_refuses_invalid_subjects(cluster, tmp_path, members, treatment, message):
    rows = replace_values(repeat_rows(create_table(), 2), "customer", {3: None, 8: None})
    assert message in cluster.read_refusal(write_job(tmp_path, create_subject_job(treatment, **members), [rows]))


@pytest.mark.parametrize("has_sums", [False, True])
def test_intervals_of_copied_rows_equal_those_of_single_rows(cluster, tmp_path, has_sums):
    def create_rows(seed):
        return create_logged_table(6000, seed).drop_columns("accepted") if has_sums else create_table(6000, seed)

    job = create_logged_job() if has_sums else create_job()
    policy_path, constant_path = tmp_path / "policy.json", tmp_path / "constant.json"
    policy_path.write_text(cluster.compute_policy(write_job(tmp_path, job, [create_rows(0)])))
    constant_path.write_text(cluster.compute_policy(write_job(tmp_path, job | {"tree": {"max_depth": 0}})))
    single_path = write_rows(tmp_path / "single.parquet", create_rows(1))
    copies_path = write_rows(tmp_path / "copies.parquet", repeat_rows(create_rows(1), 6))

    def list_intervals(path, *options):
        evaluation = read_json("evaluate", policy_path, path, *options, *cluster.arguments)
        comparison = read_json("diff", constant_path, policy_path, path, "--value", *options, *cluster.arguments)
        assert evaluation.get("design_effect") == comparison.get("design_effect") == (6 if options else None)
        intervals = [evaluation["value"]["policy_minus_control"], evaluation["leaves"][0]["uplift"][1]]
        intervals += [evaluation["cutoff_values"][0]["policy"], comparison["value_difference"]]
        return [interval["upper"] - interval["lower"] for interval in intervals]

    expected_widths = pytest.approx(list_intervals(single_path), rel=1e-9)
    assert list_intervals(copies_path, "--subject", "customer") == expected_widths
    # The checks that passed with subjects are kept, but not for this job.
    assert "pass --subject" in run_command("evaluate", policy_path, copies_path, *cluster.arguments, exit_code=2).stderr
    page = run_command("report", policy_path, copies_path, "--subject=customer", *cluster.arguments).stdout
    assert "every variance is multiplied by 6" in page


def test_init_drafts_a_job_whose_policy_uses_the_design_effect_of_the_evaluated_rows(cluster, tmp_path):
    training_path = write_rows(tmp_path / "training.parquet", repeat_rows(create_table(3000), 6))
    options = [training_path, "--label=accepted", "--treatment=offer", "--control=control", *cluster.arguments]
    assert "pass --subject" in run_command("init", *options, exit_code=2).stderr
    run_command("init", *options, "--subject=customer", "--output", tmp_path / "job.json")
    job = json.loads((tmp_path / "job.json").read_text())
    assert (job["treatment"]["subject_column"], job["features"]) == ("customer", ["channel", "x"])
    policy_path = tmp_path / "policy.json"
    policy_path.write_text(cluster.compute_policy(tmp_path / "job.json"))
    assert "Subjects   customer: every variance is multiplied by 6" in run_command("show", policy_path).stdout
    rows_path = write_rows(tmp_path / "rows.parquet", repeat_rows(create_table(3000, 1), 3))
    evaluation = read_json("evaluate", policy_path, rows_path, *cluster.arguments)
    assert (evaluation["subject_column"], evaluation["design_effect"]) == ("customer", 3)
    assert evaluation["policy"] == hashlib.sha256(policy_path.read_bytes()).hexdigest()
    # Deployed rows need no subject.
    rows_path = write_rows(tmp_path / "new.parquet", create_table(3000, 2))
    run_command("apply", policy_path, rows_path, "--key=x", "--output", tmp_path / "decisions", *cluster.arguments)


def test_evaluate_refuses_a_coarser_unit_and_a_holdout_by_row(cluster, tmp_path):
    rows = repeat_rows(create_table(2000), 12).append_column("holdout", [np.arange(24_000) % 2])
    rows = rows.append_column("visit", [np.arange(24_000)])
    job = create_subject_job(input={"filter": [{"column": "holdout", "op": "==", "value": 0}]})
    policy_path = tmp_path / "policy.json"
    policy_path.write_text(cluster.compute_policy(write_job(tmp_path, job, [rows])))
    arguments = ["evaluate", policy_path, tmp_path / "data", "--filter", "holdout == 1", *cluster.arguments]
    assert "draw the holdout by customer" in run_command(*arguments, exit_code=2).stderr
    assert "assumes independent rows" in run_command(*arguments, "--subject=visit", exit_code=2).stderr


def test_python_passes_the_subject_column_of_a_data_frame():
    rows = repeat_rows(create_table(3000), 4).to_pandas()
    policy = run_local_job(create_subject_job(), rows, program=PROGRAM).policy
    assert policy.document["design_effect"] == "4"
    assert (
        evaluate_policy(policy, repeat_rows(create_table(3000, 1), 2), program=PROGRAM).document["design_effect"] == 2
    )


def create_uneven_rows(seed, has_sums):
    """One customer in 20 has 30 equal rows, and is in the leaf with x = 1, where alone "a" pays."""
    random = np.random.default_rng(seed)
    is_frequent, offers = np.arange(8000) % 20 == 0, random.choice(TREATMENT["values"], 8000)
    labels = random.random(8000) < 0.3 + (offers == "a") * np.where(is_frequent, 0.6, -0.1) - 0.1 * (offers == "b")
    table = pa.table({"x": is_frequent * 1, "offer": offers, "profit" if has_sums else "accepted": labels * 1})
    return table, repeat_rows(table, np.where(is_frequent, 30, 1))


def train_uneven_policies(cluster, directory, has_sums):
    """Returns the paths of a constant policy, and of one that splits on x."""
    job = create_job(features=["x"], categorical=None, tree={"max_depth": 1})
    if has_sums:
        job["outcome"] = {"column": "profit", "resolution": 1}
        del job["label"]
    for name, members in [("tree.json", {}), ("constant.json", {"tree": {"max_depth": 0}})]:
        job_path = write_job(directory, job | members, [create_uneven_rows(0, has_sums)[0]])
        (directory / name).write_text(cluster.compute_policy(job_path))
    return directory / "constant.json", directory / "tree.json"


def compute_width(interval):
    return interval["upper"] - interval["lower"]


@pytest.mark.parametrize("has_sums", [False, True])
def test_leaf_of_the_subjects_with_most_rows_has_the_interval_of_single_rows(cluster, tmp_path, has_sums):
    _, policy_path = train_uneven_policies(cluster, tmp_path, has_sums)
    single_rows, copies = create_uneven_rows(1, has_sums)
    options = ["--no-balance-check", *cluster.arguments]
    single = read_json("evaluate", policy_path, write_rows(tmp_path / "single.parquet", single_rows), *options)
    path = write_rows(tmp_path / "copies.parquet", copies)
    evaluation = read_json("evaluate", policy_path, path, "--subject=customer", *options)
    assert evaluation["design_effect"] < 20
    expected_width = compute_width(single["leaves"][1]["uplift"][1])
    assert compute_width(evaluation["leaves"][1]["uplift"][1]) == pytest.approx(expected_width, rel=0.03)
    share = evaluation["leaves"][1]["row_count"] / evaluation["row_count"]
    assert compute_width(evaluation["value"]["policy_minus_control"]) > 0.97 * share * expected_width


@pytest.mark.parametrize("has_sums", [False, True])
def test_diff_has_the_interval_of_evaluate_if_only_the_subjects_with_most_rows_change(cluster, tmp_path, has_sums):
    constant_path, policy_path = train_uneven_policies(cluster, tmp_path, has_sums)
    arguments = [write_rows(tmp_path / "copies.parquet", create_uneven_rows(1, has_sums)[1]), "--subject=customer"]
    arguments += ["--no-balance-check", *cluster.arguments]
    gain = read_json("evaluate", policy_path, *arguments)["value"]["policy_minus_control"]
    difference = read_json("diff", constant_path, policy_path, *arguments, "--value")["value_difference"]
    assert compute_width(difference) == pytest.approx(compute_width(gain), rel=0.05)


@pytest.mark.parametrize("has_sums", [False, True])
def test_cutoff_has_the_interval_of_the_tree_if_both_treat_the_subjects_with_most_rows(cluster, tmp_path, has_sums):
    _, policy_path = train_uneven_policies(cluster, tmp_path, has_sums)
    arguments = [write_rows(tmp_path / "copies.parquet", create_uneven_rows(1, has_sums)[1]), "--subject=customer"]
    evaluation = read_json("evaluate", policy_path, *arguments, "--no-balance-check", *cluster.arguments)
    tree, cutoff = (values["policy_minus_control"] for values in (evaluation["value"], evaluation["cutoff_values"][0]))
    assert compute_width(cutoff) == pytest.approx(compute_width(tree), rel=0.05)


@pytest.mark.parametrize("has_sums", [False, True])
def test_budget_selection_of_the_subjects_with_most_rows_has_the_interval_of_single_rows(cluster, tmp_path, has_sums):
    constant_path, _ = train_uneven_policies(cluster, tmp_path, has_sums)
    constraints = {"score": "x", "select": "above", "limits": [{"treatments": ["a"], "max_share": "0.1"}]}
    job = json.loads((tmp_path / "job.json").read_text()) | {"constraints": constraints, "cutoffs": []}
    constant_path.write_text(cluster.compute_policy(write_job(tmp_path, job)))
    widths = []
    for index, rows in enumerate(create_uneven_rows(1, has_sums)):
        options = ["--subject=customer"] * index + ["--no-balance-check", *cluster.arguments]
        evaluation = read_json("evaluate", constant_path, write_rows(tmp_path / f"{index}.parquet", rows), *options)
        widths.append(compute_width(evaluation["leaves"][0]["allocation"]["uplift"]))
    assert widths[1] == pytest.approx(widths[0], rel=0.03)


def test_python_takes_uuid_subjects_decimal_numbers_and_numpy_keys():
    rows = create_logged_table().to_pandas().replace({"offer": {"control": "0", "a": "1", "b": "2"}})
    rows["customer"] = [UUID(int=index) for index in rows.index]
    job = create_logged_job(SUBJECT | {"values": [0, 1, 2], "costs": {"1": 15}})
    expected = run_local_job(job, rows.astype({"customer": str}), program=PROGRAM).policy
    job["treatment"]["costs"] = {np.int64(1): Decimal(15)}
    job["outcome"] = job["outcome"] | {"resolution": Decimal("0.01")}
    assert run_local_job(job, rows, program=PROGRAM).policy == expected
