"""Policies equal the reference implementation's, byte for byte."""

import json
import os
import re

import numpy as np
import pytest
from random_jobs import (
    LAYOUTS,
    confound_treatments,
    convert_to_format_2,
    create_random_filter,
    create_random_job,
    create_random_table,
    select_value,
)
from support.jobs import CRITERIA, create_job, create_table, generate_job, write_job
from support.program import run_command
from support.reference import PUBLIC_DATA_DIRECTORY, requires_public_data, run_reference, run_reference_process

ALL_CRITERIA = [*CRITERIA, "interaction", "auto"]
SEED_COUNT = int(os.environ.get("EXACTSPLIT_SEED_COUNT", 4))
RANDOM_CASES = [
    *((result_format, name, seed) for result_format in (1, 2) for name in CRITERIA for seed in range(SEED_COUNT)),
    *((2, name, seed) for name in ("interaction", "auto") for seed in range(3 * SEED_COUNT)),
]


def compare_with_reference(cluster, job_path):
    """Returns the parsed policy."""
    expected = run_reference(job_path)
    for worker_count in (1, cluster.worker_count):
        assert cluster.compute_policy(job_path, worker_count) == expected, f"worker_count={worker_count}"
    return json.loads(expected)


@requires_public_data
@pytest.mark.parametrize("worker_count", [1, 2, 7, 37])
@pytest.mark.parametrize("name", ["loan_offer_rct", "taiwan_credit_default"])
def test_public_data_gives_expected_bytes(tmp_path, name, worker_count):
    output_path, report_path = tmp_path / "policy.json", tmp_path / "report.json"
    job_path = PUBLIC_DATA_DIRECTORY / f"{name}.job.json"
    run_command("run", job_path, "--workers", worker_count, "--output", output_path, "--report", report_path)
    assert output_path.read_bytes() == (PUBLIC_DATA_DIRECTORY / f"{name}.policy.json").read_bytes()
    assert json.loads(report_path.read_text())["worker_count"] == worker_count


@pytest.mark.parametrize(("result_format", "criterion", "seed"), RANDOM_CASES)
def test_random_job_equals_reference_in_every_layout(cluster, tmp_path, result_format, criterion, seed):
    random = np.random.default_rng([ALL_CRITERIA.index(criterion), seed, result_format])
    treatments = [f"offer {index}" for index in range(select_value(random, 2, 3, 8))]
    if criterion == "gini" and seed % 3:
        treatments = ["all"]
    row_count = int(random.integers(600, 2500)) * (1 if criterion in CRITERIA else 4)  # The others need evidence.
    table = create_random_table(random, row_count, treatments)
    job = create_random_job(random, criterion, treatments) | {"format": 1}
    if result_format == 2:
        job = convert_to_format_2(random, job)
    if seed % 2:
        job["input"] = {"filter": create_random_filter(random)}
    expected = run_reference_process(write_job(tmp_path / "original", job, [table]))
    for write_layout in LAYOUTS:
        job_path = write_layout(random, tmp_path / write_layout.__name__, job, table)
        worker_count = random.integers(1, cluster.worker_count + 1)
        process = cluster.run_job(job_path, worker_count, exit_code=expected.returncode)
        assert process.stdout == expected.stdout, f"{job_path}, worker_count={worker_count}"


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_refuses_confounding_from_same_strength_as_reference(cluster, tmp_path, seed):
    """Bisects the strength of the confounding, so that the last jobs are close to the limit on both sides."""
    random = np.random.default_rng(seed)
    treatments = [f"offer {index}" for index in range(2 + seed % 4)]
    table = create_random_table(random, 4000, treatments)
    job = convert_to_format_2(random, create_random_job(random, "auto", treatments))
    job |= {"tree": {"max_depth": 0}, "cutoffs": job["cutoffs"][:1], "max_bins": [7, 256, 257, 4096][seed % 4]}
    bounds = [0.0, 1.0]
    for index in range(7):
        row_fraction = sum(bounds) / 2
        rows = confound_treatments(np.random.default_rng([seed, 1]), table, treatments, row_fraction)
        job_path = write_job(tmp_path / str(index), job, [rows[:1000], rows[1000:]])
        expected = run_reference_process(job_path)
        process = cluster.run_job(job_path, 1 + index % cluster.worker_count, exit_code=expected.returncode)
        assert process.stdout == expected.stdout
        if expected.returncode:
            assert '"{}"'.format(*re.findall("column '(.*)' confounds", expected.stderr)) in process.stderr
        bounds[expected.returncode != 0] = row_fraction
    assert 0 < bounds[0] < bounds[1] < 1


@pytest.mark.parametrize(
    ("negative_values", "positive_values", "expected_threshold"),
    [
        pytest.param([-0.0], [0.0], None, id="negative zero equals zero"),
        pytest.param([1.0, np.inf], [np.nan], "Infinity", id="infinity is not missing"),
        pytest.param([-np.inf], [0.0, np.nan], "-Infinity", id="negative infinity is an edge"),
        pytest.param([0.0], [1e-7], "0", id="1e-7 is not zero"),
        pytest.param(
            [np.float32(0.1)],
            [np.nextafter(np.float32(0.1), np.float32(1))],
            "0.10000000149011612",
            id="float32 on an edge",
        ),
        pytest.param([2**53, 2**53 + 1], [2**53 + 2], "9007199254740992", id="integers round to float64"),
    ],
)
def test_splits_adjacent_values_exactly(cluster, tmp_path, negative_values, positive_values, expected_threshold):
    values = np.concatenate([np.resize(negative_values, 600), np.resize(positive_values, 600)])
    table = create_table(x=values, accepted=np.repeat([0, 1], 600))
    job = create_job(features=["x"], categorical=None, tree={"criterion": "gini"})
    split = compare_with_reference(cluster, write_job(tmp_path, job, [table]))["nodes"][0]["split"]
    assert (split and split["threshold"]) == expected_threshold


def test_bins_float32_values_against_float64_edges(cluster, tmp_path):
    tables = [
        create_table(x=np.full(1200, 0.1), accepted=np.zeros(1200, int)),
        create_table(x=np.full(1200, 0.1, np.float32), accepted=np.ones(1200, int)),
    ]
    policy = compare_with_reference(
        cluster, write_job(tmp_path, create_job(format=1, tree={"criterion": "gini"}), tables)
    )
    assert policy["nodes"][0]["split"]["threshold"] == "0.1"


@pytest.mark.parametrize("treatment", ["control", "b"])
@pytest.mark.parametrize("criterion", CRITERIA)
def test_accepts_treatment_without_positives(cluster, tmp_path, criterion, treatment):
    table = create_table()
    table = create_table(accepted=np.where(table["offer"].to_numpy() == treatment, 0, table["accepted"]))
    job = create_job(max_bins=64, tree={"criterion": criterion, "max_depth": 2})
    policy = compare_with_reference(cluster, write_job(tmp_path, job, [table]))
    assert policy["nodes"][0]["counts"][job["treatment"]["values"].index(treatment)][1] == 0


@pytest.mark.parametrize("max_bins", [10, 4096])
def test_freezes_column_with_one_value_on_30_percent_of_rows(cluster, tmp_path, max_bins):
    values = create_table(200_000)["x"].to_numpy()
    table = create_table(200_000, x=np.where(abs(values) < 0.385, 0, values)).sort_by("x")
    compare_with_reference(cluster, write_job(tmp_path, create_job(max_bins=max_bins), [table]))


@pytest.mark.parametrize("criterion", CRITERIA)
def test_selects_first_name_among_duplicated_columns(cluster, tmp_path, criterion):
    names = ["x", "é", "a", "Z", *(f"copy{index}" for index in range(20))]
    table = create_table(**dict.fromkeys(names, create_table()["x"]))
    job = create_job(features=names, categorical=None, tree={"criterion": criterion, "max_depth": 2})
    policy = compare_with_reference(cluster, write_job(tmp_path, job, [table]))
    assert {node["split"]["feature"] for node in policy["nodes"] if node["split"]} == {"Z"}


@pytest.mark.parametrize("row_count", [1, 3])
def test_accepts_more_workers_than_rows(cluster, tmp_path, row_count):
    table = create_table(row_count, accepted=[0, 1, 1][:row_count])
    job = create_job(treatment=None, cutoffs=None, tree={"min_leaf_rows": 1})
    assert compare_with_reference(cluster, write_job(tmp_path, job, [table]))["row_count"] == row_count


@pytest.mark.parametrize(
    "removed_keys",
    [["tree"], ["cutoffs"], ["tree", "features", "categorical"], ["tree", "cutoffs", "features", "categorical"]],
    ids=" ".join,
)
def test_accepts_job_without_optional_keys(cluster, tmp_path, removed_keys):
    compare_with_reference(cluster, write_job(tmp_path, create_job(**dict.fromkeys(removed_keys)), [create_table()]))


def test_accepts_64_treatments(cluster, tmp_path):
    table = create_table(20_000, offer=np.arange(20_000) % 64)
    job = create_job(treatment={"column": "offer", "values": list(range(64))}, max_bins=100)
    compare_with_reference(cluster, write_job(tmp_path, job, [table]))


def test_grows_tree_of_depth_20(cluster, tmp_path):
    job = create_job(treatment=None, cutoffs=None, tree={"max_depth": 20, "min_leaf_rows": 1})
    assert compare_with_reference(cluster, write_job(tmp_path, job, [create_table()]))["nodes"][-1]["id"] >= 2**20


def test_normalizes_label_and_treatment_text(cluster, tmp_path):
    table = create_table(
        accepted=np.resize(["TRUE", " false", "True\t", "false", "FALSE"], 1200),
        offer=np.resize(["0", "1.00", " 1", "0.0"], 1200),
    )
    job = create_job(
        label={"column": "accepted", "negative": False, "positive": "True"},
        treatment={"column": "offer", "values": [0.0, "1.0"]},
    )
    compare_with_reference(cluster, write_job(tmp_path, job, [table[:500]], [table[500:]]))


def test_accepts_payoffs_at_magnitude_limit(cluster, tmp_path):
    payoffs = {
        name: {"negative": f"-1/{10**30}", "positive": 10**30 - index}
        for index, name in enumerate(["control", "a", "b"])
    }
    compare_with_reference(cluster, write_job(tmp_path, create_job(payoffs=payoffs, max_bins=64), [create_table()]))


def test_generated_job_equals_reference(cluster, tmp_path):
    compare_with_reference(cluster, generate_job(tmp_path, 20_000, 10, "--files", 3))
