"""Input values, validation and bin edges."""

import contextlib
import re
from collections import Counter
from dataclasses import dataclass, field
from datetime import UTC, date, datetime
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
from canonical import compute_digest, encode_json, format_number

MISSING_PATTERN = re.compile(r"|na|n/a|<na>|nan|null|none|\\n|\?|\.[a-z_]?|#(n/a|name\?|(div/0|null|num|ref|value)!)")
BOOLEAN_TOKENS = {"false": 0.0, "true": 1.0}
NUMBER_PATTERN = re.compile(r"[+-]?(([0-9]+\.?[0-9]*|\.[0-9]+)(e[+-]?[0-9]+)?|inf|infinity)")
MAX_CATEGORY_COUNT = 65_534
CSV_METADATA = {b"format": b"csv"}


class InputError(Exception):
    """The job is refused."""


@dataclass
class Column:
    name: str
    is_categorical: bool
    edges: list[Any]
    bins: np.ndarray

    @property
    def missing_bin(self) -> int:
        return len(self.edges) + 1

    def build_manifest_entry(self) -> dict[str, Any]:
        content = encode_json(self.edges) if self.is_categorical else np.array(self.edges, "<f8").tobytes()
        kind = "categorical" if self.is_categorical else "numeric"
        return {"name": self.name, "kind": kind, "edge_count": len(self.edges), "sha256": compute_digest(content)}


def list_files(path: Path) -> list[Path]:
    if not path.is_dir():
        return [path]
    return [file for child in sorted(path.iterdir()) if child.name[0] not in "._" for file in list_files(child)]


def read_table(file: Path, column_names: list[str], optional_names: list[str]) -> pa.Table:
    """Return the columns that the file has, and nulls for the other optional ones."""
    if file.name.lower().endswith((".csv", ".csv.gz")):
        options = pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(column_names, pa.string()))
        parse_options = pyarrow.csv.ParseOptions(newlines_in_values=True)
        table = pyarrow.csv.read_csv(file, parse_options=parse_options, convert_options=options)
        table = table.select([name for name in column_names if name in table.column_names])
        table = table.replace_schema_metadata(CSV_METADATA)
    else:
        table = pyarrow.parquet.ParquetFile(file, coerce_int96_timestamp_unit="us").read(column_names)
    for name in set(optional_names) - set(table.column_names):
        table = table.append_column(name, pa.nulls(len(table), pa.string()))
    return table


def read_tables(paths: list[Path], column_names: list[str], optional_names: list[str]) -> list[pa.Table]:
    files = [file for path in paths for file in list_files(path)]
    for file, count in Counter(file.resolve() for file in files).items():
        if count > 1:
            raise InputError(f"file {file} is reached {count} times")
    return [read_table(file, column_names, optional_names) for file in files]


def select_complete_tables(tables: list[pa.Table], names: list[str], reader_version: int) -> list[pa.Table]:
    """From reader version 5, a table without counted rows may lack columns."""
    for table in tables:
        if (absent_names := set(names) - set(table.column_names)) and (len(table) or reader_version < 5):
            raise InputError(f"a file lacks the columns {sorted(absent_names)}")
    return [table for table in tables if set(names) <= set(table.column_names)]


def is_csv_table(table: pa.Table) -> bool:
    return table.schema.metadata == CSV_METADATA


def parse_number(value: Any, column_name: str, missing_values: list[str]) -> float:
    text = format_text(value).lower()
    if MISSING_PATTERN.fullmatch(text) or normalize_class(format_text(value)) in missing_values:
        return float("nan")
    if text in BOOLEAN_TOKENS:
        return BOOLEAN_TOKENS[text]
    if not NUMBER_PATTERN.fullmatch(text):
        raise InputError(f"column {column_name!r}: value {value!r} is not a number")
    return float(text)


def parse_missing_numbers(missing_values: list[str]) -> list[float]:
    return [float(text) for text in missing_values if NUMBER_PATTERN.fullmatch(text.lower())]


def read_numbers(tables: list[pa.Table], name: str, missing_values: list[str]) -> np.ndarray:
    parts = []
    for table in tables:
        column = table[name]
        if pa.types.is_integer(column.type) or pa.types.is_floating(column.type):
            parts.append(column.cast(pa.float64(), safe=False).to_numpy())
        else:
            parts.append(np.array([parse_number(value, name, missing_values) for value in column.to_pylist()], float))
    values = np.concatenate(parts) + 0.0  # Adding 0.0 maps -0.0 to 0.0.
    missing_numbers = parse_missing_numbers(missing_values)
    with np.errstate(over="ignore"):
        singles = np.array(missing_numbers, float).astype(np.float32)
    return np.where(np.isin(values, [*missing_numbers, *singles[np.isfinite(singles)].tolist()]), np.nan, values)


def format_text(value: Any) -> str:
    if value is None or (isinstance(value, float) and np.isnan(value)):
        return ""
    if isinstance(value, bytes):
        value = value.decode()
    if isinstance(value, bool):
        return str(value).lower()
    if isinstance(value, Decimal):
        digits = re.sub(r"\.0+$|(\.\d*[1-9])0+$", r"\1", f"{value:f}")
        if len(digits.replace(".", "").lstrip("-0")) > 15:
            return digits
    return str(value).strip(" \t") if isinstance(value, (str, int)) else format_number(value)


def read_texts(tables: list[pa.Table], name: str) -> list[str]:
    return [format_text(value) for table in tables for value in table[name].to_pylist()]


def normalize_class(text: str) -> str:
    return text.lower() if text.lower() in BOOLEAN_TOKENS else re.sub(r"^(-?[0-9]+)\.0+\Z", r"\1", text)


def parse_interval(text: str) -> list[float] | None:
    """Return the bounds of a numeric interval."""
    bound = r"([-+]?(?:[0-9]+(?:\.[0-9]+)?(?:[eE][-+]?[0-9]+)?|(?ai:inf|infinity)))?"
    match = re.fullmatch(rf"[(\[]{bound}, ?{bound}[)\]]", text)
    return [float(match[1] or "-inf"), float(match[2] or "inf")] if match else None


def shorten_interval(text: str) -> str:
    return re.sub(r"\.0(?=[,)\]])", "", text) if parse_interval(text) else text


def parse_time(value: Any) -> datetime | None:
    try:
        time = datetime.fromisoformat(str(value))
    except ValueError:
        return None
    return time if time.tzinfo else time.replace(tzinfo=UTC)


def parse_formatted_date(text: str, column_type: Any) -> datetime | None:
    """Unlike the program, this accepts unpadded numbers that touch each other, and any run of spaces."""
    if isinstance(column_type, dict):
        with contextlib.suppress(ValueError):
            return datetime.strptime(text, column_type["date"]).replace(tzinfo=UTC)
    return None


def parse_declared_date(text: str, column_type: Any, reader_version: int = 6) -> datetime | None:
    if time := parse_formatted_date(text, column_type):
        return time
    if match := re.fullmatch(r"(.*:.*) (UTC|Z|[+-][0-9:]+)", text):
        if reader_version < 6:
            return None
        text = match[1] + match[2].replace("UTC", "Z")
    return parse_time(text) if re.match(r"[0-9]{4}-[0-9]{2}-", text) else None


def format_time(time: datetime) -> str:
    text = time.astimezone(UTC).replace(tzinfo=None).isoformat(" ")
    return text.rstrip("0") if time.microsecond else text.removesuffix(" 00:00:00")


def check_unambiguous_categories(name: str, categories: set[str]) -> None:
    """Two categories of an undeclared column must not spell one number or one interval."""
    is_number = re.compile(
        r"(?![0-9]+e[0-9]+\Z)[+-]?([0-9]+\.?[0-9]*|\.[0-9]+)(e[+-]?[0-9]+)?", re.IGNORECASE
    ).fullmatch
    if len({Fraction(text) if is_number(text) else shorten_interval(text) for text in categories}) < len(categories):
        raise InputError(f"column {name!r}: two categories may be one value; declare the column in types")


def encode_classes(tables: list[pa.Table], name: str, declared: list[str]) -> np.ndarray:
    indices = {text: index for index, text in enumerate(declared)}
    texts = read_texts(tables, name)
    row_counts = Counter(texts)
    codes = {text: indices.get(normalize_class(text)) for text in row_counts}
    unknown = {text: row_counts[text] for text in sorted(codes) if codes[text] is None}
    if unknown:
        raise InputError(f"column {name!r}: unknown values with row counts {unknown}; expected one of {declared}")
    return np.array([codes[text] for text in texts], np.int64)


def widen_edge(edge: float) -> float:
    """If edge is a float32 or the shortest decimal of one, return the greater of these two values."""
    if not abs(edge) < 2**18:
        return edge
    single = np.float32(edge)
    spellings = (float(single), float(np.format_float_scientific(single, unique=True)))
    return max(spellings) if edge in spellings else edge


@dataclass
class CellReader:
    format_version: int
    missing_values: dict[str, list[str]]  # By column name, with "*" expanded.
    reader_version: int = 6
    types: dict[str, Any] = field(default_factory=dict)

    def read_numbers(self, tables: list[pa.Table], name: str) -> np.ndarray:
        return read_numbers(tables, name, self.missing_values.get(name, []))

    def normalize_category(self, text: str) -> str:
        return text if self.format_version == 1 else normalize_class(text)

    def read_time(self, cell: Any, name: str) -> datetime | None:
        """Return the value of a cell of the type date."""
        missing_values = self.missing_values.get(name, [])
        if isinstance(cell, date):
            time = parse_time(cell)
        elif normalize_class(text := format_text(cell)) in ["", *missing_values]:
            return None
        else:
            time = self.parse_date_cell(text, name, is_stored_number=not isinstance(cell, (str, bytes)))
        missing_times = [parse_declared_date(text, self.types[name], self.reader_version) for text in missing_values]
        return None if time in missing_times else time

    def parse_date_cell(self, text: str, name: str, is_stored_number: bool) -> datetime | None:
        column_type = self.types[name]
        time = parse_declared_date(text, column_type, self.reader_version)
        if self.reader_version >= 6:
            if MISSING_PATTERN.fullmatch(text.lower()):
                return None
            if isinstance(column_type, dict) and column_type["date"].startswith("%Y-%d"):
                time = parse_formatted_date(text, column_type)
            if is_stored_number and "." in text and parse_formatted_date(text + "0", column_type):
                time = None
        if not time:
            raise InputError(f"column {name!r}: value {text!r} is not of the type {column_type}")
        return time

    def read_declared_categories(self, tables: list[pa.Table], name: str) -> list[str]:
        if self.types[name] == "number":
            numbers = self.read_numbers(tables, name)
            if (abs(numbers) >= 2**53).any():
                raise InputError(f"column {name!r}: a number is too large for a category")
            return list(map(format_text, numbers.tolist()))
        cells = [cell for table in tables for cell in table[name].to_pylist()]
        if self.types[name] != "text":
            return [format_time(time) if (time := self.read_time(cell, name)) else "" for cell in cells]
        if any(isinstance(cell, (int, float, Decimal, date)) and cell == cell for cell in cells):  # noqa: PLR0124
            raise InputError(f"column {name!r}: a value is not stored as text")
        missing_values = self.missing_values.get(name, [])
        return ["" if normalize_class(text) in missing_values else text for text in map(format_text, cells)]

    def convert_declared_columns(self, table: pa.Table, names: list[str]) -> pa.Table:
        """Return the columns `names`, with ISO 8601 text in the declared dates."""
        is_date = {name: self.types.get(name) not in (None, "text", "number") for name in names}
        return pa.table({name: self.read_categories([table], name) if is_date[name] else table[name] for name in names})

    def check_categories(self, name: str, categories: list[str]) -> None:
        if self.format_version >= 2 and self.reader_version >= 5 and name not in self.types:
            check_unambiguous_categories(name, set(categories))

    def read_categories(self, tables: list[pa.Table], name: str) -> list[str]:
        if name in self.types:
            return self.read_declared_categories(tables, name)
        texts = read_texts(tables, name)
        categories = {text: self.normalize_category(text) for text in set(texts)}
        missing_values = self.missing_values.get(name, [])
        missing_numbers = parse_missing_numbers(missing_values) if self.reader_version >= 4 else []
        for category in sorted(set(categories.values()) - set(missing_values)):
            if "." in category and NUMBER_PATTERN.fullmatch(category.lower()) and float(category) in missing_numbers:
                raise InputError(f"column {name!r}: category {category!r} is another spelling of a missing number")
            if self.reader_version >= 4 and shorten_interval(category) in map(shorten_interval, missing_values):
                raise InputError(f"column {name!r}: category {category!r} is another spelling of a missing interval")
        return ["" if categories[text] in missing_values else categories[text] for text in texts]


@dataclass
class Binner:
    tables: list[pa.Table]
    manifest_tables: list[pa.Table]
    max_bins: int
    reader: CellReader

    def compute_edges(self, values: np.ndarray) -> list[float]:
        ordered = np.sort(values[~np.isnan(values)])
        edges = np.unique(ordered)
        if len(edges) > self.max_bins:
            ranks = -(-np.arange(1, self.max_bins) * len(ordered) // self.max_bins)
            edges = np.unique(ordered[ranks - 1])
        if self.reader.format_version >= 2:
            edges = np.unique([widen_edge(float(edge)) for edge in edges])
        return [float(edge) for edge in edges if edge < ordered[-1]]

    def bin_numeric_column(self, name: str) -> Column:
        edges = self.compute_edges(self.reader.read_numbers(self.manifest_tables, name))
        values = self.reader.read_numbers(self.tables, name)
        bins = np.where(np.isnan(values), len(edges) + 1, np.searchsorted(edges, values, "left"))
        return Column(name, False, edges, bins.astype(np.uint16))

    def bin_categorical_column(self, name: str) -> Column:
        categories = sorted(set(self.reader.read_categories(self.manifest_tables, name)) - {""})
        if len(categories) > MAX_CATEGORY_COUNT:
            raise InputError(f"column {name!r}: more than {MAX_CATEGORY_COUNT} categories")
        self.reader.check_categories(name, categories)
        indices = {text: index for index, text in enumerate(categories)} | {"": len(categories) + 1}
        texts = self.reader.read_categories(self.tables, name)
        if self.reader.reader_version >= 4:
            short_texts = set(map(shorten_interval, categories))
            if any(shorten_interval(text) in short_texts for text in set(texts) - set(indices)):
                raise InputError(f"column {name!r}: the manifest spells an interval differently")
        bins = [indices.get(text, len(categories)) for text in texts]
        return Column(name, True, categories, np.array(bins, np.uint16))
