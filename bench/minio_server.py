"""A temporary MinIO server on loopback."""

import contextlib
import os
import socket
import ssl
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import pyarrow.fs

ACCESS_KEY = "exactsplit-bench"


@dataclass
class MinioServer:
    process_id: int
    port: int
    bucket_directory: Path  # Has one directory for each object.


def create_certificate(directory: Path) -> Path:
    """Write MinIO's key and certificate. Return a CA bundle with that and the system's, whose size costs CPU time."""
    directory.mkdir()
    key_options = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", "private.key"]
    name_options = ["-subj", "/CN=localhost", "-addext", "subjectAltName=IP:127.0.0.1"]
    command = ["openssl", "req", "-x509", *key_options, *name_options, "-out", "public.crt"]
    subprocess.run(command, cwd=directory, check=True, capture_output=True)
    bundle = directory / "bundle.pem"
    bundle.write_bytes(
        (directory / "public.crt").read_bytes() + Path(ssl.get_default_verify_paths().cafile).read_bytes()
    )
    return bundle


def wait_for_minio(url: str, ca_bundle: Path | None) -> None:
    context = ssl.create_default_context(cafile=ca_bundle)
    for _ in range(300):
        with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/minio/health/cluster", context=context):
            return
        time.sleep(0.1)
    raise TimeoutError(f"MinIO at {url} is not ready after 30 s")


@contextlib.contextmanager
def run_minio(source: Path, launcher: Sequence[str] = (), uses_tls: bool = False) -> Iterator[MinioServer]:
    """Serve a copy of the directory `source` as s3://bench/data, and set the AWS variables."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    keys = ["MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]
    os.environ |= dict.fromkeys(keys, ACCESS_KEY) | {"AWS_EC2_METADATA_DISABLED": "true", "AWS_REGION": "us-east-1"}
    os.environ |= dict.fromkeys(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"], "off")
    url = os.environ["AWS_ENDPOINT_URL"] = f"{'https' if uses_tls else 'http'}://127.0.0.1:{port}"
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=source.parent)))
        (directory / "data/bench").mkdir(parents=True)
        ca_bundle = create_certificate(directory / "certificates") if uses_tls else None
        if ca_bundle:
            os.environ["AWS_CA_BUNDLE"] = str(ca_bundle)
        options = ["--quiet", "--certs-dir", f"{directory}/certificates", "--address", f"127.0.0.1:{port}"]
        minio = stack.enter_context(subprocess.Popen([*launcher, "minio", "server", *options, f"{directory}/data"]))
        stack.callback(minio.kill)
        wait_for_minio(url, ca_bundle)
        bucket = pyarrow.fs.S3FileSystem(endpoint_override=url, tls_ca_file_path=ca_bundle and str(ca_bundle))
        pyarrow.fs.copy_files(source, "bench/data", destination_filesystem=bucket, use_threads=False)
        yield MinioServer(minio.pid, port, directory / "data/bench")
