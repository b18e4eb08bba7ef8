"""The ways to reach a database, and running timed SQL on each in a new process."""

import contextlib
import sys
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal
from urllib.parse import urlsplit

import pailfs
from benchmarks.context import DUCKDB_THREAD_COUNT, Context
from benchmarks.datasets import prepare_virtual_environment
from benchmarks.sql_worker import SqlWorker
from testkit.child_process import ChildProcess
from zinfandel.ingest import quote_string
from zinfandel.process import wait_for_mount_exit

# The newest DuckDB versions for which PyPI has each extension.
HTTPFS_VERSION = "2.0.0"
DUCKLAKE_VERSION = "2.0.0"


@dataclass(frozen=True)
class Access:
    """How `sql_worker` opens a database: with a pailfs function, or with `attach_statement`."""

    client_name: str
    api_function: str = ""
    location: str = ""
    attach_statement: str = ""
    untimed_statements: Sequence[str] = ()
    python: str = sys.executable
    config: dict[str, Any] = field(default_factory=lambda: {"threads": DUCKDB_THREAD_COUNT})


@dataclass(frozen=True)
class SqlResult:
    """Times and rows of each statement. `read_bytes` counts what the process read from files."""

    open_seconds: float
    statement_seconds: list[float]
    rows: list[list[Any]]
    read_bytes: int
    mount_pid: int | None = None

    @property
    def total_seconds(self) -> float:
        """The time of the open and of all statements."""
        return self.open_seconds + sum(self.statement_seconds)


@contextlib.contextmanager
def open_sql_process(
    context: Context, access: Access, statements: Sequence[str], *, owns_mount: bool = True
) -> Iterator[SqlResult]:
    """Run `statements` in a new process, which keeps the database open during the block."""
    cache_directory = context.get_cache_directory(access.client_name)
    request = {**vars(access), "statements": statements, "cache_directory": str(cache_directory)}
    with ChildProcess(
        SqlWorker,
        timeout_seconds=None,
        python=access.python,
        environment=context.store.get_environment(access.client_name),
        working_directory=context.directory,
    ) as process:
        result = SqlResult(**process.call_method("run_request", request))
        yield result
        process.call_method("close_database")
    if owns_mount and result.mount_pid:
        wait_for_mount_exit(result.mount_pid)


def run_sql(context: Context, access: Access, statements: Sequence[str]) -> SqlResult:
    """Run `statements` in a new process, and close the database."""
    with open_sql_process(context, access, statements, owns_mount=False) as result:
        return result


def build_pailfs_access(client_name: str, role: Literal["reader", "writer"], url: str) -> Access:
    """Open `url` through the Python API."""
    return Access(client_name, api_function=f"open_{role}", location=url)


def build_extension_access(
    context: Context, client_name: str, role: Literal["reader", "writer"], url: str
) -> Access:
    """Attach `url` with plain SQL on the extension."""
    cache_directory = quote_string(str(context.get_cache_directory(client_name)))
    options = f"WRITER {role == 'writer'}, CACHE_DIRECTORY {cache_directory}"
    return Access(
        client_name,
        attach_statement=_build_attach(f"pailfs:{url}", options),
        untimed_statements=[f"LOAD {quote_string(pailfs.get_extension_path())}"],
        config={"threads": DUCKDB_THREAD_COUNT, "allow_unsigned_extensions": True},
    )


def build_local_access(path: Path, *, read_only: bool) -> Access:
    """Attach a local file."""
    return Access("local", attach_statement=_build_attach(str(path), f"READ_ONLY {read_only}"))


def build_httpfs_access(
    context: Context, client_name: str, url: str, version: str, thread_count: int
) -> Access:
    """Attach the database file that is the S3 object `url`."""
    attach = _build_attach(url, "READ_ONLY")
    return build_s3_access(context, client_name, attach, thread_count, version, ["httpfs"])


def build_ducklake_access(context: Context, client_name: str, thread_count: int) -> Access:
    """Attach a DuckLake whose data is in the bucket, and whose catalog is a local file."""
    data_path = quote_string(context.store.get_url("ducklake/"))
    attach = _build_attach(f"ducklake:{context.directory}/lake.db", f"DATA_PATH {data_path}")
    extensions = ["httpfs", "ducklake"]
    return build_s3_access(context, client_name, attach, thread_count, DUCKLAKE_VERSION, extensions)


def _build_attach(location: str, options: str) -> str:
    return f"ATTACH {quote_string(location)} AS db ({options}); USE db"


def build_s3_access(
    context: Context,
    client_name: str,
    attach_statement: str,
    thread_count: int,
    version: str,
    extensions: list[str],
) -> Access:
    """Run `attach_statement` on DuckDB `version`, with `extensions` and the store's keys."""
    packages = [f"duckdb-extension-{extension}=={version}" for extension in extensions]
    environment = prepare_virtual_environment(context.options, f"duckdb=={version}", *packages)
    statements = [
        f"LOAD {quote_string(str(path))}"
        for extension in extensions
        for path in environment.glob(f"lib/*/*/*/extensions/*/{extension}.duckdb_extension")
    ]
    variables = context.store.get_environment(client_name)
    statements.append(
        f"""CREATE SECRET (
            TYPE s3, URL_STYLE 'path', USE_SSL false, REGION '{variables["AWS_REGION"]}',
            ENDPOINT '{urlsplit(variables["AWS_ENDPOINT_URL"]).netloc}',
            KEY_ID '{variables["AWS_ACCESS_KEY_ID"]}',
            SECRET '{variables["AWS_SECRET_ACCESS_KEY"]}')"""
    )
    return Access(
        client_name,
        attach_statement=attach_statement,
        untimed_statements=statements,
        python=str(environment / "bin/python"),
        config={"threads": thread_count},
    )
