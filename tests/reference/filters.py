"""The conditions of input.filter."""

import operator
import re
from decimal import Decimal
from itertools import accumulate
from typing import Any

import numpy as np
import pyarrow as pa
from canonical import format_number
from dataset import CellReader, InputError
from search import Document

COMPARISONS = {
    "==": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
MIN_ROUNDED_INTEGER = 2**53


def has_integer_operand(condition: Document, reader_version: int) -> bool:
    value = condition["value"]
    return reader_version >= 3 and type(value) is int and -(2**63) <= value < 2**64


def normalize_condition(condition: Document, reader_version: int) -> Document:
    value = condition["value"]
    if isinstance(value, str):
        operand = {"text": value.strip(" \t")}
    else:
        operand = {"number": str(value) if has_integer_operand(condition, reader_version) else format_number(value)}
    return {"column": condition["column"], "op": condition["op"]} | operand


def evaluate_tie(condition: Document, cell: Any) -> bool:
    """Compare a cell that shares its float64 with the operand, which is at least MIN_ROUNDED_INTEGER in magnitude."""
    compare = COMPARISONS[condition["op"]]
    text = str(cell).strip(" \t")
    is_whole_decimal = isinstance(cell, Decimal) and cell.as_tuple().exponent == 0
    is_integer = (is_whole_decimal or isinstance(cell, (int, str))) and re.fullmatch(r"[+-]?[0-9]+(\.0+)?", text)
    if is_integer and has_integer_operand(condition, 3):
        return compare(int(Decimal(text)), condition["value"])
    if (str(int(Decimal(text))) if is_integer else format_number(float(cell))) != normalize_condition(condition, 3)[
        "number"
    ]:
        raise InputError(f"column {condition['column']!r}: value {text} cannot be compared with the operand")
    return compare(0, 0)


def evaluate_condition(
    condition: Document, tables: list[pa.Table], reader: CellReader, reader_version: int
) -> np.ndarray:
    """Return the mask of rows that meet the job's condition. A missing value meets none."""
    compare = COMPARISONS[condition["op"]]
    if not isinstance(value := condition["value"], str):
        numbers = reader.read_numbers(tables, condition["column"])
        mask = ~np.isnan(numbers) & compare(numbers, float(value))
        if reader_version >= 3 and abs(value) >= MIN_ROUNDED_INTEGER:
            cells = [cell for table in tables for cell in table[condition["column"]].to_pylist()]
            for index in np.flatnonzero(numbers == float(value)):
                mask[index] = evaluate_tie(condition, cells[index])
        return mask
    operand = reader.normalize_category(value.strip(" \t"))
    texts = reader.read_categories(tables, condition["column"])
    return np.array([text != "" and compare(text, operand) for text in texts], bool)


def filter_tables(
    conditions: list[Document], tables: list[pa.Table], reader: CellReader, reader_version: int
) -> list[pa.Table]:
    if not conditions:
        return tables
    mask = np.all([evaluate_condition(condition, tables, reader, reader_version) for condition in conditions], axis=0)
    masks = np.split(mask, list(accumulate(map(len, tables[:-1]))))
    return [table.filter(table_mask) for table, table_mask in zip(tables, masks, strict=True)]
