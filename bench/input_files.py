"""Writes the benchmarks' input files. A directory that already has its job.json is reused."""

import json
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet
from measurement import get_core_count, run_command

Distribution = Callable[[np.random.Generator, int], np.ndarray]

DISTRIBUTIONS: list[Distribution] = [
    lambda random, size: random.normal(size=size),
    lambda random, size: random.lognormal(10, 1, size),
    lambda random, size: random.random(size),
    lambda random, size: random.standard_t(2, size),
    lambda random, size: random.poisson(3, size),
    lambda random, size: random.exponential(500, size).round(2),
    lambda random, size: random.integers(300, 851, size),
]
EFFECT_FEATURE_COUNT = 6
MIXED_ROW_GROUP_SIZE = 32_000
SENTINEL = -999


def generate_loans(program: Path, directory: Path, row_count: int, feature_count: int, *options: object) -> Path:
    """Write 16 files with `exactsplit generate`, and return the job's path."""
    job = directory / "job.json"
    if not job.exists():
        size_options = ("--rows", row_count, "--features", feature_count, "--files", 16)
        run_command(program, "generate", *size_options, "--output", directory, *options)
    return job


def widen_column(column: pa.ChunkedArray, index: int) -> pa.ChunkedArray:
    """Convert counts and sentinel scores to int64, and every second other float32 column to rounded float64."""
    if column.type not in (pa.int32(), pa.float32()):
        return column
    if column.type == pa.int32() or pyarrow.compute.min(column).as_py() == SENTINEL:
        return column.cast(pa.int64(), safe=False)
    return pyarrow.compute.round(column.cast(pa.float64()), 6 if column.null_count else 2) if index % 2 else column


def write_mixed_files(
    program: Path, directory: Path, row_count: int, feature_count: int, codec: str = "snappy"
) -> Path:
    """Rewrite realistic files with pyarrow's default dictionaries, small row groups and more types."""
    source_job = generate_loans(program, directory / "source", row_count, feature_count, "--model", "realistic")
    (directory / "data").mkdir(exist_ok=True)

    def rewrite_file(path: Path) -> None:
        table = pyarrow.parquet.read_table(path)
        features = [widen_column(column, index) for index, column in enumerate(table.columns[:feature_count])]
        table = pa.table(features + table.columns[feature_count:], table.column_names)
        output_path = directory / "data" / path.name
        pyarrow.parquet.write_table(table, output_path, row_group_size=MIXED_ROW_GROUP_SIZE, compression=codec)
        path.unlink()

    with ThreadPoolExecutor(4) as executor:  # Each thread holds two copies of a file in memory.
        list(executor.map(rewrite_file, sorted(source_job.parent.glob("data/*.parquet"))))
    return source_job.rename(directory / "job.json")


def generate_realistic_table(program: Path, row_count: int, feature_count: int) -> tuple[pa.Table, str]:
    """Return the rows of the model `realistic`, and the text of their job."""
    with tempfile.TemporaryDirectory() as directory:
        job = generate_loans(program, Path(directory), row_count, feature_count, "--model", "realistic")
        return pyarrow.parquet.read_table(job.parent / "data"), job.read_text()


def shuffle_labels(table: pa.Table) -> pa.Table:
    labels = table["accepted"].take(np.random.default_rng(4).permutation(table.num_rows))
    return table.drop_columns("accepted").append_column("accepted", labels)


def build_table(features: Sequence[pa.Array], treatments: np.ndarray, labels: np.ndarray) -> pa.Table:
    random = np.random.default_rng(0)
    names = pa.array([f"offer_{index:02}" for index in range(treatments.max() + 1)])
    return pa.table(
        {f"f{index:04}": values for index, values in enumerate(features)}
        | {"score": random.random(len(labels), np.float32), "offer": names.take(treatments), "accepted": labels * 1}
    )


def create_random_table(
    row_count: int,
    feature_count: int,
    treatment_count: int = 8,
    value_type: type = np.float32,
    zero_fraction: float = 0,
) -> pa.Table:
    """Return features of DISTRIBUTIONS, every third with 5% nulls. The first six determine the treatments' effects."""

    def create_feature(index: int) -> pa.Array:
        random = np.random.default_rng([1, index])
        values: np.ndarray = DISTRIBUTIONS[index % len(DISTRIBUTIONS)](random, row_count).astype(value_type)
        if zero_fraction:
            values[random.random(row_count) < zero_fraction] = 0
        return pa.array(values, mask=random.random(row_count) < 0.05 if index % 3 == 2 else None)

    with ThreadPoolExecutor(get_core_count()) as executor:
        features = list(executor.map(create_feature, range(feature_count)))
    random = np.random.default_rng(2)
    treatments = random.integers(treatment_count, size=row_count)
    rates = np.full(row_count, 0.05)
    for index, feature in enumerate(features[:EFFECT_FEATURE_COUNT]):
        values = feature.to_numpy(zero_copy_only=False)
        is_affected = (treatments > 0) & ((treatments - 1 - index) % min(treatment_count - 1, 7) == 0)
        rates += 0.15 * (is_affected & (values > np.nanmedian(values)))
    return build_table(features, treatments, random.random(row_count) < rates)


def create_zero_gain_table(row_count: int, feature_count: int, has_effects: bool) -> pa.Table:
    """Return a full factorial design in which every candidate has a gain of exactly 0 in every node.

    With `has_effects`, the last six features are binary exceptions that make the tree grow. `row_count` must be a
    multiple of 1,024, and the other features have row_count / 1,024 distinct values.
    """
    rows = np.random.default_rng(3).permutation(row_count)
    treatments, replicates, leaves, blocks = rows % 8, rows // 8 % 2, rows // 16 % 64, rows // 1024
    features = [np.random.default_rng(index).normal(size=row_count // 1024) for index in range(feature_count)]
    columns = [pa.array(values.astype(np.float32)[blocks]) for values in features]
    if not has_effects:
        return build_table(columns, treatments, replicates)
    for index in range(EFFECT_FEATURE_COUNT):
        columns[-1 - index] = pa.array((leaves >> index & 1).astype(np.float32))
    is_affected = (treatments > 0) & (treatments <= EFFECT_FEATURE_COUNT)
    return build_table(columns, treatments, np.where(is_affected, 2 * leaves >> treatments & 1, replicates))


def list_features(table: pa.Table) -> list[str]:
    return [name for name in table.column_names if name.startswith("f")]


def copy_first_feature(table: pa.Table) -> pa.Table:
    """Return `table` with every feature equal to the first, so that each candidate ties in all features."""
    features = list_features(table)
    return pa.table({name: table[0 if name in features else name] for name in table.column_names})


def convert_to_categories(table: pa.Table) -> pa.Table:
    """Return `table` with each feature's quantiles as 10, 100 or 1,000 strings."""
    for index, name in enumerate(list_features(table)):
        values = table[name].to_numpy()
        category_count = 10 ** (1 + index // EFFECT_FEATURE_COUNT % 3)
        edges = np.nanquantile(values[:100_000], np.arange(1, category_count) / category_count)
        categories = pa.array([f"category_{code}" for code in range(category_count)])
        codes = pa.array(np.searchsorted(edges, values), mask=np.isnan(values))
        table = table.set_column(index, name, categories.take(codes))
    return table


def write_table(
    directory: Path,
    table: pa.Table,
    file_weights: Sequence[int] = (1,) * 16,
    is_csv: bool = False,
    job_text: str | None = None,
) -> Path:
    """Write `table` with pyarrow's defaults, its rows divided by `file_weights`, and return the job's path."""
    (directory / "data").mkdir(parents=True, exist_ok=True)
    offsets = np.cumsum([0, *file_weights]) * table.num_rows // sum(file_weights)
    write, suffix = (pyarrow.csv.write_csv, "csv") if is_csv else (pyarrow.parquet.write_table, "parquet")

    def write_file(index: int) -> None:
        write(table[offsets[index] : offsets[index + 1]], directory / f"data/part-{index:05}.{suffix}")

    with ThreadPoolExecutor(get_core_count()) as executor:
        list(executor.map(write_file, range(len(file_weights))))
    (directory / "job.json").write_text(job_text or format_job(table))
    return directory / "job.json"


def format_job(table: pa.Table) -> str:
    """Return the main job for the columns of build_table."""
    cutoff = {"name": "mail", "score": "score", "select": "above", "objective": "uplift", "scope": "leaf"}
    job = {
        "format": 1,
        "input": {"paths": ["data"], "expected_row_count": table.num_rows},
        "label": {"column": "accepted"},
        "treatment": {"column": "offer", "values": sorted(table["offer"].unique().to_pylist())},
        "features": list_features(table),
        "categorical": [name for name in list_features(table) if table[name].type == pa.string()],
        "tree": {"criterion": "euclidean", "max_depth": 6},
        "cutoffs": [cutoff | {"max_selected_fraction": 0.3}],
    }
    return json.dumps(job)
