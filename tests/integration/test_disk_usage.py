"""A worker's blocks and decoded files share its --disk-limit."""

import contextlib
import json
import re
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest
from deployment import Deployment
from support.open_bugs import check_promise, mark_open_bug
from support.program import UNSHARE, wait_until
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


def measure_block_mib(directory):
    size_bytes = 0
    for path in (directory / "cache").rglob("*.blocks"):
        with contextlib.suppress(FileNotFoundError):
            size_bytes += path.stat().st_blocks * 512
    return size_bytes / MEBIBYTE


def create_compressed_job(directory, file_count, row_count):
    """Each row of each file has about 110 bytes."""
    paths = [directory / f"rows{index}.csv.zst" for index in range(file_count)]
    for index, path in enumerate(paths):
        numbers = np.arange(row_count) + index
        table = pa.table({"x": numbers % 101, "y": numbers % 2, "note": pa.repeat("n" * 100, row_count)})
        with pa.output_stream(path) as stream:
            pyarrow.csv.write_csv(table, stream)
    job_input = {"paths": list(map(str, paths))}
    return {"input": job_input, "label": {"column": "y"}, "features": ["x"], "tree": {"max_depth": 1}}


def run_within_limit(worker, job):
    """Returns the job's final status."""
    job_path = worker.submit_job(job)

    def check_usage():
        assert measure_unlinked_mib(worker) <= LIMIT_MIB
        return has_job_ended(worker, job_path)

    wait_until(check_usage)
    return worker.request_document(job_path)


def test_decoded_csv_over_disk_limit_is_refused_with_sufficient_limit(tmp_path):
    job = create_compressed_job(tmp_path, file_count=1, row_count=400_000)
    with Deployment(tmp_path) as deployment:
        worker = start_limited_worker(deployment)
        worker.run_job(deployment.generate_job(row_count=100_000, feature_count=20), kind="prepare")
        limit = re.search(r"raise --disk-limit to at least (\d+MiB)", run_within_limit(worker, job)["error"])[1]
        assert measure_block_mib(tmp_path) > 0.7 * LIMIT_MIB
        worker.stop_process()
        assert json.loads(deployment.start_worker("--disk-limit", limit).run_job(job))["row_count"] == 400_000


@pytest.mark.parametrize("is_acceptor_limited", [False, True])
def test_worker_without_disk_room_leaves_decoded_csv_to_another(tmp_path, is_acceptor_limited):
    job = create_compressed_job(tmp_path, file_count=4, row_count=100_000)
    with Deployment(tmp_path) as deployment:
        workers = [deployment.start_worker(), start_limited_worker(deployment)]
        wait_until(lambda: all(len(worker.list_worker_addresses()) == 2 for worker in workers))
        assert json.loads(workers[is_acceptor_limited].run_job(job, worker_count=2))["row_count"] == 400_000


def test_worker_without_room_for_parsed_csv_leaves_its_rows_to_another(tmp_path):
    generator, features = np.random.default_rng(1), [f"x{index}" for index in range(60)]
    columns = {name: generator.integers(0, 50, 400_000, "int8") for name in features}
    pyarrow.csv.write_csv(pa.table(columns | {"y": generator.integers(0, 2, 400_000)}), path := tmp_path / "rows.csv")
    job = {"input": {"paths": [str(path)]}, "label": {"column": "y"}, "features": features}
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = "512MiB"
        workers = [deployment.start_worker()]
        deployment.memory_limit = "96MiB"
        workers.append(deployment.start_worker("--disk-limit", "8MiB"))
        wait_until(lambda: all(len(worker.list_worker_addresses()) == 2 for worker in workers))
        policy = workers[0].run_job(job | {"max_bins": 16, "tree": {"max_depth": 1}}, worker_count=2)
    assert json.loads(policy)["row_count"] == 400_000


@mark_open_bug("only the inventory of plain paths passes to other workers")
def test_holder_without_disk_room_leaves_decoded_local_csv_to_another(tmp_path):
    (directory := tmp_path / "data").mkdir()
    job = create_compressed_job(directory, file_count=1, row_count=100_000)
    job["input"] = {"paths": ["local://"], "expected_row_count": 100_000}
    with Deployment(tmp_path) as deployment:
        options = ("--data-directory", directory)
        workers = [start_limited_worker(deployment, *options), deployment.start_worker(*options)]
        wait_until(lambda: all(len(worker.list_worker_addresses()) == 2 for worker in workers))
        response = workers[0].send_request("POST", "/v1/inventories", {"job": job})
        assert response.status in (200, 201) or b"raise --disk-limit" in response.body, response
        check_promise(response.status in (200, 201), response)


def test_decoded_csv_is_refused_if_no_worker_has_disk_room(tmp_path):
    job = create_compressed_job(tmp_path, file_count=2, row_count=100_000)
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        inventory = worker.request_document("/v1/inventories", {"job": job})["digest"]
        worker.stop_process()
        workers = [start_limited_worker(deployment, "--failure-timeout", "1s") for _ in range(2)]
        wait_until(lambda: all(len(worker.list_worker_addresses()) == 2 for worker in workers))
        for cited_members in ({}, {"inventory": inventory}):
            status = run_within_limit(workers[0], job | {"input": job["input"] | cited_members})
            assert status["state"] == "refused" and "raise --disk-limit" in status["error"]


def test_default_limit_of_full_cache_directory_allows_decoded_csv(tmp_path):
    job = create_compressed_job(tmp_path, file_count=1, row_count=100_000)
    (cache_directory := tmp_path / "cache").mkdir()
    launcher = [*UNSHARE, "--mount", "sh", "-c", 'mount -t tmpfs -o size=8m none "$0" && exec "$@"', cache_directory]
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker("--cache-directory", cache_directory, launcher=launcher)
        assert json.loads(worker.run_job(job))["row_count"] == 100_000


def test_decoded_files_and_blocks_share_disk_limit(tmp_path):
    """Each file fits alone."""
    job = create_compressed_job(tmp_path, file_count=4, row_count=30_000)
    with Deployment(tmp_path) as deployment:
        worker = start_limited_worker(deployment)
        worker.run_job(deployment.generate_job(row_count=100_000, feature_count=20), kind="prepare")
        assert measure_block_mib(tmp_path) > 0.7 * LIMIT_MIB
        assert run_within_limit(worker, job)["state"] == "succeeded"
        wait_until(lambda: measure_unlinked_mib(worker) + measure_block_mib(tmp_path) <= LIMIT_MIB)


def test_idle_decoded_files_yield_to_parsed_columns(tmp_path):
    """The text takes 126 MiB. The parsed columns take 92 MiB, which exceeds the memory of the cache."""
    features = [f"f{index}" for index in range(10)]
    paths = [tmp_path / f"rows{index}.csv.zst" for index in range(8)]
    for index, path in enumerate(paths):
        numbers = np.arange(150_000) + index
        columns = {name: numbers % 9 + 0.1 for name in features} | {
            "y": numbers % 2,
            "note": pa.repeat("n" * 65, 150_000),
        }
        with pa.output_stream(path) as stream:
            pyarrow.csv.write_csv(pa.table(columns), stream)
    job = {"input": {"paths": list(map(str, paths))}, "label": {"column": "y"}, "features": features}

    def measure_read_bytes(disk_limit):
        (directory := tmp_path / disk_limit).mkdir()
        with Deployment(directory) as deployment:
            deployment.memory_limit = "96MiB"
            worker = deployment.start_worker("--cache-directory", directory, "--disk-limit", disk_limit)
            worker.run_job(job | {"max_bins": 16, "tree": {"max_depth": 1}})
            return int(re.search(r"rchar: (\d+)", Path(f"/proc/{worker.process.pid}/io").read_text())[1])

    read_bytes, reference_bytes = measure_read_bytes("130MiB"), measure_read_bytes("1GiB")
    assert read_bytes < 2 * reference_bytes


def test_small_compressed_csv_needs_no_disk(tmp_path):
    job = create_compressed_job(tmp_path, file_count=2, row_count=10_000)
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker("--disk-limit", "0")
        assert json.loads(worker.run_job(job))["row_count"] == 20_000
        assert measure_unlinked_mib(worker) == 0


def test_blocks_are_reused_or_removed_after_loss_of_owner_file(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job(row_count=100_000, feature_count=20)
        options = ("--data-directory", job["input"]["paths"][0])
        worker = start_limited_worker(deployment, *options)
        worker.run_job(job, kind="prepare")
        worker.stop_process()
        assert measure_block_mib(tmp_path) > 0.7 * LIMIT_MIB
        next((tmp_path / "cache").rglob("owner")).unlink()
        worker = start_limited_worker(deployment, *options)
        worker.run_job(job, kind="prepare")
        assert measure_block_mib(tmp_path) <= 1.2 * LIMIT_MIB
        deployment.read_output("prepared", "drop", "all", "--cluster", worker.address)
        wait_until(lambda: measure_block_mib(tmp_path) < 0.1 * LIMIT_MIB)
