"""A proxy before MinIO whose handling of each request a test can replace."""

import contextlib
import copy
import http.client
import http.server
import socket
import ssl
import struct
import subprocess
from urllib.parse import parse_qs, unquote, urlsplit

import pyarrow as pa
import pyarrow.csv
import pyarrow.fs
import pyarrow.parquet
from s3_servers import ACCESS_KEY, BUCKET, run_minio, run_server


class FaultHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle_request(self):
        url = urlsplit(self.path)
        self.key = unquote(url.path).removeprefix(f"/{BUCKET}").removeprefix("/")
        self.operation = self.command
        if "list-type" in (query := parse_qs(url.query)):
            self.operation, self.key = "LIST", query.get("prefix", [""])[0]
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.serve_request(self)

    def fetch_response(self):
        """Returns the bytes of MinIO's response."""
        with contextlib.closing(http.client.HTTPConnection(self.server.target_address)) as connection:
            connection.request(self.command, self.path, self.body, dict(self.headers))
            response = connection.getresponse()
            lines = [f"HTTP/1.1 {response.status} {response.reason}", *map(": ".join, response.getheaders())]
            body = response.read()
        if response.chunked:
            body = b"%x\r\n%s\r\n0\r\n\r\n" % (len(body), body)
        return "\r\n".join([*lines, "", ""]).encode() + body

    def forward_request(self):
        self.wfile.write(self.fetch_response())

    def deny_request(self):
        body = b"" if self.command == "HEAD" else b"<Error><Code>AccessDenied</Code></Error>"
        self.wfile.write(b"HTTP/1.1 403 Forbidden\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    def postpone_request(self):
        """Reports a timeout, and keeps a copy in the proxy's postponed_handlers. Its fetch_response delivers it."""
        self.server.postponed_handlers.append(copy.copy(self))
        self.wfile.write(b"HTTP/1.1 504 Gateway Timeout\r\nContent-Length: 0\r\n\r\n")

    def end_connection(self, is_reset):
        self.close_connection = True
        if is_reset:
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.connection.close()
        elif isinstance(self.connection, ssl.SSLSocket):
            self.connection.unwrap()

    do_GET = do_HEAD = do_PUT = do_DELETE = handle_request


class FaultProxy(http.server.ThreadingHTTPServer):
    """Calls `serve_request(handler)` for each request. Its own methods bypass the proxy."""

    request_queue_size = 256

    def __init__(self, target_url):
        super().__init__(("127.0.0.1", 0), FaultHandler)
        self.target_address = target_url.removeprefix("http://")
        self.serve_request = FaultHandler.forward_request
        self.postponed_handlers = []
        self.file_system = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY, secret_key=ACCESS_KEY, region="us-east-1", endpoint_override=target_url
        )

    def handle_error(self, request, client_address):
        """Ignores the connections that a worker closes."""

    def enable_tls(self, directory):
        """Returns the path of the self-signed certificate."""
        certificate_path, key_path = directory / "certificate.pem", directory / "key.pem"
        arguments = [
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=proxy",
            "-addext",
            "subjectAltName=IP:127.0.0.1",
        ]
        subprocess.run(
            ["openssl", *arguments, "-keyout", key_path, "-out", certificate_path], check=True, capture_output=True
        )
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(certificate_path, key_path)
        self.socket = context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        return certificate_path

    def put_object(self, key, content):
        with self.file_system.open_output_stream(f"{BUCKET}/{key}", compression=None) as stream:
            stream.write(content)

    def put_table(self, key, table):
        stream = pa.BufferOutputStream()
        if key.endswith(".csv"):
            pyarrow.csv.write_csv(table, stream)
        else:
            pyarrow.parquet.write_table(table, stream, write_page_checksum=True)
        self.put_object(key, stream.getvalue())


@contextlib.contextmanager
def run_fault_proxy(directory, uses_tls=False):
    """Yields a FaultProxy, whose attribute `variables` points a client to it."""
    with run_minio(directory / "minio") as variables:
        proxy = FaultProxy(variables["AWS_ENDPOINT_URL"])
        certificate_path = proxy.enable_tls(directory) if uses_tls else None
        with run_server(proxy) as proxy.variables:
            if uses_tls:
                url = f"https://127.0.0.1:{proxy.server_port}"
                proxy.variables |= {"AWS_ENDPOINT_URL": url, "AWS_CA_BUNDLE": str(certificate_path)}
            yield proxy
