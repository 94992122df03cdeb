"""A command that starts with a closed standard descriptor writes nothing to the file that takes its number."""

import json
import subprocess

import pytest
from support.jobs import create_job, create_table, write_job
from support.program import PROGRAM, Cluster


def run_with_redirection(redirection, *arguments):
    command = ["sh", "-c", f'exec "$@" {redirection}', "sh", PROGRAM, *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=False, timeout=120)


@pytest.mark.parametrize("options", [[], ["--output", "/dev/stdout"]], ids=["default", "path"])
def test_policy_for_closed_output_is_an_error(tmp_path, options):
    process = run_with_redirection(">&-", "run", write_job(tmp_path, create_job(), [create_table()]), *options)
    assert process.returncode == 1
    assert "cannot write" in process.stderr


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
