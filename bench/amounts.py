"""Times jobs on amounts and weights against the job on a binary label, on the same files of the model `realistic`.

Example:
    taskset -c 0-7 python bench/amounts.py --rows 8000000 --features 100 --mode freeze --mode cached
"""

import json
from pathlib import Path

import input_files
import numpy as np
from job_comparison import Jobs, add_comparison_options, compare_jobs
from job_runner import derive_job
from measurement import create_parser


def write_input(program: Path, directory: Path, row_count: int, feature_count: int) -> Path:
    """Add an amount that is 0 in 95% of the rows, an amount in every row, and true propensities and weights."""
    table, job_text = input_files.generate_realistic_table(program, row_count, feature_count)
    random = np.random.default_rng(0)
    labels = table["accepted"].to_numpy().astype(bool)
    is_nonzero = random.random(row_count) < np.where(
        labels, 0.05 / labels.mean(), (0.05 - labels.mean()) / (~labels).mean()
    )
    offers = table[json.loads(job_text)["treatment"]["column"]].combine_chunks().dictionary_encode().indices.to_numpy()
    columns = {
        "sparse_profit": np.round(is_nonzero * random.lognormal(6.5, 0.3, row_count), 2),
        "dense_profit": np.round(700 * labels + random.normal(0, 50, row_count), 2),
        "propensity": (np.bincount(offers) / row_count)[offers],
        "weight": random.uniform(1, 1.5, row_count),
    }
    for name, values in columns.items():
        table = table.append_column(name, [values])
    return input_files.write_table(directory, table, job_text=job_text)


def derive_jobs(job: Path, criterion: str) -> Jobs:
    document = json.loads(job.read_text())
    treatment = document["treatment"]
    cutoffs = [cutoff for cutoff in document["cutoffs"] if cutoff["objective"] == "uplift"]
    job = derive_job(job, criterion, payoffs=None, cutoffs=cutoffs, tree=document["tree"] | {"criterion": criterion})

    def derive_amount_job(column: str, **members: object) -> Path:
        outcome = {"column": column, "resolution": "0.01"}
        return derive_job(job, column, label=None, outcome=outcome, **members)

    return {
        "label": job,
        "amounts, 95% zeros": derive_amount_job("sparse_profit"),
        "amounts, dense and weighted": derive_amount_job(
            "dense_profit", weight_column="weight", treatment=treatment | {"propensity_column": "propensity"}
        ),
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--rows", type=int, default=8_000_000)
    parser.add_argument("--features", type=int, default=100)
    add_comparison_options(parser, ["freeze", "manifest"])
    arguments = parser.parse_args()
    job = arguments.data_directory / f"amounts-{arguments.rows}x{arguments.features}" / "job.json"
    if not job.exists():
        write_input(arguments.program, job.parent, arguments.rows, arguments.features)
    for criterion in ("auto", "euclidean"):
        title = f"{arguments.rows:,} x {arguments.features:,}, {criterion}"
        compare_jobs(arguments, title, derive_jobs(job, criterion), {})


if __name__ == "__main__":
    main()
