"""`export --bundle` and `verify`."""

import hashlib
import shutil

import numpy as np
import pytest
from random_jobs import LAYOUTS
from support.jobs import create_job, create_table, replace_values, write_job
from support.program import read_line, run_command

TABLE = create_table()
JOB = create_job(input={"expected_row_count": 1200, "filter": [{"column": "x", "op": "<", "value": 100}]})


def compute_digest(content):
    return hashlib.sha256(content).hexdigest().encode()


def export_local_run(directory, job, **tables):
    """Runs `job` with temporary workers, and leaves policy.json and the returned bundle in `directory`."""
    run_command("run", write_job(directory, job, **tables), "--output", directory / "policy.json")
    run_command("export", directory / "policy.json", "--bundle", "--output", directory / "policy.bundle")
    return directory / "policy.bundle"


@pytest.fixture(scope="module")
def bundle_path(tmp_path_factory):
    return export_local_run(tmp_path_factory.mktemp("original"), JOB, tables=[TABLE])


@pytest.mark.smoke
def test_bundle_of_local_run_verifies_in_empty_store(bundle_path, tmp_path):
    output = run_command("verify", bundle_path, "--store", tmp_path, "--workers", 2).stdout
    assert output.startswith("verified")
    assert compute_digest(bundle_path.read_bytes()).decode() in output


@pytest.mark.parametrize("write_files", LAYOUTS)
def test_bundle_verifies_from_other_layout(bundle_path, cluster, tmp_path, write_files):
    write_files(np.random.default_rng(3), tmp_path, JOB, TABLE)
    inputs = [f"--input=data/{path.name}" for path in (tmp_path / "data").iterdir()]
    assert "verified" in run_command("verify", *inputs, bundle_path, *cluster.arguments, cwd=tmp_path).stdout


@pytest.mark.parametrize(
    ("table", "expected_text"),
    [
        (TABLE[1:], "the input's row_count is 1199, but the bundle has 1200"),
        (replace_values(TABLE, "x", {0: "500"}), "the row_count after the filter is 1199"),
        (replace_values(TABLE, "x", {0: "-50"}), 'bin edge 0 of column "x" is -50'),
        (replace_values(TABLE, "accepted", dict.fromkeys(range(9), "1")), "the data fingerprint is"),
        (replace_values(TABLE, "offer", {0: "c"}), "the original job succeeded, but the rerun was refused"),
    ],
)
def test_verify_names_first_difference_of_changed_data(bundle_path, cluster, tmp_path, table, expected_text):
    write_job(tmp_path, JOB, [table])
    process = run_command("verify", bundle_path, "--input", tmp_path / "data", *cluster.arguments, exit_code=4)
    assert f"error: the data differs: {expected_text}" in process.stderr
    assert process.stdout == ""


def test_verify_detects_edited_policy_despite_recomputed_digests(bundle_path, cluster, tmp_path):
    policy = bundle_path.with_name("policy.json").read_bytes()
    edited_policy = policy.replace(b'},"treatment":"a"}', b'},"treatment":"b"}', 1)
    content = bundle_path.read_bytes().partition(b"\n")[2]
    content = content.replace(policy, edited_policy).replace(compute_digest(policy), compute_digest(edited_policy))
    (tmp_path / "edited").write_bytes(b"exactsplit-bundle 1 " + compute_digest(content) + b"\n" + content)
    message = run_command("verify", tmp_path / "edited", *cluster.arguments, exit_code=4).stderr
    assert 'error: the policy differs: $.nodes[0].treatment is "a", but the bundle has "b"' in message


def test_verify_refuses_truncated_bundle_and_absent_input(bundle_path, cluster, tmp_path):
    (tmp_path / "truncated").write_bytes(bundle_path.read_bytes()[:-1])
    assert "checksum" in run_command("verify", tmp_path / "truncated", exit_code=2).stderr
    process = run_command("verify", bundle_path, "--input", tmp_path / "absent", *cluster.arguments, exit_code=2)
    assert str(tmp_path / "absent") in process.stderr


def test_bundle_by_job_id_carries_cited_manifest_to_empty_store(cluster, tmp_path):
    other_job_path = write_job(tmp_path / "other", JOB, [create_table(seed=5)])
    digest = read_line("manifest", "freeze", other_job_path, *cluster.arguments)
    job = create_job(manifest=digest, features=["x"], categorical=None)
    job_id = read_line("submit", write_job(tmp_path, job, [TABLE]), *cluster.arguments)
    run_command("export", job_id, "--bundle", "--output", tmp_path / "bundle", *cluster.arguments)
    assert "verified" in run_command("verify", tmp_path / "bundle", "--store", tmp_path / "store").stdout
    assert "CASE WHEN" in run_command("export", job_id, "--sql", *cluster.arguments).stdout


def test_bundle_verifies_from_worker_local_files(bundle_path, tmp_path):
    shutil.copytree(bundle_path.with_name("data"), tmp_path / "copy")
    assert "verified" in run_command("verify", bundle_path, "--input=local://copy", "--data-directory", tmp_path).stdout


def test_csv_option_replaces_options_of_original_files(tmp_path):
    job = create_job(input={"csv": {"delimiter": ";"}}, max_bins=9)
    path = export_local_run(tmp_path / "original", job, tables=[TABLE])
    write_job(tmp_path, job, csv_tables=[TABLE])
    assert "verified" in run_command("verify", path, "--input", tmp_path / "data", "--csv", "{}").stdout


def test_export_names_remedy_when_store_lacks_job(bundle_path, tmp_path):
    process = run_command("export", bundle_path.with_name("policy.json"), "--bundle", "--store", tmp_path, exit_code=2)
    assert "--store or --cluster" in process.stderr
