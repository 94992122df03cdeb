"""A cluster directory is moved, copied or restored, and a store is missing."""

import contextlib
import json
import shutil

import pytest
from support.jobs import create_job, create_table, write_job
from support.program import Cluster, read_json, read_line, run_command


@pytest.fixture
def job_path(tmp_path):
    return write_job(tmp_path, create_job(), [create_table()])


@pytest.fixture
def create_cluster(tmp_path):
    """Returns a function that names a cluster without starting it. Every such cluster is stopped in the end."""

    def stop_cluster(cluster):
        if (cluster.directory / "cluster.json").exists():
            cluster.stop_workers()

    def add_cluster(name):
        stack.callback(stop_cluster, cluster := Cluster(tmp_path / name, 1))
        return cluster

    with contextlib.ExitStack() as stack:
        yield add_cluster


@pytest.fixture
def original(create_cluster):
    (cluster := create_cluster("original")).start_workers()
    return cluster


def save_result(cluster, job_path):
    job_id = read_line("submit", job_path, *cluster.arguments)
    run_command("result", job_id, *cluster.arguments)
    return job_id


def list_job_ids(cluster):
    return {job["id"] for job in read_json("list", *cluster.arguments)["jobs"]}


def convert_to_release_0_4_1(cluster):
    state_path = cluster.directory / "cluster.json"
    state = json.loads(state_path.read_text())
    state_path.write_text(json.dumps({key: state[key] for key in ["format", "arguments", "workers"]}))


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("has_old_state", [False, True])
def test_moved_directory_keeps_its_jobs(original, create_cluster, job_path, is_running, has_old_state):
    job_id = save_result(original, job_path)
    if not is_running:
        original.stop_workers()
    if has_old_state:
        convert_to_release_0_4_1(original)
    moved = create_cluster("moved")
    original.directory.rename(moved.directory)
    moved.start_workers()
    assert moved.addresses == original.addresses
    assert {job_id, save_result(moved, job_path)} == list_job_ids(moved)
    assert not original.directory.exists()


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("has_old_state", [False, True])
def test_copy_has_own_store_and_workers(original, create_cluster, job_path, is_running, has_old_state):
    job_id = save_result(original, job_path)
    if has_old_state:
        convert_to_release_0_4_1(original)
    copy = create_cluster("copy")
    # The running worker replaces its lease, and cleans up after the job.
    ignored_names = shutil.ignore_patterns(".*", "leases", "active", "steps")
    shutil.copytree(original.directory, copy.directory, ignore=ignored_names)
    if not is_running:
        original.stop_workers()
    copy.stop_workers()
    copy.start_workers()
    assert {job_id, save_result(copy, job_path)} == list_job_ids(copy)
    copy.stop_workers()
    assert [worker["running"] for worker in original.list_workers()] == [is_running]
    original.start_workers()
    assert list_job_ids(original) == {job_id}


def test_moved_directory_keeps_external_store(create_cluster, job_path, tmp_path):
    original, moved = create_cluster("original"), create_cluster("moved")
    original.options += ("--store", tmp_path / "store")
    with original:
        job_id = save_result(original, job_path)
    original.directory.rename(moved.directory)
    moved.start_workers()
    assert list_job_ids(moved) == {job_id}


def test_old_state_with_two_possible_stores_needs_a_choice(original, create_cluster, job_path):
    job_id = save_result(original, job_path)
    original.stop_workers()
    convert_to_release_0_4_1(original)
    moved = create_cluster("moved")
    original.directory.rename(moved.directory)
    (original.directory / "store").mkdir(parents=True)
    assert "pass --store" in run_command("cluster", "up", "--directory", moved.directory, exit_code=2).stderr
    moved.options += ("--store", moved.directory / "store")
    moved.start_workers()
    assert list_job_ids(moved) == {job_id}


@pytest.mark.parametrize("name", ["original", "moved"])
def test_cluster_does_not_replace_its_missing_store(original, create_cluster, name):
    original.stop_workers()
    shutil.rmtree(original.directory / "store")
    cluster = create_cluster(name)
    original.directory.rename(cluster.directory)
    assert "absent or empty" in run_command("cluster", "up", "--directory", cluster.directory, exit_code=2).stderr
    assert not (cluster.directory / "store").exists()
    run_command("cluster", "credentials", "--store", cluster.directory / "store")
    cluster.start_workers()
    assert list_job_ids(cluster) == set()


def test_copied_credentials_start_no_store_in_empty_mount_point(job_path, tmp_path):
    run_command("cluster", "credentials", "--store", tmp_path / "store", "--output", tmp_path / "credentials")
    shutil.copy(tmp_path / "credentials", tmp_path / "copy")
    (tmp_path / "mount").mkdir()
    arguments = ["run", job_path, "--threads", 1, "--credentials", tmp_path / "copy"]
    for other_store_options in [[], ["--store", tmp_path / "store"], ["--store", tmp_path / "new_store"]]:
        for store in ["mount", "mount/exactsplit/store"]:
            assert "mount its volume" in run_command(*arguments, "--store", tmp_path / store, exit_code=2).stderr
        run_command(*arguments, *other_store_options)
    assert not list((tmp_path / "mount").iterdir())


def test_first_use_of_empty_directory_is_one_command(job_path, tmp_path):
    for store in [tmp_path / "first", tmp_path / "second"]:
        store.mkdir()
        arguments = ["run", job_path, "--threads", 1, "--credentials", tmp_path / "credentials", "--store", store]
        assert "warning" not in run_command(*arguments).stderr
    shutil.rmtree(store)
    assert "no longer exists" in run_command(*arguments).stderr
