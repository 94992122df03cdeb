"""Creates tokens on a Deployment, and acts as their users."""

import dataclasses
import json
from pathlib import Path

from deployment import Worker
from support.program import run_command


@dataclasses.dataclass
class User(Worker):
    """A worker as one token's user sees it."""

    token_path: Path
    environment: dict

    def run_command(self, *arguments, exit_code=0):
        return run_command(*arguments, "--cluster", self.address, exit_code=exit_code, env=self.environment)

    def switch_worker(self, worker):
        return dataclasses.replace(self, address=worker.address)

    def list_job_ids(self, limit=100):
        return [status["id"] for status in self.request_document(f"/v1/jobs?limit={limit}")["jobs"]]


def create_user(deployment, worker, name, role, input_prefixes, *options):
    token_path = deployment.directory / f"{name}{len(list(deployment.directory.glob('*.token')))}.token"
    prefix_options = [argument for prefix in input_prefixes for argument in ("--input-prefix", prefix)]
    options = ["--role", role, *prefix_options, *options, "--output", token_path, "--cluster", worker.address]
    deployment.read_output("token", "create", name, *options)
    authorization = {"Authorization": "Bearer " + json.loads(token_path.read_text().splitlines()[0])["token"]}
    environment = deployment.environment | {"EXACTSPLIT_CREDENTIALS": str(token_path)}
    return User(worker.process, worker.address, authorization, worker.log_path, token_path, environment)


def read_audit_log(deployment, worker, **expected_members):
    lines = deployment.read_output("audit-log", "--json", "--cluster", worker.address).splitlines()
    return [entry for entry in map(json.loads, lines) if expected_members.items() <= entry.items()]
