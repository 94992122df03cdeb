"""A revoked token has no rights left, and a user's text cannot control another's terminal."""

import contextlib
import hashlib
import http.client
import json
import time

import pytest
from deployment import Deployment
from support.program import run_command, wait_until
from users import create_user

REVOCATION_DELAY = 5
CONTROL_CHARACTERS = "\x1b\r\x7f\x9b\u2028\u202e\u2066"


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def worker(deployment):
    return deployment.start_worker()


def corrupt_token(deployment, user):
    """Returns the token's id, its path in the store, and the intact bytes."""
    digest = hashlib.sha256(user.authorization["Authorization"].removeprefix("Bearer ").encode()).hexdigest()
    (path,) = (deployment.store / "tokens").rglob(digest)
    content = path.read_bytes()
    path.write_bytes(content[:-1] + bytes([content[-1] ^ 1]))
    return digest[:16], path, content


@pytest.mark.parametrize("ending", ["revocation", "expiry", None])
def test_token_is_checked_again_after_the_body(deployment, worker, ending):
    victim = create_user(deployment, worker, "bob", "reader", ["/data"])
    options = ["--expires-in", "8s"] if ending == "expiry" else []
    admin = create_user(deployment, worker, "adam", "admin", ["/data"], *options)
    body = json.dumps({"name": "bob"}).encode()
    with contextlib.closing(http.client.HTTPConnection(worker.address, timeout=120)) as connection:
        connection.request("POST", "/v1/tokens/revoke", headers=admin.authorization | {"Content-Length": len(body)})
        time.sleep(1)
        if ending == "revocation":
            deployment.read_output("token", "revoke", "adam", "--cluster", worker.address)
        time.sleep(8 if ending == "expiry" else 0)
        connection.send(body)
        assert connection.getresponse().status == (403 if ending else 200)
    assert victim.send_request("GET", "/v1/jobs").status == (200 if ending else 403)


@pytest.mark.parametrize("has_renewal", [False, True])
@pytest.mark.parametrize("names_id", [False, True])
def test_revocation_ends_unreadable_tokens_of_that_name_only(deployment, worker, has_renewal, names_id):
    alice, bob = (create_user(deployment, worker, name, "reader", ["/data"]) for name in ("alice", "bob"))
    if has_renewal:
        create_user(deployment, worker, "alice", "reader", ["/data"])
    assert alice.list_job_ids() == bob.list_job_ids() == []
    corrupted = [corrupt_token(deployment, user) for user in (alice, bob)]
    later_worker = deployment.start_worker()
    assert set(later_worker.request_document("/v1/tokens")["unreadable_ids"]) == {entry[0] for entry in corrupted}
    options = ["--id", corrupted[0][0]] if names_id else []
    deployment.read_output("token", "revoke", "alice", *options, "--cluster", later_worker.address)
    time.sleep(REVOCATION_DELAY)
    assert [user.send_request("GET", "/v1/jobs").status for user in (alice, bob)] == [403, 200]
    for _, path, content in corrupted:
        path.write_bytes(content)
    statuses = [user.switch_worker(later_worker).send_request("GET", "/v1/jobs").status for user in (alice, bob)]
    assert statuses == [403, 200]


def test_revocation_of_valid_token_precedes_those_of_expired_tokens(deployment, worker):
    for index in range(100):
        # These digests precede a random one.
        token = {"digest": f"{index:016x}" + "0" * 48, "name": "nightly", "role": "reader", "input_prefixes": ["/data"]}
        expiry_time = time.time() + 3
        worker.request_document(
            "/v1/tokens", token | {"output_prefixes": [], "expiry_time_ms": int(expiry_time * 1000)}
        )
    user = create_user(deployment, worker, "nightly", "reader", ["/data"])
    wait_until(lambda: time.time() > expiry_time)
    assert len(worker.request_document("/v1/tokens/revoke", {"name": "nightly"})["tokens"]) == 101
    assert user.send_request("GET", "/v1/jobs").status == 403
    paths = sorted((deployment.store / "tokens").rglob("*,revoked"))
    assert len(paths) == 101
    assert paths[-1].stat().st_mtime_ns == min(path.stat().st_mtime_ns for path in paths)


def test_commands_escape_the_control_characters_of_a_request_id(deployment, worker):
    request_id = f"né{CONTROL_CHARACTERS}\nsubmitter           bob"
    job_id = worker.wait_for_outcome(worker.submit_job(deployment.generate_job(), request_id=request_id))["id"]
    for command in (["status", job_id], ["status", job_id, "--json"], ["list"], ["audit-log", "--json"]):
        output = deployment.read_output(*command, "--cluster", worker.address)
        assert "né" in output and not set(CONTROL_CHARACTERS) & set(output) and "\nsubmitter" not in output, command
    status = json.loads(deployment.read_output("status", job_id, "--json", "--cluster", worker.address))
    assert status["request_id"] == request_id


def test_prepared_drop_escapes_the_control_characters_of_an_output(deployment, worker):
    (job_path := deployment.directory / "prepared.json").write_text(json.dumps(deployment.generate_job()))
    output = deployment.directory / f"né{CONTROL_CHARACTERS}"
    deployment.read_output("prepare", job_path, "--output", output, "--cluster", worker.address)
    error = run_command("prepared", "drop", "all", "--cluster", worker.address, env=deployment.environment).stderr
    assert "né" in error and not set(CONTROL_CHARACTERS) & set(error)


def test_revocation_reports_a_name_that_no_readable_token_has(deployment, worker):
    corrupt_token(deployment, create_user(deployment, worker, "alice", "reader", ["/data"]))
    arguments = ["token", "revoke", "alcie", "--cluster", deployment.start_worker().address]
    assert 'no readable token has name="alcie"' in run_command(*arguments, env=deployment.environment).stderr
