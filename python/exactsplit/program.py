"""Finds and runs the `exactsplit` program."""

import os
import shutil
import subprocess
from collections.abc import Sequence
from pathlib import Path

from .errors import ExactsplitError, MismatchError, RefusedError, UnavailableError, warn_caller
from .jobs import PathArgument

# Only the platform wheel has this file.
BUNDLED_PROGRAM = Path(__file__).with_name("_program") / "bin/exactsplit"
ERROR_TYPES_BY_EXIT_CODE = {2: RefusedError, 3: UnavailableError, 4: MismatchError}


def find_program(program: PathArgument | None) -> str:
    default_program = BUNDLED_PROGRAM if BUNDLED_PROGRAM.exists() else "exactsplit"
    name = os.fspath(program or os.environ.get("EXACTSPLIT_PROGRAM") or default_program)
    if path := shutil.which(name):
        return path
    raise RefusedError(
        f"cannot find program={name!r}; put it on the PATH, set EXACTSPLIT_PROGRAM or install the platform wheel"
    )


def run_program(
    program: PathArgument | None, arguments: Sequence[str], input_bytes: bytes = b""
) -> subprocess.CompletedProcess[bytes]:
    """Raises the exception that corresponds to a nonzero exit code, and repeats the program's warnings."""
    path = find_program(program)
    process = subprocess.run([path, *arguments], input=input_bytes, capture_output=True)
    messages = process.stderr.decode(errors="replace").strip()
    if process.returncode != 0:
        error_type = ERROR_TYPES_BY_EXIT_CODE.get(process.returncode, ExactsplitError)
        raise error_type(messages.removeprefix("error: ") or f"{path} ended with returncode={process.returncode}")
    for line in messages.splitlines():
        if line.startswith("warning: "):
            warn_caller(line.removeprefix("warning: "))
    return process
