"""A mount without options refuses the uses of DuckDB 1.x whose faults it cannot see."""

import os
import shutil
import subprocess

import pytest

from e2e.support import write_file
from reports.sql_client import DATABASE_NAME, DUCKDB_1_4, DUCKDB_1_5, DUCKDB_2_0_0, QueryError
from reports.test_mount_sharing import WAL_NAME, mount, prefetch_header, run_and_close  # noqa: F401
from reports.test_safe_mounts import REFUSED, check_refusal

# ruff: noqa: F811
OLD_FORMAT = "STORAGE_VERSION 'v1.4.0'"
CREATE_ITEMS = "CREATE TABLE items AS SELECT 1 AS id; CHECKPOINT"


def attach_database(client, directory, options):
    client.run_query(f"ATTACH '{directory / DATABASE_NAME}' AS x ({options}); USE x")
    return client


@pytest.mark.parametrize("packages", [DUCKDB_1_4, DUCKDB_1_5])
def test_duckdb_1_cannot_write(mount, start_client, tmp_path, packages):
    def check_opens_are_refused(directory):
        with pytest.raises(QueryError, match=REFUSED):
            client.open_database(directory)
        for options in ("READ_WRITE", "TYPE duckdb"):
            with pytest.raises(QueryError, match=REFUSED):
                attach_database(client.close_database(), directory, options)
            check_refusal(mount, "1.x as a writer")

    client, links = start_client(packages), tmp_path / "links"
    check_opens_are_refused(mount.latest)
    assert not list(mount.latest.iterdir())

    run_and_close(client, tmp_path, CREATE_ITEMS)
    shutil.copy(tmp_path / DATABASE_NAME, mount.latest)
    links.mkdir()
    (links / DATABASE_NAME).symlink_to(mount.latest / DATABASE_NAME)
    for directory in (mount.latest, mount.latest.resolve(), links):
        check_opens_are_refused(directory)

    run_and_close(start_client(), links, "INSERT INTO items VALUES (2)")
    client.open_database(mount.latest.resolve(), read_only=True)
    assert client.run_query("FROM items") == [(1,), (2,)]


@pytest.mark.parametrize("packages", [DUCKDB_2_0_0, None])
def test_duckdb_2_is_not_refused_after_an_access_call_of_its_program(mount, start_client, packages):
    client = start_client(packages)
    run_and_close(client, mount.latest, CREATE_ITEMS)
    for options in ("READ_WRITE", "TYPE duckdb"):
        assert client.close_database().call_method(
            "check_access", str(mount.latest / DATABASE_NAME)
        )
        attach_database(client, mount.latest, options).run_query("INSERT INTO items VALUES (2)")


@pytest.mark.parametrize("is_pid_isolated", [False, True])
def test_duckdb_1_4_reads_only_by_a_resolved_path(
    mount, start_mount, start_client, tmp_path, is_pid_isolated
):
    if is_pid_isolated and os.geteuid() != 0:
        pytest.skip("a PID namespace requires root")

    def count_items(client, directory, options="READ_ONLY"):
        attach = f"ATTACH OR REPLACE '{directory / DATABASE_NAME}' AS x ({options})"
        return client.run_query(f"{attach}; SELECT count(*) FROM x.items")[0][0]

    writer = attach_database(start_client(), mount.latest, OLD_FORMAT)
    writer.run_query(CREATE_ITEMS)
    reader_mount = start_mount("reader", is_pid_isolated=is_pid_isolated)
    reader, refresh_link = start_client(DUCKDB_1_4), reader_mount.mountpoint / "refresh"
    (tmp_path / DATABASE_NAME).symlink_to(reader_mount.latest / DATABASE_NAME)
    for directory in (reader_mount.latest, refresh_link, tmp_path):
        for options in ("READ_ONLY, TYPE duckdb", "READ_ONLY", "READ_ONLY, TYPE duckdb"):
            with pytest.raises(QueryError, match=REFUSED):
                count_items(reader, directory, options)
    check_refusal(reader_mount, "realpath")

    later_readers = [start_client(packages) for packages in (DUCKDB_1_5, DUCKDB_2_0_0, None)]
    for row_count, options in [(2, "READ_ONLY"), (3, "READ_ONLY, TYPE duckdb")]:
        writer.run_query("INSERT INTO items VALUES (2)")
        assert count_items(reader, refresh_link.resolve(), options) == row_count
        for client in later_readers:
            assert count_items(client, refresh_link, options) == row_count


@pytest.mark.parametrize("packages", [DUCKDB_1_4, DUCKDB_1_5, None])
def test_read_only_attach_fails_once_its_writer_mount_is_fenced(
    mount, start_mount, start_client, packages
):
    def attach_again(resolves_path=packages == DUCKDB_1_4):
        directory = mount.latest.resolve() if resolves_path else mount.latest
        attach = f"ATTACH OR REPLACE '{directory / DATABASE_NAME}' AS x (READ_ONLY)"
        return reader.run_query(f"{attach}; FROM x.items")

    writer, reader = start_client(), start_client(packages)
    attach_database(writer, mount.latest, OLD_FORMAT).run_query(CREATE_ITEMS)
    writer.close_database()
    if packages == DUCKDB_1_4:
        # Its next ATTACH of that path would make no system call.
        with pytest.raises(QueryError, match=REFUSED):
            attach_again(resolves_path=False)
        check_refusal(mount, "realpath")
    assert attach_again() == attach_again() == [(1,)]

    successor = start_mount("successor", writer=True)
    run_and_close(writer, successor.latest, "INSERT INTO items VALUES (2)")
    with pytest.raises(OSError, match="Input/output error"):
        write_file(mount.latest / "other", b"data")
    with pytest.raises(QueryError, match="Input/output error"):
        attach_again()


@pytest.mark.parametrize("is_pid_isolated", [False, True])
def test_attach_that_precedes_its_mount_finds_no_later_wal(
    mount, start_mount, start_client, is_pid_isolated
):
    """These are the calls of a DuckDB 2.0.1 that has not found the link in the empty mountpoint."""
    if is_pid_isolated and os.geteuid() != 0:
        pytest.skip("a PID namespace requires root")
    writer = start_client().open_database(mount.latest)
    writer.run_query(CREATE_ITEMS)
    subprocess.run(["sync", mount.latest], check=True)
    options = {"accepts_duckdb_faults": False, "is_pid_isolated": is_pid_isolated}
    reader_mount = start_mount("reader", **options)
    link = reader_mount.mountpoint / "refresh"
    prefetch_header(link / DATABASE_NAME)
    # Outside the PID namespace, a health check has the same thread id as the client.
    reader_mount.get_status()
    with (link / DATABASE_NAME).open("rb"):
        os.path.realpath(link / WAL_NAME)
        writer.run_query("INSERT INTO items VALUES (2)")
        reader_mount.get_status()
        with pytest.raises(OSError, match=f"Input/output error|{REFUSED}"):
            (link / WAL_NAME).open("rb")
    reader = start_client().open_database(link, read_only=True)
    assert reader.run_query("FROM items") == [(1,), (2,)]


def test_duckdb_1_4_finds_the_keys_of_a_bulk_load(mount, start_mount, start_client):
    attach_database(start_client(), mount.latest, OLD_FORMAT).run_query("""
        CREATE TABLE items (id BIGINT PRIMARY KEY); CHECKPOINT;
        INSERT INTO items FROM range(130_000)""")
    assert (mount.latest / f"{DATABASE_NAME}.wal").exists()
    directory = start_mount("reader").latest.resolve()
    reader = attach_database(start_client(DUCKDB_1_4), directory, "READ_ONLY")
    assert reader.run_query("FROM items WHERE id = 5") == [(5,)]
