"""The image and the chart of docs/kubernetes.md. No kubelet runs: the test starts a pod's process itself."""

import contextlib
import ipaddress
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import urllib.request
from pathlib import Path

import pytest
from control_plane import ControlPlane, find_free_port
from deployment import Deployment
from support.program import PROGRAM, REPOSITORY, UNSHARE, wait_until

# What a container runtime provides. The arguments are the root directory and the command.
MOUNT_SCRIPT = """
mkdir -p "$0/proc" "$0/dev"
for name in null urandom; do touch "$0/dev/$name"; mount --bind /dev/$name "$0/dev/$name"; done
exec "$@"
"""


def unpack_image(control_plane, root):
    """Builds the image, passes it through a registry on loopback, and returns its reference and configuration."""
    command = [sys.executable, REPOSITORY / "scripts/build_image.py", PROGRAM.parents[1], control_plane.directory]
    environment = os.environ | {"CONDA_PREFIX": str(REPOSITORY / ".env")}
    layout = subprocess.check_output(command, text=True, env=environment).strip()
    address = f"127.0.0.1:{find_free_port()}"
    reference = f"{address}/exactsplit:test"
    control_plane.start_server("crane", "registry", "serve", f"--address={address}")
    wait_until(lambda: control_plane.run_tool("crane", "catalog", address, check=False).returncode == 0)
    control_plane.run_tool("crane", "push", layout, reference)
    control_plane.run_tool("crane", "validate", f"--remote={reference}")
    control_plane.run_tool("crane", "export", reference, "root.tar")
    root.mkdir(mode=0o755)
    subprocess.run(["tar", "-xpf", control_plane.directory / "root.tar", "-C", root], check=True)
    return reference, json.loads(control_plane.run_tool("crane", "config", reference).stdout)["config"]


def install_restricted_pods(control_plane, values):
    """Returns the pods that the controller creates in a namespace with the strictest Pod Security Standard."""
    control_plane.start_servers()
    label = "pod-security.kubernetes.io/enforce=restricted"
    wait_until(lambda: control_plane.list_objects("serviceaccounts"))
    control_plane.run_tool("kubectl", "label", "namespace", "default", label)
    control_plane.install_chart(values)
    wait_until(lambda: len(control_plane.list_objects("pods")) == 3)
    return control_plane.list_objects("pods")


@contextlib.contextmanager
def run_pod_process(root, configuration, pod, pod_ip):
    """Runs the container's command as the first process in `root`. Expects exit code 0 after SIGTERM."""
    (container,) = pod["spec"]["containers"]
    variables = dict(entry.split("=", 1) for entry in configuration["Env"])
    variables |= {variable["name"]: variable.get("value", pod_ip) for variable in container["env"]}
    arguments = [
        re.sub(r"\$\$|\$\((\w+)\)", lambda match: variables.get(match[1], "$"), text) for text in container["args"]
    ]
    command = [shutil.which("unshare"), "--pid", "--fork", "--mount-proc", f"--root={root}"]
    if os.geteuid() == 0:  # A user namespace of another user has only one id.
        command += ["--setuid={runAsUser}".format(**pod["spec"]["securityContext"])]
        command += ["--setgid={fsGroup}".format(**pod["spec"]["securityContext"])]
    command = ["env", "-i", *map("=".join, variables.items()), *command, *configuration["Entrypoint"], *arguments]
    command = [*UNSHARE, "--mount", "sh", "-ec", MOUNT_SCRIPT, root, *command]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
        address = launcher.stdout.readline().strip()
        pid = int(Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text())
        try:
            yield address
        finally:
            os.kill(pid, signal.SIGTERM)
        assert launcher.wait(timeout=pod["spec"]["terminationGracePeriodSeconds"]) == 0


def give_to_pod_group(path, pod, mode):
    if os.geteuid() == 0:
        os.chown(path, 0, pod["spec"]["securityContext"]["fsGroup"])
    path.chmod(mode)


def mount_volumes(root, pod, credentials_path):
    """Creates the volumes with the owners and modes that the kubelet gives them."""
    paths = {mount["name"]: root / mount["mountPath"][1:] for mount in pod["spec"]["containers"][0]["volumeMounts"]}
    for path in paths.values():
        path.mkdir(parents=True, exist_ok=True)
        for member in [path, *path.rglob("*")]:
            give_to_pod_group(member, pod, 0o2770 if member.is_dir() else 0o660)
    (secret,) = (volume["secret"] for volume in pod["spec"]["volumes"] if "secret" in volume)
    give_to_pod_group(Path(shutil.copy(credentials_path, paths["credentials"])), pod, secret["defaultMode"])


def test_admitted_pod_computes_policy_in_image_and_keeps_cache_after_restart(tmp_path):
    root = tmp_path / "root"
    with ControlPlane(tmp_path) as control_plane:
        reference, configuration = unpack_image(control_plane, root)
        values = {
            "image": reference,
            "store": '/shared/a "$(POD_IP)": store',
            "listenHost": "$(POD_IP)",
            "cache": {"sizeGiB": 1},
            "extraArgs": ["--threads=1", "--memory-limit=1GiB"],
            "volumes": [{"name": "shared", "persistentVolumeClaim": {"claimName": "shared"}}],
            "volumeMounts": [{"name": "shared", "mountPath": "/shared"}],
        }
        pod, *_ = install_restricted_pods(control_plane, values)
        claims = control_plane.list_objects("persistentvolumeclaims")
        assert [claim["spec"]["resources"]["requests"]["storage"] for claim in claims] == ["1Gi"] * 3
        (service,) = control_plane.list_objects("services", "--field-selector=metadata.name=exactsplit")
        assert service["spec"]["selector"].items() <= pod["metadata"]["labels"].items()
        wait_until(lambda: control_plane.list_objects("poddisruptionbudgets")[0]["status"]["desiredHealthy"] == 2)

    assert configuration["User"] == "{runAsUser}:{runAsGroup}".format(**pod["spec"]["securityContext"])
    licenses = (root / "opt/exactsplit/THIRD_PARTY.txt").read_text()
    assert re.search(r"^ca-certificates .+: \S+.*\nsysroot_linux-64 2.28: LGPL", licenses, re.MULTILINE)
    deployment = Deployment(tmp_path, root / values["store"][1:])
    deployment.generate_job("--job-only")
    job_path = tmp_path / "loans6000/job.json"
    expected_policy = deployment.read_output("run", job_path, "--threads=1", "--store", tmp_path / "other")
    mount_volumes(root, pod, deployment.credentials_path)
    new_block_bytes = []
    for subnet in ("127.64.0.0", "127.128.0.0"):
        with run_pod_process(root, configuration, pod, str(ipaddress.ip_address(subnet) + os.getpid())) as address:
            probe = pod["spec"]["containers"][0]["readinessProbe"]["httpGet"]
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            assert opener.open(f"http://{address}{probe['path']}").status == 200
            summary = json.loads(deployment.read_output("prepare", job_path, "--cluster", address, "--json"))
            new_block_bytes.append(summary["new_bytes"])
            assert deployment.read_output("run", job_path, "--cluster", address) == expected_policy
    assert new_block_bytes[0] > 0 == new_block_bytes[1]
    shutil.rmtree(root)


@pytest.mark.parametrize(
    ("setting", "name"),
    [("image=", "image"), ("store=a", "store"), ("cache.sizeGiB=1Ti", "sizeGiB"), ("typo=1", "typo")],
)
def test_chart_refuses_invalid_value(tmp_path, setting, name):
    arguments = ["template", REPOSITORY / "charts/exactsplit", f"--set=image=a,store=/a,{setting}"]
    process = ControlPlane(tmp_path).run_tool("helm", *arguments, check=False)
    assert process.returncode != 0 and name in process.stderr
