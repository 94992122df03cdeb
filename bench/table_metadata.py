"""Writes the metadata of a Delta Lake or Iceberg table whose Parquet files exist, partitioned by their directories."""

import json
from pathlib import Path

import pyarrow as pa

PARTITION_COLUMN = "day"
FILES_PER_COMMIT = 10_000
TYPE_NAMES = {pa.float64(): "double", pa.int64(): "long", pa.string(): "string"}


def list_commits(directory: Path) -> list[list[Path]]:
    paths = sorted(directory.glob("*/*.parquet"))
    return [paths[begin : begin + FILES_PER_COMMIT] for begin in range(0, len(paths), FILES_PER_COMMIT)]


def write_delta_log(directory: Path, schema: pa.Schema, row_count: int) -> None:
    """The log ends with a checkpoint."""
    from deltalake import DeltaTable  # noqa: PLC0415

    fields = [
        {"name": field.name, "type": TYPE_NAMES[field.type], "nullable": True, "metadata": {}}
        for field in schema.append(pa.field(PARTITION_COLUMN, pa.int64()))
    ]
    metadata = {
        "id": "benchmark",
        "format": {"provider": "parquet", "options": {}},
        "schemaString": json.dumps({"type": "struct", "fields": fields}),
        "partitionColumns": [PARTITION_COLUMN],
        "configuration": {},
    }
    actions: list[object] = [{"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}, {"metaData": metadata}]
    (directory / "_delta_log").mkdir()
    for version, paths in enumerate(list_commits(directory)):
        for path in paths:
            file = {
                "path": str(path.relative_to(directory)),
                "partitionValues": {PARTITION_COLUMN: str(int(path.parent.name))},
                "size": path.stat().st_size,
                "modificationTime": 0,
                "dataChange": True,
                "stats": json.dumps({"numRecords": row_count}, separators=(",", ":")),
            }
            actions.append({"add": file})
        (directory / f"_delta_log/{version:020}.json").write_text("\n".join(map(json.dumps, actions)))
        actions.clear()
    DeltaTable(directory).create_checkpoint()


def write_iceberg_metadata(directory: Path, schema: pa.Schema, row_count: int) -> None:
    """Needs the environment .env-iceberg."""
    from pyiceberg.catalog.sql import SqlCatalog  # noqa: PLC0415
    from pyiceberg.manifest import DataFile, DataFileContent, FileFormat  # noqa: PLC0415
    from pyiceberg.typedef import Record  # noqa: PLC0415

    catalog = SqlCatalog("benchmark", uri=f"sqlite:///{directory.parent}/catalog.db", warehouse=str(directory))
    catalog.create_namespace("lending")
    table = catalog.create_table(
        "lending.offers", schema.append(pa.field(PARTITION_COLUMN, pa.int64())), str(directory)
    )
    with table.update_spec() as update:
        update.add_identity(PARTITION_COLUMN)
    with table.transaction() as transaction:
        transaction.set_properties({"schema.name-mapping.default": table.schema().name_mapping.model_dump_json()})
    for paths in list_commits(directory):
        with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
            for path in paths:
                file = DataFile.from_args(
                    content=DataFileContent.DATA,
                    file_path=str(path),
                    file_format=FileFormat.PARQUET,
                    partition=Record(int(path.parent.name)),
                    record_count=row_count,
                    file_size_in_bytes=path.stat().st_size,
                )
                file.spec_id = table.spec().spec_id
                append.append_data_file(file)
    (directory / "metadata/version-hint.text").write_text(Path(table.metadata_location).name)


METADATA_WRITERS = {"delta": write_delta_log, "iceberg": write_iceberg_metadata}
