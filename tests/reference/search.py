"""Tree and cutoff search in one process."""

import math
from dataclasses import dataclass
from fractions import Fraction
from typing import Any

import numpy as np
from canonical import format_number
from criteria import compute_gains, convert_to_fractions
from dataset import Column, InputError

Document = dict[str, Any]
PAYOFF_SPLIT_Z_SCORE = Fraction(6)
CONFOUNDING_GROUP_COUNT = 16


def refuse_worst_column(excesses: dict[str, Fraction]) -> None:
    if any(excesses.values()):
        raise InputError(f"column {max(excesses, key=excesses.__getitem__)!r} confounds the treatment")


@dataclass
class Split:
    document: Document
    criterion: str
    is_left: np.ndarray  # For each row of the node.


@dataclass
class Search:
    format_version: int
    settings: Document
    columns: dict[str, Column]
    classes: np.ndarray  # 2 * treatment index + label, for each row.
    payoffs: np.ndarray  # Fraction, with the shape [treatment, label].
    tolerance: float  # A candidate whose float64 gain is within this of the maximum is compared exactly.
    design_effect: Fraction

    def count_rows(self, rows: np.ndarray) -> np.ndarray:
        return np.bincount(self.classes[rows], minlength=self.payoffs.size).reshape(-1, 2)

    def select_root(self, rows: np.ndarray) -> "Search":
        """Return the search of the tree whose root has `rows`."""
        return self

    def compute_size(self, totals: np.ndarray) -> Fraction:
        return Fraction(int(totals.sum()))

    def describe_totals(self, totals: np.ndarray) -> Document:
        return {"counts": totals.tolist()}

    def build_histogram(self, column: Column, rows: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """Return the indices of the non-empty value bins, their counts, and the missing bin's counts."""
        keys = column.bins[rows].astype(np.int64) * self.payoffs.size + self.classes[rows]
        histogram = np.bincount(keys, minlength=(column.missing_bin + 1) * self.payoffs.size)
        histogram = histogram.reshape(-1, *self.payoffs.shape)
        bins = np.flatnonzero(histogram[:-1].sum((1, 2)))
        return bins, histogram[bins], histogram[-1]

    def compute_mean_payoff(self, counts: np.ndarray, treatment: int) -> Fraction:
        return (self.payoffs[treatment] * counts[treatment].tolist()).sum() / int(counts[treatment].sum())

    def find_best_treatment(self, counts: np.ndarray) -> int:
        return max(
            np.flatnonzero(counts[:, :2].sum(1)).tolist(), key=lambda index: self.compute_mean_payoff(counts, index)
        )

    def is_better(self, counts: np.ndarray, challenger: int, incumbent: int, squared_z_score: Fraction) -> bool:
        pair, prior = [challenger, incumbent], int(self.format_version >= 2)
        pooled_rate = Fraction(int(counts[pair, 1].sum()) + prior, int(counts[pair].sum()) + 2 * prior)
        variance = Fraction(0)
        for index in pair:
            row_count = int(counts[index].sum())
            rate = Fraction(int(counts[index, 1]), row_count)
            label_variance = max(rate * (1 - rate), pooled_rate * (1 - pooled_rate))
            variance += (self.payoffs[index, 1] - self.payoffs[index, 0]) ** 2 * label_variance / row_count
        difference = self.compute_mean_payoff(counts, challenger) - self.compute_mean_payoff(counts, incumbent)
        return difference > 0 and difference**2 > squared_z_score * self.design_effect * variance

    def assign_root_treatment(self, counts: np.ndarray) -> int:
        tree = self.settings["tree"]
        if self.format_version == 1 or (tree and tree["min_z_score"] == "0"):
            return self.find_best_treatment(counts)
        squared_z_score = Fraction(3 + (len(counts) - 1).bit_length())
        indices = [index for index in range(len(counts)) if self.is_better(counts, index, 0, squared_z_score)]
        return max(indices, key=lambda index: self.compute_mean_payoff(counts, index), default=0)

    def assign_treatment(self, counts: np.ndarray, inherited: int) -> int:
        if (counts[:, :2].sum(1) < self.settings["min_treatment_rows"]).any():
            return inherited
        best, z_score = self.find_best_treatment(counts), Fraction(self.settings["tree"]["min_z_score"])
        return best if self.is_better(counts, best, inherited, z_score**2) else inherited

    def compute_excess(self, groups: np.ndarray, rows: np.ndarray) -> Fraction:
        """Return the excess if the groups of the rows predict both the treatment and the label, and else 0."""
        keys = groups * self.payoffs.size + self.classes[rows]
        counts = np.bincount(keys, minlength=(groups.max() + 1) * self.payoffs.size)
        counts = counts.reshape(-1, *self.payoffs.shape)
        counts = convert_to_fractions(counts[counts.sum((1, 2)) > 0])
        observed = counts.sum(2)
        group_rows, treatment_rows = observed.sum(1), observed.sum(0)
        expected = np.outer(group_rows, treatment_rows) / len(rows)
        statistic = ((observed - expected) ** 2 / np.maximum(observed, expected)).sum()
        excess = statistic - self.design_effect * (60 + 2 * (len(group_rows) - 1) * (len(treatment_rows) - 1))
        if excess <= 0:
            return Fraction(0)
        predicted_rates = (counts[..., 1].sum(1) / group_rows) @ observed / treatment_rows
        rate = counts[..., 1].sum() / len(rows)
        variances = self.design_effect * rate * (1 - rate) * (1 / treatment_rows + 1 / treatment_rows[0])
        return Fraction(excess if ((predicted_rates - predicted_rates[0]) ** 2 > variances).any() else 0)

    def check_confounding(self, rows: np.ndarray) -> None:
        excesses = {}
        for column in self.columns.values():
            groups = column.bins[rows].astype(np.int64)
            if not column.is_categorical and len(column.edges) >= 256:
                groups = -(-CONFOUNDING_GROUP_COUNT * groups // len(column.edges))
            excesses[column.name] = self.compute_excess(groups, rows)
        refuse_worst_column(excesses)

    def check_balance(self, column_name: str, selected: np.ndarray, total: np.ndarray) -> None:
        sides = [selected.sum(1).tolist(), (total - selected).sum(1).tolist()]
        statistic = Fraction(0)
        for side in sides:
            for observed, treatment_rows in zip(side, total.sum(1).tolist(), strict=True):
                expected = Fraction(sum(side) * treatment_rows, int(total.sum()))
                if expected:
                    statistic += (observed - expected) ** 2 / max(observed, expected)
        limit = max(self.design_effect * (50 + 3 * len(total)), Fraction(min(map(sum, sides)), 100))
        if self.settings["treatment"]["check_balance"] and statistic > limit:
            raise InputError(f"treatment assignment depends on column {column_name!r}: row counts are {sides}")

    def is_valid(self, left: np.ndarray, total: np.ndarray) -> np.ndarray:
        """Return a mask over the candidates, given their left counts."""
        tree, valid = self.settings["tree"], np.ones(len(left), bool)
        for side in (left[..., :2], (total - left)[..., :2]):
            valid &= side.sum((1, 2)) >= tree["min_leaf_rows"]
            if tree["criterion"] != "gini":
                valid &= (side.sum(2) >= self.settings["min_treatment_rows"]).all(1)
        return valid

    def list_candidates(self, column: Column, rows: np.ndarray, total: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return each valid candidate's key (2 * bin + missing_left) and left counts, in tie order."""
        bins, counts, missing = self.build_histogram(column, rows)
        left = counts if column.is_categorical else counts.cumsum(0)
        left = np.stack([left, left + missing], 1).reshape(-1, *total.shape)
        keys = np.stack([2 * bins, 2 * bins + 1], 1).ravel()
        valid = (keys // 2 < len(column.edges) + (not column.is_categorical)) & self.is_valid(left, total)
        return keys[valid], left[valid]

    def find_split(self, rows: np.ndarray, total: np.ndarray) -> Split | None:
        if self.settings["tree"]["criterion"] == "auto":
            for split in self.rank_features("payoff", rows, total, 1):
                if self.changes_best_treatment(self.count_rows(rows[split.is_left]), total):
                    return split
        criterion, min_gain = self.get_default_criterion(), 0
        if criterion == "interaction":
            min_gain = math.ceil(
                self.design_effect * 2 * (len(self.settings["features"]).bit_length() + len(total) + 2)
            )
        return next(iter(self.rank_features(criterion, rows, total, 1, min_gain)), None)

    def get_default_criterion(self) -> str:
        criterion = str(self.settings["tree"]["criterion"])
        return "interaction" if criterion == "auto" else criterion

    def changes_best_treatment(self, left: np.ndarray, total: np.ndarray) -> bool:
        baseline = self.find_best_treatment(total)
        return any(
            self.is_better(counts, self.find_best_treatment(counts), baseline, PAYOFF_SPLIT_Z_SCORE**2)
            for counts in (left, total - left)
        )

    def compute_exact_gain(self, criterion: str, left: np.ndarray, total: np.ndarray) -> Fraction:
        if criterion != "gini" and len(total) == 1:
            return Fraction(0)
        exact_left, exact_total = convert_to_fractions(left[None]), convert_to_fractions(total[None])
        gain = compute_gains(criterion, exact_left, exact_total, self.payoffs, self.find_best_treatment(total))[0]
        assert isinstance(gain, Fraction)
        return gain

    def estimate_gains(self, criterion: str, left: np.ndarray, total: np.ndarray) -> np.ndarray:
        baseline = self.find_best_treatment(total)
        return compute_gains(criterion, left.astype(float), total[None].astype(float), self.payoffs, baseline)

    def rank_features(
        self, criterion: str, rows: np.ndarray, total: np.ndarray, count: int, min_gain: int = 0
    ) -> list[Split]:
        """Return the best candidate of each of the best `count` features, if its gain exceeds `min_gain`."""
        if criterion != "gini" and len(total) == 1:
            return []
        candidates = {}
        for name in self.settings["features"]:
            keys, left = self.list_candidates(self.columns[name], rows, total)
            estimates = self.estimate_gains(criterion, left, total)
            candidates[name] = (keys, left, estimates, estimates.max(initial=min_gain))
        last_estimate = sorted(maximum for *_, maximum in candidates.values())[-count:][0]
        finalists = []
        for name, (keys, left, estimates, maximum) in candidates.items():
            retained = estimates >= max(maximum, last_estimate) - self.tolerance
            gains = [self.compute_exact_gain(criterion, counts, total) for counts in left[retained]]
            if max(gains, default=0) > min_gain:
                finalists.append((-max(gains), name, int(keys[retained][gains.index(max(gains))])))
        splits = []
        for _, name, key in sorted(finalists, key=lambda finalist: finalist[0])[:count]:
            has_missing = (self.columns[name].bins[rows] == self.columns[name].missing_bin).any()
            splits.append(self.create_split(criterion, rows, name, key // 2, bool(key % 2) if has_missing else None))
        return splits

    def create_split(
        self, criterion: str, rows: np.ndarray, name: str, bin_index: int, missing_left: bool | None
    ) -> Split:
        """Without `missing_left`, missing values go to the larger child."""
        column, total = self.columns[name], self.count_rows(rows)
        bins = column.bins[rows]
        is_left = bins == bin_index if column.is_categorical else bins <= bin_index
        if missing_left is None:
            missing_left = 2 * is_left.sum() > len(rows)
        is_left |= (bins == column.missing_bin) & missing_left
        left = self.count_rows(rows[is_left])
        if not self.is_valid(left[None], total)[0]:
            raise InputError(f"the fixed split of {name!r} is invalid")
        document = {"feature": name, "missing": "left" if missing_left else "right"}
        document["gain"] = format_number(self.compute_exact_gain(criterion, left, total))
        if column.is_categorical:
            document["category"] = column.edges[bin_index]
        else:
            document["threshold"] = format_number([*column.edges, float("inf")][bin_index])
        if self.settings["tree"]["criterion"] == "auto":
            document["criterion"] = criterion
        return Split(document, criterion, is_left)

    def create_fixed_split(self, rows: np.ndarray, entry: Document) -> Split | None:
        if "feature" not in entry:
            return None
        column = self.columns[entry["feature"]]
        edges = [*column.edges] if column.is_categorical else [*map(format_number, [*column.edges, float("inf")])]
        edge = entry["category" if column.is_categorical else "threshold"]
        if edge not in edges:
            raise InputError(f"{edge!r} is no edge of {column.name!r}")
        split = self.create_split(
            self.get_default_criterion(), rows, column.name, edges.index(edge), entry["missing"] == "left"
        )
        split.document["fixed"] = True
        return split

    def decide_node(
        self, rows: np.ndarray, total: np.ndarray, fixed_entry: Document | None
    ) -> tuple[Split | None, Document]:
        """Return the node's split, and its key runner_ups if it has that."""
        split = self.create_fixed_split(rows, fixed_entry) if fixed_entry else self.find_split(rows, total)
        if split:
            self.check_balance(split.document["feature"], self.count_rows(rows[split.is_left]), total)
        if "runner_up_count" not in self.settings["tree"]:
            return split, {}
        winner_count = int(split is not None and not fixed_entry)
        criterion = split.criterion if split else self.get_default_criterion()
        ranking = self.rank_features(criterion, rows, total, winner_count + self.settings["tree"]["runner_up_count"])
        return split, {"runner_ups": [runner_up.document for runner_up in ranking[winner_count:]]}

    def grow_tree(
        self, root_rows: np.ndarray, fixed_entries: dict[int, Document]
    ) -> tuple[list[Document], dict[int, np.ndarray]]:
        """Return the nodes in id order, and the row indices of each leaf."""
        tree = self.settings["tree"]
        if self.format_version >= 2 and self.settings["treatment"]["check_balance"]:
            self.check_confounding(root_rows)
        nodes, leaves = [], {}
        treatments: dict[int, int] = {}
        queue = [(1, root_rows)]
        for node_id, rows in queue:
            counts = self.count_rows(rows)
            if node_id == 1:
                treatments[node_id] = self.assign_root_treatment(counts)
            else:
                treatments[node_id] = self.assign_treatment(counts, treatments[node_id // 2])
            is_searched = tree and node_id < 2 ** tree["max_depth"]
            split, members = self.decide_node(rows, counts, fixed_entries.get(node_id)) if is_searched else (None, {})
            if split:
                queue += [(2 * node_id, rows[split.is_left]), (2 * node_id + 1, rows[~split.is_left])]
            else:
                leaves[node_id] = rows
            nodes.append(
                {
                    "id": node_id,
                    "counts": counts.tolist(),
                    "treatment": self.settings["treatment"]["values"][treatments[node_id]],
                    "split": split.document if split else None,
                    **members,
                }
            )
        return nodes, leaves

    def list_objective_values(
        self, cutoff: Document, selected: np.ndarray, total: np.ndarray
    ) -> list[tuple[Fraction, str | None]]:
        """Return (objective value, treatment) pairs for a non-empty selection, in tie order."""
        negatives, positives = selected[:, :2].sum(0).tolist()
        total_negatives, total_positives = total[:, :2].sum(0).tolist()
        match cutoff["objective"]:
            case "volume":
                return [(self.compute_size(selected), None)]
            case "profit":
                return [((self.payoffs * convert_to_fractions(selected)).sum(), None)]
            case "f1":
                return [(Fraction(2 * positives, negatives + positives + total_positives), None)]
            case "ks":
                if not (total_negatives and total_positives):
                    return []
                return [(abs(Fraction(positives, total_positives) - Fraction(negatives, total_negatives)), None)]
            case "uplift":
                supported = selected[:, :2].sum(1) >= self.settings["min_treatment_rows"]
                values: list[tuple[Fraction, str | None]] = []
                for index, name in enumerate(self.settings["treatment"]["values"]):
                    if index and supported[0] and supported[index] and cutoff["treatment"] in (None, name):
                        z_score = Fraction(cutoff.get("min_z_score", 0))
                        if z_score and not self.is_better(selected, index, 0, z_score**2):
                            continue
                        uplift = self.compute_mean_payoff(selected, index) - self.compute_mean_payoff(selected, 0)
                        values.append((self.compute_size(selected) * uplift, name))
                return values
        raise ValueError(f"unknown objective {cutoff['objective']!r}")

    def list_fractions(self, column: Column, rows: np.ndarray, step: int) -> list[Fraction]:
        """Return each selection's fraction of `rows`. `step` is 1 to select from the lowest bin, or else -1."""
        size, counts = self.compute_size(self.count_rows(rows)), self.build_histogram(column, rows)[1]
        return [self.compute_size(selected) / size for selected in counts[::step].cumsum(0)]

    def find_cutoff(self, cutoff: Document, node_id: int, rows: np.ndarray) -> Document:
        column, total = self.columns[cutoff["score"]], self.count_rows(rows)
        bins, counts, _ = self.build_histogram(column, rows)
        is_above = cutoff["select"] == "above"
        thresholds = [None, *column.edges] if is_above else [*column.edges, None]
        step = -1 if is_above else 1

        def is_allowed(name: str, value: Fraction) -> bool:
            return Fraction(cutoff[f"min_{name}"]) <= value <= Fraction(cutoff[f"max_{name}"])

        def has_rate_margin(rate: Fraction, row_count: int) -> bool:
            limits = [Fraction(cutoff[f"{side}_positive_rate"]) for side in ("min", "max")]
            squared_z_score = self.design_effect * Fraction(cutoff.get("rate_z_score", 0)) ** 2
            return all(row_count * (rate - limit) ** 2 >= squared_z_score * limit * (1 - limit) for limit in limits)

        best_value = Fraction(0) if is_allowed("selected_fraction", Fraction(0)) else None
        result: Document = {
            "node": node_id,
            "status": "infeasible" if best_value is None else "empty",
            "threshold": None,
            "treatment": None,
            "counts": (0 * total).tolist(),
        }
        fractions = self.list_fractions(column, rows, step)
        for bin_index, selected, fraction in zip(bins[::step], counts[::step].cumsum(0), fractions, strict=True):
            row_count = int(selected[:, :2].sum())
            if row_count < cutoff["min_selected_rows"]:
                continue
            if not is_allowed("selected_fraction", fraction):
                continue
            rate = Fraction(int(selected[:, 1].sum()), row_count)
            if not (is_allowed("positive_rate", rate) and has_rate_margin(rate, row_count)):
                continue
            for value, treatment in self.list_objective_values(cutoff, selected, total):
                if best_value is None or value > best_value:
                    best_value, threshold = value, thresholds[bin_index]
                    result |= {"status": "selected", "treatment": treatment, "counts": selected.tolist()}
                    result["threshold"] = "unbounded" if threshold is None else format_number(threshold)
        if cutoff["objective"] == "uplift":
            self.check_balance(column.name, np.array(result["counts"], total.dtype), total)
        return result | {"value": None if best_value is None else format_number(best_value)}
