"""Policies, evaluations, results and statuses."""

import hashlib
import json
from collections.abc import Iterable
from dataclasses import dataclass, field
from fractions import Fraction
from functools import cached_property
from pathlib import Path
from typing import Any, Literal

import pandas as pd

from .errors import RefusedError
from .jobs import PathArgument
from .outputs import PinnedInput, check_output_path, write_output

COUNT_TYPES = {"row_count": "int64", "positive_count": "int64"}
SPLIT_TYPES = {
    "feature": "string",
    "threshold": "float64",
    "category": "string",
    "missing": "string",
    "gain": "float64",
    "criterion": "string",
}
NODE_TYPES = {"node": "int64", "depth": "int64", "is_leaf": "bool", "treatment": "string"} | COUNT_TYPES | SPLIT_TYPES
RUNNER_UP_TYPES = {"node": "int64"} | SPLIT_TYPES | {"gap": "float64"}
CUTOFF_TYPES = (
    {"name": "string", "node": "int64"}
    | dict.fromkeys(["score", "select", "objective", "status", "treatment"], "string")
    | dict.fromkeys(["threshold", "value"], "float64")
    | COUNT_TYPES
)
SELECTION_TYPES = {"node": "int64", "treatment": "string", "threshold": "float64"}
ALLOCATION_TYPES = SELECTION_TYPES | {"value": "float64"} | COUNT_TYPES
LIMIT_TYPES = {"constraint": "string"} | dict.fromkeys(["maximum", "usage", "slack", "shadow_price"], "float64")
LEAF_TYPES = {"leaf": "int64", "treatment": "string", "is_assigned": "bool"} | COUNT_TYPES
INTERVAL_TYPES = dict.fromkeys(["estimate", "lower", "upper"], "float64")
EFFECTIVE_ROW_TYPES = {"effective_row_count": "float64"}
VALUE_NAMES = ["policy", "control", "best_single", "policy_minus_control", "policy_minus_best_single"]
RANKING_TYPES = {"score": "string", "select": "string"}
EVALUATED_LIMIT_TYPES = {"constraint": "string"} | dict.fromkeys(
    ["maximum", "usage", "slack", "training_usage", "lower", "upper"], "float64"
)
EVALUATED_CUTOFF_TYPES = (
    {"name": "string", "node": "int64", "threshold": "float64", "value": "float64", "scope_row_count": "int64"}
    | COUNT_TYPES
    | {"violations": "object"}
)


@dataclass(frozen=True)
class Policy:
    """A policy's exact bytes, and tables derived from them."""

    content: bytes
    # The job file and the input paths of the job that returned the policy.
    _input_paths: tuple[str, ...] = field(default=(), compare=False)
    _pinned_input: PinnedInput | None = field(default=None, compare=False)

    def __repr__(self) -> str:
        return f"Policy(digest={self.digest!r})"

    def write_file(self, path: PathArgument) -> None:
        """Raises RefusedError if `path` is a data, job or credentials file, is in a table, or would be read as data."""
        pinned_paths = self._pinned_input.resolve_for_output(path) if self._pinned_input else ()
        check_output_path(path, self._input_paths + pinned_paths)
        write_output(path, self.content)

    @property
    def digest(self) -> str:
        """The SHA-256 of the canonical JSON, so whitespace, key order and escapes in `content` do not change it."""
        text = json.dumps(json.loads(self.content), ensure_ascii=False, separators=(",", ":"), sort_keys=True)
        return hashlib.sha256(f"{text}\n".encode()).hexdigest()

    @cached_property
    def document(self) -> dict[str, Any]:
        return dict(json.loads(self.content))

    @cached_property
    def nodes(self) -> pd.DataFrame:
        """One row for each node. The columns of the split are missing in a leaf."""
        is_steered = "fixed_splits" in (self.document["settings"]["tree"] or {})
        column_types = NODE_TYPES | ({"fixed": "bool"} if is_steered else {})
        return _create_table(map(_flatten_node, _list_nodes(self.document)), column_types)

    @cached_property
    def runner_ups(self) -> pd.DataFrame:
        """One row for each runner-up, best first. `gap` is its gain minus that of the node's split, if there is one."""
        rows = (
            node
            | split
            | {"node": node["id"], "gap": node["split"] and float(split["gain"]) - float(node["split"]["gain"])}
            for node in self.document["nodes"]
            for split in node.get("runner_ups", [])
        )
        return _create_table(rows, RUNNER_UP_TYPES)

    @cached_property
    def leaves(self) -> pd.DataFrame:
        """One row for each leaf and treatment. `uplift` is `positive_rate` minus that of the control in the leaf.

        With amounts or weights, the weighted `mean_payoff` replaces `positive_rate`.
        """
        treatments = self.document["settings"]["treatment"]["values"]
        leaves = [node for node in _list_nodes(self.document) if node["split"] is None]
        table = _create_leaf_table(leaves, treatments)
        rates = table["positive_rate"]
        if "sums" in leaves[0]:
            rates = pd.Series(
                [value for leaf in leaves for value in _list_mean_payoffs(self.document["settings"], leaf)]
            )
            table = table.drop(columns="positive_rate").assign(mean_payoff=rates)
        control_rates = rates.to_numpy()[:: len(treatments)].repeat(len(treatments))
        return table.assign(uplift=rates - control_rates)

    @cached_property
    def cutoffs(self) -> pd.DataFrame:
        """One row for each cutoff and node. A selected cutoff without a threshold selects every row with a score."""
        settings = {cutoff["name"]: cutoff for cutoff in self.document["settings"]["cutoffs"]}
        rows = (
            settings[cutoff["name"]] | cutoff | _sum_counts(cutoff["counts"]) for cutoff in self.document["cutoffs"]
        )
        return _create_table(rows, CUTOFF_TYPES)

    @cached_property
    def allocation(self) -> pd.DataFrame:
        """One row for each leaf under constraints. The rows that its threshold does not select get the control."""
        leaves = self.document.get("allocation", {}).get("leaves", [])
        return _create_table((leaf | _sum_counts(leaf["counts"]) for leaf in leaves), ALLOCATION_TYPES)

    @cached_property
    def limits(self) -> pd.DataFrame:
        """One row for each entry of constraints.limits."""
        limits = self.document["settings"].get("constraints", {}).get("limits", [])
        rows = (
            result | {"constraint": key, "maximum": Fraction(limit[key])}
            for limit, result in zip(limits, self.document.get("allocation", {}).get("limits", []), strict=True)
            for key in ("max_share", "max_cost", "max_rate")
            if key in limit
        )
        return _create_table(rows, LIMIT_TYPES)


@dataclass(frozen=True)
class Evaluation:
    """The document of `exactsplit evaluate --json`, and tables derived from it. An undefined estimate is NaN."""

    document: dict[str, Any] = field(repr=False)

    def __repr__(self) -> str:
        return f"Evaluation(row_count={self.document['row_count']}, training_overlap={self.training_overlap!r})"

    @property
    def training_overlap(self) -> str:
        """What is known about training rows among the evaluated rows. Only "none" is a verified holdout."""
        return str(self.document["training_overlap"])

    @cached_property
    def values(self) -> pd.DataFrame:
        """The mean payoffs and their differences, with their 95% intervals, indexed by name."""
        has_sums = "roles" in self.document
        names = VALUE_NAMES + (["logged", "policy_minus_logged"] if has_sums else [])
        intervals = (self.document["value"][name] or {} for name in names)
        return _create_table(intervals, INTERVAL_TYPES | (EFFECTIVE_ROW_TYPES if has_sums else {})).set_axis(names)

    @cached_property
    def leaves(self) -> pd.DataFrame:
        """As Policy.leaves, and the difference of the mean payoffs as `payoff_uplift`. Both have 95% intervals."""
        leaves = [leaf | {"treatment": leaf.get("allocation", leaf)["treatment"]} for leaf in self.document["leaves"]]
        table = _create_leaf_table(leaves, self.document["treatments"])
        if "roles" in self.document:
            values = (value or {} for leaf in leaves for value in leaf["values"])
            payoffs = _create_table(values, {"estimate": "float64"} | EFFECTIVE_ROW_TYPES)
            table = table.drop(columns="positive_rate").join(payoffs.rename(columns={"estimate": "mean_payoff"}))
        for name, key in (("uplift", "rate_uplift"), ("payoff_uplift", "uplift")):
            intervals = (interval or {} for leaf in leaves for interval in leaf.get(key, leaf["uplift"]))
            uplifts = _create_table(intervals, INTERVAL_TYPES)
            uplifts.columns = [name, f"{name}_lower", f"{name}_upper"]
            table = table.join(uplifts)
        return table

    @cached_property
    def allocation(self) -> pd.DataFrame:
        """One row for each leaf under constraints: its selected rows, and their uplift with its 95% interval."""
        rows = (
            leaf | selection | {"node": leaf["id"]} | _sum_counts(selection["counts"]) | (selection["uplift"] or {})
            for leaf in self.document["leaves"]
            if (selection := leaf.get("allocation"))
        )
        return _create_table(rows, SELECTION_TYPES | COUNT_TYPES | INTERVAL_TYPES)

    @cached_property
    def cutoffs(self) -> pd.DataFrame:
        """One row for each cutoff and node, with the list of the constraints that its selected rows violate."""
        return _create_table(self.document["cutoffs"], EVALUATED_CUTOFF_TYPES)

    @cached_property
    def qini_areas(self) -> pd.DataFrame:
        """The area of each Qini curve: first the tree's, whose `score` is missing, and then each score's."""
        return _create_table(self.document["qini"], RANKING_TYPES | {"area": "float64"})

    @cached_property
    def qini_curves(self) -> pd.DataFrame:
        """The points of those curves, from the origin: the `gain` in mean payoff if the first `share` is treated."""
        origin = {"share": 0, "gain": 0}
        points = (curve | point for curve in self.document["qini"] for point in [origin, *curve["points"]])
        return _create_table(points, RANKING_TYPES | {"share": "float64", "gain": "float64"})

    @cached_property
    def limits(self) -> pd.DataFrame:
        """The usage of each of the policy's `constraints.limits` on these rows. A rate has a 95% interval."""
        limits = (limit | (limit.get("interval") or {}) for limit in self.document.get("limits", []))
        return _create_table(limits, EVALUATED_LIMIT_TYPES)


@dataclass(frozen=True)
class Comparison:
    """The document of `exactsplit diff --json`, and tables derived from it. `cutoff` is missing for the tree."""

    document: dict[str, Any] = field(repr=False)

    def __repr__(self) -> str:
        keys = [key for key in ("row_count", "changed_row_count", "is_improvement") if key in self.document]
        return f"Comparison({', '.join(f'{key}={self.document[key]}' for key in keys)})"

    @property
    def is_improvement(self) -> bool:
        """Whether the tree's interval is above 0, on rows that are not known to have trained the new policy."""
        if "is_improvement" not in self.document:
            raise RefusedError("the comparison has no values; call compare_policies with value=True")
        return bool(self.document["is_improvement"])

    @cached_property
    def values(self) -> pd.DataFrame:
        """The new value minus the old one, with its 95% interval: for the tree, and then for each uplift cutoff."""
        rows = (
            entry["value_difference"] | {"cutoff": entry.get("name")}
            for entry in [self.document, *self.document["cutoffs"]]
            if "value_difference" in entry
        )
        return _create_table(rows, {"cutoff": "string"} | INTERVAL_TYPES)

    @cached_property
    def transitions(self) -> pd.DataFrame:
        """One row for each pair of an old and a new decision that has rows."""
        rows = (
            transition | {"cutoff": entry.get("name")}
            for entry in [self.document, *self.document["cutoffs"]]
            for transition in entry["transitions"]
        )
        return _create_table(rows, {"cutoff": "string", "old": "object", "new": "object", "row_count": "int64"})


@dataclass(frozen=True)
class JobResult:
    job_id: str
    policy: Policy
    report: dict[str, Any] = field(repr=False)


Priority = Literal["high", "normal", "low"]


@dataclass(frozen=True)
class JobStatus:
    """The status of the HTTP API. A member that does not apply to `state` is None."""

    id: str
    kind: str
    state: Literal["queued", "running", "waiting", "succeeded", "refused", "cancelled", "failed"]
    request_id: str | None
    submission_time_ms: int
    completion_time_ms: int | None
    progress: dict[str, Any] | None
    result_digest: str | None
    details: dict[str, Any] | None
    error: str | None
    store_error: str | None = None
    priority: Priority | None = None
    submitter: str | None = None


def load_policy(path: PathArgument) -> Policy:
    return Policy(Path(path).read_bytes())


def _sum_counts(pairs: list[list[int]]) -> dict[str, Any]:
    return {"row_count": sum(map(sum, pairs)), "positive_count": sum(pair[1] for pair in pairs)}


def _list_mean_payoffs(settings: dict[str, Any], node: dict[str, Any]) -> list[float]:
    """Returns v for each treatment, or NaN if it has no rows."""
    if "outcome" in settings:
        costs = settings["treatment"].get("costs", {})
        unit = Fraction(settings["outcome"]["resolution"])
        lines = [(-Fraction(costs.get(name, 0)), unit) for name in settings["treatment"]["values"]]
    else:
        lines = [(Fraction(low), Fraction(high) - Fraction(low)) for low, high in settings["payoffs"]]
    return [
        float(offset + slope * Fraction(int(amount), int(weight))) if int(weight) else float("nan")
        for (offset, slope), (weight, _, amount, *_) in zip(lines, node["sums"], strict=True)
    ]


def _list_nodes(document: dict[str, Any]) -> list[dict[str, Any]]:
    """Under constraints, a leaf has the treatment of its selected rows, and any other node has none."""
    if "allocation" not in document:
        return list(document["nodes"])
    treatments = (leaf["treatment"] for leaf in document["allocation"]["leaves"])
    return [node | {"treatment": None if node["split"] else next(treatments)} for node in document["nodes"]]


def _flatten_node(node: dict[str, Any]) -> dict[str, Any]:
    position = {"node": node["id"], "depth": node["id"].bit_length() - 1, "is_leaf": node["split"] is None}
    return {**node, **position, **_sum_counts(node["counts"]), **(node["split"] or {})}


def _create_leaf_table(leaves: Iterable[dict[str, Any]], treatments: list[str]) -> pd.DataFrame:
    rows = (
        leaf | {"leaf": leaf["id"], "treatment": name, "is_assigned": name == leaf["treatment"]} | _sum_counts([pair])
        for leaf in leaves
        for name, pair in zip(treatments, leaf["counts"], strict=True)
    )
    table = _create_table(rows, LEAF_TYPES)
    return table.assign(positive_rate=table["positive_count"] / table["row_count"])


def _create_table(rows: Iterable[dict[str, Any]], column_types: dict[str, str]) -> pd.DataFrame:
    """If any row has a stratum, that is the first column."""
    rows = list(rows)
    if any("stratum" in row for row in rows):
        column_types = {"stratum": "string"} | column_types
    columns = {}
    for name, column_type in column_types.items():
        values = [row.get(name) for row in rows]
        if column_type == "float64":
            values = [None if value is None or value == "unbounded" else float(value) for value in values]
        columns[name] = pd.Series(values, dtype=column_type)
    return pd.DataFrame(columns)
