"""Each kind of bad input gets an error that names the cause, and changes nothing in the bucket."""

import re
import socket
import subprocess
from pathlib import Path

import duckdb
import pytest

import pailfs
from e2e.commands import flip_bits, list_log_keys, run_expecting_error
from e2e.support import (
    count_rows,
    find_mount_processes,
    get_daemon_pid,
    is_mounted,
    read_bucket,
    write_file,
)
from testkit.mount import get_pailfs_binary, run_pailfs
from zinfandel.process import find_daemon_socket

ROLES = pytest.mark.parametrize("role", [(), ("--writer",)], ids=["reader", "writer"])


@pytest.fixture
def volume(open_writer):
    """A volume with one table and no running mount."""
    with open_writer() as writer:
        writer.execute("CREATE TABLE items AS SELECT hash(range) AS id FROM range(500_000)")


def run_refused_mount(pattern, url, mountpoint, *options, **environment):
    """Checks that `pailfs mount` fails with `pattern` in its message, and returns that."""
    was_mounted = is_mounted(mountpoint)
    result = run_pailfs("mount", url, mountpoint, *options, environment=environment, timeout=60)
    assert result.returncode != 0
    assert re.search(pattern, result.stderr, re.IGNORECASE), result.stderr
    assert "panicked" not in result.stderr
    assert is_mounted(mountpoint) == was_mounted
    return result.stderr


@pytest.fixture
def expect_refusal(store, url, tmp_path):
    """Returns a function that calls `run_refused_mount`, and checks that no object changes."""

    def mount_and_check(pattern, *options, url=url, mountpoint=tmp_path / "mount", **environment):
        objects_before = read_bucket(store)
        message = run_refused_mount(pattern, url, mountpoint, *options, **environment)
        assert read_bucket(store) == objects_before
        return message

    return mount_and_check


@ROLES
def test_malformed_url(expect_refusal, role):
    for url in (
        "test-bucket/volume",
        "ftp://test-bucket/volume",
        "s3://",
        "s3://test-bucket/a/../b",
    ):
        expect_refusal("s3://bucket/prefix", *role, url=url)


def test_mistyped_url_error_names_the_cause(url):
    assert "quotation mark" in run_expecting_error("verify", f'"{url}"')
    assert "invalid volume URL" in run_expecting_error("status", Path(url))


@pytest.mark.parametrize("option", ["--cache-size", "--memory-limit"])
def test_malformed_size(expect_refusal, option):
    for size in ("many", "-1GiB", "12 apples", "", "20"):
        expect_refusal(option, "--writer", f"{option}={size}")


@ROLES
def test_missing_bucket(expect_refusal, role):
    expect_refusal("bucket.*does not exist", *role, url="s3://no-such-bucket/volume")


@ROLES
def test_wrong_credentials(volume, expect_refusal, role):
    message = expect_refusal("credentials", *role, AWS_SECRET_ACCESS_KEY="incorrect-secret")
    assert "incorrect-secret" not in message
    expect_refusal("credentials", *role, AWS_ACCESS_KEY_ID="unknown")


@ROLES
def test_missing_credentials(volume, expect_refusal, monkeypatch, role):
    # AWS_EC2_METADATA_DISABLED is set, and the metadata endpoint is a closed loopback port.
    monkeypatch.setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", "http://127.0.0.1:0")
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    expect_refusal("credentials", *role)


@ROLES
def test_unreachable_endpoint(expect_refusal, role):
    with socket.socket() as unlistened:
        unlistened.bind(("127.0.0.1", 0))
        endpoint = f"http://127.0.0.1:{unlistened.getsockname()[1]}"
        expect_refusal(f"unreachable.*{endpoint}", *role, AWS_ENDPOINT_URL=endpoint)


def test_wrong_setting_is_reported_once(store):
    [line] = run_expecting_error("snapshot", "list", "s3://no-such-bucket/volume").splitlines()
    assert line.startswith("error: ")


def test_endpoint_that_includes_the_bucket_name(store, expect_refusal):
    endpoint = f"{store.get_environment()['AWS_ENDPOINT_URL']}/test-bucket"
    expect_refusal("must not include the bucket name", "--writer", AWS_ENDPOINT_URL=endpoint)


def test_reader_on_a_volume_that_does_not_exist(expect_refusal, url):
    expect_refusal(f"no volume.*{url}|{url}.*(no volume|does not exist)")


def test_new_volume_inside_another_volume(
    store, url, volume, expect_refusal, open_writer, tmp_path
):
    cause = f"inside the volume {url};"
    expect_refusal(cause, "--writer", url=f"{url}/a/b")
    objects_before = read_bucket(store)
    with pytest.raises(pailfs.MountError, match=cause):
        open_writer(f"{url}/pailfs.duckdb")
    duckdb.connect(tmp_path / "x.duckdb").close()
    assert cause in run_pailfs("import", tmp_path / "x.duckdb", f"{url}/x.duckdb").stderr
    assert read_bucket(store) == objects_before


def test_new_volume_below_a_foreign_object_named_manifest(store, url, start_mount):
    store.put_object("manifest", b"not written by pailfs")
    assert start_mount("writer", writer=True).get_status()["state"] == "ok"


def test_new_volume_on_a_prefix_with_other_data(store, expect_refusal):
    store.put_object("volume/report.csv", b"a,b\n")
    expect_refusal("report.csv|other (data|objects)|not empty", "--writer")


@ROLES
def test_newer_format_version(store, volume, expect_refusal, role):
    manifest = bytearray(store.get_object("volume/manifest"))
    manifest[len(b"pailfsMF")] += 1
    # With the checksum of a known version, the new version number would be damage.
    manifest[-1] ^= 1
    store.put_object("volume/manifest", bytes(manifest))
    expect_refusal("format version 3, which this pailfs cannot read", *role)


@ROLES
def test_damaged_manifest(store, volume, expect_refusal, role):
    manifest = store.get_object("volume/manifest")
    for body in (flip_bits(manifest, [len(manifest) // 2], mask=1), manifest[:-1], b""):
        store.put_object("volume/manifest", body)
        expect_refusal("manifest.*(damaged|corrupt)|(damaged|corrupt).*manifest", *role)


@pytest.mark.parametrize("damage", ["flip", "truncate", "delete"])
def test_damaged_object(store, volume, open_reader, tmp_path, damage):
    key = list_log_keys(store)[0]
    content = store.get_object(key)
    if damage == "flip":
        store.put_object(key, flip_bits(content, [len(content) // 2], mask=1))
    elif damage == "truncate":
        store.put_object(key, content[: len(content) // 2])
    else:
        store.delete_object(key)
    with pytest.raises(duckdb.IOException) as raised:
        reader = open_reader(cache_directory=tmp_path / "empty-cache")
        reader.execute("SELECT bit_xor(id) FROM items").fetchall()
    assert key.removeprefix("volume/") in str(raised.value)


@ROLES
def test_missing_fuse_device(store, url, volume, tmp_path, role):
    # A private mount namespace, whose /dev has only the null device.
    script = """
        mkdir dev && touch dev/null && mount --bind /dev/null dev/null && mount --rbind dev /dev
        exec "$@"
    """
    command = ["unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh"]
    command += [get_pailfs_binary(), "mount", url, tmp_path / "mount", *role]
    objects_before = read_bucket(store)
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60)
    assert result.returncode != 0
    assert "/dev/fuse" in result.stderr
    assert read_bucket(store) == objects_before


def test_mountpoint_in_use(store, url, start_mount, tmp_path):
    mount = start_mount("writer", writer=True)
    for refused_url in (store.get_url("other"), url):
        run_refused_mount("in use|already", refused_url, mount.mountpoint, "--writer")
    (tmp_path / "occupied").mkdir()
    (tmp_path / "occupied/file").touch()
    run_refused_mount("not empty", url, tmp_path / "occupied", "--writer")
    run_refused_mount("not a directory", url, tmp_path / "occupied/file", "--writer")
    # The running writer changes the bucket in the background, as another client.
    operations = {row.operation for row in store.get_counters(client="default")}
    assert operations <= {"GetObject", "ListObjects"}
    write_file(mount.latest / "file", b"the writer is not fenced")


def test_unmount_is_refused_while_a_database_is_open(start_mount):
    mount = start_mount("writer", writer=True)
    with duckdb.connect(mount.latest / "x.duckdb") as connection:
        result = run_pailfs("unmount", mount.mountpoint)
        assert result.returncode != 0
        assert "open" in result.stderr
        connection.execute("CREATE TABLE items AS FROM range(3)")


@pytest.mark.parametrize("open_volume", [pailfs.open_reader, pailfs.open_writer])
def test_python_reports_the_cause(store, url, tmp_path, open_volume):
    with pytest.raises(pailfs.MountError, match=r"bucket.*does not exist"):
        open_volume("s3://no-such-bucket/volume")
    for malformed_url in ("--writer", "s3://key:password@test-bucket/volume"):
        with pytest.raises(pailfs.MountError, match="s3://bucket/prefix") as raised:
            open_volume(malformed_url)
        assert "password" not in str(raised.value)
    (tmp_path / "file").touch()
    with pytest.raises(pailfs.MountError, match="cache_directory"):
        open_volume(url, cache_directory=tmp_path / "file")
    assert store.list_objects() == {}


def test_python_path_arguments(url, open_writer, open_reader):
    open_writer(database=Path("a.duckdb")).execute("CREATE TABLE items AS FROM range(3)")
    options = ["--cache-size", 0]
    assert count_rows(open_reader(database=Path("a.duckdb"), mount_options=options)) == 3
    with pytest.raises(TypeError, match="url must be a str"):
        pailfs.open_reader(Path(url))


def test_writer_option_of_a_reader_does_not_fence_the_writer(writer, open_reader):
    with pytest.raises(duckdb.Error, match="mount_options must not contain --writer"):
        open_reader(mount_options=["--writer"])
    writer.execute("INSERT INTO items VALUES (1)")


def test_credentials_appear_in_no_output(
    store, url, open_writer, open_reader, monkeypatch, tmp_path
):
    monkeypatch.setenv("PAILFS_LOG", "trace")
    secret = store.get_environment()["AWS_SECRET_ACCESS_KEY"]
    writer = open_writer().execute("CREATE TABLE items AS FROM range(3)")
    assert count_rows(open_reader()) == 3
    pids = find_mount_processes(tmp_path)
    assert len(pids) == 2
    outputs = [Path(f"/proc/{pid}/cmdline").read_bytes() for pid in pids]
    for target in (url, find_daemon_socket(get_daemon_pid(writer))):
        result = run_pailfs("status", target, "--json")
        outputs.append((result.stdout + result.stderr).encode())
    open_writer()
    with pytest.raises(duckdb.Error) as raised:
        writer.execute("INSERT INTO items VALUES (3)")
    outputs += [str(raised.value).encode(), *read_bucket(store).values()]
    outputs += [path.read_bytes() for path in tmp_path.glob("default-cache/pailfs/logs/*")]
    for attach_options in ({"max_replicas": 0}, {"no_such_option": 1}, {"row_group_size": "x"}):
        with pytest.raises(duckdb.Error) as raised:
            open_writer(attach_options=attach_options)
        outputs.append(str(raised.value).encode())
    assert any(b"fenced" in output for output in outputs)
    assert not any(secret.encode() in output for output in outputs)
