"""On PostgreSQL and on Spark, the exported SQL equals `apply`, or fails."""

import json
import tempfile
from datetime import date, datetime
from decimal import Decimal
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from psycopg import sql
from sql_engines import TABLE_NAME, QueryError, start_postgresql, start_spark
from support.jobs import create_job, create_table, write_job
from support.program import run_command

DECIMAL = pa.decimal128(38, 19)
NUMBERS = {
    "float64": pa.array(
        [-np.inf, -1.5e-9, -0.0, 0, 5e-324, 0.1, np.nextafter(0.1, 1), 2e-3, 1e23, 1.797e308, np.inf, np.nan, None]
    ),
    "float32": pa.array([-np.inf, 1e-45, 0.1, 0.3, 16777216, 3e38, np.inf, np.nan, None], pa.float32()),
    "integer": pa.array([-(2**63), -3, 0, 2**53, 2**53 + 1, 2**53 + 3, 2**63 - 1, None]),
    "decimal": pa.array(
        [*map(Decimal, ["0", "1e-9", "0.1", "2", "1234567.1234567890123456789", "-0.07"]), None], DECIMAL
    ),
    "boolean": pa.array([True, False, None]),
    "text": pa.array(["", " ", "NA", "\\N", ".q", "NaN", " 1\t", "TRUE", "false", "+.5e1", "-INF", "7.", "0.3", None]),
}
CATEGORIES = {
    "text": pa.array(
        ["it's", 'say "hi"', "a\\", "\\'); --", "${env:HOME}", "$$", "%s {x}", "a\nb", " Zürich\t", "", None]
    ),
    "codes": pa.array(["2.0", "2", "007", "TRUE", "x", "1e5", "0.1", "(0, 5]", "(5.0, inf]", None]),
    "integer": NUMBERS["integer"],
    "float64": pa.array([-0.0, 0.1, 2, -12.25, 2**53 - 1, np.inf, -np.inf, np.nan, None]),
    "float32": pa.array([0.5, 3, 16777216, np.nan], pa.float32()),
    "decimal": pa.array([*map(Decimal, ["0", "0.5", "20", "1234567.1234567890123456789", "-0.07"]), None], DECIMAL),
    "boolean": NUMBERS["boolean"],
}
TIMES = pa.array(
    [
        datetime(1969, 12, 31),
        datetime(2023, 6, 30, 23, 59, 59, 999999),
        datetime(2023, 7, 1),
        datetime(2023, 7, 2),
        None,
    ]
)
FILTERED_COLUMNS = {
    "day": TIMES.cast(pa.date32()),
    "iso_day": TIMES.cast(pa.date32()).cast(pa.string()),
    "naive": TIMES,
    "zoned": TIMES.cast(pa.timestamp("us", "UTC")),
    "city": pa.array(["Zürich", "Zurich", "zurich", "Bern", "it's ${x}\\", "Ägeri", "\U0001f600", "\uff5a", None]),
} | {name: NUMBERS[name] for name in ("float32", "float64", "integer")}


@pytest.fixture(
    scope="session",
    params=[pytest.param(name, marks=pytest.mark.xdist_group(name)) for name in ("postgresql", "spark")],
)
def engine(request, tmp_path_factory):
    with start_spark(tmp_path_factory.mktemp("spark")) if request.param == "spark" else start_postgresql() as engine:
        yield engine


class Deployment:
    """One policy, in `apply` and in an engine."""

    def __init__(self, cluster, engine, directory):
        self.cluster, self.engine, self.directory = cluster, engine, directory
        self.policy_path = directory / "policy.json"

    def train_policy(self, job, table):
        self.policy_path.write_text(self.cluster.compute_policy(write_job(self.directory, job, [table]), 1))
        return json.loads(self.policy_path.read_text())

    def export_query(self, *options, exit_code=0):
        arguments = ["--sql", "--dialect", self.engine.dialect, "--table", TABLE_NAME, "--training-filter", *options]
        return run_command("export", self.policy_path, *arguments, *self.cluster.arguments, exit_code=exit_code)

    def apply_policy(self, table, *options, exit_code=0):
        directory = Path(tempfile.mkdtemp(dir=self.directory))
        pyarrow.parquet.write_table(add_row_indices(table), directory / "rows.parquet")
        arguments = [directory / "rows.parquet", "--key=row", "--output", directory / "decisions", "--training-filter"]
        run_command("apply", self.policy_path, *arguments, *options, *self.cluster.arguments, exit_code=exit_code)
        return directory / "decisions"

    def assert_decisions_equal(self, table, *options):
        expected = pyarrow.parquet.read_table(self.apply_policy(table, *options)).sort_by("row")
        names = ["row", *(name for name in expected.column_names if name != "row")]
        self.engine.load_table(add_row_indices(table))
        rows = self.engine.run_query(self.export_query(*options).stdout, names)
        assert sorted(rows) == [tuple(row.values()) for row in expected.select(names).to_pylist()]
        return expected

    def assert_query_fails(self, table, message, *options):
        self.engine.load_table(table)
        with pytest.raises(QueryError, match=message):
            self.engine.run_query(self.export_query(*options).stdout, ["leaf"])

    def assert_both_fail(self, table, message, *options):
        self.apply_policy(table, *options, exit_code=2)
        self.assert_query_fails(table, message, *options)


@pytest.fixture
def deployment(cluster, engine, tmp_path):
    return Deployment(cluster, engine, tmp_path)


def add_row_indices(table):
    return table.append_column("row", [np.arange(len(table))])


def draw_columns(columns, row_count=1200):
    random = np.random.default_rng(5)
    return {name: cells.take(random.integers(len(cells), size=row_count)) for name, cells in columns.items()}


def train_separating_policy(deployment, cells, is_categorical, name="x", **members):
    """Each cell has another rate, so the tree separates all that differ. Returns the rows."""
    indices = np.arange(len(cells)).repeat(len(cells) + 1)
    table = pa.table(
        {name: cells.take(indices), "accepted": (np.arange(len(indices)) % (len(cells) + 1) <= indices) * 1}
    )
    job = {"label": {"column": "accepted"}, "features": [name], "categorical": [name] * is_categorical}
    job |= {"min_treatment_rows": 1, "tree": {"min_leaf_rows": 1, "max_depth": 20}}
    assert len(deployment.train_policy(job | members, table)["nodes"]) > 1
    return table


@pytest.mark.parametrize("type_name", NUMBERS)
def test_numbers_at_thresholds_get_leaves_of_apply(deployment, type_name):
    missing_values = {"x": [0.3, -3, -0.07, "it's"]}
    table = train_separating_policy(deployment, NUMBERS[type_name], False, missing_values=missing_values)
    deployment.assert_decisions_equal(table)


def test_float32_cells_are_widened_before_comparison_with_float64_thresholds(deployment):
    cells = pa.array([0.1, float(np.float32(0.1)), 0.7, float(np.float32(0.7)), 1])
    table = train_separating_policy(deployment, cells, False)
    decisions = deployment.assert_decisions_equal(
        table.set_column(0, "x", table["x"].cast(pa.float32())), "--allow-drift"
    )
    assert len(set(decisions["leaf"].to_pylist())) == 3


@pytest.mark.parametrize("type_name", CATEGORIES)
def test_categories_get_leaves_of_apply(deployment, type_name):
    table = train_separating_policy(deployment, CATEGORIES[type_name], True)
    deployment.assert_decisions_equal(table, *["--distinct-spellings"] * (type_name == "integer"))


@pytest.mark.parametrize(
    ("cells", "declared_type", "missing_values"),
    [
        (["2.0", "2", "02", "n/a", "b", None], "text", ["n/a"]),
        (["2.0", "2", "02.50", "-9", "3", None], "number", [-9]),
        ([date(1969, 1, 2), date(2023, 7, 1), date(2024, 2, 29), None], "date", []),
        (["a", "9.0", "9.9", "n/a", "b", None], None, [9, 9.9, "n/a"]),
    ],
    ids=["text", "number", "date", "undeclared"],
)
def test_declared_types_and_missing_values_follow_apply(deployment, cells, declared_type, missing_values):
    members = {"types": {"x": declared_type}} if declared_type else {}
    members |= {"missing_values": {"x": missing_values}} if missing_values else {}
    deployment.assert_decisions_equal(train_separating_policy(deployment, pa.array(cells), True, **members))


@pytest.mark.parametrize("name", ["a \"b\" `c` 'd'; -- \\", "source", "Ü.{x} $y " + "z" * 45])
def test_names_stay_names(deployment, name):
    cutoff = {"name": name, "score": "accepted", "select": "above", "objective": "f1", "min_selected_rows": 1}
    deployment.assert_decisions_equal(
        train_separating_policy(deployment, pa.array(["a", "b"]), True, name, cutoffs=[cutoff])
    )


@pytest.mark.parametrize(
    ("name", "category", "refusing_dialect", "message"),
    [
        ("${env:HOME}", "a", "spark", "begins a variable"),
        ("x" * 64, "a", "postgresql", "at most 63 bytes"),
        ("x", "a\0", "postgresql", "no NUL bytes"),
    ],
    ids=["variable", "long name", "NUL"],
)
def test_inexpressible_text_is_refused(deployment, name, category, refusing_dialect, message):
    table = train_separating_policy(deployment, pa.array([category, "b\0" if "\0" in category else "b"]), True, name)
    if deployment.engine.dialect == refusing_dialect:
        assert message in deployment.export_query(exit_code=2).stderr
    else:
        deployment.assert_decisions_equal(table)


@pytest.mark.parametrize(
    "conditions",
    [
        [("day", "<=", "2023-07-01"), ("iso_day", ">", "1969-12-31"), ("float32", "<=", 0.3)],
        [("naive", ">=", "2023-07-01"), ("zoned", "<", "2023-07-01T02:00:00+02:00"), ("float64", "!=", 0)],
        [("integer", ">", 2**53 + 1), ("city", "in", ["it's ${x}\\", "Zurich", "Ägeri"])],
        [("integer", "in", [-3, 2**53 + 1, 2**63 - 1]), ("city", "<", "\uff5a"), ("city", ">=", "a")],
        [("float64", ">", "-inf"), ("float32", "<", "inf"), ("integer", "<", 0)],
    ],
    ids=["dates", "timestamps", "large integers", "byte order", "infinite bounds"],
)
def test_filter_keeps_rows_of_apply(deployment, conditions):
    table = create_table(3000, **draw_columns(FILTERED_COLUMNS, 3000))
    job_filter = [dict(zip(["column", "op", "value"], condition, strict=True)) for condition in conditions]
    job = create_job(
        input={"filter": job_filter},
        types={name: "text" for name, _, _ in conditions if name == "city"},
        min_treatment_rows=1,
        features=["x"],
        categorical=[],
    )
    deployment.train_policy(job, table)
    assert 0 < len(deployment.assert_decisions_equal(table)) < len(table) / 2


@pytest.mark.parametrize(
    ("operator", "value"),
    [(">=", 17 * 10**17), ("<", 17 * 10**17), ("in", [3, *range(17 * 10**17, 17 * 10**17 + 999)])],
    ids=["at least", "below", "long list"],
)
def test_filter_compares_round_large_integer(deployment, operator, value):
    cells = [3, 16 * 10**17, 17 * 10**17, 17 * 10**17 + 600, 17 * 10**17 + 1100, None]
    table = create_table(**draw_columns({"time": pa.array(cells)}))
    deployment.train_policy(create_job(input={"filter": [{"column": "time", "op": operator, "value": value}]}), table)
    assert 0 < len(deployment.assert_decisions_equal(table)) < len(table)
    assert deployment.export_query().stdout.count("CASE") < 200  # Spark's planning time grows steeply with them.


def test_filter_reads_constant_columns_of_view(deployment):
    if deployment.engine.dialect != "postgresql":
        pytest.skip("only PostgreSQL folds the casts of branches that no row takes")
    conditions = [{"column": "is_eligible", "op": "==", "value": True}, {"column": "region", "op": "!=", "value": "b"}]
    table = create_table(is_eligible=[True] * 1200, region=["a"] * 1200)
    deployment.train_policy(create_job(input={"filter": conditions}), table)
    deployment.engine.load_table(create_table())
    connection = deployment.engine.connection
    with connection.transaction(force_rollback=True):
        view = sql.SQL("CREATE VIEW constants AS SELECT *, true AS is_eligible, 'a'::text AS region FROM {}")
        connection.execute(view.format(sql.Identifier(TABLE_NAME)))
        arguments = ["--sql", "--dialect=postgresql", "--table=constants", "--training-filter"]
        query = run_command("export", deployment.policy_path, *arguments).stdout
        assert len(deployment.engine.run_query(query, ["leaf"])) == 1200


def test_changed_unit_fails_as_in_apply(deployment):
    table = create_table()
    deployment.train_policy(create_job(), table)
    shifted_table = create_table(x=table["x"].to_numpy() + 3)
    deployment.assert_both_fail(shifted_table, "severe drift: the stability index of the ")
    deployment.assert_decisions_equal(shifted_table, "--allow-drift")


def test_invalid_cell_fails_even_if_no_decision_needs_it(deployment):
    table = create_table(x=[0, 0, 1, 1] * 300, y=["0", "1"] * 600, accepted=[0, 0, 0, 1] * 300)
    job = {"label": {"column": "accepted"}, "features": ["x", "y"], "min_treatment_rows": 1}
    deployment.train_policy(job | {"tree": {"min_leaf_rows": 1}}, table)
    deployment.assert_both_fail(pa.table({"x": [0, 1], "y": ["oops", "1"]}), "is not a number", "--allow-drift")


def test_decimal_zero_is_a_category_without_ansi_mode(deployment):
    if deployment.engine.dialect != "spark":
        pytest.skip("only Spark has this setting")
    table = train_separating_policy(deployment, CATEGORIES["decimal"], True)
    deployment.engine.session.conf.set("spark.sql.ansi.enabled", False)
    try:
        deployment.assert_decisions_equal(table)
    finally:
        deployment.engine.session.conf.unset("spark.sql.ansi.enabled")


def test_inexpressible_filter_is_refused_until_its_type_is_declared(deployment):
    table = create_table(**draw_columns({"zip": pa.array(["2134", "99"])}))
    deployment.train_policy(create_job(input={"filter": [{"column": "zip", "op": "==", "value": "2134"}]}), table)
    assert 'the filter "zip" == "2134"' in deployment.export_query(exit_code=2).stderr
    deployment.assert_decisions_equal(table, "--type=zip=text")


def create_scored_table():
    scores = pa.array([*np.linspace(-1, 1, 21), np.nan, None, np.inf, -np.inf], pa.float32())
    return create_table(3000, **draw_columns({"score": scores, "wave": pa.array(["it's", "${x}\\", None])}, 3000))


def test_strata_and_cutoffs_follow_apply(deployment):
    table = create_scored_table()
    cutoffs = [
        {"name": "mail", "score": "score", "select": "above", "objective": "uplift", "scope": "leaf"},
        {"name": "risk", "score": "score", "select": "at_or_below", "objective": "f1"},
    ]
    job = create_job(cutoffs=cutoffs)
    job["treatment"]["strata"] = "wave"
    deployment.train_policy(job, table)
    decisions = deployment.assert_decisions_equal(table)
    assert len(set(decisions["stratum"].to_pylist())) == 3
    assert set(decisions["cutoff_mail"].to_pylist()) == {True, False}
    deployment.assert_both_fail(table.drop_columns("wave").append_column("wave", [["new"] * 3000]), "is no stratum")


def test_budgeted_policy_follows_apply(deployment):
    table = create_scored_table()
    constraints = {"score": "score", "select": "above", "limits": [{"treatments": ["a", "b"], "max_share": 0.2}]}
    policy = deployment.train_policy(create_job(constraints=constraints, cutoffs=None), table)
    assert any(leaf["threshold"] not in (None, "unbounded") for leaf in policy["allocation"]["leaves"])
    deployment.assert_decisions_equal(table)


def test_tree_of_maximum_depth_follows_apply(deployment):
    table = create_table(800)
    job = create_job(tree={"criterion": "gini", "max_depth": 20, "min_leaf_rows": 1})
    assert deployment.train_policy(job, table)["nodes"][-1]["id"] >= 2**20
    deployment.assert_decisions_equal(table)


@pytest.mark.parametrize(
    ("category", "variants"),
    [
        ("Straße ü \u00b5", ["STRASSE Ü \u039c", "Straße+u\u0308+\u00b5"]),
        ("true", ["Y", "1.00"]),
        ("2134", ["02134"]),
        ("0.10000000149011612", ["0.1"]),
        ("(0, 5]", ["(0.0,5e0]"]),
    ],
    ids=["case", "boolean", "zeros", "float32", "interval"],
)
def test_respelled_category_fails_as_in_apply(deployment, category, variants):
    table = train_separating_policy(deployment, pa.array([category, "~other"]), True)
    for variant in variants:
        rows = pa.table({"x": [*table["x"].to_pylist(), variant]})
        deployment.assert_both_fail(rows, "spells its category", "--allow-drift")


def test_absent_category_and_invalid_number_fail_as_in_apply(deployment):
    table = create_table(accepted=(create_table()["channel"].to_numpy() == "web") * 1)
    deployment.train_policy(create_job(tree={"criterion": "gini", "max_depth": 1}), table)
    recoded_table = create_table(channel=[1, 2, 3] * 400)
    deployment.assert_both_fail(recoded_table, 'has the category "web" in none of the 1200 rows')
    deployment.assert_decisions_equal(recoded_table, "--allow-drift")
    train_separating_policy(deployment, pa.array([1, 2]), False)
    deployment.assert_both_fail(pa.table({"x": ["1", "2\n", "2"]}), "is not a number")


def test_category_whose_text_depends_on_engine_fails(deployment):
    table = train_separating_policy(deployment, pa.array([0.1, 0.3], pa.float32()), True)
    deployment.assert_query_fails(table, "cannot read as a category")


def test_setting_that_changes_casts_cannot_change_decisions(deployment):
    table = train_separating_policy(deployment, NUMBERS["float64"], False)
    if deployment.engine.dialect == "postgresql":
        with deployment.engine.connection.transaction(force_rollback=True):
            deployment.engine.connection.execute("SET extra_float_digits = 0")
            deployment.assert_query_fails(table, "extra_float_digits=0")
        return
    deployment.engine.session.conf.set("spark.sql.ansi.enabled", False)
    try:
        deployment.assert_decisions_equal(table)
    finally:
        deployment.engine.session.conf.unset("spark.sql.ansi.enabled")
