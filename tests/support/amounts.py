"""Seeded rows and jobs with amounts, weights and propensities."""

import numpy as np
import pyarrow as pa

TREATMENTS = ["control", "a", "b"]
OUTCOME = {"column": "profit", "resolution": "0.01"}


def create_logged_table(row_count=3000, seed=0, **columns):
    """Returns rows in which "a" earns more where x > 0. Offers depend on z, which raises every profit."""
    random = np.random.default_rng(seed)
    x, z = np.round(random.normal(size=(2, row_count)), 1)
    probabilities = np.where(z[:, None] > 0, [0.15, 0.25, 0.6], [0.5, 0.3, 0.2])
    offers = (random.random((row_count, 1)) > probabilities.cumsum(1)[:, :-1]).sum(1)
    is_accepted = random.random(row_count) < 0.3 + 0.4 * (offers == 1) * (x > 0)
    profits = is_accepted * np.round(random.normal(100 + 60 * (z > 0), 80), 2) + 0.0
    return pa.table(
        {
            "x": x,
            "z": z,
            "channel": random.choice(["web", "mail", "branch"], row_count),
            "offer": np.array(TREATMENTS)[offers],
            "propensity": probabilities[np.arange(row_count), offers],
            "weight": random.choice([1, 2.5], row_count),
            "accepted": is_accepted.astype(int),
            "profit": profits,
        }
        | columns
    )


def create_logged_job(treatment=(), **members):
    """Returns a job for create_logged_table. `treatment` and `members` add or replace keys, and None removes one."""
    treatment = {
        "column": "offer",
        "values": TREATMENTS,
        "costs": {"a": 15, "b": "12.5"},
        "propensity_column": "propensity",
    } | dict(treatment)
    job = {
        "outcome": OUTCOME,
        "treatment": {key: value for key, value in treatment.items() if value is not None},
        "features": ["x", "z", "channel"],
        "categorical": ["channel"],
        "tree": {"max_depth": 2},
        "cutoffs": [{"name": "mail", "score": "x", "select": "above", "objective": "uplift"}],
    }
    return {key: value for key, value in (job | members).items() if value is not None}
