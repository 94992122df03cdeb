"""Inputs, a base job, and variations of each key of the job file that change which rows or cells the job has."""

import delta_logs
import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

OFFERS = ["control", "a", "b"]
FEATURES = ["x", "z", "channel", "code", "price", "dirty", "extra", "rate"]
CATEGORICAL = ["channel", "code", "rate"]
SCORES = ["risk", "score", "defaulted", "day"]
RISK_CONDITION = {"column": "risk", "op": "<", "value": 80}
DAY_CONDITION = {"column": "day", "op": "!=", "value": 1}
TRAINING_CONDITION = {"column": "holdout", "op": "<", "value": 7}
HOLDOUT_CONDITION = TRAINING_CONDITION | {"op": ">="}
FILTER = [RISK_CONDITION, DAY_CONDITION, TRAINING_CONDITION]
CUTOFF = {"name": "mail", "score": "score", "select": "above", "objective": "volume", "max_selected_fraction": "0.5"}
UPLIFT_CUTOFF = CUTOFF | {"objective": "uplift", "min_z_score": 1}
SHARE_LIMIT = {"treatments": ["a"], "max_share": "0.2"}
OUTCOME = {"label": None, "outcome": {"column": "profit", "resolution": 1}}
PROPENSITY = {"treatment": {"column": "second_offer", "propensity_column": "propensity"}}
# Runner replaces these by values that only a cluster or the input can supply.
NEW_DIGEST = "0" * 64
ROW_COUNT = -1


def create_rows(row_count, random):
    """Only `price` and `propensity` have a separator, so that other CSV number formats leave a valid input."""

    def draw_integers(end):
        return np.where(random.random(row_count) < 0.1, -999, random.integers(end, size=row_count))

    x, z, risk = random.integers(-9, 10, row_count), draw_integers(5), draw_integers(100)
    offers = random.choice(OFFERS, row_count)
    channels = random.choice(["web", "mail", "café", "-999"], row_count)
    prices = random.choice(["1.500", "2.250", "7"], row_count)
    effects = (offers == "a") * (0.3 * (x > 0) + 0.2 * (z < 0)) + (offers == "b") * 0.3 * (channels == "café")
    labels = random.random(row_count) < 0.15 + effects + 0.2 * (prices == "7") * (offers != "control")
    scores = draw_integers(3000)
    probabilities = np.where(scores[:, None] > 1500, [0.7, 0.15, 0.15], [0.2, 0.4, 0.4])
    second_indices = (random.random((row_count, 1)) > probabilities.cumsum(1)[:, :-1]).sum(1)
    return pa.table(
        {
            "x": x,
            "z": z,
            "channel": channels,
            "code": random.choice(["1", "2.0", "7"], row_count),
            "price": prices,
            "dirty": np.where(risk >= 90, "bad", random.integers(4, size=row_count).astype(str)),
            "extra": random.integers(3, size=row_count),
            "risk": risk,
            "score": scores,
            "holdout": random.integers(10, size=row_count),
            "region": random.choice(["north", "south", "-999"], row_count),
            "customer": random.integers(2 * row_count, size=row_count),
            "offer": offers,
            "second_offer": np.array(OFFERS)[second_indices],
            "accepted": labels.astype(int),
            "defaulted": (random.random(row_count) < 0.2).astype(int),
            "profit": labels * random.integers(1, 200, row_count),
            "weight": random.integers(1, 4, row_count),
            "propensity": probabilities[np.arange(row_count), second_indices].astype(str),
        }
    )


def write_input(directory, layout, random):
    """Returns the row count. The layout "sorted" has a stripe that is large enough to be sorted by treatment.

    In the layout "shared", all days form one such stripe, so filters prune parts of it.
    """
    log = delta_logs.DeltaLog(directory) if layout == "delta" else None
    row_count = 0
    for day, rate in enumerate(["1.10", "1.25", "1.25", "1.10"]):
        table = create_rows(
            70_000 if layout == "sorted" and day == 0 else 16_500 if layout == "shared" else 1500, random
        )
        row_count += table.num_rows
        path = directory / f"day={day}/rate={rate}/rows.{'csv' if layout == 'csv' else 'parquet'}"
        if log:
            if day == 0:
                types = {field.name: "string" if field.type == pa.string() else "long" for field in table.schema}
                metadata = delta_logs.create_metadata(types | {"day": "long", "rate": "string"}, ["day", "rate"])
                log.commit_actions(delta_logs.create_protocol(), metadata)
            log.commit_actions(log.write_file(f"{day}.parquet", table, {"day": str(day), "rate": rate}))
            continue
        path.parent.mkdir(parents=True)
        write_table = pyarrow.csv.write_csv if layout == "csv" else pyarrow.parquet.write_table
        write_table(table.drop_columns("extra") if day == 3 else table, path)
    return row_count


def create_base_job(directory, layout):
    """Each rule that depends on other keys is in use, so that one further change shows a key that omits it."""
    job = {
        "input": {
            "paths": [str(directory)],
            "filter": FILTER,
            "optional_columns": ["extra"],
            "text_partitions": ["rate"],
        },
        "label": {"column": "accepted"},
        "treatment": {"column": "offer", "values": OFFERS},
        "features": FEATURES + [" defaulted"] * (layout == "csv"),
        "categorical": CATEGORICAL,
        "missing_values": {"*": [-999]},
        "tree": {"criterion": "euclidean", "max_depth": 2, "min_leaf_rows": 60, "min_z_score": 1},
        "cutoffs": [CUTOFF],
    }
    return apply_patch(job, {"input": {"text_partitions": None}}) if layout == "delta" else job


def apply_patch(document, patch):
    """Merges objects, calls a function with the previous value, and removes a key for None."""
    if callable(patch):
        return patch(document)
    if not isinstance(patch, dict):
        return patch
    merged = dict(document) if isinstance(document, dict) else {}
    for key, value in patch.items():
        merged[key] = apply_patch(merged.get(key), value)
    return {key: value for key, value in merged.items() if value is not None}


def add_names(*names):
    return lambda previous: [*(previous or []), *(name for name in names if name not in (previous or []))]


def remove_name(name):
    return lambda previous: [other for other in previous or [] if other != name]


def replace_filter(*conditions):
    return {"input": {"filter": list(conditions) or None}}


def vary_members(path, values_by_key, context=None):
    """Returns variations that set one member each of the object at `path`, in a job that `context` has patched."""
    variations = {}
    for key, values in values_by_key.items():
        for value in values:
            patch = {key: value}
            for name in reversed(path.split(".") if path else []):
                patch = {name: patch}
            variations.setdefault(f"{path}.{key}".lstrip("."), []).append([context or {}, patch])
    return variations


def vary_cutoff(values_by_key, cutoff=CUTOFF):
    return {
        f"cutoffs[].{key}": [[{"cutoffs": [cutoff | {key: value}]}] for value in values]
        for key, values in values_by_key.items()
    }


# By key of the job file: lists of patches, each of which turns the base job into a neighbor.
VARIATIONS = {
    "format": [[{"format": 1, "missing_values": None}], [{"format": 2}]],
    "input.filter": [
        [replace_filter()],
        [replace_filter(RISK_CONDITION)],
        [replace_filter(RISK_CONDITION | {"op": "<="}, DAY_CONDITION, TRAINING_CONDITION)],
        [replace_filter(RISK_CONDITION | {"value": 95}, DAY_CONDITION, TRAINING_CONDITION)],
        [replace_filter(RISK_CONDITION, DAY_CONDITION | {"value": 2}, TRAINING_CONDITION)],
        [replace_filter(RISK_CONDITION, DAY_CONDITION | {"op": "in", "value": [0, 3]})],
        [replace_filter(*FILTER, {"column": "z", "op": "<", "value": 3})],
        [replace_filter(*FILTER, {"column": "code", "op": "in", "value": ["2", "7"]})],
        [replace_filter(*FILTER, {"column": "region", "op": "!=", "value": "north"})],
    ],
    "input.replay": [[{"input": {"replay": True, "reader_version": version}}] for version in (4, 5)],
    "label.negative": [[{"label": {"negative": 1, "positive": 0}}]],
    "label.positive": [[{"label": {"positive": 2}}]],
    "outcome.column": [[OUTCOME], [OUTCOME, {"outcome": {"column": "defaulted"}}]],
    "outcome.resolution": [[OUTCOME, {"outcome": {"resolution": 10}}]],
    "treatment.propensity_column": [
        [PROPENSITY],
        [PROPENSITY, {"weight_column": "weight"}],
        [PROPENSITY, {"weight_column": "weight", "cutoffs": [UPLIFT_CUTOFF | {"max_selected_fraction": 1}]}],
    ],
    "features": [
        [{"features": add_names("risk")}],
        [{"features": add_names("day")}],
        [{"features": remove_name("z")}],
        [{"features": remove_name("rate"), "categorical": remove_name("rate")}],
    ],
    "missing_values": [
        [{"missing_values": None}],
        [{"missing_values": {"*": [-999, 0, "bad"]}}],
        *([{"missing_values": {name: texts}}] for name, texts in [("risk", [-999]), ("z", []), ("channel", ["web"])]),
        [{"missing_values": {"day": [2]}}],
    ],
    "treatment.strata": [
        [{"treatment": {"strata": "region"}}],
        [{"treatment": {"strata": "region"}, "missing_values": {"region": ["south"]}}],
        [{"treatment": {"strata": "rate"}, "features": remove_name("rate"), "categorical": remove_name("rate")}],
    ],
    **vary_members(
        "",
        {
            "weight_column": ["weight"],
            "categorical": [add_names("z"), remove_name("code")],
            "types": [{"code": "text"}, {"code": "number"}, {"rate": "number"}, {"day": "number"}],
            "max_bins": [3],
            "manifest": [NEW_DIGEST, None],
            "fingerprint_version": [1],
            "payoffs": [{name: {"negative": -index, "positive": 9} for index, name in enumerate(OFFERS)}],
            "min_treatment_rows": [50],
        },
    ),
    **vary_members(
        "input",
        {
            "paths": [lambda paths: [f"{paths[0]}/day={day}" for day in (0, 1, 3)]],
            "reader_version": [1, 3, 4, 5],
            "expected_row_count": [ROW_COUNT, 5],
            "inventory": [NEW_DIGEST],
            "allowed_prefixes": [["/"]],
            "snapshot": [{"version": 3}],
            "optional_columns": [None],
            "text_partitions": [None, ["day", "rate"]],
            "typed_partitions": [{"rate=1.25": "1.10"}, {"day=2": "1"}],
        },
    ),
    **vary_members(
        "input.csv",
        {
            "delimiter": [",", ";"],
            "decimal_separator": [","],
            "number_symbols": [["$"]],
            "escape": ["\\"],
            "encoding": ["windows-1252"],
            "header_line": [1, 2],
            "footer_line_count": [1],
            "unnamed_field": ["first"],
            "concatenated": [False],
        },
    ),
    **vary_members("input.csv", {"thousands_separator": ["."]}, {"input": {"csv": {"decimal_separator": ","}}}),
    **vary_members("label", {"column": ["defaulted"]}),
    **vary_members(
        "treatment",
        {
            "column": ["second_offer"],
            "values": [OFFERS[::-1], OFFERS[:2]],
            "check_balance": [False],
            "check_columns": [["risk"], ["region", "customer"], ["profit"]],
            "after_columns": [["profit"]],
            "subject_column": ["customer"],
        },
    ),
    **vary_members("treatment", {"costs": [{"a": 20}]}, OUTCOME),
    **vary_members(
        "tree",
        {
            "criterion": ["auto", "payoff"],
            "max_depth": [0, 4],
            "min_leaf_rows": [400],
            "min_z_score": [3],
            "runner_up_count": [3],
            "fixed_splits": [
                [{"node": 1, "feature": "z", "threshold": 1, "missing": side}] for side in ("left", "right")
            ],
        },
    ),
    **vary_members(
        "constraints",
        {
            "limits": [[SHARE_LIMIT], [SHARE_LIMIT, {"column": "defaulted", "max_rate": "0.25"}]],
            "min_z_score": [1],
        },
        {"constraints": {"limits": [SHARE_LIMIT]}},
    ),
    **vary_members(
        "constraints",
        {"score": ["risk", "score"], "select": ["at_or_below"]},
        {"constraints": {"limits": [SHARE_LIMIT], "score": "risk", "select": "above"}},
    ),
    **vary_cutoff(
        {
            "name": ["call"],
            "score": ["risk", "z"],
            "select": ["at_or_below"],
            "objective": ["uplift"],
            "scope": ["leaf"],
            "min_selected_rows": [900],
            "min_selected_fraction": ["0.4"],
            "max_selected_fraction": ["0.2"],
            "min_positive_rate": ["0.3"],
            "max_positive_rate": ["0.3"],
        }
    ),
    **vary_cutoff({"treatment": ["b"], "min_z_score": [3]}, UPLIFT_CUTOFF),
    **vary_cutoff({"rate_z_score": [2]}, CUTOFF | {"min_positive_rate": "0.2"}),
}
