"""An instance closes its writers at the same time."""

import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import duckdb
import pytest

import pailfs
from e2e.support import wait_until
from extension.attachments import create_attach_function, fetch_row  # noqa: F401
from extension.clients import BASE_CONFIG
from testkit.instances import connect_with_extension

ALIASES = ["first", "second", "third"]
ROW_COUNT = 130_000
DATABASE_FILE = "pailfs.duckdb"


def attach_writers(url, cache_directory):
    """Each volume has the rows 0 and 1, and a WAL that has deleted most rows of a checkpoint."""
    connection = connect_with_extension(BASE_CONFIG | {"threads": 4})
    for alias in ALIASES:
        connection.execute(f"""
            ATTACH 'pailfs:{url}-{alias}?cache_directory={cache_directory}&writer' AS {alias};
            USE {alias}; CREATE TABLE items AS SELECT range AS id FROM range({ROW_COUNT});
            CHECKPOINT; DELETE FROM items WHERE id > 1
        """)
    return connection


@pytest.fixture
def connection(url, cleanup, tmp_path):
    return cleanup.enter_context(attach_writers(url, tmp_path / "writer"))


def is_closed(url):
    return not pailfs.status(url)["leases"]


def has_wal(url):
    return list(pailfs.status(url)["files"]) != [DATABASE_FILE]


def check_rows(attach, url):
    for alias in ALIASES:
        assert attach("reader", url=f"{url}-{alias}").execute("FROM items").fetchall() == [
            (0,),
            (1,),
        ]


@pytest.mark.parametrize("blocked_alias", ALIASES)
def test_blocked_close_of_a_writer_does_not_delay_that_of_another(
    store, url, attach, connection, blocked_alias
):
    other_urls = [f"{url}-{alias}" for alias in ALIASES if alias != blocked_alias]
    assert not any(map(is_closed, other_urls))
    filters = {"method": "PUT", "key_contains": f"{blocked_alias}/"}
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **filters):
        close = pool.submit(connection.close)
        wait_until(lambda: all(map(is_closed, other_urls)))
        assert not close.done()
    close.result()
    for alias in ALIASES:
        assert is_closed(f"{url}-{alias}")
        assert not has_wal(f"{url}-{alias}")
        reader = attach("reader", url=f"{url}-{alias}")
        # The checkpoint has removed the second row group, which is empty.
        assert fetch_row(reader, "SELECT estimated_size FROM duckdb_tables()")[0] < ROW_COUNT
    check_rows(attach, url)


def test_close_without_a_checkpoint_keeps_each_wal(url, attach, connection):
    connection.execute("PRAGMA disable_checkpoint_on_shutdown").close()
    for alias in ALIASES:
        assert is_closed(f"{url}-{alias}")
        assert has_wal(f"{url}-{alias}")
    check_rows(attach, url)


@pytest.mark.parametrize("fenced_alias", ALIASES)
def test_fenced_writer_does_not_prevent_the_checkpoints_of_the_others(
    url, attach, connection, fenced_alias
):
    attach("successor", url=f"{url}-{fenced_alias}", writer=True)
    with pytest.raises(duckdb.Error, match="fenced"):
        connection.execute(f"CHECKPOINT {fenced_alias}")
    connection.close()
    assert [alias for alias in ALIASES if has_wal(f"{url}-{alias}")] == [fenced_alias]
    check_rows(attach, url)


def test_sigint_ends_every_blocked_close(store, url, attach, start_python, tmp_path):
    process = start_python(f"""
        import contextlib, signal, time
        from extension.test_parallel_close import attach_writers
        signal.signal(signal.SIGINT, signal.default_int_handler)
        connection = attach_writers(url, {str(tmp_path / "writer")!r})
        print("ready")
        input()
        with contextlib.suppress(KeyboardInterrupt):
            connection.close()
            time.sleep(120)
        print("interrupted")
    """)
    assert process.read_line() == "ready"
    with store.add_rule("pause", method="PUT"):
        process.send_line()
        wait_until(lambda: count_closing_threads(process.pid) == len(ALIASES))
        process.send_signal(signal.SIGINT)
        assert process.read_line(60) == "interrupted"
    check_rows(attach, url)


def count_closing_threads(pid):
    names = []
    for path in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            names.append((path / "comm").read_text())
    return names.count("pailfs-close\n")


def test_exit_of_the_interpreter_checkpoints_every_writer(url, attach, start_python, tmp_path):
    process = start_python(f"""
        from extension.test_parallel_close import attach_writers
        connection = attach_writers(url, {str(tmp_path / "writer")!r})
    """)
    assert process.wait(120) == 0
    assert not any(has_wal(f"{url}-{alias}") for alias in ALIASES)
    check_rows(attach, url)
