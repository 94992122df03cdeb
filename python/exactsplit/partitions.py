"""Checks that the directories of a table's files supply the partition values of its metadata."""

import re
from collections.abc import Collection
from datetime import UTC, datetime
from urllib.parse import unquote

import pyarrow as pa

NULL_DIRECTORY_PATTERN = re.compile("|(?i:null)|__HIVE_DEFAULT_PARTITION__")
# The program infers a partition column's type from its texts, and normalizes those of numbers and booleans.
TYPED_TEXT_PATTERN = re.compile(r"-?((0|[1-9]\d*)(\.\d+)?(e[+-]?\d+)?|inf|infinity|nan)|true|false", re.IGNORECASE)
CANONICAL_TEXT_PATTERN = re.compile(r"0|-?[1-9]\d*|true|false")


def parse_directories(path: str) -> list[tuple[str, str]]:
    """Returns the decoded name and text of each directory NAME=TEXT."""
    directories = [name.partition("=") for name in path.split("/")[:-1] if "=" in name]
    return [(unquote(name), unquote(text)) for name, _, text in directories]


def check_directory_value(path: str, name: str, text: str, value: pa.Scalar) -> None:
    """Raises ValueError unless the directory `name`=`text` of `path` represents `value`."""
    if not _represents_value(text, value):
        raise ValueError(f"the path {path!r} does not represent the partition value {name}={value.as_py()!r}")


def check_strings_keep_type(name: str, values: Collection[object]) -> None:
    """Raises ValueError if the non-null `values` of a partition column are strings that the program would normalize."""
    texts = [value for value in values if isinstance(value, str) and TYPED_TEXT_PATTERN.fullmatch(value)]
    if len(texts) == len(values) and not all(map(CANONICAL_TEXT_PATTERN.fullmatch, texts)):
        raise ValueError(f"the strings of the partition column {name!r} would be read as numbers or booleans")


def _represents_value(text: str, value: pa.Scalar) -> bool:
    if NULL_DIRECTORY_PATTERN.fullmatch(text):
        return value.as_py() in (None, "")
    if pa.types.is_timestamp(value.type):
        timestamp = datetime.fromisoformat(text)
        return value.as_py() in (timestamp, timestamp.replace(tzinfo=timestamp.tzinfo or UTC))
    if pa.types.is_floating(value.type):
        return repr(float(text)) == repr(value.as_py())
    return bool(pa.scalar(text, pa.string()).cast(value.type) == value)
