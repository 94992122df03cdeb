"""The Python client in python/."""

import os
import re
import shutil
import signal
import subprocess
import sys
import tomllib

import numpy as np
import pytest
from deployment import Deployment
from exactsplit import Client, ExactsplitError, RefusedError, UnavailableError, load_policy, run_local_job
from support.jobs import create_job, create_table, generate_job, write_job
from support.program import PROGRAM, REPOSITORY, Cluster, read_line, run_command


@pytest.fixture
def job_path(tmp_path):
    return write_job(tmp_path, create_job(), [create_table()])


def test_client_returns_bytes_of_command_line_and_repeats_request_id(cluster, job_path, tmp_path):
    client = Client(cluster.addresses)
    result = client.run_job(job_path, request_id="python", worker_count=2)
    assert result.policy.content.decode() == cluster.compute_policy(job_path)
    assert result.report["worker_count"] == 2
    with pytest.warns(UserWarning, match="earlier job"):
        assert client.submit_job(job_path, request_id="python", worker_count=2) == result.job_id
    assert client.get_status(result.job_id).result_digest == result.policy.digest
    assert client.list_jobs().set_index("id").loc[result.job_id, "state"] == "succeeded"
    result.policy.write_file(tmp_path / "policy.json")
    assert load_policy(tmp_path / "policy.json") == result.policy


def test_client_warns_if_cluster_has_fewer_workers_than_requested(cluster, job_path):
    with pytest.warns(UserWarning, match="worker_count=9 exceeds the cluster's 5 live workers") as caught_warnings:
        assert Client(cluster.addresses).run_job(job_path, worker_count=9).report["worker_count"] == 5
    assert {warning.filename for warning in caught_warnings} == {__file__}


def test_tables_agree_with_rows():
    data = create_table().to_pandas()
    policy = run_local_job(create_job(tree={"max_depth": 1}), data, program=PROGRAM).policy
    root, cutoff = policy.nodes.iloc[0], policy.cutoffs.iloc[0]
    rates = data.groupby([np.where(data[root.feature] <= root.threshold, 2, 3), "offer"])["accepted"].mean()
    assert policy.nodes["is_leaf"].tolist() == [False, True, True]
    assert policy.leaves.set_index(["leaf", "treatment"])["uplift"].to_dict() == {
        (leaf, treatment): rate - rates[leaf, "control"] for (leaf, treatment), rate in rates.items()
    }
    assert cutoff.row_count == (data[cutoff.score] > cutoff.threshold).sum()


def test_data_frame_may_mix_numbers_with_missing_texts():
    data, job = create_table().to_pandas(), create_job(format=2, missing_values={"x": ["unknown", np.int64(-999)]})
    policies = [
        run_local_job(job, data.assign(x=[*cells, *data.x[4:]]), program=PROGRAM).policy.content
        for cells in (["?", "unknown", -999, None], [np.nan] * 4)
    ]
    assert policies[0] == policies[1]


def test_local_run_of_data_frame_equals_run_of_files(cluster, job_path, tmp_path):
    data = create_table().to_pandas().astype({"channel": "category", "accepted": "Int8"}).sample(frac=1, random_state=1)
    data["unused"] = object()
    job = create_job(features=data.columns[:2], max_bins=np.int64(4096))
    result = run_local_job(job, data, worker_count=2, store=tmp_path / "store", program=PROGRAM)
    assert result.policy.content.decode() == cluster.compute_policy(job_path)
    assert run_command("result", result.job_id, "--store", tmp_path / "store").stdout.encode() == result.policy.content
    assert "input" not in job


def test_refusals_name_their_cause(cluster, tmp_path):
    client = Client(cluster.addresses)
    job = create_job(treatment={"column": "offer", "values": ["control", "a"]})
    with pytest.raises(RefusedError, match='"b"'):
        client.run_job(write_job(tmp_path, job, [create_table()]))
    with pytest.raises(RefusedError, match='"b"'):
        run_local_job(tmp_path / "job.json", program=PROGRAM)
    with pytest.raises(RefusedError, match="cannot find job_id"):
        client.get_status("0" * 24)
    (tmp_path / "job.json").write_text('{"max_bins": 2, "max_bins": 3}')
    with pytest.raises(RefusedError, match="duplicate key"):
        client.submit_job(tmp_path / "job.json")


def test_waiting_for_cancelled_job_raises_error(cluster, tmp_path):
    client = Client(cluster.addresses)
    job_id = client.submit_job(generate_job(tmp_path, 10**11, 5, "--job-only"), worker_count=1)
    assert client.cancel_job(job_id).state == "cancelled"
    with pytest.raises(ExactsplitError, match="cancelled"):
        client.wait_for_job(job_id)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_client_fails_over_from_its_only_configured_worker(job_path, tmp_path, signal_number):
    with Cluster(tmp_path / "cluster", 3) as cluster:
        expected = cluster.compute_policy(job_path)
        worker = cluster.list_workers()[0]
        client = Client(worker["address"])
        job_id = client.submit_job(job_path, worker_count=3)
        os.kill(worker["pid"], signal_number)
        assert client.wait_for_job(job_id).policy.content.decode() == expected
        if signal_number == signal.SIGSTOP:
            os.kill(worker["pid"], signal.SIGCONT)
    with pytest.raises(UnavailableError, match=worker["address"]):
        Client(worker["address"], timeout=0.1).list_jobs()


def test_client_uses_mutual_tls_unless_host_is_loopback_literal(job_path, tmp_path):
    with Deployment(tmp_path / "own") as deployment:
        address = deployment.start_worker("--advertise", "127.1").address
        result = Client(address, credentials=deployment.credentials_path).run_job(job_path)
        assert result.policy.document["row_count"] == 1200
        with pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
            Client(address, credentials=Deployment(tmp_path / "other").credentials_path, timeout=0.1).list_jobs()


def test_package_definitions_have_equal_metadata_and_version_of_program_and_chart():
    root, nested = (tomllib.loads((REPOSITORY / name / "pyproject.toml").read_text()) for name in (".", "python"))
    assert root["project"] == nested["project"]
    assert read_line("--version") == "exactsplit " + root["project"]["version"]
    assert f"\nversion: {root['project']['version']}\n" in (REPOSITORY / "charts/exactsplit/Chart.yaml").read_text()


@pytest.mark.parametrize("requirement", ["{}", "{}/python", "git+file://{}", "git+file://{}#subdirectory=python"])
def test_pip_installs_typed_package(tmp_path, requirement):
    checkout, target = tmp_path / "checkout", tmp_path / "target"
    shutil.copytree(REPOSITORY / "python", checkout / "python")
    shutil.copy(REPOSITORY / "pyproject.toml", checkout)
    git = ["git", "-c", "user.name=test", "-c", "user.email=test@example.com", "-c", "commit.gpgsign=false"]
    for arguments in (["init"], ["add", "."], ["commit", "--message=Add the package"]):
        subprocess.run([*git, *arguments], cwd=checkout, check=True)
    pip = [sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--no-deps"]
    subprocess.run([*pip, "--target", target, requirement.format(checkout)], check=True)
    assert (target / "exactsplit/py.typed").exists()
    subprocess.run([sys.executable, "-c", "from exactsplit import Client"], cwd=target, check=True)


def test_examples_of_documentation_run(cluster, tmp_path, monkeypatch):
    generate_job(tmp_path / "loans", 20000, 6)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("EXACTSPLIT_PROGRAM", str(PROGRAM))
    examples = re.findall(r"```python\n(.*?)```", (REPOSITORY / "docs/python.md").read_text(), re.DOTALL)
    exec("".join(examples).replace("worker-a:7400,worker-b:7400", cluster.addresses), {})
    assert load_policy("policy.json").leaves["row_count"].sum() == 20000
