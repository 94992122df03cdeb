"""Jobs that need far more than --memory-limit stay within it, and give the same policy."""

import json
import re
import shutil
import sys

import numpy as np
import pytest
from deployment import Deployment
from support.jobs import create_job, create_table, generate_job, write_job
from support.program import run_command

MEMORY_LIMIT = 96 * 2**20


def run_within_limit(job_path, memory_limit=MEMORY_LIMIT):
    """Returns the policy, after comparing it with that of a worker whose memory suffices."""
    report_path = job_path.with_name("report.json")
    policy = run_command(
        "run", job_path, "--threads", 16, "--memory-limit", memory_limit, "--report", report_path
    ).stdout
    assert json.loads(report_path.read_text())["peak_memory_bytes"] <= memory_limit
    assert policy == run_command("run", job_path, "--threads", 4, "--memory-limit", "3GiB").stdout
    return json.loads(policy)


def test_stays_within_limit_when_bins_are_ten_times_larger(tmp_path):
    file_count, file_row_count, feature_count = 32, 2**15, 1000
    # A bin of 256 distinct values takes one byte. Periodic values keep the compressed files small.
    assert file_count * file_row_count * feature_count >= 10 * MEMORY_LIMIT
    random = np.random.default_rng(0)
    features = {f"f{index}": np.tile(random.permutation(256), file_row_count // 256) for index in range(feature_count)}
    job = create_job(format=1, features=["x", "channel", *features], tree={"max_depth": 2})
    job_path = write_job(tmp_path, job, [create_table(file_row_count, **features)])
    for index in range(1, file_count):
        (directory := tmp_path / f"data/copy={index}").mkdir()
        shutil.copyfile(tmp_path / "data/part0.parquet", directory / "part0.parquet")
    assert len(run_within_limit(job_path)["nodes"]) > 3


def test_stays_within_limit_at_depth_14(tmp_path):
    job_path = generate_job(tmp_path, 200_000, 20, "--treatments", 2)
    settings = {"format": 1, "min_treatment_rows": 1, "tree": {"max_depth": 14, "min_leaf_rows": 30}}
    job_path.write_text(json.dumps(json.loads(job_path.read_text()) | settings))
    node_ids = [node["id"] for node in run_within_limit(job_path)["nodes"]]
    assert max(node_ids) >= 2**14
    assert len(node_ids) >= 1000


@pytest.mark.parametrize(
    ("row_count", "feature_count", "treatment_count", "max_bins"),
    [(1_000_000, 10, 64, 65535), (10_000, 1000, 2, 4096)],
    ids=["large_histogram", "many_edges"],
)
def test_refusal_names_limit_that_job_then_stays_within(tmp_path, row_count, feature_count, treatment_count, max_bins):
    job_path = generate_job(tmp_path, row_count, feature_count, "--treatments", treatment_count)
    job_path.write_text(json.dumps(json.loads(job_path.read_text()) | {"max_bins": max_bins, "tree": {"max_depth": 2}}))
    message = run_command("run", job_path, "--memory-limit", "64MiB", exit_code=2).stderr
    memory_limit = int(re.search(r"need --memory-limit (\d+)MiB", message)[1]) * 2**20
    assert memory_limit < 400 * 2**20
    assert run_within_limit(job_path, memory_limit)["row_count"] == row_count


@pytest.mark.parametrize(
    ("row_count", "distinct_count", "treatment_count", "memory_limit"),
    [(1_000_000, 9, 2, MEMORY_LIMIT), (100_000, 10**9, 64, 256 * 2**20)],
    ids=["few_distinct_values", "fewer_rows_than_histogram_cells"],
)
def test_accepts_65535_bins_when_data_needs_little_memory(
    tmp_path, row_count, distinct_count, treatment_count, memory_limit
):
    random = np.random.default_rng(0)
    columns = {
        "value": random.integers(distinct_count, size=row_count),
        "group": random.integers(treatment_count, size=row_count),
    }
    treatment = {"column": "group", "values": list(range(treatment_count))}
    job = create_job(features=["value", "channel"], treatment=treatment, max_bins=65535, cutoffs=None)
    job_path = write_job(tmp_path, job, [create_table(row_count, **columns)])
    assert run_within_limit(job_path, memory_limit)["row_count"] == row_count


def test_peak_memory_metric_omits_the_launcher(tmp_path):
    script = "import os, sys; allocation = b'a' * (1 << 30); os.execv(sys.argv[1], sys.argv[1:])"
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker(launcher=[sys.executable, "-c", script])
        metrics = worker.send_request("GET", "/metrics").body.decode()
        assert 0 < float(re.search(r"^\w*peak_resident_memory_bytes (\S+)$", metrics, re.MULTILINE)[1]) < 1 << 30
