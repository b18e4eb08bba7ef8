"""A host can call DuckDB's C API after its thread-local objects have been destroyed."""

import sys

import pailfs
from e2e.commands import run_program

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


def test_exit_handler_can_call_a_function_that_copies_a_string(monkeypatch):
    # glibc then overwrites each freed block, so that a later read of it crashes.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.perturb=85:glibc.malloc.tcache_count=0")
    output = run_program(sys.executable, "-c", SOURCE, pailfs.get_extension_path())
    assert output.split() == ["code", "code"]
