"""The attributes that stat returns are out of date, as on an NFS client."""

import json
import subprocess
from pathlib import Path

import pyarrow.csv
import pyarrow.parquet
import pytest
from deployment import Deployment
from support.jobs import create_job, create_table


@pytest.mark.parametrize(
    ("name", "write_table"), [("a.csv", pyarrow.csv.write_csv), ("a.parquet", pyarrow.parquet.write_table)]
)
def test_job_reads_file_that_another_machine_has_rewritten(tmp_path, name, write_table):
    library_path, path = tmp_path / "attribute_cache.so", tmp_path / name
    source_path = Path(__file__).with_name("attribute_cache.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    job = create_job(input={"paths": [str(path)]})
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker(launcher=["env", f"LD_PRELOAD={library_path}", f"CACHED_PATH={path}"])
        write_table(create_table(1200), path)
        job["manifest"] = json.loads(worker.run_job(job))["manifest"]
        write_table(create_table(2000), path)
        assert json.loads(worker.run_job(job))["row_count"] == 2000
