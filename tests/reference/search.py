"""Tree and cutoff search in one process."""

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
class Search:
    format_version: int
    settings: Document
    columns: dict[str, Column]
    classes: np.ndarray  # 2 * treatment index + label, for each row.
    payoffs: np.ndarray  # Fraction, with the shape [treatment, label].
    tolerance: float  # A candidate whose float64 gain is within this of the maximum is compared exactly.

    def count_rows(self, rows: np.ndarray) -> np.ndarray:
        return np.bincount(self.classes[rows], minlength=self.payoffs.size).reshape(-1, 2)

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
        return max(np.flatnonzero(counts.sum(1)).tolist(), key=lambda index: self.compute_mean_payoff(counts, index))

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
        return difference > 0 and difference**2 > squared_z_score * variance

    def assign_root_treatment(self, counts: np.ndarray) -> int:
        tree = self.settings["tree"]
        if self.format_version == 1 or (tree and tree["min_z_score"] == "0"):
            return self.find_best_treatment(counts)
        squared_z_score = Fraction(3 + (len(counts) - 1).bit_length())
        indices = [index for index in range(len(counts)) if self.is_better(counts, index, 0, squared_z_score)]
        return max(indices, key=lambda index: self.compute_mean_payoff(counts, index), default=0)

    def assign_treatment(self, counts: np.ndarray, inherited: int) -> int:
        if (counts.sum(1) < self.settings["min_treatment_rows"]).any():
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
        excess = statistic - 60 - 2 * (len(group_rows) - 1) * (len(treatment_rows) - 1)
        if excess <= 0:
            return Fraction(0)
        predicted_rates = (counts[..., 1].sum(1) / group_rows) @ observed / treatment_rows
        rate = counts[..., 1].sum() / len(rows)
        variances = rate * (1 - rate) * (1 / treatment_rows + 1 / treatment_rows[0])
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
        limit = max(Fraction(50 + 3 * len(total)), Fraction(min(map(sum, sides)), 100))
        if self.settings["treatment"]["check_balance"] and statistic > limit:
            raise InputError(f"treatment assignment depends on column {column_name!r}: row counts are {sides}")

    def list_candidates(self, column: Column, rows: np.ndarray, total: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
        """Return each valid candidate's key (2 * bin + missing_left) and left counts, in tie order."""
        tree = self.settings["tree"]
        bins, counts, missing = self.build_histogram(column, rows)
        left = counts if column.is_categorical else counts.cumsum(0)
        left = np.stack([left, left + missing], 1).reshape(-1, *total.shape)
        keys = np.stack([2 * bins, 2 * bins + 1], 1).ravel()
        valid = keys // 2 < len(column.edges) + (not column.is_categorical)
        for side in (left, total - left):
            valid &= side.sum((1, 2)) >= tree["min_leaf_rows"]
            if tree["criterion"] != "gini":
                valid &= (side.sum(2) >= self.settings["min_treatment_rows"]).all(1)
        return keys[valid], left[valid]

    def find_split(self, rows: np.ndarray, total: np.ndarray) -> tuple[Document, np.ndarray] | None:
        """Return the winning split and the mask of rows that go left."""
        criterion = self.settings["tree"]["criterion"]
        if criterion != "auto":
            result = self.find_best_candidate(criterion, rows, total)
        else:
            criterion, result = "payoff", self.find_best_candidate("payoff", rows, total)
            if not (result and self.changes_best_treatment(self.count_rows(rows[result[1]]), total)):
                criterion, result = "interaction", self.find_best_candidate("interaction", rows, total)
            if result:
                result[0]["criterion"] = criterion
        if result:
            self.check_balance(result[0]["feature"], self.count_rows(rows[result[1]]), total)
        return result

    def changes_best_treatment(self, left: np.ndarray, total: np.ndarray) -> bool:
        baseline = self.find_best_treatment(total)
        return any(
            self.is_better(counts, self.find_best_treatment(counts), baseline, PAYOFF_SPLIT_Z_SCORE**2)
            for counts in (left, total - left)
        )

    def find_best_candidate(
        self, criterion: str, rows: np.ndarray, total: np.ndarray
    ) -> tuple[Document, np.ndarray] | None:
        baseline, min_gain = self.find_best_treatment(total), 0
        if criterion == "interaction":
            min_gain = 2 * (len(self.settings["features"]).bit_length() + len(total) + 2)
        finalists, max_estimate = [], float(min_gain)
        for name in self.settings["features"]:
            keys, left = self.list_candidates(self.columns[name], rows, total)
            estimates = compute_gains(criterion, left.astype(float), total[None].astype(float), self.payoffs, baseline)
            max_estimate = estimates.max(initial=max_estimate)
            retained = estimates >= max_estimate - self.tolerance
            finalists += [
                (name, *entry) for entry in zip(keys[retained], left[retained], estimates[retained], strict=True)
            ]
        best_gain, winner = Fraction(min_gain), None
        for name, key, left, estimate in finalists:
            if estimate >= max_estimate - self.tolerance:
                exact_left, exact_total = convert_to_fractions(left[None]), convert_to_fractions(total[None])
                gain = compute_gains(criterion, exact_left, exact_total, self.payoffs, baseline)[0]
                assert isinstance(gain, Fraction)
                if gain > best_gain:
                    best_gain, winner = gain, (self.columns[name], *divmod(int(key), 2))
        if winner is None:
            return None

        column, bin_index, missing_left = winner
        bins = column.bins[rows]
        is_missing = bins == column.missing_bin
        is_left = bins == bin_index if column.is_categorical else bins <= bin_index
        if not is_missing.any():
            missing_left = 2 * is_left.sum() > len(rows)
        split = {"feature": column.name, "missing": ["right", "left"][int(missing_left)]}
        split["gain"] = format_number(best_gain)
        if column.is_categorical:
            split["category"] = column.edges[bin_index]
        else:
            split["threshold"] = format_number([*column.edges, float("inf")][bin_index])
        is_left |= is_missing & bool(missing_left)
        return split, is_left

    def grow_tree(self, root_rows: np.ndarray) -> tuple[list[Document], dict[int, np.ndarray]]:
        """Return the nodes in id order, and the row indices of each leaf."""
        tree = self.settings["tree"]
        if self.format_version >= 2 and self.settings["treatment"]["check_balance"]:
            self.check_confounding(root_rows)
        if tree and tree["criterion"] != "gini" and len(self.payoffs) == 1:
            tree = None
        nodes, leaves = [], {}
        treatments: dict[int, int] = {}
        queue = [(1, root_rows)]
        for node_id, rows in queue:
            counts = self.count_rows(rows)
            if node_id == 1:
                treatments[node_id] = self.assign_root_treatment(counts)
            else:
                treatments[node_id] = self.assign_treatment(counts, treatments[node_id // 2])
            result = self.find_split(rows, counts) if tree and node_id < 2 ** tree["max_depth"] else None
            if result:
                queue += [(2 * node_id, rows[result[1]]), (2 * node_id + 1, rows[~result[1]])]
            else:
                leaves[node_id] = rows
            nodes.append(
                {
                    "id": node_id,
                    "counts": counts.tolist(),
                    "treatment": self.settings["treatment"]["values"][treatments[node_id]],
                    "split": result[0] if result else None,
                }
            )
        return nodes, leaves

    def list_objective_values(
        self, cutoff: Document, selected: np.ndarray, total: np.ndarray
    ) -> list[tuple[Fraction, str | None]]:
        """Return (objective value, treatment) pairs for a non-empty selection, in tie order."""
        negatives, positives = selected.sum(0).tolist()
        total_negatives, total_positives = total.sum(0).tolist()
        match cutoff["objective"]:
            case "volume":
                return [(Fraction(negatives + positives), None)]
            case "profit":
                return [((self.payoffs * convert_to_fractions(selected)).sum(), None)]
            case "f1":
                return [(Fraction(2 * positives, negatives + positives + total_positives), None)]
            case "ks":
                if not (total_negatives and total_positives):
                    return []
                return [(abs(Fraction(positives, total_positives) - Fraction(negatives, total_negatives)), None)]
            case "uplift":
                supported = selected.sum(1) >= self.settings["min_treatment_rows"]
                values: list[tuple[Fraction, str | None]] = []
                for index, name in enumerate(self.settings["treatment"]["values"]):
                    if index and supported[0] and supported[index] and cutoff["treatment"] in (None, name):
                        z_score = Fraction(cutoff.get("min_z_score", 0))
                        if z_score and not self.is_better(selected, index, 0, z_score**2):
                            continue
                        uplift = self.compute_mean_payoff(selected, index) - self.compute_mean_payoff(selected, 0)
                        values.append(((negatives + positives) * uplift, name))
                return values
        raise ValueError(f"unknown objective {cutoff['objective']!r}")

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
            z_score = Fraction(cutoff.get("rate_z_score", 0))
            return all(row_count * (rate - limit) ** 2 >= z_score**2 * limit * (1 - limit) for limit in limits)

        best_value = Fraction(0) if is_allowed("selected_fraction", Fraction(0)) else None
        result: Document = {
            "node": node_id,
            "status": "infeasible" if best_value is None else "empty",
            "threshold": None,
            "treatment": None,
            "counts": (0 * total).tolist(),
        }
        for bin_index, selected in zip(bins[::step], counts[::step].cumsum(0), strict=True):
            row_count = int(selected.sum())
            if row_count < cutoff["min_selected_rows"]:
                continue
            if not is_allowed("selected_fraction", Fraction(row_count, len(rows))):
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
            self.check_balance(column.name, np.array(result["counts"]), total)
        return result | {"value": None if best_value is None else format_number(best_value)}
