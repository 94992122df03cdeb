"""`diff --value` agrees with a recount of the decisions that `apply` writes, and checks rows as `evaluate` does."""

import json
import re

import exactsplit
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from saved_policies import save_policy
from support.jobs import create_job, create_table, replace_values, write_job
from support.open_bugs import check_promise, mark_open_bug
from support.program import PROGRAM, read_json, run_command

ROW_COUNT = 9000
TREATMENT = {"column": "offer", "values": ["control", "a", "b"]}
PAYOFFS = {"control": [0, 10], "a": [-1, 8], "b": [-2, 3]}


def create_rows(seed, row_count=ROW_COUNT, effects=(0.3, 0.3)):
    """Offer "a" adds effects[0] where x > 0, and "b" adds effects[1] elsewhere. `tier` is unrelated."""
    random = np.random.default_rng([seed, 2])
    rows = create_table(row_count, seed, id=np.arange(row_count), tier=random.choice(["high", "low"], row_count))
    rows = rows.to_pandas()
    uplift = np.where(rows.x > 0, effects[0] * (rows.offer == "a"), effects[1] * (rows.offer == "b"))
    return rows.assign(accepted=(random.random(row_count) < 0.2 + uplift).astype(int))


def train_policy(cluster, directory, rows, **members):
    job = create_job(format=2, **members)
    return save_policy(cluster, write_job(directory, job, [pa.Table.from_pandas(rows)]))[0]


def write_rows(directory, rows):
    table = pa.Table.from_pandas(rows, preserve_index=False)
    return write_job(directory, {}, [table[:1000], table[1000:]]).with_name("data")


@pytest.fixture(scope="module")
def policies(cluster, tmp_path_factory):
    """The first one lacks the effect of "b"."""
    return [
        train_policy(cluster, tmp_path_factory.mktemp("policy"), create_rows(seed, effects=effects))
        for seed, effects in enumerate([(0.3, 0), (0.3, 0.3)])
    ]


def compute_difference(rows, old, new, payoffs, strata):
    rows = rows.assign(payoff=[payoffs[offer][label] for offer, label in zip(rows.offer, rows.accepted, strict=True)])
    difference = 0
    for sign, assigned in [(-1, old), (1, new)]:
        for (name, *_), group in rows.assign(assigned=assigned)[old != new].groupby(["assigned", *strata]):
            difference += sign * len(group) / len(rows) * group.payoff[group.offer == name].mean()
    return difference


@pytest.mark.parametrize(("old_strata", "new_strata"), [(None, None), ("tier", "tier"), ("tier", None), (None, "tier")])
def test_difference_equals_recount_on_any_worker_count(cluster, tmp_path, old_strata, new_strata):
    """The policies differ in the order of their treatments and in their payoffs."""
    old_treatment = {"column": "offer", "values": ["control", "b", "a"]} | ({"strata": "tier"} if old_strata else {})
    new_treatment = TREATMENT | ({"strata": "tier"} if new_strata else {})
    payoffs = {name: dict(zip(["negative", "positive"], pair, strict=True)) for name, pair in PAYOFFS.items()}
    paths = [
        train_policy(cluster, tmp_path / "old", create_rows(0, effects=(0, 0.5)), treatment=old_treatment),
        train_policy(
            cluster, tmp_path / "new", create_rows(1, effects=(0.6, 0)), treatment=new_treatment, payoffs=payoffs
        ),
    ]
    rows = create_rows(2)
    arguments = [write_rows(tmp_path, rows), "--filter=id >= 500", *cluster.arguments]
    for path in paths:
        run_command("apply", path, *arguments, "--key=id", "--output", path.with_name("decisions"))
    old, new = (pd.read_parquet(path.with_name("decisions")).set_index("id").fillna("control") for path in paths)

    outputs = {run_command("diff", *paths, *arguments, "--value", "--json", "--workers", n).stdout for n in (1, 2, 3)}
    (result,) = map(json.loads, outputs)
    strata = ["tier"] if old_strata or new_strata else []
    for entry, column in [(result, "treatment"), (result["cutoffs"][0], "treatment_mail")]:
        expected = compute_difference(rows[500:], old[column], new[column], PAYOFFS, strata)
        assert expected != 0
        assert entry["value_difference"]["estimate"] == pytest.approx(expected)
    without_value = read_json("diff", *paths, *arguments)
    assert "value_difference" not in without_value
    assert all(result[key] == without_value[key] for key in without_value.keys() - {"cutoffs"})


def test_difference_from_control_equals_that_of_evaluate(cluster, policies, tmp_path):
    control = train_policy(cluster, tmp_path / "control", create_rows(0, effects=(0, 0)), cutoffs=None)
    arguments = [policies[1], write_rows(tmp_path, create_rows(2)), *cluster.arguments]
    expected = read_json("evaluate", *arguments)["value"]["policy_minus_control"]
    difference = read_json("diff", control, *arguments, "--value")["value_difference"]
    assert difference == pytest.approx(expected, abs=0.002)


def test_requires_interval_above_zero(cluster, policies, tmp_path):
    def compare_on_rows(old, new, rows, exit_code):
        arguments = [old, new, write_rows(tmp_path, rows), "--require-improvement", *cluster.arguments]
        return run_command("diff", *arguments, exit_code=exit_code)

    assert "treatments are better" in compare_on_rows(*policies, create_rows(2), 0).stdout
    assert "no improvement" in compare_on_rows(*reversed(policies), create_rows(2), 4).stderr
    assert "not shown to be better" in compare_on_rows(*policies, create_rows(2, effects=(0.3, 0)), 4).stdout
    assert re.search(r"treatment +0 +\[0, 0\]", compare_on_rows(policies[0], policies[0], create_rows(2), 4).stdout)


@pytest.mark.parametrize(("options", "overlap"), [([], "identical_counts"), (["--filter=id > 9"], "shared_files")])
def test_training_rows_show_no_improvement(cluster, policies, options, overlap):
    arguments = ["diff", *policies, policies[1].with_name("data"), *options, *cluster.arguments]
    result = read_json(*arguments, "--value")
    assert result["value_difference"]["lower"] > 0
    assert (result["training_overlap"], result["is_improvement"]) == (overlap, False)
    assert "select a holdout" in run_command(*arguments, "--require-improvement", exit_code=2).stderr


def check_replaced_files_show_no_improvement(cluster, paths):
    arguments = ["diff", *paths, *cluster.arguments]
    result = read_json(*arguments, "--value")
    assert result["value_difference"]["lower"] > 0
    assert (result["training_overlap"], result["is_improvement"]) == ("replaced_files", False)
    assert "replaced the training files" in run_command(*arguments, "--require-improvement", exit_code=2).stderr


@pytest.mark.parametrize("suffix", ["", "/"])
def test_compacted_table_shows_no_improvement(cluster, policies, tmp_path, suffix):
    table_path = tmp_path / "table"
    write_deltalake(table_path, create_rows(3))
    policy_path, _ = save_policy(cluster, write_job(tmp_path, create_job(format=2, input={"paths": [str(table_path)]})))
    write_deltalake(table_path, create_rows(4, row_count=500), mode="append")
    DeltaTable(table_path).optimize.compact()
    check_replaced_files_show_no_improvement(cluster, [policies[0], policy_path, f"{table_path}{suffix}"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="training locations are compared without resolving links")
def test_link_to_compacted_directory_shows_no_improvement(cluster, policies, tmp_path):
    policy_path = train_policy(cluster, tmp_path, create_rows(3))
    directory = tmp_path / "data"
    for path in directory.iterdir():
        path.unlink()
    pd.concat([create_rows(3), create_rows(4, row_count=500)]).to_parquet(directory / "compacted.parquet", index=False)
    (tmp_path / "current").symlink_to(directory)
    check_replaced_files_show_no_improvement(cluster, [policies[0], policy_path, tmp_path / "current"])


def test_compacted_directory_shows_no_improvement_but_new_file_does(cluster, policies, tmp_path):
    policy_path = train_policy(cluster, tmp_path, create_rows(3))
    directory = tmp_path / "data"
    for path in directory.iterdir():
        path.unlink()
    pd.concat([create_rows(3), create_rows(4, row_count=500)]).to_parquet(directory / "compacted.parquet", index=False)
    for spelling in ("data", "./data//", "data/../data/.", "data/*.parquet", "d?ta/**/*.parquet"):
        check_replaced_files_show_no_improvement(cluster, [policies[0], policy_path, f"{tmp_path}/{spelling}"])
    for name in ("data/new.parquet", "data2.parquet"):
        create_rows(5).to_parquet(tmp_path / name)
    for name in ("data/new.parquet", "data/new*.parquet", "data/*w.parquet", "data2.parquet"):
        run_command("diff", policies[0], policy_path, tmp_path / name, "--require-improvement", *cluster.arguments)


def test_redrawn_holdout_flag_shows_no_improvement(cluster, policies, tmp_path):
    rows = create_rows(3).assign(holdout=np.arange(ROW_COUNT) % 2)
    policy_path = train_policy(
        cluster, tmp_path, rows, input={"filter": [{"column": "holdout", "op": "==", "value": 0}]}
    )
    (path,) = (tmp_path / "data").iterdir()
    arguments = [policies[0], policy_path, path.parent, "--filter=holdout == 1"]
    command = ["diff", *arguments, "--require-improvement", *cluster.arguments]
    create_rows(4).assign(holdout=rows.holdout).to_parquet(path.with_name("added.parquet"), index=False)
    assert read_json(*command)["training_overlap"] == "disjoint_filters"

    rows.assign(holdout=np.arange(ROW_COUNT) // 2 % 2).to_parquet(path, index=False)
    check_replaced_files_show_no_improvement(cluster, arguments)
    assert "--stable-holdout" in run_command(*command, exit_code=2).stderr
    rows.to_parquet(path, index=False)
    assert read_json(*command, "--stable-holdout")["is_improvement"]


@mark_open_bug("only an input that has replaced all training files is compared with the training rows")
@pytest.mark.parametrize("directory_name", ["data", "copy"])
def test_holdout_flag_that_was_redrawn_in_some_files_or_in_a_copy_shows_no_improvement(
    cluster, policies, tmp_path, directory_name
):
    rows = create_rows(3).assign(holdout=np.arange(ROW_COUNT) % 2)
    write_rows(tmp_path, rows)
    job = create_job(format=2, input={"filter": [{"column": "holdout", "op": "==", "value": 0}]})
    policy_path, _ = save_policy(cluster, write_job(tmp_path, job))
    (directory := tmp_path / directory_name).mkdir(exist_ok=True)
    rows.assign(holdout=1 - rows.holdout)[1000:].to_parquet(directory / "part1.parquet", index=False)
    arguments = [policies[0], policy_path, directory, "--filter=holdout == 1", "--value", *cluster.arguments]
    result = read_json("diff", *arguments)
    check_promise(not result["is_improvement"], result["training_overlap"])


def test_interval_admits_any_outcome_of_untested_treatment(cluster, policies, tmp_path):
    data = write_rows(tmp_path, create_rows(2).query("offer != 'b'"))
    result = read_json("diff", *policies, data, "--value", *cluster.arguments)
    row_count = sum(move["row_count"] for move in result["transitions"] if move["new"] == "b" != move["old"])
    assert result["unobserved_row_count"] == row_count > 0
    assert result["value_difference"]["upper"] - result["value_difference"]["lower"] > row_count / result["row_count"]
    assert not result["is_improvement"]


def test_compares_policy_that_lacks_a_treatment(cluster, policies, tmp_path):
    treatment = TREATMENT | {"values": ["control", "a"]}
    path = train_policy(cluster, tmp_path / "old", create_rows(0).query("offer != 'b'"), treatment=treatment)
    arguments = [write_rows(tmp_path, create_rows(2)), "--value", *cluster.arguments]
    forward = read_json("diff", path, policies[1], *arguments)["value_difference"]
    backward = read_json("diff", policies[1], path, *arguments)["value_difference"]
    assert forward["lower"] < 0.15 < forward["upper"]
    assert (forward["lower"], forward["upper"]) == pytest.approx((-backward["upper"], -backward["lower"]))


@pytest.mark.parametrize("checking_index", [0, 1])
def test_refuses_column_that_either_policy_checks(cluster, policies, tmp_path, checking_index):
    paths = list(policies)
    paths[checking_index] = train_policy(cluster, tmp_path / "policy", create_rows(0), features=["x", "id", "channel"])
    rows = create_rows(2)
    rows.loc[:2000, ["offer", "accepted"]] = ["a", 1]
    arguments = [write_rows(tmp_path, rows), "--value", *cluster.arguments]
    assert '"id"' in run_command("diff", *paths, *arguments, exit_code=2).stderr
    assert "not checked for confounding" in run_command("diff", *paths, *arguments, "--no-balance-check").stdout


def test_refuses_unknown_treatment(cluster, policies, tmp_path):
    write_job(tmp_path, {}, [replace_values(create_table(), "offer", {7: "c"})])
    assert '"c"' in run_command("diff", *policies, tmp_path / "data", "--value", *cluster.arguments, exit_code=2).stderr


@pytest.mark.parametrize(
    ("members", "message"),
    [
        ({"label": {"column": "accepted", "positive": 0, "negative": 1}}, "label.negative"),
        ({"treatment": TREATMENT | {"values": ["b", "a", "control"]}}, "the control"),
        ({"treatment": None, "cutoffs": None}, "both to have a treatment"),
    ],
)
def test_refuses_policies_whose_values_are_not_comparable(cluster, policies, tmp_path, members, message):
    path = train_policy(cluster, tmp_path, create_rows(0), **members)
    arguments = ["diff", policies[0], path, tmp_path / "data", *cluster.arguments]
    assert message in run_command(*arguments, "--value", exit_code=2).stderr
    assert read_json(*arguments)["row_count"] == ROW_COUNT


def test_python_returns_the_tables_of_the_command(cluster, policies, tmp_path):
    rows = create_rows(2)
    expected = read_json("diff", *policies, write_rows(tmp_path, rows), "--value", *cluster.arguments)
    comparison = exactsplit.compare_policies(*policies, rows, value=True, program=PROGRAM)
    assert comparison.document == expected
    assert comparison.is_improvement
    assert list(comparison.values.cutoff.fillna("")) == ["", "mail"]
    assert comparison.values.lower[0] == expected["value_difference"]["lower"]

    comparison = exactsplit.compare_policies(*policies, rows.drop(columns=["offer", "accepted"]), program=PROGRAM)
    assert list(comparison.transitions.groupby("cutoff", dropna=False).row_count.sum()) == [ROW_COUNT] * 2
    with pytest.raises(exactsplit.RefusedError, match="value=True"):
        assert comparison.is_improvement


def test_python_needs_the_holdout_filter_for_an_improvement(policies):
    rows = create_rows(2)
    job = create_job(format=2, input={"filter": [{"column": "id", "op": "<", "value": 6000}]})
    arguments = [policies[0], exactsplit.run_local_job(job, rows, program=PROGRAM).policy, rows]
    with pytest.warns(UserWarning, match="training rows"):
        assert not exactsplit.compare_policies(*arguments, value=True, program=PROGRAM).is_improvement
    comparison = exactsplit.compare_policies(*arguments, value=True, program=PROGRAM, options=["--filter=id >= 6000"])
    assert (comparison.is_improvement, comparison.document["training_overlap"]) == (True, "none")
