"""Keeps the files that the client writes apart from a job's inputs, by the rules of the command line."""

import fnmatch
import itertools
import json
import os
import re
import shutil
import uuid
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .errors import RefusedError
from .jobs import URI_PATTERN, JobArgument, PathArgument

DESCRIPTOR_PREFIXES = ("/dev/std", "/dev/fd/", "/proc/self/fd/")
DATA_NAME_PATTERN = re.compile(
    r".+\.(parquet|csv|tsv|gz|bz2|zst|lz4|br|gzip|zstd|lzo|brotli|snappy|deflate|xz|zip)", re.IGNORECASE
)
LOCAL_SCHEME = "local://"
MAX_JOB_BYTES = 16 << 20
NULL_PARTITIONS = ("_NULL_", "__HIVE_DEFAULT_PARTITION__")
OBJECT_MAGIC = b"exactsplit-object "
OUTPUT_SIGNATURES = (b"-- The decisions", b"<!DOCTYPE", b"exactsplit-bundle")
TEXT_EXTENSIONS = ("", ".txt", ".tab", ".psv", ".dat")
WILDCARD_PATTERN = re.compile(r"[*?\[]")
BRACKET_PATTERN = re.compile(r"\[([!^]?+)(\]?+(?:\[:\w+:\]|[^\]])*)\]")
CHARACTER_CLASSES = {
    "alnum": "0-9A-Za-z",
    "alpha": "A-Za-z",
    "blank": " \t",
    "cntrl": "\x00-\x1f\x7f",
    "digit": "0-9",
    "graph": '"-~!',
    "lower": "a-z",
    "print": " -~",
    "punct": ":-@!-/[-`{-~",
    "space": " \t-\r",
    "upper": "A-Z",
    "xdigit": "0-9A-Fa-f",
}


@dataclass(frozen=True)
class PinnedInput:
    """A job and its inventory's files, which locate local:// input without a response from the worker that holds it."""

    job: Mapping[str, Any]
    files: Sequence[Mapping[str, Any]]
    data_directories: Collection[str]  # Those that workers on this machine have recorded.

    def resolve_for_output(self, output_path: PathArgument) -> tuple[str, ...]:
        """Returns the job's input paths, with local:// paths below each directory that has held a pinned file."""
        target = Path(os.path.realpath(output_path))
        files = [
            (file["uri"].removeprefix(LOCAL_SCHEME), file)
            for file in self.files
            if file["uri"].startswith(LOCAL_SCHEME)
        ]
        directories = [
            str(path)
            for path in {*Path(output_path).absolute().parents, *target.parents}
            if any(_matches_pinned_file(path / name, file) for name, file in files)
        ]
        directories += [
            directory
            for directory in self.data_directories
            if not files or any(os.path.lexists(Path(directory, name)) for name, _ in files)
        ]
        paths = list_input_paths(self.job, None, lambda: directories)
        # No ancestor is the data directory if that reaches the file through a symbolic link.
        if any(Path(name).suffix == target.suffix and _matches_pinned_file(target, file) for name, file in files):
            return (*paths, str(target))
        return paths


def list_input_paths(
    document: Mapping[str, Any],
    job: JobArgument | None = None,
    list_data_directories: Callable[[], Iterable[str]] = tuple,
) -> tuple[str, ...]:
    """Returns the absolute paths of the document's input on this machine, and that of `job` if it is a file.

    Calls `list_data_directories` only if the input has a local:// path.
    """
    input_paths = [] if job is None or isinstance(job, Mapping) else [str(Path(job).absolute())]
    match document:
        case {"input": {"paths": list(entries)}}:
            paths = [path for path in entries if isinstance(path, str)]
            input_paths += [path for path in paths if not URI_PATTERN.match(path)]
            if local_paths := [path.removeprefix(LOCAL_SCHEME) for path in paths if path.startswith(LOCAL_SCHEME)]:
                for directory in list_data_directories():
                    input_paths += [f"{Path(directory).absolute()}/{path}" for path in local_paths]
    return tuple(input_paths)


def check_output_path(output_path: PathArgument, input_paths: Sequence[str]) -> None:
    """Raises RefusedError if `output_path` is in a table, or is or would become part of one of `input_paths`."""
    output = Path(os.path.realpath(output_path))
    for input_path in input_paths:
        if _is_listed(output, input_path):
            raise RefusedError(f"cannot write {output_path}: it is, or would become, part of the input {input_path!r}")
    if any(map(_is_table_directory, output.parents)):
        raise RefusedError(f"cannot write {output_path}: it is inside a Delta or Iceberg table")


def parse_path_options(options: Sequence[str], names: Collection[str]) -> dict[str, str]:
    """Returns the values that the command-line `options` give to the options in `names`, by name."""
    arguments = list(map(str, options))
    paths = {}
    for argument, next_argument in zip(arguments, [*arguments[1:], ""], strict=False):
        name, _, value = argument.partition("=")
        if name in names and (path := value or next_argument):
            paths[name] = path
    return paths


def remove_path_option(options: Sequence[str], name: str) -> list[str]:
    """Returns the command-line `options` without the option `name` and its value."""
    arguments = list(map(str, options))
    return [
        argument
        for previous_argument, argument in itertools.pairwise(["", *arguments])
        if name not in (previous_argument.removesuffix("="), argument.partition("=")[0])
    ]


def is_stream_path(path: str) -> bool:
    """Returns whether `path` names a device, a pipe or a descriptor of this process, as /dev/stderr does."""
    return path.startswith(DESCRIPTOR_PREFIXES) or Path(path).is_char_device() or Path(path).is_fifo()


def _parse_inode(file: Mapping[str, Any]) -> int:
    """Returns 0 if the inventory entry `file` pins no inode."""
    match = re.search(r",inode=(\d+),", file["version"])
    return int(match[1]) if match else 0


def _matches_pinned_file(path: Path, file: Mapping[str, Any]) -> bool:
    """Returns whether `path` has the size of the inventory entry `file`, and its inode if that is pinned."""
    try:
        status = path.stat()
    except OSError:
        return False
    return status.st_size == file["size_bytes"] and _parse_inode(file) in (0, status.st_ino)


def _find_identity(path: PathArgument) -> tuple[int, int] | None:
    try:
        status = os.stat(path)
    except OSError:
        return None
    return status.st_dev, status.st_ino


def _convert_bracket_expression(match: re.Match[str]) -> str:
    """Replaces "^" and classes such as "[:digit:]", which the module fnmatch lacks."""
    members = re.sub(r"\[:(\w+):\]", lambda name: CHARACTER_CLASSES.get(name[1], ""), match[2])
    return f"[{'!' if match[1] else ''}{members}]"


def _matches_name(component: str, name: str, *, is_directory: bool) -> bool:
    is_hidden = name.startswith((".", "_")) and not (is_directory and ("=" in name or name in NULL_PARTITIONS))
    if is_hidden and component[0] != name[0]:
        return False
    return component == name or fnmatch.fnmatchcase(name, BRACKET_PATTERN.sub(_convert_bracket_expression, component))


def _is_listed(output: Path, input_path: str) -> bool:
    """Returns whether a listing of `input_path`, which follows links, includes `output` once that is written."""
    root = Path(input_path)
    while WILDCARD_PATTERN.search(str(root)) and not os.path.exists(root):
        root = root.parent
    # A directory that matches is read whole.
    components = [*Path(input_path).relative_to(root).parts, "**"]
    # A file can match the components from this index on.
    min_file_index = max((index for index, component in enumerate(components) if component != "**"), default=0)
    if input_path.endswith("/") and not input_path.endswith("/**/"):
        min_file_index = len(components) - 1
    output_identity, parent_identity = _find_identity(output), _find_identity(output.parent)
    pending_states, visited_states = [(root, 0)], set()
    while pending_states:
        path, index = pending_states.pop()
        if (identity := _find_identity(path)) is None or (identity, index) in visited_states:
            continue
        visited_states.add((identity, index))
        if identity == output_identity:
            return True
        component, selects_files = components[index], index >= min_file_index
        if selects_files and identity == parent_identity and _matches_name(component, output.name, is_directory=False):
            return True
        if component == "**" and index + 1 < len(components):
            pending_states.append((path, index + 1))
        for child in path.iterdir() if path.is_dir() and os.access(path, os.R_OK | os.X_OK) else []:
            is_directory = os.path.isdir(child)
            if (is_directory or selects_files) and _matches_name(component, child.name, is_directory=is_directory):
                pending_states.append((child, index if component == "**" else index + 1))
    return False


def _is_table_directory(directory: Path) -> bool:
    try:
        names = os.listdir(directory / "metadata")
    except OSError:
        names = []
    return os.path.isdir(directory / "_delta_log") or any(
        name.endswith((".metadata.json", ".metadata.json.gz")) for name in names
    )


def _parse_json(text: bytes) -> Any:
    try:
        return json.loads(text)
    except (RecursionError, ValueError):
        return None


def _find_protected_type(path: Path) -> str | None:
    """Returns what the file is, if an output must not replace it, whichever job it belongs to."""
    if not path.is_file() or path.stat().st_size == 0:
        return None
    content = b""
    if os.access(path, os.R_OK):
        with path.open("rb") as file:
            content = file.read(MAX_JOB_BYTES)
    if content.startswith(OBJECT_MAGIC):
        return "an object of a store"
    first_line, *remainder = re.split(rb"[\r\n]", content, maxsplit=1)
    match _parse_json(first_line), _parse_json(content):
        case {"token": _}, _:
            return "a credentials file"
        case _, {"input": {"paths": _}}:
            return "a job file"
    if re.match(rb'\{\s*["}]', content):  # No reader accepts JSON, under any name.
        return None
    if path.suffix.lower() in TEXT_EXTENSIONS and not content.startswith(OUTPUT_SIGNATURES):
        # Title lines may precede the header.
        first_line, *remainder = re.split(rb"[\r\n]", re.sub(rb"\A[^,;|\t]*", b"", content), maxsplit=1)
    is_delimited = any(delimiter in first_line and delimiter in text for delimiter in b",;|\t" for text in remainder)
    is_data = DATA_NAME_PATTERN.fullmatch(path.name) or content.startswith(b"PAR1") or is_delimited
    return "a data file" if is_data else None


def write_output(path: PathArgument, content: bytes) -> None:
    """Replaces a regular file atomically, so that a failed write leaves its previous content."""
    output_path = Path(path).absolute()
    if str(output_path).startswith(DESCRIPTOR_PREFIXES) or (output_path.exists() and not output_path.is_file()):
        with output_path.open("ab") as stream:
            stream.write(content)
        return
    output_path = output_path.resolve()
    if protected_type := _find_protected_type(output_path):
        raise RefusedError(f"cannot write {path}: it is {protected_type}; name another output, or remove the file")
    temporary_path = output_path.with_name(f".tmp-{uuid.uuid4().hex}")
    try:
        with temporary_path.open("xb") as file:
            if output_path.exists():
                shutil.copymode(output_path, temporary_path)
            file.write(content)
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(output_path)
    finally:
        temporary_path.unlink(missing_ok=True)
