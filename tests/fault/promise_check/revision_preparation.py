"""Writes the files and expected outcomes of the revisions that ChangingInput selects from."""

import json
import shutil
import tempfile
from pathlib import Path

import numpy as np
import pyarrow.parquet
from support.jobs import replace_values, write_job
from support.reference import run_reference
from wide_jobs import create_wide_job, create_wide_table

from promise_check.preparation import compute_fingerprints, split_evenly
from promise_check.revisions import FREEZING_REVISION, REVISION_INDEX_NAME
from promise_check.workload import Case

PART_ROW_COUNT = 5001  # No file begins at a multiple of the bins' chunk size.
STRIPE_ROW_COUNT = 33_001  # A directory with this many rows has its own stripe.
UNKNOWN_VALUES = {"maybe": 3}
# The part that each file holds, by the file's index. All numbered parts have one size in bytes.
REVISIONS = {
    FREEZING_REVISION: [0, 1, 2, 3, 4, 5],
    "original": [0, 1, 2, 3, 4, 5],
    "replaced_with_same_size": [0, 1, 6, 3, 4, 5],
    "replaced_with_other_size": [0, "short", 2, 3, 4, 5],
    "swapped": [4, 1, 2, 3, 0, 5],
    "window_advanced": [None, 1, 2, 3, 4, 5, 6],
    "window_advanced_twice": [None, None, 2, 3, 4, 5, 6, 7],
    "unknown_label": [0, 1, 2, "unknown_label", 4, 5],
}


def write_parts(directory, part_row_count, has_offset_index):
    """Returns the job without its input."""
    random = np.random.default_rng(6)
    table = create_wide_table(random, random.normal(size=(24, 8 * part_row_count)).astype(np.float32), 2, 12)
    table = table.drop_columns("channel").append_column("channel", [random.choice(["web", "app"], len(table))])
    parts = dict(enumerate(split_evenly(table, 8)))
    parts["short"] = parts[7].slice(0, 1777)
    parts["unknown_label"] = replace_values(parts[3], "accepted", dict.fromkeys([0, 99, 5000], "maybe"))
    options = {"compression": "none", "use_dictionary": False, "write_statistics": False}
    if has_offset_index:
        options |= {"write_page_index": True, "data_page_size": 2048, "write_batch_size": 512}
    for name, part in parts.items():
        pyarrow.parquet.write_table(part, directory / f"{name}.parquet", **options)
    assert len({(directory / f"{index}.parquet").stat().st_size for index in range(8)}) == 1
    return create_wide_job(table, "euclidean", max_depth=3, min_leaf_rows=200)


def prepare_revisions(directory, has_offset_index=False, has_separate_stripes=False):
    """With `has_separate_stripes`, a changed file invalidates no blocks of the others."""
    directory.mkdir(parents=True, exist_ok=True)
    job = write_parts(directory, STRIPE_ROW_COUNT if has_separate_stripes else PART_ROW_COUNT, has_offset_index)
    name_format = "part{}/rows.parquet" if has_separate_stripes else "part{}.parquet"
    revisions, cases = {}, []
    with tempfile.TemporaryDirectory() as scratch_directory:
        for name, parts in REVISIONS.items():
            files = {
                name_format.format(index): f"{part}.parquet" for index, part in enumerate(parts) if part is not None
            }
            row_count = sum(pyarrow.parquet.read_metadata(directory / part).num_rows for part in files.values())
            data_directory = Path(scratch_directory, name, "data")
            job["input"] = {"paths": [str(data_directory)], "expected_row_count": row_count}
            job_path = write_job(data_directory.parent, job)
            for file_name, part_name in files.items():
                (data_directory / file_name).parent.mkdir(exist_ok=True)
                shutil.copy(directory / part_name, data_directory / file_name)
            options = ["--manifest-input", Path(scratch_directory, FREEZING_REVISION, "data")]
            policy = run_reference(job_path, *(options if "manifest" in job else []))
            outcome = {"policy": policy} if policy else {"unknown_values": UNKNOWN_VALUES}
            revisions[name] = {"job": job | {"input": {"expected_row_count": row_count}}, "files": files} | outcome
            cases.append(Case(name, dict(job), policy))
            job.setdefault("manifest", policy and json.loads(policy)["manifest"])
        for case in cases:  # Each has its own paths, and a new worker that the first case gives the manifest.
            for name, fingerprint in compute_fingerprints([cases[0], case]).items():
                revisions[name]["fingerprint"] = fingerprint
    (directory / REVISION_INDEX_NAME).write_text(json.dumps(revisions))
