"""Writes a workload: input files, jobs and expected outcomes. Unlike recording, this needs NumPy and pyarrow."""

import json
import tempfile
from itertools import pairwise
from pathlib import Path

import numpy as np
import pyarrow.parquet
from deployment import Deployment
from support.jobs import generate_job, replace_values, write_job
from support.program import run_command
from support.reference import run_reference
from wide_jobs import create_features_with_missing_values, create_wide_job, create_wide_table

from promise_check.near_tie import JOB, ROW_COUNT, create_near_tie_table
from promise_check.strata import STRATIFIED_JOB, create_stratified_table
from promise_check.workload import INDEX_NAME, load_cases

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


def write_invalid_case(directory, name, table, column_names, job=JOB):
    row_counts = {}
    for column_name in column_names:
        for value, rows in UNKNOWN_VALUES[column_name].items():
            table = replace_values(table, column_name, dict.fromkeys(rows, value))
            row_counts[value] = len(rows)
    job = write_layout(directory, name, job, len(table), tables=split_evenly(table, 6))
    return {name: {"job": job, "unknown_values": row_counts}}


def write_stratified_cases(directory):
    table = create_stratified_table()
    shuffled_parts = split_evenly(table.take(np.random.default_rng(5).permutation(len(table))), 5)
    layouts = {
        "strata": {"tables": split_evenly(table, 7)},
        "strata_with_guess": {"tables": shuffled_parts[:4], "csv_tables": shuffled_parts[4:]},
    }
    jobs = {name: write_layout(directory, name, STRATIFIED_JOB, len(table), **files) for name, files in layouts.items()}
    policy = run_reference(directory / "strata/job.json")
    cases = {name: {"job": job, "policy": policy} for name, job in jobs.items()}
    cases["strata_with_guess"]["parameters"] = {"speculation": True}
    return cases | write_invalid_case(directory, "strata_with_unknown_treatments", table, ["offer"], STRATIFIED_JOB)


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


def write_runner_up_case(directory, name):
    """Returns a case whose runner-ups tie across tiles. Its one row group has an offset index and many pages."""
    random = np.random.default_rng(7)
    matrix = create_features_with_missing_values(random, (40, 24_000)).round(2)
    matrix[20:] = matrix[random.integers(5, size=20)]
    table = create_wide_table(random, matrix, treatment_count=2, effect_count=12)
    job = create_wide_job(table, "euclidean", max_depth=3, min_leaf_rows=200, format=2)
    job["tree"]["runner_up_count"] = 3
    job = write_layout(directory, name, job, len(table))
    page_options = {"write_page_index": True, "data_page_size": 1024, "write_batch_size": 300}
    pyarrow.parquet.write_table(table, directory / name / "data/part0.parquet", **page_options)
    return {name: {"job": job, "policy": run_reference(directory / name / "job.json")}}


def create_synthetic_case(row_count, feature_count, uses_reference, **tree_members):
    with tempfile.TemporaryDirectory() as directory:
        job_path = generate_job(Path(directory) / "synthetic", row_count, feature_count, "--job-only")
        job = json.loads(job_path.read_text())
        if not uses_reference:
            job["tree"] |= tree_members
            job_path.write_text(json.dumps(job))
            return {"job": job, "policy": run_on_one_worker(job_path)}
        job["tree"]["max_depth"] = 2
        job_path = generate_job(Path(directory) / "files", row_count, feature_count)
        job_path.write_text(json.dumps(job | {"input": {"paths": ["data"]}}))
        return {"job": job, "policy": run_reference(job_path)}


def create_stealable_case():
    """Returns a case with strata and generated rows, whose tasks other members can steal in freezing too."""
    with tempfile.TemporaryDirectory() as directory:
        job_path = generate_job(Path(directory), 600_000, 400, "--job-only", "--model", "realistic")
        job = json.loads(job_path.read_text()) | {"max_bins": 256}
        job["tree"]["max_depth"] = 2
        job["treatment"]["strata"] = "f0011"  # A Boolean feature.
        job_path.write_text(json.dumps(job))
        return {"job": job, "policy": run_on_one_worker(job_path)}


def compute_fingerprints(cases):
    """Returns the data fingerprint of each valid case by name, from one worker without faults or guesses."""
    with tempfile.TemporaryDirectory() as directory, Deployment(Path(directory)) as deployment:
        worker = deployment.start_worker()
        statuses = {case.name: worker.wait_for_outcome(worker.submit_job(case.job)) for case in cases if case.policy}
    return {name: status["details"]["data_fingerprint"] for name, status in statuses.items()}


def prepare_workload(directory, long_row_count):
    """Writes the workload. The reference is too slow for the case with `long_row_count` rows."""
    table = create_near_tie_table()
    cases = write_valid_cases(directory, table)
    cases |= write_invalid_case(directory, "unknown_labels", table, ["accepted"])
    cases |= write_invalid_case(directory, "unknown_labels_and_treatments", table, ["accepted", "offer"])
    cases |= write_wide_case(directory, "wide", copy_count=1)
    cases |= write_wide_case(directory, "wide_with_ties", copy_count=18)
    cases |= write_runner_up_case(directory, "wide_with_runner_ups")
    cases |= write_stratified_cases(directory)
    cases["synthetic_wide"] = create_stealable_case()
    cases["synthetic_wide_with_guess"] = cases["synthetic_wide"] | {"parameters": {"speculation": True}}
    cases["synthetic_short"] = create_synthetic_case(200_000, 6, uses_reference=True)
    cases["synthetic_long"] = create_synthetic_case(long_row_count, 20, uses_reference=False)
    cases["synthetic_auto"] = create_synthetic_case(1_000_000, 20, uses_reference=False, criterion="auto")
    (directory / INDEX_NAME).write_text(json.dumps(cases))
    for name, fingerprint in compute_fingerprints(load_cases(directory).values()).items():
        cases[name]["fingerprint"] = fingerprint
    (directory / INDEX_NAME).write_text(json.dumps(cases))
