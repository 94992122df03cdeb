"""In DuckDB, the exported SQL reproduces a policy's counts on its training rows."""

import json
from collections import Counter
from decimal import Decimal

import duckdb
import numpy as np
import pyarrow as pa
import pytest
from random_jobs import convert_column, create_random_job, create_random_table
from support.jobs import CRITERIA, create_job, create_table, write_job
from support.program import run_command

CELLS_BY_TYPE = {
    "float64": pa.array([-np.inf, -1.5e-9, -0.0, 0, 5e-324, 1e-7, 1e-6, 2.5e-5, 1, 1e20, 1e21, np.inf, np.nan, None]),
    "float32": pa.array([0.1, 0.3, 16777216, 3e38, np.nan], pa.float32()),
    "float16": pa.array(np.array([0.1, 2, np.nan], np.float16)),
    "integer": pa.array([-3, 0, 2**53, 2**53 + 1, 2**53 + 3, None]),
    "unsigned": pa.array([0, 2**63 + 1025, 2**64 - 1], pa.uint64()),
    "decimal": pa.array([Decimal("0.5"), Decimal(2), Decimal("1234567.1234567890123456789"), Decimal("-0.07"), None]),
    "boolean": pa.array([True, False, None]),
    "text": pa.array(["", " ", "NA", "n/a", "#N/A", "NaN", "Null", " 1\t", "TRUE", "false", "+.5e1", "-INF", "1e999"]),
    "codes": pa.array([".", ".q", "._", "\\N", "None", "<NA>", "?", "#NAME?", "2.0", "2", "False", "false", ".5"]),
    "binary": pa.array([b" 7", b"\t8.", b"na", None]),
}


def connect_to_duckdb():
    return duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 2})


def query_decisions(directory, policy_text, filter_option="--training-filter", reader="read_parquet", flags=()):
    """Returns a dictionary for each row of the exported query over DIRECTORY/data.

    It reads a view of the function `reader`, or for None the files themselves.
    """
    (directory / "policy.json").write_text(policy_text)
    source = ["--table", 'main.new "rows"'] if reader else ["--input", directory / "data"]
    query = run_command("export", directory / "policy.json", "--sql", filter_option, *flags, *source).stdout
    with connect_to_duckdb() as connection:
        if reader:
            options = {"all_varchar": True} if reader == "read_csv" else {}
            getattr(connection, reader)(str(directory / "data/*"), **options).create_view('new "rows"')
        return connection.sql(f"SELECT * FROM ({query})").to_arrow_table().to_pylist()


def assert_counts_reproduced(cluster, job_path, readers=(None, "read_parquet"), flags=()):
    policy_text = cluster.compute_policy(job_path, 1)
    policy = json.loads(policy_text)
    for reader in readers:
        assert_rows_have_counts(query_decisions(job_path.parent, policy_text, reader=reader, flags=flags), policy)
    return policy


def assert_rows_have_counts(rows, policy):
    treatments = policy["settings"]["treatment"]["values"]
    expected, actual = Counter(), Counter()
    leaves = [node | {"name": None, "node": node["id"]} for node in policy["nodes"] if not node["split"]]
    for rule in leaves + policy["cutoffs"]:
        for (index, label), count in np.ndenumerate(rule["counts"]):
            expected[rule["name"], rule["node"], rule["treatment"], treatments[index], label] = count
    for row in rows:
        row_class = (row.get("offer", "all"), int(row["accepted"]))
        actual[None, row["leaf"], row["treatment"], *row_class] += 1
        for cutoff in policy["settings"]["cutoffs"]:
            name, node = cutoff["name"], row["leaf"] if cutoff["scope"] == "leaf" else 1
            actual[name, node, row.get(f"treatment_{name}"), *row_class] += row[f"cutoff_{name}"]
            assert row[f"cutoff_{name}"] or row.get(f"treatment_{name}") is None
    assert actual == expected


def write_single_column_job(directory, cells, positive_index, name="x", **members):
    """The label is positive only for one of `cells`, so the tree must separate that cell from its neighbors."""
    table = pa.table({name: cells, "accepted": (np.arange(len(cells)) == positive_index).astype(int)})
    job = {"label": {"column": "accepted"}, "features": [name], "min_treatment_rows": 1, "tree": {"min_leaf_rows": 1}}
    return write_job(directory, job | members, [table])


@pytest.mark.parametrize("seed", range(18))
def test_sql_reproduces_counts_of_random_job(cluster, tmp_path, seed):
    random = np.random.default_rng([seed, 6])
    criterion = CRITERIA[seed % len(CRITERIA)]
    treatments = ["all"] if criterion == "gini" else ["control", "it's", "b"]
    table = create_random_table(random, 2000, treatments)
    table = pa.table(
        {name: convert_column(random, table[name]) for name in table.column_names[:-2]}
        | dict(offer=table["offer"], accepted=table["accepted"])
    )
    job_path = write_job(tmp_path, create_random_job(random, criterion, treatments), [table])
    assert_counts_reproduced(cluster, job_path, flags=["--distinct-spellings"])  # `channel` has both "NA" and nulls.


@pytest.mark.parametrize("categorical", [[], ["x"]], ids=["numeric", "categorical"])
@pytest.mark.parametrize("type_name", CELLS_BY_TYPE)
@pytest.mark.parametrize(
    "members",
    [{"format": 1}, {"format": 2, "missing_values": {"*": [0.3, -3, -0.07, 7, "-inf", True, "it's"]}}],
    ids=["format 1", "format 2"],
)
def test_sql_reads_each_cell_as_job_does(cluster, tmp_path, type_name, categorical, members):
    cells = CELLS_BY_TYPE[type_name]
    for index in range(len(cells)):
        job_path = write_single_column_job(tmp_path / str(index), cells, index, categorical=categorical, **members)
        assert len(assert_counts_reproduced(cluster, job_path, flags=["--distinct-spellings"])["nodes"]) > 1


@pytest.mark.parametrize("text", ['say "hi"', "'); DROP TABLE t; --", "a\nb\\", "Ü {x} ?", "source", "id", "r"])
def test_sql_quotes_names_and_categories(cluster, tmp_path, text):
    cutoff = {"name": text, "score": "accepted", "select": "above", "objective": "f1", "min_selected_rows": 1}
    cells = [text, f" {text}\0\t", f"\u00a0{text}\0", ""]
    job_path = write_single_column_job(tmp_path, cells, 1, text, categorical=[text], cutoffs=[cutoff])
    assert assert_counts_reproduced(cluster, job_path)["nodes"][0]["split"]["category"] == text + "\0"


@pytest.mark.parametrize("value", [1e-6, "Infinity"])
@pytest.mark.parametrize("operator", ["==", "!="])
def test_sql_filter_removes_missing_values(cluster, tmp_path, operator, value):
    conditions = [{"column": "x", "op": operator, "value": value}, {"column": "x", "op": ">", "value": "-a"}]
    job_path = write_single_column_job(tmp_path, CELLS_BY_TYPE["float64"], 6, input={"filter": conditions})
    assert assert_counts_reproduced(cluster, job_path)["filtered_row_count"] >= 5


@pytest.mark.parametrize("day_type", [pa.date32(), pa.timestamp("ns"), pa.timestamp("ms", "Asia/Tokyo")], ids=str)
@pytest.mark.parametrize(
    ("operator", "value"), [("<=", "2023-07-01"), ("!=", "2023-07-01T02:00:00+02:00"), (">=", "2023-07-01")]
)
def test_sql_filter_compares_dates_by_time(cluster, tmp_path, day_type, operator, value):
    cells = pa.array(["2023-06-30", "2023-07-01", "2023-07-02", None]).cast(pa.timestamp("ms")).cast(day_type)
    conditions = [{"column": "day", "op": operator, "value": value}]
    job_path = write_job(
        tmp_path, create_job(input={"filter": conditions}), [create_table(day=cells.take(np.arange(1200) % 4))]
    )
    assert assert_counts_reproduced(cluster, job_path)["row_count"] == 600


def test_sql_follows_missing_texts_and_normalized_filter(cluster, tmp_path):
    members = {"format": 2, "missing_values": {"x": ["won't say", 9]}}
    cells = ["won't say", "1", "2.0", "2", "3", "9.0"]
    assert_counts_reproduced(cluster, write_single_column_job(tmp_path, cells, 0, **members))
    members["input"] = {"filter": [{"column": "x", "op": "!=", "value": "2.00"}]}
    policy = assert_counts_reproduced(cluster, write_single_column_job(tmp_path, cells, 1, **members))
    assert policy["row_count"] == 2


def test_sql_reproduces_counts_of_csv_with_missing_value_texts(cluster, tmp_path):
    cells = np.random.default_rng(1).choice(CELLS_BY_TYPE["text"].to_pylist(), 1200)
    job_path = write_job(tmp_path, create_job(), csv_tables=[create_table(x=cells)])
    assert_counts_reproduced(cluster, job_path, ["read_csv"])


def test_sql_reproduces_counts_at_maximum_depth(cluster, tmp_path):
    job = create_job(tree={"criterion": "gini", "max_depth": 20, "min_leaf_rows": 1})
    job["cutoffs"][0]["scope"] = "leaf"
    job["features"].append("y")
    table = create_table(20000, y=np.random.default_rng(2).choice([0.1, 0.2, np.nan], 20000).astype(np.float32))
    policy = assert_counts_reproduced(cluster, write_job(tmp_path, job, [table]))
    assert policy["nodes"][-1]["id"] >= 2**20


def test_decision_columns_keep_their_names_when_input_has_equal_names(cluster, tmp_path):
    job_path = write_single_column_job(tmp_path, [10, 20], 1, "leaf")
    rows = query_decisions(tmp_path, cluster.compute_policy(job_path, 1))
    assert {(row["leaf"], row["leaf_1"]) for row in rows} == {(2, 10), (3, 20)}
    with connect_to_duckdb() as connection:
        connection.execute(f"CREATE VIEW input AS SELECT leaf, 'mail' AS treatment FROM '{tmp_path}/data/*.parquet'")
        cursor = connection.execute(run_command("export", tmp_path / "policy.json", "--sql", "--table=input").stdout)
        assert [column[0] for column in cursor.description] == ["leaf", "treatment", "leaf_1", "treatment_1"]


def test_export_refuses_columns_that_differ_only_in_case(cluster, tmp_path):
    job_path = write_job(tmp_path, create_job(features=["x", "X", "channel"]), [create_table(X=range(1200))])
    process = run_command(
        "export", "/dev/stdin", "--sql", "--table=input", input=cluster.compute_policy(job_path, 1), exit_code=2
    )
    assert "differ only in case" in process.stderr


@pytest.mark.parametrize("float_type", [np.float32, np.float64])
@pytest.mark.parametrize(("operator", "value"), [(">", 0.1), (">=", 0), ("<", 9), ("<=", 0.3)])
def test_sql_filter_removes_nan_that_parquet_statistics_omit(cluster, tmp_path, float_type, operator, value):
    cells = np.array([0.1, 0.3, 2, np.nan], float_type)
    conditions = [{"column": "x", "op": operator, "value": value}]
    assert_counts_reproduced(cluster, write_single_column_job(tmp_path, cells, 1, input={"filter": conditions}))


def test_sql_without_filter_reads_rows_that_lack_filter_column(cluster, tmp_path):
    job = create_job(input={"filter": [{"column": "holdout", "op": "==", "value": False}]})
    policy_text = cluster.compute_policy(write_job(tmp_path, job, [create_table(holdout=[True, False] * 600)]), 1)
    write_job(tmp_path, job, [create_table()])
    assert len(query_decisions(tmp_path, policy_text, "--no-filter")) == 1200


@pytest.mark.parametrize("collation", ["NOCASE", "NOCASE.NOACCENT", "de"])
@pytest.mark.parametrize("is_session_default", [False, True])
def test_sql_compares_bytes_under_any_collation(cluster, tmp_path, collation, is_session_default):
    cities = np.array(["Zürich", "Zurich", "zurich", "Bern", "bern", "nà", "Ägeri"])[np.arange(1200) % 7]
    table = create_table(city=cities, canton=np.roll(np.array(["a", "A", "ä"]).repeat(400), 1), id=np.arange(1200))
    conditions = [{"column": "city", "op": "<", "value": "zz"}, {"column": "city", "op": "!=", "value": "bern"}]
    job = create_job(format=2, features=["city"], categorical=["city"], input={"filter": conditions})
    job["tree"] = {"criterion": "gini", "min_leaf_rows": 1}
    job["treatment"]["strata"] = "canton"
    job["missing_values"] = {"city": ["na"]}
    policy_text = cluster.compute_policy(write_job(tmp_path, job, [table]), 1)
    expected = {
        row["id"]: (row["stratum"], row["leaf"])
        for row in query_decisions(tmp_path, policy_text, flags=["--distinct-spellings"])
    }
    query = run_command(
        "export", tmp_path / "policy.json", "--sql", "--table=input", "--training-filter", "--distinct-spellings"
    ).stdout
    with connect_to_duckdb() as connection:
        clause = "" if is_session_default else f"COLLATE {collation}"
        if is_session_default:
            connection.execute(f"SET default_collation = '{collation}'")
        connection.execute(f"CREATE TABLE input (id BIGINT, x DOUBLE, city VARCHAR {clause}, canton VARCHAR {clause})")
        connection.from_arrow(table.select(["id", "x", "city", "canton"])).insert_into("input")
        rows = connection.sql(f"SELECT id, stratum, leaf FROM ({query})").fetchall()
    assert {row[0]: row[1:] for row in rows} == expected
    assert len(expected) == json.loads(policy_text)["row_count"]


@pytest.mark.parametrize("operator", ["==", "!=", "<", ">"])
@pytest.mark.parametrize("value", ["2023-07-01", "2023-07-01T00:00:00.0000005", "2023-07-01T02:00:00.000000499+02:00"])
def test_sql_filter_compares_nanoseconds(cluster, tmp_path, operator, value):
    cells = pa.array(1688169600 * 10**9 + np.array([-1, 0, 499, 500, 501, 1000] * 200), pa.timestamp("ns"))
    job = create_job(input={"filter": [{"column": "time", "op": operator, "value": value}]}, min_treatment_rows=1)
    assert_counts_reproduced(cluster, write_job(tmp_path, job, [create_table(time=cells)]))


@pytest.mark.parametrize("operator", ["==", "!=", "<", "<=", ">", ">="])
@pytest.mark.parametrize("seconds", [-86400, 0, 1688169600])
@pytest.mark.parametrize("nanoseconds", [0, 500])
def test_sql_filter_on_zoned_nanoseconds_equals_job_or_fails(cluster, tmp_path, operator, seconds, nanoseconds):
    operand = seconds * 10**9 + nanoseconds
    condition = {"column": "time", "op": operator, "value": f"{np.datetime64(operand, 'ns')}Z"}
    job = create_job(input={"filter": [condition]}, min_treatment_rows=1)
    far_offsets = [-2000, 2000] + [0] * (operator == "==")
    error_count = 0
    for offset in (-1000, -501, -1, 0, 1, 499, 500, 1000):
        cells = pa.array(operand + np.resize([offset, *far_offsets], 1200), pa.timestamp("ns", "UTC"))
        try:
            assert_counts_reproduced(cluster, write_job(tmp_path, job, [create_table(time=cells)]))
        except duckdb.Error as error:
            assert "whose nanoseconds DuckDB discards" in str(error)
            error_count += 1
    is_decidable = nanoseconds == 0 and seconds != 0 and operator in (("<", ">=") if seconds > 0 else (">", "<="))
    assert (error_count == 0) == is_decidable
    assert error_count < 8 or operator == "=="


@pytest.mark.parametrize(
    ("category", "variant"),
    [("02134", 2134), ("7", "007"), ("1.50", 1.5), ("it's", "IT'S"), ("true", 1), ("New+York", "New York")],
)
def test_sql_fails_for_other_spelling_of_category(cluster, tmp_path, category, variant):
    policy_text = cluster.compute_policy(write_single_column_job(tmp_path, [category, "b", "c"], 0, categorical=["x"]))
    write_single_column_job(tmp_path, [variant, None], 0)
    with pytest.raises(duckdb.Error, match=f'has the value "{variant}", but the policy spells its category'):
        query_decisions(tmp_path, policy_text)
    assert [row["leaf"] for row in query_decisions(tmp_path, policy_text, flags=["--distinct-spellings"])] == [3, 3]


def test_sql_filter_compares_date_text_by_time_or_fails(cluster, tmp_path):
    conditions = [{"column": "day", "op": "<=", "value": "2023-07-01"}, {"column": "day", "op": "!=", "value": "n/a"}]

    def write_days(*days):
        return write_job(tmp_path, create_job(input={"filter": conditions}), [create_table(day=list(days) * 300)])

    policy_text = cluster.compute_policy(write_days("2023-06-30", "2023-07-01", "2023-07-02", None))
    write_days("2023-06-30 23:00:00", "2023-07-01 09:00:00", "n/a", None)
    assert len(query_decisions(tmp_path, policy_text)) == 300
    for day in ("08/31/2024", "20230101", "2023/01/01", "2023-07-01 00:00:00"):
        write_days(day, None, None, None)
        with pytest.raises(duckdb.Error, match=f'"{day}", which cannot be compared with the date 2023-07-01'):
            query_decisions(tmp_path, policy_text)


@pytest.mark.parametrize(
    ("stratum", "text"),
    [(np.nan, "nan"), (None, "NaN"), (0, "-0"), (1e-7, "1e-07"), (np.inf, "inf"), (1.5, "1.50")],
)
def test_sql_fails_for_partition_spelling_of_stratum(cluster, tmp_path, stratum, text):
    job = create_job(features=["x"], categorical=[])
    job["treatment"]["strata"] = "term"
    policy_text = cluster.compute_policy(write_job(tmp_path, job, [create_table(term=[36.0, stratum] * 600)]))
    write_job(tmp_path, job, [create_table(term=["36", "48", "other"] * 400)])
    assert Counter(row["stratum"] for row in query_decisions(tmp_path, policy_text)) == {"36": 400, None: 800}
    write_job(tmp_path, job, [create_table(term=["36", text] * 600)])
    with pytest.raises(duckdb.Error, match=f'has the value "{text}", but the policy spells that stratum differently'):
        query_decisions(tmp_path, policy_text)
    rows = query_decisions(tmp_path, policy_text, flags=["--distinct-spellings"])
    assert Counter(row["stratum"] for row in rows) == {"36": 600, None: 600}


@pytest.mark.parametrize(("operator", "expected_row_count"), [("==", 400), ("!=", 800)])
def test_sql_filter_distinguishes_plus_sign_from_space(cluster, tmp_path, operator, expected_row_count):
    job = create_job(input={"filter": [{"column": "term", "op": operator, "value": "10 years"}]})
    table = create_table(term=["10 years", "10+years", "other"] * 400)
    assert assert_counts_reproduced(cluster, write_job(tmp_path, job, [table]))["row_count"] == expected_row_count


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--dialect=mysql", "--table=rows"], '--dialect="mysql", expected duckdb, postgresql or spark'),
        (["--dialect=spark", "--input=data"], "--dialect=spark and --input"),
    ],
)
def test_export_refuses_unknown_dialect_and_files_outside_duckdb(cluster, tmp_path, options, message):
    (tmp_path / "policy.json").write_text(
        cluster.compute_policy(write_job(tmp_path, create_job(), [create_table()]), 1)
    )
    assert message in run_command("export", "policy.json", "--sql", *options, cwd=tmp_path, exit_code=2).stderr
