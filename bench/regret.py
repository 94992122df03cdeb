"""Measures the regret and the false splits of policies that are trained on logged offers with known true values.

MODEL is a Python file with FEATURES, OFFER_COSTS, generate_table(row_count, seed, assignment, effect) and
compute_regret(table, treatments). Its tables have the columns region, offer, propensity, accepted and profit.

Example:
    python bench/regret.py MODEL --rows 20000000 --repeats 3 --null-rows 200000 --null-tables 100
"""

import json
import runpy
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
from job_runner import JobRunner, count_leaves, create_runner
from measurement import create_parser

FILE_ROW_COUNT = 1_000_000
Document = dict[str, Any]


def write_rows(model: Document, directory: Path, row_count: int, seed: int, effect: str) -> None:
    """Also write `distorted`, a propensity that is slightly wrong."""
    for path in directory.glob("*.parquet"):
        path.unlink()
    for index, first_row in enumerate(range(0, row_count, FILE_ROW_COUNT)):
        table = model["generate_table"](min(FILE_ROW_COUNT, row_count - first_row), [seed, index], "logged", effect)
        table = table.append_column("distorted", pc.power(table["propensity"], 0.95))
        pq.write_table(table, directory / f"{index}.parquet", compression=None, use_dictionary=["region"])


def train_policy(runner: JobRunner, model: Document, directory: Path, propensity_column: str) -> bytes | None:
    """Use the default settings. Return None if the propensity check refuses the job."""
    costs = {str(index): float(cost) for index, cost in enumerate(model["OFFER_COSTS"])}
    job = {
        "input": {"paths": ["*.parquet"]},
        "outcome": {"column": "profit", "resolution": "0.01"},
        "treatment": {"column": "offer", "values": list(costs), "costs": costs, "propensity_column": propensity_column},
        "features": [*model["FEATURES"], "region"],
        "categorical": ["region"],
        "tree": {},
    }
    (directory / "job.json").write_text(json.dumps(job))
    command = [runner.program, "run", directory / "job.json", *runner.local_options]
    process = subprocess.run(list(map(str, command)), capture_output=True, check=False)
    if b"contradict the propensities" in process.stderr:
        return None
    if process.returncode != 0:
        raise RuntimeError(process.stderr.decode())
    return process.stdout


def assign_treatments(policy: bytes, table: pa.Table) -> np.ndarray:
    """No cell of `table` is missing."""
    node_ids, treatments = np.ones(len(table), int), np.zeros(len(table), int)
    for node in json.loads(policy)["nodes"]:
        rows = node_ids == node["id"]
        treatments[rows] = int(node["treatment"])
        if split := node["split"]:
            if "category" in split:
                is_left = pc.equal(table[split["feature"]].cast(pa.string()), split["category"]).to_numpy()
            else:
                is_left = table[split["feature"]].to_numpy().astype(float) <= float(split["threshold"])
            node_ids[rows] = 2 * node["id"] + ~is_left[rows]
    return treatments


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("model", type=Path)
    parser.add_argument("--rows", type=int, default=20_000_000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--null-rows", type=int, default=200_000)
    parser.add_argument("--null-tables", type=int, default=100, help="tables in which no offer has an effect")
    arguments = parser.parse_args()
    model = runpy.run_path(str(arguments.model))
    arguments.data_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=arguments.data_directory) as name, create_runner(arguments.program) as runner:
        directory, test_table = Path(name), model["generate_table"](500_000, 999)
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.repeats):
            write_rows(model, directory, arguments.rows, seed, "full")
            policy = train_policy(runner, model, directory, "propensity")
            if policy is None:
                raise RuntimeError(f"the true propensities of seed={seed} were refused")
            regret = model["compute_regret"](test_table, assign_treatments(policy, test_table))
            is_refused = train_policy(runner, model, directory, "distorted") is None
            print(f"{arguments.rows:,} rows, seed {seed}: regret {regret:.2f}, {count_leaves(policy)} leaves", end="")
            print(f"; propensities to the power 0.95 are {'refused' if is_refused else 'accepted'}", flush=True)
        policies = []
        for seed in range(arguments.null_tables):
            write_rows(model, directory, arguments.null_rows, 1000 + seed, "none")
            policies.append(train_policy(runner, model, directory, "propensity"))
        split_count = sum(count_leaves(policy) > 1 for policy in policies if policy)
        print(f"{len(policies)} tables without an effect: {split_count} split, {policies.count(None)} refused")


if __name__ == "__main__":
    main()
