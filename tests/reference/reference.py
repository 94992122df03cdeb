#!/usr/bin/env python3
"""Print the policy that the specification requires for a valid job file. Exit with 2 if its rows are refused."""

import argparse
import json
import sys
from collections.abc import Callable
from fractions import Fraction
from pathlib import Path

import amounts
import budgets
import dataset
import numpy as np
import weights
from canonical import compute_digest, encode_json, format_number
from checked_columns import check_columns
from filters import convert_infinite_operands, filter_tables, normalize_condition
from fingerprint import compute_fingerprint
from search import Document, Search
from strata import Stratum, create_strata
from subjects import compute_design_effect

CONSTRAINT_DEFAULTS = {
    "min_selected_fraction": 0,
    "max_selected_fraction": 1,
    "min_positive_rate": 0,
    "max_positive_rate": 1,
}


def format_fraction(value: object) -> str:
    return str(Fraction(str(value)))


def format_class(value: object) -> str:
    return dataset.normalize_class(dataset.format_text(value))


def normalize_cutoff(cutoff: Document, format_version: int) -> Document:
    fractions = dict(CONSTRAINT_DEFAULTS)
    if format_version >= 2:
        fractions |= {"min_z_score": 4 if cutoff["objective"] == "uplift" else 0, "rate_z_score": 0}
    constraints = {key: format_fraction(cutoff.get(key, default)) for key, default in fractions.items()}
    defaults = {"scope": "global", "min_selected_rows": 100}
    return defaults | cutoff | constraints | {"treatment": format_class(cutoff.get("treatment")) or None}


def normalize_fixed_entry(entry: Document, job: Document) -> Document:
    def select_formatter(name: str | None) -> Callable[[object], str]:
        return dataset.format_text if job.get("types", {}).get(name) == "text" else format_class

    formatters = {
        "stratum": select_formatter(job.get("treatment", {}).get("strata")),
        "category": select_formatter(entry.get("feature")),
        "threshold": lambda value: format_number(float(value)),
    }
    return entry | {key: format_value(entry[key]) for key, format_value in formatters.items() if key in entry}


def add_sum_settings(job: Document, settings: Document) -> Document:
    if "weight_column" in job:
        settings["weight_column"] = job["weight_column"]
    if "outcome" in job:
        del settings["label"], settings["payoffs"]
        settings["outcome"] = job["outcome"] | {"resolution": format_fraction(job["outcome"]["resolution"])}
    if "outcome" in job and "treatment" in job:
        costs = {format_class(name): format_fraction(cost) for name, cost in job["treatment"].get("costs", {}).items()}
        settings["treatment"]["costs"] = dict.fromkeys(settings["treatment"]["values"], "0") | costs
    return settings


def build_payoffs(settings: Document) -> np.ndarray:
    """Return each treatment's payoffs for the negative and the positive label, or for y = 0 and y = 1."""
    if "outcome" not in settings:
        return np.array([[Fraction(value) for value in pair] for pair in settings["payoffs"]])
    treatment, resolution = settings["treatment"], Fraction(settings["outcome"]["resolution"])
    costs = [Fraction(treatment.get("costs", {}).get(name, 0)) for name in treatment["values"]]
    return np.array([[-cost, resolution - cost] for cost in costs])


def normalize_settings(job: Document, format_version: int) -> Document:
    treatment = job.get("treatment", {"column": None, "values": ["all"]})
    treatment = {key: value for key, value in treatment.items() if value != []}
    treatment |= {key: sorted(treatment[key]) for key in ("check_columns", "after_columns") if key in treatment}
    treatment_names = [format_class(value) for value in treatment["values"]]
    payoffs = {format_class(name): payoff for name, payoff in job.get("payoffs", {}).items()}
    payoffs = payoffs or {name: {"negative": 0, "positive": 1} for name in treatment_names}
    criterion = "gini" if "treatment" not in job else "payoff" if "payoffs" in job else "euclidean"
    if format_version >= 2 and "treatment" in job:
        criterion = "auto"
    tree = {"criterion": criterion, "max_depth": 6, "min_leaf_rows": 100} | job.get("tree", {})
    tree.setdefault("min_z_score", 2 if tree["criterion"] in ("auto", "interaction") else 6)
    fixed_entries = [normalize_fixed_entry(entry, job) for entry in tree.get("fixed_splits", [])]
    tree["fixed_splits"] = sorted(fixed_entries, key=lambda entry: (entry.get("stratum", ""), entry["node"]))
    tree = {key: value for key, value in tree.items() if value or key not in ("fixed_splits", "runner_up_count")}
    label = {"negative": 0, "positive": 1} | job.get("label", {})
    labels = ("negative", "positive")
    missing_values = {
        name: sorted({format_class(value) for value in values})
        for name, values in job.get("missing_values", {}).items()
    }
    reader_version = job["input"].get("reader_version", 6)
    conditions = [normalize_condition(condition, reader_version) for condition in job["input"].get("filter", [])]
    optional_settings = {"missing_values": missing_values, "filter": conditions, "types": job.get("types")}
    return {key: value for key, value in optional_settings.items() if value} | {
        "label": label | {key: format_class(label[key]) for key in labels},
        "treatment": {"check_balance": True} | treatment | {"values": treatment_names},
        "payoffs": [[format_fraction(payoffs[name][key]) for key in labels] for name in treatment_names],
        "features": sorted(job.get("features", [])),
        "min_treatment_rows": job.get("min_treatment_rows", 10),
        "tree": tree | {"min_z_score": format_fraction(tree["min_z_score"])} if "tree" in job else None,
        "cutoffs": [normalize_cutoff(cutoff, format_version) for cutoff in job.get("cutoffs", [])],
    }


def exempt_rate_values(settings: Document, rate_name: str | None) -> None:
    texts = settings.get("missing_values", {}).get("*", [])
    is_rate_value = {text: bool({0, 1} & set(dataset.parse_missing_numbers([text]))) for text in texts}
    other_texts = [text for text in texts if not is_rate_value[text] and text not in ("false", "true")]
    if rate_name and other_texts != texts:
        settings["missing_values"].setdefault(rate_name, other_texts)


def create_reader(settings: Document, format_version: int, binned_names: list[str]) -> dataset.CellReader:
    missing_values = settings.get("missing_values", {})
    defaults = dict.fromkeys([*binned_names, settings["treatment"].get("strata")], missing_values.get("*", []))
    return dataset.CellReader(format_version, defaults | missing_values, types=settings.get("types", {}))


def describe_fingerprint(job: Document, search: Search, strata: list[Stratum]) -> Document:
    has_second_version = isinstance(search, amounts.SumSearch) or job["input"].get("reader_version", 6) >= 5
    version = job.get("fingerprint_version", 2 if has_second_version else 1)
    indices = np.zeros(len(search.classes), int)
    for index, stratum in enumerate(strata):
        indices[stratum.rows] = index
    strata_name = search.settings["treatment"].get("strata")
    columns = list(search.columns.values())
    row_totals = search.row_totals if isinstance(search, amounts.SumSearch) else None
    fingerprint = compute_fingerprint(
        version, columns, search.classes.tolist(), strata_name, indices.tolist(), row_totals, len(search.payoffs)
    )
    return {"data_fingerprint": fingerprint, "fingerprint_version": version}


def needs_format_3(settings: Document) -> bool:
    bounds = {(cutoff["min_selected_fraction"], cutoff["max_selected_fraction"]) for cutoff in settings["cutoffs"]}
    is_sampled_log = "weight_column" in settings and "propensity_column" in settings["treatment"]
    return "constraints" in settings or (is_sampled_log and bool(bounds - {("0", "1")}))


def compute_policy(
    job: Document, job_directory: Path, manifest_paths: list[Path], exhaustive: bool, is_fingerprint: bool = False
) -> Document:
    format_version = job.get("format", 3)
    job["input"]["filter"] = [
        convert_infinite_operands(condition, job.get("types", {}), job["input"].get("reader_version", 6))
        for condition in job["input"].get("filter", [])
    ]
    settings = add_sum_settings(job, normalize_settings(job, format_version))
    label, treatment = settings.get("label") or settings["outcome"], settings["treatment"]
    if "constraints" in job:
        settings["constraints"] = budgets.normalize_constraints(job, settings, format_class)
    if format_version == 3 and not needs_format_3(settings):
        format_version = 2
    scores = [entry.get("score") for entry in [*settings["cutoffs"], settings.get("constraints", {})]]
    rate_name = budgets.get_rate_column(settings)
    exempt_rate_values(settings, rate_name)
    names = sorted({*settings["features"], *scores, rate_name} - {None})
    conditions = settings.get("filter", [])
    filter_names = [condition["column"] for condition in conditions]
    checked_names = treatment.get("check_columns", []) if treatment["check_balance"] else []
    input_names = sorted(
        {
            *names,
            *checked_names,
            *filter_names,
            label["column"],
            treatment["column"],
            treatment.get("strata"),
            treatment.get("subject_column"),
            settings.get("weight_column"),
            treatment.get("propensity_column"),
        }
        - {None}
    )
    optional_names = job["input"].get("optional_columns", [])
    tables = dataset.read_tables([job_directory / path for path in job["input"]["paths"]], input_names, optional_names)
    input_row_count = sum(map(len, tables))
    expected_row_count = job["input"].get("expected_row_count", input_row_count)
    if input_row_count != expected_row_count:
        raise dataset.InputError(f"input has {input_row_count} rows; expected_row_count is {expected_row_count}")
    reader = create_reader(settings, format_version, names)
    reader.reader_version = job["input"].get("reader_version", 6)
    unfiltered_tables = tables
    tables = filter_tables(job["input"].get("filter", []), tables, reader, reader.reader_version)
    tables = dataset.select_complete_tables(tables, input_names, reader.reader_version)
    manifest_tables = dataset.read_tables(manifest_paths, names, optional_names) if manifest_paths else tables
    if manifest_paths and not manifest_tables:
        raise dataset.InputError("--manifest-input contains no files")
    if "manifest" in job and not manifest_paths:
        raise dataset.InputError("the job key 'manifest' requires --manifest-input")

    if "outcome" in settings:
        row_amounts = amounts.read_amounts(reader, tables, label)
    else:
        row_amounts = dataset.encode_classes(tables, label["column"], [label["negative"], label["positive"]]).tolist()
    classes = np.array([amount != 0 for amount in row_amounts], np.int64)
    if treatment["column"] is not None:
        classes += 2 * dataset.encode_classes(tables, treatment["column"], treatment["values"])
    for index, name in enumerate(treatment["values"]):
        row_count = int((classes // 2 == index).sum())
        if row_count < (settings["min_treatment_rows"] if "treatment" in job else 1):
            raise dataset.InputError(f"treatment {name!r} has {row_count} rows, fewer than min_treatment_rows")

    binner = dataset.Binner(tables, manifest_tables, job.get("max_bins", 4096), reader)
    categorical = job.get("categorical", [])
    columns = {
        name: binner.bin_categorical_column(name) if name in categorical else binner.bin_numeric_column(name)
        for name in names
    }
    payoffs = build_payoffs(settings)
    tolerance = 1e-7 * float(max(1, abs(payoffs).max()))
    if settings["tree"] and settings["tree"]["criterion"] in ("auto", "chi_squared", "interaction"):
        tolerance = max(tolerance, 1e-3)  # Their weights amplify rounding errors.
    tolerance = float("inf") if exhaustive else tolerance
    design_effect = Fraction(1)
    if "subject_column" in treatment:
        design_effect = compute_design_effect(reader.read_categories(tables, treatment["subject_column"]))
    search = Search(format_version, settings, columns, classes, payoffs, tolerance, design_effect)
    if amounts.has_sums(settings):
        # Its estimates are the rounded exact gains, so they need no tolerance.
        factors = amounts.read_factors(reader, tables, settings)
        row_totals = amounts.compute_row_totals(settings, row_amounts, *factors)
        weights.check_rounding(*factors)
        sampling_weights = np.array([round(weights.WEIGHT_SCALE * weight) for weight in factors[0]], object)
        search = amounts.SumSearch(
            format_version, settings, columns, classes, payoffs, 0, design_effect, row_totals, sampling_weights
        )

    all_rows = np.arange(len(classes))
    strata = [Stratum(search, all_rows, None)]
    if "strata" in treatment:
        stratum_texts = reader.read_categories(tables, treatment["strata"])
        reader.check_categories(treatment["strata"], stratum_texts)
        strata = create_strata(search, stratum_texts)
    if is_fingerprint:
        return describe_fingerprint(job, search, strata)
    if "propensity_column" in treatment and treatment["check_balance"]:
        stratum_rows = [stratum.rows for stratum in strata]
        removed_rows = weights.read_removed_rows(job["input"].get("filter", []), settings, unfiltered_tables, reader)
        weights.check_propensities(factors, classes // 2, stratum_rows, design_effect, removed_rows)
    check_columns(
        [reader.convert_declared_columns(table, checked_names) for table in tables],
        checked_names,
        strata,
        len(treatment["values"]),
    )
    for entry in (settings["tree"] or {}).get("fixed_splits", []):
        if all(entry.get("stratum") != stratum.value for stratum in strata):
            raise dataset.InputError(f"the stratum of the fixed node {entry} has no rows")
    # The strata share `columns`, and their checks must omit the rate column.
    manifest = {"format": 1, "columns": [column.build_manifest_entry() for column in columns.values()]}
    rate_column = columns.pop(rate_name, None)
    nodes = [node for stratum in strata for node in stratum.grow_tree()]
    cutoffs = []
    for cutoff in settings["cutoffs"]:
        is_by_stratum = cutoff["scope"] == "leaf" or cutoff["objective"] == "uplift"
        for stratum in strata if is_by_stratum else [Stratum(search, all_rows, None)]:
            cutoffs += stratum.find_cutoffs(cutoff)
    policy: Document = {"filtered_row_count": input_row_count - len(classes)} if conditions else {}
    if "subject_column" in treatment:
        policy["design_effect"] = str(design_effect)
    if "constraints" in settings:
        policy["allocation"] = budgets.compute_allocation(settings, strata, nodes, rate_column)
    return policy | {
        "format": format_version,
        "manifest": compute_digest(encode_json(manifest)),
        "row_count": len(classes),
        "settings": settings,
        "nodes": nodes,
        "cutoffs": cutoffs,
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", type=Path)
    parser.add_argument("--manifest-input", type=Path, nargs="+", default=[], help="freeze the edges from these files")
    parser.add_argument("--exhaustive", action="store_true", help="compare every candidate exactly (slow)")
    parser.add_argument("--fingerprint", action="store_true", help="print the data fingerprint instead")
    arguments = parser.parse_args()
    job = json.loads(arguments.job.read_bytes())
    try:
        policy = compute_policy(
            job, arguments.job.parent, arguments.manifest_input, arguments.exhaustive, arguments.fingerprint
        )
    except dataset.InputError as error:
        print(error, file=sys.stderr)
        return 2
    sys.stdout.buffer.write(encode_json(policy) + b"\n")
    return 0


if __name__ == "__main__":
    sys.exit(main())
