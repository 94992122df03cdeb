"""list_iceberg_files on a mock table, because the environment's Python has no build of PyIceberg."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from exactsplit import RefusedError, list_iceberg_files


def create_schema(**field_ids):
    return SimpleNamespace(fields=[SimpleNamespace(name=name, field_id=value) for name, value in field_ids.items()])


def create_mock_table(uris=("/data/0.parquet",), file_format="PARQUET", delete_files=(), old_field_id=1):
    table = Mock()
    table.schemas.return_value = {0: create_schema(x=old_field_id, dropped=2), 1: create_schema(x=1, added=3)}
    table.scan().projection.return_value = table.schemas()[1]
    table.scan().plan_files.return_value = [
        Mock(file=Mock(file_path=uri, file_format=file_format), delete_files=delete_files) for uri in uris
    ]
    return table


def test_converts_uris_of_the_snapshot_without_decoding_them():
    table = create_mock_table(["s3a://bucket/1.parquet", "file:///data/tier=a%2Fb/0.parquet"])
    assert list_iceberg_files(table, snapshot_id=7) == ["/data/tier=a%2Fb/0.parquet", "s3://bucket/1.parquet"]
    table.scan.assert_called_with(snapshot_id=7)


@pytest.mark.parametrize(
    ("table", "message"),
    [
        (create_mock_table(delete_files=[Mock()]), "row-level deletes"),
        (create_mock_table(file_format="ORC"), "not a Parquet file"),
        (create_mock_table(old_field_id=4), "'x' has identified another column"),
        ("warehouse/loans", "expected a pyiceberg.table.Table"),
    ],
)
def test_refuses_table_that_differs_from_its_files(table, message):
    with pytest.raises(RefusedError, match=message):
        list_iceberg_files(table)
