"""A paused command may hold a lock for ever."""

import fcntl
import select

from support.program import Cluster, run_command, start_command


def test_registration_ends_although_the_credentials_stay_locked(tmp_path):
    path = tmp_path / "credentials"
    run_command("cluster", "credentials", "--store", tmp_path / "first", "--output", path)
    arguments = ["cluster", "credentials", "--store", tmp_path / "second", "--output", path]
    with path.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert f"cannot lock {path}" in run_command(*arguments, exit_code=3, timeout=120).stderr
    run_command(*arguments)


def test_cluster_command_names_the_lock_that_it_waits_for(tmp_path):
    with Cluster(tmp_path / "cluster", 1) as cluster, (cluster.directory / "cluster.lock").open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        with start_command("cluster", "status", "--directory", cluster.directory) as process:
            try:
                assert select.select([process.stderr], [], [], 60)[0]
                assert file.name in process.stderr.readline()
            finally:
                fcntl.flock(file, fcntl.LOCK_UN)
            assert process.wait() == 0
