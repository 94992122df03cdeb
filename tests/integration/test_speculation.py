"""A guess changes only time: policies of wide jobs equal the reference implementation's."""

import itertools
import json

import numpy as np
import pyarrow as pa
import pytest
from deployment import Deployment, replace_input
from random_jobs import select_value, split_table
from support.jobs import CRITERIA, write_job
from support.reference import run_reference
from wide_jobs import FEATURE_GENERATORS, create_wide_job, create_wide_table

ROW_COUNT = 16 * 1280
IS_SAMPLED = np.arange(ROW_COUNT) % 1280 <= 1280 // 7
ALL_LEVELS = [f"level {depth}" for depth in range(4)]


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("deployment")) as deployment:
        deployment.thread_count = 2
        yield deployment


@pytest.fixture(scope="module")
def worker(deployment):
    return [deployment.start_worker() for _ in range(3)][-1]


def compare_job(worker, job_path, *reference_options):
    """Runs the job level by level and with guesses. Returns the parsed policy and the last run report."""
    expected = run_reference(job_path, *reference_options).encode()
    job = replace_input(json.loads(job_path.read_text()), paths=[str(job_path.parent / "data")])
    for worker_count, speculation in [(3, False), (1, True), (3, True)]:
        api_path = worker.submit_job(job, worker_count=worker_count, parameters={"speculation": speculation})
        assert worker.wait_for_result(api_path) == expected, f"{worker_count=} {speculation=}"
        report = worker.request_document(api_path + "/report")
        assert any(phase["name"] == "guess" for phase in report["phases"]) == speculation
    return json.loads(expected), report


@pytest.mark.parametrize(("create_features", "criterion"), list(zip(FEATURE_GENERATORS, itertools.cycle(CRITERIA))))
def test_random_wide_job_equals_reference(tmp_path, worker, create_features, criterion):
    random = np.random.default_rng(FEATURE_GENERATORS.index(create_features))
    table = create_wide_table(random, create_features(random, (52, 2000)), treatment_count=3, effect_count=6)
    max_bins = select_value(random, 1000, 65535)
    job = create_wide_job(table, criterion, max_depth=3, min_leaf_rows=select_value(random, 50, 200), max_bins=max_bins)
    compare_job(worker, write_job(tmp_path, job, split_table(random, table, 3)))


def test_selects_first_name_when_more_features_tie_than_are_candidates(tmp_path, worker):
    random = np.random.default_rng(0)
    table = create_wide_table(random, np.tile(random.normal(size=800), (300, 1)), treatment_count=1, effect_count=5)
    job = create_wide_job(table, "gini", max_depth=3, min_leaf_rows=50)
    nodes = compare_job(worker, write_job(tmp_path, job, [table]))[0]["nodes"]
    assert {node["split"]["feature"] for node in nodes[1:] if node["split"]} - {"channel"} == {"x0"}


@pytest.mark.smoke
def test_deep_tree_on_noise_equals_reference(tmp_path, worker):
    random = np.random.default_rng(0)
    table = create_wide_table(random, random.normal(size=(24, 800)), treatment_count=1, effect_count=0)
    job = create_wide_job(table, "gini", max_depth=14, min_leaf_rows=1)
    assert compare_job(worker, write_job(tmp_path, job, [table]))[0]["nodes"][-1]["id"] >= 2**14


@pytest.mark.parametrize("scale", [0.05, 5], ids=["rows in few bins", "rows beyond both end edges"])
def test_job_with_manifest_of_other_rows_equals_reference(tmp_path, deployment, worker, scale):
    random = np.random.default_rng(0)
    old_table, table = (create_wide_table(random, random.normal(0, sigma, (26, 8000)), 2, 10) for sigma in (1, scale))
    job = create_wide_job(table, "euclidean", max_depth=3, min_leaf_rows=100)
    job["manifest"] = deployment.read_output(
        "manifest", "freeze", write_job(tmp_path / "old", job, [old_table]), "--cluster", worker.address
    ).strip()
    compare_job(worker, write_job(tmp_path, job, [table]), "--manifest-input", tmp_path / "old/data")


def compute_planted_rates(matrix):
    """Rates that x0, x1 and x2 determine, in this order of importance."""
    return 0.02 + np.array([0.45, 0.3, 0.2]) @ (matrix[:3] > 0)


def mislead_root(matrix):
    return np.where(IS_SAMPLED, compute_planted_rates(matrix[10:]), compute_planted_rates(matrix))


def hide_winner_from_sample(matrix):
    matrix[1, IS_SAMPLED] = np.nan
    return compute_planted_rates(matrix)


def mislead_deepest_node(matrix):
    is_changed = (matrix[0] <= 0) & (matrix[1] <= 0) & ~IS_SAMPLED
    return np.where(is_changed, 0.02 + 0.2 * (matrix[9] > 0), compute_planted_rates(matrix))


def create_near_tie(matrix):
    """x9 equals x0 but for one row outside the sample, in which only x9 predicts the label. Copies of x0 fill the
    candidates."""
    matrix[0, 100] = -1
    matrix[3:10] = matrix[0]
    matrix[9, 100] = 1
    return np.where(np.arange(ROW_COUNT) == 100, 1, compute_planted_rates(matrix))


def sort_by_winner(matrix):
    """Each sorted run is as long as the sample's period, so the sample has only the least values of x0."""
    matrix[0] = np.sort(matrix[0].reshape(16, -1)).ravel()
    return compute_planted_rates(matrix)


def run_planted_job(tmp_path, worker, compute_rates):
    random = np.random.default_rng(0)
    matrix = random.integers(-3, 5, (30, ROW_COUNT)).astype(float)
    labels = (random.random(ROW_COUNT) < compute_rates(matrix)).astype(np.int8)
    columns = {f"x{index}": values for index, values in enumerate(matrix)}
    job = {"label": {"column": "accepted"}, "features": list(columns), "tree": {"max_depth": 4}}
    policy, report = compare_job(worker, write_job(tmp_path, job, [pa.table(columns | {"accepted": labels})]))
    return [node["split"]["feature"] for node in policy["nodes"][:7]], report


@pytest.mark.smoke
def test_right_guess_takes_one_pass(tmp_path, worker):
    features, report = run_planted_job(tmp_path, worker, compute_planted_rates)
    assert features == ["x0", "x1", "x1", "x2", "x2", "x2", "x2"]
    assert (report["passes"], report["recounted_rows"]) == (1, 0)


@pytest.mark.parametrize(
    ("compute_rates", "root_feature"),
    [(mislead_root, "x0"), (hide_winner_from_sample, "x0"), (create_near_tie, "x9"), (sort_by_winner, "x0")],
)
def test_wrong_guess_is_repaired(tmp_path, worker, compute_rates, root_feature):
    features, report = run_planted_job(tmp_path, worker, compute_rates)
    assert features[:3] == [root_feature, "x1", "x1"]
    assert report["passes"] > 1


def hide_all_features_from_sample(matrix):
    matrix[:, IS_SAMPLED] = 0
    return compute_planted_rates(matrix)


def test_first_pass_selects_candidates_when_sample_shows_no_effect(tmp_path, worker):
    features, report = run_planted_job(tmp_path, worker, hide_all_features_from_sample)
    assert features == ["x0", "x1", "x1", "x2", "x2", "x2", "x2"]
    phases = [phase["name"] for phase in report["phases"]]
    assert phases[phases.index("sample") :][:4] == ["sample", "level 0", "guess", "level 1"]
    assert report["passes"] == 2


@pytest.mark.parametrize(
    ("criterion", "value_count", "copy_count", "expected_phases"),
    [
        pytest.param("interaction", 8, 0, ["level 0", "guess", "level 1"], id="few effects"),
        pytest.param("interaction", 8, 100, ALL_LEVELS, id="more effects than candidates"),
        pytest.param("interaction", 2000, 0, ALL_LEVELS, id="few rows for each bin"),
        pytest.param("euclidean", 8, 0, ALL_LEVELS, id="noise can win"),
    ],
)
def test_job_without_sample_guesses_from_first_pass(
    tmp_path, worker, criterion, value_count, copy_count, expected_phases
):
    random = np.random.default_rng(0)
    matrix = random.integers(value_count, size=(400, ROW_COUNT), dtype=np.int16)
    matrix[3 : 3 + copy_count] = matrix[0]
    offers = random.integers(2, size=ROW_COUNT)
    rates = 0.1 + offers * (np.array([0.35, 0.28, 0.22]) @ (matrix[:3] >= value_count // 2))
    labels = (random.random(ROW_COUNT) < rates).astype(np.int8)
    columns = {f"x{index}": values for index, values in enumerate(matrix)}
    job = {
        "input": {"paths": [str(tmp_path / "data")]},
        "label": {"column": "accepted"},
        "treatment": {"column": "offer", "values": [0, 1]},
        "features": list(columns),
        "tree": {"max_depth": 4, "criterion": criterion},
    }
    write_job(tmp_path, job, [pa.table(columns | {"offer": offers, "accepted": labels})])
    expected = worker.run_job(job, worker_count=3, parameters={"speculation": False, "reuse_histograms": False})
    api_path = worker.submit_job(job, worker_count=3, parameters={"reuse_histograms": False})
    assert worker.wait_for_result(api_path) == expected
    phases = [phase["name"] for phase in worker.request_document(api_path + "/report")["phases"]]
    assert [name for name in phases if name.startswith(("sample", "guess", "level"))] == expected_phases


def test_wrong_deepest_node_counts_only_its_rows_again(tmp_path, worker):
    features, report = run_planted_job(tmp_path, worker, mislead_deepest_node)
    assert features[3:] == ["x9", "x2", "x2", "x2"]
    assert report["passes"] == 2
    assert report["recounted_rows"] < 0.27 * ROW_COUNT


@pytest.mark.parametrize("seed", range(3))
def test_sample_of_all_rows_leaves_the_histograms_of_each_stratum(tmp_path, seed):
    """A later job takes them for those of its roots."""
    rows, random = np.arange(16), np.random.default_rng(seed)
    columns = {name: random.integers(4, size=16) for name in "xyz"} | {"accepted": random.integers(2, size=16)}
    job = {
        "input": {"paths": [str(tmp_path / "data")]},
        "label": {"column": "accepted"},
        "treatment": {"column": "offer", "values": [0, 1], "strata": "region"},
        "features": ["x", "y", "z"],
        "min_treatment_rows": 1,
        "tree": {"max_depth": 2, "min_leaf_rows": 1, "criterion": "euclidean"},
    }
    job_path = write_job(tmp_path, job, [pa.table(columns | {"region": rows % 2, "offer": rows // 2 % 2})])
    parameters = {"row_group_width": 3, "reuse_histograms": True}
    with Deployment(tmp_path) as deployment:
        worker, *_ = [deployment.start_worker("--failure-timeout", "1s") for _ in range(3)]
        policies = [
            worker.run_job(job, worker_count=3, parameters=parameters | members)
            for members in ({"speculation": True}, {})
        ]
    assert policies[0] == policies[1]
    assert json.loads(policies[0]) == json.loads(run_reference(job_path))
