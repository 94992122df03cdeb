"""Runs jobs on this machine, through the `exactsplit` program."""

import json
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import pandas as pd
import pyarrow

from .errors import ExactsplitError, RefusedError, UnavailableError
from .jobs import JobArgument, PathArgument, iterate_strings, load_job
from .results import JobResult, Policy

ERROR_TYPES_BY_EXIT_CODE = {2: RefusedError, 3: UnavailableError}
SUMMARY_PATTERN = re.compile(rb"^job ([0-9a-f]+) counted", re.MULTILINE)


def run_local_job(
    job: JobArgument,
    data: pd.DataFrame | None = None,
    *,
    worker_count: int = 1,
    store: PathArgument | None = None,
    program: PathArgument | None = None,
    options: Sequence[str] = (),
) -> JobResult:
    """Runs `job`, a job file or its content, on temporary workers.

    `data` replaces the job's input paths. Its index is ignored. `program` defaults to $EXACTSPLIT_PROGRAM, and then to
    `exactsplit` on the PATH. `options` are further arguments of `exactsplit run`.
    """
    command = [_find_program(program), "run", f"--workers={worker_count}", *options]
    if store is not None:
        command.append(f"--store={os.fspath(store)}")
    document = load_job(job)
    with tempfile.TemporaryDirectory(prefix="exactsplit-") as directory:
        job_path, report_path = Path(directory, "job.json"), Path(directory, "report.json")
        if data is not None:
            _replace_input(document, data, Path(directory, "data.parquet"))
        job_path.write_text(json.dumps(document))
        process = subprocess.run([*command, f"--report={report_path}", str(job_path)], capture_output=True)
        if process.returncode != 0:
            message = process.stderr.decode(errors="replace").strip().removeprefix("error: ")
            error_type = ERROR_TYPES_BY_EXIT_CODE.get(process.returncode, ExactsplitError)
            raise error_type(message or f"{command[0]} ended with returncode={process.returncode}")
        job_id = SUMMARY_PATTERN.findall(process.stderr)[-1].decode()
        return JobResult(job_id, Policy(process.stdout), json.loads(report_path.read_bytes()))


def _find_program(program: PathArgument | None) -> str:
    name = os.fspath(program or os.environ.get("EXACTSPLIT_PROGRAM") or "exactsplit")
    if path := shutil.which(name):
        return path
    raise RefusedError(f"cannot find program={name!r}; put exactsplit on the PATH or set EXACTSPLIT_PROGRAM")


def _has_mixed_text(column: pd.Series) -> bool:
    return pd.api.types.infer_dtype(column).startswith("mixed") and any(isinstance(cell, str) for cell in column)


def _format_cell(cell: Any) -> str:
    return str(float(cell) if pd.api.types.is_float(cell) else cell)


def _replace_input(document: dict[str, Any], data: pd.DataFrame, path: Path) -> None:
    """Writes the columns that `document` names to `path`, and makes that file its input."""
    data = data.rename(columns=str)
    used_data = data.loc[:, data.columns.isin(set(iterate_strings(document)))]
    # A Parquet column has one type, so numbers that are mixed with texts such as "?" are written as text.
    used_data = used_data.assign(
        **{
            name: column.map(_format_cell, na_action="ignore")
            for name, column in used_data.items()
            if _has_mixed_text(column)
        }
    )
    try:
        used_data.to_parquet(
            path, engine="pyarrow", compression=None, index=False, use_dictionary=False, write_statistics=False
        )
    except (pyarrow.ArrowException, OverflowError, ValueError) as error:
        raise RefusedError(f"cannot convert the DataFrame to Parquet: {error}") from error
    job_input = document.setdefault("input", {})
    job_input["paths"] = [str(path)]
    job_input.pop("inventory", None)
