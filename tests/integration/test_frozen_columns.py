"""Searches without a manifest take the edges that an earlier or running job has frozen on the same rows."""

import json

import numpy as np
import pyarrow.parquet
import pytest
from support.jobs import create_job, create_table, write_job
from support.program import Cluster, run_command

ROW_COUNT = 540_000  # With the features, just over the 2^24 cells from which edges are kept.
NOISE = [f"f{index}" for index in range(30)]
JOB = create_job(features=["x", "channel", *NOISE], max_bins=100, tree={"max_depth": 2})


def create_rows(seed):
    random = np.random.default_rng([seed, 1])
    noise = {name: random.integers(0, 150, ROW_COUNT, np.int32) for name in NOISE}
    return create_table(ROW_COUNT, seed, **noise)


@pytest.fixture
def workers(tmp_path):
    write_job(tmp_path, JOB, [create_rows(0)])
    with Cluster(tmp_path / "cluster", 2) as started:
        yield started


def run_jobs(workers, directory, jobs):
    """Compares each policy with that of a new worker. Returns how often the jobs have read the input."""
    paths = [write_job(directory, job).rename(directory / f"{index}.json") for index, job in enumerate(jobs)]
    run_command("run", *paths, *workers.arguments, "--workers", 2, "--output-directory", directory / "results")
    read_bytes = 0
    for path in paths:
        policy = run_command("run", path, "--store", directory / "store", "--threads", 2).stdout
        assert (directory / f"results/{path.stem}.policy.json").read_text() == policy
        read_bytes += json.loads((directory / f"results/{path.stem}.report.json").read_text())["input_bytes_read"]
    return read_bytes / (directory / "data/part0.parquet").stat().st_size


def test_later_jobs_take_edges_and_blocks(workers, tmp_path):
    first_share = run_jobs(workers, tmp_path, [JOB])
    variants = [JOB | {"tree": {"max_depth": 3}}, JOB | {"features": JOB["features"][::-1]}]
    assert run_jobs(workers, tmp_path, variants) < first_share / 10


def test_jobs_with_other_rules_or_rows_freeze_their_own_edges(workers, tmp_path):
    variants = [
        {},
        {"max_bins": 101},
        {"format": 1},
        {"categorical": ["channel", "f3"]},
        {"missing_values": {"f7": [0]}},
        {"input": {"filter": [{"column": "f0", "op": ">", "value": 70}]}},
    ]
    run_jobs(workers, tmp_path, [JOB])
    run_jobs(workers, tmp_path, [JOB | members for members in variants])
    pyarrow.parquet.write_table(create_rows(1), tmp_path / "data/part0.parquet")
    run_jobs(workers, tmp_path, [JOB, JOB | {"tree": {"max_depth": 1}}])
