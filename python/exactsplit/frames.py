"""Writes the columns of a DataFrame as Parquet files that the program can read."""

import contextlib
import numbers
import re
from collections.abc import Collection, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from decimal import Decimal
from pathlib import Path
from typing import Any, TypeAlias

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute
import pyarrow.parquet

from .errors import RefusedError

Column: TypeAlias = pa.Array | pa.ChunkedArray

FILE_ROW_COUNT = 250_000
WHOLE_BOUND_PATTERN = r"\.0([,)\]])"


def convert_frame(
    data: pd.DataFrame, column_names: Collection[str], settings: Mapping[str, Any], splits: Collection[Any] = ()
) -> dict[str, Column]:
    """Returns the columns whose names, as text, are in `column_names`.

    `settings` is a job or a policy's settings, and `splits` are those of the policies that will read the columns.
    """
    if not isinstance(data, pd.DataFrame):
        raise RefusedError(f"invalid data: expected a pandas DataFrame, found {type(data)}")
    indicator_names = _list_indicator_columns(settings)
    columns = {}
    for index, name in enumerate(map(str, data.columns)):
        if name not in column_names:
            continue
        if name in columns:
            raise RefusedError(f"cannot convert the DataFrame: two columns have the name {name!r}")
        try:
            values = _convert_column(data.iloc[:, index])
        except (pa.ArrowException, TypeError, ValueError) as error:
            raise RefusedError(f"cannot convert column {name!r} of the DataFrame: {error}") from error
        if _has_intervals(data.iloc[:, index]):
            values = _match_interval_spellings(values, set(_iterate_compared_texts([settings, *splits], name)))
        columns[name] = values.cast(pa.int8()) if name in indicator_names and values.type == pa.bool_() else values
    return columns


def write_columns(columns: dict[str, Column], directory: Path) -> None:
    """Creates `directory`, and writes its files in parallel. A file's name has the index of its first row."""
    table = pa.table(columns)
    text_names = [name for name, values in columns.items() if values.type in (pa.string(), pa.large_string())]

    def write_file(first_row: int) -> None:
        rows, path = table.slice(first_row, FILE_ROW_COUNT), directory / f"from-row-{first_row:012}.parquet"
        # The program refuses files with the same bytes, which equal slices would have.
        rows = rows.replace_schema_metadata({"first_row": str(first_row)})
        pyarrow.parquet.write_table(rows, path, compression=None, use_dictionary=text_names, write_statistics=False)

    directory.mkdir()
    try:
        with ThreadPoolExecutor(pa.cpu_count()) as executor:
            list(executor.map(write_file, range(0, max(table.num_rows, 1), FILE_ROW_COUNT)))
    except pa.ArrowException as error:
        raise RefusedError(f"cannot convert the DataFrame to Parquet: {error}") from error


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


def _has_intervals(column: pd.Series) -> bool:
    values = column.cat.categories if isinstance(column.dtype, pd.CategoricalDtype) else column
    return bool(pd.api.types.infer_dtype(values.dropna() if values.dtype == object else values) == "interval")


def _iterate_compared_texts(value: Any, column_name: str) -> Iterator[str]:
    """Yields the categories and filter values for one column in `value`, a part of a job or a policy."""
    if isinstance(value, dict):
        if column_name in (value.get("feature"), value.get("column")):
            yield from (value[key] for key in ("category", "value", "text") if isinstance(value.get(key), str))
        value = list(value.values())
    if isinstance(value, list):
        for element in value:
            yield from _iterate_compared_texts(element, column_name)


def _match_interval_spellings(values: Column, texts: Collection[str]) -> Column:
    """Spells an interval as in `texts`, because one missing value makes pandas convert integer bounds to floats."""
    short_values = pyarrow.compute.replace_substring_regex(values, WHOLE_BOUND_PATTERN, r"\1")
    for text in sorted(texts):
        is_match = pyarrow.compute.equal(short_values, re.sub(WHOLE_BOUND_PATTERN, r"\1", text))
        values = pyarrow.compute.if_else(is_match, pa.scalar(text, values.type), values)
    return values


def _convert_column(column: pd.Series) -> Column:
    if isinstance(column.dtype, pd.SparseDtype):
        dense_values = np.asarray(column.array)
        if dense_values.dtype != column.dtype.subtype:  # NumPy promoted the values to the type of the fill value.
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
    if isinstance(value, numbers.Integral | Decimal | pd.Period | pd.Interval):
        return str(value)
    if isinstance(value, bytes):
        return value.decode()
    raise TypeError(f"a value has the type {type(value).__name__}, expected a number, a boolean or text")
