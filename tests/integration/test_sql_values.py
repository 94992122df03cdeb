"""The exported SQL gives the decisions of `apply`, or fails where `apply` refuses."""

import json
from decimal import Decimal

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.jobs import write_job
from support.program import run_command
from test_sql_export import query_decisions, write_single_column_job


@pytest.fixture(scope="module")
def threshold_policy(cluster, tmp_path_factory):
    """Rows with x <= 1 go to leaf 2, and the others to leaf 3."""
    return cluster.compute_policy(write_single_column_job(tmp_path_factory.mktemp("policy"), [1.0, 2.0, 3.0], 0))


def query_leaves(directory, policy, cells):
    write_job(directory, {}, [pa.table({"x": cells})])
    return [row["leaf"] for row in query_decisions(directory, policy)]


@pytest.mark.parametrize(
    "text", ["-nan", "+NaN", "nan(ind)", "-nan(0x8)", "7_00", "1_0.5", "1e1_0", "1\n", "1e", "+-1"]
)
def test_sql_fails_for_text_that_is_no_number(cluster, tmp_path, threshold_policy, text):
    assert "is not a number" in cluster.read_refusal(write_single_column_job(tmp_path, ["1", "2", text], 0))
    with pytest.raises(duckdb.InvalidInputException, match="(?s)column x has the value .* which is not a number"):
        query_leaves(tmp_path, threshold_policy, ["1", text])


def test_sql_reads_each_notation_of_a_number(tmp_path, threshold_policy):
    cells = ["1.", "+.5", "-1E+3", "00001", "-Infinity", "1e1", "+INF", "2.50", "18446744073709551616"]
    assert query_leaves(tmp_path, threshold_policy, cells) == [2] * 5 + [3] * 4


@pytest.mark.parametrize("conditions", [[], [{"column": "x", "op": ">", "number": "0"}]])
def test_sql_ignores_text_in_a_row_that_the_filter_removes(tmp_path, threshold_policy, conditions):
    policy = json.loads(threshold_policy)
    policy["settings"]["filter"] = [{"column": "eligible", "op": "==", "number": "1"}, *conditions]
    (tmp_path / "policy.json").write_text(json.dumps(policy | {"filtered_row_count": 0}))
    query = run_command("export", tmp_path / "policy.json", "--sql", "--training-filter").stdout
    with duckdb.connect() as connection:
        connection.register("input", pa.table({"x": ["1", "declined", "3"], "eligible": [1, 0, 1]}))
        assert sorted(connection.sql(query).to_arrow_table()["leaf"].to_pylist()) == [2, 3]
        connection.register("input", pa.table({"x": ["1", "declined"], "eligible": [1, 1]}))
        with pytest.raises(
            duckdb.InvalidInputException, match='column x has the value "declined", which is not a number'
        ):
            connection.sql(query).fetchall()


@pytest.mark.parametrize("decimal_type", [pa.decimal256(39, 2), pa.decimal256(40, 2), pa.decimal256(76, 38)], ids=str)
def test_sql_fails_for_decimal_with_precision_over_38(tmp_path, threshold_policy, decimal_type):
    with pytest.raises(duckdb.InvalidInputException, match="column x is a Parquet decimal with a precision over 38"):
        query_leaves(tmp_path, threshold_policy, pa.array([Decimal("0.5"), Decimal(2)], decimal_type))


def query_wide_decimal_file(directory, policy, statement):
    """`statement` creates `input` from the view `file`, whose column X has a precision over 38."""
    cells = pa.array([Decimal("0.5"), Decimal(2)], pa.decimal256(40, 2))
    columns = {"X": cells, "y": cells.cast(pa.decimal128(38, 2)), "z": [0.5, 2]}
    path = directory / "part=1" / "it's.parquet"
    path.parent.mkdir()
    pq.write_table(pa.table(columns), path)
    (directory / "policy.json").write_text(policy)
    query = run_command("export", directory / "policy.json", "--sql", "--training-filter").stdout
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
        connection.read_parquet(str(path), hive_partitioning=True).create_view("file")
        connection.sql(statement)
        return sorted(connection.sql(query).to_arrow_table()["leaf"].to_pylist())


CHECKED_BY_NAME = pytest.mark.xfail(strict=True, raises=duckdb.Error, reason="a long IN list becomes a join")


@pytest.mark.parametrize(
    ("view_query", "expected"),
    [
        ("SELECT * REPLACE (z AS x) FROM file", [2, 3]),
        ("SELECT y AS x, file.X AS unused FROM file WHERE z > 0", [2, 3]),
        ("SELECT z AS x FROM file WHERE file.X IS NOT NULL", [2, 3]),
        ("SELECT z AS x FROM file WHERE file.X IS NOT NULL OR y > 1", [2, 3]),
        ("SELECT y AS x FROM file WHERE z IN (0.5, 2, 5, 7, 9, 11, 13)", [2, 3]),
        ("SELECT z AS x FROM file WHERE file.X IN (1, 3, 5, 7, 9, 11, 13)", []),
        pytest.param(
            "SELECT z AS x FROM file WHERE file.X IS NOT NULL OR z IN (1, 3, 5, 7, 9, 11, 13)",
            [2, 3],
            marks=CHECKED_BY_NAME,
        ),
        ("FROM file WHERE part = 2", []),
    ],
)
def test_sql_ignores_wide_decimal_that_decides_nothing(tmp_path, threshold_policy, view_query, expected):
    assert query_wide_decimal_file(tmp_path, threshold_policy, f"CREATE VIEW input AS {view_query}") == expected


def test_sql_fails_for_wide_decimal_in_a_filter_that_keeps_no_row(tmp_path, threshold_policy):
    policy = json.loads(threshold_policy.replace('"x"', '"z"')) | {"filtered_row_count": 0}
    policy["settings"]["filter"] = [{"column": "x", "op": "<", "number": "9"}]
    with pytest.raises(duckdb.InvalidInputException, match="column X is a Parquet decimal"):
        query_wide_decimal_file(tmp_path, json.dumps(policy), "CREATE VIEW input AS FROM file WHERE z > 0")


@pytest.mark.parametrize("clause", ["JOIN file USING (x)", "WHERE x IS NOT NULL USING SAMPLE 100%"])
def test_sql_accepts_join_or_filter_on_wide_decimal(tmp_path, threshold_policy, clause):
    statement = f"CREATE VIEW input AS SELECT a.z AS w FROM file AS a {clause}"
    assert query_wide_decimal_file(tmp_path, threshold_policy.replace('"x"', '"w"'), statement) == [2, 3]


def test_sql_fails_for_wide_decimal_in_a_projected_in_list(tmp_path, threshold_policy):
    cells = pa.array([Decimal("0.5"), Decimal(2)], pa.decimal256(40, 2))
    pq.write_table(pa.table({"a": [1, 3], "x": cells, "b": [0, 1]}), tmp_path / "0.parquet")
    statement = (
        "CREATE VIEW input AS SELECT if(f.x IN (0.5, 3, 5, 7, 9, 11, 13), 0.5, 2) AS x, a "
        f"FROM '{tmp_path}/0.parquet' AS f WHERE a > 0 ORDER BY b"
    )
    with pytest.raises(duckdb.InvalidInputException, match="column x is a Parquet decimal"):
        query_wide_decimal_file(tmp_path, threshold_policy, statement)


def test_sql_fails_for_wide_decimal_beside_nested_field_of_its_name(tmp_path, threshold_policy):
    cells = pa.array([Decimal("0.5"), Decimal(2)], pa.decimal256(40, 2))
    pq.write_table(pa.table({"x": cells, "previous": [{"x": 1}] * 2}), tmp_path / "0.parquet")
    with pytest.raises(duckdb.InvalidInputException, match="column x is a Parquet decimal"):
        query_wide_decimal_file(tmp_path, threshold_policy, f"CREATE VIEW input AS FROM '{tmp_path}/0.parquet'")


def test_sql_checks_union_of_many_scans_within_memory_limit(tmp_path, threshold_policy):
    scan_count = 200
    pq.write_table(pa.table({"x": [0.5, 2]} | {f"c{index}": [0, 1] for index in range(20)}), tmp_path / "0.parquet")
    (tmp_path / "policy.json").write_text(threshold_policy)
    query = run_command("export", tmp_path / "policy.json", "--sql").stdout
    config = {"autoinstall_known_extensions": False, "threads": 2, "memory_limit": "1GB"}
    with duckdb.connect(config=config) as connection:
        connection.sql("CREATE VIEW input AS " + " UNION ALL ".join([f"FROM '{tmp_path}/0.parquet'"] * scan_count))
        assert (
            sorted(connection.sql(f"SELECT leaf FROM ({query})").fetchall())
            == [(2,)] * scan_count + [(3,)] * scan_count
        )


UNTRACEABLE = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no plan leads to the file's column")


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE VIEW input AS SELECT x AS w FROM file",
        "CREATE VIEW input AS SELECT 2 * x AS w FROM file WHERE z > 1 OR y < 1 LIMIT 2",
        "CREATE VIEW input AS SELECT z AS w FROM file UNION ALL SELECT x FROM file",
        "CREATE VIEW input AS SELECT x AS w FROM file WHERE x > 1 OR y < 1",
        pytest.param(
            "CREATE VIEW input AS SELECT x AS w FROM file WHERE z IN (0.5, 2, 5, 7, 9, 11, 13)", marks=UNTRACEABLE
        ),
        "CREATE VIEW input AS SELECT x AS w FROM file USING SAMPLE 100%",
        pytest.param("CREATE TABLE input AS SELECT x AS w FROM file", marks=UNTRACEABLE),
        pytest.param("CREATE VIEW input AS SELECT a.x AS w FROM file AS a JOIN file USING (z)", marks=UNTRACEABLE),
    ],
)
def test_sql_fails_for_copied_or_renamed_wide_decimal(tmp_path, threshold_policy, statement):
    with pytest.raises(duckdb.InvalidInputException, match="column X is a Parquet decimal"):
        query_wide_decimal_file(tmp_path, threshold_policy.replace('"x"', '"w"'), statement)


@pytest.mark.parametrize(
    "clause",
    [
        "ORDER BY z LIMIT 2",
        pytest.param(
            "JOIN read_csv('{directory}/keys.csv') USING (z)",
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="DuckDB cannot serialize a plan with a CSV scan"
            ),
        ),
    ],
)
def test_sql_fails_for_wide_decimal_without_optimized_plan(tmp_path, threshold_policy, clause):
    (tmp_path / "keys.csv").write_text("z\n0.5\n2\n")
    statement = f"CREATE VIEW input AS FROM file {clause.format(directory=tmp_path)}"
    with pytest.raises(duckdb.InvalidInputException, match="column X is a Parquet decimal"):
        query_wide_decimal_file(tmp_path, threshold_policy, statement)
