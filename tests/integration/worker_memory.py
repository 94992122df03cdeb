"""Workers whose peak memory is checked, and jobs that need much of it."""

import json

from support.jobs import generate_job

MEBIBYTE = 2**20


def start_checked_worker(deployment, limit_mib):
    deployment.thread_count = 4
    return deployment.start_checked_worker(limit_mib)


def create_job(deployment, row_count, feature_count, treatment_count=2, **members):
    directory = deployment.directory / "input"
    job = json.loads(generate_job(directory, row_count, feature_count, "--treatments", treatment_count).read_text())
    job["input"]["paths"] = [str(directory / path) for path in job["input"]["paths"]]
    job["treatment"]["check_balance"] = False
    return job | {"format": 1} | members


def create_deep_job(deployment, row_count, treatment_count, max_depth, cutoff_count):
    tree = {"criterion": "gini", "max_depth": max_depth, "min_leaf_rows": 1}
    job = create_job(deployment, row_count, 6, treatment_count, tree=tree, max_bins=32, min_treatment_rows=1)
    cutoff = {"score": job["cutoffs"][0]["score"], "select": "above", "objective": "volume", "scope": "leaf"}
    return job | {"cutoffs": [cutoff | {"name": f"c{index}", "min_selected_rows": 1} for index in range(cutoff_count)]}
