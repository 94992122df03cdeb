"""Runs jobs on this machine, through the `exactsplit` program."""

import itertools
import json
import os
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet

from .commands import Commands, PolicyArgument, create_temporary_directory
from .errors import RefusedError
from .frames import Frame, convert_frame, convert_other_columns, is_frame, list_column_names, load_frame, write_columns
from .intervals import Column
from .jobs import JobArgument, PathArgument, iterate_column_names, load_job
from .outputs import check_output_path, is_stream_path, list_input_paths, parse_path_options, remove_path_option
from .program import run_program
from .results import Comparison, Evaluation, JobResult, Policy, load_policy

SUMMARY_PATTERN = re.compile(rb"^job ([0-9a-f]+) counted", re.MULTILINE)
ROW_INDEX_COLUMN = "__exactsplit_row_index"


def run_local_job(
    job: JobArgument,
    data: Any = None,
    *,
    worker_count: int = 1,
    store: PathArgument | None = None,
    program: PathArgument | None = None,
    options: Sequence[str] = (),
) -> JobResult:
    """Runs `job`, a job file or its content, on temporary workers.

    `data`, a pandas, Arrow or Polars table, replaces the job's input paths. Its index is ignored. `program` defaults to
    $EXACTSPLIT_PROGRAM, then to the platform wheel's program, and then to `exactsplit` on the PATH.
    `options` are further arguments of `exactsplit run`.
    """
    document = load_job(job)
    directory_options = parse_path_options(options, ["--data-directory"])
    input_paths = list_input_paths(document if data is None else {}, job, directory_options.values)
    output_paths = parse_path_options(options, ["--output", "--report", "--trace"])
    for path in output_paths.values():
        check_output_path(path, input_paths)  # The program reads a copy of the job file.
    stream_path = output_paths["--output"] if is_stream_path(output_paths.get("--output", "")) else None
    if stream_path:  # The policy cannot be read back from it.
        options = remove_path_option(options, "--output")
    with create_temporary_directory() as directory:
        job_path, data_path, report_path = (directory / name for name in ("job.json", "data", "report.json"))
        if data is not None:
            if not isinstance(job_input := document.setdefault("input", {}), dict):
                raise RefusedError("invalid job at $.input: expected an object")
            job_input["paths"] = [str(data_path)]
            job_input.pop("inventory", None)
            job_input.pop("snapshot", None)
            write_columns(convert_frame(load_frame(data), set(iterate_column_names(document)), [document]), data_path)
        job_path.write_text(json.dumps(document))
        arguments = ["run", str(job_path), f"--report={report_path}", *_format_options(worker_count, store)]
        process = run_program(program, [*arguments, *options])
        job_id = SUMMARY_PATTERN.findall(process.stderr)[-1].decode()
        content = process.stdout or Path(output_paths["--output"]).read_bytes()
        if stream_path:
            with Path(stream_path).open("ab") as stream:
                stream.write(content)
        return JobResult(job_id, Policy(content, input_paths), json.loads(report_path.read_bytes()))


def evaluate_policy(
    policy: PolicyArgument,
    data: Any,
    *,
    worker_count: int = 1,
    store: PathArgument | None = None,
    program: PathArgument | None = None,
    options: Sequence[str] = (),
) -> Evaluation:
    """Counts `policy` on the rows of `data` that pass its filter, and estimates its value.

    `data` is a table in memory, or stored data as for Client.evaluate_policy.
    Warns if those are the training rows, or if a filter suggests a holdout that `data` does not confirm.
    `options` are further arguments of `exactsplit evaluate`. The other arguments are those of run_local_job.
    """
    with _write_frame([policy], data, options, has_all_columns=True) as stored_data:
        commands = Commands(program, _format_options(worker_count, store))
        return commands.evaluate_policy(policy, stored_data, options=options)


def compare_policies(
    old_policy: PolicyArgument,
    new_policy: PolicyArgument,
    data: Any,
    *,
    value: bool = False,
    worker_count: int = 1,
    store: PathArgument | None = None,
    program: PathArgument | None = None,
    options: Sequence[str] = (),
) -> Comparison:
    """Counts the rows of `data` whose decisions differ. Neither policy's filter applies.

    `value` also estimates the difference in value, and warns of the new policy's training rows as evaluate_policy does.
    `options` are further arguments of `exactsplit diff`. The other arguments are those of run_local_job.
    """
    has_value = value or not {"--value", "--require-improvement"}.isdisjoint(options)
    with _write_frame([old_policy, new_policy], data, options, has_all_columns=has_value) as stored_data:
        commands = Commands(program, _format_options(worker_count, store))
        return commands.compare_policies(old_policy, new_policy, stored_data, value=value, options=options)


def apply_policy(
    policy: PolicyArgument,
    data: Any,
    *,
    worker_count: int = 1,
    store: PathArgument | None = None,
    program: PathArgument | None = None,
    options: Sequence[str] = (),
) -> pd.DataFrame:
    """Returns the decisions for the rows of `data` that pass the policy's filter, in their order and with their index.

    The index of an Arrow or Polars table is the row's position.
    `options` are further arguments of `exactsplit apply`. The other arguments are those of run_local_job.
    """
    frame = load_frame(data)
    with _write_frame([policy], frame, options, has_all_columns=False) as data_directory:
        output_directory = data_directory.with_name("decisions")
        commands = Commands(program, _format_options(worker_count, store))
        commands.apply_policy(policy, data_directory, keys=ROW_INDEX_COLUMN, output=output_directory, options=options)
        decisions = _read_decisions(output_directory)
    index = frame.index if isinstance(frame, pd.DataFrame) else pd.RangeIndex(len(frame))
    row_indices = decisions.pop(ROW_INDEX_COLUMN).to_numpy()
    return decisions.set_axis(index.take(row_indices))


def export_sql(
    policy: PolicyArgument,
    *,
    input_paths: PathArgument | Sequence[PathArgument] = (),
    table: str | None = None,
    store: PathArgument | None = None,
    program: PathArgument | None = None,
    options: Sequence[str] = (),
) -> str:
    """Returns a query for the decisions of `policy` on the Parquet files of `input_paths`, or on `table`.

    Exactly one of the two is required. `options` are further arguments of `exactsplit export`, such as "--no-filter".
    `store` and `program` are those of run_local_job.
    """
    commands = Commands(program, _format_store_option(store))
    return commands.export_sql(policy, input_paths=input_paths, table=table, options=options)


def _read_decisions(directory: Path) -> pd.DataFrame:
    """An integer key with missing values gets a nullable type, because float64 would round it."""
    table = pyarrow.parquet.read_table(directory)
    decisions = table.to_pandas()
    for name, values in zip(table.column_names, table.columns, strict=True):
        if pa.types.is_integer(values.type) and values.null_count > 0:
            nullable_type = pd.Int64Dtype() if pa.types.is_signed_integer(values.type) else pd.UInt64Dtype()
            decisions[name] = nullable_type.__from_arrow__(values)
    return decisions


def _format_options(worker_count: int, store: PathArgument | None) -> list[str]:
    return [f"--workers={worker_count}", *_format_store_option(store)]


def _format_store_option(store: PathArgument | None) -> list[str]:
    return [] if store is None else [f"--store={os.fspath(store)}"]


@contextmanager
def _write_frame(
    policies: Sequence[PolicyArgument], data: Any, options: Sequence[str], *, has_all_columns: bool
) -> Iterator[Any]:
    """Yields a temporary directory with the rows of a table in memory, or else `data` itself."""
    if not is_frame(data):
        yield data
        return
    with create_temporary_directory() as directory:
        columns = _convert_used_columns(policies, load_frame(data), options, has_all_columns=has_all_columns)
        write_columns(columns, directory / "data")
        del columns  # The program needs the memory.
        yield directory / "data"


def _convert_used_columns(
    policies: Sequence[PolicyArgument], data: Frame, options: Sequence[str], *, has_all_columns: bool
) -> dict[str, Column]:
    """Returns the columns that the policies use or that `options` name.

    `has_all_columns` adds the columns that only the checks for confounding and repeated customers read.
    """
    documents = [{key: job.get(key) for key in ("input", "types")} for job in map(load_job, _list_job_paths(options))]
    column_names = set(iterate_column_names(documents))
    for argument in policies:
        try:
            policy = argument if isinstance(argument, Policy) else load_policy(argument)
            settings = policy.document["settings"]
            checked_settings = settings if has_all_columns else settings | {"features": []}
            splits = [node["split"] for node in policy.document["nodes"]]
            column_names.update(iterate_column_names([splits, checked_settings]))
        except (KeyError, OSError, TypeError, ValueError) as error:
            raise RefusedError(f"cannot load the policy: {type(error).__name__}: {error}") from error
        documents.append(policy.document)
    names = list_column_names(data)
    column_options = _remove_exclusions(options)
    column_names.update(name for name in names if any(_has_column_name(option, name) for option in column_options))
    columns = convert_frame(data, column_names, documents, has_distinct_spellings="--distinct-spellings" in options)
    if has_all_columns:
        columns |= convert_other_columns(data, columns)
    else:  # An evaluation would check the row index as a serial number.
        columns[ROW_INDEX_COLUMN] = pa.array(np.arange(len(data)))
    return columns


def _remove_exclusions(options: Sequence[str]) -> list[str]:
    """The program reads no column of --exclude."""
    pairs = itertools.pairwise(["", *options])
    return [option for previous, option in pairs if previous != "--exclude" and not option.startswith("--exclude=")]


def _has_column_name(option: str, name: str) -> bool:
    return name in option and re.search(rf"(?<![\w-]){re.escape(name)}(?![\w-])", option) is not None


def _list_job_paths(options: Sequence[str]) -> list[str]:
    paths = [option.removeprefix("--job=") for option in options if option.startswith("--job=")]
    return paths + [path for option, path in itertools.pairwise(options) if option == "--job"]
