"""Writes a workload: input files, jobs and expected outcomes. Unlike recording, this needs NumPy and pyarrow."""

import json
import tempfile
from itertools import pairwise
from pathlib import Path

import numpy as np
from support.jobs import generate_job, replace_values, write_job
from support.program import run_command
from support.reference import run_reference
from wide_jobs import create_features_with_missing_values, create_wide_job, create_wide_table

from promise_check.near_tie import JOB, ROW_COUNT, create_near_tie_table
from promise_check.workload import INDEX_NAME

# The row indices of each unknown value, by column.
UNKNOWN_VALUES = {
    "accepted": {"maybe": range(7, ROW_COUNT, 1000), "2": [ROW_COUNT - 1]},
    "offer": {"apr_19": range(11, ROW_COUNT, 2500), "Control": [0]},
}


def split_table(table, boundaries):
    return [table.slice(begin, end - begin) for begin, end in pairwise([0, *boundaries, len(table)])]


def split_evenly(table, part_count):
    return split_table(table, [len(table) * index // part_count for index in range(1, part_count)])


def run_on_one_worker(job_path):
    with tempfile.TemporaryDirectory() as directory:
        return run_command("run", job_path, "--workers", 1, "--store", Path(directory) / "store").stdout


def write_layout(directory, name, job=JOB, row_count=ROW_COUNT, **files):
    """Returns a job whose input path is relative to `directory`."""
    write_job(directory / name, job, **files)
    return job | {"input": {"paths": [f"{name}/data"], "expected_row_count": row_count}}


def write_valid_cases(directory, table):
    shuffled_parts = split_evenly(table.take(np.random.default_rng(2).permutation(ROW_COUNT)), 5)
    layouts = {
        "even_files": {"tables": split_evenly(table, 12)},
        "one_file": {"tables": [table]},
        "skewed_files": {"tables": split_table(table, [0, 1, 54_001, 54_001, 57_000])},
        "sorted_by_label": {"tables": split_evenly(table.sort_by("accepted"), 7)},
        "shuffled_with_csv": {"tables": shuffled_parts[:3], "csv_tables": shuffled_parts[3:]},
    }
    jobs = {name: write_layout(directory, name, **files) for name, files in layouts.items()}
    policy = run_reference(directory / "one_file/job.json")
    return {name: {"job": job, "policy": policy} for name, job in jobs.items()}


def write_invalid_case(directory, name, table, column_names):
    row_counts = {}
    for column_name in column_names:
        for value, rows in UNKNOWN_VALUES[column_name].items():
            table = replace_values(table, column_name, dict.fromkeys(rows, value))
            row_counts[value] = len(rows)
    return {name: {"job": write_layout(directory, name, tables=split_evenly(table, 6)), "unknown_values": row_counts}}


def write_wide_case(directory, name, copy_count):
    """Returns a case with guessed trees, whose first `copy_count` features are equal."""
    random = np.random.default_rng(3)
    matrix = create_features_with_missing_values(random, (28, 32_000))
    matrix[:copy_count] = matrix[0]
    table = create_wide_table(random, matrix, treatment_count=2, effect_count=12)
    job = create_wide_job(table, "euclidean", max_depth=4, min_leaf_rows=200, max_bins=800)
    job = write_layout(directory, name, job, len(table), tables=split_evenly(table, 6))
    return {
        name: {"job": job, "parameters": {"speculation": True}, "policy": run_reference(directory / name / "job.json")}
    }


def create_synthetic_case(row_count, feature_count, uses_reference):
    with tempfile.TemporaryDirectory() as directory:
        job_path = generate_job(Path(directory) / "synthetic", row_count, feature_count, "--job-only")
        job = json.loads(job_path.read_text())
        if not uses_reference:
            return {"job": job, "policy": run_on_one_worker(job_path)}
        job["tree"]["max_depth"] = 2
        job_path = generate_job(Path(directory) / "files", row_count, feature_count)
        job_path.write_text(json.dumps(job | {"input": {"paths": ["data"]}}))
        return {"job": job, "policy": run_reference(job_path)}


def prepare_workload(directory, long_row_count):
    """Writes the workload. The reference is too slow for the case with `long_row_count` rows."""
    table = create_near_tie_table()
    cases = write_valid_cases(directory, table)
    cases |= write_invalid_case(directory, "unknown_labels", table, ["accepted"])
    cases |= write_invalid_case(directory, "unknown_labels_and_treatments", table, ["accepted", "offer"])
    cases |= write_wide_case(directory, "wide", copy_count=1)
    cases |= write_wide_case(directory, "wide_with_ties", copy_count=18)
    cases["synthetic_short"] = create_synthetic_case(200_000, 6, uses_reference=True)
    cases["synthetic_long"] = create_synthetic_case(long_row_count, 20, uses_reference=False)
    (directory / INDEX_NAME).write_text(json.dumps(cases))
