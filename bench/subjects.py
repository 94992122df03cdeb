"""Measures false splits, interval coverage and regret on customers with several rows, with and without subject_column.

A customer has five features, and a random effect on the positive rate. With an effect, the offer adds 0.05 to the rate
where x0 > 0, and subtracts 0.05 elsewhere.

Example:
    python bench/subjects.py --tables 40
"""

import json
import subprocess
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from job_runner import count_leaves, create_runner
from measurement import create_parser
from regret import assign_treatments

FEATURES = [f"x{index}" for index in range(5)]
EFFECT = 0.05
# The row counts of customers, which repeat, and whether all of a customer's rows have one offer.
DESIGNS = {
    "fixed": ([6], True),
    "varying": ([6], False),
    "uneven": ([1] * 19 + [30], True),
    "independent": ([1], True),
}


def generate_table(design: str, row_count: int, effect: float, seed: int) -> pa.Table:
    """The correlation of two labels of one customer is 0.43. In the design "uneven", x4 reveals the row count."""
    random = np.random.default_rng(seed)
    pattern, has_fixed_offer = DESIGNS[design]
    row_counts = np.tile(pattern, row_count // sum(pattern))
    customers = np.repeat(np.arange(len(row_counts)), row_counts)
    features = random.normal(size=(len(FEATURES), len(row_counts)))
    features[-1] += 10 * (row_counts > min(pattern))
    features = features[:, customers]
    offers = random.integers(2, size=len(row_counts))[customers]
    if not has_fixed_offer:
        offers = random.integers(2, size=len(customers))
    rates = np.where(random.random(len(row_counts)) < 0.25, 0.82, 0.12)[customers]
    labels = random.random(len(customers)) < rates + effect * offers * np.sign(features[0])
    columns = {"customer": customers, "offer": offers, "accepted": labels.astype(int)}
    return pa.table(columns | dict(zip(FEATURES, features, strict=True)))


def create_job(has_subjects: bool) -> dict[str, Any]:
    treatment = {"column": "offer", "values": [0, 1]} | ({"subject_column": "customer"} if has_subjects else {})
    members = {"input": {"paths": ["rows.parquet"]}, "label": {"column": "accepted"}, "features": FEATURES}
    return members | {"treatment": treatment, "tree": {}}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--rows", type=int, default=60_000)
    parser.add_argument("--tables", type=int, default=40)
    parser.add_argument("--designs", nargs="+", choices=DESIGNS, default=list(DESIGNS))
    parser.add_argument("--measures", nargs="+", choices=["splits", "coverage", "regret"], default=["splits"])
    arguments = parser.parse_args()
    arguments.data_directory.mkdir(parents=True, exist_ok=True)
    test_table = generate_table("independent", 200_000, EFFECT, 999_999)
    test_effects = EFFECT * np.sign(test_table["x0"].to_numpy())

    def compute_gain(policy: bytes) -> float:
        return float((test_effects * assign_treatments(policy, test_table)).mean())

    with (
        tempfile.TemporaryDirectory(dir=arguments.data_directory) as name,
        create_runner(arguments.program, "--threads", "2", "--memory-limit", "1GiB") as runner,
        runner.start_cluster(1) as cluster,
    ):
        rows_path, job_path, policy_path = (Path(name, file) for file in ("rows.parquet", "job.json", "policy.json"))

        def run_job(*options: object) -> bytes | None:
            """Return None for a refusal."""
            command = list(map(str, [runner.program, *options, "--cluster", cluster]))
            process = subprocess.run(command, capture_output=True, check=False)
            if process.returncode not in (0, 2):
                raise RuntimeError(process.stderr.decode())
            return process.stdout if process.returncode == 0 else None

        def train_policy(has_subjects: bool) -> bytes | None:
            job_path.write_text(json.dumps(create_job(has_subjects)))
            return run_job("run", job_path)

        def measure_table(measure: str, has_subjects: bool) -> float | None:
            if measure == "coverage":
                option = "--subject=customer" if has_subjects else "--no-balance-check"
                output = run_job("evaluate", policy_path, rows_path, "--json", option)
                if output is None:
                    return None
                interval = json.loads(output)["value"]["policy_minus_control"]
                return float(interval["lower"] <= compute_gain(policy_path.read_bytes()) <= interval["upper"])
            policy = train_policy(has_subjects)
            if policy is None:
                return None
            return count_leaves(policy) > 1 if measure == "splits" else 1 - compute_gain(policy) / (EFFECT / 2)

        pq.write_table(test_table, rows_path)
        policy_path.write_bytes(train_policy(has_subjects=False) or b"")
        for measure in arguments.measures:
            for design in arguments.designs:
                sums, counts = Counter[bool](), Counter[bool]()
                for seed in range(arguments.tables):
                    effect = 0 if measure == "splits" else EFFECT
                    pq.write_table(generate_table(design, arguments.rows, effect, seed), rows_path)
                    for has_subjects in (True, False):
                        if (value := measure_table(measure, has_subjects)) is not None:
                            sums.update({has_subjects: value})
                            counts[has_subjects] += 1
                for has_subjects in (True, False):
                    count = counts[has_subjects]
                    mean = sums[has_subjects] / max(1, count)
                    print(
                        f"{measure}, {design}, subject_column={has_subjects}: mean {mean:.3f}"
                        f" in {count} tables, {arguments.tables - count} refused",
                        flush=True,
                    )


if __name__ == "__main__":
    main()
