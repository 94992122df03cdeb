"""A CSV file is refused if it, or its difference from the other files, shows a truncation."""

import gzip
import json

import pytest


def format_rows(first_id, row_count=100):
    return b"accepted,id\n" + b"".join(b"1,%d\n" % index for index in range(first_id, first_id + row_count))


def write_files(directory, contents_by_name, **input_members):
    (directory / "data").mkdir(exist_ok=True)
    for name, content in contents_by_name.items():
        (directory / "data" / name).write_bytes(content)
    job = {"input": {"paths": ["data"]} | input_members, "label": {"column": "accepted"}, "min_treatment_rows": 1}
    (directory / "job.json").write_text(json.dumps(job))
    return directory / "job.json"


def count_rows(cluster, job_path):
    return json.loads(cluster.compute_policy(job_path))["row_count"]


@pytest.mark.parametrize(("file_count", "file_index"), [(2, 0), (3, 1), (3, 2)])
@pytest.mark.parametrize(
    ("content", "row_count", "message"),
    [(b"", 0, "it has 0 bytes"), (b"accepted,id\n0,12\n0,1", 2, "it lacks the final line end")],
    ids=["empty", "inside_last_field"],
)
def test_truncated_file_is_refused_unless_the_row_count_is_stated(
    cluster, tmp_path, file_count, file_index, content, row_count, message
):
    name = f"{file_index:03}.csv"
    files = {f"{index:03}.csv": format_rows(100 * index) for index in range(file_count)} | {name: content}
    assert f'{name}": {message}' in cluster.read_refusal(write_files(tmp_path, files))
    row_count += 100 * (file_count - 1)
    assert count_rows(cluster, write_files(tmp_path, {}, expected_row_count=row_count)) == row_count
    assert count_rows(cluster, write_files(tmp_path, {}, reader_version=5)) == row_count


@pytest.mark.parametrize(
    "files",
    [
        {"a.csv": format_rows(0, 200)[:-1]},
        {"a.csv": format_rows(0)[:-1], "b.csv": format_rows(100)[:-1]},
        {"a.csv": format_rows(0), "b.csv": format_rows(100, 99) + b'1,"last"'},
        {"a.csv": format_rows(0), "b.csv.gz": gzip.compress(format_rows(100)[:-1], mtime=0)},
        {"a.csv": format_rows(0, 200), "b.csv": b"accepted,id\n", "DONE": b""},
    ],
    ids=["single_file", "same_writer", "closing_quote", "compressed", "header_and_marker"],
)
def test_complete_files_are_read(cluster, tmp_path, files):
    assert count_rows(cluster, write_files(tmp_path, files)) == 200


@pytest.mark.parametrize("extension", [".txt", ""])
def test_empty_file_is_refused_if_it_has_the_extension_of_a_csv_part(cluster, tmp_path, extension):
    files = {f"part0{extension}": format_rows(0), "_SUCCESS": b"", "done.dat": b""}
    assert count_rows(cluster, write_files(tmp_path, files)) == 100
    assert "it has 0 bytes" in cluster.read_refusal(write_files(tmp_path, {f"part1{extension}": b""}))
    assert count_rows(cluster, write_files(tmp_path, {}, expected_row_count=100)) == 100


@pytest.mark.xfail(strict=True, reason="The file equals a complete one with fewer rows")
def test_file_that_is_cut_at_a_line_end_is_refused(cluster, tmp_path):
    content = format_rows(100)
    cluster.read_refusal(write_files(tmp_path, {"a.csv": format_rows(0), "b.csv": content[: content.index(b"1,150")]}))
