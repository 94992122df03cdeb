"""The algorithm of docs/budgets.md. An option is an array of Fraction: its value, and then its usage of each limit."""

from collections.abc import Iterator
from dataclasses import dataclass
from fractions import Fraction

import numpy as np

Assignment = tuple[int, ...]


@dataclass
class Knapsack:
    leaves: list[list[np.ndarray]]
    maximums: list[Fraction]

    def sum_options(self, assignment: Assignment) -> np.ndarray:
        """Return V, and then each E."""
        options = (options[index] for options, index in zip(self.leaves, assignment, strict=True))
        return sum(options, -np.array([Fraction(0), *self.maximums]))

    def list_reachable_limits(self) -> list[int]:
        """Return the indices of the limits that some assignment exceeds, or else the first."""
        max_excesses = sum((np.array(leaf).max(0) for leaf in self.leaves), -np.array([Fraction(0), *self.maximums]))
        return [index for index, excess in enumerate(max_excesses[1:]) if excess > 0] or [0]

    def solve_relaxation(self) -> tuple[np.ndarray, list[Assignment]]:
        """Return the prices and the assignments of the basis, of which an infeasible problem has none."""
        size = len(self.maximums) + 1
        identity = np.identity(size, int).astype(object) * Fraction(1)
        inverse, values = identity.copy(), identity[0] * (sum(min(row[0] for row in leaf) for leaf in self.leaves) - 1)
        basis: list[Assignment | str] = ["artificial", *["slack"] * (size - 1)]
        entered: dict[Assignment, np.ndarray] = {}
        while True:
            prices = values @ inverse
            weights = np.array([1, *-prices[1:]])
            entering: Assignment | str = "slack"
            if min(prices[1:]) < 0:
                value, column = Fraction(0), identity[1 + np.argmax(prices[1:] < 0)]
            else:
                best = max(entered, key=lambda assignment: entered[assignment] @ weights, default=None)
                if best is None or entered[best] @ weights <= prices[0]:
                    best = tuple(int(np.argmax(np.array(leaf) @ weights)) for leaf in self.leaves)
                    entered[best] = self.sum_options(best)
                if entered[best] @ weights <= prices[0]:
                    assignments = [member for member in basis if isinstance(member, tuple)]
                    return prices, [] if "artificial" in basis else assignments
                entering, value, column = best, entered[best][0], np.array([1, *entered[best][1:]])
            direction = inverse @ column
            row = min(np.flatnonzero(direction > 0), key=lambda index: tuple(inverse[index] / direction[index]))
            pivot_row = inverse[row] / direction[row]
            inverse -= np.outer(direction, pivot_row)
            inverse[row], values[row], basis[row] = pivot_row, value, entering

    def iterate_moves(self, assignment: Assignment) -> Iterator[tuple[Assignment, np.ndarray]]:
        totals = self.sum_options(assignment)
        for leaf_index, options in enumerate(self.leaves):
            remainder = totals - options[assignment[leaf_index]]
            for index, option in enumerate(options):
                yield (*assignment[:leaf_index], index, *assignment[leaf_index + 1 :]), remainder + option

    def search_locally(self, assignment: Assignment) -> Assignment | None:
        ranges = [size or Fraction(1) for size in abs(np.concatenate(self.leaves)).max(0)[1:]]

        def compute_violation(totals: np.ndarray) -> Fraction:
            return Fraction(sum(excess / size for excess, size in zip(totals[1:], ranges, strict=True) if excess > 0))

        while True:
            totals = self.sum_options(assignment)
            violation, gains = compute_violation(totals), {}
            for moved, moved_totals in self.iterate_moves(assignment):
                gain, remaining = moved_totals[0] - totals[0], compute_violation(moved_totals)
                if remaining < violation:
                    gains[moved] = gain / (violation - remaining)
                elif remaining == 0 and gain > 0:
                    gains[moved] = gain
            if not gains:
                return None if violation else assignment
            assignment = max(gains, key=gains.__getitem__)

    def select_assignment(self, starts: list[Assignment]) -> Assignment | None:
        results = filter(None, map(self.search_locally, [*starts, (0,) * len(self.leaves)]))
        return max(results, key=lambda assignment: self.sum_options(assignment)[0], default=None)
