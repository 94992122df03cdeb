"""Jobs of random shapes stay within random limits of memory and disk, or name a memory limit that suffices.

EXACTSPLIT_LIMIT_SEEDS=FIRST:END selects other seeds.
"""

import contextlib
import os
import random
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest
from deployment import Deployment, parse_sufficient_limit
from support.program import wait_until
from test_input_memory import create_parquet_job, create_texts
from worker_memory import MEBIBYTE
from worker_usage import has_job_ended, read_peak_mib

SEEDS = range(*map(int, os.environ.get("EXACTSPLIT_LIMIT_SEEDS", "0:6").split(":")))


def draw_generated_job(generator):
    """The per-row state of the narrow ones exceeds a small cache."""
    feature_count = generator.choice([4, 24, 64, 300])
    row_count = min(4_000_000, 30_000_000 // feature_count)
    path_count, treatment_count = generator.choice([1, 5, 40]), generator.choice([2, 8])
    query = f"rows={row_count // path_count}&features={feature_count}&treatments={treatment_count}"
    job = {
        "input": {"paths": [f"synthetic://loans?{query}&seed={seed}" for seed in range(path_count)]},
        "treatment": {"column": "offer", "values": ["control", *(f"offer_{i}" for i in range(1, treatment_count))]},
        "features": [f"f{index:04}" for index in range(feature_count)],
        "max_bins": generator.choice([16, 256, 4096]),
        "tree": {"criterion": "euclidean", "max_depth": generator.randint(1, 3)},
    }
    if generator.random() < 1 / 3:
        return job | {"label": {"column": "accepted"}}
    return job | {"outcome": {"column": "uplift_score", "resolution": "0.000001"}}


def draw_parquet_job(generator, deployment):
    """The policy repeats the texts of its strata and categories."""
    row_count, numbers = 50_000, np.random.default_rng(generator.getrandbits(32))

    def draw_texts(text_count):
        texts = create_texts(np.arange(text_count), generator.choice([10, 8000, 16_000]))
        return pa.DictionaryArray.from_arrays(numbers.integers(0, text_count, row_count, "int32"), texts)

    columns = {"x": numbers.normal(size=row_count), "weight": numbers.integers(1, 20, row_count)}
    columns |= {name: numbers.integers(0, 2, row_count) for name in ("offer", "y")}
    columns |= {"region": draw_texts(generator.choice([3, 100])), "campaign": draw_texts(generator.choice([8, 64]))}
    members = {
        "features": ["x", "region"],
        "categorical": ["region"],
        "max_bins": generator.choice([2, 64]),
        "min_treatment_rows": 1,
        "treatment": {"column": "offer", "values": [0, 1], "strata": "campaign", "check_balance": False},
        "tree": {"max_depth": generator.choice([5, 8]), "criterion": "euclidean", "min_leaf_rows": 10},
    }
    if generator.random() < 0.5:
        members["weight_column"] = "weight"
    return create_parquet_job(deployment, columns, members, store_schema=False)


def measure_disk_mib(worker, directory):
    """Returns the allocated size of the files below `directory`, and of the worker's open files without a name."""
    sizes_by_inode = {}
    with contextlib.suppress(OSError):
        for path in [*Path(f"/proc/{worker.process.pid}/fd").iterdir(), *directory.rglob("*")]:
            with contextlib.suppress(OSError):
                if (status := path.stat()).st_nlink == 0 or (path.is_relative_to(directory) and path.is_file()):
                    sizes_by_inode[status.st_ino] = status.st_blocks * 512
    return sum(sizes_by_inode.values()) / MEBIBYTE


def run_within_limits(deployment, job, memory_mib, disk_mib):
    directory = deployment.directory / f"cache{memory_mib}"
    directory.mkdir()
    options = ["--cache-directory", directory, "--disk-limit", f"{disk_mib}MiB"]
    with deployment.start_checked_worker(memory_mib, *options) as worker:
        job_path = worker.submit_job(job)

        def check_usage():
            assert read_peak_mib(worker) <= memory_mib
            assert measure_disk_mib(worker, directory) <= disk_mib
            return has_job_ended(worker, job_path)

        wait_until(check_usage)
        return worker.request_document(job_path)


@pytest.mark.parametrize("seed", SEEDS)
def test_random_job_stays_within_limits(tmp_path, seed):
    generator = random.Random(seed)
    with Deployment(tmp_path) as deployment:
        job = draw_parquet_job(generator, deployment) if seed % 2 else draw_generated_job(generator)
        deployment.thread_count = generator.choice([1, 2, 4, 8])
        memory_mib, disk_mib = generator.randint(80, 200), generator.choice([8, 32, 128])
        status = run_within_limits(deployment, job, memory_mib, disk_mib)
        if status["state"] != "succeeded":
            status = run_within_limits(deployment, job, parse_sufficient_limit(status["error"]), disk_mib)
        assert status["state"] == "succeeded", status
