"""Packs the program and its shared libraries from $CONDA_PREFIX into a relocatable archive."""

import argparse
import json
import os
import platform
import re
import subprocess
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
PROGRAMS = ("bin/exactsplit", "libexec/exactsplit")
BUNDLED_PATTERNS = ("README.md", "CHANGELOG.md", "charts", "docs", "examples")
GLIBC_LIBRARY_PATTERN = re.compile(r"lib(c|m|dl|rt|pthread|resolv|anl|util)\.so\.\d+")


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def read_version(build_directory: Path) -> str:
    return re.findall(r"\d+\.\d+\.\d+", run_command(build_directory / PROGRAMS[0], "--version"))[0]


def find_libraries(program: Path, expected_directory: Path) -> dict[str, Path]:
    """Maps the name of each library that `program` loads, except glibc's, to a file in `expected_directory`."""
    libraries = {}
    for name, location in re.findall(
        r"^\s*(lib\S+) => (.+?)(?: \(0x\w+\))?$", run_command("ldd", program), re.MULTILINE
    ):
        if GLIBC_LIBRARY_PATTERN.fullmatch(name):
            continue
        libraries[name] = Path(location).resolve()
        if not libraries[name].is_relative_to(expected_directory.resolve()):
            raise SystemExit(
                f"cannot build archive: {name} resolves to {location}, expected a file in {expected_directory}"
            )
    return libraries


def describe_packages(environment: Path, libraries: dict[str, Path]) -> str:
    """Returns the name, version and license of each conda-forge package that supplies one of `libraries`."""
    files = {str(path.relative_to(environment)) for path in libraries.values()}
    packages = (json.loads(path.read_text()) for path in sorted(environment.glob("conda-meta/*.json")))
    return "".join(
        f"{package['name']} {package['version']}: {package['license']}\n"
        for package in packages
        if files.intersection(package["files"])
    )


def stage_program(build_directory: Path, environment: Path, root: Path) -> None:
    (root / "lib").mkdir(parents=True)
    libraries: dict[str, Path] = {}
    for program in PROGRAMS:
        libraries |= find_libraries(build_directory / program, environment)
    for name, path in libraries.items():
        run_command("strip", "--strip-unneeded", "-o", root / "lib" / name, path)
    for program in PROGRAMS:
        (root / program).parent.mkdir()
        run_command("strip", "--strip-debug", "-o", root / program, build_directory / program)
        # Unlike RUNPATH, RPATH takes precedence over LD_LIBRARY_PATH.
        run_command("patchelf", "--force-rpath", "--set-rpath", "$ORIGIN/../lib", root / program)
        find_libraries(root / program, root / "lib")
    (root / "THIRD_PARTY.txt").write_text(describe_packages(environment, libraries))


def stage_files(build_directory: Path, environment: Path, root: Path) -> None:
    stage_program(build_directory, environment, root)
    for path in (path for pattern in BUNDLED_PATTERNS for path in REPOSITORY.glob(pattern)):
        run_command("cp", "--recursive", path, root)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    name = f"exactsplit-{read_version(arguments.build_directory)}-linux-{platform.machine()}"
    archive = arguments.output_directory / f"{name}.tar.gz"
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as staging_directory:
        stage_files(
            arguments.build_directory, Path(os.environ["CONDA_PREFIX"]).resolve(), Path(staging_directory, name)
        )
        run_command("tar", "--owner=0", "--group=0", "--mode=go-w", "-czf", archive, "-C", staging_directory, name)
    print(archive)


if __name__ == "__main__":
    main()
