"""Checks the documented distributions of `generate --model realistic`."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from support.jobs import generate_job

ROW_COUNT = 200_000
FEATURE_COUNT = 120


@pytest.fixture(scope="module")
def table(tmp_path_factory):
    job = generate_job(tmp_path_factory.mktemp("realistic"), ROW_COUNT, FEATURE_COUNT, "--model", "realistic")
    return pyarrow.parquet.read_table(job.parent / "data")


def detect_kind(column):
    if column.type != pa.float32():
        return {pa.int32(): "count", pa.bool_(): "flag"}[column.type]
    return "ratio" if column.null_count else {0: "balance", -999: "sentinel"}.get(column.to_numpy().min(), "amount")


def select_features(table, kind):
    return np.stack([column.to_numpy() for column in table.columns[:FEATURE_COUNT] if detect_kind(column) == kind])


@pytest.mark.parametrize(
    ("kind", "select_rows", "expected_share"),
    [
        ("amount", lambda values: values > 2**13, 0.496),
        ("ratio", np.isnan, 0.05),
        ("balance", lambda values: values == 0, 0.3085),
        ("sentinel", lambda values: values == -999, 0.15),
        ("count", lambda values: values == 0, 0.2375),
        ("flag", lambda values: values, 0.1587),
    ],
)
def test_features_have_documented_shares(table, kind, select_rows, expected_share):
    assert select_rows(select_features(table, kind)).mean(axis=1) == pytest.approx(expected_share, abs=0.005)


@pytest.mark.parametrize("kind", ["amount", "ratio", "balance", "sentinel"])
def test_float_features_are_continuous(table, kind):
    for values in select_features(table, kind):
        assert len(np.unique(values[values > 0])) > 0.96 * (values > 0).sum()


def test_features_form_shuffled_families(table):
    correlations = np.corrcoef(np.log(select_features(table, "amount")))
    is_same_family = correlations > 0.89
    assert correlations[~is_same_family] == pytest.approx(0.1, abs=0.02)
    family_indices = is_same_family.argmax(axis=1).tolist()
    assert 3 <= len(set(family_indices)) <= 12
    assert family_indices != sorted(family_indices)


def test_outcomes_have_documented_rates_and_effects(table):
    rows = table.select(["offer", "accepted", "risk_score", "uplift_score"]).to_pandas()
    shares = rows.offer.value_counts(normalize=True).sort_index().tolist()
    assert shares == pytest.approx([0.35, 0.12, 0.11, 0.1, 0.095, 0.085, 0.075, 0.065], abs=0.004)
    control = rows[rows.offer == "control"]
    low_score_rate, high_score_rate = control.accepted.groupby(control.risk_score > 680).mean()
    assert 0.02 < high_score_rate < 0.033 < 0.037 < low_score_rate < 0.05
    assert 0.002 < rows.accepted[rows.offer != "control"].mean() - control.accepted.mean() < 0.009
    assert 0.003 < rows.uplift_score.mean() < 0.0055
