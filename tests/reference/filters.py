"""The conditions of input.filter."""

import operator
from itertools import accumulate

import numpy as np
import pyarrow as pa
from canonical import format_number
from dataset import CellReader
from search import Document

COMPARISONS = {
    "==": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}


def normalize_condition(condition: Document) -> Document:
    value = condition["value"]
    operand = {"text": value.strip(" \t")} if isinstance(value, str) else {"number": format_number(value)}
    return {"column": condition["column"], "op": condition["op"]} | operand


def evaluate_condition(condition: Document, tables: list[pa.Table], reader: CellReader) -> np.ndarray:
    """Return the mask of rows that meet the normalized condition. A missing value meets none."""
    compare = COMPARISONS[condition["op"]]
    if "number" in condition:
        numbers = reader.read_numbers(tables, condition["column"])
        return ~np.isnan(numbers) & compare(numbers, float(condition["number"]))
    operand = reader.normalize_category(condition["text"])
    texts = reader.read_categories(tables, condition["column"])
    return np.array([text != "" and compare(text, operand) for text in texts], bool)


def filter_tables(conditions: list[Document], tables: list[pa.Table], reader: CellReader) -> list[pa.Table]:
    if not conditions:
        return tables
    mask = np.all([evaluate_condition(condition, tables, reader) for condition in conditions], axis=0)
    masks = np.split(mask, list(accumulate(map(len, tables[:-1]))))
    return [table.filter(table_mask) for table, table_mask in zip(tables, masks, strict=True)]
