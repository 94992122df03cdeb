"""Training, evaluation and decisions on DataFrames."""

import json
from datetime import date, datetime, time
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute
import pytest
from exactsplit import RefusedError, apply_policy, compare_policies, evaluate_policy, run_local_job
from support.jobs import create_job, create_table, write_job
from support.program import PROGRAM, read_json

OPTIONS = ["--threads", "2", "--memory-limit", "1GiB"]


def train_policy(data, **members):
    return run_local_job(create_job(**members), data, program=PROGRAM, options=OPTIONS).policy


def compute_decisions(policy, data, *options):
    return apply_policy(policy, data, program=PROGRAM, options=[*OPTIONS, *options])


@pytest.fixture(scope="module")
def data():
    rows = create_table().to_pandas()
    channels = rows.channel.replace({"web": "7", "mail": "true"})
    return rows.assign(x=rows.x.mask(rows.index % 17 == 0), channel=channels.mask(rows.index % 13 == 0))


@pytest.fixture(scope="module")
def policy(data):
    return train_policy(data)


CONVERSIONS = {
    "boolean label": lambda data: data.astype({"accepted": bool}),
    "categorical boolean label": lambda data: data.astype({"accepted": "boolean"}).astype("category"),
    "objects": lambda data: data.astype({"accepted": bool}).astype(object),
    "nullable": lambda data: data.convert_dtypes(),
    "arrow": lambda data: data.convert_dtypes(dtype_backend="pyarrow"),
    "sparse": lambda data: data.astype({"x": "Sparse[float]", "accepted": "Sparse[bool]"}),
    "mixed categories": lambda data: data.assign(channel=data.channel.astype(object).replace({"7": 7.0, "true": True})),
    "mixed numbers": lambda data: data.assign(x=[(float, repr, Decimal)[row % 3](x) for row, x in enumerate(data.x)]),
    "unused columns": lambda data: data.assign(mail=pd.Timedelta(1), control=1j),
}


@pytest.mark.parametrize("name", CONVERSIONS)
def test_column_types_give_policy_and_evaluation_of_plain_types(data, policy, name):
    converted = CONVERSIONS[name](data)
    assert train_policy(converted) == policy
    with pytest.warns(UserWarning, match="match the training counts"):
        leaves = evaluate_policy(policy, converted, program=PROGRAM, options=OPTIONS).leaves
    pd.testing.assert_frame_equal(leaves.loc[:, :"positive_rate"], policy.leaves.loc[:, :"positive_rate"])


@pytest.mark.parametrize("column_type", [object, "category"])
def test_refuses_float_among_strings_that_may_be_a_version_with_final_zeros(column_type):
    rows = pd.DataFrame({"app_version": ["1.8", "1.10", "1.9"] * 20, "y": [0, 1, 0] * 20})
    job = {"label": {"column": "y"}, "features": ["app_version"], "categorical": ["app_version"]}
    policy = run_local_job(job | {"tree": {"min_leaf_rows": 1}}, rows, program=PROGRAM, options=OPTIONS).policy

    def list_leaves(cells, *options):
        batch = pd.DataFrame({"app_version": cells}, dtype=column_type)
        return compute_decisions(policy, batch, *options).leaf.tolist()

    assert list_leaves(["1.10", "2.0.1", 1.9]) == [2, 3, 3]
    assert list_leaves(["1.10", "2.0.1", 1.1], "--distinct-spellings") == [2, 3, 3]
    with pytest.raises(RefusedError, match=r'value "1\.1".* spells its category "1\.10"'):
        list_leaves(["1.10", "2.0.1", 1.1])


@pytest.mark.parametrize("column_type", [object, "category", "str"])
def test_column_of_the_type_text_needs_strings(column_type):
    rows = pd.DataFrame({"build": pd.Series(["1.1", "1.10", None] * 20, dtype=column_type), "y": [1, 0, 0] * 20})
    job = {"label": {"column": "y"}, "features": ["build"], "categorical": ["build"], "tree": {"min_leaf_rows": 1}}
    with pytest.raises(RefusedError, match="declare it in types"):
        run_local_job(job, rows, program=PROGRAM, options=OPTIONS)
    policy = run_local_job(job | {"types": {"build": "text"}}, rows, program=PROGRAM, options=OPTIONS).policy
    assert compute_decisions(policy, rows).leaf.tolist() == [2, 3, 3] * 20
    for cells in ([1.10, 1.9], [1.10, "1.2.3"], pd.Categorical([1.10, "1.2.3"])):
        with pytest.raises(RefusedError, match="has no spelling"):
            compute_decisions(policy, pd.DataFrame({"build": cells}))


@pytest.mark.parametrize("column_type", ["category", "interval", object])
def test_intervals_are_categories_with_their_text(data, column_type):
    intervals = pd.cut(data.x, [-9.5, 0, 9.5])
    policy = train_policy(data.assign(channel=intervals.astype(column_type)), features=["channel"])
    texts = ["(-9.5, 0.0]", "(0.0, 9.5]"]
    assert policy.nodes.category[0] in texts
    assert policy == train_policy(data.assign(channel=intervals.cat.rename_categories(texts)), features=["channel"])


def test_intervals_give_policy_of_the_frames_csv_file(cluster, data, tmp_path):
    rows = data.assign(channel=pd.cut(data.x, [-np.inf, 0, np.inf]))
    job_path = write_job(tmp_path, create_job(features=["channel"]))
    rows.to_csv(tmp_path / "data/rows.csv", index=False)
    assert train_policy(rows, features=["channel"]).content.decode() == cluster.compute_policy(job_path)


@pytest.mark.parametrize("trains_on_floats", [False, True])
def test_intervals_match_whether_or_not_their_bounds_became_floats(data, trains_on_floats):
    rows = data.dropna()
    frames = [rows.assign(channel=pd.cut(rows.x, np.array([-9, 0, 9], dtype))) for dtype in (int, float)]
    policy = train_policy(frames[trains_on_floats], features=["channel"])
    pd.testing.assert_frame_equal(*(compute_decisions(policy, frame[:8]) for frame in frames))
    condition = {"column": "channel", "op": "==", "value": "(0, 9]"}
    policy = train_policy(frames[trains_on_floats], input={"filter": [condition]})
    assert policy.document["row_count"] == (rows.x > 0).sum()


@pytest.fixture(scope="module")
def interval_frames(data):
    """The same intervals, with integer and with float bounds."""
    rows = data.dropna()
    return [rows.assign(channel=pd.cut(rows.x, np.array([-9, 0, 9], dtype))) for dtype in (int, float)]


@pytest.mark.parametrize("text", ["(0, 9]", "(0.0, 9.0]"])
@pytest.mark.parametrize("frame_index", [0, 1])
def test_intervals_match_options_and_missing_values(interval_frames, tmp_path, frame_index, text):
    rows = interval_frames[frame_index]
    policy = train_policy(rows, features=["channel"])
    decisions = compute_decisions(policy, rows, "--allow-drift", "--filter", f'channel != "{text}"')
    assert list(decisions.index) == list(rows.index[rows.x <= 0])
    job_path = tmp_path / "job.json"
    job_path.write_text(json.dumps({"input": {"filter": [{"column": "channel", "op": "!=", "value": text}]}}))
    assert compute_decisions(
        train_policy(rows, features=["x"], categorical=[]), rows, "--allow-drift", f"--job={job_path}"
    ).index.equals(decisions.index)
    masked_policy = train_policy(rows.assign(channel=rows.channel.mask(rows.x > 0)), features=["channel"])
    missing_texts = [text]
    if (frame_text := str(rows.channel.cat.categories[1])) != text:
        with pytest.raises(RefusedError, match="which missing_values spells differently"):
            train_policy(rows, features=["channel"], missing_values={"channel": missing_texts})
        missing_texts.append(frame_text)
    policy = train_policy(rows, features=["channel"], missing_values={"channel": missing_texts})
    pd.testing.assert_frame_equal(policy.nodes, masked_policy.nodes)


@pytest.mark.parametrize("frozen_index", [0, 1])
def test_intervals_must_have_the_spelling_of_a_cited_manifest(interval_frames, frozen_index):
    policy = train_policy(interval_frames[frozen_index], features=["channel"])
    manifest = policy.document["manifest"]
    assert train_policy(interval_frames[frozen_index], features=["channel"], manifest=manifest) == policy
    with pytest.raises(RefusedError, match="but the manifest spells that interval"):
        train_policy(interval_frames[1 - frozen_index], features=["channel"], manifest=manifest)


def test_refuses_feature_with_two_spellings_of_an_interval(interval_frames):
    rows = pd.concat([frame.astype({"channel": object}) for frame in interval_frames])
    with pytest.raises(RefusedError, match="one interval of column 'channel' is spelled both"):
        train_policy(rows, features=["channel"])
    expected_policy = train_policy(pd.concat([interval_frames[1]] * 2), features=["channel"])
    assert train_policy(rows.astype({"channel": "interval[float64]"}), features=["channel"]) == expected_policy


def test_two_spellings_of_an_interval_are_one_stratum(interval_frames):
    rows = pd.concat([frame.astype({"channel": object}) for frame in interval_frames])
    members = {"features": ["x"], "categorical": [], "treatment": create_job()["treatment"] | {"strata": "channel"}}
    assert train_policy(rows, **members) == train_policy(pd.concat([interval_frames[0]] * 2), **members)


def test_refuses_fixed_split_with_other_spelling_of_an_interval(interval_frames):
    tree = {
        "max_depth": 1,
        "fixed_splits": [{"node": 1, "feature": "channel", "category": "(0, 9]", "missing": "right"}],
    }
    assert train_policy(interval_frames[0], features=["channel"], tree=tree).nodes.category[0] == "(0, 9]"
    with pytest.raises(RefusedError, match="one interval of column 'channel' is spelled both"):
        train_policy(interval_frames[1], features=["channel"], tree=tree)


def test_intervals_match_declared_treatments(interval_frames):
    treatment = {"column": "channel", "values": ["(-9, 0]", "(0, 9]"], "check_balance": False}
    members = {"treatment": treatment, "features": ["x"], "categorical": [], "cutoffs": []}
    assert train_policy(interval_frames[0], **members) == train_policy(interval_frames[1], **members)


def test_intervals_beside_text_match_a_policy(interval_frames):
    frames = [rows.assign(channel=rows.channel.cat.add_categories("unknown")) for rows in interval_frames]
    policy = train_policy(frames[0], features=["channel"])
    pd.testing.assert_frame_equal(*(compute_decisions(policy, rows) for rows in frames))


@pytest.mark.parametrize("texts", [["plan (v1.0)", "plan (v1)"], ["(v1.0)", "(v1)"]])
def test_texts_beside_an_interval_stay_distinct(data, texts):
    policies = [
        train_policy(data.assign(channel=pd.Categorical([interval, *texts] * 400)), features=["channel"])
        for interval in (pd.Interval(0, 5), "(0, 5]")
    ]
    assert policies[0] == policies[1]


def test_reader_version_3_keeps_its_spelling_of_intervals(interval_frames):
    policies = [train_policy(rows, features=["channel"], input={"reader_version": 3}) for rows in interval_frames]
    assert policies[0] == policies[1]


@pytest.mark.parametrize("uses_csv_texts", [False, True])
def test_earlier_policy_with_distinct_spellings_routes_mixed_bounds_as_in_training(interval_frames, uses_csv_texts):
    rows = pd.concat([frame.astype({"channel": object}) for frame in interval_frames])
    members = {"features": ["channel"], "input": {"reader_version": 3}}
    policy = train_policy(rows, **members)
    if uses_csv_texts:
        rows = rows.assign(channel=list(map(str, rows.channel)))
    else:
        with pytest.raises(RefusedError, match="is spelled both"):
            compute_decisions(policy, rows, "--distinct-spellings", "--allow-drift")
        rows = rows.assign(channel=[str(cell).replace(".0", "") for cell in rows.channel])
    decisions = compute_decisions(policy, rows, "--distinct-spellings", "--allow-drift")
    assert decisions.leaf.value_counts().to_dict() == policy.leaves.groupby("leaf").row_count.sum().to_dict()


def test_earlier_policy_does_not_show_whether_its_intervals_had_mixed_bounds(interval_frames):
    members = {"features": ["channel"], "input": {"reader_version": 3}}
    mixed_rows = pd.concat([frame.astype({"channel": object}) for frame in interval_frames])
    text_rows = pd.concat([interval_frames[0].astype({"channel": str})] * 2)
    assert train_policy(mixed_rows, **members) == train_policy(text_rows, **members)


def test_earlier_policy_with_missing_interval_needs_its_spelling(interval_frames):
    rows = interval_frames[1]
    members = {"features": ["channel"], "missing_values": {"channel": ["(0, 9]"]}, "input": {"reader_version": 3}}
    policy = train_policy(rows, **members)
    with pytest.raises(RefusedError, match="spell the values as in training"):
        compute_decisions(policy, rows)
    rows = rows.assign(channel=rows.channel.cat.rename_categories(["(-9, 0]", "(0, 9]"]))
    pd.testing.assert_frame_equal(compute_decisions(policy, rows), compute_decisions(policy, interval_frames[0]))


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="a policy does not record which spelling its rows had")
def test_earlier_policy_with_missing_interval_routes_its_training_rows(interval_frames):
    members = {"features": ["channel"], "missing_values": {"channel": ["(0, 9]"]}, "input": {"reader_version": 3}}
    policy = train_policy(interval_frames[1], **members)
    decisions = compute_decisions(policy, interval_frames[1])
    pd.testing.assert_frame_equal(decisions, compute_decisions(policy, interval_frames[0]))


def test_evaluation_needs_no_function_of_recent_pyarrow(data, policy, monkeypatch):
    monkeypatch.delattr(pa, "uuid")
    rows = data[::2].assign(notes=None, rounded=pd.array([100] * 600, pd.ArrowDtype(pa.decimal128(5, -2))))
    assert evaluate_policy(policy, rows, program=PROGRAM, options=OPTIONS).document["row_count"] == 600


def test_intervals_match_strata_of_a_policy(interval_frames):
    policy = train_policy(
        interval_frames[0], features=["x"], categorical=[], treatment=create_job()["treatment"] | {"strata": "channel"}
    )
    pd.testing.assert_frame_equal(*(compute_decisions(policy, rows) for rows in interval_frames))


def test_compares_policies_with_two_spellings_of_an_interval(interval_frames):
    policies = [train_policy(rows, features=["channel"]) for rows in interval_frames]
    comparison = compare_policies(*policies, interval_frames[0], program=PROGRAM, options=OPTIONS)
    assert comparison.document["changed_row_count"] == 0


def test_refuses_to_compare_policies_with_two_spellings_of_a_missing_interval(interval_frames):
    policies = [
        train_policy(rows, features=["channel"], missing_values={"channel": [text]})
        for rows, text in zip(interval_frames, ("(0, 9]", "(0.0, 9.0]"), strict=True)
    ]
    with pytest.raises(RefusedError, match="which missing_values spells differently"):
        compare_policies(*policies, interval_frames[0], program=PROGRAM, options=OPTIONS)


def test_refuses_to_compare_policies_with_two_spellings_of_an_interval(interval_frames):
    policies = [train_policy(rows, features=["channel"]) for rows in interval_frames]
    with pytest.raises(RefusedError, match="one interval of column 'channel' is spelled both"):
        compare_policies(*policies, interval_frames[0], program=PROGRAM, options=[*OPTIONS, "--distinct-spellings"])


@pytest.mark.parametrize(
    ("sparse_type", "values"),
    [
        (pd.SparseDtype("uint64", 0), [2**63 + 1, 2**63 + 2, 0]),
        (pd.SparseDtype("int64", np.nan), [2**60 + 1, 2**60 + 2, np.nan]),
        (pd.SparseDtype(bool, np.nan), [True, False, np.nan]),
    ],
    ids=str,
)
def test_sparse_column_keeps_its_values(data, sparse_type, values):
    cells = pd.Series([values[0 if x > 0 else 1 if x < 0 else 2] for x in data.x], dtype=object)
    sparse_cells = pd.arrays.SparseArray(cells.to_numpy(), dtype=sparse_type)
    policy = train_policy(data.assign(channel=sparse_cells), features=["channel"])
    assert policy.nodes.category[0] in [str(value).lower() for value in values[:2]]
    assert policy == train_policy(data.assign(channel=cells), features=["channel"])


def test_sparse_floats_stay_numbers(data, policy):
    amounts = pd.arrays.SparseArray(np.where(data.x > 0, 0.5, 0).astype("f4"), fill_value=0)
    decisions = compute_decisions(policy, data.assign(amount=amounts), "--key=amount")
    assert list(decisions.amount) == list(amounts)


@pytest.mark.parametrize("data_type", [pa.string_view(), pa.binary_view()], ids=str)
def test_reads_arrow_views(data, policy, data_type):
    channels = pd.arrays.ArrowExtensionArray(pa.array(data.channel).cast(data_type))
    assert train_policy(data.assign(channel=channels)) == policy


def test_refuses_mix_of_dates_and_datetimes(data):
    cells = [date(2023, 6, 30), datetime(2023, 6, 30, 15)] * (len(data) // 2)
    condition = {"column": "sent", "op": "<", "value": "2023-06-30T12:00:00"}
    with pytest.raises(RefusedError, match="'sent'.* mixes dates and datetimes"):
        train_policy(data.assign(sent=cells), input={"filter": [condition]})
    dates = [cells[0], pd.NaT] * (len(data) // 2)
    assert train_policy(data.assign(sent=dates), input={"filter": [condition]}).document["row_count"] == len(data) // 2


@pytest.mark.parametrize("key_type", ["Int64", "UInt64"])
def test_integer_keys_with_a_missing_value_stay_exact(data, policy, key_type):
    keys = pd.Series([pd.NA, *range(2**60 + 1, 2**60 + len(data))], dtype=key_type, name="id")
    pd.testing.assert_series_equal(compute_decisions(policy, data.assign(id=keys), "--key", "id").id, keys)


def test_policy_is_returned_although_options_write_it_to_a_file(data, policy, tmp_path):
    options = [*OPTIONS, "--output", str(tmp_path / "policy.json")]
    assert run_local_job(create_job(), data, program=PROGRAM, options=options).policy == policy


@pytest.mark.parametrize("options", [["--output", "/dev/null"], ["--output=/dev/null"], ["--output=/dev/stderr"]])
def test_policy_is_returned_although_options_write_it_to_a_stream(data, policy, options, capfd):
    assert run_local_job(create_job(), data, program=PROGRAM, options=[*options, *OPTIONS]).policy == policy
    assert (policy.content.decode() in capfd.readouterr().err) == options[-1].endswith("stderr")


def test_integer_column_names_are_text(data):
    renamed = data.rename(columns={"x": 0, "channel": 1, "accepted": 2})
    policy = train_policy(renamed, features=pd.Index([0, 1]), categorical=[1], label={"column": 2}, cutoffs=None)
    assert policy.nodes.feature[0] == "0"
    expected = policy.leaves.groupby("leaf").row_count.sum().to_dict()
    assert compute_decisions(policy, renamed).leaf.value_counts().to_dict() == expected


@pytest.mark.parametrize("types", [(bool, int), (int, np.bool_), (float, bool), (bool, str)])
def test_label_may_mix_booleans_with_numbers(data, policy, types):
    labels = pd.Series([types[index % 2](value) for index, value in enumerate(data.accepted)], dtype=object)
    assert train_policy(data.assign(accepted=labels)) == policy


def test_declared_boolean_labels_stay_booleans(data, policy):
    label = {"column": "accepted", "negative": False, "positive": True}
    pd.testing.assert_frame_equal(train_policy(data.astype({"accepted": bool}), label=label).leaves, policy.leaves)


@pytest.mark.parametrize("value", [pd.Timedelta(days=1), pd.Timestamp("2020-01-01"), 1j, object()])
def test_refuses_unsupported_column_by_name(data, value):
    with pytest.raises(RefusedError, match="column ['\"]x['\"]"):
        train_policy(data.assign(x=value))


def test_refuses_duplicate_and_absent_columns(data, policy):
    with pytest.raises(RefusedError, match="two columns have the name 'x'"):
        compute_decisions(policy, pd.concat([data, data.x], axis=1))
    with pytest.raises(RefusedError, match='"x"'):
        compute_decisions(policy, data.drop(columns="x"))


def test_evaluation_equals_that_of_command_line(policy, tmp_path):
    table, policy_path = create_table(seed=1), tmp_path / "policy.json"
    write_job(tmp_path, {}, [table])
    policy.write_file(policy_path)
    evaluation = evaluate_policy(policy_path, table.to_pandas(), program=PROGRAM, options=OPTIONS)
    expected = read_json("evaluate", policy_path, tmp_path / "data", *OPTIONS)
    assert evaluation.document == expected
    assert evaluation.values.loc["policy"].to_dict() == expected["value"]["policy"]
    assert evaluation.leaves.uplift_upper[1] == expected["leaves"][0]["uplift"][1]["upper"]
    assert evaluation.cutoffs.row_count.tolist() == [(table["x"].to_numpy() > policy.cutoffs.threshold[0]).sum()]


@pytest.mark.filterwarnings("error")
def test_evaluation_reports_training_overlap(data):
    rows = data.assign(holdout=np.arange(len(data)) % 2)
    policy = train_policy(rows, input={"filter": [{"column": "holdout", "op": "==", "value": 0}]})
    arguments = {"program": PROGRAM, "options": [*OPTIONS, "--filter", "holdout == 1"]}
    assert repr(evaluate_policy(policy, rows, **arguments)) == "Evaluation(row_count=600, training_overlap='none')"
    with pytest.warns(UserWarning, match="not verified as a holdout"):
        evaluation = evaluate_policy(policy, rows.assign(holdout=np.arange(len(data)) // 600), **arguments)
    assert evaluation.training_overlap == "disjoint_filters"


def test_training_and_evaluation_read_check_columns(data):
    rows = data.assign(sent=pd.Timestamp("2025-03-01") + pd.to_timedelta(np.arange(len(data)) % 9, "D"))
    policy = train_policy(rows, treatment=create_job()["treatment"] | {"check_columns": ["sent"]})
    with pytest.warns(UserWarning, match="training"):
        evaluation = evaluate_policy(policy, rows, program=PROGRAM, options=OPTIONS)
    assert "sent" in evaluation.document["checked_columns"]


@pytest.mark.filterwarnings("ignore:.*training")
@pytest.mark.parametrize("cell", [pd.Timedelta(1), time(1), [1], {"a": 1}], ids=str)
def test_evaluation_lists_column_of_unsupported_type_as_unchecked(data, policy, cell):
    rows = data.assign(other=[cell] * len(data))
    for table in (rows, pa.table(rows)):
        evaluation = evaluate_policy(policy, table, program=PROGRAM, options=OPTIONS)
        assert evaluation.document["unchecked_columns"] == ["other"]


@pytest.mark.parametrize("kind", ["json", "bool8", "run ends", "index", "unnamed index"])
def test_evaluation_checks_encoded_column_and_index(data, policy, kind):
    rows = data.assign(accepted=(data.offer == "a").astype(int))
    flags = pa.array(rows.accepted, pa.int8())
    tables = {
        "json": pa.table(rows).append_column("other", flags.cast(pa.string()).cast(pa.json_())),
        "bool8": pa.table(rows).append_column("other", flags.cast(pa.bool8())),
        "run ends": pa.table(rows).append_column("other", pyarrow.compute.run_end_encode(flags.cast(pa.int64()))),
        "index": rows.set_index(rows.accepted.rename("other")),
        "unnamed index": rows.set_index(pd.to_datetime(rows.accepted.to_numpy(), unit="D")),
    }
    with pytest.raises(RefusedError, match="other|__index_level_0__"):
        evaluate_policy(policy, tables[kind], program=PROGRAM, options=OPTIONS)


@pytest.mark.filterwarnings("ignore:.*training")
@pytest.mark.parametrize("offer_type", [object, "string", "category"])
def test_evaluation_omits_unnamed_index_level_that_repeats_column(data, policy, offer_type):
    rows = pd.concat(dict(iter(data.groupby("offer", observed=True)))).astype({"offer": offer_type})
    rows.insert(0, "half", np.float16(1))
    rows.insert(0, "vector", [np.zeros(2)] * len(rows))
    evaluations = [
        evaluate_policy(policy, table, program=PROGRAM, options=OPTIONS) for table in (rows, rows.droplevel(0))
    ]
    assert evaluations[0].document["checked_columns"] == evaluations[1].document["checked_columns"]
    assert evaluations[0].values.equals(evaluations[1].values)


@pytest.mark.filterwarnings("ignore:.*training")
@pytest.mark.parametrize("options", [["--exclude=delay"], ["--exclude", "delay"]])
def test_evaluation_accepts_excluded_column_of_any_type(data, policy, options):
    rows = data.assign(delay=pd.Timedelta(1))
    evaluation = evaluate_policy(policy, rows, program=PROGRAM, options=[*OPTIONS, *options])
    assert (evaluation.document["excluded_columns"], evaluation.document["unchecked_columns"]) == (["delay"], [])


def test_evaluation_refuses_confounding_by_feature_without_split(data):
    policy = train_policy(data, tree={"max_depth": 0}, cutoffs=[])
    control, *_, treatment = policy.document["settings"]["treatment"]["values"]
    is_changed = data.x > 0
    confounded = data.assign(
        offer=data.offer.mask(is_changed & (data.offer == control), treatment),
        accepted=is_changed.astype(int),
    )
    with pytest.raises(RefusedError, match='"x"'):
        evaluate_policy(policy, confounded, program=PROGRAM, options=OPTIONS)


def test_decisions_keep_order_and_duplicate_index_across_parts(data):
    policy = train_policy(data.dropna(), tree={"max_depth": 1})
    random = np.random.default_rng(2)
    rows = pd.DataFrame({"x": random.normal(size=600_000), "id": random.integers(99, size=600_000)}).set_index("id")
    decisions = compute_decisions(policy, rows)
    pd.testing.assert_index_equal(decisions.index, rows.index)
    assert np.array_equal(decisions.leaf, np.where(rows.x <= policy.nodes.threshold[0], 2, 3))
    assert np.array_equal(decisions.cutoff_mail, rows.x > policy.cutoffs.threshold[0])


def test_decisions_cover_rows_that_pass_filters(data):
    rows = data.assign(holdout=data.index % 2, tier=data.index % 3)
    policy = train_policy(rows, input={"filter": [{"column": "holdout", "op": "==", "value": 0}]})
    decisions = compute_decisions(policy, rows, "--filter", "holdout == 1", "--filter=tier==0")
    assert decisions.index.tolist() == list(range(3, 1200, 6))
    assert len(compute_decisions(policy, data, "--no-filter")) == 1200


def test_severe_drift_is_refused_or_becomes_python_warning(data, policy):
    with pytest.raises(RefusedError, match=r"severe drift.*--allow-drift"):
        compute_decisions(policy, data.assign(x=data.x + 100))
    with pytest.warns(UserWarning, match="population stability index"):
        compute_decisions(policy, data.assign(x=data.x + 100), "--allow-drift")


def test_refuses_file_that_is_not_a_policy(data, tmp_path):
    for path in (write_job(tmp_path, create_job()), tmp_path / "absent.json"):
        with pytest.raises(RefusedError, match="cannot load the policy"):
            compute_decisions(path, data)
