"""Runs the single-process reference implementation, which is kept beside the repository."""

import subprocess
import sys

import pytest

from support.program import REPOSITORY

SHARED_DIRECTORY = REPOSITORY.parent / "shared"
REFERENCE = SHARED_DIRECTORY / "reference/reference.py"

requires_reference = pytest.mark.skipif(not REFERENCE.exists(), reason=f"{REFERENCE} is absent")


def run_reference(job_path, *options):
    """Returns the policy's text, or None if the reference refuses the rows."""
    process = subprocess.run(
        [sys.executable, "-B", REFERENCE, job_path, *options], capture_output=True, encoding="utf-8"
    )
    assert process.returncode in (0, 2), process.stderr
    return process.stdout or None
