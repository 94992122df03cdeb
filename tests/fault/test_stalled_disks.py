"""One holder's stalled or failing disk costs only its own blocks of local:// files, and ends no transfer."""

import json
import shutil
import signal
import time
from pathlib import Path

from deployment import Deployment, replace_input
from support.open_bugs import check_promise, mark_open_bug
from support.program import wait_until
from test_absent_input import FAST_TIMEOUTS, pin_files

WORKER_COUNT, FEATURE_COUNT = 4, 128
PARAMETERS = {"row_group_width": WORKER_COUNT}


class HolderCluster:
    """Workers in one row group, each with its own file and cache directory, and a job that cites a manifest."""

    def __init__(self, deployment, file_faults, disk_limit="256MiB", has_replica=False):
        self.deployment, self.file_faults, self.disk_limit = deployment, file_faults, disk_limit
        deployment.memory_limit = "256MiB"
        job = deployment.generate_job("--files", WORKER_COUNT, row_count=150_000, feature_count=FEATURE_COUNT)
        paths = sorted(Path(job["input"]["paths"][0]).iterdir())
        self.input_bytes = sum(path.stat().st_size for path in paths)
        for index, path in enumerate(paths):
            for name in (f"data{index}", f"cache{index}"):
                (deployment.directory / name).mkdir()
            path.rename(deployment.directory / f"data{index}" / path.name)
        if has_replica:
            shutil.copy(deployment.directory / "data2" / paths[2].name, deployment.directory / "data3")
        self.start_workers()
        sample_job = deployment.generate_job("--job-only", row_count=20_000, feature_count=FEATURE_COUNT)
        manifest = self.workers[0].run_job(sample_job, kind="freeze").decode().strip()
        self.job = pin_files(self.workers[0], replace_input(job, paths=["local://"]))
        self.job |= {"manifest": manifest, "tree": job["tree"] | {"max_depth": 1}}

    def start_workers(self):
        self.workers = []
        for index in range(WORKER_COUNT):
            options = ["--data-directory", self.deployment.directory / f"data{index}", *FAST_TIMEOUTS]
            options += ["--cache-directory", self.deployment.directory / f"cache{index}"]
            options += ["--disk-limit", self.disk_limit]
            self.workers.append(self.deployment.start_worker(*options, launcher=self.file_faults.launcher))
        wait_until(lambda: len(self.workers[0].list_worker_addresses()) == WORKER_COUNT)

    def submit_job(self, kind, parameters=PARAMETERS, **members):
        return self.workers[0].submit_job(
            self.job | members, kind=kind, parameters=parameters, worker_count=WORKER_COUNT
        )

    def submit_during_stall(self, kind, path_pattern, stall_seconds):
        with self.file_faults.enable_fault("blocked_read", path_pattern):
            job_path = self.submit_job(kind)
            self.file_faults.wait_for_injection("blocked_read")
            time.sleep(stall_seconds)
        return job_path

    def wait_for_report(self, job_path):
        self.workers[0].wait_for_result(job_path)
        return self.workers[0].request_document(job_path + "/report")

    def prepare_first_features(self):
        """A later stall then begins with the blocks of the other features."""
        self.wait_for_report(self.submit_job("prepare", features=self.job["features"][: FEATURE_COUNT // 2]))

    def prepare_with_stalled_holder(self):
        """Returns the job's path."""
        self.prepare_first_features()
        return self.submit_during_stall("prepare", "*/data2/*", stall_seconds=7)  # 14 failure timeouts.


def test_preparation_waits_for_holder_with_stalled_input(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        cluster = HolderCluster(deployment, file_faults)
        report = cluster.wait_for_report(cluster.prepare_with_stalled_holder())
        assert not [plan["reason"] for plan in report["plans"] if "No such file" in plan["reason"]]
        assert report["block_bytes_sent"] > 0


def test_transfers_continue_after_pause_of_only_holder(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        cluster = HolderCluster(deployment, file_faults)
        with file_faults.enable_fault("blocked_read", "*/data2/*"):
            job_path = cluster.submit_job("prepare")
            file_faults.wait_for_injection("blocked_read")
            cluster.workers[2].process.send_signal(signal.SIGSTOP)
        time.sleep(7)
        cluster.workers[2].process.send_signal(signal.SIGCONT)
        size_bytes = json.loads(cluster.workers[0].wait_for_result(job_path))["size_bytes"]
        assert cluster.wait_for_report(job_path)["block_bytes_sent"] > 0.5 * size_bytes


def test_other_job_runs_while_all_threads_wait_for_stalled_holder(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        cluster = HolderCluster(deployment, file_faults)
        other_job = deployment.generate_job("--job-only", row_count=1_000_000, feature_count=8)
        cluster.prepare_first_features()
        with file_faults.enable_fault("blocked_read", "*/data2/*"):
            job_path = cluster.submit_job("prepare")
            file_faults.wait_for_injection("blocked_read")
            cluster.workers[0].run_job(other_job, worker_count=WORKER_COUNT)
        cluster.wait_for_report(job_path)


def test_replica_replaces_holder_whose_input_stays_stalled(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        cluster = HolderCluster(deployment, file_faults, has_replica=True)
        cluster.prepare_first_features()
        with file_faults.enable_fault("blocked_read", "*/data2/*"):
            report = cluster.wait_for_report(cluster.submit_job("prepare"))
        reasons = "; ".join(plan["reason"] for plan in report["plans"])
        evicted = [f"{worker.address} completes no task" in reasons for worker in cluster.workers]
        assert evicted == [False, False, True, False], reasons


@mark_open_bug("a member learns that a block does not fit only after it has received it")
def test_preparation_without_room_sends_few_blocks_that_it_discards(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        cluster = HolderCluster(deployment, file_faults, disk_limit="1MiB")
        job_path = cluster.submit_job("prepare")
        sent_bytes = cluster.wait_for_report(job_path)["block_bytes_sent"]
        check_promise(sent_bytes <= WORKER_COUNT * 2**20, f"sent_bytes={sent_bytes}")


def test_search_after_stalled_preparation_reads_only_unstored_features(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        cluster = HolderCluster(deployment, file_faults, disk_limit="8MiB")
        summary = json.loads(cluster.workers[0].wait_for_result(cluster.prepare_with_stalled_holder()))
        for worker in cluster.workers:  # The blocks of a large input are only on the disks.
            worker.stop_process()
        cluster.start_workers()
        input_bytes_read = cluster.wait_for_report(cluster.submit_job("train", parameters={}))["input_bytes_read"]
        # The input has about 3 bytes for each byte of blocks.
        assert input_bytes_read <= 4 * summary["unstored_bytes"] + 0.1 * cluster.input_bytes


def test_stalled_cache_disk_costs_only_its_own_blocks(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        cluster = HolderCluster(deployment, file_faults)
        cluster.wait_for_report(cluster.submit_job("prepare"))
        for worker in cluster.workers:
            worker.stop_process()
        cluster.start_workers()
        with file_faults.enable_fault("uncached_file", "*/cache2/*.blocks"):
            job_path = cluster.submit_during_stall("train", "*/cache2/*.blocks", stall_seconds=12)
            report = cluster.wait_for_report(job_path)
        assert not [plan["reason"] for plan in report["plans"] if "No such file" in plan["reason"]]
        assert report["input_bytes_read"] <= 1.5 * cluster.input_bytes / WORKER_COUNT


def test_failing_reads_erase_no_block(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        cluster = HolderCluster(deployment, file_faults)
        cluster.wait_for_report(cluster.submit_job("prepare"))
        for worker in cluster.workers:
            worker.stop_process()
        cluster.start_workers()
        sizes = {path: path.stat().st_blocks for path in (tmp_path / "cache2").rglob("*.blocks")}
        with (
            file_faults.enable_fault("uncached_file", "*/cache2/*.blocks"),
            file_faults.enable_fault("read_error", "*/cache2/*.blocks"),
        ):
            report = cluster.wait_for_report(cluster.submit_job("train"))
        assert report["block_bytes_sent"] > 0
        assert sum(path.stat().st_blocks for path in sizes if path.exists()) > 0.95 * sum(sizes.values())
        assert report["epochs"] == 1
