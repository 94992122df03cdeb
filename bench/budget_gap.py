#!/usr/bin/env python3
"""Compare both searches of docs/budgets.md with the optimum, which enumeration finds in small random problems.

It runs the reference implementation, whose results the program equals.
"""

import argparse
import importlib
import sys
from fractions import Fraction
from pathlib import Path
from typing import Any

import numpy as np

TREATMENT_COUNT = 3  # Without the control.


def create_leaf(random: np.random.Generator, threshold_count: int) -> np.ndarray:
    """Return each option's value, its rows of each treatment, and its cost. Uplifts fall along the score."""
    step_row_count, options = int(random.integers(20, 200)), [np.zeros(TREATMENT_COUNT + 2, int)]
    for treatment in range(TREATMENT_COUNT):
        uplifts = random.normal(30, 20) + np.linspace(20, -20, threshold_count) + random.normal(0, 10, threshold_count)
        for index, value in enumerate(uplifts.cumsum() * step_row_count):
            row_counts = np.identity(TREATMENT_COUNT, int)[treatment] * step_row_count * (index + 1)
            options.append(np.array([round(value), *row_counts, row_counts.sum() * (treatment + 2)]))
    return np.array(options)


def measure_problem(knapsack_module: Any, seed: int, shape: tuple[int, int], columns: list[int]) -> list[float]:
    """Return the local search's loss and gap as shares of the optimum and the bound, and the exact search's steps."""
    random = np.random.default_rng(seed)
    leaves = [create_leaf(random, shape[1])[:, [0, *columns]] for _ in range(shape[0])]
    maximums = (sum(leaf.max(0) for leaf in leaves)[1:] * random.uniform(0.1, 0.4, len(columns))).astype(int)
    totals = np.zeros((1, len(columns) + 1), int)
    for leaf in leaves:
        totals = (totals[:, None] + leaf).reshape(-1, totals.shape[1])
        totals = totals[(totals[:, 1:] <= maximums).all(1)]
    options = [list(leaf.astype(object) * Fraction(1)) for leaf in leaves]
    knapsack = knapsack_module.Knapsack(options, [Fraction(int(maximum)) for maximum in maximums])
    prices, starts = knapsack.solve_relaxation()
    assignment = knapsack.select_assignment(starts)
    value, *excesses = knapsack.sum_options(assignment)
    optimum = int(totals[:, 0].max())
    assert max(excesses) <= 0 and value <= optimum <= prices[0], f"{seed=}"
    search = importlib.import_module("exact_search").ExactSearch(knapsack, prices, assignment)
    assert search.prove_optimum() and knapsack.sum_options(search.best)[0] == optimum, f"{seed=}"
    return [*(float((top - value) / max(top, 1)) for top in (optimum, prices[0])), search.step_count]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=100)
    seed_count = parser.parse_args().seeds
    sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/reference"))
    knapsack_module = importlib.import_module("knapsack")
    print("| Leaves | Selections | Limits | Optimal | Mean loss | Greatest loss | Mean gap to the bound | Most steps |")
    for shape in [(10, 1), (5, 8), (3, 40)]:
        for columns in [[4], [1, 2, 3], [1, 2, 3, 4]]:
            losses, gaps, step_counts = np.array(
                [measure_problem(knapsack_module, seed, shape, columns) for seed in range(seed_count)]
            ).T
            shares = [np.mean(losses == 0), losses.mean(), losses.max(), gaps.mean()]
            print(
                "|",
                " | ".join(
                    [
                        *map(str, [*shape, len(columns)]),
                        *(f"{share:.1%}" for share in shares),
                        f"{step_counts.max():.0f}",
                    ]
                ),
                "|",
                flush=True,
            )


if __name__ == "__main__":
    main()
