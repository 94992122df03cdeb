"""Jobs with tree.runner_up_count and tree.fixed_splits equal the reference implementation's, or are refused."""

import json
import os

import numpy as np
import pytest
from deployment import Deployment, replace_input
from random_jobs import (
    convert_to_format_2,
    create_random_filter,
    create_random_job,
    create_random_table,
    create_stratified_table,
    select_value,
    split_table,
)
from support.jobs import CRITERIA, create_job, create_table, write_job
from support.reference import run_reference

ALL_CRITERIA = [*CRITERIA, "interaction", "auto"]
SEED_COUNT = int(os.environ.get("EXACTSPLIT_SEED_COUNT", 3))
RULE_KEYS = ["feature", "threshold", "category", "missing"]
ROOT_SPLIT = {"node": 1, "feature": "x", "threshold": 10, "missing": "left"}
CATEGORY_SPLIT = {"node": 1, "feature": "channel", "category": "web", "missing": "left"}


@pytest.fixture(scope="module")
def worker(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("deployment")) as deployment:
        deployment.thread_count = 2
        yield [deployment.start_worker() for _ in range(3)][-1]


def load_job(job_path):
    return replace_input(json.loads(job_path.read_text()), paths=[str(job_path.parent / "data")])


def compare_with_reference(worker, job_path):
    """Returns the parsed policy, or None if the job is refused."""
    expected = run_reference(job_path)
    for worker_count, speculation in [(1, False), (3, False), (2, True)]:
        api_path = worker.submit_job(
            load_job(job_path), worker_count=worker_count, parameters={"speculation": speculation}
        )
        if expected is None:
            assert worker.wait_for_outcome(api_path)["state"] == "refused"
        else:
            assert worker.wait_for_result(api_path).decode() == expected, f"{worker_count=} {speculation=}"
    return expected and json.loads(expected)


def draw_fixed_splits(random, policy):
    """Keeps some upper splits. Below them, a node is free, a leaf, or split like a runner-up."""
    entries, kept_nodes = [], set()
    for node in policy["nodes"]:
        if node["id"] > 1 and (node.get("stratum"), node["id"] // 2) not in kept_nodes:
            continue
        entry = {"node": node["id"]} | {key: node[key] for key in node.keys() & {"stratum"}}
        action = random.choice(["keep", "replace", "leaf", "free"], p=[0.6, 0.25, 0.05, 0.1])
        split = node["split"] if action == "keep" else None
        if split:
            kept_nodes.add((node.get("stratum"), node["id"]))
        elif action == "replace" and node.get("runner_ups"):
            split = select_value(random, *node["runner_ups"])
        if action != "free":
            entries.append(entry | {key: split[key] for key in RULE_KEYS if split and key in split})
    return [entries[index] for index in random.permutation(len(entries))]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("criterion", ALL_CRITERIA)
def test_random_job_equals_reference(worker, tmp_path, criterion, seed):
    random = np.random.default_rng([ALL_CRITERIA.index(criterion), seed])
    treatments = [f"offer {index}" for index in range(4 if seed % 3 == 2 else select_value(random, 2, 3, 8))]
    row_count = 1500 if criterion in CRITERIA else 8000
    job = convert_to_format_2(random, create_random_job(random, criterion, treatments))
    if seed % 3 == 2:
        table = create_stratified_table(random, treatments, row_count // 4)
        job["treatment"]["strata"] = "tier"
    else:
        table = create_random_table(random, row_count, treatments)
    if seed % 2:
        job["input"] = {"filter": create_random_filter(random)[:1]}
    job["cutoffs"] = job["cutoffs"][-1:]
    job["tree"] |= {"max_depth": select_value(random, 2, 3, 4), "runner_up_count": select_value(random, 1, 3, 16)}
    policy = compare_with_reference(worker, write_job(tmp_path, job, split_table(random, table, 3)))
    if policy is None and seed >= 3:  # With further seeds, a filter may leave too few rows.
        return
    assert policy["nodes"][0]["runner_ups"] or len(job["features"]) == 1
    for runner_up_count in (0, 2):
        job["tree"] |= {"runner_up_count": runner_up_count, "fixed_splits": draw_fixed_splits(random, policy)}
        assert compare_with_reference(worker, write_job(tmp_path, job))
    job["tree"]["runner_up_count"] = seed % 2
    for entry in [entry for entry in job["tree"]["fixed_splits"] if "missing" in entry][:1]:
        entry["missing"] = "left" if entry["missing"] == "right" else "right"  # The split may become invalid.
        compare_with_reference(worker, write_job(tmp_path, job))


def write_integer_job(directory, tree, table=None, **members):
    """The edges of x are 0, 10, ..., 80."""
    job = create_job(tree={"max_depth": 2, "min_leaf_rows": 40} | tree, **members)
    return write_job(directory, job, [table or create_table(x=np.arange(1200) % 10 * 10)])


@pytest.mark.parametrize("runner_up_count", [0, 3])
@pytest.mark.parametrize("criterion", ["auto", "gini", "kl"])
def test_keeps_split_with_empty_bin_and_no_gain(worker, tmp_path, criterion, runner_up_count):
    """No row is positive, node 3 has no row with x = 10, and none is missing."""
    values = np.arange(1200) % 10 * 10
    table = create_table(x=values, channel=np.where(values == 10, "web", "mail"), accepted=np.zeros(1200, int))
    tree = {"criterion": criterion, "runner_up_count": runner_up_count}
    tree["fixed_splits"] = [CATEGORY_SPLIT, ROOT_SPLIT | {"node": 3}]
    nodes = compare_with_reference(worker, write_integer_job(tmp_path, tree, table))["nodes"]
    assert {key: nodes[2]["split"][key] for key in ("threshold", "missing", "gain", "fixed")} == {
        "threshold": "10",
        "missing": "left",
        "gain": "0",
        "fixed": True,
    }


def test_ranks_equal_features_by_name_and_includes_the_fixed_one(worker, tmp_path):
    names = [f"copy{index:02}" for index in range(40)]
    table = create_table(**dict.fromkeys(names, create_table()["x"]))
    job = create_job(features=names, categorical=None, tree={"max_depth": 1, "runner_up_count": 16})
    root = compare_with_reference(worker, write_job(tmp_path, job, [table]))["nodes"][0]
    assert [split["feature"] for split in [root["split"], *root["runner_ups"]]] == names[:17]
    job["tree"]["fixed_splits"] = [ROOT_SPLIT | {key: root["split"][key] for key in ("feature", "threshold")}]
    root = compare_with_reference(worker, write_job(tmp_path, job))["nodes"][0]
    assert [split["feature"] for split in root["runner_ups"]] == names[:16]


@pytest.mark.parametrize(
    ("tree", "message"),
    [
        (
            {"fixed_splits": [ROOT_SPLIT | {"threshold": 15}]},
            'node 1: threshold 15 is no edge of the manifest; the neighboring edges of "x" are 10 and 20',
        ),
        ({"fixed_splits": [ROOT_SPLIT | {"threshold": "90"}]}, 'the neighboring edge of "x" is 80'),
        ({"fixed_splits": [CATEGORY_SPLIT | {"category": "phone"}]}, 'edges of "channel" are "mail" and "web"'),
        (
            {"fixed_splits": [ROOT_SPLIT], "min_leaf_rows": 241},
            'left child has 240 rows, fewer than min_leaf_rows=241; the neighboring edges of "x" are 0 and 20',
        ),
        ({"fixed_splits": [ROOT_SPLIT, ROOT_SPLIT | {"node": 2}]}, "node 2: its right child has 0 rows"),
        ({"fixed_splits": [ROOT_SPLIT], "max_depth": 0}, "node 1 cannot be split: its depth is not below max_depth=0"),
        ({"fixed_splits": [{"node": 1}, {"node": 3}]}, "[1]: node 3 needs a fixed split in its parent, node 1"),
        ({"fixed_splits": [ROOT_SPLIT, {"node": 1}]}, "[1]: duplicate node 1"),
        ({"fixed_splits": [ROOT_SPLIT | {"feature": "channel"}]}, "expected a numeric feature"),
        ({"fixed_splits": [CATEGORY_SPLIT | {"feature": "x"}]}, "expected one of $.categorical"),
        ({"fixed_splits": [ROOT_SPLIT | {"feature": "offer"}]}, "expected one of the features"),
        ({"fixed_splits": [{"node": 1, "threshold": 10}]}, "feature"),
        ({"fixed_splits": [ROOT_SPLIT | {"stratum": "a"}]}, "requires $.treatment.strata"),
        ({"runner_up_count": 17}, "expected an integer from 0 to 16"),
    ],
)
def test_refuses_invalid_tree(cluster, tmp_path, tree, message):
    assert message in cluster.read_refusal(write_integer_job(tmp_path, tree))


@pytest.mark.parametrize(
    ("members", "entry", "message"),
    [
        ({"format": 1}, ROOT_SPLIT, "$.tree.fixed_splits: requires $.format 2"),
        ({"min_treatment_rows": 100}, ROOT_SPLIT, "fewer than min_treatment_rows=100"),
        (
            {"treatment": create_job()["treatment"] | {"strata": "channel"}},
            {"node": 1, "stratum": "phone"},
            'node 1 of stratum "phone": the stratum has no rows',
        ),
    ],
)
def test_refuses_fixed_split_that_contradicts_other_keys(cluster, tmp_path, members, entry, message):
    assert message in cluster.read_refusal(write_integer_job(tmp_path, {"fixed_splits": [entry]}, **members))


def test_checks_confounding_of_unsearched_rows_although_other_columns_have_passed(worker, tmp_path):
    table = create_table(6000, x=np.arange(6000) % 10 * 10)
    table = table.append_column("leak", [(table["offer"].to_numpy() == "a") * table["accepted"].to_numpy()])
    tree = {"fixed_splits": [ROOT_SPLIT, {"node": 2}]}
    assert compare_with_reference(worker, write_integer_job(tmp_path, tree, table))
    job = load_job(tmp_path / "job.json") | {"features": ["x", "channel", "leak"]}
    for _ in range(2):
        assert '"leak"' in worker.wait_for_outcome(worker.submit_job(job))["error"]


def test_result_is_equal_if_only_some_workers_hold_the_confounding_check(tmp_path):
    job_path = write_integer_job(tmp_path, {"fixed_splits": [ROOT_SPLIT]})
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        expected = worker.run_job(load_job(job_path))
        for _ in range(3):
            deployment.start_worker()
        assert worker.run_job(load_job(job_path), worker_count=4) == expected
