"""Loads a prepared workload."""

import json
from dataclasses import dataclass, field, replace

INDEX_NAME = "cases.json"
ROW_GROUP_WIDTHS = (2, 3, 8)


@dataclass(frozen=True)
class Case:
    """A job with either its expected policy, or the row count of each value that its refusal must name."""

    name: str
    job: dict
    parameters: dict | None = field(default=None, kw_only=True)
    fingerprint: str | None = field(default=None, kw_only=True)
    output_directory: str | None = field(default=None, kw_only=True)  # Of an `apply` case: the parent of its outputs.
    policy: str | None = None
    unknown_values: dict | None = None
    faulty_file: str | None = None  # A refusal that names this input file is correct too.

    def replace_input(self, **members):
        return replace(self, job=self.job | {"input": self.job["input"] | members})

    def is_local(self):
        return self.job["input"]["paths"][0].startswith("local://")


def load_cases(directory, is_local=False):
    """Returns the cases by name. With `is_local`, `directory` must be the workers' --data-directory."""
    prefix = "local://" if is_local else f"{directory.resolve()}/"
    cases = {}
    for name, members in json.loads((directory / INDEX_NAME).read_text()).items():
        paths = [path if "://" in path else prefix + path for path in members["job"]["input"]["paths"]]
        cases[name] = Case(name, **members).replace_input(paths=paths)
    return cases


def create_grid_cases(cases):
    """Returns a copy of each case for each of ROW_GROUP_WIDTHS, by name."""
    copies = (
        replace(case, name=f"{name}_at_width_{size}", parameters=(case.parameters or {}) | {"row_group_width": size})
        for name, case in cases.items()
        for size in ROW_GROUP_WIDTHS
    )
    return {case.name: case for case in copies}


def create_apply_cases(cases, output_directory):
    """Returns cases that apply the expected policy of each unfiltered case to its own rows, by name."""
    copies = (
        Case(
            f"apply_{name}",
            {key: case.job[key] for key in ("input", "label")},
            parameters={"policy": json.loads(case.policy), "keys": [case.job["label"]["column"]]},
            output_directory=str(output_directory.resolve()),
        )
        for name, case in cases.items()
        if case.policy and "filter" not in case.job["input"]
    )
    return {case.name: case for case in copies}
