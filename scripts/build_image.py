"""Writes an OCI image layout with the archive's files, and glibc and the CA certificates from $CONDA_PREFIX."""

import argparse
import gzip
import hashlib
import json
import os
import shutil
import tempfile
from pathlib import Path
from typing import Any

from build_archive import GLIBC_LIBRARY_PATTERN, describe_packages, read_version, run_command, stage_files

MEDIA_TYPE_PREFIX = "application/vnd.oci.image."
INSTALL_DIRECTORY = "opt/exactsplit"
USER_ID = 65532  # The chart has the same.
PLATFORM = {"architecture": "amd64", "os": "linux"}
# The name service modules are loaded at run time.
LOADER_FILES = ("ld-linux-x86-64.so.2", "libnss_dns.so.2", "libnss_files.so.2")
TEXT_FILES = {
    "etc/nsswitch.conf": "passwd: files\ngroup: files\nhosts: files dns\n",
    "etc/passwd": f"root:x:0:0::/:/sbin/nologin\nexactsplit:x:{USER_ID}:{USER_ID}::/tmp:/sbin/nologin\n",
    "etc/group": f"root:x:0:\nexactsplit:x:{USER_ID}:\n",
}


def stage_root(build_directory: Path, environment: Path, root: Path) -> None:
    stage_files(build_directory, environment, root / INSTALL_DIRECTORY)
    system_files = {
        f"lib64/{path.name}": path.resolve()
        for path in (environment / "x86_64-conda-linux-gnu/sysroot/lib64").iterdir()
        if GLIBC_LIBRARY_PATTERN.fullmatch(path.name) or path.name in LOADER_FILES
    }
    system_files["etc/ssl/certs/ca-certificates.crt"] = environment / "ssl/cacert.pem"
    for name, path in system_files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, root / name)
    with (root / INSTALL_DIRECTORY / "THIRD_PARTY.txt").open("a") as file:
        file.write("\nThe image's glibc, and its CA certificates, whose data is Mozilla's under MPL-2.0:\n")
        file.write(describe_packages(environment, system_files))
    for name, text in TEXT_FILES.items():
        (root / name).write_text(text)
    run_command("chmod", "--recursive", "u=rwX,go=rX", root)
    for name in ("tmp", "var/tmp"):
        run_command("mkdir", "--parents", "--mode=1777", root / name)


def write_blob(layout: Path, media_type: str, content: bytes) -> dict[str, Any]:
    """Returns the blob's descriptor."""
    digest = hashlib.sha256(content).hexdigest()
    (layout / "blobs/sha256" / digest).write_bytes(content)
    return {"mediaType": MEDIA_TYPE_PREFIX + media_type, "digest": f"sha256:{digest}", "size": len(content)}


def write_layout(layout: Path, layer: bytes, version: str) -> None:
    shutil.rmtree(layout, ignore_errors=True)
    (layout / "blobs/sha256").mkdir(parents=True)
    configuration = PLATFORM | {
        "config": {
            "User": f"{USER_ID}:{USER_ID}",
            "Env": [f"PATH=/{INSTALL_DIRECTORY}/bin"],
            "Entrypoint": [f"/{INSTALL_DIRECTORY}/bin/exactsplit"],
            "WorkingDir": "/tmp",
            "Labels": {"org.opencontainers.image.title": "exactsplit", "org.opencontainers.image.version": version},
        },
        "rootfs": {"type": "layers", "diff_ids": [f"sha256:{hashlib.sha256(layer).hexdigest()}"]},
    }
    manifest = {
        "schemaVersion": 2,
        "mediaType": MEDIA_TYPE_PREFIX + "manifest.v1+json",
        "config": write_blob(layout, "config.v1+json", json.dumps(configuration).encode()),
        "layers": [write_blob(layout, "layer.v1.tar+gzip", gzip.compress(layer, compresslevel=3, mtime=0))],
    }
    descriptor = write_blob(layout, "manifest.v1+json", json.dumps(manifest).encode())
    descriptor |= {"platform": PLATFORM, "annotations": {"org.opencontainers.image.ref.name": version}}
    (layout / "index.json").write_text(json.dumps({"schemaVersion": 2, "manifests": [descriptor]}))
    (layout / "oci-layout").write_text(json.dumps({"imageLayoutVersion": "1.0.0"}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    version = read_version(arguments.build_directory)
    layout = arguments.output_directory / f"exactsplit-{version}-image"
    os.umask(0o022)
    with tempfile.TemporaryDirectory() as directory:
        root, layer = Path(directory, "root"), Path(directory, "layer.tar")
        stage_root(arguments.build_directory, Path(os.environ["CONDA_PREFIX"]).resolve(), root)
        # The image's digest depends only on the files' content.
        tar_options = ("--owner=0", "--group=0", "--numeric-owner", "--sort=name", "--mtime=@0")
        run_command("tar", *tar_options, "-cf", layer, "-C", root, *sorted(os.listdir(root)))
        write_layout(layout, layer.read_bytes(), version)
    print(layout)


if __name__ == "__main__":
    main()
