"""A job on an Iceberg table reads one proven snapshot, however it names the table or its files."""

import json
import os
import re
import shutil
import time
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet
import pytest
from delta_logs import TYPE_NAMES, DeltaLog, create_metadata, create_protocol
from deployment import Deployment
from exactsplit import list_iceberg_files
from iceberg_writer import IcebergWriter, create_offers, create_writer
from pyiceberg.types import DecimalType, LongType
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.jobs import create_job, write_job
from support.program import read_line, run_command
from support.table_histories import create_feature_job, export_bundle, write_table_job

ROWS = create_offers()
FEW_METADATA_FILES = {"write.metadata.delete-after-commit.enabled": "true", "write.metadata.previous-versions-max": "2"}


def find_cited_file(message):
    assert "only its catalog knows which metadata file is current" in message
    return re.search('the newest one here is "(.*)"', message)[1]


def import_rows(writer, path, rows, **options):
    pyarrow.parquet.write_table(rows, path, **options)
    writer.table.add_files([str(path)])


@pytest.mark.parametrize("event", [None, "failed_commit", "moved_metadata"])
def test_directory_without_hint_needs_a_metadata_file_or_an_id(check_rows, read_refusal, tmp_path, event):
    writer = create_writer(tmp_path, ROWS[:600], writes_hint=False)
    selector, newest_uri = writer.get_selector(), writer.table.metadata_location
    if event == "failed_commit":
        newest_uri = writer.write_metadata(writer.read_metadata() | {"current-snapshot-id": -1})
    elif event == "moved_metadata":
        writer.table.transaction().set_properties({"write.metadata.path": f"{tmp_path}/other"}).commit_transaction()
        writer.append_rows(ROWS[600:])
    for other_selector in (None, {"time": "2100-01-01"}):
        assert find_cited_file(read_refusal(writer.uri, other_selector)) == newest_uri
    check_rows(writer.uri, ROWS[:600], selector)
    check_rows(writer.table.metadata_location, writer.read_rows())


@pytest.mark.parametrize("has_old_hint", [False, True])
def test_table_that_was_created_again_does_not_give_dropped_rows(check_rows, read_refusal, tmp_path, has_old_hint):
    dropped = IcebergWriter(tmp_path, ROWS.schema, properties=FEW_METADATA_FILES, writes_hint=has_old_hint)
    for index in range(4):
        dropped.append_rows(ROWS.slice(300 * index, 300))
    writer = create_writer(tmp_path, ROWS[:900], properties=FEW_METADATA_FILES, writes_hint=False)
    assert [path.name[:5] for path in sorted(tmp_path.glob("*/metadata/*.json"))] == [f"{n:05}" for n in range(5)]
    assert Path(writer.table.metadata_location).name in read_refusal(writer.uri)
    check_rows(writer.uri, ROWS[:900], writer.get_selector())
    check_rows(writer.uri, ROWS, dropped.get_selector())


@pytest.mark.parametrize("writes_hint", [False, True])
def test_commit_after_the_listing_does_not_count(tmp_path, writes_hint):
    writer = create_writer(tmp_path, ROWS[:600], writes_hint=writes_hint)
    job_path = write_table_job(tmp_path, create_job(), writer.uri)

    def copy_to_hadoop_name(version):
        if not writes_hint:
            shutil.copy(writer.table.metadata_location, f"{writer.uri}/metadata/v{version}.metadata.json")

    copy_to_hadoop_name(10)
    token = read_line("listing", job_path)
    writer.append_rows(ROWS[600:])
    copy_to_hadoop_name(11)
    with Deployment(tmp_path) as deployment:
        worker, submission = deployment.start_worker(), {"job": json.loads(job_path.read_text())}
        for query, row_count in [(f"?listing={token}", 600), ("", 1200)]:
            job_id = worker.request_document(f"/v1/jobs{query}", submission)["id"]
            assert json.loads(worker.wait_for_result(f"/v1/jobs/{job_id}"))["row_count"] == row_count


def rename_history(writer, names):
    """Gives the metadata files the stems `names`, in their order, and returns their directory."""
    paths = sorted(Path(writer.uri).glob("metadata/*.metadata.json"))
    new_names = {path.name: f"{name}.metadata.json" for path, name in zip(paths, names, strict=True)}
    for path in paths:
        text = re.sub("|".join(new_names), lambda match: new_names[match[0]], path.read_text())
        path.unlink()
        path.with_name(new_names[path.name]).write_text(text)
    return paths[0].parent


@pytest.mark.parametrize("scheme", ["plain", "s3"])
def test_hint_selects_the_current_file_whatever_the_order_of_names(tmp_path, scheme):
    histories = {
        "left_hadoop": (["v1", "v2", "00000-a"], "00000-a.metadata.json"),
        "joined_hadoop": (["00006-a", "00007-b", "v1"], "1\n"),
        "equal_numbers": (["00000-b", "00000-c", "00000-a"], "00000-a"),
        "no_numbers": (["3f-a", "9e-a", "c1-a"], "s3://lake/metadata/c1-a.metadata.json"),
        "created_again": (["00000-a", "00001-b", "00002-c"], "00002-c"),
    }
    with run_fault_proxy(tmp_path) as proxy, Deployment(tmp_path, variables=proxy.variables) as deployment:
        worker = deployment.start_worker()
        for name, (stems, hint) in histories.items():
            writer = create_writer(tmp_path, ROWS[:600], uri=str(tmp_path / name), writes_hint=False)
            writer.append_rows(ROWS[600:])
            directory = rename_history(writer, stems)
            if name == "created_again":
                dropped_path = shutil.copy(directory / "00000-a.metadata.json", directory / "00009-z.metadata.json")
                os.utime(dropped_path, (0, 0))
            (directory / "version-hint.text").write_text(hint)
            time.sleep(0.02)  # Workers compare only files that are a clock tick older than the listing.
            uri = writer.uri if scheme == "plain" else f"s3://{BUCKET}/{name}"
            if scheme == "s3":
                pyarrow.fs.copy_files(writer.uri, f"{BUCKET}/{name}", destination_filesystem=proxy.file_system)
            assert json.loads(worker.run_job(create_job(input={"paths": [uri]})))["row_count"] == 1200, name


def test_listing_without_hint_does_not_select_an_ancestor(tmp_path):
    writer = create_writer(tmp_path, ROWS[:600], writes_hint=False)
    writer.append_rows(ROWS[600:])
    directory = rename_history(writer, ["00000-b", "00000-c", "00000-a"])
    job_path = write_table_job(tmp_path, create_job(), writer.uri)
    token = read_line("listing", job_path)
    (directory / "version-hint.text").write_text("00000-a")
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job_id = worker.request_document(f"/v1/jobs?listing={token}", {"job": json.loads(job_path.read_text())})["id"]
        assert "current metadata file could be" in worker.wait_for_outcome(f"/v1/jobs/{job_id}")["error"]


@pytest.mark.parametrize("moved_key", ["write.metadata.path", "write.data.path"])
def test_data_files_are_refused_without_their_metadata(check_rows, read_refusal, tmp_path, moved_key):
    writer = create_writer(tmp_path, ROWS[:600], properties={moved_key: f"{tmp_path}/other"})
    writer.table.overwrite(ROWS[600:])
    path = Path(writer.list_data_files()[0].file_path)
    for uri in (path, path.parent, path.with_name("*.parquet")):
        assert "has the name of an Iceberg table's data file" in read_refusal(uri)
    check_rows(*list_iceberg_files(writer.table), ROWS[600:])


@pytest.mark.parametrize("seed", range(4))
def test_time_never_selects_a_snapshot_that_was_not_current(cluster, tmp_path, seed):
    random = np.random.default_rng(seed)
    writer = create_writer(tmp_path, ROWS[:100], format_version=1 + seed % 2)
    states = []
    # The first four steps give A, B, C, B for an even seed, and A, B, C, A otherwise.
    for index, target in enumerate([None, None, None, 1 - seed % 2, *random.choice([None, None, 0, 2], 4)]):
        ids = [snapshot.snapshot_id for snapshot in writer.table.snapshots()]
        if target is not None:
            writer.table.manage_snapshots().set_current_snapshot(ids[target]).commit()
        elif index > 0:
            writer.append_rows(ROWS.slice(100 * index, 100 + index))
        time.sleep(0.005)
        states.append((datetime.now(UTC), writer.table.current_snapshot().snapshot_id, len(writer.read_rows())))
        time.sleep(0.005)
    writer.append_rows(ROWS[:1])
    expired_id = writer.table.snapshots()[2].snapshot_id
    writer.table.maintenance.expire_snapshots().by_id(expired_id).commit()
    for moment, snapshot_id, row_count in states:
        job_path = write_table_job(tmp_path, create_job(), writer.uri, {"time": moment.isoformat()})
        if snapshot_id == expired_id:
            assert "has expired" in cluster.read_refusal(job_path)
        else:
            assert json.loads(cluster.compute_policy(job_path))["row_count"] == row_count


@pytest.mark.parametrize("is_uniform", [False, True])
def test_directory_with_two_formats_is_read_only_if_they_agree(check_rows, read_refusal, tmp_path, is_uniform):
    log = DeltaLog(tmp_path / "offers")
    metadata = create_metadata({name: (TYPE_NAMES | {"id": "long"})[name] for name in ROWS.column_names})
    if is_uniform:
        metadata["metaData"]["configuration"]["delta.universalFormat.enabledFormats"] = "iceberg"
    log.commit_actions(create_protocol(), metadata, log.write_file("0.parquet", ROWS[:600]))
    writer = IcebergWriter(tmp_path, ROWS.schema, uri=str(log.directory), writes_hint=False)
    writer.table.add_files([str(log.directory / "0.parquet")])
    check_rows(writer.uri, ROWS[:600])
    if is_uniform:
        log.commit_actions(log.write_file("1.parquet", ROWS[600:]))
        check_rows(writer.uri, ROWS)
        return
    writer.append_rows(ROWS[600:])
    for path in (writer.uri, log.directory / "0.parquet"):
        assert "both a Delta Lake and an Iceberg table" in read_refusal(path)
    check_rows(writer.uri, ROWS[:600], {"version": 0})
    check_rows(writer.uri, ROWS, writer.get_selector())
    check_rows(writer.table.metadata_location, ROWS)


@pytest.mark.parametrize("change", ["rename_and_add", "drop_and_add", "swap"])
def test_snapshot_of_imported_files_keeps_its_columns_after_a_schema_change(check_rows, tmp_path, change):
    rows = create_offers(z=ROWS["x"][::-1])
    writer = IcebergWriter(tmp_path, rows.schema)
    import_rows(writer, tmp_path / "imported.parquet", rows)
    if change == "drop_and_add":
        writer.table.update_schema().delete_column("x").commit()
    else:
        writer.rename_column("x", "old")
    if change == "swap":
        writer.rename_column("z", "x")
    else:
        writer.add_column(rows.schema.field("x"))
    check_rows(writer.uri, rows, writer.get_selector())


def test_bundle_verifies_with_the_name_mapping_that_it_recorded(cluster, tmp_path):
    writer = IcebergWriter(tmp_path, ROWS.schema)
    import_rows(writer, tmp_path / "imported.parquet", ROWS)
    job_path = write_table_job(tmp_path, create_feature_job(ROWS.schema), writer.uri)
    export_bundle(cluster, job_path, tmp_path / "bundle")
    writer.table.transaction().remove_properties("schema.name-mapping.default").commit_transaction()
    copy = shutil.copytree(writer.uri, tmp_path / "copy")
    for options in ([], ["--input", copy, "--snapshot", f"id={writer.get_selector()['id']}"]):
        assert "verified" in run_command("verify", tmp_path / "bundle", *options, *cluster.arguments).stdout


def test_bundle_of_reader_version_5_verifies_in_a_directory_without_hint(cluster, tmp_path):
    writer = create_writer(tmp_path, ROWS, writes_hint=False)
    job_path = write_table_job(tmp_path, create_job(input={"reader_version": 5}), writer.uri, writer.get_selector())
    export_bundle(cluster, job_path, tmp_path / "bundle")
    copy = shutil.copytree(writer.uri, tmp_path / "copy")
    writer.append_rows(ROWS)
    for options in ([], ["--input", copy]):
        assert "verified" in run_command("verify", tmp_path / "bundle", *options, *cluster.arguments).stdout


@pytest.mark.parametrize("has_field_ids", [False, True])
@pytest.mark.parametrize("has_statistics", [False, True])
def test_imported_file_keeps_the_values_that_it_stores(check_rows, tmp_path, has_field_ids, has_statistics):
    rows = create_offers(segment=["eu", None] * 300 + ["eu", "us"] * 300)
    writer = IcebergWriter(tmp_path, rows.schema, ["segment"])
    stored_rows = rows.cast(writer.table.schema().as_arrow()) if has_field_ids else rows
    import_rows(writer, tmp_path / "imported.parquet", stored_rows[:600], write_statistics=has_statistics)
    writer.append_rows(rows[600:])
    check_rows(writer.uri, rows)
    job = create_job(input={"filter": [{"column": "segment", "op": "==", "value": "eu"}]})
    check_rows(writer.uri, rows, job=job)


def test_files_of_expired_snapshots_are_not_read_together(cluster, tmp_path):
    writer = create_writer(tmp_path, ROWS)
    writer.delete_by_rewriting(range(100))
    paths = list(map(str, Path(writer.uri).glob("data/*.parquet")))
    writer.compact_files()
    writer.table.maintenance.expire_snapshots().older_than(datetime.now(UTC)).commit()
    assert "no retained snapshot" in cluster.read_refusal(write_job(tmp_path, create_job(input={"paths": paths})))


@pytest.mark.parametrize("has_expired_snapshots", [False, True])
def test_file_of_another_worker_is_refused_if_an_expired_snapshot_may_have_had_it(tmp_path, has_expired_snapshots):
    writer = create_writer(tmp_path, ROWS)
    writer.compact_files()
    if has_expired_snapshots:
        writer.table.maintenance.expire_snapshots().older_than(datetime.now(UTC)).commit()
    shutil.copytree(writer.uri, tmp_path / "worker0/table")
    (tmp_path / "worker1/table").mkdir(parents=True)
    pyarrow.parquet.write_table(ROWS[:100], tmp_path / "worker1/table/other.parquet")
    paths = [f"local://table/data/{Path(file.file_path).name}" for file in writer.list_data_files()]
    job = create_job(input={"paths": [*paths, "local://table/other.parquet"], "expected_row_count": len(ROWS) + 100})
    with Deployment(tmp_path) as deployment:
        workers = [deployment.start_worker("--data-directory", tmp_path / f"worker{index}") for index in range(2)]
        response = workers[0].send_request("POST", "/v1/inventories", {"job": job})
    if has_expired_snapshots:
        assert "earlier ones have expired" in response.document["error"]
    else:
        assert response.status in (200, 201), response.body


def test_list_of_files_does_not_lose_a_default(read_refusal, tmp_path):
    writer = create_writer(tmp_path, ROWS)
    writer.table.update_schema().add_column("term", LongType(), default_value=36).commit()
    assert 'has a default for the column "term"' in read_refusal(writer.list_data_files()[0].file_path)
    assert list_iceberg_files(writer.table) == [writer.table.metadata_location]


@pytest.mark.parametrize("text", ["0E-8", "5.0E-7", "-1.00E-6"])
def test_reads_decimal_default_with_an_exponent(check_rows, tmp_path, text):
    writer = create_writer(tmp_path, ROWS[:600])
    value = Decimal(text).quantize(Decimal("1E-8"))
    writer.table.update_schema().add_column("fee", DecimalType(18, 8), default_value=value).commit()
    rows = create_offers(fee=pa.array([value] * 900 + [Decimal(1)] * 300, pa.decimal128(18, 8)))
    writer.append_rows(rows[600:])
    check_rows(
        writer.uri, rows, job=create_job(input={"filter": [{"column": "fee", "op": "==", "value": float(text)}]})
    )
