"""The Client's methods for a cluster's operator."""

import json
import re
from datetime import timedelta

import pytest
from deployment import Deployment
from exactsplit import Client, RefusedError
from support.program import run_command
from users import read_audit_log

METHODS_BY_COMMAND = {
    "apply": "apply_policy",
    "audit-log": "read_audit_log",
    "cancel": "cancel_job",
    "cluster status": "list_workers",
    "diff": "compare_policies",
    "evaluate": "evaluate_policy",
    "export": "export_bundle",
    "gc": "collect_garbage",
    "init": "draft_job",
    "inventory": "create_inventory",
    "list": "list_jobs",
    "manifest export": "export_manifest",
    "manifest freeze": "freeze_manifest",
    "manifest import": "import_manifest",
    "manifest list": "list_manifests",
    "manifest show": "export_manifest",
    "prepare": "prepare_data",
    "prepared drop": "drop_prepared_data",
    "prepared list": "list_prepared_data",
    "replicate": "replicate_files",
    "report": "write_report",
    "result": "write_result",
    "run": "run_job",
    "status": "get_status",
    "submit": "submit_job",
    "token create": "create_token",
    "token list": "list_tokens",
    "token revoke": "revoke_tokens",
    "verify": "verify_bundle",
}


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def worker(deployment):
    return deployment.start_worker()


@pytest.fixture
def client(deployment, worker):
    return Client(worker.address, credentials=deployment.credentials_path)


def list_cluster_commands(*words):
    options, _, subcommands = run_command(*words, "--help").stdout.partition("SUBCOMMANDS:")
    if re.search(r"^ +--cluster TEXT", options, re.MULTILINE):
        yield " ".join(words)
    for name in re.findall(r"^  (\S+)", subcommands.partition("Example:")[0], re.MULTILINE):
        yield from list_cluster_commands(*words, name)


def test_client_has_method_for_each_command_with_cluster_option():
    assert set(list_cluster_commands()) == set(METHODS_BY_COMMAND)
    assert set(METHODS_BY_COMMAND.values()) <= set(dir(Client))


def test_created_token_runs_job_until_it_is_revoked(deployment, worker, client, tmp_path):
    job, paths = deployment.generate_job(), [tmp_path / "first.token", tmp_path / "second.token"]
    assert client.list_tokens()["id"].empty
    first_token, second_token = (
        client.create_token(
            "alice", role="analyst", input_prefixes=tmp_path, output_prefixes=["/a", "/b"], output=path, expires_in=time
        )
        for path, time in zip(paths, [timedelta(hours=2), "1d"], strict=True)
    )
    assert (first_token["input_prefixes"], first_token["output_prefixes"]) == ([f"{tmp_path}/"], ["/a/", "/b/"])
    assert round((second_token["expiry_time_ms"] - first_token["expiry_time_ms"]) / 3_600_000) == 22
    user = Client(worker.address, credentials=paths[0])
    assert user.get_status(user.run_job(job).job_id).submitter == "alice"
    with pytest.raises(RefusedError, match="role of the token of alice"):
        user.collect_garbage("30d")

    with pytest.raises(RefusedError, match="--id"):
        client.revoke_tokens("alice", token_id="")
    assert client.revoke_tokens("alice", token_id=first_token["id"])["id"].tolist() == [first_token["id"]]
    states = client.list_tokens().set_index("id")["state"].to_dict()
    assert states == {first_token["id"]: "revoked", second_token["id"]: "valid"}
    client.revoke_tokens("alice")
    assert set(client.list_tokens()["state"]) == {"revoked"}
    assert client.read_audit_log() == client.read_audit_log(since=3600) == read_audit_log(deployment, worker)


def test_token_name_is_never_an_option(client, tmp_path):
    with pytest.raises(RefusedError, match="--help"):
        client.revoke_tokens("--help")


def test_garbage_collection_removes_only_included_results(deployment, client):
    job_id = client.run_job(deployment.generate_job(), request_id="line\u2028separator").job_id
    assert client.read_audit_log()[0]["request_id"] == "line\u2028separator"
    assert client.collect_garbage(timedelta(days=1), include="succeeded-jobs")["count"].sum() == 0
    assert client.collect_garbage("1ms", include="succeeded-jobs", dry_run=True).loc["succeeded-jobs", "count"] == 1
    client.collect_garbage("1ms")
    assert client.list_jobs()["id"].tolist() == [job_id]
    assert client.collect_garbage(0.001, include=["succeeded-jobs"]).loc["succeeded-jobs", "size_bytes"] > 0
    assert client.list_jobs().empty
    with pytest.raises(RefusedError, match="--older-than"):
        client.collect_garbage(timedelta(days=-1))


def test_result_files_and_workers_equal_those_of_api(deployment, worker, client, tmp_path):
    result = client.run_job(deployment.generate_job())
    client.write_result(result.job_id, tmp_path / "policy", report=tmp_path / "report", trace=tmp_path / "trace")
    assert (tmp_path / "policy").read_bytes() == result.policy.content
    assert json.loads((tmp_path / "report").read_text()) == result.report
    assert json.loads((tmp_path / "trace").read_text())["traceEvents"]
    assert client.list_workers()["address"].tolist() == [worker.address]
