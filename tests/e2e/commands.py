"""Runs one-shot `pailfs` commands and other programs, and prepares their inputs."""

import json
import os
import random
import subprocess
import sys
import sysconfig

from testkit.mount import get_pailfs_binary, run_pailfs

HEADER_BYTES = 12_288
CHUNK_BYTES = 256 * 1024


def run_successfully(*arguments):
    """Returns the standard output of a command that must succeed."""
    result = run_pailfs(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def run_expecting_error(*arguments):
    """Returns the standard error of a command that must fail with exit code 1."""
    result = run_pailfs(*arguments)
    assert result.returncode == 1, result
    return result.stderr


def run_program(*command, env=os.environ, cwd=None):
    """Returns the standard output of a program that must succeed, with .venv/bin on its PATH."""
    path = os.pathsep.join([str(get_pailfs_binary().parent), sysconfig.get_path("scripts")])
    result = subprocess.run(
        command,
        env={**env, "PATH": path + os.pathsep + env["PATH"]},
        cwd=cwd,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def start_command(cleanup, *arguments):
    """Starts a `pailfs` command, like `start_program`."""
    return start_program(cleanup, get_pailfs_binary(), *arguments)


def start_program(cleanup, *command):
    """Starts a program that is killed when the `ExitStack` `cleanup` closes."""
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    cleanup.enter_context(process)
    cleanup.callback(process.kill)
    return process


def get_status(target):
    return json.loads(run_successfully("status", target, "--json"))


def list_names(directory):
    return {path.name for path in directory.iterdir()}


def read_directory(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def export_files(url, output_directory, *options):
    """Returns the unchanged content of each file of the volume, by name."""
    run_successfully("export", url, output_directory, "--keep-wal", *options)
    return read_directory(output_directory)


def select_newest_point(url):
    """Returns the option that selects the newest restore point."""
    return "--at=" + json.loads(run_successfully("history", url, "--json"))[-1]["time"]


def generate_database_bytes(chunk_count, seed=0, chunk_bytes=CHUNK_BYTES):
    """Returns incompressible bytes that have the magic number of a DuckDB file."""
    content = bytearray(random.Random(seed).randbytes(HEADER_BYTES + chunk_count * chunk_bytes))
    content[8:12] = b"DUCK"
    content[4136:4144] = chunk_bytes.to_bytes(8, "little")
    return bytes(content)


def import_generated_file(url, directory, chunk_count):
    """Imports `directory / "x.duckdb"` with generated content, and returns that content."""
    content = generate_database_bytes(chunk_count)
    (directory / "x.duckdb").write_bytes(content)
    run_successfully("import", directory / "x.duckdb", url)
    return content


def create_database(path, statements, attach_options="READ_WRITE"):
    """Runs `statements` in a process that exits without a checkpoint, which leaves the WAL."""
    source = """
import duckdb, os, sys
connection = duckdb.connect(config={"autoinstall_known_extensions": False})
connection.execute(sys.argv[1])
os._exit(0)
"""
    path.parent.mkdir(exist_ok=True)
    quoted_path = str(path).replace("'", "''")
    preamble = "SET force_mbedtls_unsafe = 'true';" if "ENCRYPTION" in attach_options else ""
    script = f"{preamble} ATTACH '{quoted_path}' AS db ({attach_options}); USE db; {statements}"
    subprocess.run([sys.executable, "-c", source, script], check=True)


def list_log_keys(store):
    """Returns the keys of the log objects, largest object first."""
    sizes = store.list_objects("volume/logs/")
    return sorted(sizes, key=sizes.get, reverse=True)


def backdate_lease_markers(store, url):
    """Makes it look as if a collector on another machine had stored the markers in 1970."""
    for key in store.list_objects(url.removeprefix(store.get_url("")) + "/leases/"):
        for marker_key in store.list_objects(key.replace("leases/", "probes/")):
            store.put_object(marker_key, store.get_object(marker_key).split()[0] + b" 0 0 other")


def flip_bits(content, offsets, mask=0xFF):
    """Returns `content` with the bits of `mask` inverted in the byte at each of `offsets`."""
    damaged = bytearray(content)
    for offset in offsets:
        damaged[offset] ^= mask
    return bytes(damaged)


def invert_byte(store, key, offset):
    store.put_object(key, flip_bits(store.get_object(key), [offset]))
