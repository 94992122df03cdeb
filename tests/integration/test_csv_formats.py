"""CSV as people save it gives the clean file's policy, or an error that names the option that settles it."""

import csv
import io
import json
import random
from urllib.parse import quote

import pyarrow as pa
import pytest

HEADER = ["income", "note", "accepted", "city"]
CITIES = ["São Paulo", "Austin, TX", 'The "Hub"', ""]


def create_rows():
    generator = random.Random(1)
    rows = []
    for _ in range(12_000):  # More than one block.
        income, city = round(generator.gauss(0, 1000), 2), generator.choice(CITIES)
        is_accepted = generator.random() < 0.2 * CITIES.index(city) + 0.2 * (income > 0)
        rows.append([str(income), "called twice", str(int(is_accepted)), city])
    return rows


ROWS = create_rows()


def format_csv(rows=(HEADER, *ROWS), lineterminator="\n", **options):
    output = io.StringIO()
    csv.writer(output, lineterminator=lineterminator, **options).writerows(rows)
    return output.getvalue()


def format_with_one_comma_a_line():
    return format_csv(([*row, "" if "," in row[-1] else "a,b"] for row in (HEADER, *ROWS)), delimiter=";")


def format_with_row_names(**options):
    return format_csv([HEADER, *([index, *row] for index, row in enumerate(ROWS, 1))], **options)


def format_with_income(format_income):
    return format_csv([HEADER, *([format_income(float(row[0])), *row[1:]] for row in ROWS)])


def write_csv_job(directory, texts_by_name, **csv_options):
    for name, text in texts_by_name.items():
        path = directory / "data" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        with pa.output_stream(path, compression="brotli" if name.endswith(".br") else "detect") as stream:
            stream.write(text.encode() if isinstance(text, str) else text)
    job = {
        "input": {"paths": ["data"], "expected_row_count": len(ROWS), "csv": csv_options},
        "label": {"column": "accepted"},
        "features": ["income", "city"],
        "categorical": ["city"],
        "max_bins": 64,
        "tree": {"max_depth": 3},
    }
    job_path = directory / "job.json"
    job_path.write_text(json.dumps(job))
    return job_path


@pytest.fixture(scope="module")
def clean_policy(cluster, tmp_path_factory):
    policy = cluster.compute_policy(write_csv_job(tmp_path_factory.mktemp("clean"), {"a.csv": format_csv()}))
    assert {node["split"]["feature"] for node in json.loads(policy)["nodes"] if node["split"]} == {"income", "city"}
    return policy


VARIANTS = {
    "byte_order_mark.csv": lambda: "\ufeff" + format_csv(),
    "crlf.csv": lambda: format_csv(lineterminator="\r\n"),
    "semicolons.csv": lambda: format_csv(delimiter=";"),
    "tabs.tsv": lambda: format_csv(delimiter="\t"),
    "spaces.csv": lambda: format_csv(delimiter="|", quoting=csv.QUOTE_ALL).replace("|", ", "),
    "quoted_newlines.csv": lambda: format_csv().replace("called twice", '"called\n1,twice,0,"'),
    "blank_lines.csv": lambda: "\n" + format_csv(lineterminator="\n\n") + ",,,\n",
    "title.csv": lambda: "Loan offers\nExported January 7, 2027\n\n" + format_csv(),
    "spreadsheet_title.csv": lambda: (
        "\ufeffLoan offers;;;\r\n;;;\r\n" + format_csv(delimiter=";", lineterminator="\r\n")
    ),
    **{f"compressed.csv.{extension}": format_csv for extension in ["gz", "bz2", "zst", "lz4", "br"]},
    "export.TXT": format_csv,
    "unload0000_part_00": lambda: format_csv(delimiter="|"),
    "unload0000_part_00.gz": lambda: format_csv(delimiter="|"),
    "trailing_delimiter.csv": lambda: format_csv([HEADER]) + format_csv([*row, ""] for row in ROWS),
    "row_names.tsv": lambda: format_with_row_names(delimiter="\t"),
    "quoted_row_names.csv": lambda: format_with_row_names(quoting=csv.QUOTE_ALL),
}


@pytest.mark.parametrize("name", VARIANTS)
def test_variant_gives_clean_policy(cluster, clean_policy, tmp_path, name):
    assert cluster.compute_policy(write_csv_job(tmp_path, {name: VARIANTS[name]()})) == clean_policy


@pytest.mark.parametrize(
    ("option", "value", "create_text"),
    [
        ("decimal_separator", ",", lambda: format_csv(delimiter=";").replace(".", ",")),
        ("thousands_separator", ",", lambda: format_with_income("{:,}".format)),
        ("number_symbols", ["$"], lambda: format_with_income(lambda x: f"(${-x})" if x < 0 else f"$ {x}")),
        ("escape", "\\", lambda: format_csv(quoting=csv.QUOTE_ALL, doublequote=False, escapechar="\\")),
        ("encoding", "utf-16", lambda: format_csv(delimiter="\t", lineterminator="\r\n").encode("utf-16")),
        ("encoding", "windows-1252", lambda: format_csv().encode("windows-1252")),
        ("footer_line_count", 2, lambda: format_csv() + "\nTotal funded: 460\n\nExported today,,,\n\n"),
        ("delimiter", ";", format_with_one_comma_a_line),
        ("header_line", 2, lambda: "from,January,to,March\n" + format_csv()),
    ],
)
def test_ambiguous_file_names_the_option_that_settles_it(cluster, clean_policy, tmp_path, option, value, create_text):
    files = {"a.csv": create_text()}
    assert f"input.csv.{option}" in cluster.read_refusal(write_csv_job(tmp_path, files))
    assert cluster.compute_policy(write_csv_job(tmp_path, files, **{option: value})) == clean_policy


def test_empty_parts_have_no_rows(cluster, clean_policy, tmp_path):
    files = {"0.csv": "", "1.csv": format_csv(), "2.csv.gz": "", "3.csv": "\ufeff\r\n", "part_04": ""}
    assert cluster.compute_policy(write_csv_job(tmp_path, files)) == clean_policy


def test_decodes_characters_that_span_chunks(cluster, clean_policy, tmp_path):
    files = {"a.csv.zst": format_csv().replace("called twice", "\U0001f4de" * 100).encode("utf-16")}
    assert cluster.compute_policy(write_csv_job(tmp_path, files, encoding="utf-16")) == clean_policy


@pytest.mark.parametrize("extension", ["bz2", "zst", "lz4", "br"])
def test_refuses_truncated_compressed_file(cluster, tmp_path, extension):
    job_path = write_csv_job(tmp_path, {f"a.csv.{extension}": format_csv()})
    path = tmp_path / f"data/a.csv.{extension}"
    path.write_bytes(path.read_bytes()[:-2])
    assert "corrupt or truncated" in cluster.read_refusal(job_path)


@pytest.mark.parametrize(
    ("name", "create_text", "options", "message"),
    [
        ("a.csv.zip", lambda: "PK", {}, "unpack it"),
        ("a.xlsx", lambda: "PK", {}, "save its sheet as CSV"),
        ("a.csv.bak", format_csv, {}, "Parquet"),
        ("a.csv", format_csv, {"footer_line_count": 1}, "holds a row of the table"),
        ("a.csv", lambda: format_csv().encode("utf-16")[:-1], {"encoding": "utf-16"}, "is not valid in"),
        ("a.csv", lambda: VARIANTS["trailing_delimiter.csv"]() + "1,a,0,b,c\n", {}, "after the header's last column"),
        (
            "a.csv",
            lambda: format_with_income(lambda x: "12,5" if x > 3000 else f"{x:,}"),
            {"thousands_separator": ","},
            '"12,5" is not a number',
        ),
    ],
)
def test_refusal_names_its_cause(cluster, tmp_path, name, create_text, options, message):
    assert message in cluster.read_refusal(write_csv_job(tmp_path, {name: create_text()}, **options))


def test_partition_directories_supply_their_column(cluster, clean_policy, tmp_path):
    files = {}
    for city in CITIES:
        rows = [HEADER, *(row for row in ROWS if row[-1] == city)]
        files[f"city={quote(city) or '__HIVE_DEFAULT_PARTITION__'}/a.csv"] = format_csv(row[:-1] for row in rows)
    assert cluster.compute_policy(write_csv_job(tmp_path, files)) == clean_policy
