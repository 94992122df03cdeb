"""A local search whose bins exceed the memory, from files that are in the page cache."""

import json
import os

import numpy as np
import pyarrow.parquet
from support.jobs import create_job, create_table, write_job
from support.program import read_line, run_command

# The bypass needs an estimate of 256 MiB of bins.
ROW_COUNT = 500_000
FEATURES = [f"f{index}" for index in range(440)]


def test_search_bins_columns_again_instead_of_waiting_for_a_slow_disk(tmp_path, file_faults):
    values = np.random.default_rng(0).integers(200, size=ROW_COUNT + len(FEATURES), dtype=np.int32)
    columns = {name: values[index : index + ROW_COUNT] for index, name in enumerate(FEATURES)}
    data_path = tmp_path / "data/a.parquet"
    data_path.parent.mkdir()
    pyarrow.parquet.write_table(create_table(ROW_COUNT, 0, **columns), data_path, compression="none")
    job = create_job(features=["x", "channel", *FEATURES], tree={"criterion": "euclidean", "max_depth": 3})
    options = ["--store", tmp_path / "store", "--cache-directory", tmp_path / "cache", "--workers", 1]
    manifest = read_line("manifest", "freeze", write_job(tmp_path, job), *options, "--threads", 2)
    job_path = write_job(tmp_path, job | {"manifest": manifest})
    report_path = tmp_path / "report.json"
    variables = {"LD_PRELOAD": str(file_faults.library_path), "FAULT_DIRECTORY": str(file_faults.directory)}

    def run_search(thread_count, memory_limit):
        limits = ["--threads", thread_count, "--memory-limit", memory_limit, "--disk-limit", "1GiB"]
        policy = run_command(
            "run", job_path, *options, *limits, "--report", report_path, env=os.environ | variables
        ).stdout
        return policy, json.loads(report_path.read_text())["input_bytes_read"] / data_path.stat().st_size

    expected_policy, read_share = run_search(2, "2GiB")
    assert read_share < 1.1
    # The decisions compare measured times, so the disk must be far slower than binning on any machine.
    with file_faults.enable_fault("slow_read", f"{tmp_path}/cache/*"):
        policy, read_share = run_search(16, "256MiB")
    assert policy == expected_policy
    assert read_share > 1.2
    data_path.unlink()
