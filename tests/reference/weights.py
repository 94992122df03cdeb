"""The checks of docs/amounts.md that need only the weights, the propensities and the treatments."""

import itertools
import math
from fractions import Fraction

import numpy as np
import pyarrow as pa
from dataset import CellReader, InputError
from filters import evaluate_filter
from search import Document

WEIGHT_SCALE = 256
BIN_COUNT = 512


def check_rounding(weights: list[Fraction], propensities: list[Fraction]) -> None:
    for weight, propensity in set(zip(weights, propensities, strict=True)):
        for exact in (WEIGHT_SCALE * weight, WEIGHT_SCALE * weight / propensity):
            if abs(round(exact) - exact) > exact / 100:
                raise InputError(f"rounding changes weight={weight} with propensity={propensity} by over 1%")


def sum_terms(sums: np.ndarray, factors: np.ndarray | int = 1) -> tuple[Fraction, Fraction]:
    """`sums` has the sums of k and of its square in some bins."""
    return Fraction(sum(sums[:, 0] * factors)), Fraction(sum(sums[:, 1] * factors**2))


def is_miscalibrated(
    own: np.ndarray,
    others: np.ndarray,
    removed: np.ndarray,
    is_two_sided: bool,
    tolerance: int,
    design_effect: Fraction,
) -> bool:
    own_bins, removed_bins = np.flatnonzero(own[:, 0]), np.flatnonzero(removed[:, 0])
    factors = [Fraction(BIN_COUNT, max(1, edge - 1 - tolerance)) for edge in removed_bins.tolist()]
    allowance, allowance_squares = sum_terms(removed[removed_bins], np.array(factors, object))

    def imply_rows(bins: np.ndarray, shift: int) -> tuple[Fraction, Fraction]:
        edges = (bins + shift).tolist()
        return sum_terms(own[bins], np.array([Fraction(max(0, BIN_COUNT - edge), edge) for edge in edges], object))

    for first_bin in {*own_bins.tolist(), *(range(BIN_COUNT // 2, BIN_COUNT + 1) if is_two_sided else [])}:
        bins = own_bins[own_bins >= first_bin]
        typical_weight = max(squares / (total or 1) for total, squares in (sum_terms(own[bins]), sum_terms(others)))
        pairs = [(imply_rows(bins, tolerance), sum_terms(others[: 515 + 2 * tolerance - first_bin]))]
        if is_two_sided and first_bin >= BIN_COUNT // 2:
            implied, implied_squares = imply_rows(bins, -1 - tolerance)
            observed = sum_terms(others[: max(0, 513 - 2 * tolerance - first_bin)])
            pairs.append((observed, (implied + allowance, implied_squares + allowance_squares)))
        for (first, first_squares), (second, second_squares) in pairs:
            variance = first_squares + max(second_squares, first * typical_weight)
            if first > second and (first - second) ** 2 > 40 * design_effect * variance:
                return True
    return False


def read_removed_rows(
    conditions: list[Document], settings: Document, tables: list[pa.Table], reader: CellReader
) -> list[tuple[int, int]]:
    """Return k and the bin of each logged row that only the conditions on the treatment remove."""
    treatment, rows = settings["treatment"], []
    others = [condition for condition in conditions if condition["column"] != treatment["column"]]
    for table in tables if others != conditions else []:
        other_mask, mask = (
            evaluate_filter(part, table, reader, reader.reader_version)[0] for part in (others, conditions)
        )
        for index in np.flatnonzero(other_mask & ~mask):
            try:
                weight, propensity = (
                    Fraction(str(float(reader.read_numbers([table.slice(index, 1)], name)[0]))) if name else 1
                    for name in (settings.get("weight_column"), treatment["propensity_column"])
                )
            except (InputError, KeyError, ValueError):
                continue
            if 1 <= round(WEIGHT_SCALE * weight) < 2**24 and 0 < propensity < 1:
                rows.append((round(WEIGHT_SCALE * weight), math.ceil(BIN_COUNT * propensity)))
    return rows


def check_propensities(
    cells: tuple[list[Fraction], list[Fraction]],
    treatments: np.ndarray,
    strata: list[np.ndarray],
    design_effect: Fraction,
    removed_rows: list[tuple[int, int]],
) -> None:
    """`cells` are the weights and the propensities, and `strata` have the indices of their rows."""
    weights, propensities = (np.array(column, object) for column in cells)
    k, w = (np.array([round(WEIGHT_SCALE * x) for x in column], object) for column in (weights, weights / propensities))
    if any(len(set(treatments[rows])) > 1 and 1 in propensities[rows] for rows in strata):
        raise InputError("a propensity of 1 excludes the other treatments")

    def compare_totals(rows: np.ndarray, treatment: int) -> int:
        differences = np.where(treatments[rows] == treatment, w[rows], 0) - k[rows]
        excess = sum(differences) - sum(removed[:, 0])
        distance = max(0, abs(excess) - int(sum(treatments[rows] == treatment)))
        is_significant = distance**2 > 16 * design_effect * (sum(differences**2) + sum(removed[:, 1]))
        return (1 if excess > 0 else -1) if is_significant else 0

    def lacks_treatment(rows: np.ndarray) -> bool:
        precise = min(sorted(set(treatments[rows])), key=lambda index: sum(w[rows[treatments[rows] == index]] ** 2))
        return compare_totals(rows, precise) > 0

    is_two_sided = treatments.max() == 1
    while True:
        rows, removed = np.concatenate(strata), np.zeros((BIN_COUNT + 1, 2), object)
        for weight, bin_index in removed_rows:
            removed[bin_index] += np.array([weight, weight**2], object)
        if all(compare_totals(rows, treatment) < 0 for treatment in set(treatments[rows])):
            removed[:] = 0
        omissions = [lacks_treatment(stratum) for stratum in strata]
        is_two_sided &= all(len(set(treatments[stratum])) == 1 for stratum in itertools.compress(strata, omissions))
        strata = [stratum for stratum, is_omitted in zip(strata, omissions, strict=True) if not is_omitted]
        if not strata or not any(omissions):
            break
    if not strata or lacks_treatment(rows):
        return
    histograms = np.zeros((treatments.max() + 1, BIN_COUNT + 1, 2), object)
    bins = [math.ceil(BIN_COUNT * p) for p in propensities[rows]]
    np.add.at(histograms, (treatments[rows], bins), np.stack([k[rows], k[rows] ** 2], 1))
    two_decimal_count = sum(abs(100 * p - round(100 * p)) < 2**-16 for p in propensities[rows])
    tolerance = 3 if 4 * two_decimal_count > len(rows) else 1
    for own in histograms:
        if is_miscalibrated(own, histograms.sum(0) - own + removed, removed, is_two_sided, tolerance, design_effect):
            raise InputError("the treatments contradict the propensities")
