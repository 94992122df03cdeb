"""Seeded cases of column type, spelling, operator and missing_values, each in CSV, Parquet and partition directories.

Every layout must keep exactly the rows whose typed values meet the condition, or refuse the job.
"""

import csv
import json
import operator
import random
from dataclasses import dataclass, field
from datetime import UTC, date, datetime
from decimal import Decimal
from urllib.parse import quote

import pyarrow as pa
import pyarrow.parquet
import pytest
from support.program import start_command

OPERATORS = {
    "==": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}
CASE_COUNT = 30  # For each column type.


def format_german(value):
    return f"{value:,}".translate(str.maketrans(",.", ".,"))


@dataclass
class ColumnType:
    values: list
    arrow_types: list
    literal_spellings: list  # Functions that return a value's JSON in a filter or in missing_values.
    csv_spellings: list = field(default_factory=lambda: [(str, {})])  # Functions with the input.csv that they need.
    has_exact_missing_values: bool = True


NUMBER_SPELLINGS = [
    (str, {}),
    ("{:,}".format, {"thousands_separator": ","}),
    ("${}".format, {"number_symbols": ["$"]}),
    (format_german, {"decimal_separator": ",", "thousands_separator": "."}),
]
COLUMN_TYPES = {
    "integer": ColumnType(
        [-1, 0, 99, 1200, 99001],
        [pa.int32(), pa.int64(), pa.float64(), pa.decimal128(20, 2)],
        [int, float, str, "{:.1f}".format],
        [*NUMBER_SPELLINGS, ("{:.2f}".format, {})],
    ),
    "large integer": ColumnType(
        [10**18 + offset for offset in (-1001, -1, 1, 2, 1001)],
        [pa.int64(), pa.uint64(), pa.decimal128(38, 0), pa.decimal128(38, 2)],
        [int, str],
        NUMBER_SPELLINGS,
        has_exact_missing_values=False,
    ),
    "decimal": ColumnType(
        [Decimal(text) for text in ("-0.10", "0.00", "1.50", "2.25", "1234.50")],
        [pa.decimal128(9, 2), pa.decimal128(38, 18), pa.float64()],
        [float, str, lambda value: str(float(value))],
        [*NUMBER_SPELLINGS, (lambda value: str(float(value)), {})],
    ),
    "boolean": ColumnType(
        [False, True],
        [pa.bool_()],
        [bool, str, lambda value: str(int(value))],
        [(str, {}), (lambda x: f"{x}".upper(), {})],
        has_exact_missing_values=False,
    ),
    "date": ColumnType(
        [date(1900, 1, 1), date(2022, 12, 31), date(2023, 7, 1), date(2023, 7, 10), date(2024, 1, 2)],
        [pa.date32(), pa.timestamp("ms"), pa.timestamp("us", "UTC"), pa.string()],
        [str, "{}T00:00:00".format, "{:%Y/%m/%d}".format],
        [(notation.format, {}) for notation in ("{}", "{:%Y%m%d}", "{:%m/%d/%Y}", "{} 00:00:00", "{} 00:00:00 UTC")],
    ),
    "timestamp": ColumnType(
        [datetime(2023, 7, day, hour, tzinfo=UTC) for day, hour in ((1, 0), (1, 9), (1, 15), (2, 0), (10, 1))],
        [pa.timestamp("ms", "UTC"), pa.timestamp("ns", "UTC")],
        [datetime.isoformat, "{:%F %T}".format, "{:%FT%T.000Z}".format],
        [(notation.format, {}) for notation in ("{}", "{:%F %T}", "{:%F %T UTC}", "{:%FT%TZ}")],
    ),
    "text": ColumnType(
        ["NA", "a b", "mail", "web", "é"], [pa.string(), pa.binary()], [str], [(str, {}), (" {}".format, {})]
    ),
}


def write_layouts(directory, column_type, generator):
    """Value i is in 2^i rows, and one row is null. Returns the `input` of each layout."""
    cells = [value for index, value in enumerate(column_type.values) for _ in range(2**index)] + [None]
    format_cell, csv_options = generator.choice(column_type.csv_spellings)
    with open(directory / "rows.csv", "w", newline="") as file:
        rows = [["" if cell is None else format_cell(cell), 1] for cell in cells]
        csv.writer(file, delimiter=";").writerows([["cell", "accepted"], *rows])
    arrow_type = generator.choice(column_type.arrow_types)
    column = pa.array(cells)
    column = (
        column.cast(pa.string()) if pa.types.is_decimal(arrow_type) or pa.types.is_floating(arrow_type) else column
    ).cast(arrow_type)
    pyarrow.parquet.write_table(pa.table({"cell": column, "accepted": [1] * len(cells)}), directory / "rows.parquet")
    for index, text in enumerate(column.unique().cast(pa.string()).to_pylist()):
        partition = directory / "partitions" / f"cell={quote(text or '__HIVE_DEFAULT_PARTITION__')}"
        partition.mkdir(parents=True)
        pyarrow.parquet.write_table(pa.table({"accepted": [1] * (2**index if text else 1)}), partition / "part.parquet")
    return [{"paths": ["rows.csv"], "csv": csv_options}, {"paths": ["rows.parquet"]}, {"paths": ["partitions"]}]


@pytest.mark.parametrize("type_name", COLUMN_TYPES)
def test_each_layout_keeps_the_right_rows_or_refuses(cluster, tmp_path, type_name):
    column_type = COLUMN_TYPES[type_name]
    generator = random.Random(type_name)
    accepted_count = 0
    for case_index in range(CASE_COUNT):
        directory = tmp_path / str(case_index)
        directory.mkdir()
        operator_name, operand = generator.choice(list(OPERATORS)), generator.choice(column_type.values)
        missing_values = generator.sample(
            column_type.values, generator.randrange(2) * column_type.has_exact_missing_values
        )
        literals = [generator.choice(column_type.literal_spellings)(value) for value in [operand, *missing_values]]
        expected_row_count = sum(
            2**index
            for index, value in enumerate(column_type.values)
            if value not in missing_values and OPERATORS[operator_name](value, operand)
        )
        policies = set()
        for layout in write_layouts(directory, column_type, generator):
            job = {
                "input": layout | {"filter": [{"column": "cell", "op": operator_name, "value": literals[0]}]},
                "label": {"column": "accepted"},
                "missing_values": {"cell": literals[1:] + ["k.A."] * (case_index % 2)},
                "min_treatment_rows": 1,
            }
            (directory / "job.json").write_text(json.dumps(job))
            process = start_command("run", directory / "job.json", *cluster.arguments)
            policy, message = process.communicate()
            if process.returncode == 2 and ('"cell"' in message or "$.input.filter[0].value" in message):
                continue
            assert process.returncode == 0 or "removes all" in message, message
            row_count = 0 if "removes all" in message else json.loads(policy)["row_count"]
            assert row_count == expected_row_count, (directory, job)
            policies.add(policy)
            accepted_count += 1
        assert len(policies) <= 1
    assert accepted_count >= CASE_COUNT // 2
