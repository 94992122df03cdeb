"""Trains the policies that the tests of evaluate, report and apply use."""

import json

import numpy as np
from random_jobs import LAYOUTS, create_random_job, create_random_table
from support.jobs import CRITERIA


def save_policy(cluster, job_path):
    """Returns the path and the content of the job's policy."""
    path = job_path.with_name("policy.json")
    path.write_text(cluster.compute_policy(job_path))
    return path, json.loads(path.read_text())


def write_random_job(directory, seed):
    """Returns the path of a random job and its rows, whose column `row` holds their index."""
    random = np.random.default_rng(seed)
    criterion = CRITERIA[seed % len(CRITERIA)]
    treatments = ["all"] if criterion == "gini" else ["control", 'a "1"', "b"]
    table = create_random_table(random, 3000, treatments).append_column("row", [np.arange(3000).astype(str)])
    job = create_random_job(random, criterion, treatments)
    if seed % 5 == 0:
        job["input"] = {"filter": [{"column": "region", "op": "<", "value": 9}]}
    return LAYOUTS[seed % len(LAYOUTS)](random, directory, job, table), table


def list_leaves(policy):
    return [node for node in policy["nodes"] if node["split"] is None]
