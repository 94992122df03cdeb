"""Runs the nightly recipe of docs/steering.md."""

import json
import os
import re
import sys
from pathlib import Path

import exactsplit
import numpy as np
import pandas as pd
from support.jobs import create_job
from support.program import PROGRAM, REPOSITORY

WINDOW_DAY_COUNT = 10
STATIONARY_NIGHT_COUNT = 30
DAILY_ROW_COUNT = 6000
FEATURES = ["x", "proxy", "noise"]


def create_offers(seed, dates, sign=1):
    """The offer adds or subtracts up to 3 points, by x, which `proxy` nearly equals. Some customers return."""
    random = np.random.default_rng([seed, sign + 1])
    row_count = DAILY_ROW_COUNT * len(dates)
    x, noise, error = random.normal(size=(3, row_count))
    is_treated = random.random(row_count) < 0.5
    uplift = sign * 0.03 * np.tanh(x)
    columns = {"date": dates.repeat(DAILY_ROW_COUNT), "customer_id": random.integers(10**6, size=row_count)}
    columns |= {"x": x, "proxy": x + 0.2 * error, "noise": noise, "uplift": uplift}
    columns["offer"] = np.where(is_treated, "a", "control")
    return pd.DataFrame(columns | {"accepted": (random.random(row_count) < 0.05 + is_treated * uplift).astype(int)})


def run_night(date, monkeypatch):
    """Returns whether the recipe replaced the policy."""
    (recipe,) = re.findall(r"^```python\n(.*?)^```$", (REPOSITORY / "docs/steering.md").read_text(), re.M | re.S)
    monkeypatch.setattr(sys, "argv", ["nightly.py", str(date.date())])
    path = Path("policy.json")
    champion = path.read_bytes() if path.exists() else None
    exec(recipe, {})
    is_replaced = path.read_bytes() != champion
    assert Path(f"{date.date()}.bundle").exists() == is_replaced
    return is_replaced


def compute_share_of_best_gain(rows):
    """Returns the policy's true gain over a random assignment, as a share of the greatest possible one."""
    decisions = exactsplit.apply_policy("policy.json", rows, options=["--no-filter"])
    return (rows.uplift * np.where(decisions.treatment == "a", 1, -1)).sum() / rows.uplift.abs().sum()


def test_recipe_keeps_policy_until_effects_reverse(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("EXACTSPLIT_PROGRAM", str(PROGRAM))
    monkeypatch.setenv("PATH", f"{PROGRAM.parent}:{os.environ['PATH']}")
    dates = pd.date_range("2027-01-01", periods=2 * WINDOW_DAY_COUNT + STATIONARY_NIGHT_COUNT)
    stationary = create_offers(1, dates[:-WINDOW_DAY_COUNT])
    reversal = create_offers(1, dates[-WINDOW_DAY_COUNT:], sign=-1)
    pd.concat([stationary, reversal]).to_parquet("offers", index=False)
    job = create_job(
        input={"filter": [{"column": "holdout", "op": "==", "value": 0}]},
        treatment={"column": "offer", "values": ["control", "a"]},
        features=FEATURES,
        format=2,
        categorical=None,
        cutoffs=None,
    )
    Path("job.json").write_text(json.dumps(job))

    assert run_night(dates[WINDOW_DAY_COUNT - 1], monkeypatch)
    assert sum(run_night(date, monkeypatch) for date in dates[WINDOW_DAY_COUNT:-WINDOW_DAY_COUNT]) <= 3
    assert compute_share_of_best_gain(stationary) > 0.5
    replacement_dates = [date for date in dates[-WINDOW_DAY_COUNT:] if run_night(date, monkeypatch)]
    assert compute_share_of_best_gain(reversal) > 0.5
    bundle_path = f"{replacement_dates[-1].date()}.bundle"
    assert Path("policy.json").read_bytes() in Path(bundle_path).read_bytes()
