"""Gives an interval one spelling in a DataFrame, a job and a policy. The program's filters equate both spellings.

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

BOUND_PATTERN = r"([-+]?([0-9]+(\.[0-9]+)?([eE][-+]?[0-9]+)?|(?ai:inf|infinity)))?"
INTERVAL_PATTERN = re.compile(rf"[(\[]{BOUND_PATTERN}, ?{BOUND_PATTERN}[)\]]")
WHOLE_BOUND_PATTERN = r"\.0([,)\]])"


def has_intervals(column: pd.Series) -> bool:
    values = column.cat.categories if isinstance(column.dtype, pd.CategoricalDtype) else column
    if values.dtype == object:
        is_candidate = pd.api.types.infer_dtype(values).startswith(("interval", "mixed"))
        return is_candidate and any(isinstance(value, pd.Interval) for value in values)
    return isinstance(values.dtype, pd.IntervalDtype)


def match_document_spellings(
    values: Column, column_name: str, documents: Collection[Mapping[str, Any]], *, has_distinct_spellings: bool
) -> Column:
    """Spells each interval of a column as the jobs or policies in `documents` do.

    Unless `has_distinct_spellings` is set, the program matches a split's category in another document's spelling, or
    refuses the rows.
    """
    spellings: dict[str, str] = {}
    category_spellings: dict[str, str] = {}
    for document in documents:
        document_spellings: dict[str, str] = {}
        for key, text in _iterate_document_texts(document, column_name):
            short_text = _shorten_bounds(text)
            other_text = document_spellings.setdefault(short_text, text)
            if key == "category" and not has_distinct_spellings:
                category_spellings.setdefault(short_text, text)
            elif other_text == text:
                other_text = spellings.setdefault(short_text, text)
            if other_text != text:
                raise RefusedError(
                    f"one interval of column {column_name!r} is spelled both {other_text!r} and {text!r} in the job or "
                    "the policies; use one spelling, or train the policies on the same kind of bounds"
                )
    texts = values.drop_null().unique()
    short_texts = pa.array(map(_shorten_bounds, texts.to_pylist()), values.type)
    short_values = short_texts.take(pyarrow.compute.index_in(values, texts))
    has_two_spellings = len(short_texts.unique()) < len(texts)
    if has_two_spellings or any(_has_earlier_reader(document) for document in documents):
        values = short_values
    for short_text, text in (category_spellings | spellings).items():
        is_match = pyarrow.compute.equal(short_values, short_text)
        values = pyarrow.compute.if_else(is_match, pa.scalar(text, values.type), values)
    return values


def _has_earlier_reader(document: Mapping[str, Any]) -> bool:
    """Up to reader version 3, a DataFrame's intervals have no ".0", and filters compare bytes."""
    match document:
        case {"input": {"reader_version": 1 | 2 | 3}}:
            return True
    return False


def _shorten_bounds(text: str) -> str:
    return re.sub(WHOLE_BOUND_PATTERN, r"\1", text) if INTERVAL_PATTERN.fullmatch(text) else text


def _iterate_document_texts(document: Mapping[str, Any], column_name: str) -> Iterator[tuple[str, str]]:
    """Yields the key and text of each category, stratum, declared class and missing value of one column."""
    settings = get_settings(document)
    match settings.get("missing_values"):
        case dict(entries):
            lists = [texts for key in (column_name, "*") if isinstance(texts := entries.get(key), list)]
            # Of two spellings that are both missing, either serves.
            spellings = {_shorten_bounds(str(text)): str(text) for texts in lists for text in texts}
            yield from (("missing_values", text) for text in spellings.values())
    treatment = settings.get("treatment")
    is_strata_column = isinstance(treatment, dict) and treatment.get("strata") == column_name
    for member in _iterate_objects(document):
        keys = ["stratum"] if is_strata_column else []
        if member.get("feature") == column_name:
            keys.append("category")
        if member.get("column") == column_name:
            keys += ["negative", "positive"]
            if isinstance(declared_values := member.get("values"), list):
                yield from (("values", text) for text in declared_values if isinstance(text, str))
        yield from ((key, member[key]) for key in keys if isinstance(member.get(key), str))


def _iterate_objects(value: object) -> Iterator[dict[str, Any]]:
    if isinstance(value, dict):
        yield value
        value = list(value.values())
    if isinstance(value, list):
        for element in value:
            yield from _iterate_objects(element)
