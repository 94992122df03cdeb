"""The Client's methods that run a command of the program, and local calls on Arrow tables."""

import json
import shutil

import deltalake
import pyarrow as pa
import pyarrow.parquet
import pytest
from exactsplit import Client, MismatchError, RefusedError, apply_policy, evaluate_policy, run_local_job
from support.jobs import create_job, create_table, write_job
from support.program import read_json, read_line, run_command


@pytest.fixture
def client(cluster):
    return Client(cluster.addresses, timeout=None)


@pytest.fixture
def result(client, tmp_path):
    result = client.run_job(write_job(tmp_path, create_job(), [create_table()]))
    result.policy.write_file(tmp_path / "policy.json")
    return result


@pytest.fixture
def holdout_path(tmp_path):
    write_job(tmp_path / "holdout", {}, [create_table(seed=1, id=range(1200))])
    return tmp_path / "holdout/data"


def test_analyses_equal_those_of_command_line(cluster, client, result, holdout_path, tmp_path):
    policy_path, arguments = tmp_path / "policy.json", [holdout_path, *cluster.arguments]
    evaluation = client.evaluate_policy(result.policy, holdout_path, options=["--filter", "x > -1"])
    assert evaluation.document == read_json("evaluate", policy_path, *arguments, "--filter", "x > -1")
    comparison = client.compare_policies(policy_path, result.policy, [holdout_path], value=True)
    assert comparison.document == read_json("diff", policy_path, policy_path, *arguments, "--value")
    client.write_report(result.policy, holdout_path, tmp_path / "report.html")
    assert (tmp_path / "report.html").read_text() == run_command("report", policy_path, *arguments).stdout
    with pytest.warns(UserWarning, match="match the training counts") as caught_warnings:
        client.evaluate_policy(result.policy, tmp_path / "data")
    assert {warning.filename for warning in caught_warnings} == {__file__}


def test_apply_reads_loaded_version_of_delta_table(client, result, tmp_path):
    rows = create_table(seed=1, id=range(1200))
    deltalake.write_deltalake(tmp_path / "table", rows)
    table = deltalake.DeltaTable(tmp_path / "table")
    deltalake.write_deltalake(tmp_path / "table", create_table(seed=2, id=range(1200, 2400)), mode="append")
    assert client.apply_policy(result.policy, table, keys="id", output=tmp_path / "decisions")["row_count"] == 1200
    decisions = pyarrow.parquet.read_table(tmp_path / "decisions").sort_by("id")
    assert decisions["leaf"].to_pylist() == apply_policy(result.policy, rows)["leaf"].tolist()


def test_bundle_verifies_only_on_its_rows(client, result, holdout_path, tmp_path):
    client.export_bundle(result.job_id, tmp_path / "policy.bundle")
    client.verify_bundle(tmp_path / "policy.bundle")
    with pytest.raises(MismatchError):
        client.verify_bundle(tmp_path / "policy.bundle", holdout_path)
    assert client.export_sql(result.job_id, table="rows") == client.export_sql(result.policy, table="rows")


def test_drafted_job_freezes_and_its_manifest_imports(cluster, client, holdout_path, tmp_path):
    job = client.draft_job(holdout_path, options=["--label=accepted", "--treatment=offer", "--control=control"])
    digest = client.freeze_manifest(job)
    (tmp_path / "job.json").write_text(json.dumps(job))
    assert digest == read_line("manifest", "freeze", tmp_path / "job.json", *cluster.arguments)
    assert digest in client.list_manifests()
    assert {len(listed_digest) for listed_digest in client.list_manifests()} == {len(digest)}
    assert client.import_manifest(client.export_manifest(digest)) == digest


def test_commands_use_credentials_of_client(cluster, result, home_directory, tmp_path, monkeypatch):
    shutil.copy(home_directory / "credentials", tmp_path)
    monkeypatch.setenv("EXACTSPLIT_CREDENTIALS", str(tmp_path / "absent"))
    assert Client(cluster.addresses.split(","), credentials=tmp_path / "credentials", timeout=60.5).list_manifests()


def test_client_refuses_rows_in_memory_and_policy_as_output(client, result, holdout_path, tmp_path):
    with pytest.raises(RefusedError, match="cannot read a Table in this process's memory"):
        client.evaluate_policy(result.policy, create_table())
    with pytest.raises(RefusedError, match="policy.json"):
        client.write_report(tmp_path / "policy.json", holdout_path, tmp_path / "policy.json")
    assert (tmp_path / "policy.json").read_bytes() == result.policy.content


@pytest.mark.parametrize("text_type", [pa.string_view(), pa.dictionary(pa.int8(), pa.string())], ids=str)
def test_local_calls_on_arrow_equal_those_on_files(result, holdout_path, text_type):
    def convert_table(table):
        columns = {"channel": table["channel"].cast(text_type), "accepted": table["accepted"].cast(pa.bool_())}
        return pa.table({name: table[name] for name in table.column_names} | columns)

    assert run_local_job(create_job(), convert_table(create_table()).to_reader()).policy == result.policy
    holdout = convert_table(pyarrow.parquet.read_table(holdout_path))
    values = evaluate_policy(result.policy, holdout).values
    assert values.equals(evaluate_policy(result.policy, holdout_path).values)
    options = ["--filter", "id >= 200"]
    decisions = apply_policy(result.policy, holdout, options=options)
    assert decisions.equals(apply_policy(result.policy, holdout.to_pandas(), options=options))
    assert decisions.index.tolist() == list(range(200, 1200))
