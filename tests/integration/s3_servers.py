"""S3 servers on loopback. Each context yields the environment variables that point a client to its server."""

import contextlib
import http.client
import http.server
import os
import socket
import subprocess
import threading

from deployment import send_request
from support.program import wait_until

BUCKET = "test-bucket"
ACCESS_KEY = "exactsplit-test"


def get_client_variables(address):
    return {
        "AWS_ENDPOINT_URL": f"http://{address}",
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": ACCESS_KEY,
        "AWS_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
    }


def is_minio_ready(address):
    with contextlib.suppress(OSError):
        return (
            send_request(http.client.HTTPConnection(address, timeout=5), "GET", "/minio/health/cluster").status == 200
        )
    return False


@contextlib.contextmanager
def run_minio(directory, address=None, has_bucket=True):
    """Runs MinIO on the volume `directory`, with the bucket BUCKET."""
    if not address:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
    (directory / "data" / (BUCKET if has_bucket else "")).mkdir(parents=True, exist_ok=True)
    environment = os.environ | dict.fromkeys(["MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD"], ACCESS_KEY)
    environment |= dict.fromkeys(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"], "off")
    options = ["--quiet", "--certs-dir", directory / "certificates", "--address", address]
    with subprocess.Popen(["minio", "server", *options, directory / "data"], env=environment) as process:
        try:
            wait_until(lambda: is_minio_ready(address))
            yield get_client_variables(address)
        finally:
            process.kill()


class UnconditionalHandler(http.server.BaseHTTPRequestHandler):
    """Reports success for every request, as a server does that ignores If-None-Match."""

    protocol_version = "HTTP/1.1"

    def send_success(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_HEAD = do_PUT = do_DELETE = send_success


@contextlib.contextmanager
def run_unconditional_server():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), UnconditionalHandler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield get_client_variables(f"127.0.0.1:{server.server_port}")
        finally:
            server.shutdown()
