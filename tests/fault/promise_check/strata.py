"""Rows for a format 2 job with strata. They are too many to freeze in one round on several workers."""

import numpy as np
import pyarrow as pa
from support.jobs import create_job

STRATUM_ROW_COUNT = 24_000
TREATMENTS_BY_STRATUM = {"prime": ["control", "a", "b"], "36.0": ["control", "b"], None: ["control", "a"]}
NUMERIC_FEATURES = [f"x{index}" for index in range(20)]

STRATIFIED_JOB = create_job(
    format=2,
    treatment={"column": "offer", "values": ["control", "a", "b"], "strata": "tier"},
    features=[*NUMERIC_FEATURES, "channel"],
    missing_values={"x0": [-999]},
    max_bins=300,
    tree={"criterion": "euclidean", "max_depth": 3},
    cutoffs=[
        {"name": "mail", "score": "x1", "select": "above", "objective": "uplift", "scope": "leaf"},
        {"name": "approve", "score": "x2", "select": "at_or_below", "objective": "ks"},
    ],
)


def create_stratum_table(random, stratum, treatments):
    matrix = random.normal(size=(len(NUMERIC_FEATURES), STRATUM_ROW_COUNT)).round(4)
    offers = random.choice(treatments, STRATUM_ROW_COUNT)
    effects = (matrix[random.permutation(len(matrix))[:6]] > 0).sum(axis=0) / 8
    matrix[0, ::20] = -999
    columns = {
        "tier": pa.array([stratum] * STRATUM_ROW_COUNT, pa.string()),
        "channel": random.choice(["web", "mail", "branch"], STRATUM_ROW_COUNT),
        "offer": offers,
        "accepted": (random.random(STRATUM_ROW_COUNT) < 0.1 + effects * (offers != "control")).astype(int),
    }
    return pa.table(dict(zip(NUMERIC_FEATURES, matrix, strict=True)) | columns)


def create_stratified_table():
    """The rows are ordered by stratum, so the members of a plan read different strata."""
    random = np.random.default_rng(4)
    return pa.concat_tables(create_stratum_table(random, *entry) for entry in TREATMENTS_BY_STRATUM.items())
