"""The confounding check of treatment.check_columns."""

import datetime
import math
import struct
import zlib
from collections import Counter
from contextlib import suppress
from fractions import Fraction
from typing import Any

import numpy as np
import pyarrow as pa
from dataset import InputError, format_text, parse_number
from search import refuse_worst_column
from strata import Stratum

MISSING, NUMBER, TIME, TEXT = (kind << 62 for kind in range(4))
RANGE_COUNT = 16


def compute_number_key(number: float) -> int:
    if math.isnan(number):
        return MISSING
    (bits,) = struct.unpack("<Q", struct.pack("<d", number + 0.0))
    return NUMBER | int(bits ^ (2**64 - 1 if number < 0 else 2**63)) >> 2


def compute_time_key(time: datetime.date) -> int:
    fields = time.utctimetuple() if isinstance(time, datetime.datetime) else time.timetuple()
    day = (datetime.date(*fields[:3]) - datetime.date(1970, 1, 1)).days
    return TIME | (32 * (day + 2**40) + fields.tm_hour)


def compute_key(value: Any) -> int:
    if isinstance(value, datetime.date):
        return compute_time_key(value)
    with suppress(InputError):
        return compute_number_key(parse_number(value, "", []))
    text = format_text(value)
    for time_zone in (None, "UTC"):
        with suppress(pa.ArrowInvalid):
            return compute_time_key(pa.scalar(text).cast(pa.timestamp("us", time_zone)).as_py())
    return TEXT | zlib.crc32(text.encode()[:10]) >> 2 << 32 | zlib.crc32(text.encode())


def read_bins(tables: list[pa.Table], name: str, max_bin_count: int) -> np.ndarray:
    """Return each row's key, with the fewest low bits cleared that leave at most max_bin_count keys."""
    values = [value for table in tables for value in table[name].to_pylist()]
    keys_by_value = {value: compute_key(value) for value in set(values)}
    distinct_keys = set(keys_by_value.values())
    shift = next(shift for shift in range(64) if len({key >> shift for key in distinct_keys}) <= max_bin_count)
    return np.array([keys_by_value[value] >> shift << shift for value in values], np.uint64)


def list_groupings(bins: np.ndarray) -> list[np.ndarray]:
    """Return the group of each row: first by range, then by bin."""
    keys, indices, row_counts = np.unique(bins, return_inverse=True, return_counts=True)
    kinds = [int(key) >> 62 << 62 for key in keys]
    kind_row_counts = Counter(int(key) >> 62 << 62 for key in bins)
    preceding_row_counts: Counter[int] = Counter()
    ranges = []
    for key, kind, row_count in zip(keys.tolist(), kinds, row_counts.tolist(), strict=True):
        middle = Fraction(2 * preceding_row_counts[kind] + row_count, 2 * kind_row_counts[kind])
        preceding_row_counts[kind] += row_count
        ranges.append(key if kind == TEXT else kind + int(RANGE_COUNT * middle))
    return [np.unique(np.array(ranges, np.uint64), return_inverse=True)[1][indices], indices]


def check_columns(tables: list[pa.Table], names: list[str], strata: list[Stratum], treatment_count: int) -> None:
    max_bin_count = min(1024, 2**17 // (len(strata) * treatment_count))
    columns = {name: read_bins(tables, name, max_bin_count) for name in names}
    for stratum in strata:
        excesses = {}
        for name, bins in columns.items():
            groupings = list_groupings(bins[stratum.rows])
            by_range, by_bin = (stratum.search.compute_excess(groups, stratum.rows) for groups in groupings)
            excesses[name] = by_range or by_bin
        refuse_worst_column(excesses)
