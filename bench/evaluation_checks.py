"""Counts how often `evaluate` refuses seeded tables: randomized ones wrongly, and confounded ones rightly.

Each table has an order column in a random notation, under a name that suggests nothing. The policy uses only `income`.

Example:
    python bench/evaluation_checks.py --program build/release/bin/exactsplit --first-seed 1000 --seed-count 100
"""

import argparse
import json
import os
import subprocess
import tempfile
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

SCENARIOS = ["randomized", "ramp-up 10-90%", "ramp-up 40-60%", "pilot, then rollout", "weekends", "repeated customers"]
NOTATIONS: dict[str, Callable[[pd.Series], Any]] = {
    "integer": lambda times: 5_000_000 + 3 * times.index,
    "large integer": lambda times: 4 * 10**18 + times.index,
    "hexadecimal": lambda times: [f"{10**9 + 37 * index:X}" for index in times.index],
    "affixes": lambda times: [f"L{chr(65 + index % 26)}-{100_001 + index} J" for index in times.index],
    "timestamp": lambda times: times,
    "Unix time": lambda times: times.astype("datetime64[s]").astype(np.int64),
    "day first": lambda times: times.dt.strftime("%d%m%Y %H:%M"),
    "month name": lambda times: times.dt.strftime("%b %d, %Y %I:%M %p"),
    "ISO week": lambda times: times.dt.strftime("%G-W%V-%u"),
}


def create_table(scenario: str, seed: int) -> tuple[str, pd.DataFrame]:
    """Returns the notation of the order column, and the rows. Only randomized rows have an uplift."""
    random = np.random.default_rng([seed, SCENARIOS.index(scenario)])
    row_count = random.choice([500, 3000, 20_000, 100_000] if scenario == "randomized" else [6000, 20_000, 100_000])
    progress = np.linspace(0, 1, row_count)
    seconds = (progress * 86400 * random.choice([30, 200, 900])).astype(int)
    times = pd.Series(pd.Timestamp("2025-01-06") + pd.to_timedelta(seconds, "s"))
    is_weekend = times.dt.dayofweek.to_numpy() >= 5
    zip_codes = random.zipf(1.2, row_count) % 9000
    share = {
        "ramp-up 10-90%": 0.1 + 0.8 * progress,
        "ramp-up 40-60%": 0.4 + 0.2 * progress,
        "pilot, then rollout": np.where(progress < 0.2, 0.5, 1),
        "weekends": 0.3 + 0.4 * is_weekend,
    }.get(scenario, random.choice([0.1, 0.5, 0.9]))
    offer_count = random.choice([1, 3, 7])
    offers = random.binomial(1, share, row_count) * random.integers(1, 1 + offer_count, row_count)
    rates = 0.05 + 0.2 * (is_weekend if scenario == "weekends" else progress) + 0.03 * (zip_codes % 5)
    notation = str(random.choice(list(NOTATIONS)[4 if scenario == "weekends" else 0 :]))
    columns = {
        "c0": NOTATIONS[notation](times),
        "zip": [f"{code:05}" for code in zip_codes],
        "branch": random.integers(0, 300, row_count),
        "cents": random.lognormal(10, 1, row_count).astype(int),
        "ratio": np.where(random.random(row_count) < 0.3, np.nan, random.random(row_count)),
        "token": [random.bytes(16).hex() for _ in progress],
        "income": random.integers(10, 90, row_count),
        "offer": offers,
        "accepted": random.binomial(
            1, rates + (scenario == "randomized") * random.choice([0, 0.02, 0.3]) * (offers > 0)
        ),
    }
    rows = pd.DataFrame(columns)
    if scenario == "repeated customers":
        rows = rows.iloc[np.arange(row_count) // random.choice([2, 6])]
    rows = rows.assign(holdout=random.integers(0, 2, row_count) * rows.offer.duplicated())  # Trains on every offer.
    return notation, rows.sort_values(str(random.choice(["token", "offer", "accepted"])))


def transform_rows(rows: pd.DataFrame, outcome: str, seed: int) -> dict[str, Any]:
    """Changes `rows` to have this kind of outcome, and returns the job's keys for it."""
    keys: dict[str, Any] = {"label": {"column": "accepted"}}
    random = np.random.default_rng(seed)
    if "amount" in outcome:
        sizes = random.lognormal(5, 1, len(rows))[rows.index]  # A customer's rows have one index.
        rows["accepted"] = (rows.accepted * sizes + 1000 * (outcome == "shifted amount")).round(2)
        keys = {"outcome": {"column": "accepted", "resolution": "0.01"}}
    if outcome == "weights":
        rows["weight"] = random.choice([1, 4, 20], len(rows))
        keys["weight_column"] = "weight"
    return keys


def evaluate_table(programs: list[Path], outcome: str, scenario: str, seed: int) -> tuple[str, list[bool]]:
    """Returns the notation, and whether each program refuses the table."""
    notation, rows = create_table(scenario, seed)
    outcome_keys = transform_rows(rows, outcome, seed)
    with tempfile.TemporaryDirectory() as name:
        path = Path(name, "rows.csv" if seed % 3 == 0 else "rows.parquet")
        (rows.to_csv if path.suffix == ".csv" else rows.to_parquet)(path, index=False)
        job = {
            "input": {"paths": [str(path)], "filter": [{"column": "holdout", "op": "==", "value": 0}]},
            **outcome_keys,
            "treatment": {"column": "offer", "values": sorted(set(rows.offer.tolist())), "check_balance": False},
            "features": ["income"],
            "min_treatment_rows": 1,
        }
        Path(name, "job.json").write_text(json.dumps(job))

        def run_program(program: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
            command = [str(program.absolute()), *arguments, "--workers=1", "--threads=1"]
            environment = os.environ | {"EXACTSPLIT_HOME": f"{name}/home{programs.index(program)}"}
            return subprocess.run(command, cwd=name, env=environment, capture_output=True, text=True, check=False)

        refusals = []
        for program in programs:
            run_program(program, "run", "job.json", "--output=policy.json").check_returncode()
            process = run_program(program, "evaluate", "policy.json", str(path), "--filter=holdout == 1")
            refusals.append("cannot estimate" in process.stderr)
            if not refusals[-1]:
                process.check_returncode()
        return notation, refusals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, nargs="+", required=True)
    parser.add_argument("--scenario", choices=SCENARIOS, nargs="+", default=SCENARIOS)
    parser.add_argument("--outcome", choices=["label", "amount", "shifted amount", "weights"], default="label")
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=50)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    for scenario in options.scenario:
        with ThreadPoolExecutor(options.jobs) as executor:
            results = list(executor.map(partial(evaluate_table, options.program, options.outcome, scenario), seeds))
        for index, program in enumerate(options.program):
            count = sum(refusals[index] for _, refusals in results)
            errors = Counter(
                notation for notation, refusals in results if refusals[index] == (scenario == "randomized")
            )
            print(f"{scenario}: {program} refused {count} of {len(seeds)}; wrong: {dict(errors)}", flush=True)


if __name__ == "__main__":
    main()
