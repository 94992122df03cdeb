"""Local calls of the Python client on Polars tables."""

import polars as pl
from exactsplit import apply_policy, compare_policies, evaluate_policy, run_local_job
from support.jobs import create_job, create_table


def test_calls_on_polars_equal_those_on_pandas():
    training, holdout = create_table(), create_table(seed=1, x=[None, float("nan"), -1.0, 1.0] * 300)

    def convert_table(table):
        return pl.from_arrow(table).with_columns(pl.col("channel").cast(pl.Categorical), pl.col("accepted") == 1)

    policy = run_local_job(create_job(), convert_table(training)).policy
    assert policy == run_local_job(create_job(), training.to_pandas()).policy
    frames = [convert_table(holdout), holdout.to_pandas()]
    decisions = [apply_policy(policy, frame, options=["--allow-drift"]) for frame in frames]
    assert decisions[0].equals(decisions[1])
    values = [evaluate_policy(policy, frame).values for frame in frames]
    assert values[0].equals(values[1])
    assert compare_policies(policy, policy, frames[0]).document["row_count"] == 1200
