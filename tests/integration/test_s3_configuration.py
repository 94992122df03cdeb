"""The AWS profile files."""

import json
import os
import shlex
import subprocess
import sys
from datetime import datetime, timedelta, timezone

import pytest
from deployment import Deployment
from s3_fault_proxy import run_fault_proxy
from s3_servers import ACCESS_KEY, BUCKET
from support.jobs import create_job, create_table
from support.program import PROGRAM, UNSHARE, wait_until

JOB = create_job(input={"paths": [f"s3://{BUCKET}/input/"]})


@pytest.fixture
def proxy(tmp_path):
    with run_fault_proxy(tmp_path) as proxy:
        proxy.put_table("input/a.parquet", create_table())
        proxy.variables = {name: value for name, value in proxy.variables.items() if "ACCESS_KEY" not in name}
        proxy.variables["AWS_CONFIG_FILE"] = str(tmp_path / "config")
        proxy.variables["AWS_SHARED_CREDENTIALS_FILE"] = str(tmp_path / "keys")
        yield proxy


PROFILE_TEXT = "[default]\naws_access_key_id = KEY\naws_secret_access_key = KEY\n"
PROCESS_OUTPUT = json.dumps({"Version": 1, "AccessKeyId": "KEY", "SecretAccessKey": "KEY"})


@pytest.mark.parametrize(
    ("file_name", "text"), [("keys", PROFILE_TEXT), ("config", PROFILE_TEXT), ("output", PROCESS_OUTPUT)]
)
def test_waiting_job_uses_rotated_keys(tmp_path, proxy, file_name, text):
    (tmp_path / "config").write_text(f"[default]\ncredential_process = cat {tmp_path}/output\n")
    (tmp_path / file_name).write_text(text.replace("KEY", "revoked"))
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        worker = deployment.start_worker()
        job_path = worker.submit_job(JOB)
        wait_until(lambda: "HTTP status 403" in worker.log_path.read_text())
        (tmp_path / file_name).write_text(text.replace("KEY", ACCESS_KEY))
        assert json.loads(worker.wait_for_result(job_path))["row_count"] == 1200


def test_job_outlives_credential_process_that_hangs_once(tmp_path, proxy):
    document = PROCESS_OUTPUT.replace("KEY", ACCESS_KEY)
    (tmp_path / "process.sh").write_text(
        f"mkdir {tmp_path}/ran 2>/dev/null && sleep 150\necho {shlex.quote(document)}\n"
    )
    (tmp_path / "config").write_text(f"[default]\ncredential_process = sh {tmp_path}/process.sh\n")
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        worker = deployment.start_worker()
        # Two paths are no table, so only the job needs credentials. A submission that needs them gets 503.
        proxy.put_table("other/b.parquet", create_table(seed=1))
        job = create_job(input={"paths": [f"s3://{BUCKET}/input/", f"s3://{BUCKET}/other/"]})
        assert json.loads(worker.run_job(job))["row_count"] == 2400
        assert "did not finish within 30 s" in worker.log_path.read_text()


@pytest.mark.parametrize(
    ("file_name", "text"),
    [
        ("keys", "credential_process = cat {directory}/output"),
        ("keys", "AWS_ACCESS_KEY_ID={key}\nAWS_SECRET_ACCESS_KEY={key}"),
        ("config", "credential_process = env 'QUERY=roles[0]' cat {directory}/output"),
        ("keys", "credential_process = env 'A=b ;c' \"D=e #f\" cat {directory}/output"),
        (
            "config",
            "credential_process = cat {directory}/output ; it's a comment\r\n[profile b]\ncredential_process = false",
        ),
        ("keys", "roles = [a]\nAws_Access_Key_Id = {key}\naws_secret_access_key = {key} # A comment"),
        ("config", "CREDENTIAL_PROCESS = cat {directory}/output"),
        ("config", "aws_access_key_id={key}\naws_secret_access_key={key}\n[profile default]\nregion = us-east-1"),
        ("config", "credential_process = cat {directory}/output\n[profile default]\nregion = us-east-1"),
    ],
)
def test_reads_profile_forms_of_aws_cli(tmp_path, proxy, file_name, text):
    (tmp_path / "output").write_text(PROCESS_OUTPUT.replace("KEY", ACCESS_KEY))
    (tmp_path / file_name).write_text(f"[default]\n{text.format(directory=tmp_path, key=ACCESS_KEY)}\n")
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        assert json.loads(deployment.start_worker().run_job(JOB))["row_count"] == 1200


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ('[profile "loans"]\ncredential_process = true\n', "without quotes"),
        ("[profile loans]\naws_access_key = a\n", "has neither aws_access_key_id nor credential_process"),
    ],
)
def test_denial_names_unreadable_profile(tmp_path, proxy, text, expected_message):
    (tmp_path / "config").write_text(text)
    with Deployment(tmp_path, variables=proxy.variables | {"AWS_PROFILE": "loans"}) as deployment:
        worker = deployment.start_worker()
        worker.submit_job(JOB)
        wait_until(lambda: expected_message in worker.log_path.read_text())
        assert 'AWS profile "loans"' in worker.log_path.read_text().replace("\\", "")


@pytest.mark.parametrize(("offset_hours", "valid_hours"), [(-5, 1), (5.5, -1), (0, 1), (0, 400 * 365 * 24)])
def test_credential_process_runs_again_only_after_expiration(tmp_path, proxy, offset_hours, valid_hours):
    expiration = datetime.now(timezone(timedelta(hours=offset_hours))) + timedelta(hours=valid_hours)
    document = json.loads(PROCESS_OUTPUT.replace("KEY", ACCESS_KEY)) | {"Expiration": expiration.isoformat()}
    (tmp_path / "process.sh").write_text(f"echo $$ >> {tmp_path}/runs\necho {shlex.quote(json.dumps(document))}\n")
    (tmp_path / "config").write_text(f"[default]\ncredential_process = sh {tmp_path}/process.sh\n")
    with Deployment(tmp_path, variables=proxy.variables) as deployment:
        deployment.start_worker().run_job(JOB)
    assert (len((tmp_path / "runs").read_text().split()) == 1) == (valid_hours > 0)


SERVER_SCRIPT = """
import fcntl, http.server, socket, struct, subprocess, sys, threading
class Handler(http.server.BaseHTTPRequestHandler):
    def do_HEAD(self):
        print(self.headers["Authorization"], file=sys.stderr)
        self.send_error(418)
    do_GET = do_PUT = do_HEAD
SIOCSIFFLAGS, IFF_UP = 0x8914, 1
fcntl.ioctl(socket.socket(), SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
threading.Thread(target=http.server.HTTPServer(("127.0.0.1", 9000), Handler).serve_forever, daemon=True).start()
subprocess.run(sys.argv[1:])
"""


def log_profile_requests(tmp_path, config_text):
    """Runs in a network namespace without a route, where a request to the default endpoint cannot leave."""
    (tmp_path / "config").write_text(config_text)
    environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
    environment |= {"AWS_CONFIG_FILE": str(tmp_path / "config"), "AWS_EC2_METADATA_DISABLED": "true"}
    environment["AWS_SHARED_CREDENTIALS_FILE"] = str(tmp_path / "keys")
    command = [PROGRAM, "cluster", "credentials", "--store", f"s3://{BUCKET}/store"]
    launcher = [*UNSHARE, "--net", sys.executable, "-c", SERVER_SCRIPT]
    return subprocess.run([*launcher, *command], env=environment, capture_output=True, text=True).stderr


@pytest.mark.parametrize(
    ("setting", "expected_path"),
    [
        ("endpoint_url = http://localhost:9000", f"/{BUCKET}/store/"),
        ("s3 =\n  endpoint_url = http://localhost:9000", f"/{BUCKET}/store/"),
        ("services = a\n[services a]\ns3 =\n  endpoint_url = http://localhost:9000", f"/{BUCKET}/store/"),
        ("endpoint_url = http://localhost:9000\ns3 =\n  addressing_style = virtual", "/store/"),
    ],
)
@pytest.mark.parametrize("previous_line", ["", "credential_process = true 'roles[0]'\n"])
def test_uses_endpoint_of_profile(tmp_path, previous_line, setting, expected_path):
    messages = log_profile_requests(tmp_path, f"[default]\nregion = us-east-1\n{previous_line}{setting}\n")
    assert f" {expected_path}" in messages


@pytest.mark.parametrize(
    "setting",
    [
        "cli_pager =\n  endpoint_url = {url}",
        "s3api =\n  endpoint_url = {url}",
        "s3 =\n  services = a\n[services a]\ns3 =\n  endpoint_url = {url}",
        "services = a\n[services a]\ns3 =\nendpoint_url = {url}\nsts =\nendpoint_url = {url}/sts",
        "services = a\n[services a]\nsts =\n  endpoint_url = {url}/sts\n  s3 =\n    endpoint_url = {url}",
        "endpoint_url = {url}\nsts =\n  endpoint_url = {url}/sts",
        "endpoint_url: {url}",
        "services = a\n[services a]\ns3 =\n  endpoint_url = {url}\nendpoint_url = {url}/other",
        "services = a\n[services a]\ns3 =\n  addressing_style =\n  endpoint_url = {url}",
        "services = a\n[services a]\ns3 =\n  endpoint_url = {url}\nsts =# comment\n  endpoint_url = {url}/sts",
        "services = a\n[services a]\ns3 =\n  signature_version =\n  endpoint_url = {url}",
        "services = a\n[services a]\ns3 =\n  endpoint_url =#old\n  endpoint_url = {url}",
        "services = a\n[services a]\ns3 =\nendpoint_url = {url}/former\nendpoint_url = {url}",
        "s3 =\n  endpoint_url = {url}/former\nendpoint_url = {url}",
        "endpoint_url = {url}/former\ns3 =\n  endpoint_url = {url}",
    ],
)
def test_uses_endpoint_of_irregular_profile(tmp_path, setting):
    config_text = f"[default]\nregion = us-east-1\n{setting.format(url='http://localhost:9000')}\n"
    assert f" /{BUCKET}/store/" in log_profile_requests(tmp_path, config_text)


def test_uses_region_after_line_with_brackets(tmp_path):
    (tmp_path / "keys").write_text(PROFILE_TEXT)
    settings = "credential_process = true 'roles[0]'\nregion = eu-west-3\nendpoint_url = http://localhost:9000"
    assert "/eu-west-3/s3/aws4_request" in log_profile_requests(tmp_path, f"[default]\n{settings}\n")


def test_services_section_after_line_with_brackets_overrides_general_endpoint(tmp_path):
    messages = log_profile_requests(
        tmp_path,
        "[default]\nendpoint_url = http://localhost:9000/general\ncredential_process = true 'roles[0]'\n"
        "services = bank\n[services bank]\ns3 =\n  endpoint_url = http://localhost:9000/\n",
    )
    assert f" /{BUCKET}/store/" in messages
