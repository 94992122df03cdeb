"""Seeded random rows, settings and file layouts."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet
from support.jobs import write_job

NUMERIC_COLUMNS = ["normal", "narrow", "count", "frequent", "extreme", "flag", "constant", "absent", "Énergie"]
CATEGORICAL_COLUMNS = ["channel", "region"]


def create_random_table(random, row_count, treatments):
    normal = random.normal(size=row_count)
    narrow = random.lognormal(0, 3, row_count).astype(np.float32)
    channel = random.choice(["web", " mail ", "Zweigstelle ü", 'say "hi", ok', "NA", ""], row_count)
    treatment = random.choice(len(treatments), row_count, p=random.dirichlet([8] * len(treatments)))
    effects = random.uniform(-0.3, 0.3, (3, len(treatments)))[:, treatment]
    rate = random.uniform(0.02, 0.6) + (effects * [normal > 0.3, narrow < 1, channel == "web"]).sum(0)
    extremes = [-np.inf, -1e308, -5e-324, -0.0, 0.0, 1e-7, 1e21, np.inf, np.nan]
    return pa.table(
        {
            "normal": normal,
            "narrow": pa.array(narrow, mask=random.random(row_count) < 0.1),
            "count": pa.array(random.poisson(3, row_count) - 2, mask=normal > 1.2),
            "frequent": np.where(random.random(row_count) < 0.3, 0.25, random.random(row_count)),
            "extreme": random.choice(extremes, row_count),
            "flag": random.random(row_count) < 0.4,
            "constant": np.full(row_count, 7),
            "absent": pa.nulls(row_count, pa.float64()),
            "Énergie": np.round(normal, 1),
            "channel": channel,
            "region": random.integers(0, 12, row_count),
            "offer": np.array(treatments)[treatment],
            "accepted": (random.random(row_count) < rate).astype(np.int8),
        }
    )


def create_stratified_table(random, treatments, row_count):
    """Each stratum has its own effects, and its own treatments and probabilities."""
    tables = []
    for spellings, indices in [
        (["36", "36.0"], [0, 1, 2, 3]),
        (["", None], [0, 2, 3]),
        (["False", "false "], [0, 1]),
        (["élevé"], [0, 3]),
        (["low"], [0]),
    ]:
        table = create_random_table(random, row_count, [treatments[index] for index in indices])
        tables.append(table.append_column("tier", pa.array(random.choice(spellings, row_count), pa.string())))
    return pa.concat_tables(tables)


def select_value(random, *values):
    return values[random.integers(len(values))]


def create_random_cutoff(random, objective, scope, treatments):
    cutoff = {
        "name": f"{objective} {scope}",
        "score": select_value(random, "normal", "narrow", *NUMERIC_COLUMNS),
        "select": select_value(random, "above", "at_or_below"),
        "objective": objective,
        "scope": scope,
        "min_selected_rows": select_value(random, 1, 10, 100),
    }
    optional = {
        "min_selected_fraction": 0.2,
        "max_selected_fraction": "2/3",
        "min_positive_rate": "0.1",
        "max_positive_rate": 0.4,
    }
    if objective == "uplift":
        optional["treatment"] = treatments[-1]
    return cutoff | {key: value for key, value in optional.items() if random.random() < 0.3}


def create_random_job(random, criterion, treatments):
    """Returns a job with every objective that applies, in both scopes."""
    features = ["normal"] + [name for name in NUMERIC_COLUMNS[1:] + CATEGORICAL_COLUMNS if random.random() < 0.7]
    objectives = ["volume", "ks", "f1", "uplift" if len(treatments) > 1 else "profit"]
    job = {
        "label": {"column": "accepted"},
        "features": features,
        "categorical": [name for name in features if name in CATEGORICAL_COLUMNS],
        "max_bins": select_value(random, 2, 7, 64, 255, 256, 4096, 65535),
        "min_treatment_rows": select_value(random, 1, 3, 10),
        "tree": {
            "criterion": criterion,
            "max_depth": select_value(random, 0, 1, 3, 4, 5, 7),
            "min_leaf_rows": select_value(random, 1, 20, 100),
            "min_z_score": select_value(random, 0, "3/2", 6),
        },
        "cutoffs": [
            create_random_cutoff(random, objective, scope, treatments)
            for objective in objectives
            for scope in ("global", "leaf")
        ],
    }
    if len(treatments) > 1:
        job["treatment"] = {"column": "offer", "values": treatments}
    if len(treatments) == 1 or random.random() < 0.5:
        job["payoffs"] = {
            name: {"negative": select_value(random, 0, -0.45, "-7/3"), "positive": select_value(random, -2, 1, 2.5, 3)}
            for name in treatments
        }
    return job


def select_members(random, probability, members):
    return {key: value for key, value in members.items() if random.random() < probability}


def convert_to_format_2(random, job):
    """Returns `job` with random values, or the defaults, for the keys that format 2 adds or changes."""
    missing_values = {
        "*": select_value(random, [0], [7, "NA", "-inf"], ["web", 0.25]),
        "count": [-2, "1.0"],
        "Énergie": select_value(random, [], [0.1, "-0.3"]),
        "channel": ["NA", "mail"],
        "region": ["3.00", 11],
    }
    missing_values = {name: values for name, values in missing_values.items() if name in ["*", *job["features"]]}
    cutoffs = []
    for cutoff in job["cutoffs"]:
        z_scores = {"rate_z_score": select_value(random, 0, 1.645, "7/3")}
        if cutoff["objective"] == "uplift":
            z_scores["min_z_score"] = select_value(random, 0, "1/2", 2)
        cutoffs.append(cutoff | select_members(random, 0.6, z_scores))
    tree = {key: value for key, value in job["tree"].items() if key != "min_z_score" or random.random() < 0.5}
    return job | {
        "format": 2,
        "tree": tree,
        "cutoffs": cutoffs,
        "missing_values": select_members(random, 0.5, missing_values),
    }


def create_random_filter(random):
    conditions = [
        ("region", "!=", "4.0"),
        ("count", "<", 4),
        ("channel", ">", "NA"),
        ("Énergie", ">=", -1.1),
        ("flag", "==", False),
    ]
    return [
        dict(zip(["column", "op", "value"], conditions[index], strict=True))
        for index in random.permutation(len(conditions))[:2]
    ]


def confound_treatments(random, table, treatments, row_fraction):
    """Where normal > 0, raises the positive rate, and gives the last treatment to `row_fraction` of the rows."""
    is_high = table["normal"].to_numpy() > 0
    offers = np.where(is_high & (random.random(len(table)) < row_fraction), treatments[-1], table["offer"])
    labels = table["accepted"].to_numpy() | (is_high & (random.random(len(table)) < 0.4))
    return (
        table.drop_columns(["offer", "accepted"]).append_column("offer", [offers]).append_column("accepted", [labels])
    )


def split_table(random, table, file_count):
    bounds = [0, *sorted(random.integers(0, len(table) + 1, file_count - 1)), len(table)]
    return [table[begin:end] for begin, end in zip(bounds, bounds[1:], strict=False)]


def convert_to_text(column):
    """Prints float32 values with all the digits of their float64 value."""
    return pa.array([None if value is None else str(value) for value in column.to_pylist()], pa.string())


def convert_column(random, column):
    """Returns the same values in a random physical type."""
    other_types = [pa.binary(), pa.large_string()] if column.type == pa.string() else [pa.float64()]
    if pa.types.is_integer(column.type):
        other_types += [pa.int16(), pa.float32(), pa.decimal128(22, 2)]
    text = convert_to_text(column)
    return select_value(random, column, text, text.dictionary_encode(), *map(column.cast, other_types))


def write_mixed_files(random, directory, job, table):
    *parts, csv_part = split_table(random, table, 5)
    tables = [
        pa.table({name: convert_column(random, part[name]) for name in random.permutation(table.column_names).tolist()})
        for part in parts
    ]
    return write_job(
        directory, job, tables, [pa.table({name: convert_to_text(csv_part[name]) for name in table.column_names})]
    )


def write_shuffled_files(random, directory, job, table):
    return write_job(directory, job, split_table(random, table.take(random.permutation(len(table))), 7))


def write_files_sorted_by_label(random, directory, job, table):
    return write_job(
        directory, job, split_table(random, table.sort_by([("accepted", "ascending"), ("offer", "ascending")]), 3)
    )


def write_large_and_empty_files(random, directory, job, table):
    path = write_job(directory, job, [table[:0], table[:1], table[:0]], [table[:0]])
    row_group_size = select_value(random, 97, 1000, len(table))
    pyarrow.parquet.write_table(
        table[1:],
        directory / "data/large.parquet",
        row_group_size,
        data_page_size=512,
        write_batch_size=100,
        use_dictionary=False,
    )
    return path


LAYOUTS = [write_shuffled_files, write_files_sorted_by_label, write_large_and_empty_files, write_mixed_files]
