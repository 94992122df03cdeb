"""Impossible amounts, weights and propensities are refused, and the remedy of each refusal gives the right estimate."""

import json

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from support.amounts import OUTCOME
from support.jobs import write_job
from support.program import read_json, run_command
from support.reference import run_reference

ROW_COUNT = 12_000
TREATMENT = {"column": "offer", "values": ["none", "mail"]}
JOB = {"outcome": OUTCOME, "treatment": TREATMENT, "features": ["income"], "tree": {"max_depth": 0}}
LOGGED_JOB = JOB | {"treatment": TREATMENT | {"propensity_column": "p"}}
WEIGHTED_JOB = JOB | {"weight_column": "weight"}
RISKS = np.random.default_rng(0).random(ROW_COUNT)


def create_rows(offer_probabilities=0.5, seed=1):
    """The offer has no effect. The profit rises with RISKS, which is no column."""
    random = np.random.default_rng(seed)
    is_treated = random.random(ROW_COUNT) < offer_probabilities
    return pd.DataFrame(
        {
            "income": random.integers(20, 120, ROW_COUNT),
            "offer": np.where(is_treated, "mail", "none"),
            "p": np.where(is_treated, offer_probabilities, 1 - offer_probabilities),
            "profit": (100 * RISKS + random.normal(0, 10, ROW_COUNT)).round(2),
        }
    )


def write_rows(directory, job, rows):
    names = ["p"] * ("propensity_column" not in job["treatment"])
    return write_job(directory, job, [pa.Table.from_pandas(rows.drop(columns=names), preserve_index=False)])


def train_policy(cluster, directory, job, rows):
    job_path = write_rows(directory, job, rows)
    (directory / "policy.json").write_text(policy := cluster.compute_policy(job_path))
    assert policy == run_reference(job_path)
    return directory / "policy.json"


def estimate_uplift(cluster, directory, job, rows, *options):
    """Trains on the rows, and returns the interval of the offer's uplift on them."""
    arguments = [train_policy(cluster, directory, job, rows), directory / "data", *options, *cluster.arguments]
    return read_json("evaluate", *arguments)["leaves"][0]["uplift"][1]


def contains_zero(interval):
    return interval["lower"] < 0 < interval["upper"]


def read_refusals(cluster, directory, job, rows):
    """Returns the messages of `run`, `evaluate` and `diff --value`."""
    policy_path = train_policy(cluster, directory / "valid", job, create_rows(seed=2).assign(weight=1))
    job_path = write_rows(directory / "invalid", job, rows)
    assert run_reference(job_path) is None
    commands = [["evaluate", policy_path], ["diff", "--value", policy_path, policy_path]]
    return [cluster.read_refusal(job_path)] + [
        run_command(*command, directory / "invalid/data", *cluster.arguments, exit_code=2).stderr
        for command in commands
    ]


@pytest.mark.parametrize("has_weights", [False, True])
@pytest.mark.parametrize("probabilities", [0.25 + 0.5 * RISKS, 0.05 + 0.3 * RISKS], ids=["even", "rare"])
def test_probability_of_the_offer_in_the_rows_of_the_control_is_refused(cluster, tmp_path, probabilities, has_weights):
    job = LOGGED_JOB | ({"weight_column": "weight"} if has_weights else {})
    rows = create_rows(probabilities.round(4)).assign(p=probabilities.round(4), weight=1 + np.arange(ROW_COUNT) % 2)
    for message in read_refusals(cluster, tmp_path, job, rows):
        assert 'contradict the propensities in column "p"' in message and "1 - P(offer)" in message
    rows["p"] = rows.p.where(rows.offer == "mail", 1 - rows.p)
    assert contains_zero(estimate_uplift(cluster, tmp_path, job, rows))


@pytest.mark.parametrize(
    "spread",
    [
        0.2,
        pytest.param(0.04, marks=pytest.mark.xfail(strict=True, reason="the cells are within the check's tolerance")),
    ],
)
def test_probability_of_the_offer_near_one_half_is_refused(cluster, tmp_path, spread):
    random = np.random.default_rng(1)
    probabilities = (0.5 + spread * (random.random(50_000) - 0.5)).round(4)
    offers = np.where(random.random(50_000) < probabilities, "mail", "none")
    table = pa.table(
        {"income": random.integers(0, 9, 50_000), "offer": offers, "p": probabilities, "profit": probabilities}
    )
    assert "1 - P(offer)" in cluster.read_refusal(write_job(tmp_path, LOGGED_JOB, [table]))


def test_propensity_of_1_is_refused_until_its_rows_are_filtered(cluster, tmp_path):
    rows = create_rows(np.where(RISKS > 0.97, 1, 0.5))
    for message in read_refusals(cluster, tmp_path, LOGGED_JOB, rows):
        assert f"it is 1 in {sum(rows.p == 1)} rows" in message and 'rows in which "p" is below 1' in message
    job = LOGGED_JOB | {"input": {"filter": [{"column": "p", "op": "<", "value": 1}]}}
    assert contains_zero(estimate_uplift(cluster, tmp_path, job, rows, "--filter", "p < 1"))
    unchecked_job = LOGGED_JOB | {"treatment": LOGGED_JOB["treatment"] | {"check_balance": False}}
    assert not contains_zero(
        estimate_uplift(cluster, tmp_path / "unchecked", unchecked_job, rows, "--no-balance-check")
    )


def test_stratum_with_only_the_control_has_the_propensity_1(cluster, tmp_path):
    rows = create_rows(np.where(RISKS > 0.8, 0, 0.3)).assign(band=np.where(RISKS > 0.8, "high", "low"))
    job = LOGGED_JOB | {"treatment": LOGGED_JOB["treatment"] | {"strata": "band"}}
    run_command("evaluate", train_policy(cluster, tmp_path, job, rows), tmp_path / "data", *cluster.arguments)


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize("decimal_count", [2, 3, 6])
def test_true_propensities_pass_when_rounded_and_sampled(cluster, tmp_path, seed, decimal_count):
    rows = create_rows(0.02 + 0.96 * RISKS**2, seed).round({"p": decimal_count})
    rows["weight"] = np.where(rows.profit > 60, 1, 5)
    sample = rows[np.random.default_rng(seed + 10).random(ROW_COUNT) < 1 / rows.weight]
    train_policy(cluster, tmp_path, LOGGED_JOB | {"weight_column": "weight"}, sample)


def test_true_propensities_pass_after_a_logged_treatment_was_removed(cluster, tmp_path):
    rows = create_rows().assign(p=1 / 3)
    assert contains_zero(estimate_uplift(cluster, tmp_path, LOGGED_JOB, rows))


@pytest.mark.parametrize("shares", [(0.05, 0.9, 0.05), (0.02, 0.88, 0.1), (0.96, 0.01, 0.03)])
def test_true_propensities_pass_beside_a_rare_treatment_after_another_was_removed(cluster, tmp_path, shares):
    offers = np.random.default_rng(1).choice(3, ROW_COUNT, p=shares)
    rows = create_rows().assign(offer=np.array(["none", "mail", "call"])[offers], p=np.array(shares)[offers])
    assert contains_zero(estimate_uplift(cluster, tmp_path, LOGGED_JOB, rows[rows.offer != "call"]))


def test_true_propensities_pass_in_small_strata_after_a_treatment_was_removed(cluster, tmp_path):
    offers = np.random.default_rng(1).choice(["none", "mail", "call"], ROW_COUNT, p=[0.45, 0.45, 0.1])
    rows = create_rows().assign(offer=offers, p=np.where(offers == "call", 0.1, 0.45), band=np.arange(ROW_COUNT) % 100)
    job = LOGGED_JOB | {"treatment": LOGGED_JOB["treatment"] | {"strata": "band"}}
    train_policy(cluster, tmp_path, job, rows[offers != "call"])


def create_rows_of_three_treatments(shares):
    shares = np.broadcast_to(shares, (ROW_COUNT, 3))
    offers = (np.random.default_rng(1).random((ROW_COUNT, 1)) > shares.cumsum(1)).sum(1)
    return create_rows().assign(offer=np.array(["none", "mail", "call"])[offers], p=shares[range(ROW_COUNT), offers])


SEGMENT_SHARES = np.where(RISKS[:, None] < 0.05, [0.05, 0.7, 0.25], [0.5, 0.5, 0])
CALL_FILTER = {"column": "offer", "op": "!=", "value": "call"}
FILTERED_JOB = LOGGED_JOB | {"input": {"filter": [CALL_FILTER]}}
BANDED_JOB = LOGGED_JOB | {"treatment": LOGGED_JOB["treatment"] | {"strata": "band"}}


@pytest.mark.xfail(strict=True, reason="so few removed rows do not show in the treatments' total weights")
def test_true_propensities_pass_after_a_treatment_of_a_small_segment_was_removed(cluster, tmp_path):
    train_policy(
        cluster, tmp_path, LOGGED_JOB, create_rows_of_three_treatments(SEGMENT_SHARES).query("offer != 'call'")
    )


@pytest.mark.parametrize("has_weights", [False, True])
@pytest.mark.parametrize(
    "shares", [SEGMENT_SHARES, (0.3, 0.67, 0.03), (0.3, 0.3, 0.4)], ids=["segment", "rare", "frequent"]
)
def test_true_propensities_pass_if_a_filter_removes_a_treatment(cluster, tmp_path, shares, has_weights):
    rows = create_rows_of_three_treatments(shares)
    rows["weight"] = np.where(has_weights & (rows.offer == "call"), 4, 1)
    job = FILTERED_JOB | ({"weight_column": "weight"} if has_weights else {})
    sample = rows[rows.index % rows.weight == 0].sort_values("offer")
    assert contains_zero(estimate_uplift(cluster, tmp_path, job, sample, "--filter", "offer != call"))


def test_true_propensities_pass_if_a_filter_removes_the_partition_of_a_treatment(cluster, tmp_path):
    rows = create_rows_of_three_treatments((0.3, 0.6, 0.1)).head(1000)
    rows.to_parquet(tmp_path / "data", partition_cols=["offer"], index=False)
    (tmp_path / "job.json").write_text(json.dumps(LOGGED_JOB | {"input": {"paths": ["data"], "filter": [CALL_FILTER]}}))
    assert json.loads(cluster.compute_policy(tmp_path / "job.json"))["row_count"] == sum(rows.offer != "call")


@pytest.mark.parametrize("shares", [SEGMENT_SHARES, (0.3, 0.3, 0.4)], ids=["segment", "frequent"])
def test_partitions_by_treatment_do_not_change_the_calibration_test(cluster, tmp_path, shares):
    rows = create_rows_of_three_treatments(shares)
    policy_path = train_policy(cluster, tmp_path / "file", FILTERED_JOB, rows)
    unweighted_path = train_policy(cluster, tmp_path / "unweighted", JOB, create_rows(seed=2))
    rows.to_parquet(tmp_path / "data", partition_cols=["offer"], index=False)
    process = cluster.run_job(write_job(tmp_path, FILTERED_JOB))
    assert process.stdout == policy_path.read_text() and "calibration" not in process.stderr
    for command in [
        ["evaluate", policy_path],
        ["evaluate", unweighted_path, "--propensity=p"],
        ["diff", "--value", policy_path, unweighted_path],
    ]:
        output = run_command(*command, tmp_path / "data", "--filter", "offer != call", *cluster.arguments).stdout
        assert "calibration" not in output


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_removed_file_that_lacks_a_column_does_not_disable_its_check(cluster, tmp_path, is_partitioned):
    """The propensities are the means of both weeks. A counted file lacks `note`."""
    weeks = (RISKS > 0.5).astype(int)
    policy_path = train_policy(
        cluster, tmp_path / "file", FILTERED_JOB, create_rows_of_three_treatments((0.4, 0.4, 0.2))
    )
    rows = create_rows_of_three_treatments(np.array([[0.65, 0.15, 0.2], [0.15, 0.65, 0.2]])[weeks])
    rows = rows.assign(week=weeks, note="a", p=np.where(rows.offer == "call", 0.2, 0.4))
    for offer, absent_names in {"call": ["week"], "mail": ["note"], "none": []}.items():
        directory = tmp_path / "data" / (f"offer={offer}" if is_partitioned else offer)
        directory.mkdir(parents=True)
        table = rows[rows.offer == offer].drop(columns=absent_names + ["offer"] * is_partitioned)
        table.to_parquet(directory / "0.parquet", index=False)
    arguments = ["evaluate", policy_path, tmp_path / "data", *cluster.arguments]
    assert 'column "week"' in run_command(*arguments, exit_code=2).stderr
    assert read_json(*arguments, "--exclude=week")["unchecked_columns"] == ["note"]


@pytest.mark.xfail(strict=True, reason="these removed rows are ignored, as if they were deleted from the files")
@pytest.mark.parametrize("has_propensities", [False, True], ids=["no propensity", "beside rows outside the trial"])
def test_true_propensities_pass_if_a_filter_removes_uncounted_rows_of_a_segment(cluster, tmp_path, has_propensities):
    rows = create_rows_of_three_treatments(SEGMENT_SHARES)
    if has_propensities:
        rows = pd.concat([rows, rows.head(3000).assign(offer="call", p=0.5)])
    else:
        rows["p"] = rows.p.where(rows.offer != "call")
    cluster.compute_policy(write_rows(tmp_path, FILTERED_JOB, rows))


def create_rows_with_the_probability_of_the_offer():
    probabilities = (0.3 + 0.4 * RISKS).round(4)
    return create_rows(probabilities).assign(p=probabilities, year=2024, band="low")


def assert_miscalibration(cluster, directory, job, rows, *options):
    """`run`, the reference and `evaluate` refuse the rows, which pass with the control's own propensity."""
    job_path = write_rows(directory / "invalid", job, rows)
    assert "1 - P(offer)" in cluster.read_refusal(job_path) and run_reference(job_path) is None
    valid_rows = rows.assign(p=rows.p.where((rows.offer != "none") | (rows.band != "low"), 1 - rows.p))
    arguments = [train_policy(cluster, directory, job, valid_rows), directory / "invalid/data", *options]
    assert "1 - P(offer)" in run_command("evaluate", *arguments, *cluster.arguments, exit_code=2).stderr


@pytest.mark.parametrize(
    ("row_count", "cells"),
    [(0, {}), (20, {}), (6000, {"p": np.nan}), (6000, {"p": 1.0}), (6000, {}), (400, {"year": 2020, "p": 0.01})],
    ids=["no row", "few rows", "no propensity", "certain", "outside the trial", "removed by another condition"],
)
def test_filter_on_the_treatment_does_not_hide_the_probability_of_the_offer(cluster, tmp_path, row_count, cells):
    rows = create_rows_with_the_probability_of_the_offer()
    rows = pd.concat([rows, rows.head(row_count).assign(offer="call", **cells)], ignore_index=True)
    job = LOGGED_JOB | {"input": {"filter": [CALL_FILTER, {"column": "year", "op": ">", "value": 2020}]}}
    assert_miscalibration(cluster, tmp_path, job, rows, "--filter", "offer != call", "--filter", "year > 2020")


def test_stratum_with_small_propensities_does_not_hide_the_probability_of_the_offer_in_others(cluster, tmp_path):
    rows = create_rows_with_the_probability_of_the_offer()
    rows = pd.concat([rows, rows.head(4000).assign(offer="none", p=0.7, band="high")], ignore_index=True)
    assert_miscalibration(cluster, tmp_path, BANDED_JOB, rows)


@pytest.mark.parametrize(("job", "count"), [(LOGGED_JOB, 1), (BANDED_JOB, 2), (FILTERED_JOB, None)])
def test_commands_say_if_calibration_omitted_rows(cluster, tmp_path, job, count):
    rows = create_rows_of_three_treatments((0.3, 0.3, 0.4)).assign(band=np.where(RISKS < 0.5, "low", "high"))
    job_path, policy_path = (
        write_rows(tmp_path, job, rows[rows.offer != "call"] if count else rows),
        tmp_path / "policy.json",
    )
    options = [tmp_path / "data", "--filter", "offer != call", *cluster.arguments]
    for text in [
        run_command("run", job_path, "--output", policy_path, *cluster.arguments).stderr,
        run_command("evaluate", policy_path, *options).stdout,
        run_command("diff", "--value", policy_path, policy_path, *options).stdout,
    ]:
        assert ("The calibration test omitted" in text) == bool(count)
    assert read_json("evaluate", policy_path, *options).get("uncalibrated_stratum_count") == count


def test_true_propensities_pass_if_only_the_large_stratum_shows_a_removed_treatment(cluster, tmp_path):
    rows = create_rows_of_three_treatments((0.45, 0.45, 0.1)).assign(band=np.where(RISKS < 0.04, "low", "high"))
    train_policy(cluster, tmp_path, BANDED_JOB, rows[rows.offer != "call"])


@pytest.mark.parametrize("scale", [1 / 180, 1e-7, 1e5])
def test_weights_beyond_the_precise_range_are_refused_until_they_are_scaled(cluster, tmp_path, scale):
    rows = create_rows().assign(weight=scale * np.where(RISKS > 0.5, 180, 1))
    for message in read_refusals(cluster, tmp_path, WEIGHTED_JOB, rows):
        assert '"weight" is' in message and "row_index=" in message and "filter" not in message
        assert "multiply or divide all weights by one constant, so that the least is at least 0.2" in message
    scaled_rows = rows.assign(weight=rows.weight * 0.21 / rows.weight.min())
    means = rows.groupby("offer")[["profit", "weight"]].apply(lambda arm: np.average(arm.profit, weights=arm.weight))
    uplift = estimate_uplift(cluster, tmp_path, WEIGHTED_JOB, scaled_rows)["estimate"]
    assert uplift == pytest.approx(means["mail"] - means["none"], abs=1e-3)


@pytest.mark.parametrize("weight", [1 / 256, 1 / 64, 0.2, 1, 1000])
def test_constant_factor_of_the_weights_keeps_the_verdicts(cluster, tmp_path, weight):
    confounded_rows = create_rows(np.where(RISKS > 0.5, 0.56, 0.44)).assign(income=(RISKS > 0.5) * 1, weight=weight)
    for message in read_refusals(cluster, tmp_path, WEIGHTED_JOB, confounded_rows):
        assert '"income"' in message
    assert contains_zero(estimate_uplift(cluster, tmp_path, WEIGHTED_JOB, create_rows().assign(weight=weight)))


def test_rows_with_the_weight_0_are_refused_until_they_are_filtered(cluster, tmp_path):
    rows = create_rows().assign(weight=(RISKS > 0.1) * 1)
    for message in read_refusals(cluster, tmp_path, WEIGHTED_JOB, rows):
        assert 'in which "weight" is above 0' in message
    job = WEIGHTED_JOB | {"input": {"filter": [{"column": "weight", "op": ">", "value": 0}]}}
    assert contains_zero(estimate_uplift(cluster, tmp_path, job, rows, "--filter", "weight > 0"))


def test_missing_amounts_are_refused_until_they_are_0(cluster, tmp_path):
    rows = create_rows()
    rows["profit"] = pd.Series(100.0, rows.index).where(np.where(rows.offer == "mail", 0.25, 0.15) > RISKS)
    messages = read_refusals(cluster, tmp_path, JOB, rows)
    options = ["--outcome", "profit", "--resolution", "0.01", "--treatment", "offer", "--control", "none"]
    messages.append(run_command("init", tmp_path / "invalid/data", *options, exit_code=2).stderr)
    for message in messages:
        assert f"in {rows.profit.isna().sum()} rows" in message and '"profit" is missing; write 0' in message
        assert "filter" not in message
    interval = estimate_uplift(cluster, tmp_path, JOB, rows.fillna(0))
    assert interval["lower"] < 10 < interval["upper"]


def test_amount_beyond_the_limit_is_refused_until_the_resolution_is_raised(cluster, tmp_path):
    rows = create_rows()
    rows["profit"] *= 1e11
    assert "raise outcome.resolution" in cluster.read_refusal(write_rows(tmp_path, JOB, rows))
    assert contains_zero(estimate_uplift(cluster, tmp_path, JOB | {"outcome": OUTCOME | {"resolution": 100}}, rows))


def test_holdout_without_weights_is_refused_until_it_has_a_column_of_ones(cluster, tmp_path):
    policy_path = train_policy(cluster, tmp_path, WEIGHTED_JOB, create_rows(seed=2).assign(weight=20))
    rows = create_rows().drop(columns="p")
    rows.to_parquet(tmp_path / "unsampled.parquet")
    rows.assign(weight=1).to_parquet(tmp_path / "ones.parquet")
    for command in [["evaluate", policy_path], ["diff", "--value", policy_path, policy_path]]:
        message = run_command(*command, tmp_path / "unsampled.parquet", *cluster.arguments, exit_code=2).stderr
        assert "with 1 in the rows that were not sampled" in message and "optional" not in message
        run_command(*command, tmp_path / "ones.parquet", *cluster.arguments)


@pytest.mark.parametrize("column", ["profit", "offer", "p"])
def test_absent_column_that_needs_every_cell_is_not_advised_to_be_optional(cluster, tmp_path, column):
    message = cluster.read_refusal(write_rows(tmp_path, LOGGED_JOB, create_rows().drop(columns=column)))
    assert f'column "{column}" is missing' in message and "optional" not in message


@pytest.mark.parametrize("job", [JOB, LOGGED_JOB], ids=["trial", "log"])
def test_job_with_strata_is_not_advised_to_declare_them(cluster, tmp_path, job):
    rows = create_rows(np.where(RISKS > 0.5, 0.7, 0.3)).assign(income=(RISKS > 0.5) * 1, p=0.5, band="all")
    message = cluster.read_refusal(
        write_rows(tmp_path, job | {"treatment": job["treatment"] | {"strata": "band"}}, rows)
    )
    assert '"income"' in message and "treatment.strata" not in message


def write_rare_treatment_job(directory, is_rare, probabilities):
    """By chance, no row with `is_rare` has the offer. All of them are in the group of 1 of the column "segment"."""
    is_treated = (np.random.default_rng(0).random(len(is_rare)) < probabilities) & ~is_rare
    columns = {
        "offer": np.where(is_treated, "mail", "none"),
        "p": np.where(is_treated, probabilities, 1 - probabilities),
    }
    columns |= {"profit": np.arange(len(is_rare)) % 7, "segment": (np.arange(len(is_rare)) < 2000) * 1}
    return write_job(directory, LOGGED_JOB | {"features": ["segment"]}, [pa.table(columns)])


def test_true_propensities_pass_in_group_without_its_very_rare_treatment(cluster, tmp_path):
    is_rare = np.arange(20_000) < 2000
    job_path = write_rare_treatment_job(tmp_path, is_rare, np.where(is_rare, 0.0005, 0.5))
    assert json.loads(cluster.compute_policy(job_path)) == json.loads(run_reference(job_path))


@pytest.mark.xfail(strict=True, reason="the propensity check knows only a treatment's mean probability in a group")
def test_true_propensities_pass_if_part_of_a_group_lacks_its_rare_treatment(cluster, tmp_path):
    is_rare = np.arange(20_000) < 1400
    cluster.compute_policy(write_rare_treatment_job(tmp_path, is_rare, np.where(is_rare, 0.001, 0.5)))


@pytest.mark.parametrize(
    "has_weights",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason="shares count the remaining rows"))],
)
def test_value_stands_for_all_customers_after_a_logged_treatment_was_removed(cluster, tmp_path, has_weights):
    """The offer earns 100 in half of the customers. There, 80% got a third treatment, and elsewhere none did."""
    is_responsive = RISKS > 0.5
    rows = create_rows().assign(income=is_responsive * 1, p=np.where(is_responsive, 0.1, 0.5))
    rows["profit"] = np.where(is_responsive, 100, -10) * (rows.offer == "mail")
    job = LOGGED_JOB | {"tree": {"max_depth": 1}}
    if has_weights:
        rows, job = rows.assign(p=0.5, weight=np.where(is_responsive, 5, 1)), job | {"weight_column": "weight"}
    policy_path = train_policy(cluster, tmp_path, job, rows[~is_responsive | (rows.index % 5 == 0)])
    value = read_json("evaluate", policy_path, tmp_path / "data", *cluster.arguments)["value"]["policy_minus_control"]
    assert value["lower"] < 50 < value["upper"]
