"""The program's commands on stored data, for a cluster or for temporary workers. The program does all checks."""

import json
import os
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from .errors import RefusedError, warn_caller
from .frames import is_frame
from .jobs import JobArgument, PathArgument, load_job
from .program import run_program
from .results import Comparison, Evaluation, Policy

PolicyArgument = Policy | PathArgument
# A path or URI, a sequence of them, or a table of deltalake or PyIceberg.
InputArgument = Any

WARNINGS_BY_TRAINING_OVERLAP = {
    "identical_counts": "the evaluated rows match the training counts, so the estimates are optimistic",
    "similar_counts": "the evaluated rows nearly match the training counts, so the estimates are optimistic",
    "shared_files": "the evaluated rows may include training rows, so the estimates may be optimistic",
    "replaced_files": "the evaluated files replaced the training files, so the estimates may be optimistic",
    "hidden_files": "the training job was removed, so the estimates may be optimistic",
    "disjoint_filters": "the evaluated rows are not verified as a holdout: the policy's filter does not select the "
    "training rows from data, so the estimates may be optimistic",
}


class Commands:
    """Runs each command with `cluster_options`, which select its workers and its store.

    In all methods, `data` is a path or URI, a list of them, or a table of deltalake or PyIceberg. With None, `options`
    name the input. `options` are further arguments of the command.
    """

    def __init__(self, program: PathArgument | None, cluster_options: Sequence[str]) -> None:
        self._program = program
        self._cluster_options = cluster_options

    def draft_job(self, data: InputArgument = None, *, options: Sequence[str] = ()) -> dict[str, Any]:
        """Returns the job of `exactsplit init`. `options` name the roles, as in ["--label=accepted"]."""
        return dict(json.loads(self._run_command(["init"], data, options)))

    def freeze_manifest(self, job: JobArgument, *, options: Sequence[str] = ()) -> str:
        """Stores the bin edges of the job's input, and returns the digest to set as `manifest`."""
        with _create_argument_file(load_job(job) if isinstance(job, Mapping) else job) as path:
            return self._run_command(["manifest", "freeze", path], None, options).strip()

    def list_manifests(self) -> list[str]:
        """Returns the stored digests."""
        manifests = json.loads(self._run_command(["manifest", "list", "--json"]))["manifests"]
        return [manifest["digest"] for manifest in manifests]

    def export_manifest(self, digest: str) -> dict[str, Any]:
        return dict(json.loads(self._run_command(["manifest", "export", digest])))

    def import_manifest(self, manifest: Mapping[str, Any] | PathArgument) -> str:
        """Stores a document of export_manifest, or its file, and returns its digest."""
        with _create_argument_file(manifest) as path:
            return self._run_command(["manifest", "import", path]).strip()

    def evaluate_policy(
        self, policy: PolicyArgument, data: InputArgument, *, options: Sequence[str] = ()
    ) -> Evaluation:
        """Estimates the value of `policy` on `data`. Warns if that may include its training rows."""
        with _create_argument_file(policy) as path:
            return Evaluation(self._run_analysis(["evaluate", path], data, options))

    def compare_policies(
        self,
        old_policy: PolicyArgument,
        new_policy: PolicyArgument,
        data: InputArgument,
        *,
        value: bool = False,
        options: Sequence[str] = (),
    ) -> Comparison:
        """Counts the rows whose decisions differ. `value` also estimates the difference in value."""
        with _create_argument_file(old_policy) as old_path, _create_argument_file(new_policy) as new_path:
            arguments = ["diff", old_path, new_path, *(["--value"] if value else [])]
            return Comparison(self._run_analysis(arguments, data, options))

    def write_report(
        self, policy: PolicyArgument, data: InputArgument, output: PathArgument, *, options: Sequence[str] = ()
    ) -> None:
        """Writes the evaluation as an HTML page."""
        with _create_argument_file(policy) as path:
            self._run_command(["report", path, f"--output={os.fspath(output)}"], data, options)

    def apply_policy(
        self,
        policy: PolicyArgument,
        data: InputArgument,
        *,
        keys: str | Sequence[str],
        output: PathArgument,
        options: Sequence[str] = (),
    ) -> dict[str, Any]:
        """Writes each row's `keys` and decisions as Parquet, and returns the summary.

        `output` is a new or empty directory that all workers share, or an s3:// prefix.
        """
        key_options = format_repeated_option("--key", keys)
        with _create_argument_file(policy) as path:
            arguments = ["apply", path, "--json", f"--output={os.fspath(output)}", *key_options]
            return dict(json.loads(self._run_command(arguments, data, options)))

    def export_sql(
        self,
        policy: PolicyArgument,
        *,
        input_paths: PathArgument | Sequence[PathArgument] = (),
        table: str | None = None,
        options: Sequence[str] = (),
    ) -> str:
        """Returns a query on the Parquet files of `input_paths`, or on `table`. `policy` may also be a job id."""
        sql_options = [] if table is None else [f"--table={table}"]
        with _create_argument_file(policy) as path:
            return self._run_command(["export", path, "--sql", *sql_options], input_paths or None, options)

    def export_bundle(self, policy: PolicyArgument, output: PathArgument) -> None:
        """Writes the bundle of the policy's job. `policy` may also be a job id."""
        with _create_argument_file(policy) as path:
            self._run_command(["export", path, "--bundle", f"--output={os.fspath(output)}"])

    def verify_bundle(self, bundle: PathArgument, data: InputArgument = None, *, options: Sequence[str] = ()) -> None:
        """Reruns the bundle's job, on `data` if given. Raises MismatchError if the data or the policy differs."""
        with _create_argument_file(bundle) as path:
            self._run_command(["verify", path], data, options)

    def write_result(
        self,
        job_id: str,
        output: PathArgument,
        *,
        report: PathArgument | None = None,
        trace: PathArgument | None = None,
    ) -> None:
        """Waits for a job of any kind, and writes its result, and optionally its run report and its trace."""
        paths = {"--output": output, "--report": report, "--trace": trace}
        arguments = [f"{name}={os.fspath(path)}" for name, path in paths.items() if path is not None]
        self._run_command(["result", *arguments], options=["--", job_id])

    def _run_command(self, arguments: Sequence[str], data: InputArgument = None, options: Sequence[str] = ()) -> str:
        arguments = [*arguments, *self._cluster_options, *_format_input_options(data, options), *options]
        return run_program(self._program, arguments).stdout.decode()

    def _run_analysis(self, arguments: Sequence[str], data: InputArgument, options: Sequence[str]) -> dict[str, Any]:
        document = json.loads(self._run_command([*arguments, "--json"], data, options))
        if message := WARNINGS_BY_TRAINING_OVERLAP.get(document.get("training_overlap")):
            warn_caller(message)
        elif document.get("is_improvement") and document["training_overlap"] == "unknown":
            warn_caller("the compared rows are not verified as a holdout, so training rows may cause the improvement")
        return dict(document)


@contextmanager
def create_temporary_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="exactsplit-") as directory:
        yield Path(directory)


def format_repeated_option(name: str, values: PathArgument | Sequence[PathArgument]) -> list[str]:
    """A single text or path is one value."""
    return [f"{name}={value}" for value in ([values] if isinstance(values, str | os.PathLike) else values)]


@contextmanager
def _create_argument_file(argument: Policy | Mapping[str, Any] | PathArgument) -> Iterator[str]:
    """Yields a positional argument. A path is not copied, so that the program refuses it as an output."""
    if not isinstance(argument, Policy | Mapping):
        path = os.fspath(argument)
        yield f"./{path}" if path.startswith("-") else path
        return
    with create_temporary_directory() as directory:
        content = argument.content if isinstance(argument, Policy) else json.dumps(dict(argument)).encode()
        (directory / "argument.json").write_bytes(content)
        yield str(directory / "argument.json")


def _format_input_options(data: InputArgument, options: Sequence[str]) -> list[str]:
    if data is None:
        return []
    if is_frame(data):
        raise RefusedError(
            f"invalid data: the workers cannot read a {type(data).__name__} in this process's memory; write it as "
            "Parquet to storage that they share, and pass its path"
        )
    paths = list(data) if isinstance(data, Sequence) and not isinstance(data, str) else [data]
    job_input = load_job({"input": {"paths": paths}})["input"]
    if not all(isinstance(path, str) for path in job_input["paths"]):
        raise RefusedError(f"invalid data: expected a pandas DataFrame, a table or paths, found {type(data)}")
    arguments = [f"--input={path}" for path in job_input["paths"]]
    if not any(str(option).partition("=")[0] == "--snapshot" for option in options):
        arguments += [f"--snapshot={key}={value}" for key, value in job_input.get("snapshot", {}).items()]
    return arguments
