"""Reads the credentials file that the command line also uses."""

import json
import os
import ssl
from dataclasses import dataclass, field
from pathlib import Path

from .errors import RefusedError
from .jobs import PathArgument

USER_TOKEN_PREFIX = "exactsplit_"


@dataclass(frozen=True)
class Credentials:
    token: str = field(repr=False)
    tls_context: ssl.SSLContext

    @property
    def is_token_file(self) -> bool:
        """A user's file has no certificate, unlike the workers'."""
        return self.token.startswith(USER_TOKEN_PREFIX)


def load_credentials(path: PathArgument | None) -> Credentials:
    """Raises RefusedError if the file is missing, malformed, or accessible to other users."""
    path = Path(path or os.environ.get("EXACTSPLIT_CREDENTIALS") or _get_home_directory() / "credentials")
    try:
        status = path.stat()
        # Root may grant a group read access, which is how Kubernetes mounts a Secret for a pod's fsGroup.
        if (mode := status.st_mode & 0o777) & (0o037 if status.st_uid == 0 else 0o077):
            raise ValueError(f"mode={mode:04o}, expected 0600, or 0640 with the owner root; run chmod 600 on it")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False  # Only the cluster's CA is trusted, and all hosts share its one certificate.
        context.load_verify_locations(path)
        credentials = Credentials(str(json.loads(path.read_bytes().partition(b"\n")[0])["token"]), context)
        if not credentials.is_token_file:
            context.load_cert_chain(path)
        return credentials
    except (OSError, KeyError, ValueError) as error:
        raise RefusedError(f"cannot load credentials {path}: {error}") from error


def _get_home_directory() -> Path:
    state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(os.environ.get("EXACTSPLIT_HOME") or Path(state_directory, "exactsplit"))
