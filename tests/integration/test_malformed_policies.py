"""A policy with an invalid member is refused, wherever the parser's exception interrupts an initializer."""

import copy
import json

import pytest
from deployment import Deployment
from support.program import REPOSITORY


def read_golden_policy(name):
    content = (REPOSITORY / f"tests/golden/{name}.bundle").read_bytes()
    size, _, remainder = content.partition(b"\npolicy ")[2].partition(b"\n")
    return json.loads(remainder[: int(size)])


def replace_each_member(value):
    """Yields copies of `value` in which one scalar is an object. Of an array's elements, only the first changes."""
    if not isinstance(value, dict | list):
        yield {"invalid": []}
        return
    for key in value if isinstance(value, dict) else range(len(value))[:1]:
        for member in replace_each_member(value[key]):
            edited = copy.copy(value)
            edited[key] = member
            yield edited


@pytest.mark.smoke
@pytest.mark.parametrize("name", ["budget_0.6.0", "amounts_0.6.0", "strata_0.5.0"])
def test_worker_refuses_each_invalid_member(tmp_path, name):
    policies = list(replace_each_member(read_golden_policy(name)))
    assert len(policies) > 20
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job = deployment.generate_job()
        for policy in policies:
            response = worker.send_request(
                "POST", "/v1/jobs", {"job": job, "kind": "evaluate", "parameters": {"policy": policy}}
            )
            assert (response.status, b"invalid policy" in response.body) == (400, True), response.body
