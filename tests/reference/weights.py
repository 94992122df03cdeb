"""The checks of docs/amounts.md that need only the weights, the propensities and the treatments."""

import math
from fractions import Fraction

import numpy as np
from dataset import InputError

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
    own: np.ndarray, others: np.ndarray, is_two_sided: bool, tolerance: int, design_effect: Fraction
) -> bool:
    own_bins = np.flatnonzero(own[:, 0])

    def imply_rows(bins: np.ndarray, shift: int) -> tuple[Fraction, Fraction]:
        edges = (bins + shift).tolist()
        return sum_terms(own[bins], np.array([Fraction(max(0, BIN_COUNT - edge), edge) for edge in edges], object))

    for first_bin in {*own_bins.tolist(), *(range(BIN_COUNT // 2, BIN_COUNT + 1) if is_two_sided else [])}:
        bins = own_bins[own_bins >= first_bin]
        typical_weight = max(squares / (total or 1) for total, squares in (sum_terms(own[bins]), sum_terms(others)))
        pairs = [(imply_rows(bins, tolerance), sum_terms(others[: 515 + 2 * tolerance - first_bin]))]
        if is_two_sided and first_bin >= BIN_COUNT // 2:
            pairs.append(
                (sum_terms(others[: max(0, 513 - 2 * tolerance - first_bin)]), imply_rows(bins, -1 - tolerance))
            )
        for (first, first_squares), (second, second_squares) in pairs:
            variance = first_squares + max(second_squares, first * typical_weight)
            if first > second and (first - second) ** 2 > 40 * design_effect * variance:
                return True
    return False


def check_propensities(
    cells: tuple[list[Fraction], list[Fraction]],
    treatments: np.ndarray,
    strata: list[np.ndarray],
    design_effect: Fraction,
    filters_treatments: bool,
) -> None:
    """`cells` are the weights and the propensities, and `strata` have the indices of their rows."""
    weights, propensities = (np.array(column, object) for column in cells)
    k, w = (np.array([round(WEIGHT_SCALE * x) for x in column], object) for column in (weights, weights / propensities))
    if any(len(set(treatments[rows])) > 1 and 1 in propensities[rows] for rows in strata):
        raise InputError("a propensity of 1 excludes the other treatments")
    lacks_treatment = filters_treatments
    for rows in [*strata, np.concatenate(strata)]:
        arms = [treatments[rows] == treatment for treatment in sorted(set(treatments[rows]))]
        is_precise = arms[np.argmin([sum(w[rows[arm]] ** 2) for arm in arms])]
        differences = np.where(is_precise, w[rows], 0) - k[rows]
        excess = max(0, sum(differences) - int(is_precise.sum()))
        lacks_treatment |= excess**2 > 16 * design_effect * sum(differences**2)
    histograms = np.zeros((treatments.max() + 1, BIN_COUNT + 1, 2), object)
    np.add.at(histograms, (treatments, [math.ceil(BIN_COUNT * p) for p in propensities]), np.stack([k, k**2], 1))
    two_decimal_count = sum(abs(100 * p - round(100 * p)) < 2**-16 for p in propensities)
    tolerance = 3 if 4 * two_decimal_count > len(propensities) else 1
    for own in [] if lacks_treatment else histograms:
        if is_miscalibrated(own, histograms.sum(0) - own, len(histograms) == 2, tolerance, design_effect):
            raise InputError("the treatments contradict the propensities")
