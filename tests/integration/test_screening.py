"""Screening never drops a node's winner: policies of wide jobs equal the reference implementation's."""

import itertools
import json

import numpy as np
import pytest
from random_jobs import select_value, split_table
from support.jobs import CRITERIA, write_job
from support.program import count_phase_steps, read_line, run_command
from support.reference import run_reference
from wide_jobs import FEATURE_GENERATORS, create_wide_job, create_wide_table


def compare_screened_job(job_path, *reference_options):
    """Returns the parsed policy, after checking that level 1 or 2 has a refinement step."""
    expected = run_reference(job_path, *reference_options)
    for worker_count in (1, 3):
        process = run_command("run", job_path, "--workers", worker_count, "--threads", 2, "--log-level", "debug")
        assert process.stdout == expected, f"worker_count={worker_count}"
        step_counts = count_phase_steps(process.stderr)
        assert 2 in (step_counts["level 1"], step_counts["level 2"])
    return json.loads(expected)


@pytest.mark.parametrize(("create_features", "criterion"), list(zip(FEATURE_GENERATORS, itertools.cycle(CRITERIA))))
def test_random_wide_job_equals_reference(tmp_path, create_features, criterion):
    random = np.random.default_rng(FEATURE_GENERATORS.index(create_features))
    table = create_wide_table(random, create_features(random, (52, 2000)), treatment_count=3, effect_count=6)
    max_bins = select_value(random, 1000, 65535)
    job = create_wide_job(table, criterion, max_depth=3, min_leaf_rows=select_value(random, 50, 200), max_bins=max_bins)
    compare_screened_job(write_job(tmp_path, job, split_table(random, table, 3)))


def test_selects_first_name_when_more_features_tie_than_decision_lists(tmp_path):
    random = np.random.default_rng(0)
    table = create_wide_table(random, np.tile(random.normal(size=800), (300, 1)), treatment_count=1, effect_count=5)
    job = create_wide_job(table, "gini", max_depth=3, min_leaf_rows=50)
    nodes = compare_screened_job(write_job(tmp_path, job, [table]))["nodes"]
    assert {node["split"]["feature"] for node in nodes[1:] if node["split"]} - {"channel"} == {"x0"}


@pytest.mark.smoke
def test_deep_tree_on_noise_equals_reference(tmp_path):
    random = np.random.default_rng(0)
    table = create_wide_table(random, random.normal(size=(24, 800)), treatment_count=1, effect_count=0)
    job = create_wide_job(table, "gini", max_depth=14, min_leaf_rows=1)
    assert compare_screened_job(write_job(tmp_path, job, [table]))["nodes"][-1]["id"] >= 2**14


@pytest.mark.parametrize("scale", [0.05, 5], ids=["rows in few coarse bins", "rows beyond both end edges"])
def test_job_with_manifest_of_other_rows_equals_reference(tmp_path, scale):
    random = np.random.default_rng(0)
    old_table, table = (create_wide_table(random, random.normal(0, sigma, (26, 8000)), 2, 10) for sigma in (1, scale))
    job = create_wide_job(table, "euclidean", max_depth=3, min_leaf_rows=100)
    job["manifest"] = read_line("manifest", "freeze", write_job(tmp_path / "old", job, [old_table]))
    compare_screened_job(write_job(tmp_path, job, [table]), "--manifest-input", tmp_path / "old/data")
