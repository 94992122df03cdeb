"""Gives an interval one spelling in a DataFrame, a job, a policy and options.

One missing value makes pandas convert integer bounds to floats, so `(0, 5]` and `(0.0, 5.0]` are the same category.
"""

import re
from collections.abc import Collection, Iterator, Mapping
from typing import Any, TypeAlias

import pandas as pd
import pyarrow as pa
import pyarrow.compute

from .errors import RefusedError
from .jobs import get_settings

Column: TypeAlias = pa.Array | pa.ChunkedArray

WHOLE_BOUND_PATTERN = r"\.0([,)\]])"
INTERVAL_PATTERN = re.compile(r"[(\[][^ ,]+, [^ ,]+[)\]]")


def has_intervals(column: pd.Series) -> bool:
    values = column.cat.categories if isinstance(column.dtype, pd.CategoricalDtype) else column
    if values.dtype == object:
        return bool(pd.api.types.infer_dtype(values.dropna()) == "interval")
    return isinstance(values.dtype, pd.IntervalDtype)


def match_document_spellings(values: Column, column_name: str, documents: Collection[Mapping[str, Any]]) -> Column:
    """Spells each interval of a column as the jobs or policies in `documents` do."""
    spellings: dict[str, str] = {}
    for document in documents:
        for text in _iterate_document_texts(document, column_name):
            if (other_text := spellings.setdefault(_shorten_bounds(text), text)) != text:
                raise RefusedError(
                    f"one interval of column {column_name!r} is spelled both {other_text!r} and {text!r} in the job or "
                    "the policies; use one spelling, or train the policies on the same kind of bounds"
                )
    short_values = pyarrow.compute.replace_substring_regex(values, WHOLE_BOUND_PATTERN, r"\1")
    for short_text, text in spellings.items():
        is_match = pyarrow.compute.equal(short_values, short_text)
        values = pyarrow.compute.if_else(is_match, pa.scalar(text, values.type), values)
    return values


def match_cell_spellings(option: str, values: Column) -> str:
    """Spells each interval in a command-line `option` as `values` do."""
    spellings = {_shorten_bounds(text): text for text in values.unique().drop_null().to_pylist()}
    return INTERVAL_PATTERN.sub(lambda match: spellings.get(_shorten_bounds(match[0]), match[0]), option)


def _shorten_bounds(text: str) -> str:
    return re.sub(WHOLE_BOUND_PATTERN, r"\1", text)


def _iterate_document_texts(document: Mapping[str, Any], column_name: str) -> Iterator[str]:
    """Yields the categories, strata, filter values and missing values of one column in a job or a policy."""
    settings = get_settings(document)
    match settings.get("missing_values"):
        case dict(entries):
            lists = [texts for key in (column_name, "*") if isinstance(texts := entries.get(key), list)]
            # Of two spellings that are both missing, either serves.
            yield from {_shorten_bounds(str(text)): str(text) for texts in lists for text in texts}.values()
    treatment = settings.get("treatment")
    is_strata_column = isinstance(treatment, dict) and treatment.get("strata") == column_name
    for member in _iterate_objects(document):
        keys = ["stratum"] if is_strata_column else []
        if column_name in (member.get("feature"), member.get("column")):
            keys += ["category", "value", "text"]
        yield from (member[key] for key in keys if isinstance(member.get(key), str))


def _iterate_objects(value: object) -> Iterator[dict[str, Any]]:
    if isinstance(value, dict):
        yield value
        value = list(value.values())
    if isinstance(value, list):
        for element in value:
            yield from _iterate_objects(element)
