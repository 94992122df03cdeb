"""The footers of many wide Parquet files are read once for the whole cluster."""

import collections
import re

import deltalake
import pyarrow as pa
import pyarrow.parquet
import pytest
from deployment import Deployment
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.jobs import create_job, create_table

FILE_COUNT = 300
WIDE_COLUMNS = {f"unused_{index}": [0.5] * 12 for index in range(260)}


def create_tables():
    return [create_table(12, seed, **WIDE_COLUMNS) for seed in range(FILE_COUNT)]


def test_s3_footers_are_read_once_by_all_workers_and_jobs(tmp_path):
    job = create_job(input={"paths": [f"s3://{BUCKET}/input"]})
    footer_counts = collections.Counter()
    footer_ends = {}

    def count_footer_request(handler):
        if (match := re.search(r"-(\d+)", handler.headers["Range"] or "")) and int(match[1]) == footer_ends[
            handler.key
        ]:
            footer_counts[handler.key] += 1
        handler.forward_request()

    with (
        run_fault_proxy(tmp_path, uses_tls=True) as proxy,
        Deployment(tmp_path, variables=proxy.variables) as deployment,
    ):
        for index, table in enumerate(create_tables()):
            proxy.put_table(key := f"input/{index}.parquet", table)
            footer_ends[key] = proxy.file_system.get_file_info(f"{BUCKET}/{key}").size - 1
        proxy.serve_request = count_footer_request
        workers = [deployment.start_worker() for _ in range(3)]
        digest = workers[0].request_document("/v1/inventories", {"job": job})["digest"]
        for worker in workers:
            worker.stop_process()
        job["input"]["inventory"] = digest
        workers = [deployment.start_worker() for _ in range(3)]
        workers[0].run_job(job)
    # The first file also supplies the column order.
    assert footer_counts.pop("input/0.parquet") <= 2
    assert collections.Counter(footer_counts.values()) == {1: FILE_COUNT - 1}


@pytest.mark.parametrize("is_table", [False, True], ids=["files", "table"])
def test_absent_corrupt_and_outdated_batches_change_no_result(tmp_path, is_table):
    tables, directory = create_tables(), tmp_path / "input"
    if is_table:
        parts = (table.append_column("part", pa.array([index] * 12)) for index, table in enumerate(tables))
        deltalake.write_deltalake(directory, pa.concat_tables(parts), partition_by=["part"])
    else:
        directory.mkdir()
        for index, table in enumerate(tables):
            pyarrow.parquet.write_table(table, directory / f"{index}.parquet")
    job = create_job(input={"paths": [str(directory)]})
    with Deployment(tmp_path) as deployment:

        def run_on_new_worker():
            worker = deployment.start_worker("--disk-limit", "0")
            job_path = worker.submit_job(job)
            result = worker.wait_for_result(job_path)
            read_bytes = worker.request_document(job_path + "/report")["input_bytes_read"]
            worker.stop_process()
            return result, read_bytes

        expected_result, _ = run_on_new_worker()
        result, read_bytes = run_on_new_worker()
        assert result == expected_result
        assert read_bytes < sum(path.stat().st_size for path in directory.rglob("*.parquet")) / 10
        first_batch, second_batch, *_ = (deployment.store / "footers").iterdir()
        first_batch.write_bytes(first_batch.read_bytes()[:-1])
        second_batch.unlink()
        assert run_on_new_worker()[0] == expected_result
        # The same rows at other offsets.
        for path in sorted(directory.rglob("*.parquet"))[::50]:
            table = pyarrow.parquet.ParquetFile(path).read()
            pyarrow.parquet.write_table(table.select(table.column_names[::-1]), path, compression="zstd")
        assert run_on_new_worker()[0] == expected_result


@pytest.mark.parametrize("scheme", ["plain", "local", "synthetic"])
def test_inventory_has_column_order(tmp_path, scheme):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job(*(["--job-only"] if scheme == "synthetic" else []))
        if scheme == "local":
            job["input"]["paths"] = ["local://data"]
        builder = deployment.start_worker()
        deployment.start_worker("--data-directory", tmp_path / "loans6000")
        digest = builder.request_document("/v1/inventories", {"job": job})["digest"]
        content = (deployment.store / "inventories" / digest).read_text()
        column_order = re.search(r'"column_order":\[(.*?)\]', content)[1].replace('"', "").split(",")
        assert {job["label"]["column"], job["treatment"]["column"]} < set(column_order)
        for path in tmp_path.glob("loans6000/data/*"):
            assert column_order == pyarrow.parquet.read_schema(path).names
