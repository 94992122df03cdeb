"""Each Parquet and Arrow type is read as its values, or refused with its column's name."""

import datetime
import json
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet
import pytest
from support.jobs import create_job, create_table, write_job
from support.program import run_command

ROW_COUNT = 1200
INTEGERS = pa.array(np.arange(ROW_COUNT) % 4)
TEXTS = INTEGERS.cast(pa.string())


def create_extension_table(name, storage):
    table = create_table(ROW_COUNT)
    return table.append_column(pa.field("value", storage.type, metadata={"ARROW:extension:name": name}), storage)


def create_spark_table(type_name):
    schema = {"type": "struct", "fields": [{"name": "value", "type": type_name}, {"name": "interval", "type": {}}]}
    metadata = {"org.apache.spark.sql.parquet.row.metadata": json.dumps(schema)}
    return create_table(ROW_COUNT, value=INTEGERS).replace_schema_metadata(metadata)


def create_value_table(values):
    return create_table(ROW_COUNT, value=values)


def write_value_job(directory, table, is_categorical=True, **members):
    job = create_job(features=["x", "value"], categorical=["value"] * is_categorical, **members)
    return write_job(directory, job, [table])


READABLE_TABLES = {
    **{
        str(value_type): lambda value_type=value_type: create_value_table(INTEGERS.cast(value_type))
        for value_type in [pa.int8(), pa.uint16(), pa.uint32(), pa.uint64(), pa.float16(), pa.float32(), pa.float64()]
    },
    **{
        str(value_type): lambda value_type=value_type: create_value_table(TEXTS.cast(value_type))
        for value_type in [
            *[pa.decimal128(5, 2), pa.decimal128(38, 18), pa.decimal256(60, 0)],
            *[pa.large_string(), pa.string_view(), pa.binary(), pa.large_binary(), pa.binary(1), pa.json_()],
        ]
    },
    "dictionary": lambda: create_value_table(INTEGERS.dictionary_encode()),
    "R labels": lambda: create_extension_table("arrow.r.vctrs", INTEGERS),
    "text extension": lambda: create_extension_table("other.code", TEXTS),
    "Spark long": lambda: create_spark_table("long"),
}

WRITER_TYPE_TABLES = {
    **{
        f"duration[{unit}]": lambda unit=unit: create_value_table(INTEGERS.cast(pa.duration(unit)))
        for unit in ["s", "ms", "us", "ns"]
    },
    "duration": lambda: create_value_table(INTEGERS.cast(pa.duration("s")).dictionary_encode()),
    "pandas.period": lambda: pa.Table.from_pandas(
        create_table(ROW_COUNT).to_pandas().assign(value=pd.PeriodIndex.from_ordinals(INTEGERS.to_numpy(), freq="M"))
    ),
    "other.integer": lambda: create_extension_table("other.integer", INTEGERS),
    "other.bytes": lambda: create_extension_table("other.bytes", TEXTS.cast(pa.binary())),
    "interval day to second": lambda: create_spark_table("interval day to second"),
}

OTHER_VALUES = {
    "date": pa.array([datetime.date(2023, 7, 1)], pa.date64()),
    "time": pa.array([datetime.time(1)], pa.time32("s")),
    "timestamp": pa.array([1], pa.timestamp("s")),
    "list": pa.array([[1]]),
    "map": pa.array([[("a", 1)]], pa.map_(pa.string(), pa.int8())),
    "interval": pa.array(pd.arrays.IntervalArray.from_breaks([0, 1])),
    "tensor": pa.FixedShapeTensorArray.from_numpy_ndarray(np.ones((1, 1))),
}


@pytest.mark.parametrize("is_categorical", [False, True])
@pytest.mark.parametrize("name", READABLE_TABLES)
def test_reads_type_as_its_values(cluster, tmp_path, name, is_categorical):
    expected = cluster.compute_policy(write_value_job(tmp_path / "a", create_value_table(INTEGERS), is_categorical))
    assert cluster.compute_policy(write_value_job(tmp_path / "b", READABLE_TABLES[name](), is_categorical)) == expected


@pytest.mark.parametrize("is_categorical", [False, True])
def test_reads_bool8_as_its_integers(cluster, tmp_path, is_categorical):
    integers = pa.array(np.arange(ROW_COUNT) % 2, pa.int8())
    expected = cluster.compute_policy(write_value_job(tmp_path / "a", create_value_table(integers), is_categorical))
    table = create_value_table(pa.ExtensionArray.from_storage(pa.bool8(), integers))
    assert cluster.compute_policy(write_value_job(tmp_path / "b", table, is_categorical)) == expected


@pytest.mark.parametrize("name", WRITER_TYPE_TABLES)
def test_refuses_type_that_only_the_writer_records(cluster, tmp_path, name):
    table = WRITER_TYPE_TABLES[name]()
    message = f'column "value" has the unsupported type "{name}'
    assert message in cluster.read_refusal(write_value_job(tmp_path / "feature", table, is_categorical=False))
    job = create_job(input={"filter": [{"column": "value", "op": "!=", "value": "2023-07"}]})
    assert message in cluster.read_refusal(write_job(tmp_path / "filter", job, [table]))
    cluster.compute_policy(write_value_job(tmp_path / "version3", table, input={"reader_version": 3}))

    (tmp_path / "policy.json").write_text(cluster.compute_policy(write_job(tmp_path, create_job(), [table])))
    arguments = ["apply", tmp_path / "policy.json", tmp_path / "data", "--key=value", "--output", tmp_path / "output"]
    assert 'key column "value"' in run_command(*arguments, *cluster.arguments, exit_code=2).stderr


@pytest.mark.parametrize("name", OTHER_VALUES)
def test_refuses_other_type_only_if_it_is_used(cluster, tmp_path, name):
    table = create_value_table(pa.concat_arrays([OTHER_VALUES[name]] * ROW_COUNT))
    assert 'column "value" has an unsupported type' in cluster.read_refusal(write_value_job(tmp_path, table))
    cluster.compute_policy(write_job(tmp_path, create_job()))


def test_unknown_arrow_schema_refuses_only_fixed_length_bytes(cluster, tmp_path):
    table = create_value_table(TEXTS.cast(pa.binary(1)))
    job_path = write_value_job(tmp_path, table)
    with pyarrow.parquet.ParquetWriter(tmp_path / "data/part0.parquet", table.schema, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"ARROW:schema": "AAAA"})
    assert 'column "value" has the unsupported type' in cluster.read_refusal(job_path)
    cluster.compute_policy(write_job(tmp_path, create_job()))


def test_partition_directories_of_small_decimals_give_the_flat_policy(cluster, tmp_path):
    decimals = [Decimal(0), Decimal("1e-7"), Decimal("1.5")] * (ROW_COUNT // 3)
    table = create_value_table(pa.array(decimals, pa.decimal128(38, 18)))
    pyarrow.parquet.write_to_dataset(table, tmp_path / "data", partition_cols=["value"])
    job = create_job(features=["x", "value"], categorical=["value"])
    assert "declare it in types" in cluster.read_refusal(write_job(tmp_path, job))
    for members in ({"types": {"value": "number"}}, {"input": {"reader_version": 4}}):
        expected = cluster.compute_policy(write_job(tmp_path / "flat", job | members, [table]))
        assert cluster.compute_policy(write_job(tmp_path, job | members)) == expected


UNKNOWN_UNION_MEMBER = b"\x0c\x64"  # The header of a struct with the field id 50, in Thrift's compact protocol.


@pytest.mark.parametrize(
    ("values", "annotation"),
    [
        (TEXTS, b"\x4c\x1c"),  # STRING.
        (INTEGERS.cast(pa.timestamp("ns")), b"\x8c\x12\x1c\x3c"),  # The unit NANOS.
        (pa.array([[1]] * ROW_COUNT), b"\x4c\x3c"),  # LIST.
    ],
    ids=["leaf", "time_unit", "group"],
)
def test_unknown_logical_type_affects_only_its_column(cluster, tmp_path, values, annotation):
    job_path = write_job(tmp_path, create_job(features=["x"], categorical=[]), [create_value_table(values)])
    expected_policy = cluster.compute_policy(job_path)
    (path,) = tmp_path.rglob("*.parquet")
    content = path.read_bytes()
    start = len(content) - 8 - int.from_bytes(content[-8:-4], "little")
    index = content.index(annotation, content.index(b"value", start)) + len(annotation) - 1
    footer = content[start:index] + UNKNOWN_UNION_MEMBER + content[index + 1 : -8]
    path.write_bytes(content[:start] + footer + len(footer).to_bytes(4, "little") + b"PAR1")
    assert cluster.compute_policy(job_path) == expected_policy
    job_path.write_text(json.dumps(json.loads(job_path.read_text()) | {"features": ["x", "value"]}))
    assert 'column "value" has' in cluster.read_refusal(job_path)
