"""Times skewed input, ties and other shapes of the main job, with freezing and with a stored manifest.

The cases of a suite run alternately, and ratios are to the first. Every policy must equal that of an untimed run on
another number of workers. Except in the suite "tall", pyarrow writes the files with its defaults.

Example:
    taskset -c 0-15 python bench/shapes.py --suite skew --suite ties
"""

import argparse
import shutil
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import input_files
import pyarrow as pa
from input_files import create_random_table
from job_comparison import Jobs, add_comparison_options, compare_jobs
from job_runner import CRITERIA, derive_job, select_criterion
from measurement import REPOSITORY, create_parser

FEATURE_COUNT = 100
TIE_CRITERIA = [*CRITERIA, "chi_squared", "kl", "payoff", "gini", "delta_delta_p"]


@dataclass
class JobWriter:
    arguments: argparse.Namespace
    directory: Path

    def create_base_table(self, **options: Any) -> pa.Table:
        return create_random_table(self.arguments.rows, FEATURE_COUNT, **options)

    def write_job(self, name: str, create_table: Callable[[], pa.Table] | None = None, **layout: Any) -> Path:
        job = self.directory / name / "job.json"
        create_table = create_table or self.create_base_table
        return job if job.exists() else input_files.write_table(job.parent, create_table(), **layout)


def combine_with_criteria(jobs: Jobs, criteria: list[str]) -> Jobs:
    return {
        f"{name}, {criterion}": select_criterion(job, criterion) for name, job in jobs.items() for criterion in criteria
    }


def write_realistic_jobs(writer: JobWriter) -> Jobs:
    table, job_text = input_files.generate_realistic_table(
        writer.arguments.program, writer.arguments.rows, FEATURE_COUNT
    )
    write_job = partial(writer.write_job, job_text=job_text)
    jobs = {
        "even": write_job("realistic", lambda: table),
        "90% of rows in one file": write_job("realistic-large-file", lambda: table, file_weights=[135] + [1] * 15),
        "sorted by risk_score": write_job("realistic-sorted", partial(table.sort_by, "risk_score")),
        "shuffled labels": write_job("realistic-noise", partial(input_files.shuffle_labels, table)),
    }
    return combine_with_criteria(jobs, CRITERIA)


def write_skew_jobs(writer: JobWriter) -> Jobs:
    def create_sorted_table(*columns: str) -> pa.Table:
        return writer.create_base_table().sort_by([(column, "ascending") for column in columns])

    return {
        "even": writer.write_job("base"),
        "90% of rows in one file": writer.write_job("large-file", file_weights=[135] + [1] * 15),
        "sorted by a feature": writer.write_job("sorted-feature", partial(create_sorted_table, "f0000")),
        "sorted by class": writer.write_job("sorted-class", partial(create_sorted_table, "offer", "accepted")),
        "30% value": writer.write_job("frequent-value", partial(writer.create_base_table, zero_fraction=0.3)),
    }


def write_tie_jobs(writer: JobWriter) -> Jobs:
    create_zero_gain_table = partial(input_files.create_zero_gain_table, writer.arguments.rows, FEATURE_COUNT)
    jobs = {
        "ordinary": writer.write_job("base"),
        "equal features": writer.write_job("equal", lambda: input_files.copy_first_feature(writer.create_base_table())),
        "every gain 0": writer.write_job("zero-gain", partial(create_zero_gain_table, has_effects=False)),
        "gain 0 in 94 features": writer.write_job("zero-gain-deep", partial(create_zero_gain_table, has_effects=True)),
    }
    return combine_with_criteria(jobs, TIE_CRITERIA)


def write_settings_jobs(writer: JobWriter) -> Jobs:
    base = writer.write_job("base")
    return {
        "base": base,
        "256 bins": derive_job(base, "256-bins", max_bins=256),
        "2 treatments": writer.write_job("2-treatments", partial(writer.create_base_table, treatment_count=2)),
        "64 treatments": writer.write_job("64-treatments", partial(writer.create_base_table, treatment_count=64)),
        "depth 14": derive_job(base, "depth-14", tree={"max_depth": 14}),
        "cutoffs alone": derive_job(base, "cutoffs", tree=None, features=None, categorical=None),
    }


def write_format_jobs(writer: JobWriter) -> Jobs:
    return {
        "base": writer.write_job("base"),
        "float64": writer.write_job("float64", partial(writer.create_base_table, value_type=float)),
        "categorical": writer.write_job(
            "categorical", lambda: input_files.convert_to_categories(writer.create_base_table())
        ),
        "10,000 files": writer.write_job("small-files", file_weights=[1] * 10_000),
        "one CSV": writer.write_job("csv", file_weights=[1], is_csv=True),
        "5,000 x 2,000": writer.write_job("wide", partial(create_random_table, 5000, 2000), file_weights=[1]),
    }


def write_scaling_jobs(writer: JobWriter) -> Jobs:
    return {
        f"{row_count:,} x 100": writer.write_job(f"rows-{row_count}", partial(create_random_table, row_count, 100))
        for row_count in (2_000_000, 20_000_000)
    }


def write_tall_jobs(writer: JobWriter) -> Jobs:
    generate_loans = partial(input_files.generate_loans, writer.arguments.program)
    return {
        f"{row_count:,} x 6": generate_loans(writer.directory / f"tall-{row_count}", row_count, 6)
        for row_count in (40_000_000, 400_000_000)
    }


def write_small_csv_job(writer: JobWriter) -> Jobs:
    directory = writer.directory / "small-csv"
    directory.mkdir(parents=True, exist_ok=True)
    for name in ("loan_offer_rct.csv", "loan_offer_rct.job.json"):
        shutil.copyfile(writer.arguments.sample_directory / name, directory / name)
    job = directory / "loan_offer_rct.job.json"
    return {"58,168-row CSV": job, "58,168-row CSV, format 1": derive_job(job, "format-1", format=1)}


SUITES = {
    "realistic": write_realistic_jobs,
    "skew": write_skew_jobs,
    "ties": write_tie_jobs,
    "settings": write_settings_jobs,
    "formats": write_format_jobs,
    "scaling": write_scaling_jobs,
    "tall": write_tall_jobs,
    "small-csv": write_small_csv_job,
}


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--suite", choices=SUITES, action="append", help="default: all")
    add_comparison_options(parser, default_modes=["freeze", "manifest"])
    parser.add_argument(
        "--rows", type=int, default=2**22, help="of the cases whose names give no size; a multiple of 1,024"
    )
    parser.add_argument("--keep-data", action="store_true", help="keep each suite's files (up to 16 GB) for reuse")
    parser.add_argument(
        "--sample-directory", type=Path, default=REPOSITORY.parent / "shared/data", help="holds loan_offer_rct.csv"
    )
    arguments = parser.parse_args()
    writer = JobWriter(arguments, arguments.data_directory / "shapes")
    for suite in arguments.suite or SUITES:
        compare_jobs(arguments, suite, SUITES[suite](writer), recorded_digests={})
        if not arguments.keep_data:
            shutil.rmtree(writer.directory)


if __name__ == "__main__":
    main()
