"""Release 0.5.0, which EXACTSPLIT_OTHER_RELEASE names, refuses new keys, and does not harm their jobs."""

import os
import subprocess

import pytest
import test_amounts
import test_budgets
from deployment import Deployment
from support.amounts import create_logged_job
from support.jobs import write_job

EARLIER_PROGRAM = os.environ["EXACTSPLIT_OTHER_RELEASE"]
amounts_policy, budget_policy = test_amounts.policy_path, test_budgets.policy_path


def assert_refusal(*arguments):
    process = subprocess.run([EARLIER_PROGRAM, *arguments], capture_output=True, text=True)
    assert process.returncode == 2 and "unknown key" in process.stderr, process.stderr


@pytest.mark.parametrize("fixture_name", ["amounts_policy", "budget_policy"])
@pytest.mark.parametrize("arguments", [("run", "job.json"), ("show", "policy.json"), ("verify", "policy.bundle")])
def test_refuses_job_policy_and_bundle(request, fixture_name, arguments):
    command, name = arguments
    assert_refusal(command, request.getfixturevalue(fixture_name).with_name(name))


def test_refuses_propensities_and_weights_beside_a_label(tmp_path):
    members = test_amounts.LABEL_MEMBERS
    jobs = [
        create_logged_job({"costs": None}, **members),
        create_logged_job({"costs": None, "propensity_column": None}, **members, weight_column="weight"),
    ]
    for index, job in enumerate(jobs):
        assert_refusal("run", write_job(tmp_path / str(index), job, [test_amounts.TABLE]))


@pytest.mark.parametrize(
    ("fixture_name", "create_job", "input_members"),
    [
        ("amounts_policy", create_logged_job, {}),
        ("budget_policy", test_budgets.create_budget_job, {"reader_version": 4}),
        ("budget_policy", test_budgets.create_budget_job, {"reader_version": 5}),
    ],
)
def test_workers_do_not_harm_the_job(request, tmp_path, fixture_name, create_job, input_members):
    policy_path = request.getfixturevalue(fixture_name)
    job = create_job(input={"paths": [str(policy_path.parent / "data")], **input_members})
    with Deployment(tmp_path) as deployment:
        earlier_workers = [deployment.start_worker(program=EARLIER_PROGRAM) for _ in range(2)]
        acceptor, _ = (deployment.start_worker() for _ in range(2))
        api_path = acceptor.submit_job(job, worker_count=4)
        for worker in (earlier_workers[0], acceptor):
            assert worker.wait_for_result(api_path) == policy_path.read_bytes()
