"""Both versions of the data fingerprint equal the reference, and change with the rows."""

import json

import numpy as np
import pyarrow as pa
import pytest
from deployment import Deployment
from support.jobs import create_job, create_table, write_job
from support.program import read_line, run_command
from support.reference import run_reference

ROW_COUNT = 3000
FLAGS = [f"flag{index}" for index in range(12)]
FEATURES = ["x", "channel", *(f"x{index}" for index in range(40))]
TREATMENT = create_job()["treatment"]
CUTOFF = create_job()["cutoffs"][0] | {"score": "score"}
FIXED_ROOT = {"node": 1, "feature": "channel", "category": "web", "missing": "right"}
JOBS = {
    "pass": {},
    "no_tree": {"tree": None},
    "no_columns": {"tree": None, "features": None, "categorical": None, "cutoffs": None},
    "filter": {"input": {"filter": [{"column": "x0", "op": "<", "value": 0.5}]}},
    "strata": {"treatment": TREATMENT | {"strata": "tier"}},
    "few_bins": {"max_bins": 2},
    "unsearched_rows": {"tree": {"max_depth": 3, "fixed_splits": [FIXED_ROOT, {"node": 2}]}},
}


@pytest.fixture(scope="module")
def worker(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("deployment")) as deployment:
        yield [deployment.start_worker() for _ in range(3)][-1]


def compute_fingerprint(worker, job_path, **submission):
    job = json.loads(job_path.read_text())
    job["input"]["paths"] = [str(job_path.parent / "data")]
    api_path = worker.submit_job(job, **submission)
    worker.wait_for_result(api_path)
    details = worker.request_document(api_path)["details"]
    return {key: details[key] for key in ("data_fingerprint", "fingerprint_version")}


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("name", JOBS)
def test_equals_reference_for_any_layout(worker, tmp_path, name, version):
    random = np.random.default_rng(1)
    columns = {name: random.normal(size=ROW_COUNT) for name in [*FEATURES[2:], "score"]}
    columns["x1"] = pa.array(columns["x1"], mask=random.random(ROW_COUNT) < 0.3)
    table = create_table(ROW_COUNT, tier=np.arange(ROW_COUNT) % 3, **columns)
    job = create_job(**{"features": FEATURES, "cutoffs": [CUTOFF], "fingerprint_version": version} | JOBS[name])
    job_path = write_job(tmp_path / "one", job, [table])
    expected = json.loads(run_reference(job_path, "--fingerprint"))
    assert compute_fingerprint(worker, job_path) == expected
    assert compute_fingerprint(worker, job_path) == expected, "with cached sums"
    table = table.take(random.permutation(ROW_COUNT)).select(table.column_names[::-1])
    job_path = write_job(tmp_path / "three", job, [table[:1], table[1:1700], table[1700:]])
    assert compute_fingerprint(worker, job_path, worker_count=3) == expected


@pytest.mark.parametrize("worker_count", [1, 2])
def test_version_1_equals_reference_in_several_tiles(worker, tmp_path, worker_count):
    table = create_table(290_000, tier=np.arange(290_000) % 3)
    job = create_job(
        fingerprint_version=1, input={"filter": [{"column": "x", "op": ">", "value": 1}]}, **JOBS["strata"]
    )
    job_path = write_job(tmp_path, job, [table[offset : offset + 35_000] for offset in range(0, len(table), 35_000)])
    expected = json.loads(run_reference(job_path, "--fingerprint"))
    for _ in range(2):
        assert compute_fingerprint(worker, job_path, worker_count=worker_count) == expected


@pytest.mark.parametrize(
    ("members", "version"),
    [
        ({}, 2),
        ({"fingerprint_version": 1}, 1),
        ({"input": {"reader_version": 4}}, 1),
        ({"input": {"reader_version": 5}}, 2),
        ({"input": {"reader_version": 4}, "fingerprint_version": 2}, 2),
    ],
)
def test_bundle_names_its_version_and_verifies(tmp_path, members, version):
    job_path = write_job(tmp_path, create_job(**members), [create_table()])
    run_command("run", job_path, "--output", tmp_path / "policy.json")
    run_command("export", tmp_path / "policy.json", "--bundle", "--output", tmp_path / "bundle")
    details = json.loads((tmp_path / "bundle").read_bytes().splitlines()[2])["details"]
    assert details["fingerprint_version"] == version
    assert details["data_fingerprint"] == json.loads(run_reference(job_path, "--fingerprint"))["data_fingerprint"]
    assert run_command("verify", tmp_path / "bundle").stdout.startswith("verified")


@pytest.mark.parametrize(("reader_version", "version"), [(4, 1), (5, 2)])
def test_job_that_cites_an_earlier_inventory_gets_version_1(cluster, tmp_path, reader_version, version):
    job = create_job(input={"reader_version": reader_version})
    digest = read_line("inventory", write_job(tmp_path, job, [create_table()]), *cluster.arguments)
    job["input"]["inventory"] = digest
    job_id = read_line("submit", write_job(tmp_path, job), *cluster.arguments)
    run_command("result", job_id, *cluster.arguments)
    run_command("export", job_id, "--bundle", "--output", tmp_path / "bundle", *cluster.arguments)
    assert json.loads((tmp_path / "bundle").read_bytes().splitlines()[2])["details"]["fingerprint_version"] == version


def test_unknown_version_is_refused(tmp_path):
    job_path = write_job(tmp_path, create_job(fingerprint_version=3), [create_table()])
    assert "fingerprint_version" in run_command("run", job_path, exit_code=2).stderr


def replace_column(table, name, values):
    return table.set_column(table.column_names.index(name), name, pa.array(values))


@pytest.mark.parametrize("distinct_row_count", [2, 5])
def test_every_change_shows_with_few_distinct_anchors(worker, tmp_path, distinct_row_count):
    """The rows repeat a few patterns, so that any anchor columns give at most that many anchors for each class."""
    random = np.random.default_rng(distinct_row_count)
    patterns = random.integers(distinct_row_count, size=ROW_COUNT)
    flags = {name: random.permutation(np.arange(distinct_row_count) % 2)[patterns] for name in FLAGS}
    table = create_table(ROW_COUNT, **flags)
    classes = np.unique([f"{row['offer']}{row['accepted']}" for row in table.to_pylist()], return_inverse=True)[1]
    variants = [table, table[1:], pa.concat_tables([table, table[:1]]), pa.concat_tables([table[:-1], table[:1]])]
    variants.append(pa.concat_tables([table, replace_column(table, "flag0", 1 - flags["flag0"])[:1]]))
    for name, values in flags.items():
        variants.append(replace_column(table, name, np.concatenate([1 - values[:1], values[1:]])))
        variants.append(replace_column(table, name, np.roll(values, 1)))
        # No histogram by class shows this shuffle.
        shuffled = values.copy()
        for row_class in range(6):
            shuffled[classes == row_class] = random.permutation(values[classes == row_class])
        variants.append(replace_column(table, name, shuffled))
    job = create_job(features=FLAGS, categorical=None, cutoffs=None)
    results = [
        compute_fingerprint(worker, write_job(tmp_path / str(index), job, [rows]))["data_fingerprint"]
        for index, rows in enumerate(variants)
    ]
    assert len(set(results)) == len(variants)
