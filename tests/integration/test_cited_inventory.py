"""A job that cites an inventory agrees with it in everything that decides rows or values."""

import json

import pyarrow.csv
import pytest
from support.jobs import create_job, create_table, generate_job, write_job
from support.program import read_line

READER_VERSIONS = [{}, {"reader_version": 3}]


@pytest.fixture
def write_citing_job(cluster, tmp_path):
    """Returns a function from the inventory's and the job's `input` to the job's path."""
    for seed, name in enumerate(["m1", "m2", "m10"]):
        (tmp_path / "data" / name).mkdir(parents=True)
        pyarrow.csv.write_csv(create_table(seed=seed), tmp_path / "data" / name / "part.csv")

    def write_citing_job(pinned_input, job_input):
        digest = read_line("inventory", write_job(tmp_path, create_job(input=pinned_input)), *cluster.arguments)
        return write_job(tmp_path, create_job(input=job_input | {"inventory": digest}))

    return write_citing_job


@pytest.mark.parametrize("version", READER_VERSIONS)
@pytest.mark.parametrize("added_path", ["data/m2", "data/absent", "data/m2*", "data/m2/part.csv"])
def test_refuses_added_path(cluster, write_citing_job, added_path, version):
    job_path = write_citing_job({"paths": ["data/m1"]} | version, {"paths": ["data/m1", added_path]})
    assert "lists no file of the path" in cluster.read_refusal(job_path)


@pytest.mark.parametrize(
    ("reader_version", "paths", "message"),
    [
        (1, ["data/m2"], "outside input.paths"),
        (3, ["data/m2"], "outside input.paths"),
        (3, ["data/m1", "data/m2"], "lists no file of the path"),
    ],
)
def test_refuses_replay_with_other_paths(cluster, write_citing_job, reader_version, paths, message):
    pinned_input = {"paths": ["data/m1"], "reader_version": reader_version}
    assert message in cluster.read_refusal(
        write_citing_job(pinned_input, pinned_input | {"paths": paths, "replay": True})
    )


@pytest.mark.parametrize(
    ("pinned_path", "path"), [("data/m1", "data"), ("data/m?", "data/m*"), ("data/m1/part.csv", "data/**/part.csv")]
)
def test_refuses_wider_path(cluster, write_citing_job, pinned_path, path):
    job_path = write_citing_job({"paths": [pinned_path]}, {"paths": [path]})
    assert "was not taken for all of the path" in cluster.read_refusal(job_path)


@pytest.mark.parametrize("version", READER_VERSIONS)
@pytest.mark.parametrize(
    "options",
    [
        {"decimal_separator": ","},
        {"thousands_separator": "'"},
        {"number_symbols": ["$"]},
        {"escape": "\\"},
        {"encoding": "windows-1252"},
        {"delimiter": ";"},
        {"header_line": 2},
        {"footer_line_count": 1},
    ],
    ids=lambda options: next(iter(options)),
)
def test_refuses_other_csv_options(cluster, write_citing_job, options, version):
    message = cluster.read_refusal(write_citing_job(version, {"csv": options}))
    assert next(iter(options)) in message and "run `exactsplit inventory` again" in message


@pytest.mark.parametrize(("pinned_version", "job_version"), [(4, 2), (3, 2), (3, 4)])
def test_refuses_other_reader_version(cluster, write_citing_job, pinned_version, job_version):
    job_path = write_citing_job({"reader_version": pinned_version}, {"reader_version": job_version})
    assert f"the inventory has reader version {pinned_version}" in cluster.read_refusal(job_path)


@pytest.mark.parametrize("version", READER_VERSIONS)
@pytest.mark.parametrize(
    ("pinned_input", "job_input"),
    [
        ({"paths": ["data/m*"]}, {"paths": ["./data/m*/"]}),
        ({"paths": ["data"]}, {"paths": ["data/m1*", "data/m2/part.csv"]}),
        ({"paths": ["data/m*"]}, {"paths": ["data/m1", "data/m2", "data/m10"]}),
        ({}, {"csv": {"delimiter": ",", "encoding": "utf-8"}}),
        ({"csv": {"header_line": 1, "number_symbols": ["$"]}}, {"csv": {"header_line": 1, "number_symbols": ["$"]}}),
    ],
)
def test_accepts_equivalent_input(cluster, tmp_path, write_citing_job, pinned_input, job_input, version):
    policy = cluster.compute_policy(write_citing_job(pinned_input | version, job_input))
    assert policy == cluster.compute_policy(write_job(tmp_path, create_job()))


@pytest.mark.parametrize("options", [{"delimiter": ","}, {"unnamed_field": "first"}, {"escape": '"'}], ids=str)
def test_refuses_omitted_csv_option(cluster, write_citing_job, options):
    assert next(iter(options)) in cluster.read_refusal(write_citing_job({"csv": options}, {}))
    cluster.compute_policy(write_citing_job({"csv": options}, {"csv": options}))


@pytest.mark.parametrize(
    ("name", "root", "reader_version"),
    [
        ("_holdout", "data", 4),
        ("_holdout", "data", 3),
        (".holdout", "d*", 4),
        ("_day=2", "data", 1),
        (".day=2.tmp", "data", 4),
    ],
)
def test_directory_does_not_cover_what_its_listing_skips(
    cluster, tmp_path, write_citing_job, name, root, reader_version
):
    (tmp_path / "data/m2").rename(tmp_path / "data" / name)
    (tmp_path / "data/m10").rename(tmp_path / "data/day=1")
    pinned_input = {"paths": [root, f"data/{name}/part.csv"], "reader_version": reader_version}
    assert "outside input.paths" in cluster.read_refusal(write_citing_job(pinned_input, {"paths": [root]}))
    if reader_version == 4:
        job_path = write_citing_job(pinned_input, {"paths": [root, f"data/{name}"]})
        assert "was not taken for all of the path" in cluster.read_refusal(job_path)
    cluster.compute_policy(write_citing_job(pinned_input, pinned_input))


@pytest.mark.parametrize("path", ["./data/m1/part.csv", "data/m2/../m1/part.csv", "data//m1/part.csv"])
def test_accepts_other_spelling_of_single_file(cluster, write_citing_job, path):
    pinned_input = {"paths": ["data/m1/part.csv"]}
    expected_policy = cluster.compute_policy(write_citing_job(pinned_input, pinned_input))
    assert cluster.compute_policy(write_citing_job(pinned_input, {"paths": [path]})) == expected_policy


def test_accepts_synthetic_uri_without_default_parameters(cluster, tmp_path):
    job = json.loads(generate_job(tmp_path, 1000, 5, "--job-only").read_text())
    job["input"] = {"paths": ["synthetic://loans?features=5&rows=1000"]}
    job_path = tmp_path / "job.json"
    job_path.write_text(json.dumps(job))
    expected_policy = cluster.compute_policy(job_path)
    job["input"]["inventory"] = read_line("inventory", job_path, *cluster.arguments)
    job_path.write_text(json.dumps(job))
    assert cluster.compute_policy(job_path) == expected_policy
