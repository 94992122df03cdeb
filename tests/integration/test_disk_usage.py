"""Known bugs: a worker's files exceed --disk-limit."""

import contextlib
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest
from deployment import Deployment
from support.program import wait_until
from worker_memory import MEBIBYTE
from worker_usage import has_job_ended

LIMIT_MIB = 4


def start_limited_worker(deployment, *options):
    cache_directory = deployment.directory / "cache"
    cache_directory.mkdir(exist_ok=True)
    return deployment.start_worker("--cache-directory", cache_directory, "--disk-limit", f"{LIMIT_MIB}MiB", *options)


def measure_unlinked_mib(worker):
    """Returns the allocated size of the worker's open files that have no name."""
    sizes_by_inode = {}
    for path in Path(f"/proc/{worker.process.pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if (status := path.stat()).st_nlink == 0:
                sizes_by_inode[status.st_ino] = status.st_blocks * 512
    return sum(sizes_by_inode.values()) / MEBIBYTE


@pytest.mark.xfail(strict=False, reason="a temporary file is created whatever its size")
def test_decoded_csv_stays_within_disk_limit(tmp_path):
    row_numbers = np.arange(400_000)
    table = pa.table({"x": row_numbers % 101, "y": row_numbers % 2, "note": pa.repeat("n" * 100, len(row_numbers))})
    path = tmp_path / "rows.csv.zst"
    with pa.output_stream(path) as stream:
        pyarrow.csv.write_csv(table, stream)
    job = {"input": {"paths": [str(path)]}, "label": {"column": "y"}, "features": ["x"], "tree": {"max_depth": 1}}
    with Deployment(tmp_path) as deployment:
        worker = start_limited_worker(deployment)
        job_path = worker.submit_job(job)

        def check_usage():
            assert measure_unlinked_mib(worker) <= LIMIT_MIB
            return has_job_ended(worker, job_path)

        wait_until(check_usage)
        status = worker.request_document(job_path)
        assert status["state"] == "succeeded" or "--disk-limit" in status["error"], status


@pytest.mark.xfail(strict=True, reason="a block directory without an owner counts as another worker's for 7 days")
def test_blocks_are_reused_or_removed_after_loss_of_owner_file(tmp_path):
    def measure_cache_mib():
        return sum(path.stat().st_blocks * 512 for path in (tmp_path / "cache").rglob("*.blocks")) / MEBIBYTE

    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job(row_count=100_000, feature_count=20)
        options = ("--data-directory", job["input"]["paths"][0])
        worker = start_limited_worker(deployment, *options)
        worker.run_job(job, kind="prepare")
        worker.stop_process()
        assert measure_cache_mib() > 0.7 * LIMIT_MIB
        next((tmp_path / "cache").rglob("owner")).unlink()
        worker = start_limited_worker(deployment, *options)
        worker.run_job(job, kind="prepare")
        assert measure_cache_mib() <= 1.2 * LIMIT_MIB
        deployment.read_output("prepared", "drop", "all", "--cluster", worker.address)
        wait_until(lambda: measure_cache_mib() < 0.1 * LIMIT_MIB)
