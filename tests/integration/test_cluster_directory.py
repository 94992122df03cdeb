"""A cluster directory is moved, copied or restored, and a store is missing."""

import contextlib
import fcntl
import json
import os
import shutil
import subprocess

import pytest
from s3_servers import BUCKET, run_minio
from support.jobs import create_job, create_table, write_job
from support.open_bugs import check_promise, mark_open_bug
from support.program import PROGRAM, UNSHARE, Cluster, read_json, read_line, run_command, start_command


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


def copy_cluster(original, copy, *ignored_names):
    original.stop_workers()
    shutil.copytree(original.directory, copy.directory, symlinks=True, ignore=shutil.ignore_patterns(*ignored_names))


@pytest.mark.parametrize("has_old_state", [False, True])
def test_copy_has_own_paths_however_they_were_spelled(create_cluster, job_path, tmp_path, has_old_state):
    (tmp_path / "link").symlink_to(".")
    original, copy = create_cluster("link/original"), create_cluster("copy")
    (original.directory / "data").mkdir(parents=True)
    original.options += ("--store", original.directory / "a/results", "--data-directory", original.directory / "data")
    original.start_workers()
    if has_old_state:
        convert_to_release_0_4_1(original)
    copy_cluster(original, copy)
    copy.start_workers()
    assert (copy.directory / "a/results/records" / save_result(copy, job_path)).exists()
    arguments = json.loads((copy.directory / "cluster.json").read_text())["arguments"]
    assert arguments["--data-directory"] == str(copy.directory / "data")


@pytest.mark.parametrize("linked_name", ["parent", "parent/original"])
def test_copy_has_own_store_after_the_original_path_becomes_a_link(create_cluster, job_path, tmp_path, linked_name):
    (original := create_cluster("parent/original")).start_workers()
    copy_cluster(original, copy := create_cluster("copy"))
    (tmp_path / linked_name).rename(tmp_path / "other_disk")
    (tmp_path / linked_name).symlink_to(tmp_path / "other_disk")
    for cluster in [copy, original]:
        cluster.start_workers()
        assert [save_result(cluster, job_path)] == [path.name for path in cluster.directory.glob("store/records/*")]


def test_old_copy_without_its_store_needs_a_choice(original, create_cluster):
    convert_to_release_0_4_1(original)
    copy_cluster(original, copy := create_cluster("copy"), "store")
    assert "pass --store" in run_command("cluster", "up", "--directory", copy.directory, exit_code=2).stderr


@pytest.mark.parametrize("is_linked", [False, True])
def test_cluster_follows_its_store_to_another_disk(create_cluster, job_path, tmp_path, is_linked):
    cluster = create_cluster("cluster")
    link_path = cluster.directory / "store"
    if is_linked:
        for directory in [cluster.directory, tmp_path / "old"]:
            directory.mkdir(mode=0o700)
        link_path.symlink_to(tmp_path / "old")
    options = cluster.options
    cluster.options += () if is_linked else ("--store", tmp_path / "old")
    with cluster:
        job_id = save_result(cluster, job_path)
    if is_linked:
        shutil.copytree(tmp_path / "old", tmp_path / "new")
        link_path.unlink()
        link_path.symlink_to(tmp_path / "new")
    else:
        (tmp_path / "old").rename(tmp_path / "new")
        cluster.options = (*options, "--store", tmp_path / "new")
    cluster.start_workers()
    assert {job_id, save_result(cluster, job_path)} == {path.name for path in tmp_path.glob("new/records/*")}


def test_copy_does_not_use_the_leases_of_the_original(original, create_cluster):
    lease_path = next(original.directory.glob("store/leases/[!.]*"))
    copy_cluster(original, copy := create_cluster("copy"))
    # A live copy has the original's lease. With this renewal interval, it does not expire during the test.
    pool_id, incarnation, _, *address = lease_path.name.split(",")
    (copy.directory / "store/leases" / ",".join([pool_id, incarnation, "64", *address])).touch()
    (user_path := copy.directory / "store/leases/2026,car.pdf").write_text("a contract")
    copy.start_workers()
    assert user_path.exists()
    workers = read_json("cluster", "status", *copy.arguments)["workers"]
    assert [worker["address"] for worker in workers] == [copy.addresses]
    assert not list(copy.directory.glob(f"store/leases/*,{incarnation},*"))


@pytest.mark.parametrize("starts_replaced", [False, True])
@pytest.mark.parametrize("has_old_state", [False, True])
def test_backup_that_is_renamed_into_the_path_owns_the_running_workers(
    original, create_cluster, has_old_state, starts_replaced
):
    if has_old_state:
        convert_to_release_0_4_1(original)
    backup, replaced = create_cluster("backup"), create_cluster("replaced")
    shutil.copytree(original.directory, backup.directory, ignore=shutil.ignore_patterns(".*", "leases"))
    original.directory.rename(replaced.directory)
    backup.directory.rename(original.directory)
    (worker,) = original.list_workers()
    assert worker["running"]
    if starts_replaced:
        replaced.start_workers()
    replaced.stop_workers()
    assert original.list_workers() == [worker]
    original.stop_workers()
    assert original.list_workers() == [worker | {"running": False}]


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


def test_copied_credentials_start_no_cluster_in_empty_mount_point(create_cluster, tmp_path):
    run_command("cluster", "credentials", "--store", tmp_path / "store", "--output", tmp_path / "credentials")
    options = ("--credentials", shutil.copy(tmp_path / "credentials", tmp_path / "copy"))
    (tmp_path / "mount").mkdir()
    for name in ["mount", "mount/exactsplit/cluster"]:
        arguments = ["cluster", "up", "--directory", create_cluster(name).directory, *options]
        assert "mount its volume" in run_command(*arguments, exit_code=2).stderr
        assert not list((tmp_path / "mount").iterdir())
    cluster = create_cluster("new_cluster")
    cluster.options += options
    cluster.start_workers()


@pytest.mark.parametrize("is_copy", [True, False])
def test_default_credentials_without_history_start_a_store_in_empty_directory_unless_copied(
    job_path, tmp_path, is_copy
):
    home = tmp_path / "exactsplit_home"
    environment = os.environ | {"EXACTSPLIT_HOME": str(home)}
    environment.pop("EXACTSPLIT_CREDENTIALS", None)
    arguments = ["run", job_path, "--threads", 1]
    run_command(*arguments, *(["--store", tmp_path / "store"] if is_copy else []), env=environment)
    shutil.rmtree(home / "credentials.stores")  # Releases up to 0.3.0 kept none.
    run_command(*arguments, env=environment)
    (tmp_path / "mount").mkdir(mode=0o700)
    run_command(*arguments, "--store", tmp_path / "mount", env=environment, exit_code=2 if is_copy else 0)


@pytest.fixture
def environment_of_release_0_2_0(tmp_path):
    """Its default credentials have no history, and tmp_path/store is empty."""
    home = tmp_path / "exactsplit_home"
    environment = os.environ | {"EXACTSPLIT_HOME": str(home)}
    environment.pop("EXACTSPLIT_CREDENTIALS", None)
    run_command("cluster", "credentials", "--store", tmp_path / "old_store", env=environment)
    shutil.rmtree(home / "credentials.stores")
    (tmp_path / "store").mkdir()
    return environment


@mark_open_bug("without a history, default credentials cannot be told from a copy")
def test_default_credentials_of_release_0_2_0_start_a_store_in_empty_directory(
    job_path, tmp_path, environment_of_release_0_2_0
):
    process = start_command(
        "run", job_path, "--threads", 1, "--store", tmp_path / "store", env=environment_of_release_0_2_0
    )
    _, error = process.communicate()
    check_promise(process.returncode == 0, error)


def test_default_credentials_of_release_0_2_0_start_a_store_in_empty_directory_after_one_command(
    job_path, tmp_path, environment_of_release_0_2_0
):
    """They equal credentials that were copied to a machine where that directory is an empty mount point."""
    environment = environment_of_release_0_2_0
    arguments = ["run", job_path, "--threads", 1, "--store", tmp_path / "store"]
    assert "cluster credentials --store" in run_command(*arguments, env=environment, exit_code=2).stderr
    run_command("cluster", "credentials", "--store", tmp_path / "store", env=environment)
    run_command(*arguments, env=environment)


def test_no_credentials_start_a_store_in_empty_mount_point(create_cluster, job_path, tmp_path):
    mount_point = tmp_path / "mount"
    mount_point.mkdir()
    mount_point.chmod(0o755)
    options = ["--credentials", tmp_path / "credentials"]
    run_arguments = ["run", job_path, "--threads", 1, *options, "--store"]
    for _ in ["absent credentials", "credentials that have used another store"]:
        for arguments in [
            [
                "cluster",
                "up",
                *options,
                "--directory",
                create_cluster("mount/c").directory,
                "--store",
                mount_point / "s",
            ],
            [*run_arguments, mount_point],
            [*run_arguments, mount_point / "exactsplit/store"],
        ]:
            assert "mount its volume" in run_command(*arguments, exit_code=2).stderr
            assert not list(mount_point.iterdir())
        run_command(*run_arguments, tmp_path / "other_store")
    run_command("cluster", "credentials", "--store", mount_point, "--output", tmp_path / "credentials")
    run_command(*run_arguments, mount_point)


@pytest.mark.xfail(strict=True, reason="A private mount point equals a new directory of mktemp")
def test_no_credentials_start_a_store_in_private_mount_point(job_path, tmp_path):
    (mount_point := tmp_path / "mount").mkdir(mode=0o700)
    options = ["--threads", 1, "--credentials", tmp_path / "credentials", "--store", mount_point]
    run_command("run", job_path, *options, exit_code=2)


@mark_open_bug("An empty mount point equals a new cluster directory")
def test_no_credentials_start_a_cluster_in_empty_mount_point(create_cluster):
    cluster = create_cluster("mount")
    cluster.directory.mkdir(mode=0o755)
    with pytest.raises(AssertionError, match="mount its volume"):
        cluster.start_workers()


@mark_open_bug("The bucket of a server without its volume equals a new bucket")
def test_no_credentials_start_a_store_in_empty_bucket(job_path, tmp_path):
    options = ["--threads", 1, "--credentials", tmp_path / "credentials", "--store", f"s3://{BUCKET}/store"]
    with run_minio(tmp_path / "minio") as variables:
        process = start_command("run", job_path, *options, env=os.environ | variables)
        _, error = process.communicate()
    assert process.returncode in (0, 2), error
    check_promise(process.returncode == 2, "the result was saved in the empty bucket")


def test_first_use_of_empty_cluster_directory_is_one_command(create_cluster):
    cluster = create_cluster("cluster")
    cluster.directory.mkdir(mode=0o755)
    cluster.start_workers()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root to run a command without the right to signal its workers")
def test_down_reports_worker_that_it_cannot_stop(original):
    original.start_workers()
    launcher = ["setpriv", "--reuid=65532", "--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
    arguments = [PROGRAM, "cluster", "down", "--directory", original.directory]
    process = subprocess.run([*launcher, *arguments], capture_output=True, text=True, check=False)
    assert process.returncode == 2, process.stderr
    assert "Operation not permitted" in process.stderr


@pytest.mark.parametrize(("owner_id", "mode"), [(65532, 0o600), (0, 0o640), (None, 0o400)])
def test_rotation_keeps_owner_group_and_mode(tmp_path, owner_id, mode):
    if owner_id is not None and os.geteuid() != 0:
        pytest.skip("needs root to change a file's owner")
    path = tmp_path / "credentials"
    run_command("cluster", "credentials", "--store", tmp_path / "store", "--output", path)
    if owner_id is not None:
        os.chown(path, owner_id, 65532)
    path.chmod(mode)
    expected_status = path.stat()
    run_command("cluster", "rotate", "add", "--credentials", path, umask=0o077)
    for name in ("st_uid", "st_gid", "st_mode"):
        assert getattr(path.stat(), name) == getattr(expected_status, name)


def test_first_use_of_private_empty_directory_is_one_command(job_path, tmp_path):
    for store in [tmp_path / "first", tmp_path / "second"]:
        store.mkdir(mode=0o700)
        arguments = ["run", job_path, "--threads", 1, "--credentials", tmp_path / "credentials", "--store", store]
        assert "warning" not in run_command(*arguments).stderr
    shutil.rmtree(store)
    assert "no longer exists" in run_command(*arguments).stderr


@pytest.fixture
def long_job_path(tmp_path):
    return read_line("generate", "--rows", 10**11, "--features", 5, "--job-only", "--output", tmp_path / "long")


def test_lost_credentials_strand_no_unfinished_job(create_cluster, long_job_path, tmp_path):
    cluster = create_cluster("cluster")
    cluster.options += ("--credentials", tmp_path / "credentials")
    with cluster:
        job_id = read_line("submit", long_job_path, *cluster.arguments, "--credentials", tmp_path / "credentials")
    (tmp_path / "credentials").rename(tmp_path / "backup")
    arguments = ["cluster", "up", "--directory", cluster.directory]
    assert "not the credentials file that accepted them" in run_command(*arguments, exit_code=2).stderr
    options = ["--credentials", tmp_path / "backup"]
    address = read_line(*arguments, *options)
    assert read_json("cancel", job_id, "--cluster", address, *options)["state"] == "cancelled"


@pytest.mark.parametrize("directory_name", ["cluster", "new"])
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_registered_credentials_strand_no_unfinished_job(
    create_cluster, long_job_path, tmp_path, directory_name, is_cancelled
):
    with create_cluster("cluster") as cluster:
        job_id = read_line("submit", long_job_path, *cluster.arguments)
    store = cluster.directory / "store"
    options = ("--store", store, "--credentials", tmp_path / "credentials")
    run_command("list", *options)  # Creates and registers the credentials.
    state_path = cluster.directory / "cluster.json"
    state = json.loads(state_path.read_text())
    state["arguments"]["--credentials"] = str(tmp_path / "credentials")  # As if the file had been replaced.
    state_path.write_text(json.dumps(state))
    cluster = create_cluster(directory_name)
    process = run_command("cluster", "up", "--directory", cluster.directory, *options, exit_code=2)
    assert "not the credentials file that accepted them" in process.stderr
    if is_cancelled:
        run_command("cancel", job_id, *options)
    else:
        run_command("cluster", "credentials", "--store", store, "--output", tmp_path / "credentials")
    cluster.options += options
    cluster.start_workers()


def test_replaced_credentials_restart_the_workers(create_cluster, tmp_path):
    cluster = create_cluster("cluster")
    cluster.options += ("--credentials", tmp_path / "credentials")
    cluster.start_workers()
    (tmp_path / "credentials").unlink()
    cluster.start_workers()
    run_command("list", *cluster.arguments, "--credentials", tmp_path / "credentials")


def test_relative_file_uri_names_one_store(create_cluster, job_path, tmp_path):
    cluster = create_cluster("cluster")
    run_command("cluster", "up", "--directory", "cluster", "--threads", 1, "--store", "file://store", cwd=tmp_path)
    cluster.stop_workers()
    cluster.start_workers()
    assert (tmp_path / "store/records" / save_result(cluster, job_path)).exists()


def test_workers_keep_no_descriptor_of_the_caller(create_cluster, tmp_path):
    with (tmp_path / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        directory = create_cluster("cluster").directory
        run_command("cluster", "up", "--directory", directory, "--threads", 1, pass_fds=[lock_file.fileno()])
    with (tmp_path / "lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_store_is_not_created_again_under_absent_bind_mount(job_path, tmp_path):
    for name in ["source", "mount"]:
        (tmp_path / name).mkdir()
    arguments = ["run", job_path, "--threads", "1", "--store", tmp_path / "mount/store"]
    script = 'mount --bind source mount && exec "$@"'
    subprocess.run([*UNSHARE, "--mount", "sh", "-c", script, "sh", PROGRAM, *arguments], cwd=tmp_path, check=True)
    assert "mount its volume" in run_command(*arguments, exit_code=2).stderr


@pytest.mark.parametrize("is_running", [False, True])
def test_invalid_option_is_not_saved(original, tmp_path, is_running):
    if not is_running:
        original.stop_workers()
    arguments = ["cluster", "up", "--directory", original.directory]
    for name, value in [
        ("--memory-limit", 512),
        ("--memory-limit", 0),
        ("--threads", 5000),
        ("--data-directory", tmp_path / "absent"),
        ("--failure-timeout", "1ms"),
        ("--reduction-radix", 1),
        ("--log-level", "verbose"),
    ]:
        assert name in run_command(*arguments, name, value, exit_code=2).stderr
    original.stop_workers()
    run_command(*arguments)


@pytest.mark.parametrize("has_lock_file", [False, True])
def test_cluster_in_read_only_directory_is_listed_and_stopped(original, has_lock_file):
    if not has_lock_file:
        (original.directory / "cluster.lock").unlink()
    script = 'mount --bind -o ro "$0" "$0" && exec "$@" --directory "$0"'
    command = [*UNSHARE, "--mount", "sh", "-c", script, original.directory, PROGRAM, "cluster"]
    assert subprocess.check_output([*command, "status"], text=True).endswith("running\n")
    subprocess.run([*command, "down"], check=True)
    assert subprocess.run([*command, "up"], check=False).returncode == 2
    assert [worker["running"] for worker in original.list_workers()] == [False]


def test_command_that_times_out_cancels_its_job(tmp_path):
    job_path = write_job(tmp_path, create_job(input={"paths": [f"s3://{BUCKET}/loans"]}))
    options = ["--store", tmp_path / "store"]
    with run_minio(tmp_path / "minio") as variables:
        environment = os.environ | variables | {"AWS_SECRET_ACCESS_KEY": "expired"}
        run_command("run", job_path, *options, "--threads", 1, "--timeout", "2s", exit_code=3, env=environment)
    assert [job["state"] for job in read_json("list", *options)["jobs"]] == ["cancelled"]


def test_store_may_move_and_leave_an_empty_mount_point(create_cluster, job_path, tmp_path):
    cluster = create_cluster("cluster")
    options = cluster.options
    cluster.options = (*options, "--store", tmp_path / "old")
    with cluster:
        job_id = save_result(cluster, job_path)
    (tmp_path / "old").rename(tmp_path / "new")
    for name in ["old", "empty"]:
        (tmp_path / name).mkdir()
    process = run_command("cluster", "up", "--directory", cluster.directory, "--store", tmp_path / "empty", exit_code=2)
    assert "store" in process.stderr and not any((tmp_path / "empty").iterdir())
    cluster.options = (*options, "--store", tmp_path / "new")
    cluster.start_workers()
    assert list_job_ids(cluster) == {job_id}
