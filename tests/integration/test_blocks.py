"""Jobs that read the blocks of earlier jobs. The files are large enough for several stripes in treatment order."""

import json
import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from delta_logs import TYPE_NAMES, DeltaLog, create_metadata, create_protocol
from random_jobs import select_value
from support.jobs import create_job, create_table, write_job
from support.program import Cluster, create_recounting_environment, read_line, run_command
from support.reference import run_reference_process

STRIPE_ROWS = 2**18
NOISE = [f"f{index}" for index in range(8)]
FEATURES = ["x", "channel", *NOISE]
SEED_COUNT = int(os.environ.get("EXACTSPLIT_SEED_COUNT", 2))


def create_rows(row_count, seed, **columns):
    random = np.random.default_rng([seed, 1])
    noise = {name: random.random(row_count, np.float32) for name in NOISE}
    return create_table(row_count, seed, **noise | columns)


def write_rows(path, table, **options):
    path.parent.mkdir(parents=True, exist_ok=True)
    pyarrow.parquet.write_table(table, path, **{"row_group_size": 20_000, "use_dictionary": False} | options)


def freeze_job(cluster, directory, **members):
    """Returns a job that cites the manifest of the present files."""
    job = create_job(**{"features": FEATURES, "max_bins": 200} | members)
    manifest = read_line("manifest", "freeze", write_job(directory, job), *cluster.arguments)
    del job["max_bins"]
    return job | {"manifest": manifest}


def check_job(cluster, directory, job, worker_count=1, exit_code=0):
    """Compares the result with that of a worker without blocks. Returns it, and the share of the input read."""
    job_path, report_path = write_job(directory, job), directory / "report.json"
    options = ["--workers", worker_count, "--report", report_path]
    process = run_command(
        "run", job_path, *cluster.arguments, *options, exit_code=exit_code, env=create_recounting_environment()
    )
    options = ["--store", cluster.directory / "store", "--workers", 1, "--threads", 2, "--disk-limit", 0]
    expected = run_command("run", job_path, *options, exit_code=exit_code)
    assert process.stdout == expected.stdout
    if exit_code:
        assert process.stderr.splitlines()[-1] == expected.stderr.splitlines()[-1]
        return process.stderr, None
    size_bytes = sum(path.stat().st_size for path in directory.rglob("*.parquet"))
    return process.stdout, json.loads(report_path.read_text())["input_bytes_read"] / size_bytes


def restart_workers(cluster):
    cluster.stop_workers()
    cluster.start_workers()


@pytest.fixture
def worker(tmp_path):
    with Cluster(tmp_path / "cluster", 1) as started:
        yield started


def test_blocks_serve_other_filters_labels_features_and_memory_limits_after_restart(worker, tmp_path):
    for index, row_count in enumerate([STRIPE_ROWS + 70_000, 40_000, 50_000]):
        rows = create_rows(row_count, index, defaulted=np.arange(row_count) % 7 // 6)
        write_rows(tmp_path / f"data/{index}.parquet", rows)
    job = freeze_job(worker, tmp_path)
    assert check_job(worker, tmp_path, job)[1] > 0.9
    worker.options = ("--threads", 1, "--memory-limit", "128MiB")
    restart_workers(worker)
    two_treatments = {
        "treatment": {"column": "offer", "values": ["a", "control"]},
        "input": {"filter": [{"column": "offer", "op": "!=", "value": "b"}]},
    }
    for members in [
        {},
        {"label": {"column": "defaulted"}},
        {"input": {"filter": [{"column": "f0", "op": ">", "value": 0.3}]}},
        {"missing_values": {"f7": [0]}},
        {"features": FEATURES[:5]},
        {"format": 1},
        two_treatments,
    ]:
        assert check_job(worker, tmp_path, job | members)[1] < 0.25, members


@pytest.mark.parametrize("restarts", [False, True])
def test_no_block_is_used_after_file_edges_or_reading_rules_change(worker, tmp_path, restarts):
    path = tmp_path / "data/a.parquet"
    rows = create_rows(STRIPE_ROWS + 80_000, 0)
    rows = rows.set_column(0, "x", pa.array(np.round(rows["x"].to_numpy(), 1)))
    write_rows(path, rows, compression="none", write_statistics=False)
    job = freeze_job(worker, tmp_path)
    policies = set()

    def check_new_policy(changed_job):
        if restarts:
            restart_workers(worker)
        policy = check_job(worker, tmp_path, changed_job)[0]
        assert policy not in policies
        policies.add(policy)

    check_new_policy(job)
    status = path.stat()
    write_rows(
        path, rows.set_column(0, "x", rows["x"].to_numpy()[None, ::-1]), compression="none", write_statistics=False
    )
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert (path.stat().st_size, path.stat().st_ino) == (status.st_size, status.st_ino)
    check_new_policy(job)
    write_rows(path, rows[1:])
    check_new_policy(job)
    check_new_policy(freeze_job(worker, tmp_path, max_bins=7))
    check_new_policy(job | {"missing_values": {"x": [0.3]}})
    check_new_policy(job | {"missing_values": {"*": [0.1, "web"]}})
    check_new_policy(
        job
        | {
            "treatment": {"column": "channel", "values": ["web", "mail", "branch"]},
            "features": ["x"],
            "categorical": [],
        }
    )
    assert check_job(worker, tmp_path, job | {"types": {"x": "number"}})[1] > check_job(worker, tmp_path, job)[1]


def test_no_block_is_used_after_other_rows_are_deleted(worker, tmp_path):
    log = DeltaLog(tmp_path / "table")
    action = log.write_file("part.parquet", create_rows(STRIPE_ROWS + 80_000, 0))
    type_names = TYPE_NAMES | dict.fromkeys(NOISE, "float")
    log.commit_actions(create_protocol("deletionVectors"), create_metadata(type_names), action)
    job = freeze_job(worker, tmp_path, input={"paths": ["table"]})
    policies = {check_job(worker, tmp_path, job)[0]}
    for first_row in (5, 9000):  # Both versions have the same row count.
        removal, action = log.delete_rows(action, range(first_row, first_row + 100), "u")
        log.commit_actions(removal, action)
        restart_workers(worker)
        policies.add(check_job(worker, tmp_path, job)[0])
    assert len(policies) == 3
    assert check_job(worker, tmp_path, job)[1] < 0.25


def test_block_with_invalid_cells_refuses_only_jobs_that_count_them(worker, tmp_path):
    row_count = STRIPE_ROWS + 80_000
    groups = np.arange(row_count) % 10
    texts = (np.arange(row_count) % 97).astype(str)
    texts[[1003, STRIPE_ROWS + 9]] = "x"
    assert set(groups[texts == "x"]) == {3}
    write_rows(tmp_path / "data/a.parquet", create_rows(row_count, 0, group=groups, score=texts))

    def select_groups(operator, group):
        return {"input": {"filter": [{"column": "group", "op": operator, "value": group}]}}

    job = freeze_job(worker, tmp_path, features=[*FEATURES, "score"], **select_groups("!=", 3))
    check_job(worker, tmp_path, job)
    restart_workers(worker)
    share_without_score = check_job(worker, tmp_path, job | {"features": FEATURES} | select_groups(">", 4))[1]
    assert "row_index=1003" in check_job(worker, tmp_path, job | select_groups("<", 5), exit_code=2)[0]
    assert "row_index=1003" in check_job(worker, tmp_path, job | {"input": {}}, exit_code=2)[0]
    assert check_job(worker, tmp_path, job | select_groups(">", 3))[1] <= share_without_score < 0.25


def test_row_groups_that_one_filter_skipped_are_read_for_another(worker, tmp_path):
    row_count = 3 * STRIPE_ROWS
    write_rows(tmp_path / "data/a.parquet", create_rows(row_count, 0, day=np.arange(row_count) // 20_000))
    job = freeze_job(worker, tmp_path)
    shares = []
    for operator, day in [("<", 5), ("<", 3), ("<", 20), (">", 10), (">", -1), ("!=", 7)]:
        job_input = {"filter": [{"column": "day", "op": operator, "value": day}]}
        shares.append(check_job(worker, tmp_path, job | {"input": job_input})[1])
    assert shares[1] < shares[0] < 0.35
    assert shares[-1] < 0.25


def test_new_files_leave_blocks_of_files_that_are_partitioned_by_treatment(worker, tmp_path):
    def write_night(night):
        for index, offer in enumerate(["control", "a", "b"]):
            rows = create_rows(70_000, night * 3 + index).drop_columns("offer")
            write_rows(tmp_path / f"data/night={night}/offer={offer}/part.parquet", rows)

    for night in range(3):
        write_night(night)
    job = freeze_job(worker, tmp_path)
    check_job(worker, tmp_path, job)
    write_night(3)
    assert check_job(worker, tmp_path, job)[1] < 0.3
    later_nights = {"input": {"filter": [{"column": "night", "op": ">", "value": 1}]}}
    assert check_job(worker, tmp_path, job | later_nights)[1] < 0.05


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_jobs_on_shared_blocks_equal_reference(cluster, tmp_path, seed):
    random = np.random.default_rng(seed)
    row_counts = random.permutation([STRIPE_ROWS + random.integers(1, 70_000), *random.integers(1, 50_000, 3)])
    for index, row_count in enumerate(row_counts):
        groups = random.integers(0, 6, row_count)
        rows = create_table(row_count, [seed, index])
        is_invalid = (groups == 5) & (random.random(row_count) < 0.01)
        columns = {
            "group": groups,
            "day": index * 20 + np.arange(row_count) // 20_000,
            "score": np.where(is_invalid, "x", random.integers(0, 50, row_count).astype(str)),
            "sparse": pa.array(random.poisson(0.2, row_count), mask=random.random(row_count) < 0.3),
            "offer": np.where((groups == 5) & (random.random(row_count) < 0.1), "other", rows["offer"].to_numpy()),
            "defaulted": (random.random(row_count) < 0.1 + 0.2 * (rows["x"].to_numpy() > 1)).astype(int),
            "tier": random.choice(["low", "high"], row_count),
        }
        write_rows(tmp_path / f"data/{index}.parquet", create_table(row_count, [seed, index], **columns))
    valid_rows = {"column": "group", "op": "!=", "value": 5}
    features = ["x", "channel", "score", "sparse"]
    edges_path = tmp_path / "edges/data/a.parquet"
    write_rows(edges_path, create_table(2000, score=np.arange(2000) % 50, sparse=np.arange(2000) % 3))
    job = freeze_job(cluster, tmp_path / "edges", features=features)
    for _ in range(5):
        conditions = [
            select_value(random, valid_rows, {"column": "group", "op": "<", "value": int(random.integers(2, 7))}),
            {"column": "day", "op": select_value(random, "<", ">", "!="), "value": int(random.integers(15, 50))},
        ]
        job |= {
            "input": {"filter": conditions[: random.integers(1, 3)]},
            "label": {"column": select_value(random, "accepted", "defaulted")},
            "treatment": create_job()["treatment"] | select_value(random, {}, {"strata": "tier"}),
            "features": features[: random.integers(2, 5)],
            "fingerprint_version": select_value(random, 1, 2),
        }
        expected = run_reference_process(write_job(tmp_path, job | {"max_bins": 200}), "--manifest-input", edges_path)
        job_path = write_job(tmp_path, job)
        for worker_count in (1, random.integers(2, cluster.worker_count + 1)):
            process = cluster.run_job(job_path, worker_count, exit_code=expected.returncode)
            assert process.stdout == expected.stdout, f"seed={seed}, worker_count={worker_count}, job={job}"
