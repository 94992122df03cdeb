"""Converts a job file or a mapping to the document that a worker accepts. The worker validates it."""

import json
import os
import re
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

from .errors import RefusedError

PathArgument = str | os.PathLike[str]
JobArgument = Mapping[str, Any] | PathArgument

URI_PATTERN = re.compile(r"[A-Za-z][A-Za-z0-9+.-]*://")


def load_job(job: JobArgument) -> dict[str, Any]:
    """Returns a new document. Relative input paths start at the job file, or at the current directory for a mapping."""
    try:
        if isinstance(job, Mapping):
            text, directory = json.dumps(dict(job), default=_convert_value, allow_nan=False), Path.cwd()
        else:
            text, directory = Path(job).read_text("utf-8-sig"), Path(job).absolute().parent
        document = json.loads(text, object_pairs_hook=_create_object)
    except (OSError, TypeError, ValueError) as error:
        raise RefusedError(f"cannot load the job: {error}") from error
    if not isinstance(document, dict):
        raise RefusedError("invalid job at $: expected an object")
    match document:
        case {"input": {"paths": list(paths)}}:
            paths[:] = [
                str(directory / path) if isinstance(path, str) and path and not URI_PATTERN.match(path) else path
                for path in paths
            ]
    return document


def iterate_strings(value: Any) -> Iterator[str]:
    """Yields every string value in a JSON document. Those of a job include all of its column names."""
    if isinstance(value, str):
        yield value
    elif isinstance(value, dict | list):
        for element in value.values() if isinstance(value, dict) else value:
            yield from iterate_strings(element)


def _convert_value(value: Any) -> Any:
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if hasattr(value, "tolist"):  # NumPy scalars and arrays, and pandas indexes.
        return value.tolist()
    raise TypeError(f"{value!r} is no JSON value")


def _create_object(members: list[tuple[str, Any]]) -> dict[str, Any]:
    document: dict[str, Any] = {}
    for key, value in members:
        if key in document:
            raise ValueError(f"duplicate key {key!r}")
        document[key] = value
    return document
