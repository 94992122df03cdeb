"""A restored cluster directory does not list the workers that were started after its backup."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

import pytest
from support.program import Cluster


@pytest.fixture
def start_worker(tmp_path):
    """Returns a function that starts a cluster, and returns a predicate for whether its worker is still running."""
    process_ids = []

    def is_running(process_id):
        with contextlib.suppress(OSError):
            return bytes(tmp_path) in Path(f"/proc/{process_id}/cmdline").read_bytes()
        return False

    def start_cluster(cluster):
        cluster.start_workers()
        process_ids.append(process_id := cluster.list_workers()[0]["pid"])
        return lambda: is_running(process_id)

    yield start_cluster
    for process_id in filter(is_running, process_ids):
        os.kill(process_id, signal.SIGKILL)


@pytest.mark.parametrize("has_external_store", [False, True])
@pytest.mark.parametrize("command", ["up", "down"])
def test_restored_cluster_stops_only_its_own_unlisted_worker(start_worker, tmp_path, command, has_external_store):
    original, copy = Cluster(tmp_path / "original", 1), Cluster(tmp_path / "copy", 1)
    original.options += ("--store", tmp_path / "store") if has_external_store else ()
    start_worker(original)
    original.stop_workers()
    for name in ["backup", "copy"]:
        shutil.copytree(original.directory, tmp_path / name)
    is_original_running, is_copy_running = start_worker(original), start_worker(copy)
    original.directory.rename(tmp_path / "replaced")
    (tmp_path / "backup").rename(original.directory)
    if has_external_store:
        shutil.rmtree(tmp_path / "replaced")
    if command == "up":
        assert start_worker(original)()
    else:
        original.stop_workers()
    assert (is_original_running(), is_copy_running()) == (False, True)


def test_cluster_restored_by_link_stops_unlisted_worker(start_worker, tmp_path):
    cluster = Cluster(tmp_path / "cluster", 1)
    start_worker(cluster)
    cluster.stop_workers()
    shutil.copytree(cluster.directory, tmp_path / "backup")
    is_running = start_worker(cluster)
    cluster.directory.rename(tmp_path / "replaced")
    cluster.directory.symlink_to(tmp_path / "backup")
    cluster.stop_workers()
    assert not is_running()


def test_new_cluster_keeps_worker_of_moved_cluster_with_same_store(start_worker, tmp_path):
    cluster = Cluster(tmp_path / "cluster", 1)
    cluster.options += ("--store", tmp_path / "store")
    is_running = start_worker(cluster)
    cluster.directory.rename(tmp_path / "moved")
    start_worker(cluster)
    cluster.stop_workers()
    assert is_running()


def test_new_cluster_keeps_worker_after_move_by_copy(start_worker, tmp_path):
    cluster, moved_cluster = Cluster(tmp_path / "cluster", 1), Cluster(tmp_path / "moved", 1)
    cluster.options += ("--store", tmp_path / "store")
    is_running = start_worker(cluster)
    cluster.directory.rename(tmp_path / "source")
    shutil.copytree(tmp_path / "source", moved_cluster.directory)
    shutil.rmtree(tmp_path / "source")
    is_new_worker_running = start_worker(cluster)
    cluster.stop_workers()
    assert (is_running(), is_new_worker_running()) == (True, False)
    moved_cluster.stop_workers()
    assert not is_running()
