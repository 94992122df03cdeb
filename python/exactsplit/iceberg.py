"""Lists the files of a snapshot of an Iceberg table that PyIceberg has loaded."""

from collections import defaultdict
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING

import pyarrow as pa
import pyarrow.parquet

from .errors import RefusedError, UnavailableError
from .jobs import convert_hadoop_uri
from .partitions import check_directory_value, check_partition_column, parse_directories

if TYPE_CHECKING:
    from pyiceberg.manifest import DataFile
    from pyiceberg.table import FileScanTask, Table

FIELD_ID_KEY = b"PARQUET:field_id"
MAX_REQUEST_COUNT = 32


def list_iceberg_files(
    table: "Table",
    *,
    snapshot_id: int | None = None,
    columns: Collection[str] | None = None,
    noncategorical_partitions: Collection[str] = (),
) -> list[str]:
    """Returns the files of one snapshot of `table`, by default the current one, for a job's `input.paths`.

    Raises RefusedError if the files differ from the table: with row-level deletes, a file format other than Parquet, a
    column name that has identified another column, or a directory that supplies another value. Reads each footer.

    Files keep a dropped column, and the old name of a renamed one, which a job could read. Such files are refused
    unless `columns` lists the columns that the job uses, all of which the table must have.
    `noncategorical_partitions` is that of list_delta_files.
    """
    if not hasattr(table, "scan"):
        raise RefusedError(f"invalid table of type {type(table).__name__}: expected a pyiceberg.table.Table")
    operation = f"cannot list the files of the Iceberg table {table.location()!r}"
    try:
        scan = table.scan(snapshot_id=snapshot_id)
        tasks = list(scan.plan_files())
        paths = sorted(map(_get_parquet_path, tasks))
        values_by_name = _check_files(table, scan.projection().as_arrow(), [task.file for task in tasks], columns)
        for name, values_by_text in values_by_name.items():
            check_partition_column(name, values_by_text, may_be_categorical=name not in noncategorical_partitions)
        return paths
    except ValueError as error:  # PyIceberg also raises it for equality deletes and for an unknown snapshot_id.
        raise RefusedError(f"{operation}: {error}") from error
    except OSError as error:
        raise UnavailableError(f"{operation}: {error}") from error


def _check_files(
    table: "Table", schema: pa.Schema, files: list["DataFile"], columns: Collection[str] | None
) -> dict[str, dict[str, pa.Scalar]]:
    """Returns the values that directories supply, by column name and directory text.

    Iceberg identifies a column by its field id, and a job by its name.
    """
    fields = {_escape_column_name(field.name): field for field in schema} | {field.name: field for field in schema}
    job_names = set(() if columns is None else columns)
    if absent_names := sorted(job_names - fields.keys()):
        raise ValueError(f"it has no column {absent_names[0]!r}")
    checked_names = set(fields) if columns is None else job_names | {field.name for field in schema}
    mapped_ids = {name: field.field_id for field in table.name_mapping() or [] for name in field.names}

    def check_file(file: "DataFile") -> list[tuple[str, str, pa.Scalar]]:
        """Returns the name, text and value of each directory that supplies a column of `file`."""
        with table.io.new_input(file.file_path).open() as stream:
            stored_schema = pyarrow.parquet.read_schema(stream)
        stored_ids = {field.name: _get_field_id(field) for field in stored_schema}
        if not any(stored_ids.values()):  # Such a file was written before it was added to the table.
            stored_ids = {name: mapped_ids.get(name) for name in stored_ids}
        for name, field_id in stored_ids.items():
            if name in checked_names and field_id != _get_field_id(fields[name]):
                raise ValueError(
                    f"in {file.file_path!r}, the name {name!r} identifies another column: field_id={field_id}, "
                    f"expected {_get_field_id(fields[name])}; rewrite its data files, or export it to plain Parquet"
                )
        if columns is None and (absent_names := sorted(stored_ids.keys() - fields.keys())):
            raise ValueError(
                f"{file.file_path!r} has the column {absent_names[0]!r}, which the table has dropped or renamed; list "
                "the job's columns in the argument `columns`, or rewrite the data files"
            )
        values = []
        for name, text in parse_directories(file.file_path):
            if name in (fields if columns is None else job_names) and name not in stored_ids:
                value = _get_partition_value(table, file, fields[name])
                check_directory_value(file.file_path, name, text, value)
                values.append((name, text, value))
        for name in sorted(job_names - stored_ids.keys() - {name for name, _, _ in values}):
            if (escaped_name := _escape_column_name(name)) in stored_ids:
                raise ValueError(
                    f"{file.file_path!r} stores the column {name!r} as {escaped_name!r}; use that name in the job and "
                    "in the argument `columns`"
                )
        return values

    values_by_name: dict[str, dict[str, pa.Scalar]] = defaultdict(dict)
    with ThreadPoolExecutor(MAX_REQUEST_COUNT) as executor:
        for values in executor.map(check_file, files):
            for name, text, value in values:
                values_by_name[name][text] = value
    return values_by_name


def _escape_column_name(name: str) -> str:
    """Returns the Avro-compatible name under which Iceberg's writers store the column `name`."""
    escaped_name = "".join(
        character if character.isalnum() or character == "_" else f"_x{ord(character):X}" for character in name
    )
    return f"_{escaped_name}" if name[:1].isdigit() else escaped_name


def _get_field_id(field: pa.Field) -> int | None:
    text = (field.metadata or {}).get(FIELD_ID_KEY)
    return None if text is None else int(text)


def _get_partition_value(table: "Table", file: "DataFile", field: pa.Field) -> pa.Scalar:
    for index, partition in enumerate(table.specs()[file.spec_id].fields):
        if partition.source_id == _get_field_id(field) and str(partition.transform) == "identity":
            return pa.scalar(file.partition[index], field.type)
    raise ValueError(
        f"a directory of {file.file_path!r} would supply the column {field.name!r}, which is no partition column of "
        "that file; rewrite its data files, or export it to plain Parquet"
    )


def _get_parquet_path(task: "FileScanTask") -> str:
    uri = task.file.file_path
    if task.delete_files:
        raise ValueError(f"row-level deletes apply to {uri!r}; rewrite its data files, or export it to plain Parquet")
    if task.file.file_format != "PARQUET":
        raise ValueError(f"{uri!r} is not a Parquet file")
    return convert_hadoop_uri(uri)
