"""Converts a job file or a mapping to the document that a worker accepts. The worker validates it."""

import json
import os
import re
from collections.abc import Iterator, Mapping
from decimal import Decimal
from pathlib import Path
from typing import Any
from urllib.parse import unquote

from .errors import RefusedError

PathArgument = str | os.PathLike[str]
JobArgument = Mapping[str, Any] | PathArgument

URI_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*://")
# In a job or a policy, the value of each of these keys is a column name or a list of them.
COLUMN_KEYS = {
    "column",
    "weight_column",
    "propensity_column",
    "subject_column",
    "feature",
    "features",
    "categorical",
    "score",
    "strata",
    "check_columns",
}


def load_job(job: JobArgument) -> dict[str, Any]:
    """Returns a new document. Relative input paths start at the job file, or at the current directory for a mapping."""
    try:
        if isinstance(job, Mapping):
            text, directory = (
                json.dumps(_convert_keys(_convert_table(job)), default=_convert_value, allow_nan=False),
                Path.cwd(),
            )
        else:
            text, directory = Path(job).read_text("utf-8-sig"), Path(job).absolute().parent
        document = json.loads(text, object_pairs_hook=_create_object)
    except (OSError, TypeError, ValueError) as error:
        raise RefusedError(f"cannot load the job: {error}") from error
    if not isinstance(document, dict):
        raise RefusedError("invalid job at $: expected an object")
    if isinstance(job, Mapping):
        document = _format_column_names(document)
    match document:
        case {"input": {"paths": list(paths)}}:
            # Path would remove the final slash of a pattern that selects directories.
            paths[:] = [
                os.path.join(directory, path)
                if isinstance(path, str) and path and not URI_PATTERN.match(path)
                else path
                for path in paths
            ]
    return document


def get_settings(document: Mapping[str, Any]) -> Mapping[str, Any]:
    """Returns a policy's settings, or the job itself."""
    settings = document.get("settings")
    return settings if isinstance(settings, dict) else document


def iterate_column_names(value: Any, key: str | None = None) -> Iterator[str]:
    """Yields the column names in `value`, a part of a job or a policy."""
    if isinstance(value, dict):
        for member_key, member in value.items():
            yield from iterate_column_names(member, member_key)
    elif isinstance(value, list):
        for element in value:
            yield from iterate_column_names(element, key)
    elif isinstance(value, str) and key in COLUMN_KEYS:
        yield value


def _format_column_names(value: Any, key: str | None = None) -> Any:
    """Returns `value` with numeric column names, which DataFrames may have, as text."""
    if isinstance(value, dict):
        return {member_key: _format_column_names(member, member_key) for member_key, member in value.items()}
    if isinstance(value, list):
        return [_format_column_names(element, key) for element in value]
    return str(value) if type(value) in (int, float) and key in {*COLUMN_KEYS, "after_columns"} else value


def _convert_table(job: Mapping[str, Any]) -> dict[str, Any]:
    """Replaces a table of PyIceberg or deltalake in `input.paths` with its path and its loaded state."""
    match job:
        case {"input": {"paths": [table]} as job_input} if hasattr(table, "metadata_location"):
            return {**job, "input": {**job_input, "paths": [convert_hadoop_uri(table.metadata_location)]}}
        case {"input": {"paths": [table]} as job_input} if hasattr(table, "table_uri"):
            path = unquote(convert_hadoop_uri(table.table_uri))
            return {**job, "input": {"snapshot": {"version": table.version()}, **job_input, "paths": [path]}}
    return dict(job)


def _convert_keys(value: Any) -> Any:
    """json.dumps passes no key to _convert_value, and a treatment's name may be a NumPy scalar."""
    if not isinstance(value, Mapping):
        return [_convert_keys(element) for element in value] if isinstance(value, list | tuple) else value
    return {key.item() if hasattr(key, "item") else key: _convert_keys(member) for key, member in value.items()}


def _convert_value(value: Any) -> Any:
    if isinstance(value, Decimal) and Decimal(repr(float(value))) == value:  # A JSON number means those digits.
        return float(value)
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if hasattr(value, "tolist"):  # NumPy scalars and arrays, and pandas indexes.
        return value.tolist()
    if hasattr(value, "metadata_location") or hasattr(value, "table_uri"):
        raise TypeError("a table must be the only element of input.paths")
    raise TypeError(f"{value!r} is no JSON value")


def _create_object(members: list[tuple[str, Any]]) -> dict[str, Any]:
    document: dict[str, Any] = {}
    for key, value in members:
        if key in document:
            raise ValueError(f"duplicate key {key!r}")
        document[key] = value
    return document


def convert_hadoop_uri(uri: str) -> str:
    """Returns a file:, s3a:// or s3n:// URI as an element of `input.paths`."""
    return re.sub("^s3[an]://", "s3://", re.sub("^file:(//)?", "", uri))
