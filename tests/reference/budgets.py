"""The settings, options and result of `constraints`, as docs/budgets.md defines them."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from fractions import Fraction

import numpy as np
from amounts import SumSearch
from canonical import format_number
from dataset import Column, InputError
from exact_search import ExactSearch
from knapsack import Knapsack
from search import Document
from strata import Stratum

MAXIMUM_KEYS = ("max_share", "max_cost", "max_rate")


def normalize_constraints(job: Document, settings: Document, format_class: Callable[[object], str]) -> Document:
    if "weight_column" in job and "propensity_column" in job["treatment"]:
        raise InputError("constraints exclude weights together with propensities")
    names, limits = settings["treatment"]["values"], []
    for entry in job["constraints"]["limits"]:
        limit = entry | {key: str(Fraction(str(entry[key]))) for key in MAXIMUM_KEYS if key in entry}
        if "max_share" in limit:
            limit["treatments"] = sorted(map(format_class, limit["treatments"]), key=names.index)
        if "max_cost" in limit:
            costs = limit.get("costs", settings["treatment"].get("costs"))
            costs = {format_class(name): str(Fraction(str(cost))) for name, cost in costs.items()}
            limit["costs"] = dict.fromkeys(names, "0") | costs
        limits.append(limit)
    constraints = {"score": None, "select": None, "min_z_score": 4} | job["constraints"]
    return constraints | {"limits": limits, "min_z_score": str(Fraction(str(constraints["min_z_score"])))}


def get_rate_column(settings: Document) -> str | None:
    limits = settings.get("constraints", {}).get("limits", [])
    return next((limit["column"] for limit in limits if "column" in limit), None)


def round_up(value: Fraction) -> Fraction:
    return Fraction(float(value) if float(value) >= value else math.nextafter(float(value), math.inf))


@dataclass
class Leaf:
    stratum: Stratum
    node: Document
    rows: np.ndarray
    rate_column: Column | None

    def compute_size(self, rows: np.ndarray) -> Fraction:
        return self.stratum.search.compute_size(self.stratum.search.count_rows(rows))

    def compute_event_rate(self, rows: np.ndarray, treatment: int) -> Fraction:
        assert self.rate_column
        search = self.stratum.search
        rows = rows[search.classes[rows] // 2 == treatment]
        weights = search.row_totals[rows, 2] if isinstance(search, SumSearch) else np.ones(len(rows), int)
        return Fraction(int(weights[self.rate_column.bins[rows] == 1].sum()), int(weights.sum()))

    def iterate_selections(self, constraints: Document, group_count: int) -> Iterator[tuple[str | None, np.ndarray]]:
        if constraints["score"]:
            column = self.stratum.search.columns[constraints["score"]]
            bins, is_above, last_group = column.bins[self.rows], constraints["select"] == "above", 0
            thresholds = [None, *column.edges] if is_above else [*column.edges, None]
            for index in sorted(set(bins.tolist()) - {column.missing_bin}, reverse=is_above):
                rows = self.rows[(bins >= index if is_above else bins <= index) & (bins != column.missing_bin)]
                group = group_count * len(rows) // len(self.rows)
                if thresholds[index] is not None and last_group < group < group_count:
                    yield format_number(thresholds[index]), rows
                last_group = group
        yield None, self.rows

    def iterate_decisions(
        self, constraints: Document, group_count: int
    ) -> Iterator[tuple[int, str | None, np.ndarray]]:
        search, z_score = self.stratum.search, Fraction(constraints["min_z_score"])
        yield 0, None, self.rows[:0]
        for threshold, rows in self.iterate_selections(constraints, group_count):
            totals = search.count_rows(rows)
            has_rows = totals[:, :2].sum(1) >= search.settings["min_treatment_rows"]
            for index, name in enumerate(search.settings["treatment"]["values"]):
                if not (index and has_rows[0] and has_rows[index]):
                    continue
                if z_score == 0 or name == self.node["treatment"] or search.is_better(totals, index, 0, z_score**2):
                    yield index, threshold, rows

    def list_options(self, group_count: int, total_size: Fraction) -> list[tuple[np.ndarray, Document]]:
        """Return the value and usages of each option, and its record."""
        search, leaf_size, options = self.stratum.search, self.compute_size(self.rows), []
        constraints, names = search.settings["constraints"], search.settings["treatment"]["values"]
        for index, threshold, rows in self.iterate_decisions(constraints, group_count):
            totals, size = search.count_rows(rows), self.compute_size(rows)
            uplift = index and search.compute_mean_payoff(totals, index) - search.compute_mean_payoff(totals, 0)
            is_exact = search.format_version >= 3 and 10**9 % Fraction(uplift).denominator == 0
            numbers = [Fraction(size * uplift if is_exact else float(size * uplift))]
            record = {"node": self.node["id"], "treatment": names[index], "threshold": threshold}
            record |= {"counts": totals.tolist(), "value": format_number(numbers[0])}
            sizes = [(names[0], leaf_size - size), (names[index], size)]
            for limit in constraints["limits"]:
                if "max_share" in limit:
                    numbers.append(sum(part for name, part in sizes if name in limit["treatments"]) / total_size)
                elif "max_cost" in limit:
                    numbers.append(Fraction(sum(part * Fraction(limit["costs"][name]) for name, part in sizes)))
                else:
                    change = index and self.compute_event_rate(rows, index) - self.compute_event_rate(rows, 0)
                    event_count = round_up(leaf_size * self.compute_event_rate(self.rows, 0) + size * change)
                    record["event_count"] = format_number(event_count)
                    numbers.append(event_count / total_size)
            options.append((np.array(numbers), record))
        return options


def compute_allocation(
    settings: Document, strata: list[Stratum], nodes: list[Document], rate_column: Column | None
) -> Document:
    if rate_column and (list(rate_column.edges) != [0] or (rate_column.bins == rate_column.missing_bin).any()):
        raise InputError(f"column {rate_column.name!r} is no 0/1 column")
    nodes_by_key = {(node.get("stratum"), node["id"]): node for node in nodes}
    leaves = [
        Leaf(stratum, nodes_by_key[stratum.value, node_id], rows, rate_column)
        for stratum in strata
        for node_id, rows in stratum.leaves.items()
    ]
    pair_count = len(leaves) * len(settings["treatment"]["values"])
    if pair_count > 4096:
        raise InputError(f"the tree has {pair_count} pairs of a leaf and a treatment")
    total_size = Fraction(sum(leaf.compute_size(leaf.rows) for leaf in leaves))
    options = [leaf.list_options(min(1024, 16384 // pair_count), total_size) for leaf in leaves]
    limits = settings["constraints"]["limits"]
    maximums = [Fraction(limit[key]) for limit in limits for key in MAXIMUM_KEYS if key in limit]
    knapsack = Knapsack([[numbers for numbers, _ in leaf_options] for leaf_options in options], maximums)
    has_exact_search = strata[0].search.format_version >= 3
    limit_indices = knapsack.list_reachable_limits() if has_exact_search else list(range(len(maximums)))
    columns = [0, *(index + 1 for index in limit_indices)]
    searched = Knapsack(
        [[option[columns] for option in leaf] for leaf in knapsack.leaves], [maximums[index] for index in limit_indices]
    )
    searched_prices, starts = searched.solve_relaxation()
    prices = np.full(len(maximums) + 1, Fraction(0))
    prices[columns] = searched_prices
    assignment = searched.select_assignment(starts) if starts else None
    is_optimal = False
    if starts and has_exact_search:
        exact_search = ExactSearch(searched, searched_prices, assignment)
        is_optimal, assignment = exact_search.prove_optimum(), exact_search.best
    if assignment is None:
        raise InputError("the constraints are infeasible")
    records = []
    for leaf, leaf_options, index in zip(leaves, options, assignment, strict=True):
        record, search = leaf_options[index][1], leaf.stratum.search
        if record["threshold"] is not None:
            total = search.count_rows(leaf.rows)
            search.check_balance(settings["constraints"]["score"], np.array(record["counts"], total.dtype), total)
        records.append(leaf.stratum.expand_record(record))
    value, *excesses = knapsack.sum_options(assignment)
    bound = value if is_optimal else prices[0]
    return {
        "leaves": records,
        "limits": [
            dict(
                zip(["usage", "slack", "shadow_price"], map(format_number, [top + excess, -excess, price]), strict=True)
            )
            for top, excess, price in zip(maximums, excesses, prices[1:], strict=True)
        ],
        "value": format_number(value),
        "bound": format_number(bound),
        "gap": format_number(bound - value),
    }
