"""The bytes of a part depend only on its rows."""

import json

import pyarrow.parquet
from deployment import Deployment


def test_repeated_reasons_give_identical_parts_with_dictionary_encoding(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job = deployment.generate_job(row_count=200_000)
        # In every leaf, the reason of a row without a score, or of an empty selection, has the same text.
        cutoff = {"name": "mail", "score": "uplift_score", "select": "above", "objective": "uplift", "scope": "leaf"}
        job |= {"cutoffs": [cutoff], "tree": job["tree"] | {"max_depth": 3}}
        parameters = {"policy": json.loads(worker.run_job(job)), "keys": ["offer"], "reasons": True}
        for index in range(3):
            worker.run_job(job, kind="apply", parameters=parameters | {"output": str(tmp_path / f"output{index}")})
    paths = list(tmp_path.glob("output*/part-00000000.parquet"))
    assert len({path.read_bytes() for path in paths}) == 1
    table = pyarrow.parquet.read_table(paths[0])
    reasons = table["reason_mail"].unique()
    assert len(reasons) < len(table.group_by(["leaf", "reason_mail"]).aggregate([]))
    # For a dictionary with a repeated text, Arrow writes plain pages, and a dictionary page with uninitialized bytes.
    column = pyarrow.parquet.read_metadata(paths[0]).row_group(0).column(table.column_names.index("reason_mail"))
    assert column.total_uncompressed_size < 2 * len(table)
