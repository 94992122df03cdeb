"""If a column is written in another way than in training, `apply` and exported SQL decide equally or refuse."""

import json
from decimal import Decimal

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from saved_policies import save_policy
from support.jobs import create_job, create_table, write_job
from support.program import run_command

LONG_CODE = "12345678901234567891"


class SavedPolicy:
    """A policy on the column x, and the two ways to apply it."""

    def __init__(self, cluster, directory):
        self.cluster, self.directory, self.batch_count = cluster, directory, 0

    def train_policy(self, cells, labels, **members):
        job = {"format": 2, "label": {"column": "y"}, "features": ["x"], "categorical": ["x"]}
        job |= {"min_treatment_rows": 1, "tree": {"min_leaf_rows": 1, "max_depth": 20}} | members
        job_path = write_job(self.directory, job, [pa.table({"x": cells, "y": labels})])
        self.policy_path, policy = save_policy(self.cluster, job_path)
        return policy

    def write_batch(self, cells, name="x"):
        self.batch_count += 1
        self.batch_path = self.directory / f"batch_{self.batch_count}.parquet"
        pq.write_table(pa.table({name: cells, "id": np.arange(len(cells))}), self.batch_path)

    def apply_policy(self, *options, exit_code=0):
        """Returns the rows' leaves, or the error."""
        self.batch_count += 1
        output = self.directory / f"output_{self.batch_count}"
        arguments = [self.policy_path, self.batch_path, "--key=id", "--output", output, *self.cluster.arguments]
        process = run_command("apply", *arguments, *options, exit_code=exit_code)
        assert (output / "_SUCCESS").exists() == (exit_code == 0)
        return process.stderr if exit_code else pq.read_table(output)["leaf"].to_pylist()

    def query_leaves(self, *options):
        query = run_command("export", self.policy_path, "--sql", "--table=input", *options).stdout
        with duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 2}) as connection:
            connection.read_parquet(str(self.batch_path), hive_partitioning=False).create_view("input")
            return [leaf for (leaf,) in connection.sql(f"SELECT leaf FROM ({query}) ORDER BY id").fetchall()]

    def assert_spelling_refused(self, cells):
        self.write_batch(cells)
        assert 'column "x" has the value' in self.apply_policy(exit_code=2)
        with pytest.raises(duckdb.Error, match=r"column x has the value.*--distinct-spellings"):
            self.query_leaves()
        assert self.apply_policy("--distinct-spellings") == self.query_leaves("--distinct-spellings")


@pytest.fixture
def saved_policy(cluster, tmp_path):
    return SavedPolicy(cluster, tmp_path)


@pytest.mark.parametrize(
    ("category", "variant"),
    [
        ("t", [True]),
        ("N", [False]),
        ("Yes", [1.0]),
        ("yes", ["Y"]),
        ("Y", [1]),
        ("0", ["f"]),
        ("false", ["off"]),
        ("0.1", pa.array([0.1], pa.float32())),
        ("-0.30000001192092896", ["-.3"]),
        (LONG_CODE, [float(LONG_CODE)]),
        (LONG_CODE, ["1.2345678901234567e19"]),
        ("12345678901234567000", [Decimal(LONG_CODE)]),
        ("\\N", pa.array([None], pa.string())),
        ("NULL", ["NA"]),
        ("München", ["MÜNCHEN"]),
        ("München", ["Mu\u0308nchen"]),
        ("Gießen", ["GIESSEN"]),
        ("Нижний Новгород", ["НИЖНИЙ+НОВГОРОД"]),
        ("Βόλος", ["ΒΌΛΟΣ"]),
        ("Diyarbak\u0131r", ["DİYARBAKIR"]),
        ("İzmir", ["İzmir".lower()]),
        ("(-Inf,1e+03]", ["(-inf, 1000.0]"]),
        ("[-0.0, 0.50)", ["[0,.5)"]),
        ("1.1", ["1.10"]),
    ],
    ids=str,
)
def test_refuses_category_in_other_type(saved_policy, category, variant):
    saved_policy.train_policy([category, "b", "c"], [1, 0, 0])
    saved_policy.assert_spelling_refused(variant)


def assert_interval_refused(saved_policy, cell):
    saved_policy.write_batch([cell])
    for options in ([], ["--distinct-spellings"]):
        assert 'declare the column as "text"' in saved_policy.apply_policy(*options, exit_code=2)
    with pytest.raises(duckdb.Error, match="column x has the value"):
        saved_policy.query_leaves()
    assert saved_policy.apply_policy("--type=x=text") == [3]


def test_matches_respelled_interval_only_by_the_manifest(saved_policy):
    policy = saved_policy.train_policy(["(180, inf]", "b", "c"], [1, 0, 0])
    saved_policy.write_batch(["(180.0, inf]", "b", "(180, inf]", "(18.0, inf]"])
    assert saved_policy.apply_policy() == [2, 3, 2, 3]
    with pytest.raises(duckdb.Error, match=r"column x has the value.*--distinct-spellings"):
        saved_policy.query_leaves()
    assert saved_policy.apply_policy("--distinct-spellings") == [2, 3, 2, 3]
    saved_policy.policy_path.write_text(json.dumps(policy | {"manifest": "0" * 64}))
    assert_interval_refused(saved_policy, "(180.0, inf]")


@pytest.mark.parametrize(("cell", "members"), [("(180.0, inf]", {}), ("(0, 5]", {"missing_values": {"x": ["(0, 5]"]}})])
def test_refuses_respelled_interval_if_training_distinguishes_spellings(saved_policy, cell, members):
    saved_policy.train_policy(["(180, inf]", cell, "b", "c"], [1, 0, 0, 0], input={"reader_version": 4}, **members)
    assert_interval_refused(saved_policy, "(180.0, inf]")


@pytest.mark.parametrize(("missing_text", "variant"), [("(0, 5]", "(0.0, 5.0]"), ("(0.0, 5.0]", "(0, 5]")])
def test_refuses_respelled_missing_interval_until_it_is_listed(saved_policy, missing_text, variant):
    rows = (["a", missing_text, "b", "c", "d"], [1, 1, 0, 0, 0])
    saved_policy.train_policy(*rows, missing_values={"x": [missing_text, 99]})
    saved_policy.write_batch([missing_text, "(0.0, 50.0]", "[0, 5]"])
    assert saved_policy.apply_policy() == saved_policy.query_leaves() == [2, 3, 3]
    saved_policy.write_batch([variant])
    assert "which missing_values spells differently" in saved_policy.apply_policy(exit_code=2)
    with pytest.raises(duckdb.Error, match="which missing_values spells differently"):
        saved_policy.query_leaves()
    saved_policy.train_policy(*rows, missing_values={"x": [missing_text, variant]})
    assert saved_policy.apply_policy() == saved_policy.query_leaves() == [2]


@pytest.mark.parametrize("token", ["\\N", "NULL", "NA", "<NA>", "None", "nan"])
def test_refuses_null_token_unless_it_is_declared_missing(saved_policy, token):
    rows = (["a", None, "b", "c", "d"], [1, 1, 0, 0, 0])
    assert saved_policy.train_policy(*rows)["nodes"][0]["split"]["missing"] == "left"
    saved_policy.assert_spelling_refused([token])
    saved_policy.train_policy(*rows, missing_values={"x": [token]})
    assert saved_policy.apply_policy() == saved_policy.query_leaves() == [2]


def test_init_apply_and_sql_fold_the_same_letters(saved_policy):
    # Python's tables may be older than DuckDB's, but they have the letters of all living languages.
    letters = [letter for letter in map(chr, range(0x80, 0x1F000)) if letter != letter.upper()]
    word = "".join(letter for letter in letters if len(letter.upper()) == 1 and letter.isalpha())
    for category in (word[index : index + 200] for index in range(0, len(word), 200)):
        saved_policy.train_policy([category, "b", "c"], [1, 0, 0])
        saved_policy.assert_spelling_refused([category.upper()])
    write_job(saved_policy.directory, {}, [pa.table({"x": ["Köln", "KÖLN"] * 20, "y": [0, 0, 1, 1] * 10})])
    arguments = ["init", saved_policy.directory / "data", "--label=y", *saved_policy.cluster.arguments]
    assert "may be one value" in run_command(*arguments, exit_code=2).stderr


def test_refuses_batch_whose_integer_categories_are_rounded_to_float32(saved_policy):
    cells = [16777217, 16777221, 16777225] * 50
    saved_policy.train_policy(cells, [1, 0, 0] * 50)
    saved_policy.write_batch(np.array(cells, np.float32))
    assert '"16777217"' in saved_policy.apply_policy(exit_code=2)
    with pytest.raises(duckdb.Error, match='"16777217"'):
        saved_policy.query_leaves()


def train_version_policy(saved_policy, positive_cell, versions=("1.2", "1.10", "1.9")):
    cells = list(versions) * 20
    table = pa.table({"app_version": cells, "y": [int(cell == positive_cell) for cell in cells]})
    job = {
        "label": {"column": "y"},
        "features": ["app_version"],
        "categorical": ["app_version"],
        "tree": {"min_leaf_rows": 1},
    }
    saved_policy.policy_path, _ = save_policy(saved_policy.cluster, write_job(saved_policy.directory, job, [table]))


@pytest.mark.parametrize("cell_type", [pa.float64(), pa.float32(), pa.decimal128(4, 2)], ids=str)
def test_refuses_number_that_may_be_a_version_with_final_zeros(saved_policy, cell_type):
    train_version_policy(saved_policy, "1.10")
    saved_policy.write_batch(pa.array(["1.9", "1.11"]).cast(cell_type), "app_version")
    assert saved_policy.apply_policy() == saved_policy.query_leaves() == [3, 3]
    saved_policy.write_batch(pa.array(["1.9", "1.10"]).cast(cell_type), "app_version")
    assert 'spells its category "1.10"' in saved_policy.apply_policy(exit_code=2)
    with pytest.raises(duckdb.Error, match=r'spells its category "1\.10"'):
        saved_policy.query_leaves()
    assert saved_policy.apply_policy("--distinct-spellings") == saved_policy.query_leaves("--distinct-spellings")


def test_refuses_number_that_may_be_a_version_stratum(saved_policy):
    job = create_job(features=["x"], categorical=[])
    job["treatment"]["strata"] = "app_version"
    job_path = write_job(saved_policy.directory, job, [create_table(app_version=["1.9", "1.10"] * 600)])
    saved_policy.policy_path, _ = save_policy(saved_policy.cluster, job_path)
    saved_policy.batch_path = saved_policy.directory / "batch.parquet"
    pq.write_table(pa.table({"app_version": ["1.1"], "x": [1], "id": [0]}), saved_policy.batch_path)
    assert "no stratum" in saved_policy.apply_policy(exit_code=2)
    pq.write_table(pa.table({"app_version": [1.1], "x": [1], "id": [0]}), saved_policy.batch_path)
    assert "no stratum" in saved_policy.apply_policy(exit_code=2)
    with pytest.raises(duckdb.Error, match="spells that stratum differently"):
        saved_policy.query_leaves()


@pytest.mark.parametrize("positive_cell", ["1.1", "1.10"])
def test_version_directories_of_one_scale_need_a_type(saved_policy, positive_cell):
    train_version_policy(saved_policy, positive_cell, [positive_cell, "1.2", "1.9"])
    batch_cells = ["1.10", "1.11", "1.12"]
    saved_policy.batch_path = saved_policy.directory / "batch"
    pq.write_to_dataset(
        pa.table({"app_version": batch_cells, "id": range(3)}), saved_policy.batch_path, ["app_version"]
    )
    assert "may be text or decimals" in saved_policy.apply_policy("--allow-drift", "--distinct-spellings", exit_code=2)
    leaves = saved_policy.apply_policy("--allow-drift", "--type=app_version=text")
    assert leaves == [2 if cell == positive_cell else 3 for cell in batch_cells]


def test_refuses_directory_of_float_that_may_be_another_version(saved_policy):
    cells = ["1.10", "1.9"] * 20
    table = pa.table({"app_version": cells, "y": [int(cell == "1.10") for cell in cells]})
    job = {"label": {"column": "y"}, "features": ["app_version"], "categorical": ["app_version"]}
    job_path = write_job(saved_policy.directory, job | {"tree": {"min_leaf_rows": 1}}, [table])
    saved_policy.policy_path, _ = save_policy(saved_policy.cluster, job_path)
    saved_policy.batch_path = saved_policy.directory / "batch"
    pq.write_to_dataset(pa.table({"app_version": [1.1, 1.9], "id": [0, 1]}), saved_policy.batch_path, ["app_version"])
    assert 'the policy spells its category "1.10"' in saved_policy.apply_policy("--allow-drift", exit_code=2)


def test_refuses_spellings_in_joined_levels_of_sql(saved_policy):
    cells = [f"code {index}" for index in range(24) for _ in range(2)] + ["t", "NULL"]
    policy = saved_policy.train_policy(cells, [index % 4 // 2 for index in range(48)] + [1, 0])
    # The last categorical split is below the nested levels.
    split_node = [node for node in policy["nodes"] if node["split"]][-1]
    assert split_node["id"] > 256
    policy["manifest"] = "0" * 64  # A store refuses an edit of its own policy.
    for category, variant in [("t", [True]), ("NULL", pa.array([None], pa.string()))]:
        for node in policy["nodes"]:
            if node["split"]:
                node["split"] |= {"missing": "right", "category": category if node is split_node else "code 0"}
        saved_policy.policy_path.write_text(json.dumps(policy))
        saved_policy.assert_spelling_refused(variant)


@pytest.mark.parametrize(
    "cells",
    [
        ["F", "N", "OFF"],
        ["T", "ON", "Y"],
        ["16777217", "16777216", "1234567.01", "1234567.02"],
        [LONG_CODE, "12345678901234567892"],
        ["Münster", "Munster", "Mönster"],
        ["(0, 5]", "[0, 5)", "(0, 50]", "(0, x]", "(,5]"],
    ],
    ids=str,
)
def test_accepts_similar_categories_of_one_column(saved_policy, cells):
    for positive_cell in cells:
        saved_policy.train_policy([*cells, "a", "b"], [int(cell == positive_cell) for cell in cells] + [0, 0])
        saved_policy.write_batch(cells)
        expected = [2 if cell == positive_cell else 3 for cell in cells]
        assert saved_policy.apply_policy() == saved_policy.query_leaves() == expected


@pytest.mark.parametrize(
    ("texts", "precision", "scale"),
    [
        ([LONG_CODE, "12345678901234567892", "100"], 38, 0),
        (["9007199254740993", "9007199254740995", "-7"], 18, 2),
        (["-0.123456789012345678", "0.5", "1e-7"], 20, 20),
    ],
)
def test_long_decimal_has_the_category_of_its_text(saved_policy, texts, precision, scale):
    decimals = pa.array(map(Decimal, texts), pa.decimal128(precision, scale))
    for index, text in enumerate(texts):
        assert saved_policy.train_policy(decimals, np.eye(3, dtype=int)[index])["nodes"][0]["split"]["category"] == text
        for cells in (texts, decimals):
            saved_policy.write_batch(cells)
            assert (
                saved_policy.apply_policy() == saved_policy.query_leaves() == [3 - (row == index) for row in range(3)]
            )


def test_reader_version_2_rounds_long_decimal(saved_policy):
    policy = saved_policy.train_policy(
        [Decimal(LONG_CODE), Decimal(2), Decimal(3)], [1, 0, 0], input={"reader_version": 2}
    )
    assert policy["nodes"][0]["split"]["category"] == "12345678901234567000"


@pytest.mark.parametrize("missing_count", [0, 10])
def test_apply_refuses_rows_that_lack_a_category(saved_policy, missing_count):
    cells = ["north"] * 100 + [None] * missing_count + ["south", "west"] * 1000
    saved_policy.train_policy(cells, [int(cell in ("north", None)) for cell in cells])
    codes = pa.array([{"north": 0, "south": 1, "west": 2}.get(cell) for cell in cells], pa.int8())
    saved_policy.write_batch(codes)
    for options in ([], ["--max-psi=100"]):
        error = saved_policy.apply_policy(*options, exit_code=2)
        assert f'column "x" has the category "north" in none of the {len(cells)} rows' in error
        assert "--allow-drift" in error
    with pytest.raises(duckdb.Error, match=f'column x has the category "north" in none of the {len(cells)} rows'):
        saved_policy.query_leaves()
    assert saved_policy.apply_policy("--allow-drift").count(2) == missing_count
    assert saved_policy.query_leaves("--allow-drift").count(2) == missing_count
    saved_policy.write_batch(["south"] * 50)
    assert saved_policy.apply_policy() == saved_policy.query_leaves() == [3] * 50


def test_sql_returns_every_row_of_a_source_that_can_be_read_only_once(saved_policy):
    saved_policy.train_policy(["a", "b", "c"], [1, 0, 0])
    query = run_command("export", saved_policy.policy_path, "--sql", "--table=input").stdout
    table = pa.table({"x": ["a", "b"] * 25_000})
    with duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 2}) as connection:
        connection.register("input", table.to_reader(1000))
        counts = connection.sql(f"SELECT leaf, count(*) FROM ({query}) GROUP BY leaf").fetchall()
    assert dict(counts) == {2: 25_000, 3: 25_000}


def test_sql_refuses_other_boolean_letters_from_the_same_row_count_as_apply(saved_policy):
    saved_policy.train_policy(["f"] * 500 + ["t", "u"] * 250, [0] * 500 + [1] * 500)
    saved_policy.write_batch(["N", "Y"] * 6 + ["N"])
    assert saved_policy.apply_policy("--max-psi=100") == [3] * 13
    assert "the limit for 13 rows is 1.341" in saved_policy.apply_policy(exit_code=2)
    with pytest.raises(duckdb.Error, match="the limit for 13 rows is 1.341"):
        saved_policy.query_leaves()
    saved_policy.write_batch(["N", "Y"] * 7)
    assert "in none of the 14 rows" in saved_policy.apply_policy(exit_code=2)
    with pytest.raises(duckdb.Error, match="in none of the 14 rows"):
        saved_policy.query_leaves()


def test_apply_accepts_rows_that_lack_a_category_if_its_child_is_mostly_missing(saved_policy):
    cells = [None] * 1000 + ["south", "west"] * 1000
    saved_policy.train_policy(["north", *cells], [1] * 1001 + [0] * 2000)
    saved_policy.write_batch(cells)
    assert saved_policy.apply_policy().count(2) == saved_policy.query_leaves().count(2) == 1000


def test_apply_refuses_other_unit_unless_batch_is_small_or_drift_is_allowed(saved_policy):
    dollars = np.random.default_rng(0).uniform(100, 1000, 5000)
    saved_policy.train_policy(dollars, (dollars > 667).astype(int), categorical=[], tree={"max_depth": 1})
    for row_count in (30, 5000):
        saved_policy.write_batch(100 * dollars[:row_count])
        error = saved_policy.apply_policy(exit_code=2)
        assert "severe drift" in error
        assert "--allow-drift" in error
        assert (
            saved_policy.apply_policy("--allow-drift") == saved_policy.apply_policy("--max-psi=100") == [3] * row_count
        )
    for cells in ([900.0] * 5, 1.1 * dollars):
        saved_policy.write_batch(cells)
        assert len(saved_policy.apply_policy()) == len(cells)


@pytest.mark.parametrize(("reader_version", "category"), [(2, "null"), (3, "a")])
def test_null_partition_is_missing_as_in_duckdb(cluster, tmp_path, reader_version, category):
    for value, labels in {"a": [1], "null": [1, 1], "b": [0, 0], "c": [0, 0]}.items():
        (tmp_path / f"data/x={value}").mkdir(parents=True)
        pq.write_table(pa.table({"y": labels, "id": [value] * len(labels)}), tmp_path / f"data/x={value}/0.parquet")
    job = {"input": {"paths": ["data"], "reader_version": reader_version}, "label": {"column": "y"}}
    job |= {"features": ["x"], "categorical": ["x"], "min_treatment_rows": 1, "tree": {"min_leaf_rows": 1}}
    (tmp_path / "job.json").write_text(json.dumps(job))
    split = save_policy(cluster, tmp_path / "job.json")[1]["nodes"][0]["split"]
    assert (split["category"], split["missing"]) == (category, "left" if reader_version == 3 else "right")


def write_partitions(directory, cells_by_value, **members):
    """Each directory x=VALUE has a file that also stores the column x."""
    for value, cells in cells_by_value.items():
        (directory / f"data/x={value}").mkdir(parents=True)
        table = pa.table({"x": cells, "y": np.arange(len(cells)) % 2, "id": np.arange(len(cells))})
        pq.write_table(table, directory / f"data/x={value}/0.parquet")
    job = {"input": {"paths": ["data"]}, "label": {"column": "y"}, "features": ["x"], "min_treatment_rows": 1}
    (directory / "job.json").write_text(json.dumps(job | members))
    return directory / "job.json"


DAY_FILTER = {"paths": ["data"], "filter": [{"column": "x", "op": ">=", "value": "2024-01-01"}]}
NOON = pa.array(["2024-01-01", "2024-01-01 12:00:00"]).cast(pa.timestamp("ms"))


@pytest.mark.parametrize(
    ("value", "cells", "members"),
    [
        ("600", [600, 650], {}),
        ("600", [600, None], {}),
        ("__HIVE_DEFAULT_PARTITION__", [None, 1.0], {}),
        ("300000.1", pa.array([300000.1] * 2, pa.float32()), {}),
        ("north", ["north", "North"], {"categorical": ["x"]}),
        ("a%2B", ["a+", "a"], {"categorical": ["x"]}),
        ("2024-01-01", NOON, {"features": ["id"], "input": DAY_FILTER}),
    ],
    ids=["number", "null cell", "null directory", "float32", "text", "plus sign", "filtered time"],
)
def test_refuses_file_whose_column_contradicts_its_directory(cluster, tmp_path, value, cells, members):
    job_path = write_partitions(tmp_path, {value: cells}, **members)
    error = run_command("run", job_path, *cluster.arguments, exit_code=2).stderr
    assert 'column "x"' in error
    assert "rename the directory or the column" in error


@pytest.mark.parametrize(
    ("cells_by_value", "members"),
    [
        ({"1.0": [1, 1], "2": [2, 2], "NULL": pa.array([None], pa.int64())}, {}),
        ({"New+York": ["New York"] * 2, "a%2Fb": ["a/b"], "NULL": ["NULL"], "null": [""]}, {"categorical": ["x"]}),
        ({"+36+months": [" 36 months"] * 2, "a++": ["a  "], "+": [" "], "a%2B": ["a+"]}, {"categorical": ["x"]}),
        ({"True": [True] * 2, "0.7": pa.array([0.7], pa.float32())}, {"categorical": ["x"]}),
        ({"2024-01-01": NOON.cast(pa.date32(), safe=False)}, {"features": ["id"], "input": DAY_FILTER}),
        ({"2024-01-01": NOON}, {"features": ["id"]}),
    ],
    ids=["numbers", "texts", "padded texts", "other types", "date", "unused column"],
)
def test_accepts_file_that_repeats_its_directory(cluster, tmp_path, cells_by_value, members):
    policy = json.loads(cluster.compute_policy(write_partitions(tmp_path, cells_by_value, **members)))
    assert policy["row_count"] == sum(map(len, cells_by_value.values()))


@pytest.mark.parametrize("reader_version", [1, 2, 3, 4])
def test_named_reader_version_does_not_accept_contradicting_directory(cluster, tmp_path, reader_version):
    members = {"input": {"paths": ["data"], "reader_version": reader_version}}
    job_path = write_partitions(tmp_path, {"600": [600, 650]}, **members)
    assert "rename the directory or the column" in cluster.read_refusal(job_path)


def test_contradicting_directory_replays_in_a_bundle_but_apply_refuses_it(cluster, tmp_path):
    members = {"input": {"paths": ["data"], "reader_version": 3, "replay": True}, "tree": {"min_leaf_rows": 1}}
    policy_path, policy = save_policy(cluster, write_partitions(tmp_path, {"600": [600, 650]}, **members))
    assert policy["nodes"][0]["split"]["threshold"] == "600"
    run_command("export", policy_path, "--bundle", "--output", tmp_path / "bundle", *cluster.arguments)
    run_command("verify", tmp_path / "bundle", *cluster.arguments)
    for command in (
        ["apply", "--key=id", "--output", tmp_path / "output"],
        ["evaluate", "--job", tmp_path / "job.json"],
    ):
        arguments = [*command, policy_path, tmp_path / "data", *cluster.arguments]
        assert "rename the directory or the column" in run_command(*arguments, exit_code=2).stderr


def test_apply_checks_drift_within_strata(cluster, tmp_path):
    table = create_table(6000, wave=np.arange(6000) % 3, id=np.arange(6000))
    job = create_job(format=2)
    job["treatment"]["strata"] = "wave"
    policy_path, _ = save_policy(cluster, write_job(tmp_path, job, [table]))
    arguments = ["apply", policy_path, tmp_path / "data", "--key=id", "--filter=wave == 2", *cluster.arguments]
    run_command(*arguments, "--output", tmp_path / "stable")
    write_job(tmp_path, job, [table.set_column(0, "x", [table["x"].to_numpy() + 100])])
    assert "severe drift" in run_command(*arguments, "--output", tmp_path / "shifted", exit_code=2).stderr


def test_apply_refuses_severe_drift_of_cutoff_alone(saved_policy):
    cutoff = {"name": "approve", "score": "x", "select": "above", "objective": "f1"}
    dollars = np.arange(1000)
    saved_policy.train_policy(
        dollars, (dollars >= 630).astype(int), categorical=[], cutoffs=[cutoff], tree={"max_depth": 0}
    )
    saved_policy.write_batch(100 * dollars + 1000)
    assert "cutoff approve selects 100.00% of the rows, against 37.00%" in saved_policy.apply_policy(exit_code=2)


def test_init_declares_null_tokens_of_categories_missing(cluster, tmp_path):
    table = create_table(housing=["own"] * 800 + ["rent", "NA", "NULL", "null"] * 100)
    write_job(tmp_path, {}, csv_tables=[table])
    arguments = ["init", "data", "--label=accepted", "--missing=-1", *cluster.arguments]
    process = run_command(*arguments, cwd=tmp_path)
    assert json.loads(process.stdout)["missing_values"] == {"*": ["-1"], "housing": ["-1", "NULL", "null", "NA"]}
    assert 'column "housing": ["NULL", "null", "NA"] will be missing' in process.stderr
    process = run_command(*arguments, "--distinct-spellings", cwd=tmp_path)
    assert json.loads(process.stdout)["missing_values"] == {"*": ["-1"]}
