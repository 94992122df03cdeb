"""Every release replays the bundles and opens the store that the first release wrote."""

import csv
import hashlib
import json
import re
import shutil

import pytest
from deployment import Deployment
from support.program import REPOSITORY, Cluster, read_json, run_command

GOLDEN_DIRECTORY = REPOSITORY / "tests/golden"
CSV_BUNDLE_NAMES = ["categorical", "strata_0.3.0", "strata_0.5.0"]


@pytest.mark.parametrize("name", ["numeric", "payoffs", "profit", "filter", "cited_manifest", *CSV_BUNDLE_NAMES])
def test_golden_bundle_verifies_in_empty_store(tmp_path, name):
    options = ["--input", GOLDEN_DIRECTORY / "offers.csv"] if name in CSV_BUNDLE_NAMES else []
    process = run_command("verify", GOLDEN_DIRECTORY / f"{name}.bundle", "--store", tmp_path, "--workers", 2, *options)
    assert process.stdout.startswith("verified")


@pytest.mark.parametrize("name", ["amounts", "small_weights", "budget", "subjects"])
def test_golden_bundle_with_weighted_sums_verifies_in_empty_store(tmp_path, name):
    options = ["--input", GOLDEN_DIRECTORY / "logged_offers.parquet", "--store", tmp_path, "--workers", 2]
    assert "the same 4000 rows" in run_command("verify", GOLDEN_DIRECTORY / f"{name}_0.6.0.bundle", *options).stdout


def write_version_1_layout(directory):
    """Spreads offers.csv over directories that only reader version 1 accepts, and returns the input paths."""
    header, *rows = (GOLDEN_DIRECTORY / "offers.csv").read_bytes().splitlines(keepends=True)
    for index, name in enumerate(["rate=1.0", "rate=2.5", "rate=NULL", "_batch=1/rate=3.0"]):
        (directory / "table" / name).mkdir(parents=True)
        (directory / "table" / name / "part.csv").write_bytes(b"".join([header, *rows[index::4]]))
    for name in ["table/_delta_log", "table/_temporary", "unmounted"]:
        (directory / name).mkdir()
    return [str(directory / "table"), str(directory / "unmounted")]


def test_golden_bundle_replays_by_its_own_listing_and_partition_rules(tmp_path):
    inputs = [f"--input={path}" for path in write_version_1_layout(tmp_path)]
    process = run_command("verify", GOLDEN_DIRECTORY / "partitions.bundle", "--store", tmp_path / "store", *inputs)
    assert "the same 450 rows" in process.stdout


@pytest.mark.parametrize(
    ("name", "directory"), [("contradicted_directory", "branch=1"), ("disagreeing_inventory", "data")]
)
def test_golden_bundle_of_job_that_is_now_refused_replays(tmp_path, name, directory):
    (tmp_path / directory).mkdir()
    path = shutil.copy(GOLDEN_DIRECTORY / "offers.csv", tmp_path / directory)
    process = run_command("verify", GOLDEN_DIRECTORY / f"{name}.bundle", "--store", tmp_path / "store", "--input", path)
    assert process.stdout.startswith("verified")


def write_report(directory):
    """Writes offers.csv with spaces as delimiters, between a title of the table's width and a footer."""
    rows = list(csv.reader((GOLDEN_DIRECTORY / "offers.csv").read_text().splitlines()))
    with (directory / "report.csv").open("w", newline="") as file:
        csv.writer(file, delimiter=" ").writerows([[f"t{index}" for index in range(len(rows[0]))], *rows, ["end"]])
    return directory / "report.csv"


@pytest.mark.parametrize("name", ["omitted_csv_options", "added_csv_options"])
def test_golden_bundle_replays_with_the_csv_options_of_its_inventory(tmp_path, name):
    path = write_report(tmp_path) if name == "omitted_csv_options" else GOLDEN_DIRECTORY / "offers.csv"
    process = run_command("verify", GOLDEN_DIRECTORY / f"{name}.bundle", "--store", tmp_path / "store", "--input", path)
    assert process.stdout.startswith("verified")


def test_golden_bundle_replays_on_file_of_equal_size_with_other_delimiter(tmp_path):
    path = write_report(tmp_path)
    path.write_bytes(re.sub(rb'("[^"]*")| ', lambda match: match[1] or b"|", path.read_bytes()))
    arguments = ["--store", tmp_path / "store", "--input", path]
    run_command("verify", GOLDEN_DIRECTORY / "omitted_csv_options.bundle", *arguments)


def test_golden_bundle_with_omitted_csv_options_replays_on_local_files(tmp_path):
    write_report(tmp_path)
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker("--data-directory", tmp_path)
        arguments = ["--input", "local://report.csv", "--cluster", worker.address]
        deployment.read_output("verify", GOLDEN_DIRECTORY / "omitted_csv_options.bundle", *arguments)


EQUAL_SIZE_ROWS = "x,y\n" + "1,0\n2,1\n" * 5


@pytest.mark.parametrize(
    ("texts", "footer_line_count"),
    [
        # The footer of a.csv begins at the offset of the last row of b.csv.
        ([EQUAL_SIZE_ROWS + "the end\n", EQUAL_SIZE_ROWS + "3,1\nend\n"], 1),
        # The title, the header and each row have equal sizes.
        (["May\n" + EQUAL_SIZE_ROWS, EQUAL_SIZE_ROWS + "3,1\n"], 0),
    ],
    ids=["footer", "title"],
)
def test_replay_distinguishes_csv_files_of_equal_size(cluster, tmp_path, texts, footer_line_count):
    names_by_directory = {"data": "ab", "copy": "ab", "renamed": "cd", "swapped": "ba"}
    for directory, names in names_by_directory.items():
        (tmp_path / directory).mkdir()
        for name, text in zip(names, texts, strict=True):
            (tmp_path / directory / f"{name}.csv").write_text(text)
    job_input = {
        "paths": [str(tmp_path / "data")],
        "csv": {"footer_line_count": footer_line_count},
        "reader_version": 3,
    }
    job = {"input": job_input, "label": {"column": "y"}, "features": ["x"], "tree": {}}
    job_input["inventory"] = run_command(
        "inventory", "/dev/stdin", *cluster.arguments, input=json.dumps(job)
    ).stdout.strip()
    run_command("run", "/dev/stdin", "--output", tmp_path / "policy.json", *cluster.arguments, input=json.dumps(job))
    run_command("export", tmp_path / "policy.json", "--bundle", "--output", tmp_path / "bundle", *cluster.arguments)
    for options in ([], *(["--input", tmp_path / directory] for directory in names_by_directory)):
        assert "the same 21 rows" in run_command("verify", tmp_path / "bundle", *options, *cluster.arguments).stdout


def test_replay_prefers_layout_of_identical_uri_to_detected_offsets(cluster, tmp_path):
    paths = [tmp_path / "a.csv", tmp_path / "b.csv"]
    paths[0].write_text("May\nc,d\n" + EQUAL_SIZE_ROWS)
    paths[1].write_text("a\nb\n" + EQUAL_SIZE_ROWS + "3,1\n")
    size = paths[0].stat().st_size
    layouts = [[size, offset, 4, size, ",", str(path)] for path, offset in zip(paths, [8, 4], strict=True)]
    job_input = {"paths": [*map(str, paths)], "reader_version": 3, "replay": True, "csv": {"pinned_layouts": layouts}}
    job = {"input": job_input, "label": {"column": "y"}, "features": ["x"], "tree": {}}
    policy = run_command("run", "/dev/stdin", *cluster.arguments, input=json.dumps(job)).stdout
    assert json.loads(policy)["row_count"] == 21


def test_golden_bundle_replays_on_renamed_files_in_other_order(tmp_path):
    """The job of release 0.4.1 omitted the footer_line_count of its inventory of month-10.csv and month-9.csv."""
    (tmp_path / "archive").mkdir()
    for month in (9, 10):
        rows = "".join(f"{index},{index // 500}\n" for index in range(100 * month))
        (tmp_path / f"archive/month-{month:02}.csv").write_text(f"x,y\n{rows}End of report\n")
    arguments = ["--store", tmp_path / "store", "--input", tmp_path / "archive"]
    assert "the same 1900 rows" in run_command("verify", GOLDEN_DIRECTORY / "monthly_footers.bundle", *arguments).stdout


def test_golden_store_serves_its_outcomes_and_manifest(tmp_path):
    store = ["--store", shutil.copytree(GOLDEN_DIRECTORY / "store", tmp_path / "store")]
    bundle_lines = (GOLDEN_DIRECTORY / "numeric.bundle").read_bytes().split(b"\n")
    outcome, policy = json.loads(bundle_lines[2]), bundle_lines[5].decode() + "\n"
    statuses = {status["request_id"]: status for status in read_json("list", *store)["jobs"]}

    assert statuses["finished"]["result_digest"] == hashlib.sha256(policy.encode()).hexdigest()
    assert run_command("result", statuses["finished"]["id"], *store).stdout == policy
    assert '"offer_2"' in run_command("result", statuses["refused"]["id"], *store, exit_code=2).stderr

    run_command("export", statuses["finished"]["id"], "--bundle", "--output", tmp_path / "bundle", *store)
    assert (tmp_path / "bundle").read_bytes().split(b"\n")[3:] == bundle_lines[3:]
    stored_outcome = (GOLDEN_DIRECTORY / "store/outcomes" / statuses["finished"]["id"]).read_bytes().split(b"\n")[1]
    assert (tmp_path / "bundle").read_bytes().split(b"\n")[2] == stored_outcome

    job = outcome["job"] | {"format": 1, "manifest": outcome["details"]["manifest"]}
    del job["max_bins"]
    assert run_command("run", "/dev/stdin", *store, input=json.dumps(job)).stdout == policy


@pytest.mark.parametrize("is_finished", [True, False])
def test_golden_record_without_format_means_format_1(tmp_path, is_finished):
    outcome = json.loads((GOLDEN_DIRECTORY / "numeric.bundle").read_bytes().split(b"\n")[2])
    store = shutil.copytree(GOLDEN_DIRECTORY / "store", tmp_path / "store")
    if not is_finished:
        shutil.rmtree(store / "outcomes")

    with Cluster(tmp_path / "cluster", 1, ("--store", store)) as cluster:

        def repeat_request(exit_code=0, **members):
            arguments = ["run", "/dev/stdin", "--request-id", "finished", *cluster.arguments]
            return run_command(*arguments, input=json.dumps(outcome["job"] | members), exit_code=exit_code)

        for process in (repeat_request(), repeat_request(format=1)):
            assert hashlib.sha256(process.stdout.encode()).hexdigest() == outcome["result_digest"]
        assert "use a new request id" in repeat_request(exit_code=2, format=2).stderr
