"""The program's commands for a cluster's operator. The program and the workers do all checks."""

import json
import os
from collections.abc import Sequence
from datetime import timedelta
from typing import Any, Literal

import pandas as pd

from .commands import Commands, format_repeated_option
from .errors import warn_caller
from .jobs import PathArgument

# A timedelta, a number of seconds, or a text of the command line, such as "30d".
Duration = timedelta | float | str
Role = Literal["reader", "analyst", "admin"]

TOKEN_KEYS = ["id", "name", "role", "state", "expiry_time_ms", "input_prefixes", "output_prefixes"]


class AdministrationCommands(Commands):
    """create_token needs the workers' credentials. The other methods also accept an admin's token."""

    def create_token(
        self,
        name: str,
        *,
        role: Role,
        input_prefixes: PathArgument | Sequence[PathArgument],
        output: PathArgument,
        output_prefixes: PathArgument | Sequence[PathArgument] = (),
        expires_in: Duration | None = None,
    ) -> dict[str, Any]:
        """Writes the new token file `output`, and returns the token's description, which has no secret."""
        arguments = ["token", "create", "--json", f"--role={role}", f"--output={os.fspath(output)}"]
        arguments += format_repeated_option("--input-prefix", input_prefixes)
        arguments += format_repeated_option("--output-prefix", output_prefixes)
        arguments += _format_duration_option("--expires-in", expires_in)
        (token,) = json.loads(self._run_command(arguments, options=["--", name]))["tokens"]
        return dict(token)

    def list_tokens(self) -> pd.DataFrame:
        """Returns one row for each token, including the expired and revoked ones."""
        return _convert_tokens(self._run_command(["token", "list", "--json"]))

    def revoke_tokens(self, name: str, *, token_id: str | None = None) -> pd.DataFrame:
        """Revokes all tokens of `name`, or only `token_id`. Returns their rows of list_tokens."""
        arguments = ["token", "revoke", "--json", *([] if token_id is None else [f"--id={token_id}"])]
        return _convert_tokens(self._run_command(arguments, options=["--", name]))

    def read_audit_log(self, *, since: Duration | None = None) -> list[dict[str, Any]]:
        """Returns the entries, oldest first. `since` is their maximum age."""
        output = self._run_command(["audit-log", "--json", *_format_duration_option("--since", since)])
        return [json.loads(line) for line in output.split("\n") if line]

    def collect_garbage(
        self, older_than: Duration, *, include: str | Sequence[str] = (), dry_run: bool = False
    ) -> pd.DataFrame:
        """Runs `gc`, and returns the `count` and `size_bytes` of the removed objects, indexed by their kind."""
        arguments = ["gc", "--json", *_format_duration_option("--older-than", older_than)]
        arguments += [*format_repeated_option("--include", include), *(["--dry-run"] if dry_run else [])]
        report = json.loads(self._run_command(arguments))
        for message in report["warnings"]:
            warn_caller(message)
        return pd.DataFrame.from_dict(report["removed"], orient="index", columns=["count", "size_bytes"])


def _format_duration_option(name: str, duration: Duration | None) -> list[str]:
    if duration is None:
        return []
    return [f"{name}={duration.total_seconds() if isinstance(duration, timedelta) else duration}"]


def _convert_tokens(output: str) -> pd.DataFrame:
    return pd.DataFrame(json.loads(output)["tokens"], columns=TOKEN_KEYS)
