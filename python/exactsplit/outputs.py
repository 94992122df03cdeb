"""Keeps the files that the client writes apart from a job's inputs, by the rules of the command line."""

import glob
import os
import re
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from .errors import RefusedError
from .jobs import URI_PATTERN, JobArgument, PathArgument

OUTPUT_OPTION_PATTERN = re.compile(r"--(?:output|report|trace)(?:=(.*))?", re.DOTALL)


def list_input_paths(document: Mapping[str, Any], job: JobArgument | None = None) -> tuple[str, ...]:
    """Returns the absolute paths of the document's input on this machine, and that of `job` if it is a file."""
    job_paths = () if job is None or isinstance(job, Mapping) else (str(Path(job).absolute()),)
    match document:
        case {"input": {"paths": list(paths)}}:
            return (*job_paths, *(path for path in paths if isinstance(path, str) and not URI_PATTERN.match(path)))
    return job_paths


def check_output_path(output_path: PathArgument, input_paths: Sequence[str]) -> None:
    """Raises RefusedError if `output_path` is one of `input_paths`, or if a listing of one would include it."""
    output = Path(os.path.realpath(output_path))
    # The output and those of its ancestors whose listing would include it.
    identities = set()
    for path in [output, *output.parents]:
        identities.add(_find_identity(path))
        if _is_hidden(path, is_directory=path != output):
            break
    for input_path in input_paths:
        if (identities - {None}) & set(_iterate_identities(input_path)) or _matches_new_file(input_path, output):
            raise RefusedError(f"cannot write {output_path}: it is, or would become, part of the input {input_path!r}")


def parse_output_options(options: Sequence[str]) -> dict[str, str]:
    """Returns the path of each file that the command-line `options` would write, by the option's name."""
    arguments = list(map(str, options))
    return {
        argument.partition("=")[0]: path
        for argument, next_argument in zip(arguments, [*arguments[1:], ""], strict=False)
        if (match := OUTPUT_OPTION_PATTERN.fullmatch(argument)) and (path := match[1] or next_argument)
    }


def _find_identity(path: PathArgument) -> tuple[int, int] | None:
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_dev, status.st_ino


def _is_hidden(path: Path, *, is_directory: bool) -> bool:
    return path.name.startswith((".", "_")) and not (is_directory and "=" in path.name)


def _expand_pattern(pattern: str) -> list[str]:
    return [pattern] if os.path.exists(pattern) else glob.glob(pattern, recursive=True)


def _iterate_identities(input_path: str) -> Iterator[tuple[int, int]]:
    """Yields the files and directories that a listing reaches, following links."""
    paths, visited = list(map(Path, _expand_pattern(input_path))), set()
    while paths:
        if (identity := _find_identity(path := paths.pop())) is None or identity in visited:
            continue
        visited.add(identity)
        yield identity
        if path.is_dir() and os.access(path, os.R_OK | os.X_OK):
            paths += [child for child in path.iterdir() if not _is_hidden(child, is_directory=child.is_dir())]


def _matches_new_file(input_path: str, output: Path) -> bool:
    directory_pattern, name_pattern = os.path.split(input_path)
    if os.path.exists(input_path) or _is_hidden(output, is_directory=False) or not output.match(name_pattern or "*"):
        return False
    return _find_identity(output.parent) in map(_find_identity, _expand_pattern(directory_pattern))
