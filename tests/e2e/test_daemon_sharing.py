"""Which processes share a daemon: those with the same store and rights, and no others."""

import os
import socket
import subprocess
import sys

import duckdb
import pytest

from e2e.support import count_rows, wait_until
from e2e.test_credentials import STATIC_KEYS, aws  # noqa: F401
from extension.attachments import attach_volume, get_status, pause_daemon
from testkit.aws_home import configure_assumed_role, configure_process, configure_web_identity
from testkit.store import Store
from zinfandel.process import is_running, list_daemon_sockets

# MinIO accepts only the session tokens that it issued.
pytestmark = pytest.mark.emulator_only

OTHER_UID = 54321
CLIENT_SOURCE = """
import sys, duckdb, pailfs
connection = duckdb.connect(config={"allow_unsigned_extensions": True, "threads": 1})
connection.execute(f"LOAD '{pailfs.get_extension_path()}'; ATTACH 'pailfs:{sys.argv[1]}' AS db")
print(*connection.execute("FROM db.items").fetchone(), flush=True)
sys.stdin.read()
"""
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs namespaces or another user")


def create_volume(url, tmp_path, value):
    with attach_volume(url, tmp_path / "writer", writer=True) as writer:
        writer.execute(f"CREATE TABLE items AS SELECT {value} AS id")


def get_daemon_pid(connection):
    return get_status(connection)["daemon"]["pid"]


@pytest.fixture
def attach_reader(url, cleanup, tmp_path):
    return lambda: cleanup.enter_context(attach_volume(url, tmp_path / "reader"))


@pytest.fixture
def read_in_process(url, cleanup):
    """Returns the value of `items` in a process that stays attached, run by `launcher`."""

    def read_value(*launcher):
        command = [*launcher, sys.executable, "-c", CLIENT_SOURCE, url]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        return int(cleanup.enter_context(process).stdout.readline())

    return read_value


@pytest.mark.parametrize(
    "configure", [configure_assumed_role, configure_web_identity, configure_process]
)
def test_temporary_keys_of_one_role_share_a_daemon(aws, url, attach_reader, tmp_path, configure):  # noqa: F811
    configure(aws)
    create_volume(url, tmp_path, 1)
    pids = set()
    for index in range(3):
        aws.set_variables(AWS_ROLE_SESSION_NAME=f"worker-{index}")
        pids.add(get_daemon_pid(attach_reader()))
    assert len(pids) == 1
    # The writer and each reader have shown their own keys to the store.
    assert len(aws.tokens.accepted_tokens) == 4


def test_another_role_has_its_own_daemon(aws, url, attach_reader, tmp_path):  # noqa: F811
    configure_web_identity(aws)
    create_volume(url, tmp_path, 1)
    first_pid = get_daemon_pid(attach_reader())
    aws.set_variables(AWS_ROLE_ARN="arn:aws:iam::123456789012:role/other")
    assert get_daemon_pid(attach_reader()) != first_pid


def test_profile_at_the_same_path_is_resolved_again(aws, store, url, attach_reader, tmp_path):  # noqa: F811
    aws.monkeypatch.delenv("AWS_ENDPOINT_URL")
    with Store() as other_store:
        readers = []
        for value, endpoint in enumerate([store.get_endpoint(), other_store.get_endpoint()]):
            aws.write_file("config", f"[default]\nendpoint_url = {endpoint}\n{STATIC_KEYS}")
            create_volume(url, tmp_path, value)
            readers.append(attach_reader())
        assert [reader.execute("FROM items").fetchall() for reader in readers] == [[(0,)], [(1,)]]
        readers[1].close()


def test_client_without_access_cannot_use_a_running_daemon(store, url, attach_reader, tmp_path):
    create_volume(url, tmp_path, 1)
    # The paused daemon cannot notice the refusal, so only the client's own request can.
    with (
        pause_daemon(attach_reader()),
        store.add_rule("error", status=403),
        pytest.raises(duckdb.Error, match="access denied"),
    ):
        attach_reader()


def test_wrong_secret_key_cannot_use_a_running_daemon(url, attach_reader, tmp_path, monkeypatch):
    create_volume(url, tmp_path, 1)
    attach_reader()
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    with pytest.raises(duckdb.Error, match="access denied"):
        attach_reader()


def test_daemon_with_refused_keys_takes_no_new_client(aws, url, attach_reader, tmp_path):  # noqa: F811
    configure_web_identity(aws)
    create_volume(url, tmp_path, 1)
    first_reader = attach_reader()
    token_path = aws.home / ".aws/web-identity"
    aws.set_variables(AWS_WEB_IDENTITY_TOKEN_FILE=token_path.rename(aws.home / "moved"))
    aws.tokens.expiry_by_token.clear()
    wait_until(lambda: "access denied" in str(get_status(first_reader)))
    pids = {get_daemon_pid(attach_reader()) for _ in range(2)}
    assert len(pids) == 1
    assert get_daemon_pid(first_reader) not in pids


@requires_root
def test_containers_of_a_pod_share_a_daemon(store, read_in_process, url, tmp_path):
    create_volume(url, tmp_path, 7)
    launcher = ["unshare", "--pid", "--fork", "--mount-proc"]
    assert [read_in_process(*launcher) for _ in range(2)] == [7, 7]
    assert len(list(tmp_path.glob("default-cache/pailfs/chunks/*-reader-*"))) == 1


@requires_root
def test_another_hosts_file_has_its_own_daemon(read_in_process, url, tmp_path):
    create_volume(url, tmp_path, 7)
    for index in (1, 2):
        path = tmp_path / f"hosts-{index}"
        path.write_text(f"127.0.0.{index} store\n")
        script = 'mount --bind "$0" /etc/hosts && exec "$@"'
        assert read_in_process("unshare", "--mount", "sh", "-c", script, path) == 7
    assert len(list(tmp_path.glob("default-cache/pailfs/chunks/*-reader-*"))) == 2


@requires_root
@pytest.mark.parametrize("state", ["bound", "listening", "backlog full"])
def test_socket_of_another_user_is_bypassed(url, attach_reader, cleanup, tmp_path, state):
    create_volume(url, tmp_path, 1)
    with attach_volume(url, tmp_path / "reader") as reader:
        [name] = list_daemon_sockets(get_daemon_pid(reader))
    address = name.replace("@", "\0")
    os.seteuid(OTHER_UID)
    try:
        listener = cleanup.enter_context(socket.socket(socket.AF_UNIX))
        listener.bind(address)
        if state != "bound":
            listener.listen(0 if state == "backlog full" else 16)
        if state == "backlog full":
            cleanup.enter_context(socket.socket(socket.AF_UNIX)).connect(address)
    finally:
        os.seteuid(0)
    readers = [attach_reader(), attach_reader()]
    assert [count_rows(reader) for reader in readers] == [1, 1]
    assert get_daemon_pid(readers[0]) == get_daemon_pid(readers[1])


@requires_root
@pytest.mark.parametrize("pattern", ["**/*", "chunks/*", "chunks/*/*"])
def test_files_of_another_user_get_no_data(url, tmp_path, pattern):
    create_volume(url, tmp_path, 1)
    directory = tmp_path / "reader"
    with attach_volume(url, directory) as first_reader:
        daemon_pid = get_daemon_pid(first_reader)
    # That daemon logs its last line after it has released its client.
    wait_until(lambda: not is_running(daemon_pid))
    for path in directory.glob(pattern):
        os.chown(path, OTHER_UID, OTHER_UID)
    foreign_files = [path for path in directory.glob(pattern) if path.is_file()]
    foreign_files += [path for path in directory.glob(pattern + "/*") if path.is_file()]
    links = [tmp_path / f"link-{index}" for index in range(len(foreign_files))]
    for path, link in zip(foreign_files, links, strict=True):
        path.write_bytes(b"")
        link.hardlink_to(path)
    with attach_volume(url, directory) as reader:
        assert count_rows(reader) == 1
    assert {link.stat().st_size for link in links} == {0}
    assert any(path.stat().st_size for path in directory.rglob("*.data*"))
