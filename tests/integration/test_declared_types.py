"""A job's `types` decide how cells are read and compared. An ambiguous column without a type is refused."""

import json
import random
from datetime import date, datetime
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from saved_policies import save_policy
from support.jobs import create_job, create_table, write_job
from support.program import read_json, read_line, run_command
from support.reference import run_reference
from test_changed_columns import saved_policy  # noqa: F401
from test_filter_values import create_conditions, list_kept_cells, write_cell_job

# ruff: noqa: F811

VERSIONS = ["1.1", "1.10", "1.9", "2.0", "2"]


def update_job(job_path, **members):
    job_path.write_text(json.dumps(json.loads(job_path.read_text()) | members))
    return job_path


def write_typed_job(directory, cells, operator, value, column_type, **arguments):
    job_path = write_cell_job(directory, cells, operator, value, **arguments)
    return update_job(job_path, types={"cell": column_type}) if column_type else job_path


def write_category_job(directory, cells, positive_cell, column_type=None, is_csv=False):
    cells = list(cells) * 20
    tables = [pa.table({"x": cells, "y": [int(cell == positive_cell) for cell in cells]})]
    job = {"label": {"column": "y"}, "features": ["x"], "categorical": ["x"], "tree": {"min_leaf_rows": 1}}
    job |= {"types": {"x": column_type}} if column_type else {}
    return write_job(directory, job, [] if is_csv else tables, tables if is_csv else [])


@pytest.mark.parametrize("is_csv", [False, True])
@pytest.mark.parametrize(
    ("column_type", "cells", "operator", "value", "expected_indices"),
    [
        ("text", VERSIONS, "==", "1.10", [1]),
        ("text", VERSIONS, "!=", "2", [0, 1, 2, 3]),
        ("text", ["9", "10", "700", None], "<", "700", [1]),
        ("text", ["02134", "2134", "True", "true"], "in", ["2134", "True"], [1, 2]),
        ("text", ["(0, 5]", "(0.0, 5.0]"], "==", "(0, 5]", [0]),
        ("text", ["May 2024", "March Madness 2024", "Frühling 2024"], "!=", "May 2024", [1, 2]),
        ("number", ["02134", "2134.0", "2.134e3", "7", "NA"], "==", 2134, [0, 1, 2]),
        ({"date": "%d/%m/%Y"}, ["31/03/2022", "1/4/2022", "2022-04-02", None], ">=", "01/04/2022", [1, 2]),
        ({"date": "%m/%d/%y %H:%M"}, ["3/31/69 9:05", "3/31/68 09:05"], "<", "2000-01-01", [0]),
        ({"date": "%b-%Y"}, ["Dec-2015", "JAN-2016", "feb-2015"], "<", "Jan-2016", [0, 2]),
        ({"date": "%d %B %Y"}, ["1 May 2024", "30 September 2023"], ">", "2023-10-01", [0]),
        ({"date": "%Y%m%d"}, [20230701, 20230630, None], "in", ["2023-07-01", "20200101"], [0]),
        ("date", ["2023-07-01T00:30:00+02:00", "2023-07-01"], "<", "2023-07-01", [0]),
        ({"date": "%d.%m.%Y"}, [date(2023, 7, 1), date(2023, 1, 7)], "==", "01.07.2023", [0]),
        (None, [1, 2, 3, None], "in", [3, 1.0], [0, 2]),
        (None, [2**60, 2**60 + 1, 2**60 + 2, 5], "in", [2**60 + 2, 2**60, 5], [0, 2, 3]),
        (None, ["a", "b", "36.0", "(0.0, 5.0]", None], "in", ["36", "b", "(0, 5]"], [1, 2, 3]),
        (None, ["1.1", "1.10", "1.9"], "in", ["1.10", "1.1"], [0, 1]),
        (None, [date(2023, 7, day) for day in (1, 2, 3)], "in", ["2023-07-03", "2023-07-01"], [0, 2]),
        (None, ["2024-05", "2024-06", "pending", "none", "FY2024"], "in", ["pending", "2024-05", "FY2024"], [0, 2, 4]),
    ],
    ids=str,
)
def test_filter_compares_by_type(cluster, tmp_path, is_csv, column_type, cells, operator, value, expected_indices):
    job_path = write_typed_job(tmp_path, cells, operator, value, column_type, is_csv=is_csv)
    assert list_kept_cells(cluster, job_path) == expected_indices
    assert cluster.compute_policy(job_path) == run_reference(job_path)


@pytest.mark.parametrize(
    ("column_type", "cells", "operator", "value", "message"),
    [
        ("text", [1.1], "==", "1.1", "stored as a number or a boolean"),
        ("text", [2**60], "==", "1", "stored as a number or a boolean"),
        ("text", [True], "==", "true", "stored as a number or a boolean"),
        ("text", [Decimal("1.10")], "==", "1.10", "stored as a number or a boolean"),
        ("text", ["1"], "==", 1, "expected a string"),
        ("number", ["1"], "==", "1", "expected a number"),
        ("number", ["a"], "==", 1, "entry of types"),
        ("date", ["07/01/2023"], "==", "2023-07-01", 'is not of the type "date"'),
        ({"date": "%m/%d/%Y"}, ["02/30/2023"], "==", "2023-07-01", "is not of the type"),
        ({"date": "%y%m%d"}, [50106], "==", "2023-07-01", "is not of the type"),
        ({"date": "%m/%d/%Y"}, ["07/01/2023"], "==", "31/07/2023", "is not of its type"),
        ({"date": "%d/%m"}, ["07/01"], "==", "07/01", "$.types.cell.date"),
        ("string", ["a"], "==", "a", "$.types.cell"),
        (None, ["02134"], "in", ["a", "2134"], "declare the column in types"),
        (None, ["pending", "05/2024"], "in", ["pending", "2024-05"], "declare the column in types"),
        (None, ["2023-07-01"], "in", ["a", "20230701"], "another notation"),
        (None, [1], "in", [], "$.input.filter[0].value"),
        (None, [1], "in", [1, "a"], "$.input.filter[0].value[1]"),
        (None, [1], "in", list(range(1001)), "$.input.filter[0].value"),
    ],
    ids=lambda value: str(value)[:30],
)
def test_refuses_cell_or_value_of_another_type(cluster, tmp_path, column_type, cells, operator, value, message):
    assert message in cluster.read_refusal(write_typed_job(tmp_path, cells, operator, value, column_type))


def test_declared_date_is_missing_by_text_or_time(cluster, tmp_path):
    cells = ["1/1/1900", "never", "2/1/2020"]
    job_path = write_typed_job(
        tmp_path, cells, "<", "2023-07-01", {"date": "%d/%m/%Y"}, missing_values=["01/01/1900", "never"]
    )
    assert list_kept_cells(cluster, job_path) == [2]
    assert cluster.compute_policy(job_path) == run_reference(job_path)


@pytest.mark.parametrize(
    ("column_type", "cells"), [("date", ["2023-07-01", "x"]), ("number", ["1", "x"]), ("text", [None, 1])]
)
def test_cells_of_removed_rows_need_not_have_the_type(cluster, tmp_path, column_type, cells):
    table = pa.table({"x": cells * 10, "keep": [1, 0] * 10, "y": [0, 0, 1, 1] * 5})
    job = {"input": {"filter": create_conditions(("keep", "==", 1))}, "label": {"column": "y"}, "features": ["x"]}
    job_path = write_job(tmp_path, job | {"categorical": ["x"], "types": {"x": column_type}}, [table])
    assert cluster.compute_policy(job_path) == run_reference(job_path)


@pytest.mark.parametrize("seed", range(12))
def test_in_equals_the_reference(cluster, tmp_path, seed):
    generator = random.Random(seed)
    texts = ["a", "B", "1.5", "1.50", "36", "36.0", "true", "1", "12E3", "12000", "(0, 5]", "(0.0, 5.0]", "0e3", "0"]
    cells = generator.choice([texts, [1.5, 36.0, 1.0, 0.0, None], [True, False]])
    cells = generator.sample(cells, min(6, len(cells)))
    values = [*generator.sample(texts, 4), str(next(cell for cell in cells if cell is not None))]
    job_path = write_cell_job(tmp_path, cells, "in", values, is_csv=seed % 2 == 1)
    if (expected_policy := run_reference(job_path)) is None:
        assert "two spellings of one number" in cluster.read_refusal(job_path)
    else:
        assert cluster.compute_policy(job_path) == expected_policy


@pytest.mark.parametrize("is_csv", [False, True])
@pytest.mark.parametrize(
    ("column_type", "cells", "expected_category"),
    [
        ("text", VERSIONS, "1.1"),
        ("text", ["2.0", "2", "True"], "2.0"),
        ("number", ["01.50", "7", "8", "NA"], "1.5"),
        ({"date": "%d/%m/%Y"}, ["1/7/2023", "2/7/2023", "3/7/2023"], "2023-07-01"),
        ("date", [datetime(2023, 7, day, 14, 30, 0, 500_000) for day in (1, 2, 3)], "2023-07-01 14:30:00.5"),
        (None, ["00000000", "0e344511", "0e509130"], "00000000"),
    ],
    ids=str,
)
def test_categories_follow_the_type(cluster, tmp_path, is_csv, column_type, cells, expected_category):
    job_path = write_category_job(tmp_path, cells, cells[0], column_type, is_csv)
    assert cluster.compute_policy(job_path) == run_reference(job_path)
    policy_path, policy = save_policy(cluster, job_path)
    assert policy["nodes"][0]["split"]["category"] == expected_category
    assert policy["settings"].get("types") == (column_type and {"x": column_type})
    evaluation = read_json("evaluate", policy_path, tmp_path / "data", *cluster.arguments)
    assert evaluation["training_overlap"] == "identical_counts"


@pytest.mark.parametrize("cells", [["1.1", "1.10"], ["02134", "2134"], ["(0, 5]", "(0.0, 5.0]"]], ids=str)
def test_refuses_two_spellings_of_a_category_until_it_has_a_type(cluster, tmp_path, cells):
    job_path = write_category_job(tmp_path, cells, cells[0])
    assert 'declare it in types (--type) as "text"' in cluster.read_refusal(job_path)
    assert run_reference(job_path) is None
    earlier_policy = json.loads(
        cluster.compute_policy(update_job(job_path, input={"paths": ["data"], "reader_version": 4}))
    )
    policy = json.loads(cluster.compute_policy(write_category_job(tmp_path, cells, cells[0], "text")))
    assert policy["nodes"] == earlier_policy["nodes"]


def test_refuses_two_spellings_of_a_stratum_until_it_has_a_type(cluster, tmp_path):
    job = create_job(features=["x"], categorical=[])
    job["treatment"]["strata"] = "release"
    job_path = write_job(tmp_path, job, [create_table(release=["1.1", "1.10"] * 600)])
    assert "declare it in types" in cluster.read_refusal(job_path)
    for column_type, expected_strata in [("text", {"1.1", "1.10"}), ("number", {"1.1"})]:
        policy = cluster.compute_policy(update_job(job_path, types={"release": column_type}))
        assert {node["stratum"] for node in json.loads(policy)["nodes"]} == expected_strata
        assert policy == run_reference(job_path)


@pytest.mark.parametrize(
    ("members", "message"),
    [
        ({"types": {"z": "text"}}, "$.types.z: unknown key"),
        ({"types": {"y": "text"}}, "$.types.y: unknown key"),
        ({"types": {"x": "text"}, "categorical": []}, '$.types.x: expected "number"'),
        ({"types": {"x": "number"}}, "magnitude below 2^53"),
    ],
)
def test_refuses_type_that_does_not_apply(cluster, tmp_path, members, message):
    assert message in cluster.read_refusal(update_job(write_category_job(tmp_path, [str(2**53), "1"], "1"), **members))


def test_fixed_split_keeps_the_spelling_of_text(cluster, tmp_path):
    fixed_splits = [{"node": 1, "feature": "x", "category": "2.0", "missing": "right"}]
    job_path = write_category_job(tmp_path, VERSIONS, "2", "text")
    policy = cluster.compute_policy(update_job(job_path, tree={"min_leaf_rows": 1, "fixed_splits": fixed_splits}))
    assert [node["split"]["category"] for node in json.loads(policy)["nodes"] if node["split"]] == ["2.0", "2"]
    assert policy == run_reference(job_path)


@pytest.mark.parametrize("is_csv", [False, True])
def test_cached_bins_and_classes_depend_on_types(cluster, tmp_path, is_csv):
    job_path = write_category_job(tmp_path, ["01/02/2023", "02/01/2023", "03/03/2023"], "01/02/2023", is_csv=is_csv)
    conditions = create_conditions(("x", "!=", "2023-01-02"))
    policies = []
    for column_type in [{"date": "%d/%m/%Y"}, {"date": "%m/%d/%Y"}, "text"]:
        update_job(job_path, types={"x": column_type}, input={"paths": ["data"], "filter": conditions})
        policies.append(cluster.compute_policy(job_path))
        assert policies[-1] == run_reference(job_path)
    assert len({str(json.loads(policy)["nodes"]) for policy in policies}) == 3


@pytest.mark.parametrize(
    ("frozen_type", "column_type", "cells"),
    [
        (None, "number", ["1.50", "2"]),
        (None, {"date": "%d/%m/%Y"}, ["01/02/2023", "02/02/2023"]),
        (None, "text", ["2.0", "3.0"]),
        ("text", None, ["2.0", "3.0"]),
    ],
    ids=str,
)
def test_refuses_manifest_of_another_type(cluster, tmp_path, frozen_type, column_type, cells):
    def run_with_manifest(manifest_type):
        manifest = read_line(
            "manifest", "freeze", write_category_job(tmp_path, cells, cells[0], manifest_type), *cluster.arguments
        )
        return update_job(write_category_job(tmp_path, cells, cells[0], column_type), manifest=manifest)

    assert "manifest" in cluster.read_refusal(run_with_manifest(frozen_type))
    assert json.loads(cluster.compute_policy(run_with_manifest(column_type)))["row_count"] == 40


def write_partitioned_job(directory, name, **members):
    cells = ["1.10", "1.11", "1.20"] * 20
    table = pa.table({name: cells, "y": [int(cell == "1.10") for cell in cells]})
    job = {"label": {"column": "y"}, "features": [name], "categorical": [name], "tree": {"min_leaf_rows": 1}}
    job_path = write_job(directory, job | members)
    pq.write_to_dataset(table, directory / "data", [name], existing_data_behavior="delete_matching")
    return job_path


@pytest.mark.parametrize(("name", "earlier_category"), [("app_version", "1.10"), ("rate", "1.1")])
def test_directories_that_may_be_decimals_need_a_type(cluster, tmp_path, name, earlier_category):
    def find_split(**members):
        return json.loads(cluster.compute_policy(write_partitioned_job(tmp_path, name, **members)))["nodes"][0]["split"]

    assert "declare it in types" in cluster.read_refusal(write_partitioned_job(tmp_path, name))
    assert find_split(types={name: "text"})["category"] == "1.10"
    assert find_split(types={name: "number"})["category"] == "1.1"
    assert float(find_split(categorical=[])["threshold"]) == pytest.approx(1.1)
    assert find_split(input={"reader_version": 4})["category"] == earlier_category


@pytest.mark.parametrize("cell_type", [pa.float64(), pa.float32(), pa.decimal128(4, 2)], ids=str)
def test_policy_on_text_refuses_a_batch_of_numbers(saved_policy, cell_type):
    saved_policy.train_policy(VERSIONS, [1, 0, 0, 0, 0], types={"x": "text"})
    saved_policy.write_batch(VERSIONS)
    assert saved_policy.apply_policy() == [2, 3, 3, 3, 3]
    saved_policy.write_batch(pa.array(["1.10"]).cast(cell_type))
    assert "store it as a string" in saved_policy.apply_policy("--distinct-spellings", exit_code=2)
    assert "the policy was trained with" in saved_policy.apply_policy("--type=x=number", exit_code=2)


def test_policy_on_text_refuses_another_case(saved_policy):
    saved_policy.train_policy(["North", "b", "c"], [1, 0, 0], types={"x": "text"})
    saved_policy.write_batch(["NORTH"])
    assert "--distinct-spellings" in saved_policy.apply_policy(exit_code=2)


def test_policy_on_floats_needs_the_type_of_a_longer_spelling(saved_policy):
    saved_policy.train_policy([1.10, 1.8, 1.9], [1, 0, 0])
    saved_policy.write_batch(["1.10"])
    assert "--type" in saved_policy.apply_policy(exit_code=2)
    assert saved_policy.apply_policy("--type=x=number") == [2]
    assert saved_policy.apply_policy("--type=x=text", "--allow-drift") == [3]


def test_type_added_to_a_policy_keeps_its_normalized_categories(saved_policy):
    saved_policy.train_policy(["2.0", "1.1", "1.10"], [1, 0, 0], input={"reader_version": 4})
    saved_policy.write_batch(["2.0", "1.10"])
    assert saved_policy.apply_policy("--type=x=text") == [2, 3]
    assert "omit this type" in saved_policy.apply_policy("--type=x=date", exit_code=2)


def test_batch_may_have_another_date_format(saved_policy):
    saved_policy.train_policy(["1/7/2023", "2/7/2023", "3/7/2023"], [1, 0, 0], types={"x": {"date": "%d/%m/%Y"}})
    saved_policy.write_batch(["Jul 1, 2023", "Jan 7, 2023"])
    assert "is not of the type" in saved_policy.apply_policy(exit_code=2)
    assert saved_policy.apply_policy("--type=x=%b %d, %Y") == [2, 3]
    saved_policy.write_batch([date(2023, 7, 1), date(2023, 1, 7)])
    assert saved_policy.apply_policy() == [2, 3]


@pytest.fixture
def typed_policy_path(cluster, tmp_path):
    days = [f"{day}/{month}/2023" for day in (1, 9, 20) for month in (2, 10)]
    table = create_table(
        channel=["1.1", "1.10", "2.0", "2", "a"] * 240, day=days * 200, week=["9/2023", "10/2023"] * 600
    )
    types = {"channel": "text", "day": {"date": "%d/%m/%Y"}}
    job = create_job(types=types, input={"filter": create_conditions(("day", "<", "1/10/2023"))})
    return save_policy(cluster, write_job(tmp_path, job, csv_tables=[table]))[0]


def test_evaluation_inherits_types_and_accepts_more(cluster, typed_policy_path):
    def evaluate_policy(*options):
        data_path = typed_policy_path.parent / "data"
        return read_json("evaluate", typed_policy_path, data_path, *options, *cluster.arguments)

    assert evaluate_policy()["training_overlap"] == "identical_counts"
    assert evaluate_policy("--job", typed_policy_path.parent / "job.json")["row_count"] == 600
    holdout = evaluate_policy('--filter=day >= "1/10/2023"')
    assert (holdout["row_count"], holdout["training_overlap"]) == (600, "none")
    # In byte order, this condition would exclude that of the policy.
    assert evaluate_policy('--filter=day >= "9/2/2023"')["training_overlap"] == "shared_files"
    assert evaluate_policy('--filter=channel in ["1.10", "2.0"]')["row_count"] == 240
    assert evaluate_policy('--filter=channel > "1.1"')["row_count"] == 480
    assert evaluate_policy('--filter=week < "10/2023"', "--type=week=%m/%Y")["row_count"] == 600


def test_report_and_diff_use_the_types_of_policies(cluster, typed_policy_path, tmp_path):
    run_command("report", typed_policy_path, tmp_path / "data", "--output", tmp_path / "a.html", *cluster.arguments)
    arguments = [typed_policy_path, typed_policy_path, tmp_path / "data", '--filter=day < "9/10/2023"']
    for options in ([], ["--value"]):
        result = read_json("diff", *arguments, *options, *cluster.arguments)
        assert (result["row_count"], result["changed_row_count"]) == (800, 0)


def test_diff_reads_each_policy_by_its_own_types(cluster, tmp_path):
    paths = []
    for column_type in ("text", "number"):
        job_path = write_category_job(tmp_path / column_type, ["1.1", "1.10", "3", "4"], "1.10", column_type)
        cutoff = {"name": "all", "score": "y", "select": "above", "objective": "volume", "scope": "leaf"}
        paths.append(
            save_policy(
                cluster, update_job(job_path, cutoffs=[cutoff | {"min_positive_rate": 0.1, "min_selected_rows": 1}])
            )[0]
        )
    assert read_json("diff", *paths, tmp_path / "text" / "data", *cluster.arguments)["changed_row_count"] == 20


@pytest.mark.parametrize("name", ["app_version", "conversion"])
def test_init_asks_for_a_type_whatever_the_name(cluster, tmp_path, name):
    cells = ["1.1", "1.10", "1.2.3", "1.100"] * 20
    write_job(tmp_path, {}, [pa.table({name: cells, "other": ["a"] * 80, "y": [0, 1, 0, 0, 1] * 16})])
    arguments = ["init", tmp_path / "data", "--label=y", "--exclude=other", *cluster.arguments]
    assert "--type" in run_command(*arguments, "--categorical", name, "--distinct-spellings", exit_code=2).stderr
    job = json.loads(run_command(*arguments, f"--type={name}=text", "--type=other=text").stdout)
    assert (job["types"], job["categorical"]) == ({name: "text"}, [name])
    assert json.loads(cluster.compute_policy(write_job(tmp_path, job)))["row_count"] == 80


SPARK_FOOTER = {"org.apache.spark.version": "4.1.2", "org.apache.spark.timeZone": "UTC"}
LEGACY_FOOTER = SPARK_FOOTER | {"org.apache.spark.legacyDateTime": "", "org.apache.spark.legacyINT96": ""}
# The Julian dates 0001-01-01, 1000-02-29 and 1582-10-04, and the Gregorian 1582-10-15, as days since 1970.
LEGACY_DAYS = [-719164, -354221, -141428, -141427]


def write_calendar_job(directory, cells, footer, value, options=None, **input_members):
    job_path = write_cell_job(directory, cells, "in", value, **input_members)
    path = directory / "data" / "part0.parquet"
    pq.write_table(pq.read_table(path).replace_schema_metadata(footer), path, **options or {})
    return job_path


@pytest.mark.parametrize(
    "footer", [LEGACY_FOOTER, {"org.apache.spark.version": "2.4.8"}, {"writer.date.proleptic": "false"}], ids=len
)
@pytest.mark.parametrize(("index", "value"), list(enumerate(["0001-01-01", "1000-03-01", "1582-10-04", "1582-10-15"])))
def test_dates_of_the_legacy_calendar_are_converted(cluster, tmp_path, footer, index, value):
    job_path = write_calendar_job(tmp_path, pa.array(LEGACY_DAYS, pa.date32()), footer, [value])
    assert list_kept_cells(cluster, job_path) == [index]


@pytest.mark.parametrize(("footer", "members"), [(SPARK_FOOTER, {}), (LEGACY_FOOTER, {"reader_version": 4})])
def test_other_footers_and_reader_versions_keep_stored_days(cluster, tmp_path, footer, members):
    job_path = write_calendar_job(tmp_path, pa.array(LEGACY_DAYS, pa.date32()), footer, ["1582-10-14"], **members)
    assert list_kept_cells(cluster, job_path) == [2]


@pytest.mark.parametrize("options", [{}, {"use_deprecated_int96_timestamps": True}], ids=["int64", "int96"])
def test_early_legacy_timestamps_need_a_writer_in_utc(cluster, tmp_path, options):
    cells = pa.array([(86_400 * day + 60) * 10**6 for day in (LEGACY_DAYS[0], 0)], pa.timestamp("us", "UTC"))
    values = ["0001-01-01T00:01:00", "1970-01-01T00:01:00"]
    assert list_kept_cells(cluster, write_calendar_job(tmp_path, cells, LEGACY_FOOTER, values, options)) == [0, 1]
    footer = LEGACY_FOOTER | {"org.apache.spark.timeZone": "America/New_York"}
    assert "legacy calendar" in cluster.read_refusal(write_calendar_job(tmp_path, cells, footer, values, options))
    assert list_kept_cells(cluster, write_calendar_job(tmp_path, cells[1:], footer, values, options)) == [0]


def test_key_of_the_legacy_calendar_keeps_its_date(saved_policy, tmp_path):
    saved_policy.train_policy(["a", "b", "c"], [1, 0, 0])
    batch = pa.table({"x": ["a", "b"], "id": pa.array([LEGACY_DAYS[0], 0], pa.date32())})
    pq.write_table(batch.replace_schema_metadata(LEGACY_FOOTER), tmp_path / "batch.parquet")
    arguments = [saved_policy.policy_path, tmp_path / "batch.parquet", "--key=id", "--output", tmp_path / "decisions"]
    run_command("apply", *arguments, *saved_policy.cluster.arguments)
    assert pq.read_table(tmp_path / "decisions")["id"].to_pylist() == [date(1, 1, 1), date(1970, 1, 1)]


def test_checks_accept_cells_of_another_type_in_removed_rows(cluster, tmp_path):
    days = [f"{1 + index % 28}/1/2023" if index % 10 else "never" for index in range(1200)]
    table = create_table(day=days, keep=[int(day != "never") for day in days])
    write_job(tmp_path, {}, [table])
    options = ["--label=accepted", "--treatment=offer", "--control=control", "--filter=keep == 1", *cluster.arguments]
    job = json.loads(run_command("init", tmp_path / "data", "--type=day=%d/%m/%Y", *options).stdout)
    assert (job["types"], job["treatment"]["check_columns"]) == ({"day": {"date": "%d/%m/%Y"}}, ["day"])
    job_path = write_job(tmp_path, job)
    assert cluster.compute_policy(job_path) == run_reference(job_path)
    policy_path, _ = save_policy(cluster, job_path)
    assert "day" in read_json("evaluate", policy_path, tmp_path / "data", *cluster.arguments)["checked_columns"]


@pytest.mark.parametrize(
    ("value", "cell", "other_cell"), [("1", "1.0", "2"), ("true", "True", "no"), ("(0, 5]", "(0.0, 5.0]", "(5, 9]")]
)
def test_added_text_type_keeps_rows_of_training_filter(tmp_path, cluster, value, cell, other_cell):
    rows = pa.table({"v": [value] * 20 + [cell] * 10 + [other_cell] * 6, "y": [row % 2 for row in range(36)]})
    job = {"label": {"column": "y"}, "input": {"filter": [{"column": "v", "op": "==", "value": value}]}}
    policy_path, batch_path = tmp_path / "policy.json", tmp_path / "batch.parquet"
    run_command("run", write_job(tmp_path, job, [rows]), "--output", policy_path, *cluster.arguments)
    pq.write_table(rows, batch_path)
    options = ["--training-filter", "--type=v=text"]
    run_command("apply", policy_path, batch_path, *options, "--key=y", "--output", tmp_path / "out", *cluster.arguments)
    assert pq.read_table(tmp_path / "out").num_rows == 30
    query = run_command("export", policy_path, "--sql", f"--input={batch_path}", *options).stdout
    assert len(duckdb.sql(query).fetchall()) == 30


@pytest.mark.parametrize("role", ["==", "in", "missing_values"])
@pytest.mark.parametrize("policy_date", ["03/01/2023", "2023-03-01"])
def test_other_date_format_never_changes_a_date_of_the_policy(tmp_path, cluster, role, policy_date):
    def create_rows(date_format):
        days = [date(2023, 3, 1)] * 30 + [date(2023, 1, 3)] * 10 + [date(2023, 5, 6)] * 5
        return pa.table({"day": [day.strftime(date_format) for day in days], "y": [row % 2 for row in range(45)]})

    value = {"==": policy_date, "in": [policy_date], "missing_values": "2000-01-01"}[role]
    condition = {"column": "day", "op": ">" if role == "missing_values" else role, "value": value}
    job = {"label": {"column": "y"}, "types": {"day": {"date": "%m/%d/%Y"}}, "input": {"filter": [condition]}}
    job |= {"missing_values": {"day": [policy_date]}} if role == "missing_values" else {}
    policy_path, batch_path = tmp_path / "policy.json", tmp_path / "batch.parquet"
    run_command("run", write_job(tmp_path, job, [create_rows("%m/%d/%Y")]), "--output", policy_path, *cluster.arguments)
    pq.write_table(create_rows("%d/%m/%Y"), batch_path)
    arguments = ["apply", policy_path, batch_path, "--training-filter", "--type=day=%d/%m/%Y", *cluster.arguments]
    arguments += ["--key=y", "--output", tmp_path / "decisions"]
    if "/" in policy_date:
        assert 'would change the date "03/01/2023"' in run_command(*arguments, exit_code=2).stderr
    else:
        run_command(*arguments)
        assert pq.read_table(tmp_path / "decisions").num_rows == (15 if role == "missing_values" else 30)
