"""Lists the files of a snapshot of an Iceberg table that PyIceberg has loaded."""

import posixpath
import re
from collections import defaultdict
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING

import pyarrow as pa
import pyarrow.parquet

from .errors import RefusedError, UnavailableError
from .jobs import convert_hadoop_uri
from .partitions import TABLE_REMEDY, check_directory_value, check_partition_column, parse_directories

if TYPE_CHECKING:
    from pyiceberg.manifest import DataFile
    from pyiceberg.table import FileScanTask, Table

FIELD_ID_KEY = b"PARQUET:field_id"
MAX_REQUEST_COUNT = 32
# Workers refuse such a name unless they find its table above it.
DATA_FILE_PATTERN = re.compile(r"\d{5}-\d.*-\w{8}(-\w{4}){3}-\w{12}.*\.parquet")


def list_iceberg_files(
    table: "Table",
    *,
    snapshot_id: int | None = None,
    columns: Collection[str] | None = None,
    noncategorical_partitions: Collection[str] = (),
) -> list[str]:
    """Returns the files of one snapshot of `table`, by default the current one, for a job's `input.paths`.

    Raises RefusedError for row-level deletes, a file format other than Parquet, a directory that supplies another value
    than the table has, and a name in `columns` that it lacks. Reads each footer.

    Files cannot be read by themselves if they store a column that the table has dropped or names otherwise, if they
    lack one that has a default, or if the table's writer has put them where no worker finds their table. The result is
    then the metadata file, which selects the current snapshot, and another `snapshot_id` is refused.
    `noncategorical_partitions` is that of list_delta_files.
    """
    if not hasattr(table, "scan"):
        raise RefusedError(f"invalid table of type {type(table).__name__}: expected a pyiceberg.table.Table")
    operation = f"cannot list the files of the Iceberg table {table.location()!r}"
    try:
        scan = table.scan(snapshot_id=snapshot_id)
        tasks = list(scan.plan_files())
        paths = sorted(map(_get_parquet_path, tasks))
        schema, files = scan.projection().as_arrow(), [task.file for task in tasks]
        names = set(schema.names if columns is None else columns)
        if absent_names := sorted(names.difference(schema.names)):
            raise ValueError(f"it has no column {absent_names[0]!r}")
        default_ids = {field.field_id for field in scan.projection().fields if field.initial_default is not None}
        with ThreadPoolExecutor(MAX_REQUEST_COUNT) as executor:
            stored_names = list(executor.map(lambda file: _find_stored_names(table, schema, default_ids, file), files))
        is_separated = any(_is_separated_from_metadata(table, path) for path in paths)
        if is_separated or None in stored_names:
            if snapshot_id not in (None, table.metadata.current_snapshot_id) or scan.projection() != table.schema():
                if is_separated:
                    raise ValueError(f"its files are not beside its metadata/; {TABLE_REMEDY}")
                raise ValueError(
                    f"its files need a default, or have a dropped, renamed or escaped column; {TABLE_REMEDY}"
                )
            return [convert_hadoop_uri(table.metadata_location)]
        values_by_name: dict[str, dict[str, pa.Scalar]] = defaultdict(dict)
        for file, file_names in zip(files, stored_names, strict=True):
            for name, text in parse_directories(file.file_path):
                if name in names and name not in (file_names or ()):
                    values_by_name[name][text] = value = _get_partition_value(table, file, schema.field(name))
                    check_directory_value(file.file_path, name, text, value)
        for name, values_by_text in values_by_name.items():
            check_partition_column(name, values_by_text, may_be_categorical=name not in noncategorical_partitions)
        return paths
    except ValueError as error:  # PyIceberg also raises it for equality deletes and for an unknown snapshot_id.
        raise RefusedError(f"{operation}: {error}") from error
    except OSError as error:
        raise UnavailableError(f"{operation}: {error}") from error


def _is_separated_from_metadata(table: "Table", path: str) -> bool:
    directory, _, name = posixpath.dirname(convert_hadoop_uri(table.metadata_location)).rpartition("/")
    is_beside_metadata = name == "metadata" and path.startswith(directory + "/")
    return not is_beside_metadata and DATA_FILE_PATTERN.fullmatch(posixpath.basename(path)) is not None


def _find_stored_names(table: "Table", schema: pa.Schema, default_ids: set[int], file: "DataFile") -> set[str] | None:
    """Returns the stored columns that also name a directory.

    Returns None if `schema` lacks or renames a stored column, or if the file lacks one of `default_ids`.
    """
    with table.io.new_input(file.file_path).open() as stream:
        stored_ids = {field.name: _get_field_id(field) for field in pyarrow.parquet.read_schema(stream)}
    if not any(stored_ids.values()):  # Such a file was written before it was added to the table.
        mapped_ids = {name: field.field_id for field in table.name_mapping() or [] for name in field.names}
        stored_ids = {name: mapped_ids.get(name) for name in stored_ids}
    if not stored_ids.items() <= {field.name: _get_field_id(field) for field in schema}.items():
        return None
    if not default_ids.issubset(stored_ids.values()):
        return None
    return {name for name, _ in parse_directories(file.file_path) if name in stored_ids}


def _get_field_id(field: pa.Field) -> int | None:
    text = (field.metadata or {}).get(FIELD_ID_KEY)
    return None if text is None else int(text)


def _get_partition_value(table: "Table", file: "DataFile", field: pa.Field) -> pa.Scalar:
    for index, partition in enumerate(table.specs()[file.spec_id].fields):
        if partition.source_id == _get_field_id(field) and str(partition.transform) == "identity":
            return pa.scalar(file.partition[index], field.type)
    raise ValueError(
        f"a directory of {file.file_path!r} would supply the column {field.name!r}, which is no partition column of "
        f"that file; {TABLE_REMEDY}"
    )


def _get_parquet_path(task: "FileScanTask") -> str:
    uri = task.file.file_path
    if task.delete_files:
        raise ValueError(f"row-level deletes apply to {uri!r}; {TABLE_REMEDY}")
    if task.file.file_format != "PARQUET":
        raise ValueError(f"{uri!r} is not a Parquet file")
    return convert_hadoop_uri(uri)
