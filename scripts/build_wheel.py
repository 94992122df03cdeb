"""Builds a platform wheel of the Python client that contains the program and its libraries from $CONDA_PREFIX."""

import argparse
import os
import platform
import shutil
import sys
import tempfile
from pathlib import Path

from build_archive import REPOSITORY, run_command, stage_program

# The glibc version is that of the sysroot in environment.yml.
WHEEL_TAG = f"py3-none-manylinux_2_28_{platform.machine()}"
ENTRY_POINTS = "[console_scripts]\nexactsplit = exactsplit_command:main\n"


def stage_client(directory: Path) -> Path:
    """Builds the pure Python wheel in `directory`, and returns the directory of its unpacked files."""
    source = shutil.copytree(
        REPOSITORY / "python", directory / "source", ignore=shutil.ignore_patterns("build", "*.egg-info")
    )
    pip_options = ("--no-index", "--no-build-isolation", "--no-deps", "--no-cache-dir")
    run_command(sys.executable, "-m", "pip", "wheel", *pip_options, "--wheel-dir", directory, source)
    run_command(sys.executable, "-m", "wheel", "unpack", "--dest", directory / "unpacked", *directory.glob("*.whl"))
    (root,) = (directory / "unpacked").iterdir()
    shutil.copy(REPOSITORY / "python/exactsplit_command.py", root)
    return root


def write_platform_metadata(root: Path) -> None:
    (path,) = root.glob("*.dist-info/WHEEL")
    text = path.read_text().replace("Root-Is-Purelib: true", "Root-Is-Purelib: false")
    path.write_text(text.replace("py3-none-any", WHEEL_TAG))
    path.with_name("entry_points.txt").write_text(ENTRY_POINTS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    environment = Path(os.environ["CONDA_PREFIX"]).resolve()
    with tempfile.TemporaryDirectory() as directory:
        root = stage_client(Path(directory))
        stage_program(arguments.build_directory, environment, root / "exactsplit/_program")
        write_platform_metadata(root)
        run_command(sys.executable, "-m", "wheel", "pack", "--dest-dir", arguments.output_directory, root)
    print(arguments.output_directory / f"{root.name}-{WHEEL_TAG}.whl")


if __name__ == "__main__":
    main()
