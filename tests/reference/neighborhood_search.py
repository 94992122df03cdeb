"""The neighborhood search of docs/budgets.md. An option is a usage, an index and a value."""

import bisect

Option = tuple[int, int, int]
Combination = tuple[int, int, tuple[tuple[int, int], ...]]  # Changes of usage and value, and the leaves' options.

PASS_COUNT = 32
MAX_COMBINATION_COUNT = 2**15


def select_neighbors(options: list[Option], current: Option, count: int, pass_index: int) -> list[Option]:
    if len(options) <= count:
        return options
    stride = 1 + pass_index % (len(options) // count) if pass_index % 2 else 1
    spaced = options[options.index(current) % stride :: stride]
    begin = max(0, min(spaced.index(current) - (count - 1) // 2, len(spaced) - count))
    return spaced[begin : begin + count]


def compute_frontier(combinations: list[Combination]) -> list[Combination]:
    frontier: list[Combination] = []
    for combination in sorted(combinations, key=lambda combination: (combination[0], -combination[1])):
        if not frontier or combination[1] > frontier[-1][1]:
            frontier.append(combination)
    return frontier


def search_neighborhood(
    candidates: list[list[Option]], assignment: tuple[int, ...], offset: int, pass_index: int
) -> tuple[Combination, bool]:
    """Return the best change, and whether the pass was exhaustive. `offset` turns the total usage into the excess."""
    currents = [
        next(option for option in options if option[1] == index)
        for options, index in zip(candidates, assignment, strict=True)
    ]
    leaves = [leaf for leaf, options in enumerate(candidates) if len(options) > 1]
    exponent = (len(leaves) + 1) // 2
    count = max(m for m in range(3, MAX_COMBINATION_COUNT + 1) if m == 3 or m**exponent <= MAX_COMBINATION_COUNT)
    halves: list[list[Combination]] = [[(0, 0, ())], [(0, 0, ())]]
    is_exhaustive = True
    for leaf in sorted(leaves, key=lambda leaf: (leaf + 1) * (pass_index + 1) * 40503 % 65537):
        current, half = currents[leaf], min(halves, key=len)
        options = select_neighbors(sorted(candidates[leaf]), current, count, pass_index)
        fits = len(half) * len(options) <= MAX_COMBINATION_COUNT
        is_exhaustive &= fits and len(options) == len(candidates[leaf])
        if fits:
            half[:] = [
                (usage + option[0] - current[0], value + option[2] - current[2], (*choices, (leaf, option[1])))
                for option in options
                for usage, value, choices in half
            ]
    slack, partners = -offset - sum(option[0] for option in currents), compute_frontier(halves[1])
    pairs: list[Combination] = []
    for usage, value, choices in compute_frontier(halves[0]):
        end = bisect.bisect_right(partners, slack - usage, key=lambda partner: partner[0])
        if end and value + partners[end - 1][1] != 0:
            pairs.append((usage + partners[end - 1][0], value + partners[end - 1][1], choices + partners[end - 1][2]))
    return max(pairs, key=lambda pair: pair[1], default=(0, 0, ())), is_exhaustive
