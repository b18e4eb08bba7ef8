"""The volumes of a daemon share one peer port, and each has its own members."""

import hashlib

import pytest

from e2e.mock_peer import exchange_bytes
from e2e.peer_support import BLOCK_BYTES, NO_CACHE, PEER_OPTION
from e2e.peer_support import wait_for_members as wait_for_mount_members
from e2e.support import wait_until
from e2e.test_many_volumes import create_tenants, run_in_parallel  # noqa: F401
from e2e.test_peer_faults import start_mock  # noqa: F401
from testkit.ports import reserve_port
from testkit.programs import get_last_format_2_binary

pytestmark = pytest.mark.requires("openssl")
# The 8 MB exceed what a reader without a cache keeps of the blocks that it prefetches at its open.
ROW_COUNT = 1_000_000


@pytest.fixture
def create_volumes(create_tenants):  # noqa: F811
    """Returns a function that gives each named volume blocks of its own."""
    writers = create_tenants("writers", writer=True)

    def create_volume(name):
        writers.attach_volume(name)
        rows = f"SELECT hash(range, '{name}') AS id FROM range({ROW_COUNT})"
        writers.execute(f"CREATE TABLE {name}.items AS {rows}; CHECKPOINT {name}")

    return lambda names: run_in_parallel(create_volume, names)


@pytest.fixture
def start_peer(create_tenants):  # noqa: F811
    def start(daemon_name, names, options=(PEER_OPTION,)):
        tenants = create_tenants(daemon_name, mount_options=list(options))
        for name in names:
            tenants.attach_volume(name)
        return tenants

    return start


def get_peer_status(tenants, name):
    # A volume that is attached again joins after its previous record is deleted.
    return wait_until(lambda: tenants.get_daemon_status(name)["peers"])


def wait_for_members(tenants, name, member_count):
    expected = {"member_count": member_count, "unreachable_count": 0}
    wait_until(lambda: expected.items() <= get_peer_status(tenants, name).items())


def wait_for_preload(tenants, name):
    def is_complete():
        status = get_peer_status(tenants, name)
        return status["preloaded_bytes"] == status["share_bytes"] > 0

    wait_until(is_complete)


def check_rows(tenants, name):
    query = f"SELECT count(*) FROM {name}.items WHERE id = hash(rowid, '{name}')"
    assert tenants.execute(query) == [(ROW_COUNT,)]


def compute_volume_tag(name):
    return hashlib.sha256(f"{name}/".encode()).hexdigest()


def test_volumes_share_one_port_and_serve_their_own_members(create_volumes, start_peer):
    create_volumes("abc")
    port = reserve_port()
    owner = start_peer("owner", "ab", [f"--peer-address=127.0.0.1:{port}"])
    assert len(owner.list_daemon_pids("ab")) == 1
    for name in "ab":
        wait_for_preload(owner, name)
        assert get_peer_status(owner, name)["address"] == f"127.0.0.1:{port}"
    client = start_peer("client", "abc", [PEER_OPTION, *NO_CACHE])
    for name, member_count in {"a": 2, "b": 2, "c": 1}.items():
        wait_for_members(client, name, member_count)
        check_rows(client, name)
    assert get_peer_status(client, "c")["hits"] == 0
    for name in "ab":
        assert get_peer_status(owner, name)["served_chunks"] > 0


def test_member_of_one_volume_gets_no_chunk_and_no_request_of_another(
    store,
    create_volumes,
    start_peer,
    start_mock,  # noqa: F811
):
    create_volumes("ab")
    mocks = {name: start_mock() for name in "ab"}
    for name, mock in mocks.items():
        mock.write_record(store, f"{name}/peers/default")
    daemon = start_peer("daemon", "ab")
    for name in "ab":
        wait_for_members(daemon, name, 2)
        wait_for_preload(daemon, name)
    # The mock is the only owner that a client without a cache has in the other group.
    mocks["b"].write_record(store, "b/peers/other")
    client = start_peer("client", "b", [PEER_OPTION, "--peer-group=other", *NO_CACHE])
    wait_for_members(client, "b", 2)
    check_rows(client, "b")
    path = mocks["b"].chunk_paths[-1].removesuffix(".zst")

    def send_request(sender, name):
        header = f"pailfs-volume: {compute_volume_tag(name)}\r\n" if name else ""
        request = f"GET {path} HTTP/1.1\r\n{header}Connection: close\r\n\r\n".encode()
        reply = exchange_bytes(get_peer_status(daemon, "a")["address"], request, sender.files)
        return reply[9:12], len(reply.partition(b"\r\n\r\n")[2])

    # Release 217cbbd names no volume.
    for name in ("b", None):
        assert send_request(mocks["b"], name) == (b"200", BLOCK_BYTES)
    for name, status_code in [("b", b"403"), ("absent", b"403"), ("a", b"404"), (None, b"404")]:
        assert send_request(mocks["a"], name) == (status_code, 0)
    stranger = start_mock()
    for name in ("a", "b", "absent", None):
        assert send_request(stranger, name) == (b"", 0)
    for name, mock in mocks.items():
        assert mock.volume_tags == {compute_volume_tag(name)}


@pytest.mark.requires("last-format-2-release")
@pytest.mark.format_2
def test_daemons_of_217cbbd_share_their_own_volumes(store, create_volumes, start_peer, start_mount):
    def start_earlier_peer(name, *options):
        url, binary = store.get_url(name), get_last_format_2_binary()
        return start_mount(f"old-{name}", url=url, binary=binary, options=[PEER_OPTION, *options])

    create_volumes("ab")
    # A request that names no volume causes no lookup, so only a refresh finds a later daemon.
    daemon = start_peer("daemon", "ab", [PEER_OPTION, "--lease-duration=30s"])
    old_client = start_earlier_peer("b", *NO_CACHE)
    wait_for_mount_members([old_client], 2)
    wait_for_preload(daemon, "b")
    with (old_client.latest / "pailfs.duckdb").open("rb") as file:
        assert len(file.read()) > 8 * ROW_COUNT
    assert old_client.get_status()["peers"]["hits"] > 0

    old_owner = start_earlier_peer("a", "--peer-group=other")
    wait_until(lambda: old_owner.get_status()["peers"]["preloaded_bytes"] > 8 * ROW_COUNT)
    client = start_peer("client", "ab", [PEER_OPTION, "--peer-group=other", *NO_CACHE])
    wait_for_members(client, "a", 2)
    check_rows(client, "a")
    assert old_owner.get_status()["peers"]["served_chunks"] > 0


def test_volume_leaves_and_joins_again_beside_another(store, create_volumes, start_peer):
    create_volumes("ab")
    owner = start_peer("owner", "ab")
    client = start_peer("client", "ab", [PEER_OPTION, *NO_CACHE])
    for name in "ab":
        wait_for_members(client, name, 2)
    owner.execute("DETACH b")
    check_rows(client, "b")
    wait_for_members(client, "b", 1)
    wait_for_members(client, "a", 2)
    wait_until(lambda: len(store.list_objects("b/peers/default/")) == 1)
    owner.attach_volume("b")
    for tenants in (owner, client):
        wait_for_members(tenants, "b", 2)


@pytest.mark.parametrize("is_earlier_version_first", [True, False])
def test_earlier_and_newest_version_share_a_membership(
    store,
    create_tenants,  # noqa: F811
    start_peer,
    is_earlier_version_first,
):
    writers = create_tenants("writers", writer=True)
    writers.create_volume("a")
    [(old_version,)] = writers.execute("SELECT pailfs_version('a')")
    rows = f"SELECT hash(range, 'a') AS id FROM range({ROW_COUNT})"
    writers.execute(f"CREATE OR REPLACE TABLE a.items AS {rows}; CHECKPOINT a")
    owner, client = start_peer("owner", ""), start_peer("client", "", [PEER_OPTION, *NO_CACHE])
    attachments = [("old", {"at_version": old_version}), ("a", {})]
    for tenants in (owner, client):
        for alias, options in attachments if is_earlier_version_first else attachments[::-1]:
            tenants.attach_volume("a", alias, **options)
        assert len(tenants.list_daemon_pids(["old", "a"])) == 1
    wait_for_preload(owner, "a")
    for alias in ("old", "a"):
        wait_for_members(client, alias, 2)
    check_rows(client, "a")
    assert get_peer_status(client, "a")["hits"] > 0

    # The remaining open stores a record of its own, since it has used the other's membership.
    first_alias, second_alias = ("old", "a") if is_earlier_version_first else ("a", "old")
    store.reset_counters()
    client.execute(f"DETACH {first_alias}")
    wait_until(lambda: store.get_counters(operation="PutObject", key_contains="peers"))
    wait_for_members(client, second_alias, 2)
    wait_until(lambda: len(store.list_objects("a/peers/default/")) == 2)


def test_stalled_records_of_one_volume_delay_no_other(store, create_volumes, start_peer):
    create_volumes("ab")
    owner = start_peer("owner", "ab")
    for name in "ab":
        wait_for_preload(owner, name)
    # The owner cannot read the record of the client, whose listing shows that of the owner.
    with store.add_rule("pause", operation="GetObject", key_contains="a/peers/") as rule:
        client = start_peer("client", "b", [PEER_OPTION, *NO_CACHE])
        wait_for_members(client, "b", 2)
        client.attach_volume("a")
        rule.wait_until_triggered()
        for name in "ab":
            check_rows(client, name)
        assert get_peer_status(client, "b")["hits"] > 0
    wait_for_members(client, "a", 2)
