"""Commands and the API check a policy against everything that the store knows about it."""

import json
import shutil
from pathlib import Path

import numpy as np
import pyarrow.parquet
import pytest
from deployment import Deployment, replace_input
from support.jobs import create_job, create_table, write_job
from support.program import run_command

STORES_DIRECTORY = Path(__file__).parent.parent / "golden/stores"


class Workspace:
    """A worker with its own store, and a policy that it trained on two files."""

    def __init__(self, deployment, directory):
        self.directory = directory
        self.deployment = deployment
        self.worker = deployment.start_worker()
        self.table = create_table(4000)
        job = create_job(tree={"max_depth": 2, "min_leaf_rows": 40, "runner_up_count": 1})
        self.job_path = write_job(directory, job, [self.table[:2000], self.table[2000:]])
        self.policy_path = directory / "policy.json"
        self.policy_path.write_text(self.run_command("run", self.job_path).stdout)

    def run_command(self, *arguments, exit_code=0):
        options = ["--cluster", self.worker.address, "--credentials", self.deployment.credentials_path]
        return run_command(*arguments, *options, exit_code=exit_code)

    def read_policy(self):
        return json.loads(self.policy_path.read_text())

    def write_policy(self, policy):
        path = self.directory / "edited.json"
        path.write_text(json.dumps(policy))
        return path

    def list_edges(self, name):
        manifest = self.worker.request_document(f"/v1/manifests/{self.read_policy()['manifest']}/export")
        return next(column["edges"] for column in manifest["columns"] if column["name"] == name)

    def rerun_on_copy(self):
        job_path = write_job(self.directory / "copy", json.loads(self.job_path.read_text()), [self.table])
        assert self.run_command("run", job_path).stdout == self.policy_path.read_text()
        shutil.rmtree(job_path.parent)


@pytest.fixture
def workspace(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield Workspace(deployment, tmp_path)


def list_edited_policies(workspace):
    edge = workspace.list_edges("x")[3]
    for part, members in [
        ("split", {"threshold": edge}),
        (
            "split",
            {"missing": "left" if workspace.read_policy()["nodes"][0]["split"]["missing"] == "right" else "right"},
        ),
        ("split", {"feature": "channel", "category": "web", "threshold": None}),
        ("cutoff", {"threshold": edge}),
        ("cutoff", {"threshold": "unbounded"}),
    ]:
        policy = workspace.read_policy()
        rule = policy["nodes"][0]["split"] if part == "split" else policy["cutoffs"][0]
        rule.update(members)
        if rule["threshold"] is None:
            del rule["threshold"]
        yield policy


def test_refuses_rule_that_differs_from_stored_result(workspace):
    data_path = workspace.directory / "data"
    job = create_job(input={"paths": [str(data_path)]})
    for policy in list_edited_policies(workspace):
        path = workspace.write_policy(policy)
        for arguments in (
            ["apply", path, data_path, "--key", "x", "--output", workspace.directory / "decisions"],
            ["evaluate", path, data_path],
            ["report", path, data_path],
            ["diff", path, workspace.policy_path, data_path],
            ["export", path, "--sql", "--table=input"],
            ["export", path, "--bundle", "--output", workspace.directory / "bundle"],
            ["init", "--from", path],
        ):
            assert "edited after training" in workspace.run_command(*arguments, exit_code=2).stderr
        submission = {"kind": "evaluate", "job": job, "parameters": {"policy": policy}}
        response = workspace.worker.send_request("POST", "/v1/jobs", submission)
        assert (response.status, b"edited after training" in response.body) == (400, True)
    workspace.run_command("evaluate", workspace.write_policy(workspace.read_policy()), data_path)


def test_accepts_policy_of_other_store_with_same_manifest_and_root(workspace):
    shuffled_feature = np.random.default_rng(1).permutation(workspace.table["x"].to_numpy())
    table = workspace.table.set_column(0, "x", [shuffled_feature])
    job_path = write_job(workspace.directory / "other", json.loads(workspace.job_path.read_text()), [table])
    policy = json.loads(run_command("run", job_path, "--store", workspace.directory / "other-store").stdout)
    assert policy["manifest"] == workspace.read_policy()["manifest"]
    for _ in range(2):  # The second lookup finds the marker of the first.
        workspace.run_command("export", workspace.write_policy(policy), "--sql", "--table=input")
        workspace.run_command("evaluate", workspace.write_policy(policy), job_path.parent / "data")


def test_accepts_two_results_with_equal_counts(workspace):
    random = np.random.default_rng(2)
    table = create_table(4000)
    signs = (table["x"].to_numpy() > 0).astype(int)
    noise = random.integers(0, 2, len(table))
    job = create_job(features=["first", "second"], categorical=None, cutoffs=None, tree={"max_depth": 1})
    policies = []
    for index, (first, second) in enumerate([(signs, noise), (noise, signs)]):
        rows = table.append_column("first", [first]).append_column("second", [second])
        job_path = write_job(workspace.directory / str(index), job, [rows])
        policies.append(json.loads(workspace.run_command("run", job_path).stdout))
    assert [policy["nodes"][0]["split"]["feature"] for policy in policies] == ["first", "second"]
    for policy in policies:
        workspace.run_command("export", workspace.write_policy(policy), "--sql", "--table=input")


@pytest.mark.parametrize("release", ["0.2.0", "0.4.1", "0.4.1-shared-manifest"])
def test_refuses_edited_result_of_earlier_release(tmp_path, release):
    store = shutil.copytree(STORES_DIRECTORY / release, tmp_path / "store", copy_function=shutil.copyfile)
    (outcome_path,) = store.glob("outcomes/*")
    policy = json.loads(outcome_path.read_bytes().split(b"\n", 2)[2])
    original_text = json.dumps(policy)
    split = policy["nodes"][0]["split"]
    split["missing"] = "left" if split["missing"] == "right" else "right"
    shutil.rmtree(store / "active", ignore_errors=True)
    for text, exit_code in [(json.dumps(policy), 2), (original_text, 0)]:
        (tmp_path / "policy.json").write_text(text)
        run_command("export", tmp_path / "policy.json", "--sql", "--table=input", "--store", store, exit_code=exit_code)


@pytest.mark.parametrize("has_search_marker", [False, True])
def test_accepts_result_of_earlier_release_beside_entry_with_equal_counts(tmp_path, has_search_marker):
    """The marker precedes the result if the earlier release ran the job after a rollback."""
    store = shutil.copytree(STORES_DIRECTORY / "0.4.1", tmp_path / "store", copy_function=shutil.copyfile)
    shutil.rmtree(store / "active")
    (outcome_path,) = store.glob("outcomes/*")
    (tmp_path / "policy.json").write_bytes(outcome_path.read_bytes().split(b"\n", 2)[2])
    arguments = ["export", tmp_path / "policy.json", "--sql", "--table=input", "--store", store]
    expected_sql = run_command(*arguments).stdout
    (entry_path,) = store.glob("outcomes/objects/policies/*/*")
    entry_path.rename(entry_path.with_name(f"{'0' * 64},{'0' * 24}"))
    if has_search_marker:
        manifest_digest = json.loads((tmp_path / "policy.json").read_text())["manifest"]
        shutil.copy(next(entry_path.parent.glob("0*")), entry_path.with_name(f"searched-{manifest_digest}"))
    assert run_command(*arguments).stdout == expected_sql


def test_query_with_another_manifest_does_not_hide_result_of_earlier_release(tmp_path):
    with Deployment(tmp_path) as deployment:
        shutil.copytree(STORES_DIRECTORY / "0.4.1", deployment.store, copy_function=shutil.copyfile, dirs_exist_ok=True)
        shutil.rmtree(deployment.store / "active")
        (outcome_path,) = deployment.store.glob("outcomes/*")
        policy = json.loads(outcome_path.read_bytes().split(b"\n", 2)[2])
        policy["nodes"][0]["split"]["missing"] = {"left": "right", "right": "left"}[
            policy["nodes"][0]["split"]["missing"]
        ]
        (tmp_path / "policy.json").write_text(json.dumps(policy))
        worker = deployment.start_worker()
        arguments = ["export", tmp_path / "policy.json", "--sql", "--table=input", "--cluster", worker.address]
        run_command(*arguments, env=deployment.environment, exit_code=2)
        (index_directory,) = deployment.store.glob("outcomes/objects/policies/*")
        shutil.rmtree(index_directory)  # As before the first use of the policy.
        counts_digest = index_directory.name.removeprefix("sha256=")
        worker.request_document(f"/v1/policies?digest={'0' * 64}&counts_digest={counts_digest}&manifest={'0' * 64}")
        run_command(*arguments, env=deployment.environment, exit_code=2)


def test_export_reports_absent_or_wrong_credentials(workspace):
    other_path = workspace.directory / "other-credentials"
    run_command("list", "--store", workspace.directory / "other-store", "--credentials", other_path)
    for path in (workspace.directory / "absent", other_path):
        options = ["--cluster", workspace.worker.address, "--credentials", path]
        assert (
            run_command("export", workspace.policy_path, "--sql", "--table=input", *options, exit_code=2).stdout == ""
        )


def test_corrupt_manifest_is_not_taken_for_absent(workspace):
    policy = workspace.read_policy()
    policy["nodes"][0]["split"]["threshold"] = "0.123"
    workspace.worker.stop_process()
    for path in workspace.directory.glob("store/**/manifests/*"):
        path.chmod(0o600)
        path.write_bytes(path.read_bytes()[:-1] + b"?")
    workspace.worker = workspace.deployment.start_worker()
    for arguments in (["export", "--sql", "--table=input"], ["evaluate", workspace.directory / "data"]):
        process = workspace.run_command(arguments[0], workspace.write_policy(policy), *arguments[1:], exit_code=1)
        assert "manifests/" in process.stderr
        workspace.run_command(arguments[0], workspace.policy_path, *arguments[1:])


def test_rerun_on_copy_does_not_hide_training_files(workspace):
    workspace.rerun_on_copy()
    data_path = workspace.directory / "data/part1.parquet"
    evaluation = json.loads(workspace.run_command("evaluate", workspace.policy_path, data_path, "--json").stdout)
    assert evaluation["training_overlap"] == "shared_files"
    paths = [workspace.policy_path, workspace.policy_path, data_path]
    workspace.run_command("diff", *paths, "--require-improvement", exit_code=2)


def test_draft_and_bundle_ignore_jobs_of_verify_and_of_deleted_copies(workspace):
    bundle_path = workspace.directory / "policy.bundle"
    export_arguments = ["export", workspace.policy_path, "--bundle", "--output", bundle_path]
    workspace.run_command(*export_arguments)
    bundle = bundle_path.read_bytes()
    draft = workspace.run_command("init", "--from", workspace.policy_path).stdout
    archive_path = workspace.directory / "archive.parquet"
    pyarrow.parquet.write_table(workspace.table, archive_path)
    workspace.run_command("verify", bundle_path, "--input", archive_path)
    workspace.rerun_on_copy()
    workspace.run_command(*export_arguments)
    assert bundle_path.read_bytes() == bundle
    assert workspace.run_command("init", "--from", workspace.policy_path).stdout == draft


def test_bundle_ignores_job_of_verify_if_training_job_names_inventory_and_reader_version(workspace, tmp_path):
    worker, deployment = workspace.worker, workspace.deployment
    job = replace_input(deployment.generate_job(), reader_version=4, expected_row_count=6000)
    job["input"]["inventory"] = worker.request_document("/v1/inventories", {"job": job})["digest"]
    policy_path, bundle_path = tmp_path / "pinned.json", tmp_path / "pinned.bundle"
    policy_path.write_bytes(worker.run_job(job))
    export_arguments = ["export", policy_path, "--bundle", "--output", bundle_path, "--cluster", worker.address]
    deployment.read_output(*export_arguments)
    bundle = bundle_path.read_bytes()
    (data_path,) = map(Path, job["input"]["paths"])
    archive_path = shutil.copytree(data_path, tmp_path / "archive")
    deployment.read_output("verify", bundle_path, "--input", archive_path, "--cluster", worker.address)
    deployment.read_output(*export_arguments)
    assert bundle_path.read_bytes() == bundle
    job["input"] = {"paths": [str(archive_path)], "reader_version": 4, "expected_row_count": 6000}
    job["input"]["inventory"] = worker.request_document("/v1/inventories", {"job": job})["digest"]
    assert worker.run_job(job) == policy_path.read_bytes()
    deployment.read_output(*export_arguments)
    assert bundle_path.read_bytes() != bundle  # That of the newer job.
    shutil.rmtree(data_path)
    deployment.read_output(*export_arguments)
    deployment.read_output("verify", bundle_path, "--cluster", worker.address)


@pytest.mark.parametrize("has_new_replica", [False, True])
def test_local_training_files_are_recognized_on_another_holder(workspace, has_new_replica):
    def pin_files(path, row_count, data_directory):
        workspace.worker.stop_process()
        workspace.worker = workspace.deployment.start_worker("--data-directory", data_directory)
        job = create_job(input={"paths": [path], "expected_row_count": row_count})
        job["input"]["inventory"] = workspace.worker.request_document("/v1/inventories", {"job": job})["digest"]
        return job

    job = pin_files("local://data", 4000, workspace.directory)
    workspace.policy_path.write_bytes(workspace.worker.run_job(job))
    if has_new_replica:
        shutil.copytree(workspace.directory / "data", workspace.directory / "replica/data")
        workspace.deployment.start_worker("--data-directory", workspace.directory / "replica")
    (workspace.directory / "disk").symlink_to(workspace.directory)
    job_path = write_job(
        workspace.directory, pin_files("local://data/part1.parquet", 2000, workspace.directory / "disk")
    )
    evaluation = json.loads(
        workspace.run_command("evaluate", workspace.policy_path, "--job", job_path, "--json").stdout
    )
    assert evaluation["training_overlap"] == "shared_files"
