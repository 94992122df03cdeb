"""Plans find the blocks that workers have, whatever their addresses and count."""

import json
import shutil

import pytest
from support.jobs import generate_job
from support.program import Cluster, create_recounting_environment, read_json, run_command

WORKER_COUNT = 4
ROW_COUNT = 8 * 100_000


@pytest.fixture(scope="module")
def template_path(tmp_path_factory):
    return generate_job(tmp_path_factory.mktemp("input"), ROW_COUNT, 96, "--files", 8)


def create_cluster(directory, name, worker_count=WORKER_COUNT):
    """Clusters of different names have different addresses, but the same store and disks."""
    options = ("--threads", 1, "--memory-limit", "512MiB", "--cache-directory", directory / "cache")
    return Cluster(directory / name, worker_count, (*options, "--store", directory / "store"))


def search_job(job_path, cluster):
    """Returns the policy, and the share of the input that the search has read."""
    report_path = cluster.directory / "report.json"
    arguments = [*cluster.arguments, "--workers", cluster.worker_count, "--report", report_path]
    policy = run_command("run", job_path, *arguments, env=create_recounting_environment()).stdout
    size_bytes = sum(path.stat().st_size for path in job_path.parent.glob("**/*.parquet"))
    return policy, json.loads(report_path.read_text())["input_bytes_read"] / size_bytes


@pytest.mark.parametrize(("width", "restarted_count"), [(1, 4), (2, 4), (4, 4), (4, 3), (4, 5)])
def test_search_finds_blocks_after_restart_at_new_addresses(
    tmp_path, template_path, monkeypatch, width, restarted_count
):
    shutil.copytree(template_path.parent, tmp_path / "input")
    job_path = tmp_path / "input/job.json"
    job = json.loads(job_path.read_text()) | {"tree": {"max_depth": 2}}
    job_path.write_text(json.dumps(job))
    expected_policy = run_command("run", job_path, "--threads", 2).stdout
    with create_cluster(tmp_path, "first") as cluster:
        monkeypatch.setenv("EXACTSPLIT_PARAMETERS", json.dumps({"row_group_width": width}))
        summary = read_json("prepare", job_path, *cluster.arguments, "--workers", WORKER_COUNT)
        monkeypatch.delenv("EXACTSPLIT_PARAMETERS")
    job.pop("max_bins", None)
    job_path.write_text(json.dumps(job | {"manifest": summary["manifest"]}))
    with create_cluster(tmp_path, "second", restarted_count) as cluster:
        policy, read_share = search_job(job_path, cluster)
    assert policy == expected_policy
    # A lost holder can have 4 of the 13 column groups, which are a third of the features.
    assert read_share < {3: 0.4, 4: 0.1, 5: 0.3}[restarted_count]
