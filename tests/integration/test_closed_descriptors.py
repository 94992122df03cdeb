"""A command that starts with a closed standard descriptor writes nothing to the file that takes its number."""

import json
import subprocess

import pytest
from support.jobs import create_job, create_table, write_job
from support.program import PROGRAM, Cluster


def run_with_redirection(redirection, *arguments):
    command = ["sh", "-c", f'exec "$@" {redirection}', "sh", PROGRAM, *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False, timeout=120)


@pytest.mark.parametrize("redirection", [">&-", "<&- >&-", "<&- >&- 2>&-"])
@pytest.mark.parametrize("has_output_path", [False, True])
def test_policy_for_closed_output_is_an_error(tmp_path, has_output_path, redirection):
    link_path = tmp_path / "stdout"
    link_path.symlink_to("/proc/self/fd/1")  # As /dev/stdout, which a failure as root would replace.
    options = ["--output", link_path] if has_output_path else []
    process = run_with_redirection(redirection, "run", write_job(tmp_path, create_job(), [create_table()]), *options)
    assert link_path.is_symlink()
    assert process.returncode == 1
    assert ("cannot write" in process.stderr) != redirection.endswith("2>&-")


def test_output_file_needs_no_standard_descriptor(tmp_path):
    job_path, policy_path = write_job(tmp_path, create_job(), [create_table()]), tmp_path / "policy.json"
    assert run_with_redirection("<&- >&- 2>&-", "run", job_path, "--output", policy_path).returncode == 0
    assert json.loads(policy_path.read_text())["nodes"]


def test_addresses_are_not_written_to_the_lock_file(tmp_path):
    cluster = Cluster(tmp_path / "cluster", 1)
    cluster.start_workers()
    try:
        assert run_with_redirection(">&-", "cluster", "up", "--directory", cluster.directory).returncode == 1
        assert (cluster.directory / "cluster.lock").read_text() == ""
    finally:
        cluster.stop_workers()
