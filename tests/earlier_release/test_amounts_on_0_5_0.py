"""Release 0.5.0, which EXACTSPLIT_OTHER_RELEASE names, refuses amounts and does not harm their jobs."""

import os
import subprocess

import test_amounts
from deployment import Deployment
from support.amounts import create_logged_job
from support.jobs import write_job
from test_amounts import LABEL_MEMBERS, TABLE

EARLIER_PROGRAM = os.environ["EXACTSPLIT_OTHER_RELEASE"]
policy_path = test_amounts.policy_path


def test_earlier_release_refuses_jobs_and_policies(policy_path, tmp_path):
    jobs = [
        create_logged_job(),
        create_logged_job({"costs": None}, **LABEL_MEMBERS),
        create_logged_job({"costs": None, "propensity_column": None}, **LABEL_MEMBERS, weight_column="weight"),
    ]
    commands = [["run", write_job(tmp_path / str(index), job, [TABLE])] for index, job in enumerate(jobs)]
    for arguments in [*commands, ["show", policy_path], ["verify", policy_path.with_suffix(".bundle")]]:
        process = subprocess.run([EARLIER_PROGRAM, *arguments], capture_output=True, text=True)
        assert process.returncode == 2 and "unknown key" in process.stderr, process.stderr


def test_workers_of_earlier_release_do_not_harm_the_job(policy_path, tmp_path):
    job = create_logged_job(input={"paths": [str(policy_path.parent / "data")]})
    with Deployment(tmp_path) as deployment:
        earlier_workers = [deployment.start_worker(program=EARLIER_PROGRAM) for _ in range(2)]
        acceptor, _ = (deployment.start_worker() for _ in range(2))
        api_path = acceptor.submit_job(job, worker_count=4)
        for worker in (earlier_workers[0], acceptor):
            assert worker.wait_for_result(api_path) == policy_path.read_bytes()
