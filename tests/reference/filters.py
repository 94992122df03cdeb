"""The conditions of input.filter."""

import operator
import re
from datetime import date
from decimal import Decimal
from typing import Any

import numpy as np
import pyarrow as pa
from canonical import format_number
from dataset import (
    BOOLEAN_TOKENS,
    NUMBER_PATTERN,
    CellReader,
    InputError,
    is_csv_table,
    parse_declared_date,
    parse_interval,
    parse_time,
    shorten_interval,
)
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


def parse_infinity(value: Any) -> float | None:
    is_infinite = isinstance(value, str) and re.fullmatch(r"[+-]?inf(inity)?", value.strip(" \t").lower())
    return float(value) if is_infinite else None


def convert_infinite_operands(condition: Document, types: Document, reader_version: int) -> Document:
    """A string such as "-inf" is a number for a column of that type, and in an ordering of an undeclared one."""
    column_type, value = types.get(condition["column"]), condition["value"]
    is_bound = column_type is None and reader_version >= 6 and condition["op"] not in ("==", "!=", "in")
    if column_type != "number" and not is_bound:
        return condition
    if condition["op"] == "in":
        return condition | {"value": [parse_infinity(element) or element for element in value]}
    return condition | {"value": parse_infinity(value) or value}


def list_equalities(condition: Document) -> list[Document]:
    return [condition | {"op": "==", "value": value} for value in condition["value"]]


def normalize_condition(condition: Document, reader_version: int) -> Document:
    value = condition["value"]
    if condition["op"] == "in":
        elements = [normalize_condition(element, reader_version) for element in list_equalities(condition)]
        key = "text" if "text" in elements[0] else "number"
        operand = {key: [element[key] for element in elements]}
    elif isinstance(value, str):
        operand = {"text": value.strip(" \t")}
    else:
        operand = {"number": str(value) if has_integer_operand(condition, reader_version) else format_number(value)}
    return {"column": condition["column"], "op": condition["op"]} | operand


def evaluate_tie(condition: Document, cell: Any, reader_version: int) -> bool:
    """Compare a cell that shares its float64 with the operand, which is at least MIN_ROUNDED_INTEGER in magnitude."""
    text = str(cell).strip(" \t")
    if reader_version >= 4:
        has_digits = not isinstance(cell, float)
        is_exact = has_digits and (isinstance(cell, Decimal) or "e" not in text.lower())
    else:
        is_whole = isinstance(cell, (int, str)) or (isinstance(cell, Decimal) and cell.as_tuple().exponent == 0)
        has_digits = is_exact = is_whole and bool(re.fullmatch(r"[+-]?[0-9]+(\.0+)?", text))
    number = Decimal(text if has_digits else format_number(float(cell)))
    operand = Decimal(normalize_condition(condition, reader_version)["number"])
    if number != operand and not (is_exact and has_integer_operand(condition, reader_version)):
        raise InputError(f"column {condition['column']!r}: value {text} cannot be compared with the operand")
    return COMPARISONS[condition["op"]](number, operand)


def parse_spelling(text: str) -> Decimal | None:
    """Return the finite number that a text spells. Codes such as 12E3 spell none."""
    text = text.lower()
    if text in BOOLEAN_TOKENS:
        return Decimal(BOOLEAN_TOKENS[text])
    is_number = NUMBER_PATTERN.fullmatch(text) and not re.fullmatch(r"[0-9]+e[0-9]+|.*inf.*", text)
    return Decimal(text) if is_number else None


def evaluate_membership(condition: Document, table: pa.Table, reader: CellReader, reader_version: int) -> bool:
    errors = []
    for equality in list_equalities(condition):
        try:
            if evaluate_cell(equality, table, reader, reader_version):
                return True
        except InputError as error:
            errors.append(error)
    if errors:
        raise errors[0]
    return False


def evaluate_cell(condition: Document, table: pa.Table, reader: CellReader, reader_version: int) -> bool:
    """Return whether the first row of `table` meets the condition. A missing value meets none."""
    if condition["op"] == "in":
        return evaluate_membership(condition, table, reader, reader_version)
    name, value, compare = condition["column"], condition["value"], COMPARISONS[condition["op"]]
    cell = table[name][0].as_py()
    if not isinstance(value, str):
        number = reader.read_numbers([table], name)[0]
        if reader_version >= 3 and MIN_ROUNDED_INTEGER <= abs(value) < np.inf and number == float(value):
            return evaluate_tie(condition, cell, reader_version)
        return not np.isnan(number) and compare(number, float(value))
    if reader.types.get(name) == "text":
        text = reader.read_categories([table], name)[0]
        return text != "" and compare(text, value.strip(" \t"))
    if name in reader.types:
        if not (operand_time := parse_declared_date(value.strip(" \t"), reader.types[name])):
            raise InputError(f"column {name!r}: {value!r} is not of the type {reader.types[name]}")
        time = reader.read_time(cell, name)
        return time is not None and compare(time, operand_time)
    operand = reader.normalize_category(value.strip(" \t"))
    time = parse_time(cell) if reader_version >= 4 and "-" in operand else None
    if time and time in map(parse_time, reader.missing_values.get(name, [])):
        return False
    if isinstance(cell, date):
        if not (operand_time := parse_time(operand)):
            raise InputError(f"column {name!r}: {operand!r} is not an ISO 8601 date")
        return compare(parse_time(cell), operand_time)
    text = reader.read_categories([table], name)[0]
    if reader_version >= 4 and parse_interval(text) and parse_interval(operand):
        return compare(*((parse_interval(interval), shorten_interval(interval)) for interval in (text, operand)))
    if reader_version >= 4 and condition["op"] in ("==", "!=") and text not in ("", operand):
        digits = {value.lower().replace("-", "") for value in (text, operand)}
        if len(digits) == 1 and re.fullmatch("[0-9a-f]{32}", digits.pop()):
            raise InputError(f"column {name!r}: {text!r} and {operand!r} are two spellings of one UUID")
    parse = parse_infinity if reader_version >= 6 and parse_infinity(operand) else parse_spelling
    is_respelled = text != operand and parse(text) is not None and parse(text) == parse(operand)
    if reader_version >= 4 and reader.format_version >= 2 and condition["op"] in ("==", "!=") and is_respelled:
        if is_csv_table(table):
            raise InputError(f"column {name!r}: {text!r} and {operand!r} are two spellings of one number")
        if not isinstance(cell, (str, bytes)):
            return compare(0, 0)
    return text != "" and compare(text, operand)


def evaluate_filter(
    conditions: list[Document], table: pa.Table, reader: CellReader, reader_version: int
) -> tuple[np.ndarray, dict[int, InputError]]:
    """Return a mask of the rows that no condition removes, and the errors of the cells that cannot be compared."""
    mask = np.ones(len(table), bool)
    errors = {}
    for condition in conditions:
        if condition["column"] not in table.column_names:
            continue  # The caller refuses the file if any of its rows remain.
        results: dict[Any, bool | InputError] = {}
        column = table.select([condition["column"]])
        for index, cell in enumerate(column[0].to_pylist()):
            if cell not in results:
                try:
                    results[cell] = evaluate_cell(condition, column.slice(index, 1), reader, reader_version)
                except InputError as error:
                    results[cell] = error
            if isinstance(result := results[cell], InputError):
                errors[index] = result
            elif not result:
                mask[index] = False
    return mask, errors


def filter_table(conditions: list[Document], table: pa.Table, reader: CellReader, reader_version: int) -> pa.Table:
    """A cell that cannot be compared refuses the job, unless another condition removes its row."""
    mask, errors = evaluate_filter(conditions, table, reader, reader_version)
    for index, result in errors.items():
        if mask[index]:
            raise result
    return table.filter(mask)


def filter_tables(
    conditions: list[Document], tables: list[pa.Table], reader: CellReader, reader_version: int
) -> list[pa.Table]:
    return [filter_table(conditions, table, reader, reader_version) for table in tables] if conditions else tables
