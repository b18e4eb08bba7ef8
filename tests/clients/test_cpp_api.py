"""`Connection::Commit` of DuckDB's C++ API reports an aborted transaction, as `COMMIT` does."""

import ctypes
import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import _duckdb
import pytest

import pailfs
from e2e.conftest import cleanup, open_reader, store  # noqa: F401
from e2e.daemons import create_unique_url  # noqa: F401

# A `duckdb_connection` is a `Connection *`. The function returns its error, or an empty string.
CLIENT_SOURCE = """
#include <dlfcn.h>
#include <elf.h>
#include <stdexcept>
#include <string>
#include <sys/mman.h>
#include <unistd.h>

namespace duckdb {
struct Connection {
    void Commit();
    void Rollback();
};
}

extern "C" const char *end_transaction(duckdb::Connection *connection, int should_commit) {
    static std::string message;
    try {
        should_commit ? connection->Commit() : connection->Rollback();
        return "";
    } catch (std::exception &error) {
        return (message = error.what()).c_str();
    }
}

// `dladdr` finds no symbol of size 0, as in a program that exports none. Returns the previous size.
extern "C" int exchange_commit_symbol_size(int size) {
    Dl_info info;
    Elf64_Sym *symbol;
    dladdr1((void *)&duckdb::Connection::Commit, &info, (void **)&symbol, RTLD_DL_SYMENT);
    auto page = (char *)&symbol->st_size - (size_t)&symbol->st_size % getpagesize();
    mprotect(page, getpagesize(), PROT_READ | PROT_WRITE | PROT_EXEC);
    int previous_size = symbol->st_size;
    symbol->st_size = size;
    return previous_size;
}
"""
CONFIG = {b"allow_unsigned_extensions": b"true", b"autoinstall_known_extensions": b"false"}


class CppClient:
    """One connection to a new instance of the DuckDB library that the Python package contains."""

    def __init__(self, library_path):
        command = ["g++", "-shared", "-fPIC", "-o", library_path, "-xc++", "-", "-xnone"]
        subprocess.run([*command, _duckdb.__file__], input=CLIENT_SOURCE, text=True, check=True)
        self._library = library = ctypes.CDLL(library_path)
        library.end_transaction.restype = ctypes.c_char_p
        config, self._database, self._connection = (ctypes.c_void_p() for _ in range(3))
        library.duckdb_create_config(ctypes.byref(config))
        for name, value in CONFIG.items():
            assert library.duckdb_set_config(config, name, value) == 0
        assert library.duckdb_open_ext(None, ctypes.byref(self._database), config, None) == 0
        library.duckdb_destroy_config(ctypes.byref(config))
        assert library.duckdb_connect(self._database, ctypes.byref(self._connection)) == 0

    def try_query(self, query):
        return self._library.duckdb_query(self._connection, query.encode(), None) == 0

    def interrupt_commit(self):
        """Returns the error of a COMMIT that is interrupted between its submission and its end."""
        library = self._library
        library.duckdb_pending_error.restype = ctypes.c_char_p
        statement, pending = ctypes.c_void_p(), ctypes.c_void_p()
        assert library.duckdb_prepare(self._connection, b"COMMIT", ctypes.byref(statement)) == 0
        assert library.duckdb_pending_prepared(statement, ctypes.byref(pending)) == 0
        library.duckdb_interrupt(self._connection)
        library.duckdb_pending_execute_task(pending)
        error = library.duckdb_pending_error(pending).decode()
        library.duckdb_destroy_pending(ctypes.byref(pending))
        library.duckdb_destroy_prepare(ctypes.byref(statement))
        return error

    def end_transaction(self, *, should_commit):
        return self._library.end_transaction(self._connection, should_commit).decode()

    def hide_commit_symbol(self, exit_stack):
        exchange_size = self._library.exchange_commit_symbol_size
        exit_stack.callback(exchange_size, exchange_size(0))

    def close(self):
        self._library.duckdb_disconnect(ctypes.byref(self._connection))
        self._library.duckdb_close(ctypes.byref(self._database))


@pytest.fixture(name="client")
def open_client(store, url, cleanup, tmp_path):  # noqa: F811
    client = CppClient(tmp_path / "client.so")
    cleanup.callback(client.close)
    assert client.try_query(f"LOAD '{pailfs.get_extension_path()}'")
    assert client.try_query(f"""
        ATTACH 'pailfs:{url}?writer=true&cache_directory={tmp_path}/writer' AS db;
        CREATE TABLE db.items (id INT); CREATE TABLE memory.items (id INT)
    """)
    return client


@pytest.mark.parametrize("has_symbol", [True, False])
def test_only_the_commit_of_aborted_changes_of_a_volume_fails(
    client,
    open_reader,  # noqa: F811
    url,
    cleanup,  # noqa: F811
    has_symbol,
):
    if not has_symbol:
        client.hide_commit_symbol(cleanup)
    # Each thread caches the symbols that it has found.
    executor = cleanup.enter_context(ThreadPoolExecutor(1))

    def end_aborted_transaction(statement, should_commit):
        assert client.try_query(f"BEGIN; {statement}")
        assert not client.try_query("SELECT error('failed')")
        return executor.submit(client.end_transaction, should_commit=should_commit).result()

    insert = "INSERT INTO db.items VALUES (1)"
    for _ in range(2):
        assert "the commit is not saved" in end_aborted_transaction(insert, should_commit=True)
        assert end_aborted_transaction(insert, should_commit=False) == ""
    for statement in ("FROM db.items", "INSERT INTO memory.items VALUES (1)"):
        assert end_aborted_transaction(statement, should_commit=True) == ""
    assert client.try_query("BEGIN; INSERT INTO db.items VALUES (2)")
    assert client.end_transaction(should_commit=True) == ""
    assert open_reader(url).execute("FROM items").fetchall() == [(2,)]


def test_commit_that_is_interrupted_before_it_reaches_the_volume_states_its_outcome(client):
    def interrupt_commit():
        assert client.try_query("BEGIN; INSERT INTO db.items VALUES (1)")
        error = client.interrupt_commit()
        # The transaction has ended if another thread has executed the COMMIT's operator.
        assert not client.try_query("COMMIT")
        assert client.try_query("SELECT error('saved') FROM db.items")
        return error

    message = "Interrupted!; the transaction was not saved"
    assert interrupt_commit() == f"INTERRUPT Error: {message}"
    assert client.try_query("SET errors_as_json = true")
    assert json.loads(interrupt_commit())["exception_message"] == message
