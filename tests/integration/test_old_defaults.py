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
    content = document if isinstance(document, bytes) else json.dumps(document).encode()
    compute_checksum = ctypes.CDLL(f"{sys.prefix}/lib/libxxhash.so").XXH3_64bits
    compute_checksum.restype = ctypes.c_uint64
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(
        b"exactsplit-object 1 %016x\n" % compute_checksum(content, ctypes.c_size_t(len(content))) + content
    )


def write_job_of_release(store, job, index_prefix, submission_time_ms=1):
    """Stores an acknowledged job as releases up to 0.4.1 did."""
    record = {"format": 1, "id": JOB_ID, "request_id": "", "kind": "train", "job": job, "parameters": {}}
    record |= {"worker_count": 0, "acceptor": 1, "submission_time_ms": submission_time_ms}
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
        assert json.loads(record_path.read_text().splitlines()[1])["default_reader_version"] == 6


@pytest.mark.parametrize("reader_version", [3, 4])
def test_only_reader_version_4_names_the_holder_of_a_file(tmp_path, reader_version):
    """Release 0.4.1 compares a pinned version as text with its own, which names no holder."""
    (tmp_path / "disk").mkdir()
    pyarrow.parquet.write_table(create_table(), tmp_path / "disk/0.parquet")
    job = create_job(
        input={"paths": ["local://0.parquet"], "expected_row_count": 1200, "reader_version": reader_version}
    )
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker("--data-directory", tmp_path / "disk")
        digest = worker.request_document("/v1/inventories", {"job": job})["digest"]
        (file,) = worker.request_document(f"/v1/inventories/{digest}")["files"]
        assert ",inode=" in file["version"]
        assert (",holder=" in file["version"]) == (reader_version == 4)


@pytest.mark.parametrize(("pattern", "object_version"), [("*/inventory", "2"), ("crashes/*", "4")], ids=["0.4", "0.6"])
def test_earlier_release_cannot_pin_a_new_job_once_its_record_exists(tmp_path, pattern, object_version):
    """That release reads the object before it parses the job, and waits if the object has a later version."""
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job = deployment.generate_job()
        for _ in range(2):
            worker.wait_for_result(worker.submit_job(job, request_id="nightly"))
        (record_path,) = deployment.store.glob("records/*")
        (old_pin_path,) = deployment.store.glob(f"jobs/*/{pattern}")
        header, content = old_pin_path.read_text().split("\n")
        assert (header.split()[1], content) == (object_version, "")
        assert record_path.read_text().split()[2] in str(old_pin_path)
        assert old_pin_path.stat().st_mtime_ns <= record_path.stat().st_mtime_ns


@pytest.mark.parametrize("difference", [None, "other_path", "fewer_paths", "added_file"])
def test_resumed_job_of_release_0_2_0_uses_its_pin_only_if_a_fresh_listing_equals_it(tmp_path, difference):
    """Nothing in a copied store tells the job's own pin from that of a job that a restore has lost."""
    for seed, name in enumerate(["first", "second", "lost", "skipped/_batch=1"]):
        (tmp_path / name).mkdir(parents=True)
        pyarrow.parquet.write_table(create_table(seed=seed), tmp_path / name / "0.parquet")
    paths = [str(tmp_path / name) for name in ["first", "second", "skipped"]]
    job = create_job(input={"paths": paths})
    pinned_paths = {"other_path": [str(tmp_path / "lost")], "fewer_paths": paths[:1]}.get(difference, paths)
    with Deployment(tmp_path) as deployment:
        request = {"job": replace_input(job, reader_version=1, paths=pinned_paths)}
        digest = deployment.start_worker("--pool", "inventory").request_document("/v1/inventories", request)["digest"]
        write_job_of_release(deployment.store, job, "")
        write_object(deployment.store / "jobs" / JOB_ID / "inventory", digest.encode())
        if difference == "added_file":
            pyarrow.parquet.write_table(create_table(seed=9), tmp_path / "first/1.parquet")
        worker, job_path = deployment.start_worker(), f"/v1/jobs/{JOB_ID}"
        assert json.loads(worker.wait_for_result(job_path))["row_count"] == (
            3600 if difference == "added_file" else 2400
        )
        assert (worker.request_document(job_path + "/outcome")["inventory"] == digest) == (difference is None)


def test_job_of_earlier_release_resumes_on_a_worker_that_lacks_its_path(tmp_path):
    (tmp_path / "holder/data").mkdir(parents=True)
    pyarrow.parquet.write_table(create_table(), tmp_path / "holder/data/0.parquet")
    job = create_job(format=2, input={"paths": ["/proc/self/cwd/data"]})
    with Deployment(tmp_path) as deployment:
        # This worker scans the store too rarely to adopt the job.
        deployment.start_worker("--failure-timeout", "60s", launcher=["env", f"--chdir={tmp_path}/holder"])
        write_job_of_release(deployment.store, job, "")
        worker = deployment.start_worker(launcher=["env", f"--chdir={tmp_path}"])
        assert json.loads(worker.wait_for_result(f"/v1/jobs/{JOB_ID}"))["row_count"] == 1200


@pytest.mark.parametrize(("delay_ms", "expected_state"), [(1, "cancelled"), (-1, "succeeded")])
def test_cancellation_by_release_0_2_0_ends_only_an_earlier_submission(tmp_path, delay_ms, expected_state):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job_path = worker.submit_job(deployment.generate_job("--job-only"))
        status = worker.wait_for_outcome(job_path)
        worker.stop_process()
        outcome_path = deployment.store / "outcomes" / status["id"]
        outcome = json.loads(outcome_path.read_bytes().split(b"\n")[1])
        del outcome["record_checksum"], outcome["save_id"]
        outcome |= {"state": "cancelled", "error": "cancelled", "release": "0.2.0", "result_digest": ""}
        outcome["completion_time_ms"] = status["submission_time_ms"] + delay_ms
        outcome_path.unlink()
        write_object(outcome_path, json.dumps(outcome).encode() + b"\n")
        assert deployment.start_worker().wait_for_outcome(job_path)["state"] == expected_state
