"""CSV as people save it gives the clean file's policy, or an error that names the option that settles it."""

import csv
import gzip
import io
import json
import random
from urllib.parse import quote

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


def write_csv_job(directory, texts_by_name, **csv_options):
    for name, text in texts_by_name.items():
        path = directory / "data" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(gzip.compress(text.encode()) if name.endswith(".gz") else text.encode())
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
    "compressed.csv.gz": format_csv,
}


@pytest.mark.parametrize("name", VARIANTS)
def test_variant_gives_clean_policy(cluster, clean_policy, tmp_path, name):
    assert cluster.compute_policy(write_csv_job(tmp_path, {name: VARIANTS[name]()})) == clean_policy


@pytest.mark.parametrize(
    ("option", "value", "create_text"),
    [
        ("decimal_separator", ",", lambda: format_csv(delimiter=";").replace(".", ",")),
        ("delimiter", ";", format_with_one_comma_a_line),
        ("header_line", 2, lambda: "from,January,to,March\n" + format_csv()),
    ],
)
def test_ambiguous_file_names_the_option_that_settles_it(cluster, clean_policy, tmp_path, option, value, create_text):
    files = {"a.csv": create_text()}
    assert f"input.csv.{option}" in cluster.read_refusal(write_csv_job(tmp_path, files))
    assert cluster.compute_policy(write_csv_job(tmp_path, files, **{option: value})) == clean_policy


def test_partition_directories_supply_their_column(cluster, clean_policy, tmp_path):
    files = {}
    for city in CITIES:
        rows = [HEADER, *(row for row in ROWS if row[-1] == city)]
        files[f"city={quote(city) or '__HIVE_DEFAULT_PARTITION__'}/a.csv"] = format_csv(row[:-1] for row in rows)
    assert cluster.compute_policy(write_csv_job(tmp_path, files)) == clean_policy
