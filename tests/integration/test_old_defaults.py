"""An unfinished job of an earlier release keeps that release's reading rules."""

import ctypes
import json
import sys

import pyarrow.parquet
import pytest
from deployment import Deployment, replace_input
from support.jobs import create_job, create_table

JOB_ID = "0" * 24


def write_object(path, document):
    content = json.dumps(document).encode()
    compute_checksum = ctypes.CDLL(f"{sys.prefix}/lib/libxxhash.so").XXH3_64bits
    compute_checksum.restype = ctypes.c_uint64
    path.parent.mkdir(exist_ok=True)
    path.write_bytes(
        b"exactsplit-object 1 %016x\n" % compute_checksum(content, ctypes.c_size_t(len(content))) + content
    )


def write_job_of_release(store, job, index_prefix):
    """Stores an acknowledged job as releases up to 0.4.1 did."""
    record = {"format": 1, "id": JOB_ID, "request_id": "", "kind": "train", "job": job, "parameters": {}}
    record |= {"worker_count": 0, "acceptor": 1, "submission_time_ms": 1}
    (cluster_path,) = store.glob("clusters/*")
    write_object(store / "records" / JOB_ID, record)
    write_object(store / f"active/{cluster_path.name}.default,{index_prefix}{JOB_ID}", record)


@pytest.mark.parametrize(
    ("members", "index_prefix", "reader_version"),
    [({}, "", 1), ({"format": 2}, "2,", 2), ({"format": 2}, "", 3)],
    ids=["0.2.0", "0.3.0", "0.4.1"],
)
def test_resumed_job_has_reader_version_of_its_release(tmp_path, members, index_prefix, reader_version):
    for seed, name in enumerate(["region=north", "region=null", "region=south/_batch=2"]):
        (tmp_path / "data" / name).mkdir(parents=True)
        pyarrow.parquet.write_table(create_table(seed=seed, id=[2**60] * 1200), tmp_path / "data" / name / "0.parquet")
    conditions = [{"column": "id", "op": "<=", "value": 2**60 + 1}, {"column": "region", "op": "!=", "value": "east"}]
    job = create_job(input={"paths": [str(tmp_path / "data")], "filter": conditions}) | members
    with Deployment(tmp_path) as deployment:
        write_job_of_release(deployment.store, job, index_prefix)
        worker = deployment.start_worker()
        policy = worker.wait_for_result(f"/v1/jobs/{JOB_ID}")
        assert policy == worker.run_job(replace_input({"format": 1} | job, reader_version=reader_version))
        digest = worker.request_document(f"/v1/jobs/{JOB_ID}/outcome")["inventory"]
        assert worker.request_document(f"/v1/inventories/{digest}")["format"] == reader_version


def test_new_record_names_its_default_reader_version(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.start_worker().run_job(deployment.generate_job())
        (record_path,) = deployment.store.glob("records/*")
        assert json.loads(record_path.read_text().splitlines()[1])["default_reader_version"] == 4


def test_release_0_4_cannot_pin_a_new_job_once_its_record_exists(tmp_path):
    """That release reads the pin before it lists the input, and waits if the object has a later version."""
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job = deployment.generate_job()
        for _ in range(2):
            worker.wait_for_result(worker.submit_job(job, request_id="nightly"))
        (record_path,) = deployment.store.glob("records/*")
        (old_pin_path,) = deployment.store.glob("jobs/*/*/inventory")
        header, content = old_pin_path.read_text().split("\n")
        assert (header.split()[1], content) == ("2", "")
        assert old_pin_path.parent.name == record_path.read_text().split()[2]
        assert old_pin_path.stat().st_mtime_ns <= record_path.stat().st_mtime_ns
