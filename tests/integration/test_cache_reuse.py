"""Jobs on workers that have cached data of other files, or of other rows of the same files."""

import json
import shutil

import numpy as np
import pyarrow.csv
import pyarrow.parquet
import pytest
from support.jobs import create_job, create_table, generate_job, replace_values, write_job
from support.open_bugs import check_promise, mark_open_bug
from support.program import Cluster, read_line, run_command

FEATURES = [f"f{index}" for index in range(20)]
# A directory with this many rows has its own stripe.
STRIPE_ROWS = 33_001


def write_file(path, seed, row_count=3001, **columns):
    random = np.random.default_rng(seed)
    table = create_table(row_count, seed, **{name: random.random(row_count) for name in FEATURES}, **columns)
    path.parent.mkdir(parents=True, exist_ok=True)
    (pyarrow.csv.write_csv if path.suffix == ".csv" else pyarrow.parquet.write_table)(table, path)


def freeze_job(cluster, directory, **members):
    job = create_job(**{"features": ["x", "channel", *FEATURES], "max_bins": 200} | members)
    manifest = read_line("manifest", "freeze", write_job(directory, job), *cluster.arguments)
    del job["max_bins"]
    return write_job(directory, job | {"manifest": manifest})


def check_job(cluster, job_path, worker_count=None):
    """Compares the policy with a new worker's, and returns the share of the input's bytes that the job read."""
    report_path = job_path.with_name("report.json")
    options = ["--workers", worker_count or cluster.worker_count, "--report", report_path]
    policy = run_command("run", job_path, *cluster.arguments, *options).stdout
    store = cluster.directory / "store"
    assert policy == run_command("run", job_path, "--store", store, "--workers", 1, "--threads", 2).stdout
    size_bytes = sum(path.stat().st_size for path in job_path.parent.glob("data/**/*.*") if path.is_file())
    return json.loads(report_path.read_text())["input_bytes_read"] / size_bytes


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), 3) as started:
        yield started


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
def test_job_reads_only_new_files_and_rows_of_new_worker(tmp_path, suffix, monkeypatch):
    monkeypatch.setenv("EXACTSPLIT_PARAMETERS", '{"reuse_histograms": false}')
    paths = [tmp_path / f"data/{index:02}/a.{suffix}" for index in range(33)]
    for seed, path in enumerate(paths[:30]):
        write_file(path, seed, STRIPE_ROWS)
    with Cluster(tmp_path / "cluster", 4) as cluster:
        job_path = freeze_job(cluster, tmp_path)
        check_job(cluster, job_path)
        cluster.worker_count = 5
        cluster.start_workers()
        assert check_job(cluster, job_path) <= 0.3
        write_file(paths[10], 100, row_count=STRIPE_ROWS + 49)
        assert check_job(cluster, job_path) <= 0.1
        for index in range(3):
            shutil.rmtree(paths[index].parent)
            write_file(paths[30 + index], 30 + index, STRIPE_ROWS)
            assert check_job(cluster, job_path) <= 0.1


@pytest.mark.parametrize("row_count", [3001, 20_001])
def test_filter_on_small_partitions_uses_blocks_of_all_partitions(tmp_path, row_count):
    """Only the stripes of the larger partitions are sorted. Several workers could move blocks by their speeds."""
    for day in range(21):
        write_file(tmp_path / f"data/day={day}/a.parquet", day, row_count)
    with Cluster(tmp_path / "cluster", 1) as cluster:
        job_path = freeze_job(cluster, tmp_path)
        run_command("prepare", job_path, *cluster.arguments)
        job = json.loads(job_path.read_text())
        for days in ([day for day in range(21) if day % 7 < 5], list(range(0, 21, 2)), [3, 17]):
            job["input"]["filter"] = [{"column": "day", "op": "in", "value": days}]
            job_path.write_text(json.dumps(job))
            assert check_job(cluster, job_path) < 0.1 * len(days) / 21


def test_filter_groups_small_partitions_that_lie_between_large_ones(tmp_path):
    """The same files get the same blocks by a filter as by their paths."""
    for day in range(6):
        write_file(tmp_path / f"data/day={day}/size=large/a.parquet", day, STRIPE_ROWS)
        write_file(tmp_path / f"data/day={day}/size=small/a.parquet", 100 + day, 500)
    with Cluster(tmp_path / "cluster", 1) as cluster:
        job_path = freeze_job(cluster, tmp_path)
        job = json.loads(job_path.read_text())
        job_path.write_text(json.dumps(job | {"input": {"paths": ["data/*/size=small/a.parquet"]}}))
        run_command("prepare", job_path, *cluster.arguments)
        job["input"]["filter"] = [{"column": "size", "op": "==", "value": "small"}]
        job_path.write_text(json.dumps(job))
        assert check_job(cluster, job_path) < 0.1 * 500 / STRIPE_ROWS


@mark_open_bug("small files share a stripe, whose blocks are replaced together")
def test_job_reads_only_changed_small_file(tmp_path):
    paths = [tmp_path / f"data/{index}.parquet" for index in range(10)]
    for seed, path in enumerate(paths):
        write_file(path, seed)
    with Cluster(tmp_path / "cluster", 1) as cluster:
        job_path = freeze_job(cluster, tmp_path)
        check_job(cluster, job_path)
        write_file(paths[4], 100)
        read_share = check_job(cluster, job_path)
        check_promise(read_share < 0.15, f"read_share={read_share}")


@pytest.mark.parametrize(
    ("treatment", "max_share"),
    [
        ({}, 0),
        ({"strata": "region"}, 0),
        ({"check_columns": ["age"]}, 0.005),
        pytest.param(
            {"check_columns": ["age"]}, 0, marks=mark_open_bug("a checked column is cached for a whole shard")
        ),
    ],
)
def test_changed_shard_reads_only_checked_columns_of_its_unchanged_files(tmp_path, treatment, max_share):
    """`age` is 0.42% of the bytes."""
    paths = [tmp_path / f"data/{index}/a.parquet" for index in range(10)]
    for seed, path in enumerate(paths):
        random = np.random.default_rng(100 + seed)
        regions = random.choice(["north", f"region{seed}"], STRIPE_ROWS)
        write_file(path, seed, STRIPE_ROWS, region=regions, age=random.integers(80, size=STRIPE_ROWS))
    job_input = {"filter": [{"column": "f0", "op": ">", "value": 0.2}]}
    with Cluster(tmp_path / "cluster", 1) as cluster:
        job_path = freeze_job(cluster, tmp_path, input=job_input, treatment=create_job()["treatment"] | treatment)
        check_job(cluster, job_path)
        for index in (4, 0):
            paths[index].parent.rename(tmp_path / f"removed{index}")
            read_share = check_job(cluster, job_path)
            check_promise(read_share <= max_share, f"read_share={read_share}")
        (tmp_path / "removed0").rename(paths[4].parent)
        assert check_job(cluster, job_path) < 0.15


@pytest.mark.parametrize("seed", range(2))
def test_policy_follows_files_that_change_move_and_swap(cluster, tmp_path, seed):
    random = np.random.default_rng(seed)
    paths = [tmp_path / f"data/{index}.parquet" for index in range(8)]
    for index, path in enumerate(paths[:6]):
        write_file(path, index, row_count=random.integers(1, 6000))
    job_filter = [{"column": "f0", "op": ">", "value": 0.2}]
    job_path = freeze_job(cluster, tmp_path, input={"filter": job_filter})
    for step in range(10):
        first, second = (paths[index] for index in random.permutation(8)[:2])
        if step % 3 == 0 or not first.exists():
            write_file(first, 10 + step, row_count=random.integers(1, 6000))
        else:
            temporary = first.rename(tmp_path / "temporary")
            if second.exists():
                second.rename(first)
            temporary.rename(second)
        check_job(cluster, job_path, worker_count=random.integers(1, 4))


@pytest.mark.parametrize("worker_count", [1, 3])
def test_unknown_label_is_located_after_earlier_file_is_removed(cluster, tmp_path, worker_count):
    tables = [create_table(seed=0), create_table(seed=1), replace_values(create_table(seed=2), "accepted", {7: "x"})]
    job_path = write_job(tmp_path, create_job(), tables)
    cluster.run_job(job_path, worker_count, exit_code=2)
    (tmp_path / "data/part0.parquet").rename(tmp_path / "data/part3.parquet")
    expected = run_command("run", job_path, exit_code=2).stderr.splitlines()[-1]
    assert "part2.parquet" in expected
    assert cluster.run_job(job_path, worker_count, exit_code=2).stderr.splitlines()[-1] == expected


def test_partition_values_follow_type_that_other_files_decide(cluster, tmp_path):
    for seed, version in enumerate(["1.0", "2.0", "beta"]):
        write_file(tmp_path / f"data/version={version}/a.parquet", seed)
    job_path = freeze_job(cluster, tmp_path, features=["x", "version"], categorical=["version"])
    job = json.loads(job_path.read_text())
    write_job(tmp_path, job | {"input": {"filter": [{"column": "version", "op": "!=", "value": "other"}]}})
    check_job(cluster, job_path)
    (tmp_path / "data/version=beta").rename(tmp_path / "data/version=3.0")
    check_job(cluster, job_path)


def test_fingerprint_follows_strata_of_other_files(cluster, tmp_path):
    for seed, region in enumerate("abc"):
        write_file(tmp_path / f"data/{region}.parquet", seed, region=[region] * 3001)
    job_path = freeze_job(cluster, tmp_path, treatment=create_job()["treatment"] | {"strata": "region"})
    check_job(cluster, job_path)
    write_file(tmp_path / "data/a.parquet", 0, region=["d"] * 3001)
    check_job(cluster, job_path)


def test_new_empty_file_without_feature_is_refused_only_by_earlier_reader_versions(cluster, tmp_path):
    write_file(tmp_path / "data/a.parquet", 0)
    job_path = freeze_job(cluster, tmp_path)
    job = json.loads(job_path.read_text())
    earlier_path = tmp_path / "earlier.json"
    earlier_path.write_text(json.dumps(job | {"input": job["input"] | {"reader_version": 4}}))
    expected = cluster.compute_policy(earlier_path)
    pyarrow.parquet.write_table(create_table().slice(0, 0), tmp_path / "data/b.parquet")
    assert "is missing" in cluster.read_refusal(earlier_path)
    assert cluster.compute_policy(job_path) == expected


def test_shifted_shards_need_no_room_for_second_copy_of_bins(tmp_path):
    job = json.loads(generate_job(tmp_path, 1_260_000, 100, "--files", 9).read_text())
    options = ("--threads", 2, "--memory-limit", "512MiB", "--disk-limit", 0)
    with Cluster(tmp_path / "cluster", 1, options) as cluster:
        job |= {"input": {"paths": ["data"]}, "tree": {"max_depth": 2}}
        manifest = read_line("manifest", "freeze", write_job(tmp_path, job), *cluster.arguments)
        job.pop("max_bins", None)
        job_path = write_job(tmp_path, job | {"manifest": manifest})
        check_job(cluster, job_path)
        min((tmp_path / "data").iterdir()).unlink()
        assert check_job(cluster, job_path) <= 0.1
