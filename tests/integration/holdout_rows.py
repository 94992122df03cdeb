"""Tables with a holdout, for the tests of an evaluation's checks."""

import os
import zlib

import numpy as np
import pandas as pd
import pyarrow as pa
from support.jobs import write_job
from support.program import run_command

ROW_COUNT = 12_000
JOB = {
    "label": {"column": "accepted"},
    "treatment": {"column": "offer", "values": ["0", "1"]},
    "features": ["income"],
    "tree": {"max_depth": 2},
    "input": {"filter": [{"column": "holdout", "op": "==", "value": 0}]},
}
# Each has the offset of an amount that replaces the label, or None, and the weight of all rows, or None.
TRANSFORMATIONS = {
    "amount": (0, None),
    "shifted amount": (1000, None),
    "weights": (None, 1),
    "scaled weights": (None, 1000),
    "weighted amount": (-30, 0.25),
}


def transform_job(job, table, transformation):
    """Returns the job and the rows with an amount or with weights. A positive label becomes 50 to 150."""
    offset, weight = TRANSFORMATIONS[transformation]
    if offset is not None:
        sizes = np.random.default_rng(0).integers(5000, 15_000, len(table)) / 100
        amounts = pa.array(offset + sizes * table["accepted"].to_numpy())
        table = table.set_column(table.column_names.index("accepted"), "accepted", amounts)
        job = {key: job[key] for key in job.keys() - {"label"}}
        job["outcome"] = {"column": "accepted", "resolution": "0.01"}
    if weight is not None:
        table = table.append_column("row_weight", pa.array(np.full(len(table), weight)))
        job = job | {"weight_column": "row_weight"}
    return job, table


def select_transformations():
    """Returns one that depends on the running test, or all with $EXACTSPLIT_ALL_TRANSFORMATIONS."""
    names = list(TRANSFORMATIONS)
    if os.environ.get("EXACTSPLIT_ALL_TRANSFORMATIONS"):
        return names
    return [names[zlib.crc32(os.environ["PYTEST_CURRENT_TEST"].split("::")[-1].encode()) % len(names)]]


def create_evaluator(cluster, tmp_path):
    """Returns a function that trains a job on `income`, and runs a command on the holdout.

    It also requires the same exit code after a transformation.
    """

    def run_on_rows(rows, *options, exit_code=0, command="evaluate", file_argument="tables", **treatment):
        def run_job(directory, job, table):
            job_path = write_job(directory, job, **{file_argument: [table[:1000], table[1000:]]})
            policy_path = directory / "policy.json"
            policy_path.write_text(cluster.compute_policy(job_path))
            arguments = ["diff", "--value", policy_path] if command == "diff" else [command]
            arguments += [policy_path, directory / "data", "--filter=holdout == 1", *options, *cluster.arguments]
            return run_command(*arguments, exit_code=exit_code).stderr

        table = pa.Table.from_pandas(rows, preserve_index=False) if isinstance(rows, pd.DataFrame) else rows
        job = JOB | {"treatment": JOB["treatment"] | treatment}
        message = run_job(tmp_path, job, table)
        for name in select_transformations():
            run_job(tmp_path / name, *transform_job(job, table, name))
        return message

    return run_on_rows


def create_rows(treated_share=0.5, base_rate=0.3, uplift=0, seed=0, row_count=ROW_COUNT):
    random = np.random.default_rng(seed)
    offers = random.binomial(1, treated_share, row_count)
    return pd.DataFrame(
        {
            "income": random.integers(20, 30, row_count),
            "offer": offers,
            "accepted": random.binomial(1, base_rate + uplift * offers),
            "holdout": random.integers(0, 2, row_count),
        }
    )
