"""A holder whose cache disk is slow loses its column groups, until that disk recovers."""

import json
import shutil
import time
from pathlib import Path
from typing import Any

from deployment import Deployment, replace_input
from file_faults import FileFaults
from support.program import wait_until
from test_absent_input import pin_files

# The blocks of each worker exceed its memory cache.
WORKER_COUNT, ROW_COUNT, FEATURE_COUNT, MEMORY_LIMIT = 4, 700_000, 512, "176MiB"
SLOW_BLOCKS = "*/cache2/*.blocks"


def test_holder_with_slow_disk_counts_only_its_own_rows_until_it_recovers(
    tmp_path: Path, file_faults: FileFaults
) -> None:
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit, deployment.thread_count = MEMORY_LIMIT, 1
        job = deployment.generate_job("--files", WORKER_COUNT, row_count=ROW_COUNT, feature_count=FEATURE_COUNT)
        paths = sorted(Path(job["input"]["paths"][0]).iterdir())
        input_bytes = sum(path.stat().st_size for path in paths)
        workers = []
        for index, path in enumerate(paths):
            data_directory, cache_directory = tmp_path / f"data{index}", tmp_path / f"cache{index}"
            for directory in (data_directory, cache_directory):
                directory.mkdir()
                deployment.callback(shutil.rmtree, directory, ignore_errors=True)  # 2 GB in all.
            path.rename(data_directory / path.name)
            options = ["--data-directory", data_directory, "--cache-directory", cache_directory]
            workers.append(deployment.start_worker(*options, "--disk-limit", "1GiB", launcher=file_faults.launcher))
        acceptor, _, slow_worker, _ = workers
        wait_until(lambda: len(acceptor.list_worker_addresses()) == WORKER_COUNT)
        sample_job = deployment.generate_job("--job-only", row_count=20_000, feature_count=FEATURE_COUNT)
        manifest = acceptor.run_job(sample_job, kind="freeze").decode().strip()
        job = pin_files(acceptor, replace_input(job, paths=["local://"]))
        job |= {"manifest": manifest, "tree": job["tree"] | {"max_depth": 2}}
        summary = acceptor.run_job(job, kind="prepare")
        assert json.loads(summary)["unstored_bytes"] == 0

        def submit_search() -> str:
            return str(acceptor.submit_job(job, parameters={"reuse_histograms": False}))

        def wait_for_report(job_path: str) -> dict[str, Any]:
            assert acceptor.wait_for_result(job_path) == expected_policy
            return dict(acceptor.request_document(job_path + "/report"))

        def measure_share(report: dict[str, Any]) -> float:
            """Returns the block bytes of slow_worker, relative to the greatest of any member."""
            sizes = {worker["address"]: worker["block_bytes_read"] for worker in report["workers"]}
            return float(sizes[slow_worker.address] / max(sizes.values()))

        expected_policy = acceptor.wait_for_result(submit_search())
        with file_faults.enable_fault("uncached_file", SLOW_BLOCKS), file_faults.enable_fault("slow_read", SLOW_BLOCKS):
            job_path = submit_search()
            wait_until(lambda: f"{slow_worker.address} is slow" in acceptor.log_path.read_text())
            time.sleep(2)  # Outlasts the first probe of the disk. The next one follows 5 s later.
        report = wait_for_report(job_path)
        assert report["block_bytes_sent"] == 0
        # Only the other members read their input, in the columns that have lost their holder.
        assert report["input_bytes_read"] > 0.01 * input_bytes
        wait_until(lambda: measure_share(wait_for_report(submit_search())) > 0.6)
