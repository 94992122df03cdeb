import json

import pyarrow.parquet
import pytest
from support.jobs import generate_job
from support.program import run_command


@pytest.mark.smoke
@pytest.mark.parametrize("model", ["loans", "realistic"])
def test_synthetic_uri_equals_generated_files(cluster, tmp_path, model):
    model_options = ["--model", model, "--treatments", 3, "--seed", 9]
    variants = {"uri": ["--job-only"], "parquet": ["--files", 3], "csv": ["--files", 2, "--format", "csv"]}
    policies = {
        cluster.compute_policy(generate_job(tmp_path / name, 10_001, 7, *model_options, *options))
        for name, options in variants.items()
    }
    assert [json.loads(policy)["row_count"] for policy in policies] == [10_001]


def test_synthetic_flags_and_counts_have_categories_of_generated_files(cluster, tmp_path):
    jobs = [
        generate_job(tmp_path / name, 5000, 40, "--model", "realistic", *options)
        for name, options in [("files", []), ("uri", ["--job-only"])]
    ]
    schema = pyarrow.parquet.read_table(tmp_path / "files/data").schema
    names = [next(field.name for field in schema if field.type == type_name) for type_name in ("bool", "int32")]
    for job in jobs:
        job.write_text(json.dumps(json.loads(job.read_text()) | {"features": names, "categorical": names}))
    assert cluster.compute_policy(jobs[0]) == cluster.compute_policy(jobs[1])


def test_refuses_unknown_model(tmp_path):
    process = run_command(
        "generate", "--rows", 1, "--features", 1, "--model", "cars", "--output", tmp_path, exit_code=2
    )
    assert 'unknown model "cars"' in process.stderr


@pytest.mark.parametrize(("feature_count", "seed"), [(6, 1), (20, 2), (50, 3)])
def test_planted_effects_fill_tree_of_depth_6(cluster, tmp_path, feature_count, seed):
    policy = json.loads(
        cluster.compute_policy(generate_job(tmp_path, 1_000_000, feature_count, "--job-only", "--seed", seed))
    )
    row_counts = {node["id"]: sum(map(sum, node["counts"])) for node in policy["nodes"]}
    assert list(row_counts) == list(range(1, 128))
    assert min(row_counts[node_id] / row_counts[node_id // 2] for node_id in range(2, 128)) >= 0.25


def test_parts_generated_separately_equal_whole_data_set(tmp_path):
    generate_job(tmp_path / "whole", 1000, 3, "--files", 3)
    generate_job(tmp_path / "parts", 1000, 3, "--files", 3, "--file-count", 1)
    assert len(list((tmp_path / "parts/data").iterdir())) == 1
    generate_job(tmp_path / "parts", 1000, 3, "--files", 3, "--first-file", 1)
    whole, parts = (
        {path.name: path.read_bytes() for path in (tmp_path / name).rglob("*.*")} for name in ("whole", "parts")
    )
    assert len(whole) == 4
    assert parts == whole


@pytest.mark.parametrize("options", [["--rows", 20], ["--rows", 10, "--files", 2]])
def test_refuses_directory_of_another_data_set(tmp_path, options):
    job_text = generate_job(tmp_path, 10, 3).read_text()
    assert "another" in run_command("generate", "--features", 3, "--output", tmp_path, *options, exit_code=2).stderr
    assert (tmp_path / "job.json").read_text() == job_text
