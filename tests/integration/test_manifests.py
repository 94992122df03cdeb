import json

import numpy as np
import pytest
from support.jobs import create_job, create_table, write_job
from support.program import read_json, read_line, run_command
from support.reference import run_reference


@pytest.fixture
def digest(cluster, tmp_path):
    """The manifest of TMP_PATH/job.json, in the cluster's store."""
    return read_line("manifest", "freeze", write_job(tmp_path, create_job(), [create_table(6000)]), *cluster.arguments)


@pytest.mark.smoke
def test_stored_manifest_gives_same_policy_as_freezing(cluster, tmp_path, digest):
    expected = cluster.compute_policy(tmp_path / "job.json")
    assert json.loads(expected)["manifest"] == digest
    assert cluster.compute_policy(write_job(tmp_path, create_job(manifest=digest))) == expected


@pytest.mark.parametrize("members", [{}, {"features": ["x"], "categorical": None}], ids=["all columns", "subset"])
def test_stored_manifest_bins_new_values_and_categories(cluster, tmp_path, digest, members):
    values = create_table(seed=1)["x"].to_numpy()
    table = create_table(seed=1, x=3 * values, channel=np.where(values > 0, "phone", "web"))
    job_path = write_job(tmp_path / "next", create_job(manifest=digest, **members), [table])
    assert cluster.compute_policy(job_path) == run_reference(job_path, "--manifest-input", tmp_path / "data")


def test_run_stores_the_manifest_that_it_freezes(cluster, tmp_path):
    policy = json.loads(cluster.compute_policy(write_job(tmp_path, create_job(max_bins=33), [create_table()])))
    columns = read_json("manifest", "show", policy["manifest"], *cluster.arguments)["columns"]
    assert [(column["name"], column["kind"], column["edge_count"]) for column in columns] == [
        ("channel", "categorical", 3),
        ("x", "numeric", 32),
    ]
    assert policy["manifest"] in run_command("manifest", "list", *cluster.arguments).stdout


def test_imported_manifest_keeps_its_digest(cluster, tmp_path, digest):
    run_command("manifest", "export", digest, *cluster.arguments, "--output", tmp_path / "manifest.json")
    assert read_line("manifest", "import", tmp_path / "manifest.json", "--store", tmp_path / "store") == digest
    assert "channel" in run_command("manifest", "show", digest, "--store", tmp_path / "store").stdout


def test_default_store_keeps_manifest_between_commands(tmp_path):
    digest = read_line("manifest", "freeze", write_job(tmp_path, create_job(), [create_table()]))
    assert json.loads(read_line("run", write_job(tmp_path, create_job(manifest=digest))))["manifest"] == digest


@pytest.mark.parametrize(
    ("members", "expected_text"),
    [
        ({"manifest": "0" * 64}, "0" * 64),
        ({"features": ["channel", "income"]}, 'no column "income"'),
        ({"categorical": None}, "categorical in the manifest"),
    ],
)
def test_refuses_manifest_that_does_not_fit(cluster, tmp_path, digest, members, expected_text):
    assert expected_text in cluster.read_refusal(write_job(tmp_path, create_job(**{"manifest": digest} | members)))


@pytest.mark.parametrize("category", ["36.0", "True"])
def test_format_2_refuses_manifest_whose_category_matches_no_normalized_cell(cluster, tmp_path, category):
    job_path = write_job(tmp_path, create_job(format=1), [create_table(channel=[category, "web"] * 600)])
    digest = read_line("manifest", "freeze", job_path, *cluster.arguments)
    assert f'has the category "{category}"' in cluster.read_refusal(write_job(tmp_path, create_job(manifest=digest)))
    cluster.run_job(write_job(tmp_path, create_job(manifest=digest, format=1)))
    cluster.run_job(write_job(tmp_path, create_job(manifest=digest, features=["x"], categorical=None)))
