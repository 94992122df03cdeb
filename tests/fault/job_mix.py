"""Seeded rows, and submissions that differ from each other in one setting, so that a cache key must tell them apart."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet
from deployment import replace_input
from random_jobs import (
    CATEGORICAL_COLUMNS,
    NUMERIC_COLUMNS,
    create_random_cutoff,
    create_random_filter,
    create_stratified_table,
    select_value,
)

TREATMENTS = ["control", "a", "b", "c"]
NOISE_COLUMNS = [f"noise{index}" for index in range(40)]
FEATURES = NUMERIC_COLUMNS + CATEGORICAL_COLUMNS + NOISE_COLUMNS
STRATUM_ROW_COUNT = 90_000  # Frozen edges are reused from 2^24 cells.
FILE_COUNT = 6
CHANGE_COUNT = 2
CRITERIA = ["euclidean", "chi_squared", "kl", "payoff", "interaction", "auto"]
FIRST_JOB = {
    "format": 2,
    "label": {"column": "accepted"},
    "treatment": {"column": "offer", "values": TREATMENTS},
    "features": FEATURES,
    "categorical": CATEGORICAL_COLUMNS,
    "max_bins": 255,
    "tree": {"criterion": "euclidean", "max_depth": 4},
}


def create_mixed_table(random):
    table = create_stratified_table(random, TREATMENTS, STRATUM_ROW_COUNT)
    row_count, is_accepted = len(table), table["accepted"].to_numpy()
    columns = {name: np.round(random.normal(size=row_count), 2).astype(np.float32) for name in NOISE_COLUMNS}
    columns["repaid"] = is_accepted & (random.random(row_count) < 0.9)
    columns["profit"] = is_accepted * np.round(random.normal(100, 80, row_count), 2) + 0.0
    columns["weight"] = random.choice([1, 2.5], row_count)
    return pa.table(dict(zip(table.column_names, table.columns, strict=True)) | columns).take(
        random.permutation(row_count)
    )


def write_revisions(random, directory):
    """Returns CHANGE_COUNT + 1 directories. Each adds, removes or changes one file of the previous one."""
    table = create_mixed_table(random)
    part_size = len(table) // FILE_COUNT
    parts = {f"part{index}.parquet": table.slice(index * part_size, part_size) for index in range(FILE_COUNT)}
    directories = [directory / f"revision{index}" for index in range(CHANGE_COUNT + 1)]
    directories[0].mkdir()
    for name, part in parts.items():
        pyarrow.parquet.write_table(part, directories[0] / name)
    for previous, current in zip(directories, directories[1:], strict=False):
        current.mkdir()
        name = select_value(random, *parts)
        part = parts.pop(name)
        change = select_value(random, "added", "removed", "accepted", "normal", "offer")
        if change == "added":
            name, part = f"added_{name}", part[::3]
        elif change != "removed":
            part = part.set_column(part.column_names.index(change), change, part[change][::-1])
        for path in previous.iterdir():
            if path.name != name:
                (current / path.name).hardlink_to(path)
        if change != "removed":
            pyarrow.parquet.write_table(part, current / name)
    return directories


def remove_keys(members, *keys):
    return {key: value for key, value in members.items() if key not in keys}


def change_tree(job, **members):
    return job | {"tree": job["tree"] | members}


def change_payoffs(random, job):
    if "outcome" in job:
        return job | {"treatment": job["treatment"] | {"costs": {"a": int(random.integers(9))}}}
    payoffs = {name: {"negative": -0.05, "positive": int(random.integers(20, 30))} for name in TREATMENTS}
    return job | {"payoffs": payoffs}


def change_limits(random, job):
    return change_tree(job, max_depth=select_value(random, 2, 3, 5), min_leaf_rows=select_value(random, 100, 30_000))


def change_criterion(random, job):
    return change_tree(job, criterion=select_value(random, *(CRITERIA[3:] if "outcome" in job else CRITERIA)))


def change_features(random, job):
    kept_names = ["count", *CATEGORICAL_COLUMNS]
    return job | {"features": [name for name in FEATURES if name in kept_names or random.random() < 0.9]}


def change_filter(random, job):
    return replace_input(job, filter=create_random_filter(random)[: random.integers(1, 3)])


def change_cutoffs(random, job):
    objective, scope = select_value(random, "volume", "uplift"), select_value(random, "global", "leaf")
    cutoff = remove_keys(create_random_cutoff(random, objective, scope, TREATMENTS), "min_positive_rate")
    return job | {"cutoffs": [remove_keys(cutoff, "max_positive_rate")]}


def change_label(random, job):
    treatment = remove_keys(job["treatment"], "costs")
    return remove_keys(job, "outcome") | {"label": {"column": "repaid"}, "treatment": treatment}


def reorder_treatments(random, job):
    return job | {"treatment": job["treatment"] | {"values": ["control", *random.permutation(TREATMENTS[1:]).tolist()]}}


def add_strata(random, job):
    job = job | {"tree": remove_keys(job["tree"], "fixed_splits")}
    return change_tree(job | {"treatment": job["treatment"] | {"strata": "tier"}}, max_depth=2)


def add_amounts(random, job):
    outcome = {"column": "profit", "resolution": select_value(random, "0.01", 1)}
    return change_tree(remove_keys(job, "label", "payoffs") | {"outcome": outcome}, criterion="auto")


def add_weights(random, job):
    return change_tree(job | {"weight_column": "weight"}, criterion="auto")


def fix_splits(random, job):
    common = {"missing": select_value(random, "left", "right")}
    if "strata" in job["treatment"]:
        common["stratum"] = "36"
    splits = [
        {"node": 1, "feature": "count", "threshold": int(random.integers(2))} | common,
        {"node": select_value(random, 2, 3), "feature": "channel", "category": "web"} | common,
    ]
    return change_tree(job, fixed_splits=splits[: random.integers(1, 3)])


def change_bins(random, job):
    changes = [{"max_bins": 1000}, {"max_bins": 255, "missing_values": {"*": [0.25, -1]}}]
    return remove_keys(job, "manifest") | select_value(random, *changes)


MUTATIONS = [
    *[change_payoffs, change_limits, change_criterion, change_features, change_filter, change_cutoffs, change_label],
    *[reorder_treatments, add_strata, add_amounts, add_weights, fix_splits, change_bins],
]


def make_invalid(random, job):
    """The first two are refused only after a pass."""
    changes = [
        {"treatment": job["treatment"] | {"values": TREATMENTS[:3]}},
        {"input": job["input"] | {"expected_row_count": 1}},
        {"features": [*job["features"], "unknown"]},
    ]
    return job | select_value(random, *changes)


def create_evaluation(random, job, policy, excluded_columns):
    rows = {key: job[key] for key in ("format", "input", "label", "features", "categorical")}
    parameters = {"policy": json.loads(policy), "groups": select_value(random, [], ["region"])}
    parameters["excluded_columns"] = excluded_columns
    rows = change_filter(random, rows) if random.random() < 0.3 else rows
    return {"kind": "evaluate", "job": rows, "parameters": parameters}


def create_submissions(random, job, manifest, policies):
    """`job` is FIRST_JOB with an input, `manifest` its digest, and `policies` are of that input."""
    first_jobs = [job, remove_keys(job, "max_bins") | {"manifest": manifest}]
    jobs = list(first_jobs)
    for index in random.permutation(len(MUTATIONS) * 2)[:18]:
        parent = select_value(random, *(first_jobs if random.random() < 0.5 else jobs))
        jobs.append(MUTATIONS[index % len(MUTATIONS)](random, parent))
    jobs += [*first_jobs, *(make_invalid(random, select_value(random, *jobs)) for _ in range(2))]
    return [
        *({"kind": "train", "job": job} for job in jobs),
        *({"kind": "prepare", "job": job} for job in first_jobs),
        create_evaluation(random, job, policies[0], []),  # The treatment depends on the columns below.
        *(create_evaluation(random, job, policy, ["tier", "repaid", "profit"]) for policy in policies * 2),
    ]
