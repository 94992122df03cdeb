"""The power of the checks of randomization, and the dependences that they miss."""

import numpy as np
import pyarrow as pa
import pytest
from holdout_rows import JOB, create_rows
from support.jobs import write_job
from support.program import run_command
from test_name_blind_checks import ROW_INDICES, create_panel, create_ramp_up, create_times
from test_outcome_transformations import check_evaluations, check_verdict, create_diffuse_rows, write_rows


def mark_as_missed(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@pytest.mark.parametrize("template", ["{}", "L-{:06}"])
@pytest.mark.parametrize(
    ("row_count", "offer_count"),
    [(9000, 1), (16_000, 7), pytest.param(2000, 1, marks=mark_as_missed("The imbalance is within the noise"))],
)
def test_refuses_ramp_up_from_40_to_60_percent(cluster, tmp_path, template, row_count, offer_count):
    progress = np.linspace(0, 1, row_count)
    rows = create_rows(0.4 + 0.2 * progress, 0.1 + 0.6 * progress, row_count=row_count)
    rows["offer"] *= np.random.default_rng(1).integers(1, 1 + offer_count, row_count)
    rows["id"] = [template.format(index) for index in rows.index]
    check_evaluations(cluster, write_rows(tmp_path, JOB, rows, values=list(range(1 + offer_count))), 'column "id"')


def test_refuses_ramp_up_of_many_offers_with_weights(cluster, tmp_path):
    progress = np.linspace(0, 1, 12_000)
    rows = create_rows(0.35 + 0.3 * progress, 0.1 + 0.6 * progress).assign(id=ROW_INDICES)
    rows["offer"] *= np.random.default_rng(1).integers(1, 13, len(rows))
    check_evaluations(cluster, write_rows(tmp_path, JOB, rows, "weights", values=list(range(13))), 'column "id"')


@mark_as_missed("Undeclared texts have no weekdays")
def test_refuses_allocation_by_weekday_of_undeclared_text(cluster, tmp_path):
    times = create_times(4000)
    is_weekend = times.dt.dayofweek >= 5
    rows = create_rows(0.3 + 0.2 * is_weekend, 0.2 + 0.3 * is_weekend).assign(day=times.dt.strftime("%d.%m.%Y"))
    check_evaluations(cluster, write_rows(tmp_path, JOB, rows), 'column "day"')


@pytest.mark.parametrize("transformation", [None, "amount", "weights"])
@pytest.mark.parametrize("scale", [10**-6, 1 / len(ROW_INDICES)])
def test_refuses_ramp_up_along_last_digits_of_fractions(cluster, tmp_path, scale, transformation):
    """The fractional part is a serial number, or the time of day of a spreadsheet's date."""
    codes = np.random.default_rng(1).integers(1000, 9000, len(ROW_INDICES)) + ROW_INDICES * scale
    job_path = write_rows(tmp_path, JOB, create_ramp_up().assign(code=codes), transformation)
    check_evaluations(cluster, job_path, 'column "code"')


def test_accepts_true_propensities_along_fractional_parts(cluster, tmp_path):
    codes = np.random.default_rng(1).integers(1000, 9000, len(ROW_INDICES)) + ROW_INDICES / 10**6
    rows, shares = create_ramp_up().assign(code=codes), 0.1 + 0.8 * ROW_INDICES / len(ROW_INDICES)
    rows["p"] = np.where(rows.offer, shares, 1 - shares)
    check_evaluations(cluster, write_rows(tmp_path, JOB, rows, propensity_column="p"), None)


@mark_as_missed("Digits that follow random ones in a fraction are not checked")
def test_refuses_ramp_up_along_digits_after_random_decimals(cluster, tmp_path):
    codes = np.random.default_rng(1).integers(10**5, 9 * 10**5, len(ROW_INDICES)) / 100 + ROW_INDICES / 10**8
    check_evaluations(cluster, write_rows(tmp_path, JOB, create_ramp_up().assign(code=codes)), 'column "code"')


@mark_as_missed("Training has no joint check")
def test_training_refuses_confounding_that_is_spread_over_features(cluster, tmp_path):
    check_verdict(cluster, ["run", write_rows(tmp_path, JOB, create_diffuse_rows(0.45))], "together")


@mark_as_missed("Training reads only the columns that the job names")
def test_training_refuses_repeated_customers_in_unlisted_column(cluster, tmp_path):
    job_path = write_job(tmp_path, JOB | {"input": {}}, [pa.table(create_panel(2))])
    run_command("run", job_path, *cluster.arguments, exit_code=2)
