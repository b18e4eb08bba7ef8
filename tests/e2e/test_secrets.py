"""A DuckDB secret whose scope matches the volume is used, or refused by name."""

import json
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import duckdb
import pytest

import pailfs
from e2e.daemons import run_status_listing
from e2e.support import FRESHNESS_BOUND_SECONDS
from extension.attachments import get_status
from testkit.aws_mocks import MockServer, TokenService, build_s3_error
from testkit.store_processes import ACCESS_KEY, SECRET_KEY

# Only httpfs can create an `s3` secret, but every DuckDB reads one. So these tests store an `http`
# secret, and rename its type and its parameters in the file.
S3_NAMES = {
    "http": "s3",
    "http_proxy_username": "key_id",
    "http_proxy_password": "secret",
    "http_proxy": "endpoint",
    "verify_ssl": "use_ssl",
    "bearer_token": "kms_key_id",
}


@pytest.fixture
def secret_directory(tmp_path):
    return tmp_path / "secrets"


@pytest.fixture
def store_secret(store, secret_directory):
    def store_with_scope(scope, further_parameters="", endpoint=None):
        endpoint = endpoint or store.get_endpoint()
        with duckdb.connect(config={"secret_directory": str(secret_directory)}) as connection:
            connection.execute(f"""
                CREATE PERSISTENT SECRET production (
                    TYPE http, SCOPE '{scope}', VERIFY_SSL false, {further_parameters}
                    HTTP_PROXY '{endpoint.removeprefix("http://")}',
                    HTTP_PROXY_USERNAME '{ACCESS_KEY}', HTTP_PROXY_PASSWORD '{SECRET_KEY}')
            """)
        path = secret_directory / "production.duckdb_secret"
        content = path.read_bytes()
        for names in S3_NAMES.items():
            content = content.replace(*(bytes([len(name)]) + name.encode() for name in names))
        path.write_bytes(content)

    return store_with_scope


@pytest.fixture
def connection(cleanup, secret_directory):
    config = {"allow_unsigned_extensions": True, "secret_directory": str(secret_directory)}
    connection = cleanup.enter_context(duckdb.connect(config=config | {"threads": 2}))
    return connection.execute(f"LOAD '{pailfs.get_extension_path()}'")


@pytest.mark.usefixtures("network_namespace")
@pytest.mark.parametrize("is_manager_used", [False, True])
def test_secret_selects_the_store_and_keys(
    url, connection, store_secret, tmp_path, monkeypatch, is_manager_used
):
    store_secret(url + "/")
    monkeypatch.setenv("AWS_ENDPOINT_URL", "http://127.0.0.1:0")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    monkeypatch.setenv("PAILFS_LOG", "trace")
    if is_manager_used:
        connection.execute("FROM duckdb_secrets()").fetchall()
    connection.execute(f"ATTACH 'pailfs:{url}?writer' AS w; CREATE TABLE w.t AS SELECT 5; DETACH w")
    assert connection.execute(f"ATTACH 'pailfs:{url}' AS db; FROM db.t").fetchall() == [(5,)]
    status, listing = get_status(connection), run_status_listing("--json")
    assert url in listing
    for text in (
        str(status),
        Path(f"/proc/{status['daemon']['pid']}/cmdline").read_text(),
        (tmp_path / "default-cache/pailfs/logs/daemon.log").read_text(),
        listing,
    ):
        assert SECRET_KEY not in text


def test_unsupported_secret_is_refused_before_a_writer_fences(
    url, writer, connection, store_secret
):
    store_secret("s3://", "BEARER_TOKEN 'confidential',")
    with pytest.raises(duckdb.Error, match=r"secret 'production' .* KMS_KEY_ID") as refusal:
        connection.execute(f"ATTACH 'pailfs:{url}?writer' AS db")
    assert "confidential" not in str(refusal.value)
    writer.execute("INSERT INTO items VALUES (1)")


def test_secret_with_another_scope_has_no_effect(url, writer, connection, store_secret, tmp_path):
    store_secret(url + "-other", "BEARER_TOKEN 'confidential',")
    assert connection.execute(f"ATTACH 'pailfs:{url}' AS db; FROM db.items").fetchall() == [(0,)]
    connection.execute(f"SET secret_directory = '{tmp_path}'")


@pytest.fixture
def tokens(store, url, store_secret, monkeypatch, tmp_path):
    """A `credential_chain` secret has the session token `initial`, and the profile has another."""
    tokens = TokenService(store.get_endpoint(), lifetime_seconds=3600)
    monkeypatch.setitem(S3_NAMES, "config", "credential_chain")
    monkeypatch.setitem(S3_NAMES, "bearer_token", "session_token")
    # This parameter has no effect, so the variables select the endpoint.
    monkeypatch.setitem(S3_NAMES, "http_proxy", "url_style")
    store_secret(url, "BEARER_TOKEN 'initial',")
    (tmp_path / "keys").write_text(json.dumps({"Version": 1, **tokens.issue_credentials()}))
    (tmp_path / "config").write_text(f"[default]\ncredential_process = cat {tmp_path}/keys\n")
    monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    return tokens


@pytest.mark.emulator_only
@pytest.mark.parametrize("is_valid_at_attach", [True, False])
def test_expired_keys_of_a_credential_chain_secret_are_renewed(
    url, connection, tokens, monkeypatch, is_valid_at_attach
):
    [provider_token] = tokens.expiry_by_token
    if is_valid_at_attach:
        tokens.expiry_by_token["initial"] = tokens.expiry_by_token[provider_token]
    with MockServer(tokens.handle_store_request) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        connection.execute(f"ATTACH 'pailfs:{url}?writer' AS db; CREATE TABLE db.items (id INT)")
        assert tokens.accepted_tokens == {"initial" if is_valid_at_attach else provider_token}
        tokens.expiry_by_token.pop("initial", None)
        connection.execute("INSERT INTO db.items VALUES (1); DETACH db")
        assert provider_token in tokens.accepted_tokens
        connection.execute(f"ATTACH 'pailfs:{url}' AS db")
        assert connection.execute("FROM db.items").fetchall() == [(1,)]
        connection.close()


@pytest.mark.emulator_only
def test_provider_that_is_slower_than_a_request_timeout_renews_a_secret(
    url, connection, tokens, monkeypatch, tmp_path
):
    [provider_token] = tokens.expiry_by_token
    tokens.expiry_by_token["initial"] = tokens.expiry_by_token[provider_token]
    command = f"sh -c 'echo call >> {tmp_path}/calls; sleep 14; cat {tmp_path}/keys'"
    (tmp_path / "config").write_text(f"[default]\ncredential_process = {command}\n")
    with MockServer(tokens.handle_store_request) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        connection.execute(f"ATTACH 'pailfs:{url}?writer' AS db; CREATE TABLE db.items (id INT)")
        del tokens.expiry_by_token["initial"]
        connection.execute("INSERT INTO db.items VALUES (1); DETACH db")
    assert provider_token in tokens.accepted_tokens
    assert (tmp_path / "calls").read_text() == "call\n"


@pytest.mark.emulator_only
def test_query_waits_while_the_provider_of_an_expired_secret_hangs(
    url, writer, connection, tokens, monkeypatch, tmp_path
):
    [provider_token] = tokens.expiry_by_token
    tokens.expiry_by_token["initial"] = tokens.expiry_by_token[provider_token]
    (blocker_path := tmp_path / "blocker").touch()
    command = f"sh -c 'while [ -e {blocker_path} ]; do sleep 0.2; done; cat {tmp_path}/keys'"
    (tmp_path / "config").write_text(f"[default]\ncredential_process = {command}\n")
    with MockServer(tokens.handle_store_request) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        connection.execute(f"ATTACH 'pailfs:{url}?max_staleness=0' AS db")
        del tokens.expiry_by_token["initial"]
        with ThreadPoolExecutor() as pool:
            query = pool.submit(connection.execute, "FROM db.items")
            # No event shows that the query waits. This only adds time to fail for an outage.
            wait([query], timeout=20)
            blocker_path.unlink()
        assert query.result().fetchall() == [(0,)]
        connection.close()


@pytest.mark.emulator_only
def test_query_fails_if_the_provider_of_an_expired_secret_never_answers(
    url, writer, connection, tokens, monkeypatch, tmp_path, cleanup
):
    [provider_token] = tokens.expiry_by_token
    tokens.expiry_by_token["initial"] = tokens.expiry_by_token[provider_token]
    (blocker_path := tmp_path / "blocker").touch()
    cleanup.callback(blocker_path.unlink)
    command = f"sh -c 'while [ -e {blocker_path} ]; do sleep 0.2; done'"
    (tmp_path / "config").write_text(f"[default]\ncredential_process = {command}\n")
    with MockServer(tokens.handle_store_request) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        connection.execute(f"ATTACH 'pailfs:{url}?max_staleness=0' AS db")
        del tokens.expiry_by_token["initial"]
        with pytest.raises(duckdb.IOException, match="have expired"):
            connection.execute("FROM db.items")
        connection.close()


@pytest.mark.emulator_only
def test_attach_with_an_expired_secret_waits_for_a_slow_provider(
    url, writer, connection, tokens, monkeypatch, tmp_path
):
    command = f"sh -c 'sleep 7; cat {tmp_path}/keys'"
    (tmp_path / "config").write_text(f"[default]\ncredential_process = {command}\n")
    with MockServer(tokens.handle_store_request) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        connection.execute(f"ATTACH 'pailfs:{url}' AS db")
        assert connection.execute("FROM db.items").fetchall() == [(0,)]
        connection.close()


@pytest.mark.emulator_only
def test_outage_does_not_undo_the_expiry_of_a_secret(
    store, url, writer, connection, tokens, monkeypatch, tmp_path
):
    [provider_token] = tokens.expiry_by_token
    tokens.expiry_by_token["initial"] = tokens.expiry_by_token[provider_token]
    (tmp_path / "config").write_text("[default]\ncredential_process = false\n")
    has_outage = False

    def handle_request(request):
        if has_outage:
            return build_s3_error(500, "InternalError")
        return tokens.handle_store_request(request)

    with MockServer(handle_request) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        connection.execute(f"ATTACH 'pailfs:{url}?idle_timeout=3600' AS db")
        del tokens.expiry_by_token["initial"]
        with pytest.raises(duckdb.IOException, match="have expired"):
            connection.execute("SELECT pailfs_hold_snapshot('db', NULL, 0)")
        has_outage = True
        time.sleep(FRESHNESS_BOUND_SECONDS)
        with pytest.raises(duckdb.IOException, match="have expired"):
            connection.execute("FROM db.items")
        connection.close()


def test_denied_keys_of_a_credential_chain_secret_are_not_replaced(
    url, connection, tokens, monkeypatch
):
    """The secret can be for a role with fewer permissions than the process has."""

    def deny_initial_keys(request):
        if request.headers["x-amz-security-token"] == "initial":
            return build_s3_error(403, "AccessDenied")
        return tokens.handle_store_request(request)

    with MockServer(deny_initial_keys) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        with pytest.raises(duckdb.Error, match="access denied"):
            connection.execute(f"ATTACH 'pailfs:{url}?writer' AS db")
    assert not tokens.accepted_tokens


def test_error_names_an_expired_secret_that_no_provider_renews(
    url, connection, tokens, monkeypatch, tmp_path
):
    (tmp_path / "config").write_text("")
    with MockServer(tokens.handle_store_request) as proxy:
        monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
        with pytest.raises(duckdb.Error, match=r"DuckDB secret have expired.*missing credentials"):
            connection.execute(f"ATTACH 'pailfs:{url}?writer' AS db")


@pytest.mark.emulator_only
@pytest.mark.parametrize("setting", ["variable", "profile"])
def test_keys_for_another_endpoint_do_not_replace_those_of_a_secret(
    store, url, connection, tokens, store_secret, secret_directory, monkeypatch, tmp_path, setting
):
    session_tokens = set()

    def record_token(request):
        session_tokens.add(request.headers["x-amz-security-token"])
        return tokens.handle_store_request(request)

    with MockServer(record_token) as proxy:
        if setting == "profile":
            monkeypatch.setenv("AWS_ENDPOINT_URL", proxy.endpoint)
            with (tmp_path / "config").open("a") as config_file:
                config_file.write(f"endpoint_url = {store.get_endpoint()}\n")
        monkeypatch.setitem(S3_NAMES, "http_proxy", "endpoint")
        (secret_directory / "production.duckdb_secret").unlink()
        store_secret(url, "BEARER_TOKEN 'initial',", proxy.endpoint)
        with pytest.raises(duckdb.Error, match=r"(?i)expired"):
            connection.execute(f"ATTACH 'pailfs:{url}?writer' AS db")
    assert session_tokens == {"initial"}
