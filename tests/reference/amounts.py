"""Amounts, weights and propensities, as docs/amounts.md defines them. Every candidate is scored exactly.

Totals have the shape [..., treatment, 7]: the rows with y = 0, the other rows, and W, A, S, B and C.
"""

import math
import statistics
from dataclasses import dataclass, replace
from fractions import Fraction

import numpy as np
import pyarrow as pa
from dataset import CellReader, Column, InputError
from search import Document, Search
from weights import WEIGHT_SCALE


def has_sums(settings: Document) -> bool:
    return "outcome" in settings or has_weights(settings)


def has_weights(settings: Document) -> bool:
    return "weight_column" in settings or "propensity_column" in settings["treatment"]


def read_decimals(reader: CellReader, tables: list[pa.Table], name: str | None) -> list[Fraction]:
    if name is None:
        return [Fraction(1)] * sum(map(len, tables))
    values = reader.read_numbers(tables, name)
    if not np.isfinite(values).all():
        raise InputError(f"column {name!r} has a missing or infinite value")
    return [Fraction(repr(value)) for value in values.tolist()]


def read_amounts(reader: CellReader, tables: list[pa.Table], outcome: Document) -> list[int]:
    resolution = Fraction(outcome["resolution"])
    return [round(value / resolution) for value in read_decimals(reader, tables, outcome["column"])]


def read_factors(
    reader: CellReader, tables: list[pa.Table], settings: Document
) -> tuple[list[Fraction], list[Fraction]]:
    """Return the weights and the propensities."""
    weights = read_decimals(reader, tables, settings.get("weight_column"))
    return weights, read_decimals(reader, tables, settings["treatment"].get("propensity_column"))


def compute_row_totals(
    settings: Document, amounts: list[int], weights: list[Fraction], propensities: list[Fraction]
) -> np.ndarray:
    """Return the totals of each row by itself."""
    scale = WEIGHT_SCALE if has_weights(settings) else 1
    totals = np.zeros((len(amounts), 7), object)
    for index, (y, weight, propensity) in enumerate(zip(amounts, weights, propensities, strict=True)):
        w = round(scale * weight / propensity) if 0 < propensity <= 1 else 0
        if not (1 <= w < 2**24 and abs(w * y) < 2**45):
            raise InputError(f"row {index} has y={y}, weight={weight} and propensity={propensity}")
        totals[index] = [int(y == 0), int(y != 0), w, w * w, w * y, w * w * y, (w * y) ** 2]
    return totals


def count_total_rows(totals: np.ndarray) -> int:
    return int(totals[..., :2].sum())


def compute_mean(totals: np.ndarray) -> Fraction:
    return Fraction(totals[4], totals[2])


@dataclass
class SumSearch(Search):
    row_totals: np.ndarray
    sampling_weights: np.ndarray  # Each row's k.
    variance_prior: Fraction = Fraction(0)

    def select_root(self, rows: np.ndarray) -> "SumSearch":
        totals = self.count_rows(rows)
        pooled_sum = sum(self.compute_row_variances(totals) * totals[:, :2].sum(1))
        return replace(self, variance_prior=Fraction(float(pooled_sum / max(1, totals[:, 1].sum()))))

    def sum_groups(self, groups: np.ndarray, group_count: int, rows: np.ndarray) -> np.ndarray:
        totals = np.zeros((group_count, len(self.payoffs), 7), object)
        np.add.at(totals, (groups, self.classes[rows] // 2), self.row_totals[rows])
        return totals

    def count_rows(self, rows: np.ndarray) -> np.ndarray:
        return self.sum_groups(np.zeros(len(rows), int), 1, rows)[0]

    def build_histogram(self, column: Column, rows: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        histogram = self.sum_groups(column.bins[rows], column.missing_bin + 1, rows)
        bins = np.flatnonzero(histogram[:-1, :, :2].sum((1, 2)))
        return bins, histogram[bins], histogram[-1]

    def compute_mean_payoff(self, counts: np.ndarray, treatment: int) -> Fraction:
        at_zero, at_one = self.payoffs[treatment]
        return Fraction(at_zero + (at_one - at_zero) * compute_mean(counts[treatment]))

    def compute_row_variances(self, totals: np.ndarray) -> np.ndarray:
        """Return s for each treatment, or 0 without rows."""
        variances = np.full(len(totals), Fraction(0))
        for index in np.flatnonzero(totals[:, 2]):
            zero_count, other_count, w, a, _, b, c = totals[index]
            mean, spread = compute_mean(totals[index]), self.payoffs[index, 1] - self.payoffs[index, 0]
            variances[index] = spread**2 * (zero_count + other_count) * (c - 2 * mean * b + mean**2 * a) / w**2
        return variances

    def compute_mean_variances(self, totals: np.ndarray) -> list[Fraction]:
        """Return u for each treatment that has rows."""
        variances, row_counts = self.compute_row_variances(totals), totals[:, :2].sum(1)
        floor = (sum(variances * row_counts) + self.variance_prior) / (sum(row_counts) + 2)
        return [max(variance, floor) / max(1, count) for variance, count in zip(variances, row_counts, strict=True)]

    def is_better(self, counts: np.ndarray, challenger: int, incumbent: int, squared_z_score: Fraction) -> bool:
        difference = self.compute_mean_payoff(counts, challenger) - self.compute_mean_payoff(counts, incumbent)
        if difference <= 0:
            return False
        variances = self.compute_mean_variances(counts)
        return difference**2 > squared_z_score * self.design_effect * (variances[challenger] + variances[incumbent])

    def compute_interaction(self, left: np.ndarray, right: np.ndarray) -> Fraction:
        if self.variance_prior == 0:
            return Fraction(0)
        indices = range(len(left))
        d = np.array([self.compute_mean_payoff(left, t) - self.compute_mean_payoff(right, t) for t in indices])
        h = 1 / (np.array(self.compute_mean_variances(left)) + self.compute_mean_variances(right))
        return Fraction(sum(h * d * d) - sum(h * d) ** 2 / sum(h))

    def compute_measure(self, criterion: str, totals: np.ndarray, baseline: int) -> Fraction:
        if criterion == "gini":
            rate = compute_mean(totals.sum(0))
            return -2 * rate * (1 - rate)
        if criterion == "payoff":
            best = self.find_best_treatment(totals)
            return self.compute_mean_payoff(totals, best) - self.compute_mean_payoff(totals, baseline)
        unit = Fraction(self.settings.get("outcome", {}).get("resolution", 1))
        return Fraction(sum(2 * (unit * (compute_mean(row) - compute_mean(totals[0]))) ** 2 for row in totals))

    def compute_exact_gain(self, criterion: str, left: np.ndarray, total: np.ndarray) -> Fraction:
        if criterion == "interaction":
            return self.compute_interaction(left, total - left)
        baseline = self.find_best_treatment(total)
        left_sum, right_sum, total_sum = (
            totals[:, 2].sum() * self.compute_measure(criterion, totals, baseline)
            for totals in (left, total - left, total)
        )
        return Fraction((left_sum + right_sum - total_sum) / total[:, 2].sum())

    def estimate_gains(self, criterion: str, left: np.ndarray, total: np.ndarray) -> np.ndarray:
        return np.array([float(self.compute_exact_gain(criterion, totals, total)) for totals in left])

    def list_variance_floors(self, totals: np.ndarray) -> np.ndarray:
        """Return F_t of the propensity check for each treatment of a group."""
        floors = np.zeros(len(totals), object)
        if "propensity_column" not in self.settings["treatment"]:
            return floors
        row_counts, weights = totals[:, :2].sum(1), totals[:, 2]
        probabilities = [
            Fraction(2**32 * WEIGHT_SCALE * row_count // weight, 2**32) if row_count else Fraction(0)
            for row_count, weight in zip(row_counts, weights, strict=True)
        ]
        for treatment, row_count in enumerate(row_counts):
            expected_count = max(row_count + 1, sum(row_counts) // 512)
            if "weight_column" not in self.settings:
                remainder = 1 - sum(probabilities) + probabilities[treatment]
                if row_count == 0 and np.count_nonzero(row_counts) > 1 and 0 <= remainder < Fraction(1, 2**24):
                    continue
                expected_count = max(expected_count, math.floor(remainder * sum(row_counts)))
            floors[treatment] = Fraction(max(weights) ** 2, expected_count)
        return floors

    def compute_excess(self, groups: np.ndarray, rows: np.ndarray) -> Fraction:
        """The propensity check."""
        root = self.count_rows(rows)
        shares = np.ones(len(root), object) if "propensity_column" in self.settings["treatment"] else root[:, 2]
        shares = shares * Fraction(1, sum(shares))
        excess = -60 * self.design_effect
        for totals in self.sum_groups(groups, groups.max() + 1, rows):
            if count_total_rows(totals):
                variances = np.maximum(totals[:, 3], shares * totals[:, 2].sum() * root[:, 3] / root[:, 2])
                variances = np.maximum(variances, self.list_variance_floors(totals))
                divisor = 100 if "propensity_column" in self.settings["treatment"] else WEIGHT_SCALE
                variances += np.minimum(totals[:, :2].sum(1), totals[:, 2] // divisor) ** 2 * has_weights(self.settings)
                d, h = totals[:, 2] / shares, shares**2 / variances
                term = sum(h * d * d) - sum(h * d) ** 2 / sum(h)
                excess += Fraction(math.floor(term * 2**16), 2**16) - 2 * (len(root) - 1) * self.design_effect
        is_refused = excess > 0 and (
            "propensity_column" in self.settings["treatment"] or self.has_biased_uplift(groups, rows)
        )
        return excess if is_refused else Fraction(0)

    def has_biased_uplift(self, groups: np.ndarray, rows: np.ndarray) -> bool:
        """The second condition of the confounding check."""
        totals = self.sum_groups(groups, groups.max() + 1, rows)
        totals = totals[totals[:, :, 2].sum(1) > 0]
        weights = totals[:, :, 2].sum(0) * Fraction(1)
        predicted_means = [compute_mean(group.sum(0)) for group in totals] @ totals[:, :, 2] / weights
        row_variances = []
        for pooled in [totals.sum((0, 1)), *totals.sum(1)]:
            mean, (a, _, b, c) = compute_mean(pooled), pooled[3:]
            row_variances.append((c - 2 * mean * b + mean**2 * a) / a)
        variance = row_variances[0]
        if "outcome" in self.settings:
            variance = min(variance, statistics.median_low(row_variances[1:]))
        variances = self.design_effect * variance * totals[:, :, 3].sum(0) / weights**2
        return any((predicted_means - predicted_means[0]) ** 2 > variances + variances[0])

    def check_balance(self, column_name: str, selected: np.ndarray, total: np.ndarray) -> None:
        if not has_weights(self.settings):
            super().check_balance(column_name, selected[:, :2].astype(int), total[:, :2].astype(int))

    def compute_size(self, totals: np.ndarray) -> Fraction:
        if "weight_column" not in self.settings:
            return Fraction(count_total_rows(totals))
        copy_count = len(totals) if "propensity_column" in self.settings["treatment"] else 1
        return Fraction(totals[:, 2].sum(), WEIGHT_SCALE * copy_count)

    def list_fractions(self, column: Column, rows: np.ndarray, step: int) -> list[Fraction]:
        if self.format_version < 3 or "weight_column" not in self.settings:
            return super().list_fractions(column, rows, step)
        sizes = np.zeros(column.missing_bin + 1, object)
        np.add.at(sizes, column.bins[rows], self.sampling_weights[rows])
        total_size = sum(sizes)
        return [Fraction(size, total_size) for size in sizes[np.flatnonzero(sizes[:-1])][::step].cumsum()]

    def list_objective_values(
        self, cutoff: Document, selected: np.ndarray, total: np.ndarray
    ) -> list[tuple[Fraction, str | None]]:
        if cutoff["objective"] == "profit":
            return [(self.compute_size(selected) * self.compute_mean_payoff(selected, 0), None)]
        return super().list_objective_values(cutoff, selected, total)

    def describe_totals(self, totals: np.ndarray) -> Document:
        return {"counts": totals[:, :2].tolist(), "sums": [list(map(str, row)) for row in totals[:, 2:]]}
