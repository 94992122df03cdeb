"""Reading position deletes stays within --memory-limit, or names a sufficient one."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet
from deployment import Deployment
from iceberg_writer import IcebergWriter
from pyiceberg.manifest import DataFile, FileFormat
from worker_usage import assert_job_fits

ROW_COUNT = 10_000_000


def delete_positions(writer, positions):
    """Unlike the writer's own methods, this creates no Python object for each position."""
    (data_file,) = writer.list_data_files()
    paths = pa.DictionaryArray.from_arrays(np.zeros(len(positions), "int32"), [data_file.file_path])
    content, deletes = pa.BufferOutputStream(), pa.table({"file_path": paths, "pos": positions})
    pyarrow.parquet.write_table(deletes, content, use_dictionary=["file_path"], compression="zstd", store_schema=False)
    fields = writer.write_file(content.getvalue().to_pybytes(), FileFormat.PARQUET)
    writer.commit_deletes([DataFile.from_args(3, partition=data_file.partition, record_count=len(positions), **fields)])


def test_position_deletes_are_charged(tmp_path):
    random = np.random.default_rng(0)
    rows = pa.table({name: random.integers(0, 2, ROW_COUNT, "int32") for name in ("x", "y")})
    writer = IcebergWriter(tmp_path, rows.schema)
    writer.append_rows(rows)
    delete_positions(writer, np.arange(0, ROW_COUNT, 2))
    job = {"input": {"paths": [writer.uri]}, "label": {"column": "y"}, "features": ["x"], "tree": {"max_depth": 1}}
    with Deployment(tmp_path) as deployment:
        assert_job_fits(deployment, 96, job)
