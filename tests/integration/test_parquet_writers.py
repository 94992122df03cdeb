"""Parquet files of other writers give the same policy as pyarrow's."""

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from support.jobs import create_job, create_table, write_job


@pytest.mark.parametrize("integer_type", [np.int32, np.uint32, np.int64, np.uint64])
def test_reads_duckdb_deltas_of_full_range_integers(cluster, tmp_path, integer_type):
    limits, row_count = np.iinfo(integer_type), 10_000
    values = np.random.default_rng(0).integers(limits.min, limits.max, row_count, integer_type)
    values[:4] = [limits.min, limits.max, 0, limits.min]
    ascending = np.arange(row_count, dtype=integer_type)
    ascending[5000] = limits.min
    table = create_table(row_count, x=pa.array(values, mask=np.arange(row_count) % 9 == 8), y=ascending)
    job = create_job(features=["x", "y", "channel"], max_bins=65535, tree={"criterion": "gini"})
    job_path, file_path = write_job(tmp_path, job), tmp_path / "data/duckdb.parquet"
    with duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1}) as connection:
        connection.register("source", table)
        connection.sql(f"COPY source TO '{file_path}' (PARQUET_VERSION V2)")
    assert "DELTA_BINARY_PACKED" in pyarrow.parquet.read_metadata(file_path).row_group(0).column(0).encodings
    assert cluster.compute_policy(job_path) == cluster.compute_policy(write_job(tmp_path / "pyarrow", job, [table]))
