import datetime
import json
import os
import pty
import re

import numpy as np
import pyarrow as pa
import pytest
from support.amounts import create_logged_table
from support.jobs import create_table, replace_values, write_job
from support.program import run_command, start_command

ROW_COUNT = 1200
COLUMNS = ["--label", "accepted", "--treatment", "offer"]


@pytest.fixture
def run_init(cluster, tmp_path):
    def run_with_options(*options, exit_code=0):
        return run_command("init", "data", *options, *cluster.arguments, cwd=tmp_path, exit_code=exit_code)

    return run_with_options


@pytest.mark.parametrize("file_argument", ["tables", "csv_tables"])
def test_drafts_runnable_job_and_names_skipped_columns(cluster, tmp_path, run_init, file_argument):
    random = np.random.default_rng(1)
    usable = {
        "income": random.integers(10**6, 10**8, ROW_COUNT),
        "paid": random.integers(0, 900, ROW_COUNT),
        "rare_flag": np.arange(ROW_COUNT) == ROW_COUNT - 1,
        "region_id": random.integers(0, 9, ROW_COUNT),
        'say "hi"': random.choice(["NA", "EU"], ROW_COUNT),
    }
    unusable = {
        "serial": random.permutation(ROW_COUNT),
        "customerId": random.integers(0, 10**6, ROW_COUNT),
        "hash": random.integers(0, 2**62, ROW_COUNT),
        "reference": [f"loan-{index}" for index in range(ROW_COUNT)],
        "constant": [7] * ROW_COUNT,
        "absent": pa.nulls(ROW_COUNT, pa.float64()),
        "__index_level_0__": np.arange(ROW_COUNT) * 12,
        "Unnamed: 0": np.arange(ROW_COUNT) % 700,
        "loan_id": pa.array([10**17 + index for index in range(ROW_COUNT)], pa.decimal128(38)),
        "opened": random.choice(["2023-01-01", "2023-02-01 10:00:00"], ROW_COUNT),
        "issued": random.choice(["Dec-2015", "3/31/2022", "01JAN2022"], ROW_COUNT),
        "funded": random.integers(44_927, 45_292, ROW_COUNT),
        "closed": random.choice([20230131, 20230228], ROW_COUNT),
        "partial": random.random(ROW_COUNT),
    }
    table = create_table(**usable, **unusable)
    write_job(tmp_path, {}, **{file_argument: [table[:700], table[700:].drop_columns("partial")]})

    summary = run_init(*COLUMNS, "--control", "control", "--output", "draft.json").stderr

    job = json.loads((tmp_path / "draft.json").read_text())
    assert job["input"] == {"paths": ["data"]}
    assert job["treatment"]["values"] == ["control", "a", "b"]
    assert job["features"] == sorted(["x", "channel", *usable])
    assert job["categorical"] == ["channel", "region_id", 'say "hi"']
    assert [name for name in unusable if f"skipped {name}: " not in summary.replace('"', "")] == []
    assert f'"b": {table["offer"].to_pylist().count("b")} rows' in summary
    assert json.loads(cluster.compute_policy(tmp_path / "draft.json"))["row_count"] == ROW_COUNT


def test_applies_overrides_and_filter_without_treatment(tmp_path, run_init):
    index = np.arange(ROW_COUNT)
    write_job(tmp_path, {}, [create_table(zip=index % 50, holdout=index % 2, day=[datetime.date.min] * ROW_COUNT)])
    process = run_init("--label", "accepted", "--exclude", "offer", "--categorical", "zip", "--filter", "holdout == 0")
    job = json.loads(process.stdout)
    assert job["input"]["filter"] == [{"column": "holdout", "op": "==", "value": 0}]
    assert (job["features"], job["categorical"]) == (["channel", "x", "zip"], ["channel", "zip"])
    assert "skipped day: it holds dates" in process.stderr


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (COLUMNS, 'pass --control with one of ["a", "b", "control"]'),
        ([*COLUMNS, "--control", "none"], "pass --control with one of"),
        (["--label", "accepted", "--treatment", "arm"], 'has both "Control" and "control"'),
        (["--label", "accepted", "--treatment", "rate"], 'has both "9.9" and "9.90"'),
        (["--label", "answer"], 'pass --positive with one of ["no", "yes"]'),
        (["--label", "channel"], "has 3 distinct values, expected 2"),
        (["--label", "Accepted"], 'column "Accepted" is missing'),
        (["--label", "incomplete"], "is missing in 1 rows"),
        (["--label", "accepted", "--treatment", "x"], "at least 100 distinct values, expected 2 to 64"),
        (["--label", "accepted", "--exclude", "y"], 'no column "y"'),
        (["--label", "accepted", "--filter", "x > 99"], "removes all 1200 rows"),
        (["--label", "accepted", "--filter", "x > 0 and x < 1"], "repeat --filter"),
        (["--label", "accepted", "--output", "job.json"], "it exists"),
    ],
)
def test_refuses_instead_of_guessing(tmp_path, run_init, options, message):
    table = create_table(
        answer=["yes", "no"] * 600,
        incomplete=[0, 1] * 600,
        arm=["Control", "control", "mail"] * 400,
        rate=["9.9", "9.90", "12"] * 400,
    )
    write_job(tmp_path, {}, [replace_values(table, "incomplete", {5: None})])
    process = run_init(*options, exit_code=2)
    assert message in process.stderr
    assert process.stdout == ""


def draft_job(run_init, *options):
    return json.loads(run_init("--label", "accepted", *options).stdout)


@pytest.mark.parametrize("file_argument", ["tables", "csv_tables"])
def test_distinguishes_numbers_from_codes(tmp_path, run_init, file_argument):
    numeric = {"sas": ["1", "2", "."], "mysql": ["1.5", "\\N", "\\N"], "term": ["36", "48", "60"]}
    numeric["bureau_score"] = ["000", "640", "815"]
    numeric["LOAN_AMT"] = ["0001250", "0000900", "0020000"]
    codes = {"area": ["02134", "10001", "94110"], "zip_code": [10001, 60601, 94110], "grade": ["A", "B", "1"]}
    table = create_table(**{name: values * 400 for name, values in (numeric | codes).items()})
    write_job(tmp_path, {}, **{file_argument: [table]})
    job = draft_job(run_init)
    assert job["categorical"] == sorted(["channel", "offer", *codes])
    assert job["features"] == sorted(["x", *numeric, *job["categorical"]])


@pytest.mark.parametrize("text_count", [1, 900])
def test_stops_at_text_in_numeric_column(cluster, tmp_path, run_init, text_count):
    table = create_table(months=np.arange(ROW_COUNT) % 30)
    write_job(tmp_path, {}, csv_tables=[replace_values(table, "months", dict.fromkeys(range(text_count), "never"))])
    message = run_init("--label", "accepted", exit_code=2).stderr
    assert f'months: {text_count} of 1200 values, such as "never"' in message
    assert "--missing VALUE" in message
    assert "months" in draft_job(run_init, "--categorical", "months")["categorical"]
    job = draft_job(run_init, "--missing", "never", "--missing", "-999.0")
    assert job["missing_values"] == {"*": ["never", "-999"]}
    assert "months" in set(job["features"]) - set(job["categorical"])
    assert json.loads(cluster.compute_policy(write_job(tmp_path, job)))["row_count"] == ROW_COUNT


@pytest.mark.parametrize(
    "format_number",
    [
        " {:.2f}%".format,
        "${:,.2f}".format,
        lambda number: f"{number:.2f}".replace(".", ","),
        lambda number: str(number).replace("-", "\N{MINUS SIGN}"),
    ],
    ids=["percent", "currency", "decimal comma", "minus sign"],
)
def test_names_csv_options_that_read_formatted_numbers(cluster, tmp_path, run_init, format_number):
    numbers = np.round(create_table()["x"].to_numpy()) * 1000.25
    write_job(tmp_path, {}, csv_tables=[create_table(x=numbers)])
    expected = cluster.compute_policy(write_job(tmp_path, draft_job(run_init)))
    write_job(tmp_path, {}, csv_tables=[create_table(x=[format_number(number) for number in numbers])])
    csv_options = re.search("--csv '(.*)'", run_init("--label", "accepted", exit_code=2).stderr)[1]
    assert cluster.compute_policy(write_job(tmp_path, draft_job(run_init, "--csv", csv_options))) == expected


def test_stops_at_numbers_with_unit_or_frequent_placeholder(tmp_path, run_init):
    columns = {"tenure": [f"{index % 30} months" for index in range(ROW_COUNT)], "arrears": list("12---") * 240}
    columns["fee"] = [f"R{index % 30 * 112.5:,.2f}" for index in range(ROW_COUNT)]
    write_job(tmp_path, {}, csv_tables=[create_table(**columns, term=["3 years", "5 years"] * 600)])
    message = run_init("--label", "accepted", exit_code=2).stderr
    assert re.findall(r"(\w+): \d+ of 1200 values", message) == sorted(columns)
    job = draft_job(run_init, "--csv", re.search("--csv '(.*)'", message)[1], "--missing=-")
    assert job["categorical"] == ["channel", "offer", "term"]
    assert set(columns) < set(job["features"])


def test_stops_at_feature_that_is_not_utf8(tmp_path, run_init):
    write_job(tmp_path, {}, [create_table(city=[b"K\xf6ln", b"Bonn"] * 600)])
    assert 'column "city" is not UTF-8' in run_init("--label", "accepted", exit_code=2).stderr


def test_skips_protected_and_leaking_columns_unless_included(tmp_path, run_init):
    random = np.random.default_rng(2)
    row_count = 20_000
    label = random.random(row_count) < 0.01
    noise = random.random(row_count)
    protected = dict.fromkeys(["applicantAge", "SEX", "derived_race", "marital status"], noise)
    leaking = {
        "amount": label + noise,
        "status": np.where(label ^ (noise < 0.01), "open", "none"),
        "fee": pa.array(noise, mask=~label),
    }
    usable = {"mortgage": noise, "account_age": noise, "essex": noise, "score": 0.5 * label + noise}
    write_job(tmp_path, {}, [pa.table({"accepted": label} | protected | leaking | usable)])
    process = run_init("--label", "accepted")
    assert json.loads(process.stdout)["features"] == sorted(usable)
    assert process.stderr.count("protected attribute") == len(protected)
    assert re.findall(r"skipped (\w+): it nearly determines the label", process.stderr) == sorted(leaking)
    assert draft_job(run_init, "--include", "SEX", "--include", "fee")["features"] == sorted(["SEX", "fee", *usable])


@pytest.mark.parametrize("file_argument", ["tables", "csv_tables"])
def test_keeps_quantities_in_range_of_dates(tmp_path, run_init, file_argument):
    random = np.random.default_rng(3)
    ranges = {"salary": (44_000, 46_000), "gehalt": (33_000, 50_000), "opened": (33_000, 46_000)}
    columns = {name: random.integers(*bounds, ROW_COUNT) for name, bounds in ranges.items()}
    columns |= dict.fromkeys(["price", "cohort"], random.choice([199_901, 200_512], ROW_COUNT))
    write_job(tmp_path, {}, **{file_argument: [create_table(**columns)]})
    assert set(draft_job(run_init)["features"]) & set(columns) == {"salary", "gehalt", "price"}


@pytest.mark.parametrize("name", ["sample_weight", "SamplingWeight", "weight", "fnlwgt", "survey_wt", "ipw"])
def test_stops_at_sampling_weight(tmp_path, run_init, name):
    weights = [1, 20] * 600
    write_job(tmp_path, {}, [create_table(**{name: weights}, body_weight=weights, case_weight=[1] * ROW_COUNT)])
    assert f'"{name}" resembles a sampling weight' in run_init("--label", "accepted", exit_code=2).stderr
    assert name not in draft_job(run_init, "--exclude", name)["features"]
    assert {name, "body_weight"} < set(draft_job(run_init, "--include", name)["features"])


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ([datetime.date(2023, 1, 1), datetime.date(2023, 1, 2)] * 600, "constant allocation"),
        (["2023-01-01", "2023-01-02"] * 600, "constant allocation"),
        ([[1], [2]] * 600, "unsupported type"),
        (["east", "East"] * 600, 'has both "East" and "east"'),
        (list(range(ROW_COUNT)), "strata"),
    ],
    ids=["date", "date text", "list", "two spellings", "too many"],
)
def test_stops_at_unusable_strata(tmp_path, run_init, values, message):
    write_job(tmp_path, {}, [create_table(batch=values)])
    assert message in run_init(*COLUMNS, "--control", "control", "--strata", "batch", exit_code=2).stderr


@pytest.mark.parametrize("file_argument", ["tables", "csv_tables"])
@pytest.mark.parametrize(
    ("first", "second", "remedy"), [("NORTH", "North", "--distinct-spellings"), ("02134", "2134", "--type=area=text")]
)
def test_stops_at_one_row_with_second_spelling(tmp_path, run_init, file_argument, first, second, remedy):
    areas = [second, *[first, *(f"0{index}" for index in range(99))] * 12][:ROW_COUNT]
    write_job(tmp_path, {}, **{file_argument: [create_table(area=areas, batch=np.arange(ROW_COUNT))]})
    assert f'"area" has both "{first}" and "{second}"' in run_init("--label", "accepted", exit_code=2).stderr
    assert "area" in draft_job(run_init, remedy)["categorical"]
    assert "area" in draft_job(run_init, "--filter", "batch > 0")["categorical"]


def test_prompts_for_positive_label_and_control_on_terminal(cluster, tmp_path):
    write_job(tmp_path, {}, [create_table(accepted=["yes", "no"] * 600)])
    controller, terminal = pty.openpty()
    with os.fdopen(controller, "wb", buffering=0) as keyboard, os.fdopen(terminal):
        process = start_command(
            "init", tmp_path / "data", *COLUMNS, *cluster.arguments, stdin=terminal, stderr=terminal
        )
        keyboard.write(b"yes\nunknown\nb\n")
        job = json.loads(process.communicate(timeout=120)[0])
    assert job["label"] == {"column": "accepted", "negative": "no", "positive": "yes"}
    assert job["treatment"]["values"] == ["b", "a", "control"]


@pytest.mark.parametrize(
    ("name", "minimum", "maximum", "other_name", "is_feature"),
    [
        ("weight", 45, 140, "income2", True),
        ("Weight", 3, 30, "height_cm", True),
        ("weight", 0.2, 5, "income2", False),
        ("weight", 100, 90_000, "income2", False),
        ("sample_weight", 45, 140, "height", False),
    ],
)
def test_init_tells_body_weights_from_sampling_weights(
    tmp_path, run_init, name, minimum, maximum, other_name, is_feature
):
    weights = np.random.default_rng(1).uniform(minimum, maximum, ROW_COUNT)
    write_job(tmp_path, {}, [create_table(**{name: weights, other_name: np.arange(ROW_COUNT) % 10})])
    process = run_init("--label=accepted", exit_code=0 if is_feature else 2)
    assert name in json.loads(process.stdout)["features"] if is_feature else "sampling weight" in process.stderr


@pytest.mark.parametrize("name", ["sample_weight", "gewicht"])
def test_stops_at_weight_that_determines_the_label(tmp_path, run_init, name):
    labels = np.arange(ROW_COUNT) % 3 == 0
    write_job(tmp_path, {}, [pa.table({"accepted": labels, "x": np.arange(ROW_COUNT) % 7, name: 10 - 9 * labels})])
    assert f'"{name}" resembles a sampling weight' in run_init("--label=accepted", exit_code=2).stderr
    for option in ("--exclude", "--after"):
        assert draft_job(run_init, option, name)["features"] == ["x"]


def test_drafts_constraints(cluster, tmp_path):
    write_job(tmp_path, {}, [create_logged_table(6000).drop_columns("weight")])
    arguments = ["init", tmp_path / "data", "--treatment=offer", "--control=control", *cluster.arguments]
    arguments += ["--outcome=profit", "--resolution=0.01", "--propensity=propensity"]
    limits = ["--cost=a=15", "--max-share=a=0.2", "--max-cost=9000", "--max-rate=accepted=0.5", "--score=x"]
    run_command(*arguments, *limits, "--output", tmp_path / "drafted.json")
    job = json.loads((tmp_path / "drafted.json").read_text())
    assert job["features"] == ["channel", "x", "z"]
    assert job["constraints"] == {
        "score": "x",
        "select": "above",
        "limits": [
            {"treatments": ["a"], "max_share": "0.2"},
            {"max_cost": "9000"},
            {"column": "accepted", "max_rate": "0.5"},
        ],
    }
    assert len(json.loads(cluster.compute_policy(tmp_path / "drafted.json"))["allocation"]["limits"]) == 3
    for option, message in [
        ("--score=x", "--score requires --max-share"),
        ("--max-share=0.2", "expected TREATMENT=SHARE"),
        ("--max-share=c=0.2", "$.constraints.limits[0].treatments"),
        ("--max-cost=5", "--max-cost requires --cost"),
        ("--max-rate=default=0.1", 'no column "default"'),
    ]:
        assert message in run_command(*arguments, "--after=accepted", option, exit_code=2).stderr
