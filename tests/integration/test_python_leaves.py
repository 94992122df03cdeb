"""The columns that Policy.leaves and Evaluation.leaves share have one unit."""

import exactsplit
import pandas as pd
import pytest
from support.jobs import create_job, create_table


@pytest.mark.parametrize("positive_payoff", [1, 50])
def test_uplift_is_a_difference_of_rates_whatever_the_payoffs(positive_payoff):
    rows = create_table(4000).to_pandas()
    payoffs = {name: {"negative": 0, "positive": positive_payoff} for name in ("control", "a", "b")}
    policy = exactsplit.run_local_job(create_job(payoffs=payoffs), rows).policy
    leaves = exactsplit.evaluate_policy(policy, rows).leaves
    pd.testing.assert_frame_equal(leaves[policy.leaves.columns], policy.leaves)
    for suffix in ("", "_lower", "_upper"):
        assert list(leaves["payoff_uplift" + suffix]) == pytest.approx(
            list(positive_payoff * leaves["uplift" + suffix])
        )
