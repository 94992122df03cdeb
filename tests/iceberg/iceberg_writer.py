"""Writes Iceberg tables with PyIceberg, and adds the row-level deletes that it reads but does not write."""

import json
import os
import struct
import uuid
from collections import defaultdict

import pyarrow as pa
import pyarrow.parquet
from delta_logs import encode_bitmap, frame_bitmap
from pyiceberg.avro.file import AvroOutputFile
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.expressions import In
from pyiceberg.io.pyarrow import _pyarrow_to_schema_without_ids
from pyiceberg.manifest import (
    DataFile,
    DataFileContent,
    FileFormat,
    ManifestContent,
    ManifestEntry,
    ManifestWriterV2,
)
from pyiceberg.partitioning import _to_partition_representation
from pyiceberg.table.snapshots import Operation
from pyiceberg.table.update.snapshot import _FastAppendFiles
from pyiceberg.typedef import Record
from support.jobs import create_table

PUFFIN_MAGIC = b"PFA1"
POSITION_DELETE_SCHEMA = pa.schema(
    pa.field(name, value_type, nullable=False, metadata={"PARQUET:field_id": str(field_id)})
    for name, value_type, field_id in [("file_path", pa.string(), 2147483546), ("pos", pa.int64(), 2147483545)]
)


class DeleteManifestWriter(ManifestWriterV2):
    """Writes the entries of format version 3, which adds the fields of a deletion vector."""

    def content(self):
        return ManifestContent.DELETES

    @property
    def _meta(self):
        return super()._meta | {"content": "deletes"}

    def new_writer(self):
        return AvroOutputFile(self._output_file, self._with_partition(3), "manifest_entry", metadata=self._meta)


class DeleteCommit(_FastAppendFiles):
    """Adds one manifest of `delete_files`, which may replace all earlier ones."""

    delete_files, sequence_number, replaces_deletes = (), None, False

    def _manifests(self):
        metadata = self._transaction.table_metadata
        arguments = (metadata.spec(), metadata.schema(), self.new_manifest_output(), self.snapshot_id)
        with DeleteManifestWriter(*arguments, self._compression) as writer:
            for file in self.delete_files:
                writer.add(ManifestEntry.from_args(sequence_number=self.sequence_number, data_file=file))
        manifests = self._existing_manifests()
        if self.replaces_deletes:
            manifests = [manifest for manifest in manifests if manifest.content == ManifestContent.DATA]
        return [writer.to_manifest_file(), *manifests]


class HintingCatalog(SqlCatalog):
    """Names the current metadata file in version-hint.text after each commit, so that a job can name the directory."""

    def commit_table(self, table, requirements, updates):
        response = super().commit_table(table, requirements, updates)
        directory, name = response.metadata_location.removeprefix("file://").rsplit("/", 1)
        uri = f"{directory}/version-hint.text"
        is_local = directory.startswith("/")
        with table.io.new_output(f"{uri}.tmp" if is_local else uri).create(overwrite=True) as stream:
            stream.write(name.encode())
        if is_local:
            os.replace(f"{uri}.tmp", uri)
        return response


class IcebergWriter:
    """One table at `uri`, by default in `directory`. Format version 3 is written as 2 until finish_history."""

    def __init__(
        self,
        directory,
        schema,
        partition_names=(),
        format_version=2,
        properties=None,
        uri=None,
        *,
        writes_hint=True,
        **options,
    ):
        self.uri = uri or str(directory / "loan offers")
        self.format_version = format_version
        self.unsupported_operations = {"delete_by_position"} if format_version == 1 else set()
        self.vectors_by_path = defaultdict(set)
        catalog_type = HintingCatalog if writes_hint else SqlCatalog
        self.catalog = catalog_type(
            "test", uri=f"sqlite:///{directory}/{uuid.uuid4()}.db", warehouse=self.uri, **options
        )
        self.catalog.create_namespace("lending")
        properties = {"format-version": min(format_version, 2)} | (properties or {})
        self.table = self.catalog.create_table("lending.offers", schema, self.uri, properties=properties)
        with self.table.update_spec() as update:
            for name in partition_names:
                update.add_field(name, "identity", f"by_{name}")  # PyIceberg would reserve the column's own name.

    def get_selector(self):
        return {"id": str(self.table.current_snapshot().snapshot_id)}

    def read_rows(self):
        return self.table.scan().to_arrow()

    def list_data_files(self):
        return [task.file for task in self.table.scan().plan_files()]

    def append_rows(self, rows):
        self.table.append(rows)

    def replace_rows(self, ids, rows):
        self.table.overwrite(rows, In("id", ids))

    def delete_by_rewriting(self, ids):
        self.table.delete(In("id", ids))

    def rename_column(self, name, new_name):
        self.table.update_schema().rename_column(name, new_name).commit()

    def add_column(self, field):
        (converted_field,) = _pyarrow_to_schema_without_ids(pa.schema([field])).fields
        self.table.update_schema().add_column((field.name,), converted_field.field_type).commit()

    def compact_files(self):
        self.table.overwrite(self.read_rows())

    def import_file(self, path, rows, partition_values=(), file_format="PARQUET"):
        """Adds a file without field ids, as the migration of a Hive table does."""
        path.parent.mkdir(parents=True, exist_ok=True)
        pyarrow.parquet.write_table(rows, path)
        schema = self.table.schema()
        value_types = [field.field_type for field in self.table.spec().partition_type(schema).fields]
        file = DataFile.from_args(
            content=DataFileContent.DATA,
            file_path=str(path),
            file_format=FileFormat(file_format),
            partition=Record(*map(_to_partition_representation, value_types, partition_values)),
            record_count=len(rows),
            file_size_in_bytes=path.stat().st_size,
        )
        with self.table.transaction() as transaction:
            if self.table.name_mapping() is None:
                transaction.set_properties({"schema.name-mapping.default": schema.name_mapping.model_dump_json()})
            with transaction.update_snapshot().fast_append() as append:
                append.append_data_file(file)

    def delete_by_position(self, ids):
        positions_by_file = {}
        for file in self.list_data_files():
            with self.table.io.new_input(file.file_path).open() as stream:
                stored_ids = pyarrow.parquet.read_table(stream, columns=["id"])["id"].to_pylist()
            positions_by_file[file] = [position for position, row_id in enumerate(stored_ids) if row_id in ids]
        if self.format_version < 3:
            self.commit_deletes(self.write_position_deletes(positions_by_file))
            return
        for file, positions in positions_by_file.items():
            self.vectors_by_path[file.file_path].update(positions)
        vectors = {file: self.vectors_by_path[file.file_path] for file in positions_by_file}
        self.commit_deletes(self.write_deletion_vectors(vectors), replaces_deletes=True)

    def write_position_deletes(self, positions_by_file):
        """Returns one delete file for each partition."""
        rows_by_partition = defaultdict(list)
        for file, positions in positions_by_file.items():
            for position in positions:
                rows_by_partition[file.partition].append((file.file_path, position))
        delete_files = []
        for partition, rows in rows_by_partition.items():
            content = pa.BufferOutputStream()
            columns = list(zip(*sorted(rows), strict=True))
            pyarrow.parquet.write_table(pa.table(columns, POSITION_DELETE_SCHEMA), content)
            fields = self.write_file(content.getvalue().to_pybytes(), FileFormat.PARQUET)
            delete_files.append(DataFile.from_args(3, partition=partition, record_count=len(rows), **fields))
        return delete_files

    def write_deletion_vectors(self, positions_by_file):
        """Returns the entries of one Puffin file."""
        positions_by_file = {file: positions for file, positions in positions_by_file.items() if positions}
        content, blobs = PUFFIN_MAGIC, []
        for file, positions in positions_by_file.items():
            frame = frame_bitmap(encode_bitmap(positions))
            blob = {"type": "deletion-vector-v1", "fields": [], "snapshot-id": -1, "sequence-number": -1}
            properties = {"referenced-data-file": file.file_path, "cardinality": str(len(positions))}
            blobs.append(blob | {"offset": len(content), "length": len(frame), "properties": properties})
            content += frame
        footer = json.dumps({"blobs": blobs}).encode()
        content += PUFFIN_MAGIC + footer + struct.pack("<II", len(footer), 0) + PUFFIN_MAGIC
        fields = self.write_file(content, FileFormat.PUFFIN)
        return [
            DataFile.from_args(
                3,
                partition=file.partition,
                record_count=len(positions),
                referenced_data_file=file.file_path,
                content_offset=blob["offset"],
                content_size_in_bytes=blob["length"],
                **fields,
            )
            for (file, positions), blob in zip(positions_by_file.items(), blobs, strict=True)
        ]

    def write_file(self, content, file_format):
        """Returns the fields that describe a new delete file."""
        path = f"{self.uri}/data/{uuid.uuid4()}-deletes.{file_format.lower()}"
        with self.table.io.new_output(path).create() as stream:
            stream.write(content)
        fields = {"file_path": path, "file_format": file_format, "file_size_in_bytes": len(content)}
        return fields | {"content": DataFileContent.POSITION_DELETES}

    def commit_deletes(self, delete_files, sequence_number=None, replaces_deletes=False):
        with self.table.transaction() as transaction:
            summary = {"added-delete-files": str(len(delete_files))}
            commit = DeleteCommit(Operation.DELETE, transaction, self.table.io, snapshot_properties=summary)
            commit.delete_files, commit.sequence_number = delete_files, sequence_number
            commit.replaces_deletes = replaces_deletes
            commit.commit()

    def read_metadata(self):
        with self.table.io.new_input(self.table.metadata_location).open() as stream:
            return json.loads(stream.read())

    def write_metadata(self, metadata):
        """Returns the URI of a new metadata file, which the catalog does not know."""
        uri = f"{self.uri}/metadata/99999-{uuid.uuid4()}.metadata.json"
        with self.table.io.new_output(uri).create() as stream:
            stream.write(json.dumps(metadata).encode())
        return uri

    def finish_history(self):
        """Returns a metadata file with all snapshots."""
        if self.format_version < 3:
            return self.table.metadata_location
        return self.write_metadata(self.read_metadata() | {"format-version": 3, "next-row-id": 0})


def create_offers(**columns):
    return create_table(id=range(1200), **columns)


def create_writer(directory, rows, **options):
    writer = IcebergWriter(directory, rows.schema, **options)
    writer.append_rows(rows)
    return writer
