"""A real etcd, kube-apiserver and controller manager on loopback. There is no node, so pods stay pending."""

import contextlib
import json
import socket
import subprocess
import sys
from pathlib import Path

from support.program import REPOSITORY, wait_until

TOOL_DIRECTORY = Path(sys.prefix, "bin")


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


class ControlPlane(contextlib.ExitStack):
    """Leaving the context kills the servers."""

    def __init__(self, directory):
        super().__init__()
        self.directory = directory
        self.environment = {"HOME": str(directory), "KUBECONFIG": str(directory / "kubeconfig")}

    def start_servers(self):
        client_url, peer_url = (f"http://127.0.0.1:{find_free_port()}" for _ in range(2))
        port = find_free_port()
        configuration = {
            "clusters": [
                {"name": "test", "cluster": {"server": f"https://127.0.0.1:{port}", "insecure-skip-tls-verify": True}}
            ],
            "users": [{"name": "test", "user": {"token": "test"}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        (self.directory / "kubeconfig").write_text(json.dumps(configuration))
        (self.directory / "tokens.csv").write_text("test,test,test,system:masters\n")
        subprocess.run([TOOL_DIRECTORY / "openssl", "genrsa", "-out", self.directory / "key.pem"], check=True)
        self.start_server(
            "etcd",
            f"--listen-client-urls={client_url}",
            f"--advertise-client-urls={client_url}",
            f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}",
            f"--initial-cluster=default={peer_url}",
        )
        self.start_server(
            "kube-apiserver",
            f"--etcd-servers={client_url}",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            "--endpoint-reconciler-type=none",
            f"--secure-port={port}",
            "--cert-dir=certificates",
            "--token-auth-file=tokens.csv",
            "--service-account-issuer=test",
            "--service-account-key-file=key.pem",
            "--service-account-signing-key-file=key.pem",
            "--service-cluster-ip-range=10.0.0.0/24",
        )
        wait_until(lambda: self.run_tool("kubectl", "get", "--raw=/readyz", check=False).returncode == 0, 300)
        self.start_server(
            "kube-controller-manager",
            "--kubeconfig=kubeconfig",
            "--secure-port=0",
            "--leader-elect=false",
            "--controllers=statefulset,serviceaccount,disruption",
        )

    def start_server(self, name, *arguments):
        with (self.directory / f"{name}.log").open("w") as log:
            command = [TOOL_DIRECTORY / name, *arguments]
            process = subprocess.Popen(command, cwd=self.directory, env=self.environment, stdout=log, stderr=log)
        self.enter_context(process)
        self.callback(process.kill)

    def run_tool(self, name, *arguments, check=True):
        command = [TOOL_DIRECTORY / name, *arguments]
        process = subprocess.run(command, cwd=self.directory, env=self.environment, capture_output=True, text=True)
        assert process.returncode == 0 or not check, process.stderr
        return process

    def install_chart(self, values):
        (self.directory / "values.json").write_text(json.dumps(values))
        arguments = ["upgrade", "--install", "exactsplit", REPOSITORY / "charts/exactsplit", "--values=values.json"]
        self.run_tool("helm", *arguments)

    def list_objects(self, kind, *options):
        return json.loads(self.run_tool("kubectl", "get", kind, "--output=json", *options).stdout)["items"]
