"""The design effect of treatment.subject_column, as docs/subjects.md defines it."""

import math
from collections import Counter
from fractions import Fraction

from dataset import InputError
from fingerprint import mix64

MAX_DESIGN_EFFECT = 10**7


def compute_subject_hash(subject: str) -> int:
    value = 0xCBF29CE484222325
    for byte in subject.encode():
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return mix64(value)


def compute_design_effect(subjects: list[str]) -> Fraction:
    """`subjects` has the category of each counted row."""
    if "" in subjects:
        raise InputError("a row has no subject")
    bucket_sums: Counter[int] = Counter()
    for subject, row_count in Counter(subjects).items():
        bucket, is_negative = divmod(compute_subject_hash(subject) % 2**16, 2)
        bucket_sums[bucket] += -row_count if is_negative else row_count
    ratio = Fraction(sum(value**2 for value in bucket_sums.values()), len(subjects))
    design_effect = max(Fraction(1), Fraction(math.floor(10 * ratio + Fraction(1, 2)), 10))
    if design_effect > MAX_DESIGN_EFFECT:
        raise InputError(f"the design effect is {design_effect}")
    return design_effect
