"""Each snapshot of the public tables, which Spark and other engines wrote, gives its rows or a named refusal."""

import json
import tarfile

import pyarrow as pa
import pyarrow.parquet
import pytest
from pyiceberg.table import StaticTable
from support.jobs import create_job, create_table, write_job
from support.program import REPOSITORY, run_command

ARCHIVE_DIRECTORY = REPOSITORY.parent / "shared/tables/iceberg"


@pytest.fixture(scope="module")
def policy_path(cluster, tmp_path_factory):
    """A policy without splits, with which `apply` copies the key columns of any table."""
    directory = tmp_path_factory.mktemp("policy")
    job = create_job(cutoffs=None, tree={"max_depth": 1, "min_leaf_rows": 1000})
    (directory / "policy.json").write_text(cluster.compute_policy(write_job(directory, job, [create_table()])))
    return directory / "policy.json"


def read_expected_rows(metadata_path, snapshot_id):
    """Returns the rows, or a part of the refusal."""
    if "moved_deletion_vector_path" in metadata_path.parts:  # PyIceberg reads no moved table.
        return pa.table({"col": range(100) if snapshot_id == 4002122163070166396 else range(1, 100)})
    if snapshot_id == 6597550917742534971:  # PyIceberg would take the name mapping of a later schema.
        metadata_path = metadata_path.with_name("v3.metadata.json")
    try:
        rows = StaticTable.from_metadata(str(metadata_path)).scan(snapshot_id=snapshot_id).to_arrow()
    except FileNotFoundError:
        return "has expired"
    except ValueError as error:
        assert "equality deletes" in str(error)
        return "equality deletes are not supported"
    return rows.select([field.name for field in rows.schema if can_be_key(field.type)])


def can_be_key(value_type):
    """The tables' binary values are not UTF-8, which text must be."""
    return not (pa.types.is_nested(value_type) or pa.types.is_decimal(value_type) or "binary" in str(value_type))


def list_sorted_values(rows):
    return sorted(list(map(str, row.values())) for row in rows.to_pylist())


@pytest.mark.parametrize("archive_path", sorted(ARCHIVE_DIRECTORY.glob("*.tar.gz")), ids=lambda path: path.name)
def test_each_snapshot_gives_its_rows_or_named_refusal(cluster, policy_path, tmp_path, monkeypatch, archive_path):
    with tarfile.open(archive_path) as archive:
        archive.extractall(tmp_path, filter="data")
    monkeypatch.chdir(tmp_path)  # The tables record relative paths.
    directories = list(tmp_path.rglob("metadata"))
    assert directories
    for directory in directories:
        metadata_path = max(directory.glob("*.metadata.json"))
        for snapshot_id in [
            None,
            *(entry["snapshot-id"] for entry in json.loads(metadata_path.read_text())["snapshots"]),
        ]:
            expected = read_expected_rows(metadata_path, snapshot_id)
            is_provable = snapshot_id or metadata_path.name.startswith("v") or any(directory.glob("version-hint.text"))
            path = directory.parent if is_provable else metadata_path
            job_input = {"paths": [str(path)]} | ({"snapshot": {"id": snapshot_id}} if snapshot_id else {})
            job_path, output_directory = tmp_path / "job.json", tmp_path / f"{directory.parent.name}-{snapshot_id}"
            job_path.write_text(json.dumps({"input": job_input}))
            arguments = ["apply", policy_path, "--job", job_path, "--output", output_directory, *cluster.arguments]
            if isinstance(expected, str):
                assert expected in run_command(*arguments, "--key=id", exit_code=2).stderr
                continue
            run_command(*arguments, "--allow-drift", *(f"--key={name}" for name in expected.column_names))
            rows = pyarrow.parquet.read_table(output_directory, columns=expected.column_names)
            assert list_sorted_values(rows) == list_sorted_values(expected), (directory, snapshot_id)
