"""The data fingerprint of docs/fingerprint.md, in unbounded integers."""

import hashlib
from collections import Counter

import numpy as np
from dataset import Column


def mix64(value: int) -> int:
    value %= 2**64
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    value = (value ^ value >> 27) * 0x94D049BB133111EB % 2**64
    return value ^ value >> 31


def mix32(value: int) -> int:
    value = (value ^ value >> 16) * 0x85EBCA6B % 2**32
    value = (value ^ value >> 13) * 0xC2B2AE35 % 2**32
    return value ^ value >> 16


def hash_state(state: int) -> int:
    return mix64(state + 0x9E3779B97F4A7C15) * 2**64 + mix64(state)


def compute_key(name: str) -> int:
    return int.from_bytes(hashlib.sha256(name.encode()).digest()[:8]) | 1


def sum_rows(columns: list[Column], row_count: int) -> list[int]:
    sums = np.zeros(row_count, object)
    for column in columns:
        sums += compute_key(column.name) * (column.bins.astype(object) + 1)
    return list(sums)


def hash_sums(groups: list[int], row_totals: np.ndarray, stratum_count: int, treatment_count: int) -> int:
    total = 0
    for group in (128 * stratum + 2 * index for stratum in range(stratum_count) for index in range(treatment_count)):
        state = group
        for value in row_totals[np.array(groups) // 2 == group // 2, 2:].sum(0):
            state = mix64(mix64(state + value) + (value >> 64))
        total += hash_state(state)
    return total


def select_anchor_columns(columns: list[Column]) -> list[Column]:
    ranked = sorted(columns, key=lambda column: (-len(column.edges), compute_key(column.name), column.name))
    combination_count = 1
    for count, column in enumerate(ranked[:8], 1):
        combination_count *= len(column.edges) + 1
        if combination_count >= 2**32:
            return ranked[:count]
    return ranked[:8]


def compute_fingerprint(
    version: int,
    columns: list[Column],
    classes: list[int],
    strata_name: str | None,
    strata: list[int],
    row_totals: np.ndarray | None = None,
    treatment_count: int = 1,
) -> str:
    """`strata` has each row's stratum index, which is 0 if `strata_name` is None.

    `row_totals` are those of a job with sums.
    """
    if version == 1:
        strata_key = 0 if strata_name is None else compute_key(strata_name)
        total = sum(
            hash_state(mix64(row_class + 1) + row_sum + strata_key * (stratum + 65537))
            for row_class, stratum, row_sum in zip(classes, strata, sum_rows(columns, len(classes)), strict=True)
        )
    else:
        groups = [128 * stratum + row_class for row_class, stratum in zip(classes, strata, strict=True)]
        row_sums = sum_rows(select_anchor_columns(columns), len(classes))
        if row_totals is not None:
            row_sums = [
                value + mix64(mix64(row[4] // row[2]) + row[2]) for value, row in zip(row_sums, row_totals, strict=True)
            ]
        anchors = [1 + (mix64(value) // 2**48 + group) % 65535 for value, group in zip(row_sums, groups, strict=True)]
        total = sum(hash_state(mix64(group + 1) + count) for group, count in Counter(groups).items())
        if row_totals is not None:
            total += hash_sums(groups, row_totals, max(strata) + 1, treatment_count)
        for column in columns:
            cells = zip(anchors, column.bins.tolist(), strict=True)
            total += hash_state(compute_key(column.name) + sum(mix32(65536 * anchor + bin) for anchor, bin in cells))
    return f"{total % 2**128:032x}"
