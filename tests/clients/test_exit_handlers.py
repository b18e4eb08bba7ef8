"""A host can call DuckDB's C API after its thread-local objects have been destroyed."""

import sys

import pytest

import pailfs
from clients.test_recipes import CLIENT_PROGRAMS
from e2e.commands import run_program
from e2e.conftest import cleanup, open_reader, store, url  # noqa: F401

# `exit` runs the thread-local destructors before the handlers.
SOURCE = """
import ctypes, sys, _duckdb, duckdb

client = duckdb.connect(config={"allow_unsigned_extensions": True})
client.load_extension(sys.argv[1])
library, libc = ctypes.CDLL(_duckdb.__file__), ctypes.CDLL(None)
library.duckdb_create_logical_type.restype = ctypes.c_void_p
library.duckdb_logical_type_get_alias.restype = ctypes.c_char_p
logical_type = ctypes.c_void_p(library.duckdb_create_logical_type(4))
library.duckdb_logical_type_set_alias(logical_type, b"code")

@ctypes.CFUNCTYPE(None)
def print_alias():
    print(library.duckdb_logical_type_get_alias(logical_type).decode(), flush=True)

print_alias()
libc.on_exit(print_alias, None)
libc.exit(0)
"""
# Thread-local destructors run in reverse order. So this one follows the extension's, and precedes
# that of DuckDB's cache of settings, which every query reads.
DESTRUCTOR_SOURCE = """
import ctypes, sys

libc, destructor = ctypes.CDLL(None), ctypes.CFUNCTYPE(None)(run_statements)
libc.__cxa_thread_atexit_impl(destructor, None, libc.exit)
client.cursor().execute(f"LOAD '{sys.argv[1]}'")
run_statements()
libc.exit(0)
"""
ADBC_SOURCE = """
import _duckdb
from adbc_driver_manager import dbapi

client = dbapi.connect(
    driver=_duckdb.__file__,
    entrypoint="duckdb_adbc_init",
    db_kwargs={"allow_unsigned_extensions": "true", "threads": "1"},
    autocommit=True,
)
client.cursor().execute("CREATE TABLE items AS FROM range(100)")

def run_statements():
    with client.adbc_clone() as connection, connection.cursor() as cursor:
        cursor.adbc_statement.set_sql_query("FROM items; DELETE FROM items")
        cursor.adbc_statement.execute_update()
    print("executed", flush=True)
"""
WRITER_SOURCE = """
import duckdb

client = duckdb.connect(config={"allow_unsigned_extensions": True, "threads": 1})
client.execute("CREATE TABLE items AS FROM range(100)")

def run_statements():
    client.execute(f"ATTACH IF NOT EXISTS 'pailfs:{sys.argv[2]}' AS db (WRITER)")
    with client.cursor() as cursor:
        cursor.execute("USE db; CREATE TABLE IF NOT EXISTS items (name TEXT)")
        cursor.execute("INSERT INTO items FROM range(100); UPDATE items SET name = name || 0")
        cursor.execute("CHECKPOINT")
"""


@pytest.fixture(autouse=True)
def overwrite_freed_memory(monkeypatch):
    # glibc then overwrites each freed block, so that a later read of it crashes.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.perturb=85:glibc.malloc.tcache_count=0")


def test_exit_handler_can_call_a_function_that_copies_a_string():
    output = run_program(sys.executable, "-c", SOURCE, pailfs.get_extension_path())
    assert output.split() == ["code", "code"]


def test_thread_local_destructor_can_run_an_adbc_query():
    source = ADBC_SOURCE + DESTRUCTOR_SOURCE
    output = run_program(CLIENT_PROGRAMS / "python", "-c", source, pailfs.get_extension_path())
    assert output.split() == ["executed", "executed"]


def test_thread_local_destructor_can_commit_and_checkpoint(url, open_reader):  # noqa: F811
    source = WRITER_SOURCE + DESTRUCTOR_SOURCE
    run_program(sys.executable, "-c", source, pailfs.get_extension_path(), url)
    assert open_reader().execute("SELECT count(*) FROM items").fetchall() == [(200,)]
