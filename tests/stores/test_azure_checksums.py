"""Azure can reject each upload that is damaged in transit."""

import re
from dataclasses import replace

import pytest

from e2e.commands import generate_database_bytes, run_successfully
from testkit.aws_mocks import MockServer, build_s3_error, forward_request
from testkit.other_stores import BUCKET, run_azurite

pytestmark = pytest.mark.requires("azurite-blob")


def test_upload_to_azure_survives_a_flipped_bit(monkeypatch, tmp_path):
    url, source_path = f"az://{BUCKET}/volume", tmp_path / "x.duckdb"
    source_path.write_bytes(generate_database_bytes(4))
    refusals = []

    def forward_with_flipped_bit(request):
        if len(request.body) < 500_000 or refusals:
            return forward_request(request, endpoint)
        body = bytearray(request.body)
        body[100_000] ^= 1
        reply = forward_request(replace(request, body=bytes(body)), endpoint)
        if b"contentMD5 doesn't match" not in reply[2]:
            return reply
        refusals.append(request.path)
        # Azurite's code is InvalidOperation.
        return build_s3_error(400, "Md5Mismatch")

    with run_azurite(tmp_path) as environment, MockServer(forward_with_flipped_bit) as proxy:
        [(name, value)] = environment.items()
        [endpoint] = re.findall(r"http://[^/]+", value)
        monkeypatch.setenv(name, value.replace(endpoint, proxy.endpoint))
        run_successfully("import", source_path, url)
        run_successfully("verify", url)
    assert refusals
    uploads = [request for request in proxy.requests if request.method == "PUT"]
    assert all("content-md5" in request.headers for request in uploads)
