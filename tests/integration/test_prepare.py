"""`prepare`, and the searches that use its blocks."""

import json
import shutil

import exactsplit
import numpy as np
import pyarrow.parquet
import pytest
from deployment import Deployment, replace_input
from s3_servers import BUCKET, run_s3_cluster
from support.jobs import generate_job
from support.program import UNSHARE, Cluster, create_recounting_environment, read_json, read_line, run_command

FILE_ROW_COUNT = 150_000
FEATURE_COUNT = 40


def update_job(path, **members):
    job = json.loads(path.read_text()) | members
    path.write_text(json.dumps({key: value for key, value in job.items() if value is not None}))


@pytest.fixture(scope="module")
def template_path(tmp_path_factory):
    return generate_job(tmp_path_factory.mktemp("input"), 4 * FILE_ROW_COUNT, FEATURE_COUNT, "--files", 4)


@pytest.fixture
def job_path(tmp_path, template_path):
    shutil.copytree(template_path.parent, tmp_path / "input")
    path = tmp_path / "input/job.json"
    job = json.loads(path.read_text())
    job["input"].pop("expected_row_count", None)
    path.write_text(json.dumps(job | {"tree": {"max_depth": 2}}))
    return path


@pytest.fixture
def grid_disk_limit(monkeypatch):
    """Makes four workers one row group. Returns a limit with room for their first copies, but not for two."""
    monkeypatch.setenv("EXACTSPLIT_PARAMETERS", '{"row_group_width": 4}')
    return "16MiB"


def create_cluster(directory, worker_count=2, *options):
    common_options = ("--threads", 2, "--memory-limit", "512MiB", "--cache-directory", directory / "cache")
    return Cluster(directory / "cluster", worker_count, common_options + options)


def list_block_files(directory):
    return sorted(directory.glob("cache/**/*.blocks"))


def prepare_job(job_path, *options):
    """Makes the job cite the manifest, and returns the summary."""
    summary = read_json("prepare", job_path, *options)
    update_job(job_path, manifest=summary["manifest"], max_bins=None)
    return summary


def search_job(job_path, store, *options):
    """Compares the policy with that of a worker without blocks, and returns the share of the input that it read."""
    report_path = job_path.parent.parent / "report.json"
    policy = run_command("run", job_path, "--report", report_path, *options, env=create_recounting_environment()).stdout
    assert policy == run_command("run", job_path, "--store", store, "--disk-limit", 0, "--threads", 2).stdout
    size_bytes = sum(path.stat().st_size for path in job_path.parent.glob("**/*.parquet"))
    return json.loads(report_path.read_text())["input_bytes_read"] / size_bytes


def get_arguments(cluster):
    return [*cluster.arguments, "--workers", cluster.worker_count]


def search_on_cluster(job_path, cluster):
    return search_job(job_path, cluster.directory / "store", *get_arguments(cluster))


@pytest.mark.smoke
def test_local_run_uses_prepared_blocks_and_leaves_none_of_its_own(tmp_path, job_path):
    options = ["--store", tmp_path / "store", "--cache-directory", tmp_path / "cache"]
    assert search_job(job_path, tmp_path / "store", *options, "--threads", 2) > 0.9
    assert not list((tmp_path / "cache").glob("exactsplit-blocks-*"))
    process = run_command("prepare", job_path, *options, "--workers", 2, "--threads", 1)
    summary = prepare_job(job_path, *options, "--threads", 2)
    assert f"prepared {4 * FILE_ROW_COUNT} rows of " in process.stdout
    assert f'add "manifest": "{summary["manifest"]}"' in process.stderr
    assert (summary["new_bytes"], summary["unstored_bytes"]) == (0, 0)
    assert 0.5 < summary["size_bytes"] / summary["row_count"] / summary["column_count"] < 1.7
    for worker_count in (1, 3):
        assert search_job(job_path, tmp_path / "store", *options, "--workers", worker_count, "--threads", 1) < 0.1
    (listed,) = read_json("prepared", "list", *options)["inputs"]
    assert str(job_path.parent) in listed["input"]
    assert listed["size_bytes"] == pytest.approx(summary["size_bytes"], rel=0.1)
    assert listed["id"] in run_command("prepared", "drop", listed["id"], *options).stdout
    assert not list_block_files(tmp_path)


@pytest.mark.parametrize("history", ["none", "manifest", "search"])
@pytest.mark.parametrize("fold_row_count", [1, 50_000, 2 * FILE_ROW_COUNT])
def test_filtered_preparation_serves_other_filter(tmp_path, job_path, fold_row_count, history):
    """The filter excludes single rows, row groups or stripes."""
    for index, path in enumerate(sorted(job_path.parent.glob("**/*.parquet"))):
        folds = (index * FILE_ROW_COUNT + np.arange(FILE_ROW_COUNT)) // fold_row_count % 2
        table = pyarrow.parquet.read_table(path).append_column("fold", pyarrow.array(folds))
        pyarrow.parquet.write_table(table, path, row_group_size=50_000)

    def set_filter(*folds):
        conditions = [{"column": "fold", "op": "==", "value": fold} for fold in folds]
        update_job(job_path, input=replace_input(json.loads(job_path.read_text()), filter=conditions)["input"])

    with create_cluster(tmp_path, 1) as cluster:
        set_filter(0)
        if history != "none":
            update_job(job_path, manifest=read_line("manifest", "freeze", job_path, *cluster.arguments), max_bins=None)
        if history == "search":
            run_command("run", job_path, *cluster.arguments)
        summary = prepare_job(job_path, *cluster.arguments, "--output", tmp_path / "output")
        assert summary["unstored_bytes"] == 0
        assert not any(b"part/" in path.read_bytes() for path in tmp_path.glob("output/**/*") if path.is_file())
        set_filter(1)
        assert search_on_cluster(job_path, cluster) < 0.1


def test_reports_each_built_or_fetched_block_once(tmp_path, job_path):
    def prepare_in_empty_cache(worker_count):
        options = ["--store", tmp_path / "store", "--cache-directory", tmp_path / f"cache{worker_count}"]
        return prepare_job(job_path, *options, "--workers", worker_count, "--threads", 1, "--output", tmp_path / "out")

    built = prepare_in_empty_cache(1)
    assert built["new_bytes"] == built["size_bytes"]
    fetched = prepare_in_empty_cache(3)
    assert fetched["new_bytes"] == fetched["size_bytes"] == pytest.approx(built["size_bytes"], rel=0.01)


def test_restarted_workers_find_blocks_and_prepare_only_new_file(tmp_path, job_path):
    with create_cluster(tmp_path) as cluster:
        summary = prepare_job(job_path, *get_arguments(cluster))
        cluster.stop_workers()
        cluster.start_workers()
        assert search_on_cluster(job_path, cluster) < 0.1
        last_path = max(job_path.parent.glob("**/*.parquet"))
        table = pyarrow.parquet.read_table(last_path)
        pyarrow.parquet.write_table(table[::-1], last_path.with_name("z.parquet"))
        assert 0 < prepare_job(job_path, *get_arguments(cluster))["new_bytes"] < 0.6 * summary["size_bytes"]
        assert search_on_cluster(job_path, cluster) < 0.1


@pytest.mark.parametrize("damage", ["overwrite", "truncate", "delete"])
def test_damaged_blocks_change_no_policy(tmp_path, job_path, damage):
    with create_cluster(tmp_path) as cluster:
        prepare_job(job_path, *get_arguments(cluster))
        cluster.stop_workers()
        cluster.start_workers()
        for path in list_block_files(tmp_path):
            size = path.stat().st_size
            with path.open("r+b") as file:
                file.seek(size // 2)
                file.write(b"\x55" * (size // 4)) if damage == "overwrite" else file.truncate()
            if damage == "delete":
                path.unlink()
        assert search_on_cluster(job_path, cluster) > 0.1


def test_reports_blocks_without_room_and_obeys_disk_limit(tmp_path, job_path):
    limit = 8 << 20
    with create_cluster(tmp_path, 1, "--disk-limit", limit) as cluster:
        assert "did not fit" in run_command("prepare", job_path, *cluster.arguments).stderr
        summary = prepare_job(job_path, *cluster.arguments)
        assert 0.8 * limit < summary["size_bytes"] - summary["unstored_bytes"] <= limit
        assert sum(path.stat().st_blocks * 512 for path in list_block_files(tmp_path)) <= limit
        cluster.stop_workers()
        cluster.start_workers()
        assert 0.3 < search_on_cluster(job_path, cluster) < 0.95


def test_frozen_columns_leave_room_for_holders(tmp_path, job_path, grid_disk_limit):
    with create_cluster(tmp_path, 4, "--disk-limit", grid_disk_limit) as cluster:
        summary = prepare_job(job_path, *get_arguments(cluster))
        assert summary["unstored_bytes"] == 0
        cluster.stop_workers()
        cluster.start_workers()
        assert search_on_cluster(job_path, cluster) < 0.2  # Each member bins the scores of its own rows.


def test_shuffles_blocks_of_local_files_once(tmp_path, job_path, grid_disk_limit):
    expected_policy = run_command("run", job_path, "--threads", 2, "--store", tmp_path / "other").stdout
    job = replace_input(json.loads(job_path.read_text()), paths=["local://data"], expected_row_count=4 * FILE_ROW_COUNT)
    options = []
    for path in sorted(job_path.parent.glob("data/*")):
        (tmp_path / path.stem / "data").mkdir(parents=True)
        path.rename(tmp_path / path.stem / "data" / path.name)
        options.append(["--data-directory", tmp_path / path.stem, "--cache-directory", tmp_path / "cache"])
        options[-1] += ["--disk-limit", grid_disk_limit]
    with Deployment(tmp_path) as deployment:
        workers = [deployment.start_worker(*worker_options) for worker_options in options]
        job = replace_input(job, inventory=workers[0].request_document("/v1/inventories", {"job": job})["digest"])
        job_path.write_text(json.dumps(job))
        arguments = ["--cluster", workers[0].address, "--workers", 4, "--credentials", deployment.credentials_path]
        summary = prepare_job(job_path, *arguments)
        assert summary["block_bytes_sent"] > 0.5 * summary["size_bytes"]
        assert summary["unstored_bytes"] == 0
        assert [worker.stop_process() for worker in workers] == [0] * 4
        arguments[1] = [deployment.start_worker(*worker_options) for worker_options in reversed(options)][0].address
        repetition = prepare_job(job_path, *arguments)
        assert (repetition["new_bytes"], repetition["block_bytes_sent"]) == (0, 0)
        assert run_command("run", job_path, *arguments, "--report", tmp_path / "report.json").stdout == expected_policy
        assert json.loads((tmp_path / "report.json").read_text())["input_bytes_read"] < 0.3 * summary["size_bytes"]


def test_new_workers_fetch_blocks_from_s3(tmp_path, job_path):
    with run_s3_cluster(tmp_path, 2) as (cluster, _):
        update_job(job_path, manifest=read_line("manifest", "freeze", job_path, *cluster.arguments), max_bins=None)
        summary = prepare_job(job_path, *get_arguments(cluster), "--output", f"s3://{BUCKET}/blocks")
        assert summary["uploaded_bytes"] >= summary["size_bytes"] == pytest.approx(summary["new_bytes"], rel=0.03)
        assert (
            prepare_job(job_path, *get_arguments(cluster), "--output", f"s3://{BUCKET}/blocks/")["uploaded_bytes"] == 0
        )
        store = cluster.directory / "store"
        options = ["--store", store, "--cache-directory", tmp_path / "empty", "--workers", 2, "--threads", 2]
        policy = run_command("run", job_path, *options, "--report", tmp_path / "report.json").stdout
        report = json.loads((tmp_path / "report.json").read_text())
        assert report["input_bytes_read"] < 0.3 * summary["size_bytes"]
        (dropped,) = read_json("prepared", "drop", "all", *cluster.arguments)["inputs"]
        assert [output["uri"] for output in dropped["outputs"]] == [summary["output"]]
        assert search_job(job_path, store, *options) > 0.9
        assert run_command("run", job_path, *options).stdout == policy
        run_command("prepare", job_path, *cluster.arguments, "--output", "s3://absent-bucket/blocks", exit_code=2)


def test_damaged_output_changes_no_policy_and_is_repaired(tmp_path, job_path):
    def get_options(cache_name):
        return ["--store", tmp_path / "store", "--cache-directory", tmp_path / cache_name, "--threads", 2]

    def run_search():
        run_command("run", job_path, *get_options("empty"), "--report", tmp_path / "report.json")
        return json.loads((tmp_path / "report.json").read_text())["input_bytes_read"]

    expected_policy = run_command("run", job_path, *get_options("empty")).stdout
    prepare_job(job_path, *get_options("first"), "--output", tmp_path / "output")
    initial_bytes = run_search()
    paths = sorted((path for path in tmp_path.glob("output/**/*") if path.is_file()), key=lambda p: -p.stat().st_size)
    paths[0].unlink()
    paths[1].write_bytes(paths[1].read_bytes()[:-9] + b"corrupted")
    assert run_command("run", job_path, *get_options("empty")).stdout == expected_policy
    assert run_search() > initial_bytes
    summary = prepare_job(job_path, *get_options("second"), "--output", tmp_path / "output")
    assert 0 < summary["uploaded_bytes"] < summary["size_bytes"] / 2
    assert run_search() == initial_bytes
    shutil.copyfile(paths[2], paths[3])
    assert run_command("run", job_path, *get_options("empty")).stdout == expected_policy
    shutil.rmtree(tmp_path / "output")
    assert run_command("run", job_path, *get_options("empty")).stdout == expected_policy


def test_read_only_output_is_refused_only_if_incomplete(tmp_path):
    output = tmp_path / "output"
    launcher = [*UNSHARE, "--mount", "sh", "-c", 'mount --bind -o ro "$0" "$0" && exec "$@"', output]
    members = {"kind": "prepare", "parameters": {"output": str(output)}}
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job()
        worker = deployment.start_worker()
        worker.run_job(job, **members)
        worker.stop_process()
        worker = deployment.start_worker(launcher=launcher)
        assert json.loads(worker.run_job(job, **members))["uploaded_bytes"] == 0
        next(path for path in output.glob("blocks-*/*/*") if path.is_file()).unlink()
        status = worker.wait_for_outcome(worker.submit_job(job, **members))
        assert status["state"] == "refused" and "Read-only file system" in status["error"]


def test_worker_with_little_memory_uses_output(tmp_path):
    def get_options(cache_name):
        return ["--store", tmp_path / "store", "--cache-directory", tmp_path / cache_name, "--threads", 1]

    job_path = generate_job(tmp_path / "input", 600_000, 16, "--files", 1)
    update_job(job_path, tree={"max_depth": 1})
    prepare_job(job_path, *get_options("first"), "--output", tmp_path / "output")
    run_command("run", job_path, *get_options("empty"), "--memory-limit", "64MiB", "--report", tmp_path / "report.json")
    input_bytes = sum(path.stat().st_size for path in tmp_path.glob("input/**/*.parquet"))
    assert json.loads((tmp_path / "report.json").read_text())["input_bytes_read"] < input_bytes / 4


def test_refuses_output_inside_input_and_malformed_id(cluster, job_path):
    output = max(job_path.parent.glob("**/*.parquet")).parent / "blocks"
    assert "input" in run_command("prepare", job_path, *cluster.arguments, "--output", output, exit_code=2).stderr
    with pytest.raises(exactsplit.RefusedError, match="input"):
        exactsplit.Client(cluster.addresses).prepare_data(job_path, output=output)
    assert not output.exists()
    assert "16 hexadecimal digits" in run_command("prepared", "drop", "1x", *cluster.arguments, exit_code=2).stderr


def test_python_client_prepares_lists_and_drops(tmp_path, job_path):
    with create_cluster(tmp_path) as cluster:
        client = exactsplit.Client(cluster.addresses)
        summary = client.prepare_data(job_path, output=tmp_path / "output", worker_count=2)
        assert summary["manifest"] == read_line("manifest", "freeze", job_path, *cluster.arguments)
        (listed,) = client.list_prepared_data().itertuples()
        assert (listed.worker_count, listed.outputs[0]["uri"]) == (2, summary["output"])
        assert client.drop_prepared_data("0" * 16).empty
        assert list(client.drop_prepared_data(listed.id)["size_bytes"]) == [listed.size_bytes]
        assert client.list_prepared_data().empty
        assert not list_block_files(tmp_path)
