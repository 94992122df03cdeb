"""A table keeps its verdict when its label becomes an amount, the amount is shifted, or the weights are scaled."""

import json

import numpy as np
import pyarrow as pa
import pytest
from holdout_rows import JOB, ROW_COUNT, TRANSFORMATIONS, create_rows, transform_job
from support.jobs import write_job
from support.program import run_command
from test_joint_confounding import compute_risk, compute_sigmoid, draw_features
from test_name_blind_checks import ROW_INDICES, create_panel, create_ramp_up

TEXT_IDS = [f"ORD-2023-{index:07}" for index in ROW_INDICES]
OUTCOME_JOB = {key: JOB[key] for key in JOB.keys() - {"label"}} | {
    "outcome": {"column": "accepted", "resolution": "0.01"}
}
INIT_OPTIONS = ["--treatment=offer", "--control=0"]


def create_diffuse_rows(slope):
    random = np.random.default_rng(1)
    features = draw_features(random, 2 * ROW_COUNT, 0)[:40]
    risk = compute_risk(features)
    rows = create_rows(compute_sigmoid(slope * risk), compute_sigmoid(1.5 * risk - 1), row_count=len(risk))
    return rows.assign(**{f"x{index}": values for index, values in enumerate(features)})


def create_confounded_feature(base_rate_slope):
    incomes = ROW_INDICES % 10
    return create_rows(0.2 + 0.06 * incomes, 0.2 + base_rate_slope * incomes).assign(income=incomes)


def create_shared_customers():
    rows = create_panel(2)
    return rows.assign(holdout=rows.month)


# The rows, the job's check_columns, and the expected refusal of training and then of an evaluation.
SCENARIOS = {
    "randomized": (lambda: create_rows(uplift=0.2).assign(id=TEXT_IDS), ["id"], None, None),
    "randomized features": (lambda: create_diffuse_rows(0), [], None, None),
    "confounded feature": (lambda: create_confounded_feature(0.05), [], '"income"', '"income"'),
    "ramp-up": (lambda: create_ramp_up().assign(id=ROW_INDICES), ["id"], '"id"', '"id"'),
    "ramp-up along text": (lambda: create_ramp_up().assign(id=TEXT_IDS), [], None, '"id"'),
    "diffuse confounding": (lambda: create_diffuse_rows(0.45), [], None, "columns together"),
    "repeated customers": (
        lambda: create_panel(4, "id").assign(holdout=lambda rows: rows.id % 2),
        ["id"],
        *["4.0 rows"] * 2,
    ),
    "shared customers": (create_shared_customers, [], None, "both evaluated rows and training rows"),
}


def write_rows(directory, job, rows, transformation=None, **treatment):
    table = pa.Table.from_pandas(rows, preserve_index=False)
    job = job | {"treatment": job["treatment"] | treatment}
    job["features"] = job["features"] + [name for name in table.column_names if name.startswith("x")]
    if transformation:
        job, table = transform_job(job, table, transformation)
    return write_job(directory, job, [table])


def check_verdict(cluster, arguments, expected_text):
    process = run_command(*arguments, *cluster.arguments, exit_code=2 if expected_text else 0)
    assert (expected_text or "") in process.stderr


def check_evaluations(cluster, job_path, expected_text, *options):
    """Trains without checks, and runs `evaluate` and `diff` on the holdout."""
    job = json.loads(job_path.read_text())
    job["treatment"]["check_balance"] = False
    job_path.write_text(json.dumps(job))
    policy_path = job_path.with_name("policy.json")
    policy_path.write_text(cluster.compute_policy(job_path))
    arguments = [policy_path, job_path.with_name("data"), "--filter=holdout == 1", *options]
    for command in (["evaluate"], ["diff", "--value", policy_path]):
        check_verdict(cluster, command + arguments, expected_text)


@pytest.mark.parametrize("transformation", [None, *TRANSFORMATIONS])
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_each_command_keeps_its_verdict(cluster, tmp_path, scenario, transformation):
    create_scenario_rows, check_columns, training_text, evaluation_text = SCENARIOS[scenario]
    job_path = write_rows(tmp_path, JOB, create_scenario_rows(), transformation, check_columns=check_columns)
    check_verdict(cluster, ["run", job_path], training_text)
    check_evaluations(cluster, job_path, evaluation_text)


@pytest.mark.parametrize("transformation", [None, *TRANSFORMATIONS])
def test_accepts_dependence_that_moves_no_uplift(cluster, tmp_path, transformation):
    job = JOB | {"tree": {"max_depth": 0}}
    job_path = write_rows(tmp_path, job, create_confounded_feature(0), transformation)
    check_verdict(cluster, ["run", job_path], None)
    check_evaluations(cluster, job_path, None)


@pytest.mark.parametrize("offset", [0, 1000])
def test_refuses_ramp_up_that_changes_only_the_size_of_rare_amounts(cluster, tmp_path, offset):
    rows = create_rows(0.1 + 0.8 * ROW_INDICES / ROW_COUNT, 0.2).assign(id=TEXT_IDS)
    sizes = np.random.default_rng(1).lognormal(4 + 2 * ROW_INDICES / ROW_COUNT, 0.5)
    rows["accepted"] = (offset + rows.accepted * sizes).round(2)
    check_evaluations(cluster, write_rows(tmp_path, OUTCOME_JOB, rows), 'depends on column "id"')


@pytest.mark.parametrize("scenario", [name for name, (*_, text) in SCENARIOS.items() if text])
def test_few_extreme_amounts_hide_no_finding(cluster, tmp_path, scenario):
    create_scenario_rows, check_columns, training_text, evaluation_text = SCENARIOS[scenario]
    rows = create_scenario_rows()
    rows["accepted"] *= np.random.default_rng(1).integers(50, 150, len(rows))
    rows.loc[rows.groupby("holdout").sample(2, random_state=1).index, "accepted"] = 10**6
    job_path = write_rows(tmp_path, OUTCOME_JOB | {"tree": {"max_depth": 0}}, rows, check_columns=check_columns)
    check_verdict(cluster, ["run", job_path], training_text)
    check_evaluations(cluster, job_path, evaluation_text)


@pytest.mark.parametrize("members", [{}, {"weight_column": "w"}])
def test_small_groups_with_variable_amounts_hide_no_confounding(cluster, tmp_path, members):
    random = np.random.default_rng(1)
    is_large = random.random(200_000) < 0.01
    rows = create_rows(0.5 + 0.4 * is_large, row_count=len(is_large)).assign(w=1)
    rows["income"] = is_large * random.integers(1, 5, len(rows))
    rows["accepted"] = random.normal(20 + 140 * is_large, 10 + 600 * is_large).round(2)
    check_verdict(cluster, ["run", write_rows(tmp_path, OUTCOME_JOB | members, rows)], 'depends on column "income"')


@pytest.mark.parametrize("transformation", [None, "shifted amount", "weights"])
@pytest.mark.parametrize("exploration_rate", [0.02, 0.05])
@pytest.mark.parametrize("rows_per_customer", [1, 6])
def test_tells_greedy_logging_from_customers(cluster, tmp_path, rows_per_customer, exploration_rate, transformation):
    scores = np.random.default_rng(1).integers(300, 850, 36_000 // rows_per_customer)
    shares = np.where(scores > 600, 1 - exploration_rate, exploration_rate)
    rows = create_rows(shares, (scores - 300) / 550, row_count=len(scores)).assign(score=scores)
    rows = rows.assign(p=np.where(rows.offer, shares, 1 - shares), id=rows.index)
    rows = rows.loc[rows.index.repeat(rows_per_customer)]
    job = JOB | {"tree": {"max_depth": 0}}
    job_path = write_rows(tmp_path, job, rows, transformation, propensity_column="p", check_columns=["id", "score"])
    expected_text = None if rows_per_customer == 1 else 'column "id" has about 6.0 rows'
    check_verdict(cluster, ["run", job_path], expected_text)
    check_evaluations(cluster, job_path, expected_text)


def test_refuses_customers_that_share_only_the_size_of_their_amounts(cluster, tmp_path):
    rows, random = create_panel(4), np.random.default_rng(1)
    sizes = random.lognormal(4, 1, ROW_COUNT)[rows.customer_id]
    rows = rows.assign(accepted=(sizes * (random.random(ROW_COUNT) < 0.4)).round(2), holdout=rows.customer_id % 2)
    job_path = write_rows(tmp_path, OUTCOME_JOB, rows, check_columns=["customer_id"])
    check_verdict(cluster, ["run", job_path], "treatment.subject_column")
    check_evaluations(cluster, job_path, "--subject")
    job_path = write_rows(tmp_path, OUTCOME_JOB, rows, check_columns=["customer_id"], subject_column="customer_id")
    check_verdict(cluster, ["run", job_path], None)
    check_evaluations(cluster, job_path, None)


@pytest.mark.parametrize("scenario", ["text", "diffuse"])
@pytest.mark.parametrize("is_logged_correctly", [True, False])
def test_checks_propensities_along_bytes_and_over_features(cluster, tmp_path, scenario, is_logged_correctly):
    if scenario == "text":
        rows, shares = create_ramp_up().assign(id=TEXT_IDS), 0.1 + 0.8 * ROW_INDICES / ROW_COUNT
    else:
        rows = create_diffuse_rows(0.45)
        shares = compute_sigmoid(0.45 * compute_risk(rows.filter(like="x").to_numpy().T))
    rows["p"] = np.where(rows.offer, shares, 1 - shares) if is_logged_correctly else 0.5
    expected_text = {"text": 'column "id"', "diffuse": "columns together"}[scenario]
    job_path = write_rows(tmp_path, JOB, rows, propensity_column="p")
    check_evaluations(cluster, job_path, None if is_logged_correctly else expected_text)


@pytest.mark.parametrize("change", ["none", "deleted row", "unknown label", "one subject", "excluded column"])
def test_refuses_declared_subject_on_both_sides_whatever_its_rows(cluster, tmp_path, change):
    """Treatments and labels are independent of the subject."""
    is_first_half = ROW_INDICES < ROW_COUNT // 2
    subjects = np.where(ROW_INDICES == ROW_COUNT - 1, 5, ROW_INDICES) if change == "one subject" else ROW_INDICES % 3000
    rows = create_rows().assign(id=subjects, holdout=1 - is_first_half)
    policy_path = tmp_path / "policy.json"
    policy_path.write_text(cluster.compute_policy(write_rows(tmp_path, JOB, rows, subject_column="id")))
    if change == "unknown label":
        rows.loc[0, "accepted"] = 9
    write_rows(tmp_path, JOB, rows[1:] if change == "deleted row" else rows)
    arguments = [policy_path, tmp_path / "data", "--filter=holdout == 1"] + ["--exclude=id"] * (
        change == "excluded column"
    )
    for command in (["evaluate"], ["diff", "--value", policy_path]):
        check_verdict(cluster, command + arguments, "both evaluated rows and training rows")
    check_verdict(cluster, ["evaluate", *arguments, "--independent-rows"], None)


@pytest.mark.parametrize("transformation", [None, "amount", "weighted amount"])
@pytest.mark.parametrize("change", ["deleted row", "missing outcome", "unknown treatment"])
def test_refuses_undeclared_customers_on_both_sides_after_a_change(cluster, tmp_path, change, transformation):
    rows, policy_path = create_shared_customers(), tmp_path / "policy.json"
    policy_path.write_text(cluster.compute_policy(write_rows(tmp_path, JOB, rows, transformation)))
    if change == "missing outcome":
        rows["accepted"] = rows.accepted.where(rows.index > 0)
    elif change == "unknown treatment":
        rows.loc[0, "offer"] = 9
    write_rows(tmp_path, JOB, rows[1:] if change == "deleted row" else rows, transformation)
    arguments = ["evaluate", policy_path, tmp_path / "data", "--filter=holdout == 1"]
    check_verdict(cluster, arguments, "both evaluated rows and training rows")


def test_diff_looks_for_training_rows_of_new_policy_beside_old_one_with_strata(cluster, tmp_path):
    rows = create_shared_customers().assign(tier=ROW_INDICES % 2)
    for name, job, treatment in [("old", JOB | {"input": {}}, {"strata": "tier"}), ("new", JOB, {})]:
        (tmp_path / name).write_text(cluster.compute_policy(write_rows(tmp_path, job, rows, **treatment)))
    arguments = ["diff", "--value", tmp_path / "old", tmp_path / "new", tmp_path / "data", "--filter=holdout == 1"]
    check_verdict(cluster, arguments, "both evaluated rows and training rows")


@pytest.mark.parametrize(
    ("transformation", "operator", "value", "expected_text"),
    [(None, "==", 1, "by their label"), (None, "<", 2, None), ("amount", "<", 140, "by their outcome")],
)
def test_refuses_filter_on_outcome(cluster, tmp_path, transformation, operator, value, expected_text):
    job = JOB | {"input": {"filter": [{"column": "accepted", "op": operator, "value": value}]}}
    check_verdict(cluster, ["run", write_rows(tmp_path, job, create_rows(), transformation)], expected_text)
    job_path = write_rows(tmp_path, JOB, create_rows(), transformation)
    check_evaluations(cluster, job_path, expected_text, f"--filter=accepted {operator} {value}")


def test_training_accepts_draft_with_independent_rows(cluster, tmp_path):
    write_rows(tmp_path, JOB, create_panel(4))
    options = ["--label=accepted", *INIT_OPTIONS, "--independent-rows", "--output", tmp_path / "draft.json"]
    check_verdict(cluster, ["init", tmp_path / "data", *options], None)
    check_verdict(cluster, ["run", tmp_path / "draft.json"], None)


@pytest.mark.parametrize("offset", [0, 1000, -60])
@pytest.mark.parametrize("acceptance_rate", [0.3, 1])
def test_init_skips_records_of_an_amount(cluster, tmp_path, offset, acceptance_rate):
    rows, random = create_rows(base_rate=acceptance_rate), np.random.default_rng(1)
    sizes = random.normal(50, 40, ROW_COUNT)
    amounts = (offset + rows.accepted * sizes).round(2)
    rows = rows.assign(has_loan=rows.accepted, accepted=amounts, net=1.37 * amounts, hint=random.normal(sizes, 40))
    write_rows(tmp_path, JOB, rows.drop(columns="holdout"))
    options = ["--outcome=accepted", "--resolution=0.01", *INIT_OPTIONS, *cluster.arguments]
    process = run_command("init", tmp_path / "data", *options)
    assert json.loads(process.stdout)["features"] == ["hint", "income"] and "skipped net: it nearly" in process.stderr


@pytest.mark.parametrize("treated_share", [0.5, 0.9])
@pytest.mark.parametrize("mean_revenue", [100, 2000])
def test_init_skips_records_of_a_profit_net_of_costs(cluster, tmp_path, treated_share, mean_revenue):
    rows = create_rows(treated_share, 0.2).drop(columns="holdout")
    revenues = (rows.accepted * np.random.default_rng(1).normal(mean_revenue, 300, ROW_COUNT)).round(2)
    write_rows(tmp_path, JOB, rows.assign(has_loan=rows.accepted, revenue=revenues, accepted=revenues - 2 * rows.offer))
    options = ["--outcome=accepted", "--resolution=0.01", *INIT_OPTIONS, *cluster.arguments]
    assert json.loads(run_command("init", tmp_path / "data", *options).stdout)["features"] == ["income"]


def test_init_keeps_predictor_of_capped_amount(cluster, tmp_path):
    random = np.random.default_rng(1)
    rows = create_rows().assign(income=random.lognormal(10, 0.6, ROW_COUNT).round()).drop(columns="holdout")
    rows["accepted"] = np.minimum(rows.income * random.lognormal(0, 0.3, ROW_COUNT), 100_000).round(2)
    write_rows(tmp_path, JOB, rows)
    options = ["--outcome=accepted", "--resolution=0.01", *INIT_OPTIONS, *cluster.arguments]
    assert json.loads(run_command("init", tmp_path / "data", *options).stdout)["features"] == ["income"]


@pytest.mark.parametrize(("base_rate", "row_count"), [(0.15, 400_000), (0.5, 400_000), (0.5, 20_000)])
def test_init_stops_at_counts_of_aggregated_rows(cluster, tmp_path, base_rate, row_count):
    rows = create_rows(base_rate=base_rate, row_count=row_count)
    rows["tenure"] = np.random.default_rng(1).integers(0, 40, row_count)
    write_rows(tmp_path, JOB, rows.groupby(list(rows.columns)).size().rename("n").reset_index())
    check_verdict(cluster, ["init", tmp_path / "data", "--label=accepted", *INIT_OPTIONS], '"n" resembles a sampling')
