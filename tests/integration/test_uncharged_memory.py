"""Scratch memory, metadata and repeated texts stay within --memory-limit, or the job names a sufficient one."""

import json
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from delta_logs import TYPE_NAMES, DeltaLog, create_metadata
from deployment import Deployment, replace_input
from support.jobs import create_job, create_table
from test_input_memory import create_parquet_job, create_texts
from worker_usage import assert_job_fits, run_within_memory_limit


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


def test_sums_of_amounts_are_charged(deployment):
    deployment.thread_count = 4
    job = deployment.generate_job("--job-only", "--treatments", 8, row_count=100_000, feature_count=64)
    manifest = deployment.start_worker("--pool", "freezing").run_job(job, kind="freeze").decode().strip()
    job = deployment.generate_job("--job-only", "--treatments", 8, row_count=24_000_000, feature_count=64)
    job = {key: job[key] for key in ("input", "treatment", "features")}
    job |= {"manifest": manifest, "tree": {"criterion": "euclidean", "max_depth": 1}}
    job["outcome"] = {"column": "uplift_score", "resolution": "0.000001"}
    assert_job_fits(deployment, 512, job)


def test_sums_of_amounts_leave_the_cache_to_row_state_and_blocks(deployment):
    """The blocks are read 10 times, and 18 times if a pass reserves the memory for all possible partial sums."""
    deployment.thread_count, deployment.memory_limit = 2, "256MiB"
    job = deployment.generate_job("--job-only", "--treatments", 8, row_count=3_000_000, feature_count=4)
    job = {key: job[key] for key in ("input", "treatment", "features")}
    job["tree"] = {"criterion": "euclidean", "max_depth": 6}
    job["outcome"] = {"column": "uplift_score", "resolution": "0.000001"}
    worker = deployment.start_worker()
    job_path = worker.submit_job(job)
    worker.wait_for_result(job_path)
    report = worker.request_document(job_path + "/report")
    block_bytes = 21_400_000
    assert report["block_bytes_read"] < 14 * block_bytes


def test_texts_of_strata_are_charged(deployment):
    row_count, stratum_count, text_length = 100_000, 64, 10_000
    random = np.random.default_rng(1)
    texts = create_texts(np.arange(stratum_count), text_length)
    columns = {name: random.normal(size=row_count) for name in ("x0", "x1")}
    columns |= {name: random.integers(0, 2, row_count) for name in ("offer", "y")}
    columns["campaign"] = pa.DictionaryArray.from_arrays(random.integers(0, stratum_count, row_count, "int32"), texts)
    members = {
        "features": ["x0", "x1"],
        "max_bins": 64,
        "min_treatment_rows": 1,
        "treatment": {"column": "offer", "values": [0, 1], "strata": "campaign"},
        "tree": {"max_depth": 8, "criterion": "euclidean", "min_leaf_rows": 10},
    }
    assert_job_fits(deployment, 128, create_parquet_job(deployment, columns, members, store_schema=False))


def test_categories_of_splits_are_charged(deployment):
    row_count, column_count, text_length = 100_000, 12, 16_000
    random = np.random.default_rng(1)
    texts = create_texts(np.arange(2), text_length)
    columns = {
        f"c{index}": pa.DictionaryArray.from_arrays(random.integers(0, 2, row_count, "int32"), texts)
        for index in range(column_count)
    }
    members = {"features": list(columns), "categorical": list(columns), "tree": {"max_depth": 12, "min_leaf_rows": 1}}
    columns["y"] = random.integers(0, 2, row_count)
    assert_job_fits(deployment, 128, create_parquet_job(deployment, columns, members, store_schema=False))


@pytest.mark.parametrize("is_stratum", [False, True])
@pytest.mark.parametrize(("length", "expected_state"), [(16_384, "succeeded"), (16_385, "refused")])
def test_length_of_stratum_and_category_is_limited(deployment, is_stratum, length, expected_state):
    columns = {"x": np.arange(40), "offer": np.arange(40) // 2 % 2, "text": create_texts(np.zeros(40, int), length)}
    treatment = {"column": "offer", "values": [0, 1], "strata": "text"}
    members = {"features": ["x"], "treatment": treatment, "min_treatment_rows": 1}
    job = create_parquet_job(deployment, columns, members if is_stratum else {"categorical": ["text"]})
    worker = deployment.start_worker()
    # A replay of an earlier release's bundle has no such limit, and its cached data must not exempt the job.
    worker.run_job(replace_input(job, replay=True, reader_version=5))
    status = worker.wait_for_outcome(worker.submit_job(job))
    assert status["state"] == expected_state
    assert expected_state == "succeeded" or "has a value of more than 16384 bytes" in status["error"]


def test_parquet_footer_is_charged(deployment, tmp_path):
    row_count, row_group_size = 2000, 12
    columns = {f"x{index}": np.arange(row_count, dtype="int16") for index in range(2000)}
    path = tmp_path / "rows.parquet"
    pq.write_table(pa.table(columns | {"y": np.arange(row_count) % 2}), path, row_group_size, compression="none")
    job = {"input": {"paths": [str(path)]}, "label": {"column": "y"}, "features": ["x0"], "tree": {"max_depth": 1}}
    assert_job_fits(deployment, 64, job)


def test_parquet_footer_with_statistics_is_charged_only_for_its_chunks(deployment, tmp_path):
    """The footer has 11 MB, and 94 bytes for each column chunk."""
    row_count, row_group_size = 600, 10
    columns = {f"x{index}": np.arange(row_count, dtype="float32") for index in range(2000)}
    path = tmp_path / "rows.parquet"
    pq.write_table(pa.table(columns | {"y": np.arange(row_count) % 2}), path, row_group_size)
    job = {"input": {"paths": [str(path)]}, "label": {"column": "y"}, "features": ["x0"], "tree": {"max_depth": 1}}
    status = run_within_memory_limit(deployment, 96, job)
    assert status.get("state") == "succeeded", status


@pytest.mark.xfail(strict=True, reason="the inventory keeps the column names of each file without rows")
def test_column_names_of_empty_files_are_charged(deployment, tmp_path):
    columns = {f"x{index}": [0.5, 1.5] for index in range(2000)} | {"y": [0, 1]}
    (directory := tmp_path / "rows").mkdir()
    pq.write_table(pa.table(columns), directory / "rows.parquet")
    pq.ParquetWriter(directory / "empty.parquet", pa.table(columns).schema, store_schema=False).close()
    for index in range(1500):
        shutil.copy(directory / "empty.parquet", directory / f"empty{index}.parquet")
    job = {"input": {"paths": [str(directory)]}, "label": {"column": "y"}, "features": ["x0"], "tree": {"max_depth": 1}}
    assert_job_fits(deployment, 96, job)


def write_checkpoint(log, actions, page_row_count):
    """Writes the checkpoint of the log's last version."""
    text_map = pa.map_(pa.string(), pa.string())
    add_fields = {"path": pa.string(), "partitionValues": text_map, "size": pa.int64(), "stats": pa.string()}
    metadata_fields = {"id": pa.string(), "format": pa.struct({"provider": pa.string()}), "schemaString": pa.string()}
    metadata_fields |= {"partitionColumns": pa.list_(pa.string()), "configuration": text_map}
    schema = {
        "add": pa.struct(add_fields),
        "metaData": pa.struct(metadata_fields),
        "protocol": pa.struct({"minReaderVersion": pa.int32(), "minWriterVersion": pa.int32()}),
    }
    path = log.get_commit_path(log.version).with_suffix(".checkpoint.parquet")
    pq.write_table(pa.Table.from_pylist(actions, pa.schema(schema)), path, write_batch_size=page_row_count)


@pytest.mark.parametrize("page_row_count", [16, 1024])
def test_delta_checkpoint_is_charged(deployment, tmp_path, page_row_count):
    names = [f"added_{index}" for index in range(1000)]
    log = DeltaLog(tmp_path / "table")
    actions = [{"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}]
    actions.append(create_metadata(TYPE_NAMES | dict.fromkeys(names, "double")))
    for index in range(1000):
        action = log.write_file(f"part{index}.parquet", create_table(10, seed=index))
        bounds = dict.fromkeys(names, index + 1 / 3)
        action["add"]["stats"] = json.dumps({"numRecords": 10, "minValues": bounds, "maxValues": bounds})
        actions.append(action)
    log.commit_actions(*actions)
    write_checkpoint(log, actions, page_row_count)
    assert_job_fits(deployment, 96, create_job(input={"paths": [str(log.directory)]}))


def test_repeated_preparation_multiplies_neither_output_nor_memory(deployment, tmp_path):
    worker_counts = [2, 3, 4, 5]
    job = deployment.generate_job("--files", 1, row_count=260_000, feature_count=8)
    job_path, cache_directory = tmp_path / "job.json", tmp_path / "cache"

    def run_on_new_workers(*arguments):
        shutil.rmtree(cache_directory, ignore_errors=True)
        cache_directory.mkdir()
        job_path.write_text(json.dumps(job))
        options = ["--store", deployment.store, "--cache-directory", cache_directory, "--threads", 1]
        return deployment.read_output(*arguments, job_path, *options, "--memory-limit", "256MiB")

    job["manifest"] = run_on_new_workers("manifest", "freeze").strip()
    arguments = ["prepare", "--output", tmp_path / "blocks", "--json", "--workers"]
    summaries = [json.loads(run_on_new_workers(*arguments, count)) for count in worker_counts]
    output_bytes = sum(path.stat().st_size for path in (tmp_path / "blocks").rglob("*") if path.is_file())
    assert output_bytes <= 1.05 * summaries[0]["size_bytes"]
    assert_job_fits(deployment, 96, job)
