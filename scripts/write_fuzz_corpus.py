"""Writes valid inputs from the golden bundles to DIRECTORY/NAME_fuzzer/, so that short runs reach deep members."""

import argparse
import json
from pathlib import Path

GOLDEN_DIRECTORY = Path(__file__).resolve().parents[1] / "tests/golden"
MANIFEST_CHECKSUM_SIZE = 8


def extract_inputs(bundle: bytes) -> dict[str, bytes]:
    """Return one input for each fuzzer's name. The fuzzers of bundles and manifests add a valid checksum."""
    content = bundle.partition(b"\n")[2]
    sections = {}
    remainder = content
    while remainder:
        header, _, remainder = remainder.partition(b"\n")
        name, size = header.decode().split()
        sections[name], remainder = remainder[: int(size)], remainder[int(size) + 1 :]
    return {
        "bundle": content,
        "inventory": sections["inventory"],
        "job": json.dumps(json.loads(sections["outcome"])["job"]).encode(),
        "manifest": sections["manifest"][:-MANIFEST_CHECKSUM_SIZE],
        "policy": sections["policy"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    directory = parser.parse_args().directory
    for path in GOLDEN_DIRECTORY.glob("*.bundle"):
        for name, content in extract_inputs(path.read_bytes()).items():
            (directory / f"{name}_fuzzer").mkdir(parents=True, exist_ok=True)
            (directory / f"{name}_fuzzer" / path.stem).write_bytes(content)


if __name__ == "__main__":
    main()
