"""Generated inputs. They are kept in the work directory, so that a rerun starts at once."""

import fcntl
import hashlib
import inspect
import shutil
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import duckdb

from benchmarks.context import DUCKDB_THREAD_COUNT, Context, Options
from zinfandel import ingest, workload
from zinfandel.workload import DATABASE_FILE_NAME, KeyType

TPCH_TABLES = ("customer", "orders", "lineitem")
TPCH_FILE_NAME = "tpch.duckdb"
_TPCH_SCALE_FACTOR = 5
_TPCH_GENERATOR = "tpchgen-cli==4.0.0"


def prepare_directory(options: Options, name: str, generate: Callable[[Path], object]) -> Path:
    """Return the directory `name` in the work directory, filled once by `generate`."""
    directory = options.work_directory / name
    marker = directory / "complete"
    with (options.work_directory / f"{name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not marker.exists():
            print(f"Preparing {directory}", file=sys.stderr)
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir()
            generate(directory)
            marker.touch()
    return directory


def prepare_virtual_environment(options: Options, *requirements: str) -> Path:
    """Return a Python virtual environment that has `requirements`."""

    def install_requirements(directory: Path) -> None:
        subprocess.run([sys.executable, "-m", "venv", directory], check=True)
        subprocess.run([directory / "bin/pip", "install", "--quiet", *requirements], check=True)

    name = "venv-" + "-".join(requirements).replace("==", "-")
    return prepare_directory(options, name, install_requirements)


def prepare_zinfandel_database(
    options: Options, row_count: int, key_type: KeyType, *writer_arguments: str
) -> Path:
    """Return a checkpointed Zinfandel database with `row_count` shipments."""

    def load_database(directory: Path) -> None:
        command = [sys.executable, "-m", "zinfandel", "write", str(directory / DATABASE_FILE_NAME)]
        command += [f"--initial-rows={row_count}", f"--key-type={key_type}", "--commits=0"]
        command += [*writer_arguments, "--name=loader"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    generator = inspect.getsource(ingest) + inspect.getsource(workload) + duckdb.__version__
    generator += " ".join(writer_arguments)
    name = f"zinfandel-{key_type}-{row_count}-{hashlib.sha256(generator.encode()).hexdigest()[:8]}"
    return prepare_directory(options, name, load_database) / DATABASE_FILE_NAME


def prepare_sql_database(options: Options, name: str, statements: list[str]) -> Path:
    """Return a checkpointed database that `statements` have filled."""
    script = ";".join(statements)

    def load_database(directory: Path) -> None:
        config = {"threads": str(DUCKDB_THREAD_COUNT)}
        with duckdb.connect(directory / DATABASE_FILE_NAME, config={**config}) as connection:
            connection.execute(script)

    digest = hashlib.sha256((script + duckdb.__version__).encode()).hexdigest()[:8]
    return prepare_directory(options, f"{name}-{digest}", load_database) / DATABASE_FILE_NAME


def copy_zinfandel_database(
    context: Context, row_count: int, key_type: KeyType, *, with_local: bool = True
) -> dict[str, str]:
    """Put one database in a volume and in a local file. Return the target of each subject.

    The volume is filled by the store client `writer`, whose cache therefore starts warm.
    """
    source = prepare_zinfandel_database(context.options, row_count, key_type)
    url = context.store.get_url("zinfandel")
    context.upload_database(source, url, "writer")
    if not with_local:
        return {"pailfs": url}
    return {"pailfs": url, "local": str(shutil.copy(source, context.directory))}


def get_tpch_scale_factor(options: Options) -> float:
    """Return the TPC-H scale factor for `options.scale`."""
    return round(_TPCH_SCALE_FACTOR * options.scale, 6)


def prepare_tpch_directory(options: Options) -> Path:
    """Return a directory with `TABLE.parquet` for each of `TPCH_TABLES`, and `TPCH_FILE_NAME`."""
    scale_factor = get_tpch_scale_factor(options)

    def generate_tables(directory: Path) -> None:
        generator = prepare_virtual_environment(options, _TPCH_GENERATOR) / "bin/tpchgen-cli"
        arguments = [f"--scale-factor={scale_factor}", f"--tables={','.join(TPCH_TABLES)}"]
        subprocess.run([generator, "parquet", "--quiet", *arguments], cwd=directory, check=True)
        with duckdb.connect(directory / TPCH_FILE_NAME) as connection:
            connection.execute(";".join(build_tpch_load_statements(directory)))

    return prepare_directory(options, f"tpch-{scale_factor:g}", generate_tables)


def prepare_tpch_database(options: Options, duckdb_version: str) -> Path:
    """Return the TPC-H database as written by `duckdb_version`, which may not read newer files."""
    source_directory = prepare_tpch_directory(options)

    def load_tables(directory: Path) -> None:
        python = prepare_virtual_environment(options, f"duckdb=={duckdb_version}") / "bin/python"
        program = "import duckdb, sys; duckdb.connect(sys.argv[1]).execute(sys.argv[2]).close()"
        statements = ";".join(build_tpch_load_statements(source_directory))
        subprocess.run([python, "-c", program, directory / TPCH_FILE_NAME, statements], check=True)

    name = f"{source_directory.name}-duckdb-{duckdb_version}"
    return prepare_directory(options, name, load_tables) / TPCH_FILE_NAME


def build_tpch_load_statements(directory: Path) -> list[str]:
    """Return statements that create `TPCH_TABLES` from the Parquet files in `directory`."""
    return [
        f"CREATE TABLE {table} AS FROM {ingest.quote_string(f'{directory}/{table}.parquet')}"
        for table in TPCH_TABLES
    ]
