"""list_iceberg_files on a mock table, because the environment's Python has no build of PyIceberg."""

from datetime import date
from decimal import Decimal
from types import SimpleNamespace
from unittest.mock import Mock

import pandas as pd
import pyarrow as pa
import pyarrow.parquet
import pytest
from exactsplit import RefusedError, list_iceberg_files

STRING = pa.string()


def create_field(name, field_id, field_type=STRING):
    return pa.field(name, field_type, metadata={"PARQUET:field_id": str(field_id)} if field_id else None)


def create_file(uri="/data/0.parquet", partition=(), file_format="PARQUET", delete_files=()):
    file = Mock(file_path=uri, file_format=file_format, spec_id=0, partition=partition)
    return Mock(file=file, delete_files=delete_files)


def create_mock_table(
    *files, stored_name="x", stored_field_id=1, mapped_field_id=None, transform="identity", partition_type=STRING
):
    """The table has the columns x and p, and is partitioned by p. Its files have only `stored_name`."""
    footer = pa.BufferOutputStream()
    pyarrow.parquet.write_metadata(pa.schema([create_field(stored_name, stored_field_id)]), footer)
    content = footer.getvalue()
    table = Mock()
    table.io.new_input().open = lambda: pa.BufferReader(content)
    table.name_mapping.return_value = mapped_field_id and [SimpleNamespace(field_id=mapped_field_id, names=["x"])]
    table.specs.return_value = {0: Mock(fields=[Mock(source_id=2, transform=transform)])}
    table.scan().projection().as_arrow.return_value = [create_field("x", 1), create_field("p", 2, partition_type)]
    table.scan().plan_files.return_value = files or [create_file()]
    return table


def test_converts_uris_of_the_snapshot_without_decoding_them():
    table = create_mock_table(create_file("s3a://bucket/1.parquet"), create_file("file:///p=a%2Fb/0.parquet", ["a/b"]))
    assert list_iceberg_files(table, snapshot_id=7) == ["/p=a%2Fb/0.parquet", "s3://bucket/1.parquet"]
    table.scan.assert_called_with(snapshot_id=7)


def test_accepts_migrated_files_whose_directories_agree_with_the_manifest():
    file = create_file("/p=2024-01-02/0.parquet", [(date(2024, 1, 2) - date(1970, 1, 1)).days])
    table = create_mock_table(file, stored_field_id=None, mapped_field_id=1, partition_type=pa.date32())
    assert list_iceberg_files(table) == ["/p=2024-01-02/0.parquet"]


def test_accepts_directory_of_null_partition():
    assert list_iceberg_files(create_mock_table(create_file("/p=null/0.parquet", [None]))) == ["/p=null/0.parquet"]


@pytest.mark.parametrize("fields", [[], [create_field("renamed", 1)]], ids=["dropped", "renamed"])
def test_job_cannot_read_column_that_only_the_files_have(fields):
    table = create_mock_table()
    table.scan().projection().as_arrow.return_value = [*fields, create_field("p", 2)]
    with pytest.raises(RefusedError, match="'x', which the table has dropped or renamed"):
        list_iceberg_files(table)
    with pytest.raises(RefusedError, match="it has no column 'x'"):
        list_iceberg_files(table, columns=["p", "x"])
    assert list_iceberg_files(table, columns=["p"]) == ["/data/0.parquet"]


@pytest.mark.parametrize(
    ("table", "message"),
    [
        (create_mock_table(create_file(delete_files=[Mock()])), "row-level deletes"),
        (create_mock_table(create_file(file_format="ORC")), "not a Parquet file"),
        (create_mock_table(stored_field_id=4), "'x' identifies another column"),
        (create_mock_table(stored_field_id=None, mapped_field_id=4), "'x' identifies another column"),
        (create_mock_table(create_file("/p=uk/0.parquet", ["eu"])), "partition value p='eu'"),
        (create_mock_table(create_file("/p=null/0.parquet", ["null"])), "partition value p='null'"),
        (create_mock_table(create_file("/p=none/0.parquet", [None])), "partition value p=None"),
        (create_mock_table(create_file("/p=1.10/0.parquet", ["1.10"])), "would be read as numbers"),
        (create_mock_table(create_file("/p=eu/0.parquet", ["eu"]), transform="truncate[2]"), "no partition column"),
        ("warehouse/loans", "expected a pyiceberg.table.Table"),
    ],
)
def test_refuses_table_that_differs_from_its_files(table, message):
    with pytest.raises(RefusedError, match=message):
        list_iceberg_files(table)


@pytest.mark.parametrize(
    ("partition_type", "texts"),
    [(pa.int32(), ["00"]), (pa.timestamp("us"), ["1970-01-01 00:00:00", "1970-01-01 00:00:00.000000"])],
)
def test_refuses_partition_spellings_that_would_change_categories(partition_type, texts):
    paths = sorted(f"/p={text}/0.parquet" for text in texts)
    table = create_mock_table(*(create_file(path, [0]) for path in paths), partition_type=partition_type)
    with pytest.raises(RefusedError, match="partition column 'p'.*noncategorical_partitions"):
        list_iceberg_files(table)
    assert list_iceberg_files(table, noncategorical_partitions=["p"]) == paths


@pytest.mark.parametrize(
    ("partition_type", "values_by_text"),
    [
        (pa.float64(), {"1000000000000000000000": 1e21}),
        (pa.decimal128(22, 20), {text: Decimal(text) for text in ("0.10000000000000000001", "2.5")}),
        (pa.binary(), {"1.50": b"1.50"}),
    ],
    ids=str,
)
def test_refuses_partition_that_would_be_read_as_another_type(partition_type, values_by_text):
    files = [create_file(f"/p={text}/0.parquet", [value]) for text, value in values_by_text.items()]
    with pytest.raises(RefusedError, match="partition column 'p'"):
        list_iceberg_files(create_mock_table(*files, partition_type=partition_type))


@pytest.mark.parametrize(
    ("name", "stored_name"),
    [("loan amount", "loan_x20amount"), ("30_day_late", "_30_day_late"), ("%größe: 0", "_x25größe_x3A_x200")],
)
def test_accepts_escaped_column_name(name, stored_name):
    table = create_mock_table(stored_name=stored_name)
    table.scan().projection().as_arrow.return_value = [create_field(name, 1)]
    assert list_iceberg_files(table) == list_iceberg_files(table, columns=[stored_name]) == ["/data/0.parquet"]
    with pytest.raises(RefusedError, match=f"stores the column '{name}' as '{stored_name}'"):
        list_iceberg_files(table, columns=[name])
    table.scan().projection().as_arrow.return_value = [create_field(name, 4)]
    with pytest.raises(RefusedError, match="identifies another column"):
        list_iceberg_files(table, columns=[stored_name])


def test_checks_directory_of_escaped_column_only_if_job_may_read_it():
    table = create_mock_table(
        create_file("/loan-type=a+b/0.parquet", ["a b"]), stored_name="loan_x2Dtype", stored_field_id=2
    )
    table.scan().projection().as_arrow.return_value = [create_field("loan-type", 2)]
    for columns in (None, ["loan-type"]):
        with pytest.raises(RefusedError, match="partition value loan-type='a b'"):
            list_iceberg_files(table, columns=columns)
    assert list_iceberg_files(table, columns=["loan_x2Dtype"]) == ["/loan-type=a+b/0.parquet"]


def test_columns_may_be_a_pandas_index():
    assert list_iceberg_files(create_mock_table(), columns=pd.Index(["x", "p"])) == ["/data/0.parquet"]


def test_ignores_field_id_of_unused_escaped_column():
    table = create_mock_table(stored_name="a_x20b")
    table.scan().projection().as_arrow.return_value = [create_field("a b", 4), create_field("p", 2)]
    assert list_iceberg_files(table, columns=["p"]) == ["/data/0.parquet"]
    with pytest.raises(RefusedError, match="identifies another column"):
        list_iceberg_files(table)
