"""Replies and clocks that real stores and machines have, and the emulator alone does not."""

import hashlib
import os
import re

import pytest

from e2e.support import wait_until, write_file
from testkit.aws_mocks import MockServer, build_s3_error, forward_request
from testkit.mount import Mount, run_pailfs
from testkit.programs import build_clock_environment
from testkit.store import Store


@pytest.fixture
def proxy(store, cleanup, monkeypatch):
    """The endpoint of every command. Forwards unless `intercept(request)` returns a reply."""
    server = MockServer(
        lambda request: server.intercept(request) or forward_request(request, store.get_endpoint())
    )
    server.intercept = lambda request: None
    monkeypatch.setenv("AWS_ENDPOINT_URL", server.endpoint)
    return cleanup.enter_context(server)


@pytest.fixture
def start_writer(url, cleanup, tmp_path):
    def start(url=url, **environment):
        mount = Mount(url, tmp_path / "writer", writer=True, environment=environment)
        return cleanup.enter_context(mount)

    return start


@pytest.mark.requires("faketime")
@pytest.mark.parametrize("offset_hours", [5, -5])
def test_machine_clock_is_hours_from_the_store_clock(proxy, start_writer, offset_hours):
    mount = start_writer(**build_clock_environment(offset_hours))
    write_file(mount.latest / "file", b"content")
    first_hour, last_hour = (proxy.requests[i].headers["x-amz-date"][:11] for i in (0, -1))
    assert first_hour != last_hour


OPT_IN_MESSAGE = "<Message>The eu-south-1 location constraint is incompatible</Message>"


@pytest.mark.parametrize(
    "refusal",
    [
        build_s3_error(301, "PermanentRedirect", headers={"x-amz-bucket-region": "eu-south-1"}),
        build_s3_error(400, "AuthorizationHeaderMalformed", "<Region>eu-south-1</Region>"),
        build_s3_error(400, "IllegalLocationConstraintException", OPT_IN_MESSAGE),
    ],
    ids=["header", "element", "opt_in_region"],
)
@pytest.mark.emulator_only
def test_region_is_learned_from_the_first_refusal(proxy, start_writer, refusal):
    def has_wrong_region(request):
        return "/eu-south-1/s3/" not in request.headers["authorization"]

    proxy.intercept = lambda request: has_wrong_region(request) and refusal
    write_file(start_writer().latest / "file", b"content")
    refused_paths = {request.path for request in proxy.requests if has_wrong_region(request)}
    assert refused_paths == {"/test-bucket/volume/manifest"}


def test_endpoint_that_serves_another_region_is_reported(proxy, url):
    headers = {"x-amz-bucket-region": "eu-north-1"}
    proxy.intercept = lambda _: build_s3_error(301, "PermanentRedirect", headers=headers)
    assert "AWS_REGION=eu-north-1" in run_pailfs("status", url).stderr


@pytest.mark.parametrize("status", [301, 302, 307])
def test_no_request_follows_a_redirect_to_another_host(proxy, url, status):
    with MockServer(lambda _: (500, {}, "")) as other_host:
        headers = {"location": other_host.endpoint, "x-amz-bucket-region": "eu-north-1"}
        proxy.intercept = lambda _: build_s3_error(status, "TemporaryRedirect", headers=headers)
        assert run_pailfs("status", url).returncode == 1
        assert proxy.requests
        assert other_host.requests == []


def test_virtual_hosted_requests_name_the_bucket_in_the_host(proxy, url, monkeypatch, tmp_path):
    (tmp_path / "config").write_text("[default]\ns3 =\n  addressing_style = virtual\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.setenv("AWS_ENDPOINT_URL", "http://store.invalid")
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        monkeypatch.delenv(name)
    monkeypatch.setenv("HTTP_PROXY", proxy.endpoint)
    proxy.intercept = lambda _: build_s3_error(404, "NoSuchKey")
    assert "the volume does not exist" in run_pailfs("verify", url).stderr
    assert proxy.requests[0].path == "http://test-bucket.store.invalid/volume/manifest"


@pytest.mark.parametrize(
    ("name", "value"),
    [("HTTP_PROXY", "htp://user:hidden@127.0.0.1:1"), ("all_proxy", "http://127.0.0.1: 1")],
)
def test_malformed_proxy_is_not_bypassed(proxy, url, monkeypatch, name, value):
    for variable in [variable for variable in os.environ if variable.lower().endswith("_proxy")]:
        monkeypatch.delenv(variable)
    monkeypatch.setenv(name, value)
    message = run_pailfs("verify", url).stderr
    assert f"{name.upper()} is not a URL" in message
    assert "hidden" not in message
    assert not proxy.requests
    monkeypatch.setenv("no_proxy", proxy.host)
    assert "the volume does not exist" in run_pailfs("verify", url).stderr


def test_prefix_with_reserved_characters_is_signed_correctly(store, start_writer, start_mount):
    url = store.get_url("día 1/a+b=c&d%20e~*'(x)<y>")
    write_file(start_writer(url).latest / "file", b"content")
    reader = start_mount("reader", url=url)
    wait_until((reader.latest / "file").exists)
    assert (reader.latest / "file").read_bytes() == b"content"
    result = run_pailfs("gc", url)
    assert result.returncode == 0, result.stderr


def test_key_that_is_not_a_valid_path_does_not_stop_collection(store, proxy, url, start_writer):
    start_writer()

    def add_foreign_key(request):
        if "list-type" not in request.path:
            return None
        status, headers, body = forward_request(request, store.get_endpoint())
        entry = (
            "<Contents><Key>volume/leases//x</Key><Size>1</Size>"
            "<LastModified>2026-01-02T03:04:05.000Z</LastModified></Contents></ListBucketResult>"
        )
        return status, headers, body.replace(b"</ListBucketResult>", entry.encode())

    proxy.intercept = add_foreign_key
    result = run_pailfs("gc", url)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize(
    ("path_pattern", "reply"),
    [
        ("leases%2F", (200, {}, "<html><body>Maintenance</body></html>")),
        ("leases%2F", (200, {}, "<R><IsTruncated>true</IsTruncated></R>")),
        ("/leases/", (404, {}, "no route")),
    ],
    ids=["not_a_listing", "truncated_listing", "gateway_404"],
)
def test_collection_fails_if_the_leases_are_unknown(
    store, proxy, url, start_writer, path_pattern, reply
):
    start_writer()
    wait_until(lambda: store.list_objects("volume/leases/"))
    proxy.intercept = lambda request: reply if path_pattern in request.path else None
    result = run_pailfs("gc", url)
    assert result.returncode != 0
    assert "volume/leases/" in result.stderr


@pytest.mark.parametrize(("code", "message"), [("AccessDenied", "permission"), ("NoSuchKey", "")])
def test_error_for_one_key_of_a_bulk_delete(proxy, url, start_writer, code, message):
    start_writer()

    def fail_first_key(request):
        if request.method != "POST":
            return None
        key = re.search("<Key>.*?</Key>", request.body.decode())[0]
        error = f"<Error>{key}<Code>{code}</Code><Message>text</Message></Error>"
        return 200, {}, f"<DeleteResult>{error}</DeleteResult>"

    proxy.intercept = fail_first_key
    result = run_pailfs("gc", url)
    assert (result.returncode != 0) == bool(message), result.stderr
    assert message in result.stderr


def test_store_that_refuses_the_checksum_header(store, proxy, start_writer):
    refusal = build_s3_error(400, "InvalidArgument")
    proxy.intercept = lambda request: "x-amz-checksum-" in str(list(request.headers)) and refusal
    with pytest.raises(RuntimeError, match="InvalidArgument"):
        start_writer()
    mount = start_writer(AWS_REQUEST_CHECKSUM_CALCULATION="when_required")
    write_file(mount.latest / "file", b"content")
    upload = [request for request in proxy.requests if request.method == "PUT"][-1]
    assert upload.headers["x-amz-content-sha256"] == hashlib.sha256(upload.body).hexdigest()
    mount.unmount()
    assert store.list_objects("volume/leases/") == {}


def test_reader_needs_write_access_to_leases_only(store, proxy, start_mount):
    writer = start_mount("writer", writer=True)
    write_file(writer.latest / "first", b"1")
    for key_part in ("manifest", "takeover", "logs/", "tables/", "snapshots/", "probes/"):
        store.add_rule("error", client="default", method="PUT", key_contains=key_part, status=403)
    with Mount(store.get_url(), writer.mountpoint.with_name("reader")) as reader:
        content = os.urandom(4 << 20)
        write_file(writer.latest / "second", content)
        wait_until((reader.latest / "second").exists)
        assert (reader.latest / "second").read_bytes() == content
        reader.unmount()
    writes = [request for request in proxy.requests if request.method != "GET"]
    assert {request.method for request in writes} == {"PUT", "POST"}
    for request in writes:
        deleted_keys = re.findall("<Key>(.*?)</Key>", request.body.decode(errors="replace"))
        assert all("volume/leases/" in key for key in deleted_keys or [request.path])


@pytest.mark.parametrize(("mode", "message"), [("ignore", "ignores"), ("non_atomic", "atomically")])
def test_writer_refuses_a_store_without_atomic_conditions(start_writer, mode, message):
    with Store(kind="emulator", latency_ms=(2, 10)) as unsafe_store:
        unsafe_store.set_conditions(mode)
        with pytest.raises(RuntimeError, match=f"unsafe for a writer.*{message}"):
            start_writer(**unsafe_store.get_environment())
        assert unsafe_store.list_objects() == {}
