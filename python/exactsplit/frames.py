"""Writes the columns of a pandas, Arrow or Polars table as Parquet files that the program can read."""

import contextlib
import numbers
from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from decimal import Decimal
from pathlib import Path
from typing import Any, TypeAlias
from uuid import UUID

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute
import pyarrow.parquet

from .errors import RefusedError
from .intervals import Column, has_intervals, match_document_spellings
from .jobs import get_settings

Frame: TypeAlias = pd.DataFrame | pa.Table

FILE_ROW_COUNT = 250_000
MAX_FILE_CELL_COUNT = 2**25  # One thread writes a file, so a wide table gets shorter ones.


def is_frame(data: object) -> bool:
    """Returns whether `data` holds rows in memory. Polars and other libraries have Arrow's stream interface."""
    return isinstance(data, pd.DataFrame | pa.Table) or hasattr(data, "__arrow_c_stream__")


def load_frame(data: Any) -> Frame:
    """Reads a stream to its end. A table's buffers are not copied."""
    if isinstance(data, pd.DataFrame | pa.Table):
        return data
    if not is_frame(data):
        raise RefusedError(
            f"invalid data: expected a pandas DataFrame, or an Arrow or Polars table, found {type(data)}"
        )
    try:
        return pa.table(data)
    except (pa.ArrowException, TypeError, ValueError) as error:
        raise RefusedError(f"cannot convert data of {type(data)} to an Arrow table: {error}") from error


def list_column_names(data: Frame) -> list[str]:
    return list(map(str, data.column_names if isinstance(data, pa.Table) else data.columns))


def convert_frame(
    data: Frame,
    column_names: Collection[str],
    documents: Sequence[Mapping[str, Any]],
    *,
    has_distinct_spellings: bool = False,
) -> dict[str, Column]:
    """Returns the columns whose names, as text, are in `column_names`.

    `documents` are the jobs and policies that will read the columns. The last declares the label and the treatment.
    """
    indicator_names = _list_indicator_columns(get_settings(documents[-1]))
    text_names = {name for document in documents for name in _list_text_columns(get_settings(document))}
    columns = {}
    for index, name in enumerate(list_column_names(data)):
        if name not in column_names:
            continue
        if name in columns:
            raise RefusedError(f"cannot convert the DataFrame: two columns have the name {name!r}")
        column = _get_column(data, index)
        try:
            values = _convert_column(_replace_mixed_booleans(column) if name in indicator_names else column)
        except (pa.ArrowException, TypeError, ValueError) as error:
            raise RefusedError(f"cannot convert column {name!r} of the DataFrame: {error}") from error
        if name in text_names:
            _check_spelled_values(column, name)
        elif has_intervals(column):
            values = match_document_spellings(values, name, documents, has_distinct_spellings=has_distinct_spellings)
        columns[name] = values.cast(pa.int8()) if name in indicator_names and values.type == pa.bool_() else values
    return columns


def convert_other_columns(data: Frame, column_names: Collection[str]) -> dict[str, Column]:
    """Returns the columns that are not in `column_names`, and the levels of an index that hold more than positions.

    A column that the program could not read, or whose name is repeated, becomes one of an unsupported type, which the
    program lists in `unchecked_columns`.
    """
    names = list_column_names(data)
    columns = {}
    for index, name in enumerate(names):
        if name not in column_names:
            columns[name] = _convert_other_column(data, index)
    for name, count in Counter(names).items():
        if count > 1 and name in columns:
            columns[name] = _create_unsupported_column(len(data))
    return columns | _convert_index(data) if isinstance(data, pd.DataFrame) else columns


def write_columns(columns: dict[str, Column], directory: Path) -> None:
    """Creates `directory`, and writes its files in parallel. A file's name has the index of its first row."""
    table = pa.table(columns)
    file_row_count = min(FILE_ROW_COUNT, MAX_FILE_CELL_COUNT // max(table.num_columns, 1))
    text_names = [name for name, values in columns.items() if values.type in (pa.string(), pa.large_string())]

    def write_file(first_row: int) -> None:
        rows, path = table.slice(first_row, file_row_count), directory / f"from-row-{first_row:012}.parquet"
        # The program refuses files with the same bytes, which equal slices would have.
        rows = rows.replace_schema_metadata({"first_row": str(first_row)})
        pyarrow.parquet.write_table(rows, path, compression=None, use_dictionary=text_names, write_statistics=False)

    directory.mkdir()
    try:
        with ThreadPoolExecutor(pa.cpu_count()) as executor:
            list(executor.map(write_file, range(0, max(table.num_rows, 1), file_row_count)))
    except pa.ArrowException as error:
        raise RefusedError(f"cannot convert the DataFrame to Parquet: {error}") from error


def _get_column(data: Frame, index: int) -> pd.Series:
    """Wraps an Arrow column without a copy."""
    if isinstance(data, pd.DataFrame):
        return data.iloc[:, index]
    values = data.column(index)
    data_type = values.type
    if pa.types.is_dictionary(data_type):
        value_type = _replace_view_type(data_type.value_type)
        values = values.cast(pa.dictionary(data_type.index_type, value_type)).cast(value_type)
    return pd.Series(pd.arrays.ArrowExtensionArray(values.cast(_replace_view_type(values.type))), copy=False)


def _replace_view_type(data_type: pa.DataType) -> pa.DataType:
    """Polars uses these types, which few of pyarrow's functions support."""
    return {"string_view": pa.large_string(), "binary_view": pa.large_binary()}.get(str(data_type), data_type)


def _list_indicator_columns(settings: Mapping[str, Any]) -> list[str]:
    """Returns the label and treatment columns whose declared values are 0 and 1, which False and True then mean."""
    declarations = []
    match settings.get("label"):
        case {"column": name, **label}:
            declarations.append((name, [label.get("negative", 0), label.get("positive", 1)]))
    match settings.get("treatment"):
        case {"column": name, "values": list(values)}:
            declarations.append((name, values))
    return [name for name, values in declarations if {str(value).removesuffix(".0") for value in values} == {"0", "1"}]


def _list_text_columns(settings: Mapping[str, Any]) -> list[str]:
    types = settings.get("types")
    return [name for name, value in types.items() if value == "text"] if isinstance(types, dict) else []


def _check_spelled_values(column: pd.Series, name: str) -> None:
    """The program refuses a number in a column of the type text, but gets mixed objects as text."""
    for value in column.dropna().unique() if column.dtype.kind == "O" else []:
        if isinstance(value, numbers.Number | np.bool_):
            raise RefusedError(
                f"column {name!r} of the DataFrame has the number or boolean {value}, which has no spelling, but types "
                "declares text; read the column as strings"
            )


def _replace_mixed_booleans(column: pd.Series) -> pd.Series:
    """Returns `column` with 0 and 1 for the booleans among objects of several types."""
    if column.dtype != object or not pd.api.types.infer_dtype(column).startswith("mixed"):
        return column
    return pd.Series([int(value) if isinstance(value, bool | np.bool_) else value for value in column], dtype=object)


def _convert_index(data: pd.DataFrame) -> dict[str, Column]:
    """Names the levels as to_parquet does. Omits unnamed integers, and the copy of a column."""
    columns = {}
    names = list_column_names(data)
    for index, name in enumerate(data.index.names):
        level = data.index.get_level_values(index)
        if name is None and pd.api.types.is_integer_dtype(level.dtype):
            continue
        # The keys of pd.concat give an unnamed level, which may repeat any column.
        column_indices = [position for position, column in enumerate(names) if name is None or column == str(name)]
        if any(_has_equal_values(level, data.iloc[:, position]) for position in column_indices):
            continue
        is_distinct = name is not None and str(name) not in names and str(name) not in columns
        columns[str(name) if is_distinct else f"__index_level_{index}__"] = _convert_other_column(level.to_frame(), 0)
    return columns


def _has_equal_values(level: pd.Index, column: pd.Series) -> bool:
    """Compares the first cells before it converts the whole column, because a DataFrame may have thousands."""
    with contextlib.suppress(TypeError, ValueError, NotImplementedError):  # Such as for float16, or arrays as cells.
        return all(level[:end].equals(pd.Index(column.iloc[:end])) for end in (100, None))
    return False


def _create_unsupported_column(row_count: int) -> Column:
    return pa.nulls(row_count, pa.list_(pa.int8()))


def _convert_other_column(data: Frame, index: int) -> Column:
    with contextlib.suppress(pa.ArrowException, TypeError, ValueError):
        values = _convert_checked_values(_get_column(data, index))
        if pa.types.is_run_end_encoded(values.type):
            values = pyarrow.compute.run_end_decode(values)
        if isinstance(values.type, pa.BaseExtensionType) and not _is_profiled_type(values.type):
            values = values.cast(values.type.storage_type)
        if pa.types.is_null(values.type):
            return values.cast(pa.string())
        if _is_profiled_type(values.type):
            return values
    return _create_unsupported_column(len(data))


def _convert_checked_values(column: pd.Series) -> Column:
    """Only the checks read the column, so objects such as UUIDs or mixed dates may become their text."""
    try:
        values = _convert_column(column)
        return values.cast(values.type.value_type) if pa.types.is_dictionary(values.type) else values
    except (pa.ArrowException, TypeError, ValueError):
        if column.dtype.kind != "O" or pd.api.types.infer_dtype(column).startswith("timedelta"):
            raise
        return pa.array(map(_format_object, column), pa.large_string())


def _format_object(value: object) -> str | None:
    if isinstance(value, bytes | bytearray | memoryview):
        return value.hex()
    if pd.api.types.is_list_like(value):
        raise TypeError(f"a value has the type {type(value).__name__}, expected a scalar")
    return None if pd.isna(value) is True else str(value)


def _is_profiled_type(data_type: pa.DataType) -> bool:
    checks = [pa.types.is_integer, pa.types.is_floating, pa.types.is_boolean, pa.types.is_date]
    checks += [pa.types.is_timestamp, pa.types.is_string, pa.types.is_large_string]
    checks += [pa.types.is_binary, pa.types.is_large_binary]
    if pa.types.is_fixed_size_binary(data_type):
        return bool(data_type.byte_width > 0)  # As Parquet requires.
    if pa.types.is_decimal(data_type):
        return bool(data_type.scale >= 0)  # As Parquet requires.
    # Earlier releases of pyarrow lack the functions for these types.
    type_names = ("string_view", "binary_view", "extension<arrow.uuid>")
    return any(check(data_type) for check in checks) or str(data_type) in type_names


def _convert_column(column: pd.Series) -> Column:
    if isinstance(column.dtype, pd.SparseDtype):
        dense_values = np.asarray(column.array)
        # NumPy promotes the values to the type of the fill value, which changes no float.
        if dense_values.dtype != column.dtype.subtype and column.dtype.subtype.kind != "f":
            dense_values = np.full(len(column), column.dtype.fill_value, object)
            dense_values[column.array.sp_index.to_int_index().indices] = column.array.sp_values.astype(object)
        return _convert_column(pd.Series(dense_values, dtype=dense_values.dtype))
    if isinstance(column.dtype, pd.CategoricalDtype):
        codes = column.cat.codes.to_numpy()
        return _convert_column(pd.Series(column.cat.categories)).take(pa.array(codes, mask=codes < 0))
    if isinstance(column.dtype, pd.IntervalDtype | pd.PeriodDtype):
        codes, distinct_values = pd.factorize(column)
        return pa.array(map(_format_value, distinct_values), pa.string()).take(pa.array(codes, mask=codes < 0))
    # The program reads NaN as a missing value, so a float column needs no nulls.
    values = (
        _convert_objects(column) if column.dtype == object else pa.array(column, from_pandas=column.dtype.kind != "f")
    )
    if pa.types.is_duration(values.type):
        raise TypeError("a timedelta has no fixed unit; convert it to numbers, for example with .dt.total_seconds()")
    return values


def _convert_objects(column: pd.Series) -> Column:
    """Values of several types, and integers beyond 64 bits, become text, which the program reads as it reads CSV."""
    kind = pd.api.types.infer_dtype(column)
    if kind == "date" and any(isinstance(value, datetime) and value is not pd.NaT for value in column):
        raise TypeError("it mixes dates and datetimes; convert it with pd.to_datetime")
    if not kind.startswith(("mixed", "interval", "period")):
        with contextlib.suppress(OverflowError, pa.ArrowInvalid):
            return pa.array(column, from_pandas=True)
    return pa.array(map(_format_value, column), pa.large_string())


def _format_value(value: object) -> str | None:
    if isinstance(value, str):
        return value
    if pd.isna(value) is True:
        return None
    if isinstance(value, bool | np.bool_):
        return "true" if value else "false"
    if isinstance(value, float | np.floating):
        return repr(float(value)).removesuffix(".0")
    if isinstance(value, numbers.Integral | Decimal | UUID | pd.Period | pd.Interval):
        return str(value)
    if isinstance(value, bytes):
        return value.decode()
    raise TypeError(f"a value has the type {type(value).__name__}, expected a number, a boolean or text")
