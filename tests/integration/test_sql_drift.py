"""The exported query fails for severe drift exactly where `apply` refuses."""

import re

import duckdb
import numpy as np
import pytest
from support.jobs import create_job, create_table, write_job
from test_sql_input import Batch, query_leaves

ROW_COUNT = 3000
CUTOFF = {"name": "it's", "score": "score", "select": "above", "objective": "f1"}
STRATA = {"treatment": create_job()["treatment"] | {"strata": "wave"}}
LIMITS = [{"treatments": ["a", "b"], "max_share": 0.2}]
CASES = {
    "leaves": ("x", {"cutoffs": None}),
    "leaves of strata": ("x", STRATA | {"cutoffs": None}),
    "cutoff": ("score", {"cutoffs": [CUTOFF]}),
    "cutoff over strata": ("score", STRATA | {"cutoffs": [CUTOFF]}),
    "cutoffs of leaves": ("score", STRATA | {"cutoffs": [CUTOFF | {"objective": "uplift", "scope": "leaf"}]}),
    "constraints": ("score", {"cutoffs": None, "constraints": {"score": "score", "select": "above", "limits": LIMITS}}),
    "weights": ("x", {"cutoffs": None, "weight_column": "weight"}),
}


def create_rows(seed, wave_shares):
    random = np.random.default_rng(seed)
    table = create_table(ROW_COUNT, seed)
    scores = random.normal(size=ROW_COUNT) + table["x"].to_numpy()
    columns = {"score": np.where(random.random(ROW_COUNT) < 0.05, np.nan, scores)}
    columns |= {"wave": random.choice(["1", "2", "3"], ROW_COUNT, p=wave_shares)}
    return create_table(ROW_COUNT, seed, weight=random.integers(1, 4, ROW_COUNT), **columns)


def parse_limit(message):
    return float(re.search(r"the limit for \d+ rows is (\d+\.\d+)", message)[1])


@pytest.mark.parametrize("case", CASES)
def test_query_fails_for_drift_that_apply_refuses(cluster, tmp_path, case):
    column, members = CASES[case]
    batch = Batch(cluster, tmp_path)
    batch.set_policy(cluster.compute_policy(write_job(tmp_path, create_job(**members), [create_rows(1, None)])))
    rows = create_rows(2, [0.8, 0.2, 0]).to_pydict()

    def write_batch(shift):
        batch.write_file("0.parquet", rows | {column: np.array(rows[column]) - shift})

    write_batch(0)
    query = batch.export_query()
    accepted_shift, refused_shift, message = 0, 8, ""
    for _ in range(12):
        shift = (accepted_shift + refused_shift) / 2
        write_batch(shift)
        try:
            query_leaves(query)
            accepted_shift = shift
        except duckdb.InvalidInputException as error:
            refused_shift, message = shift, str(error)
    write_batch(accepted_shift)
    assert [row["leaf"] for row in batch.apply_policy()] == query_leaves(query)
    write_batch(refused_shift)
    assert "severe drift" in message
    assert parse_limit(batch.apply_policy(exit_code=2)) == parse_limit(message)
    assert len(query_leaves(batch.export_query("--allow-drift"))) == ROW_COUNT
