"""The roles, the revocation, the audit log and the rotation of docs/users.md."""

import json
import re
import shutil
import time
from pathlib import Path

import exactsplit
import pytest
from deployment import Deployment, replace_input
from support.program import REPOSITORY, run_command, wait_until
from test_http_api import OPENAPI_ROUTES
from users import create_user, read_audit_log

ROLES = ["reader", "analyst", "admin"]
MIN_ROLES = {
    "POST /v1/jobs": "analyst",
    "POST /v1/jobs/{id}/cancel": "analyst",
    "POST /v1/manifests": "analyst",
    "POST /v1/manifests/encoded": "analyst",
    "POST /v1/inventories": "analyst",
    "POST /v1/replications": "admin",
    "GET /v1/prepared": "admin",
    "POST /v1/prepared/drop": "admin",
    "GET /v1/tokens": "admin",
    "POST /v1/tokens/revoke": "admin",
    "GET /v1/audit-log": "admin",
    "POST /v1/gc": "admin",
    "GET /metrics": "admin",
    "POST /v1/tokens": None,
    "POST /v1/listings": None,
}
INTERNAL_ROUTES = [
    ("GET", "/internal/prepared"),
    ("POST", "/internal/prepared/drop"),
    ("GET", "/internal/volume?path=/"),
    ("GET", "/internal/status/{id}"),
    ("GET", "/internal/trace/{id}"),
    ("GET", "/internal/objects/manifests/{digest}"),
    ("POST", "/internal/inspections/files"),
]
OBJECT_ROUTES = sorted(route for route in OPENAPI_ROUTES if "{" in route[1])
REVOCATION_DELAY = 5


@pytest.fixture(scope="module")
def deployment(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("users")) as deployment:
        yield deployment


@pytest.fixture(scope="module")
def workers(deployment):
    return [deployment.start_worker() for _ in range(2)]


@pytest.fixture(scope="module")
def job(deployment):
    return deployment.generate_job("--files", 2)


@pytest.fixture(scope="module")
def add_user(deployment, workers, job):
    def add(name, role="analyst", prefixes=None, *options):
        return create_user(deployment, workers[0], name, role, prefixes or job["input"]["paths"], *options)

    return add


@pytest.fixture(scope="module")
def alice(add_user):
    return add_user("alice")


@pytest.fixture(scope="module")
def outcome(alice, job):
    """Of a job of alice, with its `id`."""
    job_path = alice.submit_job(job, request_id="nightly")
    return {"id": alice.wait_for_outcome(job_path)["id"]} | alice.request_document(job_path + "/outcome")


def format_path(path, outcome):
    digest = outcome["inventory"] if "inventories" in path else outcome["details"]["manifest"]
    return path.format(id=outcome["id"], digest=digest)


@pytest.mark.parametrize("role", ROLES)
def test_role_opens_exactly_its_routes(add_user, outcome, role):
    user = add_user("alice", role)
    for method, path in OPENAPI_ROUTES:
        min_role = MIN_ROLES.get(f"{method} {path}", "reader" if method == "GET" else "")
        status = user.send_request(method, format_path(path, outcome), "{}" if method == "POST" else None).status
        is_allowed = min_role is not None and ROLES.index(role) >= ROLES.index(min_role)
        assert status in ((200, 400) if is_allowed else (403,)), (method, path)
    for method, path in INTERNAL_ROUTES:
        assert user.send_request(method, format_path(path, outcome)).status == 403, path


@pytest.mark.parametrize(("role", "has_same_prefixes"), [("analyst", True), ("analyst", False), ("reader", False)])
def test_objects_of_other_user_look_absent(add_user, job, alice, outcome, role, has_same_prefixes):
    user = add_user(f"{role}-{has_same_prefixes}", role, None if has_same_prefixes else ["/other"])
    absent = {"id": "0" * 24, "inventory": "0" * 64, "details": {"manifest": "0" * 64}}
    for method, path in OBJECT_ROUTES:
        responses = [user.send_request(method, format_path(path, names)) for names in (outcome, absent)]
        assert {response.status for response in responses} == {403 if (role, method) == ("reader", "POST") else 404}
        assert len({re.sub(rb"[0-9a-f]{24,}", b"", response.body) for response in responses}) == 1
    assert user.list_job_ids() == []
    assert user.request_document("/v1/manifests") == {"manifests": []}
    assert "active_job_count" not in user.request_document("/v1/workers/self")
    index_directory = alice.token_path.parent / "store/outcomes/objects/policies"
    (entry,) = index_directory.glob(f"*/*,{outcome['id']}")
    query = f"digest={outcome['result_digest']}&counts_digest={entry.parent.name[7:]}"
    policy_path = f"/v1/policies?{query}&manifest={outcome['details']['manifest']}"
    evidence = user.request_document(policy_path)
    assert not evidence["has_manifest"]
    assert {(result["result_digest"], result["job_id"]) for result in evidence["results"]} == {
        (outcome["result_digest"], "")
    }
    assert alice.request_document(policy_path)["has_manifest"]
    assert outcome["id"] in [result["job_id"] for result in alice.request_document(policy_path)["results"]]


def test_job_cites_only_objects_of_its_user(add_user, job, outcome):
    bob = add_user("bob")
    manifest_job = {key: value for key, value in job.items() if key != "max_bins"}
    manifest_job["manifest"] = outcome["details"]["manifest"]
    inventory_job = replace_input(job, inventory=outcome["inventory"])
    for cited_job in (manifest_job, inventory_job):
        assert bob.send_request("POST", "/v1/jobs", {"job": cited_job}).status == 403
    assert bob.request_document("/v1/inventories", {"job": job})["digest"] == outcome["inventory"]
    assert bob.run_job(job, kind="freeze").decode().strip() == manifest_job["manifest"]
    assert bob.run_job(manifest_job) == bob.run_job(inventory_job)
    assert [entry["digest"] for entry in bob.request_document("/v1/manifests")["manifests"]] == [
        manifest_job["manifest"]
    ]
    admin = add_user("root", "admin", ["synthetic://"])
    synthetic_job = replace_input(inventory_job, paths=["synthetic://loans?rows=9&features=5"])
    assert admin.send_request("POST", "/v1/jobs", {"job": synthetic_job}).status == 403


def test_request_ids_are_separate_for_each_name_and_outlast_renewal(add_user, workers, job, outcome):
    submission = {"job": job, "request_id": "nightly"}
    responses = [user.send_request("POST", "/v1/jobs", submission) for user in (add_user("carol"), workers[0])]
    assert [response.status for response in responses] == [201, 201]
    assert [response.document["submitter"] for response in responses] == ["carol", ""]
    repetition = add_user("alice").switch_worker(workers[1]).request_document("/v1/jobs", submission)
    assert (repetition["id"], repetition["is_repeated"]) == (outcome["id"], True)


def test_listing_has_latest_jobs_of_user_among_others(add_user, workers, job):
    user = add_user("dora")
    job_ids = []
    for _ in range(3):
        job_ids.insert(0, user.wait_for_outcome(user.submit_job(job, kind="freeze"))["id"])
        workers[0].run_job(job, kind="freeze")
    assert (user.list_job_ids(), user.list_job_ids(limit=2)) == (job_ids, job_ids[:2])
    assert re.search(rf"{job_ids[0]} .* dora ", user.run_command("list").stdout)
    assert re.search(r"submitter +dora", user.run_command("status", job_ids[0]).stdout)


def test_reader_exports_bundle_that_names_submitter(add_user, deployment, workers, outcome, tmp_path):
    reader = add_user("auditor", "reader", [deployment.directory]).switch_worker(workers[1])
    assert outcome["id"] in reader.list_job_ids()
    bundle_path = tmp_path / "policy.bundle"
    reader.run_command("export", outcome["id"], "--bundle", "--output", bundle_path)
    assert "alice" not in reader.run_command("result", outcome["id"]).stdout
    # Without --cluster, the token file is ignored.
    assert 'submitter "alice"' in run_command("verify", bundle_path, env=reader.environment).stdout
    assert "role" in reader.run_command("verify", bundle_path, exit_code=2).stderr


@pytest.mark.smoke
def test_analyst_uses_commands_and_python_client_over_tls(add_user, deployment, job, tmp_path):
    user = add_user("erin", "analyst", None, "--output-prefix", tmp_path / "decisions")
    user.address = user.address.replace("127.0.0.1", "127.1")  # No loopback literal, so it needs TLS.
    policy_path = tmp_path / "policy.json"
    user.run_command("run", deployment.directory / "loans6000/job.json", "--workers", 2, "--output", policy_path)
    apply_arguments = ["apply", policy_path, *job["input"]["paths"], "--key", "f0001", "--output"]
    user.run_command(*apply_arguments, tmp_path / "decisions/today")
    assert (tmp_path / "decisions/today/_SUCCESS").exists()
    assert "output prefixes" in user.run_command(*apply_arguments, tmp_path / "decisions2", exit_code=2).stderr
    user.run_command("export", policy_path, "--bundle", "--output", tmp_path / "policy.bundle")
    user.run_command("verify", tmp_path / "policy.bundle")
    client = exactsplit.Client(user.address, credentials=user.token_path)
    job_id = client.submit_job(job)
    assert client.wait_for_job(job_id).policy == exactsplit.load_policy(policy_path)
    assert client.get_status(job_id).submitter == "erin"


@pytest.mark.parametrize(("role", "expected_status"), [("analyst", 403), ("admin", 201)])
def test_only_admin_uses_high_priority_and_prepares_to_shared_storage(add_user, job, tmp_path, role, expected_status):
    user = add_user(f"preparing-{role}", role, None, "--output-prefix", tmp_path)
    for members in ({"priority": "high"}, {"kind": "prepare", "parameters": {"output": str(tmp_path / "blocks")}}):
        assert user.send_request("POST", "/v1/jobs", {"job": job, **members}).status == expected_status


def test_token_file_has_no_secret_of_workers_and_starts_no_worker(deployment, alice):
    text = alice.token_path.read_text()
    assert "PRIVATE KEY" not in text
    assert json.loads(deployment.credentials_path.read_text().splitlines()[0])["token"] not in text
    assert alice.token_path.stat().st_mode & 0o777 == 0o600
    assert "token file" in run_command("worker", "--store", deployment.store, env=alice.environment, exit_code=2).stderr
    secret = alice.authorization["Authorization"].removeprefix("Bearer exactsplit_").encode()
    for pattern in ("tokens/*/[!.]*", "audit/[!.]*"):
        assert {secret in path.read_bytes() for path in deployment.store.glob(pattern)} == {False}


@pytest.mark.parametrize(
    ("arguments", "expected_text"),
    [
        (["a/b", "--role", "reader", "--input-prefix", "/data"], "$.name"),
        (["a", "--role", "owner", "--input-prefix", "/data"], "$.role"),
        (["a", "--role", "reader"], "--input-prefix"),
        (["a", "--role", "reader", "--input-prefix", "data"], "invalid prefix"),
        (["a", "--role", "reader", "--input-prefix", "/data", "--output-prefix", "/data"], "$.output_prefixes"),
    ],
)
def test_refuses_invalid_token(deployment, workers, tmp_path, arguments, expected_text):
    arguments = ["token", "create", *arguments, "--output", tmp_path / "token", "--cluster", workers[0].address]
    assert expected_text in run_command(*arguments, env=deployment.environment, exit_code=2).stderr
    assert not (tmp_path / "token").exists()


def test_expiry_and_revocation_end_token_on_every_worker(add_user, workers):
    expiring_user = add_user("temporary", "reader", None, "--expires-in", "4s")
    user, renewed_user, admin = add_user("frank"), add_user("frank"), add_user("operator", "admin")
    assert user.switch_worker(workers[1]).list_job_ids() == []
    token_id = next(row["id"] for row in admin.request_document("/v1/tokens")["tokens"] if row["name"] == "frank")
    admin.run_command("token", "revoke", "frank", "--id", token_id)
    assert "was revoked" in user.run_command("list", exit_code=2).stderr
    time.sleep(REVOCATION_DELAY)
    assert user.switch_worker(workers[1]).send_request("GET", "/v1/jobs").status == 403
    assert "has expired" in expiring_user.run_command("list", exit_code=2).stderr
    assert renewed_user.list_job_ids() == []
    admin.run_command("token", "revoke", "frank")
    tokens = json.loads(admin.run_command("token", "list", "--json").stdout)["tokens"]
    states = [token["state"] for token in tokens if token["name"] in ("frank", "temporary")]
    assert states == ["revoked", "revoked", "expired"]


def test_audit_log_has_each_event_once(add_user, deployment, workers):
    user = add_user("grace", "analyst", ["synthetic://"])
    long_job = deployment.generate_long_job()
    for _ in range(2):
        job_path = user.submit_job(long_job, request_id="long")
    assert user.send_request("POST", "/v1/jobs", {"job": replace_input(long_job, paths=["/other"])}).status == 403
    admin = add_user("heidi", "admin")
    for _ in range(2):
        assert admin.request_document(job_path + "/cancel", {})["state"] == "cancelled"
    wait_until(lambda: read_audit_log(deployment, workers[1], name="grace", event="denial"))
    submission, denial = read_audit_log(deployment, workers[1], name="grace")
    assert (submission["event"], submission["paths"]) == ("submission", long_job["input"]["paths"])
    assert (denial["event"], denial["request"]) == ("denial", "POST /v1/jobs")
    (cancellation,) = read_audit_log(deployment, workers[1], event="cancellation", job_id=submission["job_id"])
    assert (cancellation["name"], cancellation["submitter"]) == ("heidi", "grace")
    assert admin.request_document(f"/v1/audit-log?after={submission['id']}&limit=1")["entries"] == [denial]
    assert re.search(r"Z  submission +grace ", admin.run_command("audit-log", "--since", "1d").stdout)


def test_audit_log_bounds_denials(add_user, deployment, workers):
    user = add_user("ivan", "reader")
    for _ in range(260):
        assert user.send_request("GET", "/" + "x" * 5000).status == 403
    expected_counts = [*range(1, 101), 128, 256]
    wait_until(lambda: len(read_audit_log(deployment, workers[0], name="ivan")) >= len(expected_counts))
    entries = read_audit_log(deployment, workers[0], name="ivan")
    assert sorted(entry["count"] for entry in entries) == expected_counts
    assert max(len(entry["request"]) for entry in entries) == 1024


def test_token_gets_503_in_store_outage_and_works_after_it(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        user = create_user(deployment, worker, "alice", "reader", ["/data"])
        assert user.send_request("GET", "/v1/workers/self").status == 200
        (deployment.store / "clusters").rename(tmp_path / "clusters")
        time.sleep(REVOCATION_DELAY)
        response = user.send_request("GET", "/v1/workers/self")
        assert (response.status, str(tmp_path) in response.document["error"]) == (503, False)
        assert worker.send_request("GET", "/v1/workers/self").status == 200
        (tmp_path / "clusters").rename(deployment.store / "clusters")
        assert user.send_request("GET", "/v1/workers/self").status == 200


def test_forwarded_submission_keeps_limits_of_token(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.start_worker()
        deployment.memory_limit = "64MiB"
        small_worker = deployment.start_worker()
        user = create_user(deployment, small_worker, "alice", "analyst", ["synthetic://"])
        job = deployment.generate_job("--job-only") | {"features": [f"f{index}" for index in range(200_000)]}
        response = user.send_request("POST", "/v1/jobs", {"job": replace_input(job, paths=["/other"])})
        assert response.status == 403, response.body
        (denial,) = wait_until(lambda: read_audit_log(deployment, small_worker, event="denial"))
        assert (denial["name"], denial["worker"] == small_worker.address) == ("alice", False)


def test_rotation_keeps_running_job_and_tokens_and_rejects_old_secrets(tmp_path):
    with Deployment(tmp_path) as deployment:

        def start_worker():
            return deployment.start_worker("--advertise", "127.1")  # Every connection to that name uses TLS.

        workers = [start_worker() for _ in range(2)]
        old_path = shutil.copy(deployment.credentials_path, tmp_path / "old")
        user = create_user(deployment, workers[0], "alice", "analyst", ["synthetic://"])
        old_token_path = shutil.copy(user.token_path, tmp_path / "old_token")
        job_path = user.submit_job(deployment.generate_long_job(), worker_count=2)
        steps = re.findall(r"cluster rotate (\w+)", (REPOSITORY / "docs/users.md").read_text())
        assert (
            "expected add" in run_command("cluster", "rotate", "switch", env=deployment.environment, exit_code=2).stderr
        )
        for step in steps:
            certificate = deployment.read_output("cluster", "rotate", step)
            if step == "add":
                user.token_path.write_text(user.token_path.read_text() + certificate)
            for _ in range(2):
                assert workers.pop(0).stop_process() == 0
                workers.append(start_worker())
                # Workers that are one step apart share a job.
                job_file = tmp_path / "job.json"
                job_file.write_text(json.dumps(deployment.generate_job("--job-only")))
                user.switch_worker(workers[-1]).run_command("run", job_file, "--workers", 2, "--report", tmp_path / "r")
                assert json.loads((tmp_path / "r").read_text())["worker_count"] == 2
        user = user.switch_worker(workers[0])
        user.wait_for_worker_count(job_path, 2)
        assert user.request_document(job_path)["state"] == "running"
        old_headers = {"Authorization": "Bearer " + json.loads(old_path.read_text().splitlines()[0])["token"]}
        assert workers[0].send_request("GET", "/v1/jobs", headers=old_headers).status == 401
        process = user.run_command("list", "--credentials", old_token_path, "--timeout=1ms", exit_code=3)
        assert "lack the CA certificate" in process.stderr


def test_checks_of_policy_do_not_pass_for_token_that_sees_less(add_user, alice, job, outcome, tmp_path):
    other = add_user("dave")
    policy = json.loads(alice.send_request("GET", f"/v1/jobs/{outcome['id']}/result").body)
    paths = {name: tmp_path / f"{name}.json" for name in ("old", "new", "edited")}
    paths["old"].write_bytes(alice.run_job(job | {"tree": {"max_depth": 0}}))
    paths["new"].write_text(json.dumps(policy))
    training_file = min(Path(job["input"]["paths"][0]).iterdir())
    process = other.run_command("diff", paths["old"], paths["new"], training_file, "--require-improvement", exit_code=2)
    assert "include training files" in process.stderr

    policy["nodes"][0]["split"]["threshold"] = "0.1234567"
    paths["edited"].write_text(json.dumps(policy))
    process = other.run_command("evaluate", paths["edited"], training_file, exit_code=2)
    assert "another user's job" in process.stderr
    assert outcome["id"] not in process.stderr

    policy["settings"]["tree"]["min_leaf_rows"] -= 1  # No result has these counts.
    paths["edited"].write_text(json.dumps(policy))
    neighboring_edges = re.findall(
        r"\d\.\d+", alice.run_command("evaluate", paths["edited"], training_file, exit_code=2).stderr
    )
    process = other.run_command("evaluate", paths["edited"], training_file, exit_code=2)
    assert "no edge of that manifest" in process.stderr
    assert len(neighboring_edges) > 1 and not any(edge in process.stderr for edge in neighboring_edges)
    process = other.run_command("export", paths["edited"], "--sql", "--table", "offers", exit_code=2)
    assert "may not read its manifest" in process.stderr
    assert "SELECT" in other.run_command("export", paths["new"], "--sql", "--table", "offers").stdout


def test_token_exports_its_job_from_backup_without_owner_index(tmp_path):
    with Deployment(tmp_path) as deployment:
        job, worker = deployment.generate_job(), deployment.start_worker()
        owner, other = (create_user(deployment, worker, name, "analyst", job["input"]["paths"]) for name in "ab")
        job_id = owner.wait_for_outcome(owner.submit_job(job))["id"]
        shutil.rmtree(tmp_path / "store/owners")
        other.run_command("export", job_id, "--bundle", "--output", tmp_path / "other.bundle", exit_code=2)
        assert not (tmp_path / "store/owners").exists()
        owner.run_command("export", job_id, "--bundle", "--output", tmp_path / "policy.bundle")
        assert (owner.list_job_ids(), other.list_job_ids()) == ([job_id], [])
