"""Release 0.5.0, which EXACTSPLIT_OTHER_RELEASE names, refuses constraints and does not harm their jobs."""

import os
import subprocess

import pytest
import test_budgets
from deployment import Deployment
from test_budgets import create_budget_job

EARLIER_PROGRAM = os.environ["EXACTSPLIT_OTHER_RELEASE"]
policy_path = test_budgets.policy_path


def test_earlier_release_refuses_jobs_and_policies(policy_path):
    commands = {"run": "job.json", "show": "policy.json", "verify": "policy.bundle"}
    for command, name in commands.items():
        arguments = [EARLIER_PROGRAM, command, policy_path.with_name(name)]
        process = subprocess.run(arguments, capture_output=True, text=True)
        assert process.returncode == 2 and "unknown key" in process.stderr, process.stderr


@pytest.mark.parametrize("reader_version", [4, 5])
def test_workers_of_earlier_release_do_not_harm_the_job(policy_path, tmp_path, reader_version):
    job = create_budget_job(input={"paths": [str(policy_path.parent / "data")], "reader_version": reader_version})
    with Deployment(tmp_path) as deployment:
        earlier_workers = [deployment.start_worker(program=EARLIER_PROGRAM) for _ in range(2)]
        acceptor, _ = (deployment.start_worker() for _ in range(2))
        api_path = acceptor.submit_job(job, worker_count=4)
        for worker in (earlier_workers[0], acceptor):
            assert worker.wait_for_result(api_path) == policy_path.read_bytes()
