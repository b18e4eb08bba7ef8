"""Readers whose credentials cannot write, and that rely on the volume's minimum age."""

import duckdb
import pytest

import pailfs
from e2e.commands import export_files, run_expecting_error, run_successfully, select_newest_point
from e2e.support import count_rows, wait_until, write_file
from golden.upload import upload_golden_volume
from testkit.mount import run_pailfs

FAST_MAINTENANCE = ["--maintenance-interval=200ms"]
LARGE_CONTENT = bytes(range(256)) * 8192


@pytest.fixture
def run_as_reader(store):
    """Denies each write of the client `reader`, and returns a function that runs commands as it."""
    for method in ("PUT", "POST", "DELETE"):
        store.add_rule("error", client="reader", method=method, status=403)
    return lambda *arguments: run_pailfs(*arguments, environment=store.get_environment("reader"))


def count_denied_requests(store):
    return store.count_requests(client="reader", status=403)


def test_each_interface_reads_and_writes_nothing(
    writer, run_as_reader, open_reader, start_mount, store, url, tmp_path, monkeypatch
):
    run_successfully("retention", url, "--min-age=1h")
    run_successfully("snapshot", "create", url, "first")
    reader = open_reader(lease=False)
    named_reader = open_reader(lease=False, snapshot="first")
    mount = start_mount("reader", options=["--no-lease"])
    writer.execute("INSERT INTO items VALUES (1)")
    assert (count_rows(reader, max_staleness=0), count_rows(named_reader)) == (2, 1)
    assert list((mount.mountpoint / "refresh").glob("*.duckdb"))
    assert 2700 <= mount.get_status()["lease_remaining_seconds"] <= 3150

    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("reader"))
    with duckdb.connect(config={"allow_unsigned_extensions": True}) as connection:
        connection.execute(f"LOAD '{pailfs.get_extension_path()}'")
        connection.execute(f"ATTACH 'pailfs:{url}?lease=false' AS db")
        assert connection.execute("SELECT count(*) FROM db.items").fetchall() == [(2,)]
    assert export_files(url, tmp_path / "exported", "--no-lease")
    assert "is intact" in run_successfully("verify", url, "--no-lease")
    mount.unmount()
    reader.close()
    assert count_denied_requests(store) == 0


def test_restore_point_is_readable(start_mount, run_as_reader, store, url, tmp_path):
    writer = start_mount("writer", writer=True)
    run_successfully("retention", url, "1h")
    write_file(writer.latest / "a", b"first")
    writer.unmount()
    arguments = ["export", url, tmp_path / "exported", "--no-lease", select_newest_point(url)]
    wait_until(lambda: run_as_reader(*arguments).returncode == 0)
    assert count_denied_requests(store) == 0


def test_denied_lease_names_the_option(writer, run_as_reader, open_reader, url):
    message = run_as_reader("verify", url).stderr
    assert "403" in message and "use --no-lease" in message
    with pytest.raises(pailfs.MountError, match="lease=False"):
        open_reader()


def test_refusal_names_the_command_that_sets_a_minimum_age(writer, open_reader, url):
    assert "`pailfs retention URL --min-age 1h`" in run_expecting_error("verify", url, "--no-lease")
    with pytest.raises(pailfs.MountError, match="pailfs retention URL --min-age"):
        open_reader(lease=False)


def test_refusal_in_format_1_names_the_upgrade(store, url):
    upload_golden_volume(store, "format-1")
    assert "run `pailfs upgrade URL` and" in run_expecting_error("verify", url, "--no-lease")


def test_lowered_minimum_age_keeps_an_open_version(start_mount, run_as_reader, store, url):
    writer = start_mount("writer", writer=True, options=FAST_MAINTENANCE)
    run_successfully("retention", url, "0s", "--min-age=1h")
    write_file(writer.latest / "a", LARGE_CONTENT)
    reader = start_mount("reader", options=["--no-lease", "--cache-size=0"])
    with (reader.latest / "a").open("rb") as file:
        run_successfully("retention", url, "--min-age=0s")
        write_file(writer.latest / "a", b"replaced")
        wait_until(lambda: writer.get_status()["retired_bytes"] > 0)
        assert "deleted 0 retired objects" in run_successfully("gc", url)
        assert file.read() == LARGE_CONTENT
    wait_until(lambda: "requires a minimum age" in (reader.get_status()["error"] or ""))
    run_successfully("retention", url, "--min-age=1h")
    wait_until(lambda: reader.get_status()["state"] == "ok")
    assert (reader.mountpoint / "refresh/a").read_bytes() == b"replaced"


def test_superseded_version_expires_and_is_collected(start_mount, run_as_reader, store, url):
    writer = start_mount("writer", writer=True, options=FAST_MAINTENANCE)
    run_successfully("retention", url, "0s", "--min-age=6s")
    write_file(writer.latest / "a", LARGE_CONTENT)
    reader = start_mount("reader", options=["--no-lease"])
    with (reader.latest / "a").open("rb", buffering=0) as file:
        keys = wait_until(lambda: store.list_objects("volume/logs/")).keys()
        write_file(writer.latest / "a", b"replaced")
        wait_until(lambda: not keys & store.list_objects("volume/logs/").keys())
        with pytest.raises(OSError, match="Input/output error"):
            file.read()
    assert "is missing" not in reader.read_log()
    assert (reader.mountpoint / "refresh/a").read_bytes() == b"replaced"


def test_deleted_snapshot_expires(start_mount, run_as_reader, url):
    write_file(start_mount("writer", writer=True).latest / "a", b"first")
    run_successfully("snapshot", "create", url, "first")
    reader = start_mount("reader", options=["--no-lease", "--snapshot=first"])
    assert (reader.latest / "a").read_bytes() == b"first"
    run_successfully("snapshot", "delete", url, "first")
    wait_until(lambda: reader.get_status()["lease_remaining_seconds"] == 0)
    with pytest.raises(OSError, match="Input/output error"):
        (reader.latest / "a").read_bytes()
