"""Measures how often the 95% intervals of `evaluate` cover the true values of a policy on logged offers.

MODEL is as in regret.py, and also has compute_expected_profits(table) and compute_propensities(x, assignment).

Example:
    python bench/interval_coverage.py MODEL --training-rows 2000000 --rows 100000 --tables 200
"""

import json
import runpy
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from job_runner import count_leaves, create_runner
from measurement import create_parser
from regret import Document, assign_treatments, train_policy, write_rows

BASELINES = ("control", "best_single", "logged")


def compute_true_values(model: Document, policy: bytes) -> dict[str, float]:
    """Also return the value of each single treatment under its name."""
    table = model["generate_table"](2_000_000, 999)
    profits = model["compute_expected_profits"](table)
    propensities = model["compute_propensities"](model["read_features"](table)[0], "logged")
    return {str(index): float(value) for index, value in enumerate(profits.mean(1))} | {
        "policy": profits[assign_treatments(policy, table), np.arange(len(table))].mean(),
        "control": profits[0].mean(),
        "logged": (profits * propensities).sum(0).mean(),
    }


def sample_declined_rows(table: pa.Table, interval: int) -> pa.Table:
    is_accepted = table["accepted"].to_numpy() == 1
    table = table.append_column("weight", [np.where(is_accepted, 1, interval)])
    return table.filter(is_accepted | (np.random.default_rng(0).random(len(table)) < 1 / interval))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("--training-rows", type=int, default=2_000_000)
    parser.add_argument("--rows", type=int, default=100_000)
    parser.add_argument("--tables", type=int, default=200)
    parser.add_argument("--weight", type=int, default=1, help="keep this fraction's inverse of the declined offers")
    arguments = parser.parse_args()
    model = runpy.run_path(str(arguments.model))
    arguments.data_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=arguments.data_directory) as name, create_runner(arguments.program) as runner:
        directory = Path(name)
        write_rows(model, directory, arguments.training_rows, 0, "full")
        policy = train_policy(runner, model, directory, "propensity")
        if policy is None:
            raise RuntimeError("the true propensities of the training rows were refused")
        (directory / "policy.json").write_bytes(policy)
        true_values = compute_true_values(model, policy)
        covered_counts, refusals = Counter[str](), []
        for seed in range(arguments.tables):
            rows_path = directory / f"rows-{seed}.parquet"
            table = sample_declined_rows(model["generate_table"](arguments.rows, 2000 + seed), arguments.weight)
            pq.write_table(table, rows_path, compression=None, use_dictionary=["region"])
            command = [runner.program, "evaluate", directory / "policy.json", rows_path, "--json", "--exclude=accepted"]
            command += [*runner.local_options, "--weight=weight" if arguments.weight > 1 else "--exclude=weight"]
            process = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)
            rows_path.unlink()
            if process.returncode != 0:
                refusals.append(process.stderr)
                continue
            values = json.loads(process.stdout)["value"]
            expected = {key: true_values[key] for key in ("policy", "control", "logged")}
            expected["best_single"] = true_values[values["best_single_treatment"]]
            expected |= {f"policy_minus_{key}": expected["policy"] - expected[key] for key in BASELINES}
            for key, value in expected.items():
                covered_counts[key] += values[key]["lower"] <= value <= values[key]["upper"]
        print(f"{count_leaves(policy)} leaves; {len(refusals)} of {arguments.tables} tables refused", *refusals[:1])
        for key, count in covered_counts.items():
            print(f"{key}: {count / (arguments.tables - len(refusals)):.1%} covered")


if __name__ == "__main__":
    main()
