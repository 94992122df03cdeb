"""One tree for each stratum, over the treatments that it has."""

from dataclasses import replace

import numpy as np
from dataset import InputError
from search import Document, Search

MAX_STRATUM_COUNT = 256


class Stratum:
    """Rows that were randomized with equal probabilities. value is None for a job without strata."""

    def __init__(self, search: Search, rows: np.ndarray, value: str | None) -> None:
        row_counts = search.count_rows(rows)[:, :2].sum(1).astype(int)
        self.rows, self.value, self.is_present = rows, value, row_counts > 0
        self.leaves: dict[int, np.ndarray] = {}
        smallest = min(row_counts[0], *row_counts[self.is_present])
        if value is not None and smallest < search.settings["min_treatment_rows"]:
            raise InputError(f"stratum {value!r} has the row counts {row_counts}, below min_treatment_rows")
        indices = self.is_present.cumsum() - 1
        names = [name for name, count in zip(search.settings["treatment"]["values"], row_counts, strict=True) if count]
        self.search = replace(
            search,
            settings=search.settings | {"treatment": search.settings["treatment"] | {"values": names}},
            classes=2 * indices[search.classes // 2] + search.classes % 2,
            payoffs=search.payoffs[self.is_present],
        ).select_root(rows)

    def expand_record(self, record: Document) -> Document:
        counts = np.zeros((len(self.is_present), len(record["counts"][0])), object)
        counts[self.is_present] = record["counts"]
        return record | self.search.describe_totals(counts) | ({} if self.value is None else {"stratum": self.value})

    def grow_tree(self) -> list[Document]:
        entries = (self.search.settings["tree"] or {}).get("fixed_splits", [])
        fixed_entries = {entry["node"]: entry for entry in entries if entry.get("stratum") == self.value}
        nodes, self.leaves = self.search.grow_tree(self.rows, fixed_entries)
        return [self.expand_record(node) for node in nodes]

    def find_cutoffs(self, cutoff: Document) -> list[Document]:
        scopes = self.leaves if cutoff["scope"] == "leaf" else {1: self.rows}
        results = (self.search.find_cutoff(cutoff, node_id, rows) for node_id, rows in scopes.items())
        return [self.expand_record({"name": cutoff["name"]} | result) for result in results]


def create_strata(search: Search, row_values: list[str]) -> list[Stratum]:
    values = sorted(set(row_values))
    if len(values) > MAX_STRATUM_COUNT:
        raise InputError(f"the strata column has more than {MAX_STRATUM_COUNT} values")
    texts = np.array(row_values, object)
    return [Stratum(search, np.flatnonzero(texts == value), value) for value in values]
