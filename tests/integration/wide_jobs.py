"""Seeded jobs with many features, among which near ties make a guess fail.

A matrix is indexed by feature, then row. NaN is a missing value.
"""

import numpy as np
import pyarrow as pa
from random_jobs import select_value


def create_independent_features(random, shape):
    return random.normal(size=shape)


def create_duplicated_features(random, shape):
    originals = random.normal(size=(select_value(random, 1, 1, 4), shape[1]))
    return originals[random.integers(len(originals), size=shape[0])]


def create_correlated_features(random, shape):
    return create_duplicated_features(random, shape) + random.normal(0, select_value(random, 0.001, 0.03, 0.3), shape)


def create_mirrored_features(random, shape):
    return create_duplicated_features(random, shape) * random.choice([-1, 1], (shape[0], 1))


def create_nearly_tied_features(random, shape):
    matrix = create_mirrored_features(random, shape)
    for values in matrix:
        values[random.integers(shape[1], size=5)] = random.normal(size=5)
    return matrix


def create_features_with_frequent_values(random, shape):
    matrix = random.normal(size=shape)
    for values in matrix:
        for frequent_value in random.permutation([-np.inf, -1, 0, 1e-9, 2, 9, np.inf])[: random.integers(7)]:
            values[random.random(shape[1]) < select_value(random, 1 / 64, 0.03, 0.2)] = frequent_value
    return matrix


def create_features_with_missing_values(random, shape):
    matrix = random.normal(size=shape)
    is_missing = np.roll(matrix, 1, axis=0) > random.choice([-0.5, 0.5, 2, 3, 9], (shape[0], 1))
    return np.where(is_missing, np.nan, matrix)


def create_features_with_mixed_bin_counts(random, shape):
    return np.floor(random.random(shape) * random.choice([2, 300, 766, 767, 1025, 2050, 4097, 10**9], (shape[0], 1)))


FEATURE_GENERATORS = [
    create_independent_features,
    create_duplicated_features,
    create_correlated_features,
    create_mirrored_features,
    create_nearly_tied_features,
    create_features_with_frequent_values,
    create_features_with_missing_values,
    create_features_with_mixed_bin_counts,
]


def select_affected_rows(random, values):
    """Returns a mask of the missing values, or of a range of ranks that may be narrow."""
    if np.isnan(values).any() and random.random() < 0.5:
        return np.isnan(values)
    ranks = np.argsort(np.argsort(values)) / len(values)
    width = select_value(random, 0.002, 0.01, 0.1, 0.5, 0.5)
    first_rank = select_value(random, 0, 1 - width, random.uniform(0, 1 - width))
    return (first_rank <= ranks) & (ranks < first_rank + width)


def create_wide_table(random, matrix, treatment_count, effect_count):
    """Returns rows whose label depends on up to `effect_count` features of `matrix`."""
    row_count = matrix.shape[1]
    treatments = random.integers(treatment_count, size=row_count)
    rates = np.full(row_count, select_value(random, 0.02, 0.3, 0.5))
    for values in matrix[random.integers(len(matrix), size=effect_count)]:
        rates += select_affected_rows(random, values) * random.uniform(-0.3, 0.5, treatment_count)[treatments]
    columns = {f"x{index}": values for index, values in enumerate(matrix)}
    columns["channel"] = random.choice(["web", "mail", "branch"], row_count)
    rates += (columns["channel"] == "web") * (treatments == 0) * effect_count / 100
    return pa.table(columns | {"offer": treatments, "accepted": (random.random(row_count) < rates).astype(np.int8)})


def create_centered_payoff(table, treatment):
    """Returns a payoff whose mean is about 0, so that no treatment is best in every node."""
    rate = table["accepted"].to_numpy()[table["offer"].to_numpy() == treatment].mean()
    return {"negative": round(-rate, 3), "positive": round(1 - rate, 3)}


def create_wide_job(table, criterion, max_depth, min_leaf_rows, **members):
    """Returns a job for the rows of create_wide_table. `members` add keys."""
    job = {
        "format": 1,
        "label": {"column": "accepted"},
        "features": table.drop_columns(["offer", "accepted"]).column_names,
        "categorical": ["channel"],
        "tree": {"criterion": criterion, "max_depth": max_depth, "min_leaf_rows": min_leaf_rows},
    }
    treatments = np.unique(table["offer"]).tolist()
    if len(treatments) > 1:
        job["treatment"] = {"column": "offer", "values": treatments, "check_balance": False}
    if criterion == "payoff":
        job["payoffs"] = {str(treatment): create_centered_payoff(table, treatment) for treatment in treatments}
    return job | members
