"""MinIO behind a proxy that makes requests fail before or after they take effect."""

import contextlib
from urllib.parse import urlsplit

from fault_cluster import PORTS, PUBLIC_HOST
from proxy import run_proxy
from s3_servers import get_client_variables, run_minio
from support.program import wait_until


class Forwarder:
    """One direction of all connections."""

    is_dropping = False
    dropped_count = 0

    def forward_bytes(self, source, destination):
        while data := source.recv(1 << 16):
            if self.is_dropping and not data.startswith(b"HTTP/1.1 100"):
                self.dropped_count += 1
                return
            destination.sendall(data)

    @contextlib.contextmanager
    def drop_messages(self):
        """Closes each connection instead of forwarding its message, and does so at least once."""
        self.is_dropping, self.dropped_count = True, 0
        yield
        wait_until(lambda: self.dropped_count)
        self.is_dropping = False


class ProxiedMinio(contextlib.ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.requests, self.responses = Forwarder(), Forwarder()
        endpoint = urlsplit(self.enter_context(run_minio(directory))["AWS_ENDPOINT_URL"])
        port = next(PORTS)
        addresses = [(PUBLIC_HOST, port), (endpoint.hostname, endpoint.port)]
        self.enter_context(run_proxy(*addresses, self.requests.forward_bytes, self.responses.forward_bytes))
        self.variables = get_client_variables(f"{PUBLIC_HOST}:{port}")
