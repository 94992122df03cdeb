"""Controls the faults of file_faults.c."""

import contextlib
import subprocess
from pathlib import Path

from support.program import wait_until


def compile_library(name, directory):
    """Returns the path of an LD_PRELOAD library from tests/fault/NAME.c."""
    path = directory / f"{name}.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", path, Path(__file__).with_name(f"{name}.c"), "-ldl"], check=True)
    return path


class FileFaults:
    def __init__(self, library_path, directory):
        directory.mkdir()
        self.directory = directory
        self.library_path = library_path
        self.launcher = ["prlimit", "--core=0", "env", f"LD_PRELOAD={library_path}", f"FAULT_DIRECTORY={directory}"]

    @contextlib.contextmanager
    def enable_fault(self, fault, path_pattern):
        """Enables `fault` in the workers that were started with self.launcher, and asserts that it was injected."""
        (self.directory / fault).symlink_to(path_pattern)
        yield
        (self.directory / fault).unlink()
        assert self.get_marker(fault).is_symlink(), f"fault={fault} was not injected for path_pattern={path_pattern}"

    def reset_faults(self):
        """Disables all faults, and removes the markers and the numbered writes."""
        for path in self.directory.iterdir():
            path.unlink()

    def get_marker(self, fault):
        return self.directory / f"{fault}.injected"

    def wait_for_injection(self, fault):
        """Returns the id of the first process that `fault` affected."""
        wait_until(self.get_marker(fault).is_symlink)
        return int(self.get_marker(fault).readlink().name)
