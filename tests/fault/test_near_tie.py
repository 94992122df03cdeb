"""The fault tests' rows detect a coverage error by its winner, and not only by its counts."""

import json

import pyarrow as pa
import pytest
from promise_check.near_tie import JOB, RIVALS, ROW_COUNT, WINNER, create_near_tie_table
from promise_check.preparation import split_evenly
from support.jobs import write_job


def find_root_split(cluster, directory, tables, features=(WINNER, *RIVALS)):
    job = JOB | {"features": features, "categorical": [], "cutoffs": [], "tree": {"max_depth": 1}}
    job_path = write_job(directory, job, [pa.concat_tables(tables)])
    return json.loads(cluster.compute_policy(job_path, worker_count=1))["nodes"][0]["split"]


def test_winner_has_frequent_value_and_nearly_ties(cluster, tmp_path):
    table = create_near_tie_table()
    assert table[WINNER].to_pylist().count(0) == 0.3 * ROW_COUNT
    winner = find_root_split(cluster, tmp_path / "all", [table])
    rival = find_root_split(cluster, tmp_path / "rivals", [table], RIVALS)
    assert winner["feature"] == WINNER
    assert 1 < float(winner["gain"]) / float(rival["gain"]) < 1.001


@pytest.mark.parametrize("copy_count", [0, 2], ids=["dropped", "counted_twice"])
@pytest.mark.parametrize("shard_count", [2, 3, 4, 5, 16, 25])
def test_any_miscounted_shard_changes_winner(cluster, tmp_path, shard_count, copy_count):
    shards = split_evenly(create_near_tie_table(), shard_count)
    for index, shard in enumerate(shards):
        tables = shards[:index] + [shard] * copy_count + shards[index + 1 :]
        assert find_root_split(cluster, tmp_path, tables)["feature"] in RIVALS, f"shard_index={index}"


def test_shard_counted_instead_of_another_changes_winner(cluster, tmp_path):
    shards = split_evenly(create_near_tie_table(), 4)
    for index in range(len(shards)):
        tables = [*shards[:index], shards[index - 1], *shards[index + 1 :]]
        assert find_root_split(cluster, tmp_path, tables)["feature"] in RIVALS, f"shard_index={index}"
