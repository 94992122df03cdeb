"""The rules of Iceberg's specification, and the choice of a metadata file."""

import gzip
import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pytest
from iceberg_writer import IcebergWriter, create_offers, create_writer
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.types import DateType, DecimalType, DoubleType, FloatType, LongType, StringType
from support.jobs import create_job
from support.program import run_command
from support.table_histories import compute_flat_policy, create_feature_job, write_table_job

ROWS = create_offers()


def test_reads_moved_table_with_deletes_and_gzip_metadata(check_rows, tmp_path):
    writer = create_writer(tmp_path, ROWS, partition_names=["channel"], uri=f"file://{tmp_path}/old")
    writer.delete_by_position(range(100))
    directory = (tmp_path / "old").rename(tmp_path / "new")
    path = max(directory.glob("metadata/*.json"))
    for suffix in (".gz.metadata.json", ".metadata.json.gz"):
        compressed_path = Path(str(path).replace(".metadata.json", suffix))
        compressed_path.write_bytes(gzip.compress(path.read_bytes()))
        hidden_path = path.rename(tmp_path / "hidden")
        check_rows(directory, ROWS[100:])
        check_rows(compressed_path, ROWS[100:])
        compressed_path.unlink()
        hidden_path.rename(path)


def test_reads_copy_instead_of_original(check_rows, tmp_path):
    writer = create_writer(tmp_path, ROWS)
    shutil.copytree(writer.uri, tmp_path / "copy")
    Path(writer.list_data_files()[0].file_path).write_bytes(b"overwritten")
    check_rows(tmp_path / "copy", ROWS)


@pytest.mark.parametrize("hint", [None, "1", "2\n", "v2", "v2.metadata.json"])
def test_hadoop_table_has_latest_commit_whatever_its_hint(check_rows, tmp_path, hint):
    directory = Path(create_writer(tmp_path, ROWS, writes_hint=False).uri)
    for version, path in enumerate(sorted(directory.glob("metadata/*.json")), 1):
        path.rename(path.with_name(f"v{version}.metadata.json"))
    if hint:
        (directory / "metadata/version-hint.text").write_text(hint)
    check_rows(directory, ROWS)


def test_refuses_directory_whose_current_metadata_is_ambiguous(check_rows, read_refusal, tmp_path):
    writer = create_writer(tmp_path, ROWS[:600])
    first_path = Path(writer.table.metadata_location)
    failed_commit = first_path.with_name(f"{first_path.name[:5]}-failed.metadata.json")
    shutil.copy(first_path, failed_commit)
    hint_path = first_path.with_name("version-hint.text")
    hint_path.write_text(first_path.name[:5])
    message = read_refusal(writer.uri)
    assert failed_commit.name in message and "put the file that the table's catalog names in input.paths" in message
    writer.append_rows(ROWS[600:])
    check_rows(writer.uri, ROWS)
    for hint, message in [(first_path.name, "current metadata file could be"), ("7", "names no metadata file")]:
        hint_path.write_text(hint)
        assert message in read_refusal(writer.uri)
    hint_path.write_text(Path(writer.table.metadata_location).name)
    new_writer = create_writer(tmp_path, ROWS[:900], writes_hint=False)
    assert "current metadata file could be" in read_refusal(writer.uri)
    check_rows(new_writer.table.metadata_location, ROWS[:900])


def test_waits_for_incomplete_metadata_file_and_never_skips_it(check_rows, read_refusal, tmp_path):
    writer = create_writer(tmp_path, ROWS[:600])
    writer.append_rows(ROWS[600:])
    path = Path(writer.table.metadata_location)
    content = path.read_bytes()
    path.write_bytes(content[:100])
    assert f'{path.name}": the metadata is invalid' in read_refusal(writer.uri)
    with ThreadPoolExecutor(1) as executor:
        check = executor.submit(check_rows, writer.uri, ROWS)
        time.sleep(0.3)
        path.write_bytes(content)
        check.result()


def test_selects_by_time_and_names_expired_snapshot(check_rows, read_refusal, tmp_path):
    writer = create_writer(tmp_path, ROWS[:600])
    writer.append_rows(ROWS[600:900])
    writer.append_rows(ROWS[900:])
    first, second, _ = writer.table.snapshots()
    selector = {"time": datetime.fromtimestamp((second.timestamp_ms + 1.5) / 1000, UTC).isoformat()}
    check_rows(writer.uri, ROWS[:900], selector)
    writer.table.maintenance.expire_snapshots().by_id(second.snapshot_id).commit()
    assert f"{second.snapshot_id} has expired" in read_refusal(writer.uri, {"id": second.snapshot_id})
    assert "has expired" in read_refusal(writer.uri, selector)
    assert 'expected "id" or "time"' in read_refusal(writer.uri, {"version": 1})
    Path(first.manifest_list).unlink()
    assert f"{first.snapshot_id} has expired" in read_refusal(writer.uri, {"id": first.snapshot_id})
    check_rows(writer.uri, ROWS)


def test_reads_promoted_types_and_partitions_of_earlier_specs(check_rows, tmp_path):
    old_types = {"term": pa.int32(), "rate": pa.float32(), "fee": pa.decimal128(12, 2)}
    new_types = {"term": (pa.int64(), LongType()), "rate": (pa.float64(), DoubleType())}
    new_types["fee"] = (pa.decimal128(30, 2), DecimalType(30, 2))
    values = pc.sign(ROWS["x"]).cast(pa.int32())
    rows = create_offers(**{name: values.cast(value_type) for name, value_type in old_types.items()})
    writer = create_writer(tmp_path, rows[:400])
    writer.table.update_spec().add_identity("term").add_identity("rate").add_identity("fee").commit()
    writer.append_rows(rows[400:800])
    for name, (arrow_type, iceberg_type) in new_types.items():
        writer.table.update_schema().update_column(name, iceberg_type).commit()
        rows = rows.drop_columns(name).append_column(name, values.cast(arrow_type))
    writer.delete_by_position(range(400, 500))
    writer.table.update_spec().remove_field("fee").commit()
    writer.append_rows(rows[800:])
    check_rows(writer.uri, pa.concat_tables([rows[:400], rows[500:]]))


def test_stored_values_precede_partition_values_that_writer_has_rounded(check_rows, tmp_path):
    rows = create_offers(rate=[0.1, 0.3, 0.7] * 400)
    writer = create_writer(tmp_path, rows, partition_names=["rate"])
    writer.delete_by_rewriting([0])
    check_rows(writer.uri, rows[1:])
    job = create_job(input={"filter": [{"column": "rate", "op": "==", "value": 0.3}]})
    check_rows(writer.uri, rows[1:], job=job)


def test_column_has_initial_default_only_in_files_without_it(check_rows, tmp_path):
    writer = create_writer(tmp_path, ROWS[:600])
    defaults = {
        "rate": (FloatType(), pa.float32(), 0.1),
        "fee": (DecimalType(9, 2), pa.decimal128(9, 2), Decimal("1.50")),
        "region": (StringType(), pa.string(), "eu"),
        "day": (DateType(), pa.date32(), date(2024, 1, 2)),
    }
    rows = ROWS
    for name, (iceberg_type, arrow_type, value) in defaults.items():
        writer.table.update_schema().add_column(name, iceberg_type, default_value=value).commit()
        rows = rows.append_column(name, pa.array([value] * 900 + [None] * 300, arrow_type))
    writer.append_rows(rows[600:])
    job = create_feature_job(rows.schema, ["x", "rate", "fee", "region"])
    check_rows(writer.uri, rows, job=job)
    check_rows(
        writer.uri, rows, job=job | {"input": {"filter": [{"column": "day", "op": "==", "value": "2024-01-02"}]}}
    )


def test_migrated_files_use_name_mapping_and_partition_values_of_manifest(check_rows, tmp_path):
    rows = create_offers(channel=["01"] * 400 + ["null"] * 400 + [None] * 400)
    writer = IcebergWriter(tmp_path, rows.schema, ["channel"])
    for index in range(3):
        part = rows.slice(400 * index, 400)
        path = tmp_path / f"hive/channel=other/{index}.parquet"
        writer.import_file(path, part.drop_columns("channel"), [part["channel"][0].as_py()])
    writer.rename_column("x", "income")
    check_rows(writer.uri, rows.rename_columns({"x": "income"}))


def test_column_does_not_get_values_of_dropped_column_with_its_name(check_rows, tmp_path):
    writer = create_writer(tmp_path, ROWS[:600])
    writer.table.update_schema().delete_column("x").commit()
    writer.add_column(pa.field("x", pa.float64()))
    writer.append_rows(ROWS[600:])
    check_rows(writer.uri, pa.concat_tables([ROWS[:600].drop_columns("x"), ROWS[600:]], promote_options="default"))


@pytest.mark.parametrize("method", ["write_position_deletes", "write_deletion_vectors"])
@pytest.mark.parametrize(("sequence_number", "first_row"), [(1, 0), (2, 100)])
def test_deletes_apply_from_sequence_number_of_data_file(check_rows, tmp_path, method, sequence_number, first_row):
    writer = create_writer(tmp_path, ROWS[600:])
    writer.append_rows(ROWS[:600])
    file = writer.list_data_files()[0]
    writer.commit_deletes(getattr(writer, method)({file: range(100)}), sequence_number)
    assert len(writer.table.scan().plan_files()[0].delete_files) == (first_row > 0)
    check_rows(writer.uri, ROWS[first_row:])


def test_deletion_vector_replaces_position_deletes(check_rows, read_refusal, tmp_path):
    writer = create_writer(tmp_path, ROWS, format_version=3)
    (file,) = writer.list_data_files()
    writer.commit_deletes(writer.write_position_deletes({file: range(200)}))
    writer.commit_deletes(writer.write_deletion_vectors({file: range(100)}))
    check_rows(writer.table.metadata_location, ROWS[100:])
    (path,) = Path(writer.uri).glob("data/*.puffin")
    path.write_bytes(path.read_bytes().replace(b"\x05\x00\x06", b"\x05\x00\x07"))
    assert f'{path.name}": checksum=' in read_refusal(writer.uri)
    writer.commit_deletes(writer.write_deletion_vectors({file: range(300)}))
    assert "has several deletion vectors" in read_refusal(writer.uri)


def test_refuses_equality_deletes_only_while_they_apply(check_rows, read_refusal, tmp_path):
    writer = create_writer(tmp_path, ROWS, partition_names=["channel"])
    partition = writer.list_data_files()[0].partition
    fields = writer.write_file(b"", FileFormat.PARQUET) | {"content": DataFileContent.EQUALITY_DELETES}
    delete_file = DataFile.from_args(3, partition=partition, record_count=1, equality_ids=[5], **fields)
    writer.commit_deletes([delete_file], sequence_number=1)
    check_rows(writer.uri, ROWS)
    writer.commit_deletes([delete_file])
    assert "equality deletes are not supported" in read_refusal(writer.uri)


def test_names_other_file_format_repeated_file_and_truncated_manifest(read_refusal, tmp_path):
    writer = create_writer(tmp_path, ROWS, partition_names=["channel"])
    first_selector = writer.get_selector()
    manifest_path = Path(writer.table.current_snapshot().manifests(writer.table.io)[0].manifest_path)
    for _ in range(2):
        writer.import_file(tmp_path / "0.parquet", ROWS, ["web"])
    assert '0.parquet" twice' in read_refusal(writer.uri)
    writer.import_file(tmp_path / "0.orc", ROWS, ["web"], "ORC")
    assert 'file_format="orc", expected parquet' in read_refusal(writer.uri)
    content = manifest_path.read_bytes()
    sync_marker = content[-16:]
    manifest_path.write_bytes(content[: content.rindex(sync_marker, 0, -16) + 16])
    assert "has 2 live entries, expected 3" in read_refusal(writer.uri, first_selector)


def test_refuses_metadata_that_exceeds_memory_limit(check_rows, tmp_path):
    writer = create_writer(tmp_path, ROWS, properties={"comment": "x" * (20 << 20)})
    job_path = write_table_job(tmp_path, create_job(), writer.uri)
    assert "--memory-limit" in run_command("run", job_path, "--memory-limit", "128MiB", exit_code=2).stderr
    check_rows(writer.uri, ROWS)


def test_refuses_list_of_files_whose_rows_are_or_were_deleted(cluster, tmp_path):
    writer = create_writer(tmp_path, ROWS)
    job_path = tmp_path / "files.json"
    job_path.write_text(json.dumps(create_job(input={"paths": [writer.list_data_files()[0].file_path]})))
    assert cluster.compute_policy(job_path) == compute_flat_policy(cluster, tmp_path, create_job(), ROWS)
    writer.delete_by_position(range(100))
    assert "has deleted 100 of its rows" in cluster.read_refusal(job_path)
    writer.compact_files()
    assert "may have deleted some of its rows" in cluster.read_refusal(job_path)


def test_listed_files_must_be_in_one_snapshot(cluster, tmp_path):
    writer = create_writer(tmp_path, ROWS, partition_names=["channel"])
    earlier_paths = [file.file_path for file in writer.list_data_files()]
    writer.compact_files()
    job_path = tmp_path / "files.json"
    job = create_job(features=["x"], categorical=None, cutoffs=None)
    job_path.write_text(json.dumps(job | {"input": {"paths": earlier_paths}}))
    assert cluster.compute_policy(job_path) == compute_flat_policy(cluster, tmp_path, job, ROWS)
    job_path.write_text(json.dumps(job | {"input": {"paths": [*earlier_paths, writer.list_data_files()[0].file_path]}}))
    assert "no retained snapshot has more than" in cluster.read_refusal(job_path)


def test_output_does_not_replace_a_file_of_the_table_of_a_metadata_file(cluster, tmp_path):
    directory = Path(create_writer(tmp_path, ROWS).uri)
    job_path = write_table_job(tmp_path, create_job(), max(directory.glob("metadata/*.json")))
    for path in (max(directory.rglob("*.parquet")), max(directory.rglob("*.avro"))):
        result = run_command("run", job_path, "--output", path, *cluster.arguments, exit_code=2)
        assert "inside the input" in result.stderr


def test_verifies_renamed_column_in_a_copy_and_without_its_metadata_file(cluster, tmp_path):
    writer = create_writer(tmp_path, ROWS)
    writer.table.update_schema().rename_column("x", "income").commit()
    snapshot_id = writer.table.current_snapshot().snapshot_id
    metadata_path = max(Path(writer.uri).glob("metadata/*.json"))
    job = create_job(features=["income"], categorical=None, cutoffs=None)
    job_path = write_table_job(tmp_path, job, metadata_path)
    run_command("run", job_path, "--output", "policy.json", *cluster.arguments, cwd=tmp_path)
    run_command("export", "policy.json", "--bundle", "--output", "bundle", *cluster.arguments, cwd=tmp_path)
    arguments = ["verify", tmp_path / "bundle", *cluster.arguments]
    copy = shutil.copytree(writer.uri, tmp_path / "copy")
    assert "verified" in run_command(*arguments, "--input", copy, "--snapshot", f"id={snapshot_id}").stdout
    writer.table.update_schema().rename_column("income", "salary").commit()
    metadata_path.unlink()
    assert "verified" in run_command(*arguments).stdout
    assert metadata_path.name in cluster.read_refusal(job_path)
