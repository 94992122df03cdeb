"""The exact search of docs/budgets.md. A row has integers: a value, a priced usage, a loss, and each usage."""

import bisect
import itertools
import math
import operator
from collections.abc import Iterable
from fractions import Fraction

import numpy as np
from knapsack import Assignment, Knapsack
from neighborhood_search import PASS_COUNT, search_neighborhood

Row = tuple[int, ...]
Option = tuple[Row, int]  # With its index in its leaf.
Choices = tuple[tuple[int, int], ...]  # Pairs of a leaf's index and an option's.


class SearchLimitError(Exception):
    pass


def add_rows(first: Row, second: Row) -> Row:
    return tuple(map(operator.add, first, second))


def subtract_rows(first: Row, second: Row) -> Row:
    return tuple(map(operator.sub, first, second))


def compute_slope(first: Option, second: Option) -> Fraction:
    return Fraction(second[0][0] - first[0][0], second[0][1] - first[0][1])


def compute_hull(options: list[Option]) -> list[Option]:
    hull: list[Option] = []
    for option in sorted(options, key=lambda option: option[0][1]):
        if hull and option[0][0] <= hull[-1][0][0]:
            continue
        while len(hull) > 1 and compute_slope(hull[-2], hull[-1]) <= compute_slope(hull[-1], option):
            hull.pop()
        hull.append(option)
    return hull


def is_dominated(row: Row, other: Row) -> bool:
    return other[0] >= row[0] and all(map(operator.le, other[3:], row[3:]))


def insert_state(states: list[tuple[Row, Choices]], row: Row, choices: Choices) -> None:
    begin = end = bisect.bisect_right(states, row[3:], key=lambda state: state[0][3:])
    if begin and is_dominated(row, states[begin - 1][0]):
        return
    if begin and is_dominated(states[begin - 1][0], row):
        begin -= 1
    while end < len(states) and is_dominated(states[end][0], row):
        end += 1
    states[begin:end] = [(row, choices)]


class Remainder:
    """The relaxation of the leaves that a state has not decided."""

    def __init__(self, leaves: list[tuple[int, list[Option], list[Option]]], zero: Row) -> None:
        start, self.least_row, self.choices, segments = zero, zero, [], []
        for leaf, options, hull in leaves:
            start = add_rows(start, hull[0][0])
            self.least_row = add_rows(self.least_row, tuple(map(min, *(row for row, _ in options))))
            self.choices.append((leaf, hull[0][1]))
            segments += [(first, second, leaf) for first, second in itertools.pairwise(hull)]
        segments.sort(key=lambda segment: -compute_slope(*segment[:2]))
        self.segments = [subtract_rows(second[0], first[0]) for first, second, _ in segments]
        self.moves = [(leaf, second[1]) for _, second, leaf in segments]
        self.vertices = list(itertools.accumulate(self.segments, add_rows, initial=start))


class ExactSearch:
    def __init__(self, knapsack: Knapsack, prices: np.ndarray, best: Assignment | None) -> None:
        leaves = [np.array(leaf) for leaf in [*knapsack.leaves, [-np.array([Fraction(0), *knapsack.maximums])]]]
        tables = []
        for leaf in leaves:
            priced_usages = leaf[:, 1:] @ prices[1:]
            losses = priced_usages - leaf[:, 0]
            tables.append(np.column_stack([leaf[:, 0], priced_usages, losses - min(losses), leaf[:, 1:]]))
        scale = 2**20 * math.lcm(*{number.denominator for table in tables for number in table.flat})
        *self.leaves, ((self.offset, _),) = (
            sorted(
                ((tuple(int(number * scale) for number in row), index) for index, row in enumerate(table)),
                key=lambda option: option[0][2],
            )
            for table in tables
        )
        least_value = sum(min(leaf[:, 0]) for leaf in leaves) - 1
        self.best, self.best_value = best, int(scale * (knapsack.sum_options(best)[0] if best else least_value))
        self.bound, self.target = int(scale * prices[0]), 0
        self.limit_count, self.step_count = len(knapsack.maximums), 0
        self.prices = prices[1:]

    def count_steps(self, count: int) -> None:
        self.step_count += count
        if self.step_count > 2**21 // self.limit_count:
            raise SearchLimitError

    def record_assignment(self, value: int, choices: Iterable[tuple[int, int]]) -> None:
        indices = dict(choices)
        self.best = tuple(indices.get(leaf, options[0][1]) for leaf, options in enumerate(self.leaves))
        self.best_value, self.target = value, max(self.target, value)

    def is_promising(self, row: Row, choices: Choices, remainder: Remainder) -> bool:
        index = bisect.bisect_right(remainder.vertices, -row[1], key=operator.itemgetter(1)) - 1
        if index < 0 or max(add_rows(row, remainder.least_row)[3:]) > 0:
            return False
        value, priced_excess, _, *excesses = add_rows(row, remainder.vertices[index])
        if value > self.best_value and max(excesses) <= 0:
            self.record_assignment(value, [*choices, *remainder.choices, *remainder.moves[:index]])
        gain, priced_usage = remainder.segments[index][:2] if index < len(remainder.segments) else (0, 1)
        return (value - self.target) * priced_usage > priced_excess * gain

    def start_round(self) -> tuple[list[tuple[int, list[Option], list[Option]]], list[tuple[Row, Choices]]]:
        """Return the undecided leaves, and the first state if it passes."""
        start, leaves, zero = self.offset, [], (0,) * len(self.offset)
        for leaf, all_options in enumerate(self.leaves):
            options = [option for option in all_options if option[0][2] < self.bound - self.target]
            if len(options) > 1:
                leaves.append((leaf, options, compute_hull(options)))
            else:
                start = add_rows(start, all_options[0][0])
        leaves.sort(key=lambda leaf: min(row[1] for row, _ in leaf[1]) - max(row[1] for row, _ in leaf[1]))
        remainder, unusable = Remainder(leaves, zero), []
        for column, excess in enumerate(add_rows(start, remainder.least_row)[3:], 3):
            differences = (row[column] - options[0][0][column] for _, options, _ in leaves for row, _ in options)
            unusable.append(-excess % divisor if (divisor := math.gcd(*differences)) and excess < 0 else 0)
        price = int(sum(map(operator.mul, self.prices, unusable)))
        start = add_rows(start, (0, price, price, *unusable))
        states: list[tuple[Row, Choices]] = [(start, ())]
        return leaves, states * self.is_promising(start, (), remainder)

    def run_round(self) -> None:
        (leaves, states), zero = self.start_round(), (0,) * len(self.offset)
        for position, (leaf, options, _) in enumerate(leaves):
            if not states:
                return
            remainder, parents, states = Remainder(leaves[position + 1 :], zero), states, []
            self.count_steps(len(remainder.segments))
            for parent, parent_choices in parents:
                for option, index in options:
                    if parent[2] + option[2] >= self.bound - self.target:
                        break
                    self.count_steps(1)
                    row, choices = add_rows(parent, option), (*parent_choices, (leaf, index))
                    if self.is_promising(row, choices, remainder):
                        insert_state(states, row, choices)
                    if len(states) > 2**15 // self.limit_count:
                        raise SearchLimitError

    def search_neighborhoods(self) -> bool:
        if self.limit_count > 1 or not self.best:
            return False
        current, value = self.best, self.best_value
        for pass_index in range(PASS_COUNT):
            gap = self.bound - self.best_value
            candidates = [
                [(row[3], index, row[0]) for row, index in options if row[2] <= gap or index == current_index]
                for options, current_index in zip(self.leaves, current, strict=True)
            ]
            (_, gain, choices), is_exhaustive = search_neighborhood(candidates, current, self.offset[3], pass_index)
            current, value = tuple(dict([*enumerate(current), *choices]).values()), value + gain
            if value > self.best_value:
                self.record_assignment(value, enumerate(current))
            self.target = self.best_value
            if is_exhaustive or not self.start_round()[1]:
                return True
        self.step_count = 0
        try:
            self.run_round()
        except SearchLimitError:
            return False
        return True

    def prove_optimum(self) -> bool:
        """Improve `best`, and return whether no better assignment exists."""
        gap = self.bound - self.best_value
        for halving_count in range(20, -1, -1) if gap else []:
            target = self.bound - gap // 2**halving_count
            self.target = max(target, self.best_value)
            try:
                self.run_round()
            except SearchLimitError:
                return self.search_neighborhoods()
            if self.best_value >= target:
                break
        return True
