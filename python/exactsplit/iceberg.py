"""Lists the files of a snapshot of an Iceberg table that PyIceberg has loaded."""

from typing import TYPE_CHECKING

from .errors import RefusedError, UnavailableError
from .jobs import convert_hadoop_uri

if TYPE_CHECKING:
    from pyiceberg.schema import Schema
    from pyiceberg.table import FileScanTask, Table


def list_iceberg_files(table: "Table", *, snapshot_id: int | None = None) -> list[str]:
    """Returns the files of one snapshot of `table`, by default the current one, for a job's `input.paths`.

    Raises RefusedError if the files differ from the table: with row-level deletes, a file format other than Parquet, or
    a column name that has identified another column.
    """
    if not hasattr(table, "scan"):
        raise RefusedError(f"invalid table of type {type(table).__name__}: expected a pyiceberg.table.Table")
    operation = f"cannot list the files of the Iceberg table {table.location()!r}"
    try:
        scan = table.scan(snapshot_id=snapshot_id)
        _check_column_names(table, scan.projection())
        return sorted(map(_get_parquet_path, scan.plan_files()))
    except ValueError as error:  # PyIceberg also raises it for equality deletes and for an unknown snapshot_id.
        raise RefusedError(f"{operation}: {error}") from error
    except OSError as error:
        raise UnavailableError(f"{operation}: {error}") from error


def _check_column_names(table: "Table", snapshot_schema: "Schema") -> None:
    """Iceberg identifies a column by its field id, and a job by its name."""
    field_ids = {field.name: field.field_id for field in snapshot_schema.fields}
    for schema in table.schemas().values():
        for field in schema.fields:
            if field_ids.get(field.name, field.field_id) != field.field_id:
                raise ValueError(f"the name {field.name!r} has identified another column; export it to plain Parquet")


def _get_parquet_path(task: "FileScanTask") -> str:
    uri = task.file.file_path
    if task.delete_files:
        raise ValueError(f"row-level deletes apply to {uri!r}; rewrite its data files, or export it to plain Parquet")
    if task.file.file_format != "PARQUET":
        raise ValueError(f"{uri!r} is not a Parquet file")
    return convert_hadoop_uri(uri)
