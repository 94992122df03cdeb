"""A search by rows, `prepare` and another search, on workers with room for little more or less than one copy."""

import json
import os
import re
import shutil
import struct

import pytest
from deployment import Deployment
from support.jobs import generate_job
from support.program import wait_until

WORKER_COUNT = 4
ROW_COUNT = WORKER_COUNT << 18
FEATURE_COUNT = 94


@pytest.fixture(scope="module")
def job_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    return generate_job(directory, ROW_COUNT, FEATURE_COUNT, "--files", WORKER_COUNT, "--model", "realistic")


class RoomCluster:
    def __init__(self, deployment, directory, job_path, is_local):
        self.deployment = deployment
        self.directories = [directory / f"worker{index}" for index in range(WORKER_COUNT)]
        for worker_directory, path in zip(self.directories, sorted(job_path.parent.glob("data/*")), strict=True):
            (worker_directory / "data").mkdir(parents=True)
            shutil.copy(path, worker_directory / "data")
        self.workers = []
        self.restart_workers(1 << 30)
        self.job = json.loads(job_path.read_text()) | {"tree": {"max_depth": 3}}
        self.job["input"]["paths"] = ["local://data" if is_local else str(job_path.parent / "data")]
        self.job["input"]["inventory"] = self.workers[0].request_document("/v1/inventories", {"job": self.job})[
            "digest"
        ]
        self.job["manifest"] = self.run_job("freeze")[1]["manifest"]
        self.job.pop("max_bins", None)
        self.size_bytes = json.loads(self.run_job("prepare", row_group_width=1)[0])["size_bytes"]

    def restart_workers(self, disk_limit, *options):
        assert all(worker.stop_process() == 0 for worker in self.workers)
        self.workers = [
            self.deployment.start_worker(
                "--data-directory", directory, "--cache-directory", directory, "--disk-limit", str(disk_limit), *options
            )
            for directory in self.directories
        ]

    def limit_room(self, copy_count, *options):
        """Also empties the memory caches."""
        self.restart_workers(int(copy_count * self.size_bytes / WORKER_COUNT), *options)

    def run_job(self, kind, **parameters):
        """Returns the result, the outcome's details and the report."""
        worker = self.workers[0]
        path = worker.submit_job(self.job, kind=kind, parameters=parameters, worker_count=WORKER_COUNT)
        result = worker.wait_for_result(path)
        return result, worker.request_document(path)["details"], worker.request_document(path + "/report")

    def count_written_bytes(self):
        """Counts the blocks that have reached the disk since the last restart."""
        pattern = re.compile(r"^exactsplit_block_written_bytes_total\S* (\S+)$", re.MULTILINE)
        texts = [worker.send_request("GET", "/metrics").body.decode() for worker in self.workers]
        return sum(float(pattern.search(text)[1]) for text in texts)

    def shuffle_blocks(self, **parameters):
        result, _, report = self.run_job("prepare", row_group_width=WORKER_COUNT, **parameters)
        return json.loads(result), report


@pytest.fixture
def create_cluster(tmp_path, job_path):
    """The workers have the blocks of their own rows."""
    with Deployment(tmp_path) as deployment:
        yield lambda is_local: RoomCluster(deployment, tmp_path, job_path, is_local)


@pytest.mark.parametrize("is_local", [True, False])
def test_held_blocks_displace_the_copies_of_own_rows(create_cluster, is_local):
    cluster = create_cluster(is_local)
    cluster.limit_room(1.15)
    policy, _, _ = cluster.run_job("train", row_group_width=1)
    summary, report = cluster.shuffle_blocks()
    assert summary["unstored_bytes"] == 0
    assert report["block_bytes_sent"] < 0.8 * cluster.size_bytes
    # A thief reads shared files although the holder has the blocks. It does so once the holder lags by an eighth of the
    # failure timeout, which is by default within the delays of a busy machine.
    cluster.limit_room(1.15, "--failure-timeout", "120s")
    other_policy, _, report = cluster.run_job("train")
    assert other_policy == policy
    assert report["block_bytes_sent"] == 0
    assert report["input_bytes_read"] < 0.15 * cluster.size_bytes


def test_search_sends_no_block_that_lacks_room(create_cluster):
    cluster = create_cluster(is_local=True)
    policy, _, _ = cluster.run_job("train", row_group_width=1)
    cluster.limit_room(0.7)
    summary, report = cluster.shuffle_blocks()
    assert 0.25 < summary["unstored_bytes"] / cluster.size_bytes < 0.45
    assert report["block_bytes_sent"] < 0.8 * cluster.size_bytes
    cluster.limit_room(0.7)
    other_policy, _, report = cluster.run_job("train")
    assert other_policy == policy
    assert report["block_bytes_sent"] == 0


def erase_table_entries(directory, select_entry):
    """Zeroes entries of segment tables, as a power loss does. Their blocks keep their space."""
    table_offset, entry_size, entry_count = 4096, 56, 4096
    for path in directory.rglob("*.blocks"):
        with path.open("r+b") as file:
            for offset in range(table_offset, table_offset + entry_count * entry_size, entry_size):
                entry = os.pread(file.fileno(), entry_size, offset)
                stripe, _, _, _, size, column_group = struct.unpack_from("<3Q3I", entry)
                if size != 0 and select_entry(stripe, column_group):
                    os.pwrite(file.fileno(), bytes(entry_size), offset)


@pytest.fixture
def wide_cluster(tmp_path):
    """Each segment has blocks of several column groups."""
    job_path = generate_job(tmp_path / "input", WORKER_COUNT * 20_000, 1280, "--files", WORKER_COUNT)
    with Deployment(tmp_path) as deployment:
        yield RoomCluster(deployment, tmp_path, job_path, is_local=True)


def test_repeated_searches_replace_incomplete_column_groups(wide_cluster):
    """Each holder loses one stripe in every other one of its column groups, whose other blocks are then of no use."""
    cluster = wide_cluster
    cluster.limit_room(1.15)
    cluster.shuffle_blocks(second_copy_percent=0)
    lost_stripes = {}

    def is_lost(stripe, group):
        return group < 160 and group // WORKER_COUNT % 2 == 0 and lost_stripes.setdefault(group, stripe) == stripe

    for directory in cluster.directories:
        erase_table_entries(directory, is_lost)
    # Neither a search nor a stopping worker waits long for a busy disk. At this limit, the write queue of each worker
    # has room for all of its blocks.
    cluster.deployment.memory_limit = "2GiB"
    cluster.limit_room(1.15)
    reports = [cluster.run_job("train", reuse_histograms=False)[2] for _ in range(2)]
    wait_until(lambda: cluster.count_written_bytes() >= sum(report["block_bytes_written"] for report in reports))
    assert reports[0]["input_bytes_read"] > 0.15 * cluster.size_bytes
    cluster.limit_room(1.15)
    report = cluster.run_job("train")[2]
    assert report["block_bytes_sent"] == 0
    assert report["input_bytes_read"] < 0.15 * cluster.size_bytes


def test_search_with_another_manifest_fetches_no_block(create_cluster):
    cluster = create_cluster(is_local=True)
    cluster.shuffle_blocks(second_copy_percent=0)
    cluster.job.pop("manifest")
    cluster.job["max_bins"] = 2
    sample_input = {"paths": [f"synthetic://loans?rows=1000&features={FEATURE_COUNT}&treatments=8&seed=1"]}
    cluster.job["manifest"] = (
        cluster.workers[0].run_job(cluster.job | {"input": sample_input}, kind="freeze").decode().strip()
    )
    cluster.job.pop("max_bins")
    assert cluster.run_job("train")[2]["block_bytes_sent"] == 0


@pytest.mark.parametrize("is_local", [True, False])
def test_second_copies_are_fetched_only_for_unreadable_rows(create_cluster, job_path, is_local):
    input_bytes = sum(path.stat().st_size for path in job_path.parent.glob("data/*"))
    cluster = create_cluster(is_local)
    cluster.shuffle_blocks(second_copy_percent=0)
    for percent, copied_fraction in [(25, 0.25), (100, 0.75)]:
        _, report = cluster.shuffle_blocks(second_copy_percent=percent)
        # A second holder has the blocks of its own rows.
        expected_bytes = copied_fraction * cluster.size_bytes * (WORKER_COUNT - 1) / WORKER_COUNT
        assert report["block_bytes_sent"] == (pytest.approx(expected_bytes, rel=0.35) if is_local else 0)
        assert report["block_bytes_written"] == pytest.approx(expected_bytes, rel=0.35)
        assert (report["input_bytes_read"] < 0.1 * cluster.size_bytes) == is_local
        assert report["input_bytes_read"] < 1.35 * copied_fraction * input_bytes


@pytest.mark.parametrize("disk_limit", ["1GiB", "0"])
def test_last_pass_keeps_new_blocks_in_memory_only_without_a_disk(tmp_path, job_path, disk_limit):
    """The bins take more than a quarter of the cache, and fit in it."""
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = "400MiB"
        worker = deployment.start_worker("--disk-limit", disk_limit)
        job = json.loads(job_path.read_text()) | {"tree": {"max_depth": 1}}
        job["input"]["paths"] = [str(job_path.parent / "data")]
        job["manifest"] = worker.wait_for_outcome(worker.submit_job(job, kind="freeze"))["details"]["manifest"]
        job.pop("max_bins", None)

        def run_search():
            path = worker.submit_job(job, parameters={"reuse_histograms": False})
            policy = worker.wait_for_result(path)
            metrics = worker.send_request("GET", "/metrics").body.decode()
            memory_bytes = float(re.search(r"^exactsplit_cache_memory_bytes\S* (\S+)$", metrics, re.MULTILINE)[1])
            return policy, worker.request_document(path + "/report"), memory_bytes

        first_policy, first_report, first_memory_bytes = run_search()
        policy, report, memory_bytes = run_search()
    assert policy == first_policy
    assert report["input_bytes_read"] < 0.05 * first_report["input_bytes_read"]
    assert memory_bytes > ROW_COUNT * FEATURE_COUNT
    assert (first_memory_bytes < memory_bytes / 2) == (disk_limit != "0")
