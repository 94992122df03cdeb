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
from .jobs import get_settings, iterate_column_names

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

    A column on which a policy splits keeps its texts or is refused, because only the program can tell whether training
    distinguished two spellings. With `has_distinct_spellings` it does not check that.

    A job's feature is refused unless it has one spelling, because the policy of a respelled column would route the
    DataFrame's CSV file unlike training.
    """
    has_split = is_feature = False
    declared_texts = []
    for document in documents:
        categories = set(iterate_categories(document.get("nodes"), column_name))
        has_split |= bool(categories)
        if "nodes" not in document:
            feature_names = iterate_column_names(document.get("features"), "features")
            is_feature |= column_name in feature_names and not _has_earlier_reader(document)
            categories = set(iterate_categories(document, column_name))
        elif not has_distinct_spellings:
            categories = set()
        declared_texts.append(_group_spellings({*categories, *_iterate_declared_texts(document, column_name)}))
    unique_values = values.drop_null().unique()
    texts = unique_values.to_pylist()
    column_spellings = _group_spellings(texts)
    merges_spellings = not has_split and len(column_spellings) < len(texts)
    uses_short_texts = merges_spellings or any(map(_has_earlier_reader, documents))

    def choose_spelling(text: str) -> str:
        short_text = _shorten_bounds(text)
        groups = [entry[short_text] for entry in declared_texts if short_text in entry]
        spellings = {text if text in group else min(group) for group in groups}
        spellings = spellings or {short_text if uses_short_texts else text}
        if has_split:
            spellings.add(text)
        if is_feature:
            spellings |= column_spellings[short_text]
        if len(spellings) > 1:
            raise RefusedError(
                f"one interval of column {column_name!r} is spelled both {min(spellings)!r} and {max(spellings)!r} in "
                "the DataFrame, the job or the policies; use one spelling, as .astype('interval[float64]') gives a "
                "column, or train again on the same kind of bounds"
            )
        return spellings.pop()

    return pa.array(list(map(choose_spelling, texts)), values.type).take(
        pyarrow.compute.index_in(values, unique_values)
    )


def _group_spellings(texts: Collection[str]) -> dict[str, set[str]]:
    groups: dict[str, set[str]] = {}
    for text in texts:
        groups.setdefault(_shorten_bounds(text), set()).add(text)
    return groups


def _has_earlier_reader(document: Mapping[str, Any]) -> bool:
    """Up to reader version 3, a DataFrame's intervals have no ".0", and filters compare bytes."""
    match document:
        case {"input": {"reader_version": 1 | 2 | 3}}:
            return True
    return False


def _shorten_bounds(text: str) -> str:
    return re.sub(WHOLE_BOUND_PATTERN, r"\1", text) if INTERVAL_PATTERN.fullmatch(text) else text


def iterate_categories(value: object, column_name: str) -> Iterator[str]:
    for member in _iterate_objects(value):
        if member.get("feature") == column_name and isinstance(member.get("category"), str):
            yield member["category"]


def _iterate_declared_texts(document: Mapping[str, Any], column_name: str) -> Iterator[str]:
    """Yields each stratum and declared class of one column."""
    treatment = get_settings(document).get("treatment")
    is_strata_column = isinstance(treatment, dict) and treatment.get("strata") == column_name
    for member in _iterate_objects(document):
        keys = ["stratum"] if is_strata_column else []
        if member.get("column") == column_name:
            keys += ["negative", "positive"]
            if isinstance(declared_values := member.get("values"), list):
                yield from (text for text in declared_values if isinstance(text, str))
        yield from (member[key] for key in keys if isinstance(member.get(key), str))


def _iterate_objects(value: object) -> Iterator[dict[str, Any]]:
    if isinstance(value, dict):
        yield value
        value = list(value.values())
    if isinstance(value, list):
        for element in value:
            yield from _iterate_objects(element)
