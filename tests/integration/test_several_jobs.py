"""`run` and the Python client with several job files."""

import hashlib
import json

import pytest
from exactsplit import Client, RefusedError
from support.jobs import create_job, create_table, write_job
from support.program import run_command


@pytest.fixture
def job_paths(tmp_path):
    """Three jobs with one file name, of which the second is refused for its rows."""
    jobs = [create_job(), create_job(label={"column": "absent"}), create_job(tree={"max_depth": 1})]
    return [write_job(tmp_path / name, job, [create_table()]) for name, job in zip("abc", jobs, strict=True)]


def parse_outcomes(process):
    return [line.split("\t") for line in process.stdout.splitlines()]


def test_run_writes_each_policy_although_other_jobs_are_refused(cluster, job_paths, tmp_path):
    (tmp_path / "malformed.json").write_text("{")
    output_directory = tmp_path / "results"
    arguments = [tmp_path / "malformed.json", *job_paths, "--output-directory", output_directory]
    process = run_command("run", *arguments, "--store", tmp_path / "store", exit_code=2)
    outcomes = parse_outcomes(process)
    assert [(json.loads(name), state, job_id == "-") for name, state, job_id, _ in outcomes] == [
        ("malformed", "refused", True),
        ("a/job", "succeeded", False),
        ("b/job", "refused", False),
        ("c/job", "succeeded", False),
    ]
    assert "absent" in json.loads(outcomes[2][3])
    assert "2 of 4 jobs have no policy" in process.stderr
    assert len(list(output_directory.rglob("*.json"))) == 4
    for path, outcome in zip(job_paths[::2], outcomes[1::2], strict=True):
        policy = (output_directory / path.parent.name / "job.policy.json").read_text()
        assert policy == cluster.compute_policy(path)
        assert hashlib.sha256(policy.encode()).hexdigest() == outcome[3]
        assert json.loads((output_directory / path.parent.name / "job.report.json").read_text())["worker_count"] == 1


def test_repeated_request_id_returns_the_same_jobs(cluster, job_paths, tmp_path):
    arguments = ["run", *job_paths[::2], "--output-directory", tmp_path, *cluster.arguments, "--request-id", "several"]
    outcomes = parse_outcomes(run_command(*arguments))
    assert outcomes[0][2] != outcomes[1][2]
    assert parse_outcomes(run_command(*arguments)) == outcomes


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (["a/job.json", "c/job.json"], "2 job files require --output-directory"),
        (["a/job.json", "--output-directory", "results", "--output", "policy.json"], "excludes --output"),
        (["a/job.json", "c/../a/job.json", "--output-directory", "results"], 'have the same name "job"'),
        (["a/job.json", "a/job.policy.json", "--output-directory", "a"], "a/job.policy.json"),
        (["a/job.json", "--output-directory", "c/job.json"], "cannot create directory"),
    ],
)
def test_refuses_conflicting_outputs_before_any_job_runs(job_paths, tmp_path, arguments, message):
    (tmp_path / "a/job.policy.json").write_text(job_paths[0].read_text())
    process = run_command("run", *arguments, exit_code=2, cwd=tmp_path)
    assert message in process.stderr
    assert process.stdout == ""
    assert not (tmp_path / "results").exists()


def test_client_returns_result_or_error_of_each_job(cluster, job_paths):
    client = Client(cluster.addresses)
    first, refusal, last, malformed = client.run_jobs([*job_paths, {}], request_id="several-python")
    assert isinstance(refusal, RefusedError)
    assert isinstance(malformed, RefusedError)
    assert [result.policy.content.decode() for result in (first, last)] == [
        cluster.compute_policy(path) for path in job_paths[::2]
    ]
    assert client.get_status(last.job_id).request_id == "several-python/2"
    with pytest.raises(RefusedError, match="expected a list of jobs"):
        client.run_jobs(job_paths[0])


def test_runs_more_jobs_than_it_keeps_submitted(job_paths, tmp_path):
    paths = [job_paths[2].with_name(f"copy{index}.json") for index in range(70)]
    for path in paths:
        path.write_bytes(job_paths[2].read_bytes())
    process = run_command("run", *paths, "--output-directory", tmp_path / "results", "--store", tmp_path / "store")
    _, states, job_ids, digests = zip(*parse_outcomes(process), strict=True)
    assert (set(states), len(set(job_ids)), len(set(digests))) == ({"succeeded"}, 70, 1)
