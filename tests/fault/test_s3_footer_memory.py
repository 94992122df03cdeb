"""A worker inspects many Parquet objects with large footers at once."""

import re
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet
from deployment import Deployment
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET

LIMIT_MIB = 128
OBJECT_COUNT = 64
PLACEHOLDER = "value_xx"


def encode_wide_table():
    """The footer has about 5 MB. The pages are uncompressed, so `PLACEHOLDER` can be replaced."""
    columns = {f"feature_{index}": [0.0] * 20 for index in range(2000)}
    stream = pa.BufferOutputStream()
    table = pa.table({"x": [PLACEHOLDER] * 20, "y": [0, 1] * 10, **columns})
    pyarrow.parquet.write_table(table, stream, row_group_size=1, compression="none")
    return stream.getvalue().to_pybytes()


def test_concurrent_footers_fit_the_memory_limit(tmp_path):
    content = encode_wide_table()
    with run_fault_proxy(tmp_path) as proxy, Deployment(tmp_path, variables=proxy.variables) as deployment:
        for index in range(OBJECT_COUNT):
            proxy.put_object(f"input/{index}.parquet", content.replace(PLACEHOLDER.encode(), b"value_%02d" % index))

        def serve_with_latency(handler):
            time.sleep(0.2)
            handler.forward_request()

        proxy.serve_request = serve_with_latency
        deployment.memory_limit, deployment.thread_count = f"{LIMIT_MIB}MiB", 4
        worker = deployment.start_worker()
        job = {"input": {"paths": [f"s3://{BUCKET}/input"]}, "label": {"column": "y"}, "features": ["x"]}
        response = worker.send_request("POST", "/v1/inventories", {"job": {**job, "min_treatment_rows": 1}})
        peak_kib = int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{worker.process.pid}/status").read_text())[1])
        assert peak_kib // 1024 <= LIMIT_MIB, response.status
