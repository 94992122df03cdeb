"""Writes input files and job files."""

import json

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from support.program import run_command

CRITERIA = ["euclidean", "chi_squared", "kl", "payoff", "gini", "delta_delta_p"]


def write_job(directory, job, tables=(), csv_tables=()):
    """Writes one file for each table to DIRECTORY/data, and returns the path of a job that reads them."""
    data_directory = directory / "data"
    data_directory.mkdir(parents=True, exist_ok=True)
    for index, table in enumerate(tables):
        pyarrow.parquet.write_table(table, data_directory / f"part{index}.parquet")
    for index, table in enumerate(csv_tables):
        pyarrow.csv.write_csv(table, data_directory / f"part{index}.csv")
    path = directory / "job.json"
    path.write_text(json.dumps(job | {"input": {"paths": ["data"]} | job.get("input", {})}))
    return path


def generate_job(directory, row_count, feature_count, *options):
    run_command("generate", "--rows", row_count, "--features", feature_count, "--output", directory, *options)
    return directory / "job.json"


def create_table(row_count=1200, seed=0, **columns):
    """Returns rows in which treatment "a" raises the label's rate where x > 0. `columns` add or replace columns."""
    random = np.random.default_rng(seed)
    feature = random.normal(size=row_count)
    treatment = random.choice(["control", "a", "b"], row_count)
    label = random.random(row_count) < 0.2 + 0.5 * (treatment == "a") * (feature > 0)
    category = random.choice(["web", "mail", "branch"], row_count)
    return pa.table({"x": feature, "channel": category, "offer": treatment, "accepted": label.astype(int)} | columns)


def create_job(**members):
    """Returns a job for the rows of create_table. `members` add or replace keys, and None removes one."""
    job = {
        "label": {"column": "accepted"},
        "treatment": {"column": "offer", "values": ["control", "a", "b"]},
        "features": ["x", "channel"],
        "categorical": ["channel"],
        "tree": {"max_depth": 3, "min_leaf_rows": 40},
        "cutoffs": [{"name": "mail", "score": "x", "select": "above", "objective": "uplift"}],
    }
    return {key: value for key, value in (job | members).items() if value is not None}


def replace_values(table, name, values_by_row):
    """Returns `table` with the column `name` converted to text, and the given rows changed."""
    values = [values_by_row.get(row, value) for row, value in enumerate(table[name].cast(pa.string()).to_pylist())]
    return table.drop_columns(name).append_column(name, pa.array(values))
