"""Rows whose root split changes if one shard is dropped or counted twice."""

import numpy as np
import pyarrow as pa
from support.jobs import create_job

ROW_COUNT = 60_000
WINNER = "uniform"  # The last feature in byte order, so it would lose an exact tie.
RIVALS = ("head", "tail", "center", "ends")

JOB = create_job(
    format=1,
    treatment={"column": "offer", "values": ["control", "a", "b"], "check_balance": False},
    features=[WINNER, *RIVALS, "channel", "score"],
    cutoffs=[{"name": "mail", "score": "score", "select": "above", "objective": "uplift", "scope": "leaf"}],
)


def permute_within_classes(values, class_indices, sort_keys):
    """Returns a column with the histogram of `values`, which ascends with `sort_keys` in each class."""
    permuted = np.empty_like(values)
    for class_index in np.unique(class_indices):
        rows = np.flatnonzero(class_indices == class_index)
        permuted[rows[np.argsort(sort_keys[rows])]] = np.sort(values[rows])
    return permuted


def create_near_tie_table():
    """Returns rows in which WINNER is 0 on 30% of the rows, and each rival's root histogram differs by one row.

    WINNER is equally informative in every row range. A rival is more informative in the range that it is named after
    and less elsewhere, so another weight for any range favors one of the rivals.
    """
    random = np.random.default_rng(1)
    values = np.where(random.permutation(ROW_COUNT) < 0.3 * ROW_COUNT, 0, random.integers(-100, 250, ROW_COUNT) + 0.5)
    treatments = random.integers(0, 3, ROW_COUNT)
    is_treated = treatments > 0
    labels = random.random(ROW_COUNT) < 0.2 + 0.5 * is_treated * (values > 0)
    columns = {
        WINNER: values,
        "offer": np.array(JOB["treatment"]["values"])[treatments],
        "accepted": labels.astype(int),
        "channel": random.choice(["web", "mail", "branch"], ROW_COUNT),
        "score": pa.array(random.normal(size=ROW_COUNT).round(5), mask=random.random(ROW_COUNT) < 0.05),
    }
    positions = np.linspace(-1, 1, ROW_COUNT)
    directions = np.where(is_treated == labels, 1, -1)  # The sign of the value with which a row increases the gain.
    weights = (-positions, positions, 1 - 2 * abs(positions), 2 * abs(positions) - 1)
    for name, weight in zip(RIVALS, weights, strict=True):
        sort_keys = directions * weight + random.normal(size=ROW_COUNT)
        columns[name] = permute_within_classes(values, 2 * treatments + labels, sort_keys)
        columns[name][np.argmax(is_treated & labels & (columns[name] > 0))] = 0
    return pa.table(columns)
