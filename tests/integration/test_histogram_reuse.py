"""Searches on workers that have kept the histograms of earlier ones."""

import hashlib
import json
import os
import random
import signal
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet
import pytest
from deployment import FINAL_STATES, Deployment
from support.jobs import generate_job
from support.program import Cluster, create_recounting_environment, read_line, run_command, wait_until


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", 4) as started:
        yield started


@pytest.fixture
def job(cluster, tmp_path):
    job_path = generate_job(tmp_path, 200_000, 24, "--model", "realistic", "--files", 4)
    document = json.loads(job_path.read_text())
    document["input"] = {"paths": [str(tmp_path / "data")]}
    document["tree"] = {"criterion": "euclidean", "max_depth": 4}
    document["max_bins"] = 256
    job_path.write_text(json.dumps(document))
    document["manifest"] = read_line("manifest", "freeze", job_path, *cluster.arguments)
    del document["max_bins"]
    return document


def run_search(cluster, job, name="search", worker_count=4, **options):
    """Returns the policy and the run report."""
    job_path, report_path = (cluster.directory.parent / f"{name}.{suffix}" for suffix in ("json", "report"))
    job_path.write_text(json.dumps(job))
    arguments = [*cluster.arguments, "--workers", worker_count, "--report", report_path]
    return run_command("run", job_path, *arguments, **options).stdout, json.loads(report_path.read_text())


def check_search(cluster, job, name="search", worker_count=4):
    """Compares the policy with that of a search that counts all rows, and returns the run report."""
    policy, report = run_search(cluster, job, name, worker_count)
    expected_policy, counted_report = run_search(cluster, job, name, env=create_recounting_environment())
    assert counted_report["reused_histograms"] == 0
    assert policy == expected_policy
    return report


def change_payoff(job, amount):
    return job | {"payoffs": job["payoffs"] | {"offer_1": {"negative": 0, "positive": 250 + amount}}}


def change_tree(job, **members):
    return job | {"tree": job["tree"] | members}


@pytest.mark.parametrize("parameters", [{}, {"speculation": True}, {"speculation": True, "row_group_width": 2}])
def test_search_with_other_payoffs_reads_nothing(cluster, job, monkeypatch, parameters):
    monkeypatch.setenv("EXACTSPLIT_PARAMETERS", json.dumps(parameters))
    assert check_search(cluster, job)["reused_histograms"] == 0
    report = check_search(cluster, change_payoff(job, 1))
    assert report["reused_histograms"] == report["histograms"] > 0
    assert (report["input_bytes_read"], report["block_bytes_read"]) == (0, 0)


def test_edited_split_reuses_the_other_nodes(cluster, job):
    job = change_tree(job, runner_up_count=1)
    splits = {node["id"]: node["split"] for node in json.loads(run_search(cluster, job)[0])["nodes"]}
    rules = {
        node_id: {key: value for key, value in splits[node_id].items() if key not in ("gain", "criterion")}
        for node_id in (1, 2)
    }
    report = check_search(cluster, change_tree(job, fixed_splits=[{"node": 1} | rules[1], {"node": 3} | rules[2]]))
    levels = {phase["name"]: phase for phase in report["phases"]}
    assert levels["level 1"]["reused_histograms"] == levels["level 1"]["histograms"]
    assert 0 < levels["level 2"]["reused_histograms"] < levels["level 2"]["histograms"]


def test_changed_file_of_a_cited_inventory_is_refused(cluster, job, tmp_path):
    (tmp_path / "job.json").write_text(json.dumps(job))
    job["input"]["inventory"] = read_line("inventory", tmp_path / "job.json", *cluster.arguments)
    run_search(cluster, job)
    path = min((tmp_path / "data").iterdir())
    pyarrow.parquet.write_table(pyarrow.parquet.read_table(path).slice(1), path)
    assert path.name in run_command("run", tmp_path / "search.json", *cluster.arguments, exit_code=2).stderr


@pytest.mark.parametrize("seed", range(2))
def test_random_groups_of_concurrent_searches_while_workers_are_replaced(cluster, job, monkeypatch, seed):
    generator = random.Random(seed)

    def draw_search():
        search = change_tree(
            change_payoff(job, generator.randrange(40)),
            criterion=generator.choice(["euclidean", "euclidean", "payoff"]),
            max_depth=generator.randint(2, 5),
            min_leaf_rows=generator.choice([100, 100, 9000]),
        )
        return search | {"features": [name for name in job["features"] if generator.random() < 0.95]}

    reused_count = 0
    for round_index in range(4):
        parameters = {"speculation": generator.random() < 0.5, "row_group_width": generator.choice([1, 2, 4])}
        monkeypatch.setenv("EXACTSPLIT_PARAMETERS", json.dumps(parameters))
        searches = [(draw_search(), f"search{index}", generator.choice([4, 4, 3])) for index in range(4)]
        with ThreadPoolExecutor(len(searches)) as executor:
            reports = list(executor.map(lambda search: check_search(cluster, *search), searches))
        reused_count += sum(report["reused_histograms"] for report in reports)
        if round_index % 2 == 0:
            os.kill(generator.choice(cluster.list_workers())["pid"], signal.SIGKILL)
            wait_until(lambda: not all(worker["running"] for worker in cluster.list_workers()))
            cluster.start_workers()
        else:
            path = generator.choice(sorted((cluster.directory.parent / "data").iterdir()))
            pyarrow.parquet.write_table(pyarrow.parquet.read_table(path).slice(1000), path)
    assert reused_count > 0


def test_searches_on_different_workers_do_not_wait_for_each_other_in_a_cycle(tmp_path):
    """The widest search waits on one worker for a search that the other worker does not run."""

    def sort_by_digest(texts):
        return sorted(texts, key=lambda text: hashlib.sha256(text.encode()).digest())

    def create_search(feature_count, row_count):
        return {
            "input": {"paths": [f"synthetic://loans?rows={row_count}&features=128&treatments=2&seed=1"]},
            "label": {"column": "accepted"},
            "treatment": {"column": "offer", "values": ["control", "offer_1"]},
            "features": names[:feature_count],
            "tree": {"max_depth": 2, "criterion": "euclidean"},
        }

    def are_finished():
        statuses = [worker.request_document(path) for path in paths]
        details.update(status.get("progress", {}).get("detail") for status in statuses)
        return all(status["state"] in FINAL_STATES for status in statuses)

    # All searches have the fingerprint's anchor columns. A job's id begins with the digest of its request id.
    names = [f"f{index:04}" for index in range(128)]
    anchor_names = sort_by_digest(names)[:8]
    names.sort(key=lambda name: name not in anchor_names)
    request_ids = sort_by_digest(f"request-{index}" for index in range(4))
    paths, details = [], set()
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = "2GiB"
        worker, _ = [deployment.start_worker("--disk-limit", "0") for _ in range(2)]
        manifest = worker.run_job(create_search(128, 50_000), kind="freeze").decode().strip()
        for request_id, feature_count, worker_count in zip(request_ids, [60, 80, 96, 128], [1, 2, 1, 2], strict=True):
            search = create_search(feature_count, 10_000_000) | {"manifest": manifest}
            paths.append(worker.submit_job(search, worker_count=worker_count, request_id=request_id))
            wait_until(lambda: len(paths) > 1 or "level" in worker.request_document(paths[0])["progress"]["phase"])
        wait_until(are_finished)
        assert all(worker.wait_for_result(path) for path in paths)
    assert "waiting for another job that counts the same rows" in details


def test_invalid_parameter_is_refused(cluster, job, monkeypatch, tmp_path):
    monkeypatch.setenv("EXACTSPLIT_PARAMETERS", '{"reuse_histograms": "no"}')
    (tmp_path / "job.json").write_text(json.dumps(job))
    assert "reuse_histograms" in run_command("run", tmp_path / "job.json", *cluster.arguments, exit_code=2).stderr
