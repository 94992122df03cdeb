"""Whatever grows with a job's input is charged: the job stays within --memory-limit, or names a sufficient one."""

import gzip
import json

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from deployment import Deployment, parse_sufficient_limit
from support.open_bugs import check_promise, mark_open_bug
from worker_usage import run_within_memory_limit


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.thread_count = 2
        yield deployment


def check_named_limit(deployment, limit_mib, job, **members):
    """Requires a refusal within `limit_mib`. Returns the result, which a worker computes within the named limit."""
    for expected_state in ("refused", "succeeded"):
        with deployment.start_checked_worker(limit_mib) as worker:
            job_path = worker.submit_job(job, **members)
            status = worker.wait_for_outcome(job_path)
            assert status["state"] == expected_state, status
            if expected_state == "succeeded":
                return json.loads(worker.wait_for_result(job_path))
        limit_mib = parse_sufficient_limit(status["error"])


def create_parquet_job(deployment, columns, members=(), **write_options):
    row_count = len(next(iter(columns.values())))
    path = deployment.directory / "rows.parquet"
    pq.write_table(pa.table({"y": np.arange(row_count) % 2} | columns), path, row_group_size=row_count, **write_options)
    job = {
        "input": {"paths": [str(path)]},
        "label": {"column": "y"},
        "features": list(columns),
        "tree": {"max_depth": 1},
    }
    return job | dict(members)


def create_texts(numbers, length):
    return pc.utf8_lpad(pa.array(numbers).cast("string"), length, "x")


@pytest.mark.parametrize(("column_count", "category_count", "length"), [(10, 60_000, 34), (2, 20_000, 1500)])
def test_categories_are_charged(deployment, column_count, category_count, length):
    columns = {f"c{index}": create_texts(np.arange(category_count) + index, length) for index in range(column_count)}
    job = create_parquet_job(deployment, columns, {"categorical": list(columns)})
    assert check_named_limit(deployment, 128, job)["row_count"] == category_count


def test_features_are_charged(deployment):
    job = deployment.generate_job("--job-only", row_count=200, feature_count=40_000) | {"max_bins": 4}
    assert check_named_limit(deployment, 128, job)["row_count"] == 200


def test_bin_edges_are_refused_before_they_exceed_the_limit(deployment):
    job = deployment.generate_job("--job-only", row_count=5000, feature_count=2000) | {"tree": {"max_depth": 1}}
    assert check_named_limit(deployment, 96, job | {"max_bins": 4096})["row_count"] == 5000


@pytest.mark.parametrize("compression", ["zstd", "none"])
@pytest.mark.parametrize("is_dictionary", [False, True])
def test_parquet_pages_are_charged(deployment, compression, is_dictionary):
    row_count = 100_000
    # The filter's column has one page or one dictionary of 100 MB.
    columns = {"x": np.arange(row_count) % 7, "note": create_texts(np.arange(row_count), 1000)}
    options = {"data_page_size": 2**30, "dictionary_pagesize_limit": 2**30, "max_rows_per_page": row_count}
    job = create_parquet_job(
        deployment, columns, {"features": ["x"]}, compression=compression, use_dictionary=is_dictionary, **options
    )
    job["input"]["filter"] = [{"column": "note", "op": "!=", "value": "other"}]
    assert check_named_limit(deployment, 128, job)["row_count"] == row_count


@mark_open_bug("a refusal knows only the pages that the job has read")
def test_named_limit_suffices_for_larger_page_of_later_file(deployment):
    (directory := deployment.directory / "data").mkdir()
    for index, length in enumerate([1000, 3000]):
        columns = {"x": np.arange(50_000) % 7, "note": create_texts(np.arange(50_000), length)}
        options = {"data_page_size": 2**30, "max_rows_per_page": 50_000, "use_dictionary": False}
        job = create_parquet_job(deployment, columns, {"features": ["x"]}, compression="zstd", **options)
        (deployment.directory / "rows.parquet").rename(directory / f"{index}.parquet")
    job["input"] = {"paths": [str(directory)], "filter": [{"column": "note", "op": "!=", "value": "x"}]}
    deployment.thread_count = 1
    error = run_within_memory_limit(deployment, 96, job)["error"]
    status = run_within_memory_limit(deployment, parse_sufficient_limit(error), job)
    check_promise(status["state"] == "succeeded", status)


@pytest.mark.parametrize("length", [100, 1000])
def test_evaluation_names_unused_column_whose_pages_exceed_the_memory(deployment, length):
    row_indices = np.arange(10**8 // length)
    columns = {"x": row_indices % 7, "offer": row_indices // 2 % 2, "note": create_texts(row_indices, length)}
    members = {"features": ["x"], "treatment": {"column": "offer", "values": ["0", "1"]}}
    job = create_parquet_job(deployment, columns, members, data_page_size=2**30, max_rows_per_page=len(row_indices))
    with deployment.start_checked_worker(128) as worker:
        request = {"kind": "evaluate", "parameters": {"policy": json.loads(worker.run_job(job))}}
        status = worker.wait_for_outcome(worker.submit_job(job, **request))
        assert "Parquet pages" in status["error"], status
        assert 'column "note", which --exclude skips' in status["error"]
        request["parameters"]["excluded_columns"] = ["note"]
        assert worker.wait_for_outcome(worker.submit_job(job, **request))["state"] == "succeeded"
    del request["parameters"]["excluded_columns"]
    with deployment.start_checked_worker(parse_sufficient_limit(status["error"])) as worker:
        worker.run_job(job, **request)


def test_text_keys_of_apply_are_charged(deployment):
    row_count = 200_000
    random = np.random.default_rng(0)
    keys = pa.array([random.bytes(200).hex() for _ in range(row_count)])
    job = create_parquet_job(deployment, {"x": np.arange(row_count) % 7, "key": keys}, {"features": ["x"]})
    with deployment.start_checked_worker(256) as worker:
        policy = json.loads(worker.run_job(job))
    parameters = {"policy": policy, "keys": ["key"]}
    limit_mib = 128
    for output in (deployment.directory / "refused", deployment.directory / "decisions"):
        with deployment.start_checked_worker(limit_mib) as worker:
            job_path = worker.submit_job(job, kind="apply", parameters=parameters | {"output": str(output)})
            status = worker.wait_for_outcome(job_path)
        if output.name == "refused":
            assert "text keys" in status["error"]
            limit_mib = parse_sufficient_limit(status["error"])
    assert status["state"] == "succeeded", status
    assert pq.read_table(output)["key"].combine_chunks() == keys


def test_freed_text_keys_of_apply_do_not_stay_resident(deployment):
    row_count = 2_500_000
    random = np.random.default_rng(0)
    keys = pa.array([random.bytes(18).hex() for _ in range(row_count)])
    job = create_parquet_job(deployment, {"x": np.arange(row_count) % 7, "key": keys}, {"features": ["x"]})
    with deployment.start_checked_worker(512) as worker:
        parameters = {"policy": json.loads(worker.run_job(job)), "keys": ["key"]}
    deployment.thread_count = 4
    with deployment.start_checked_worker(256) as worker:
        for index in range(3):
            output_directory = deployment.directory / f"decisions{index}"
            worker.run_job(job, kind="apply", parameters=parameters | {"output": str(output_directory)})
    assert pq.read_table(output_directory)["key"].combine_chunks() == keys


def create_apply_submission(deployment, keys):
    row_count = len(next(iter(keys.values())))
    job = create_parquet_job(deployment, keys | {"x": np.arange(row_count) % 7}, {"features": ["x"]})
    with deployment.start_checked_worker(512) as worker:
        policy = json.loads(worker.run_job(job))
    return job, {"policy": policy, "keys": list(keys)}


def generate_numeric_keys(key_count, row_count):
    random = np.random.default_rng(0)
    return {f"key{index}": random.random(row_count) for index in range(key_count)}


def check_named_apply_limit(deployment, job, parameters):
    """Like check_named_limit, with a new output for each job. Returns the output directory."""
    with deployment.start_checked_worker(96) as worker:
        refused_parameters = parameters | {"output": str(deployment.directory / "refused")}
        status = worker.wait_for_outcome(worker.submit_job(job, kind="apply", parameters=refused_parameters))
    assert status["state"] == "refused", status
    output_directory = deployment.directory / "decisions"
    with deployment.start_checked_worker(parse_sufficient_limit(status["error"])) as worker:
        worker.run_job(job, kind="apply", parameters=parameters | {"output": str(output_directory)})
    return output_directory


def test_numeric_keys_of_apply_wait_for_memory(deployment):
    keys = generate_numeric_keys(20, 1_200_000)
    job, parameters = create_apply_submission(deployment, keys)
    output_directory = deployment.directory / "decisions"
    deployment.thread_count = 4
    with deployment.start_checked_worker(256) as worker:
        worker.run_job(job, kind="apply", parameters=parameters | {"output": str(output_directory)})
    assert pq.read_table(output_directory, columns=list(keys)) == pa.table(keys)


def test_limit_named_for_numeric_keys_includes_text_keys(deployment):
    row_count = 270_000
    random = np.random.default_rng(0)
    keys = generate_numeric_keys(20, row_count) | {"text": [random.bytes(50).hex() for _ in range(row_count)]}
    output_directory = check_named_apply_limit(deployment, *create_apply_submission(deployment, keys))
    assert pq.read_table(output_directory, columns=list(keys)) == pa.table(keys)


def test_decision_columns_of_apply_are_charged(deployment):
    row_count = 270_000
    cutoff = {"score": "x", "select": "above", "objective": "volume", "min_selected_rows": 1}
    members = {"features": ["x"], "cutoffs": [cutoff | {"name": f"c{index}"} for index in range(100)]}
    job = create_parquet_job(deployment, {"x": np.arange(row_count) % 7}, members)
    with deployment.start_checked_worker(512) as worker:
        parameters = {"policy": json.loads(worker.run_job(job)), "keys": ["x"], "reasons": True}
    assert pq.read_table(check_named_apply_limit(deployment, job, parameters), columns=["x"]).num_rows == row_count


@pytest.mark.parametrize("key_names", [["code"], ["id", "branch"]])
def test_narrow_keys_of_apply_fit_the_minimum_limit(deployment, key_names):
    ids = np.arange(800_000)
    columns = {"id": ids, "branch": ids % 1000, "code": create_texts(ids, 10)}
    job, parameters = create_apply_submission(deployment, {name: columns[name] for name in key_names})
    parameters["output"] = str(deployment.directory / "decisions")
    with deployment.start_checked_worker(64) as worker:
        status = worker.wait_for_outcome(worker.submit_job(job, kind="apply", parameters=parameters))
        assert status["state"] == "succeeded", status["error"]


def test_apply_that_fits_the_minimum_limit_fits_a_higher_limit(deployment):
    ids = np.arange(800_000)
    job, parameters = create_apply_submission(deployment, {"id": ids, "code": create_texts(ids, 36)})
    for limit_mib in 64, 96, 134:
        deployment.memory_limit = f"{limit_mib}MiB"
        parameters["output"] = str(deployment.directory / f"decisions{limit_mib}")
        worker = deployment.start_worker()
        status = worker.wait_for_outcome(worker.submit_job(job, kind="apply", parameters=parameters))
        worker.stop_process()
        assert status["state"] == "succeeded", f"limit_mib={limit_mib}: {status['error']}"


@pytest.mark.parametrize("is_local", [False, True], ids=["shared", "local"])
def test_inventory_of_gzip_files_stays_within_memory_limit(deployment, is_local):
    directory = deployment.directory / "data/rows"
    directory.mkdir(parents=True)
    for index in range(8):
        (directory / f"{index}.csv.gz").write_bytes(gzip.compress(b"x,y\n" + b"%061d,1\n" % index * 500_000, 1))
    job_input = {"paths": ["local://rows" if is_local else str(directory)], "expected_row_count": 4_000_000}
    job = {"input": job_input, "label": {"column": "y"}, "features": ["x"]}
    with deployment.start_checked_worker(96, "--data-directory", directory.parent) as worker:
        assert worker.request_document("/v1/inventories", {"job": job})["file_count"] == 8


def test_footers_beyond_cache_are_not_read_for_each_column(deployment):
    directory = deployment.directory / "wide"
    directory.mkdir()
    columns = {f"x{index}": [0.5, 1.5] for index in range(1000)}
    for index in range(500):
        pq.write_table(pa.table(columns | {"y": [0, 1], "file_index": [index] * 2}), directory / f"{index}.parquet")
    job = {"input": {"paths": [str(directory)]}, "label": {"column": "y"}, "features": list(columns)[:10]}
    deployment.memory_limit = "64MiB"
    worker = deployment.start_worker()
    job_path = worker.submit_job(job | {"tree": {"max_depth": 1}})
    worker.wait_for_result(job_path)
    size_bytes = sum(path.stat().st_size for path in directory.iterdir())
    assert worker.request_document(job_path + "/report")["input_bytes_read"] < 3 * size_bytes


def test_batch_of_footers_beyond_cache_is_not_read_for_each_of_its_files(deployment):
    directory = deployment.directory / "narrow"
    directory.mkdir()
    placeholder = 0x0123456789ABCDEF
    columns = {f"x{index}": [0.5, 1.5] for index in range(200)} | {"y": [0, 1], "file_index": [placeholder] * 2}
    stream = pa.BufferOutputStream()
    pq.write_table(pa.table(columns), stream, compression="none", store_schema=False, write_statistics=["file_index"])
    template = stream.getvalue().to_pybytes()
    for index in range(4200):
        content = template.replace(placeholder.to_bytes(8, "little"), index.to_bytes(8, "little"))
        (directory / f"{index}.parquet").write_bytes(content)
    deployment.memory_limit = "64MiB"
    worker = deployment.start_worker()
    job = {"input": {"paths": [str(directory)]}, "label": {"column": "y"}, "features": ["x0"], "tree": {"max_depth": 1}}
    job_path = worker.submit_job(job)
    worker.wait_for_result(job_path)
    size_bytes = sum(path.stat().st_size for path in directory.iterdir())
    assert worker.request_document(job_path + "/report")["input_bytes_read"] < 6 * size_bytes
