"""Parquet files of other writers give the same policy as pyarrow's."""

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from support.jobs import create_job, create_table, write_job
from support.program import run_command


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


def test_shifted_page_index_is_refused_by_any_worker_count(tmp_path):
    job = create_job(categorical=None, features=["x"])
    job_path = write_job(tmp_path, job)
    path = tmp_path / "data/a.parquet"
    pyarrow.parquet.write_table(create_table(300_000), path, write_page_index=True, use_dictionary=False)
    expected = run_command("run", job_path).stdout
    content = path.read_bytes()
    # The Thrift fields first_row_index=60000 and 80000 become 60001 and 80001, which keeps the first page's row count.
    for field in [b"\x16\xc0\xa9\x07\x00", b"\x16\x80\xe2\x09\x00"]:
        assert field in content
        content = content.replace(field, bytes([field[0], field[1] + 2]) + field[2:])
    path.write_bytes(content)
    for worker_count in [1, 4]:
        assert "page index contradicts" in run_command("run", job_path, "--workers", worker_count, exit_code=2).stderr
    job_path = write_job(tmp_path, job | {"input": {"paths": ["data"], "reader_version": 3}})
    assert "page index contradicts" in run_command("run", job_path, exit_code=2).stderr
    job_path = write_job(tmp_path, job | {"input": {"paths": ["data"], "reader_version": 3, "replay": True}})
    assert run_command("run", job_path, "--workers", 4).stdout == expected
