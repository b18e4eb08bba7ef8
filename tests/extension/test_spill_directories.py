"""Each instance has a private spill directory, which others remove only after it was killed."""

import os
import shutil
import stat
from pathlib import Path

import duckdb
import pytest

from extension.attachments import fetch_row
from extension.test_host_statements import install_config  # noqa: F401

CONFIG = {"memory_limit": "16MB", "threads": 1}
ROW_COUNT = 3_000_000
CREATE_TABLE = f"CREATE OR REPLACE TEMP TABLE ids AS SELECT range AS id FROM range({ROW_COUNT})"
GET_DIRECTORY = "SELECT current_setting('temp_directory')"


@pytest.fixture(params=["package", "path"])
def connect_writer(request, url, open_writer, cleanup, install_config):  # noqa: F811
    def connect():
        if request.param == "package":
            return open_writer(config=CONFIG)
        path = f"pailfs:{url}?writer=true"
        return cleanup.enter_context(duckdb.connect(path, config=install_config | CONFIG))

    return connect


def spill_table(connection):
    """Returns the directory that has part of the table."""
    directory = Path(*fetch_row(connection.execute(CREATE_TABLE), GET_DIRECTORY))
    assert any(path.stat().st_size > 0 for path in directory.iterdir())
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700
    return directory


def check_table(connection):
    assert fetch_row(connection, "SELECT sum(id) FROM ids") == (sum(range(ROW_COUNT)),)


def test_open_removes_only_the_directories_of_dead_processes(connect_writer, start_python):
    def start_reader():
        process = start_python(f"""
            import pailfs
            cursor = pailfs.open_reader(url, config={CONFIG}).cursor().execute({CREATE_TABLE!r})
            print(cursor.execute({GET_DIRECTORY!r}).fetchone()[0])
            input()
        """)
        return process, Path(process.read_line())

    writer = connect_writer()
    directory = spill_table(writer)
    process, abandoned_directory = start_reader()
    process.kill()
    process.wait()
    assert abandoned_directory.exists()
    start_reader()
    assert not abandoned_directory.exists()
    assert any(directory.iterdir())
    check_table(writer)
    writer.close()
    assert not directory.exists()


def test_deletion_of_the_cache_directory_fails_no_spill(connect_writer):
    writer = connect_writer()
    cache_directory = Path(*fetch_row(writer, GET_DIRECTORY)).parent
    for _ in range(2):
        shutil.rmtree(cache_directory, ignore_errors=True)
        spill_table(writer)
        shutil.rmtree(cache_directory, ignore_errors=True)
        check_table(writer)
        writer.execute("DROP TABLE ids")


def test_read_only_home_spills_into_the_temporary_directory(connect_writer, monkeypatch, tmp_path):
    (tmp_path / "temporary").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "temporary"))
    # Not even root can create a directory in this one.
    monkeypatch.setenv("XDG_CACHE_HOME", os.devnull)
    assert spill_table(connect_writer()).parent == tmp_path / f"temporary/pailfs-{os.geteuid()}"


@pytest.mark.parametrize(
    "restriction", [{"enable_external_access": False}, {"lock_configuration": True}]
)
def test_restricted_instance_spills_and_cannot_move_its_directory(
    open_writer, tmp_path, restriction
):
    writer = open_writer(config=CONFIG | restriction)
    with pytest.raises(duckdb.Error, match="temp_directory"):
        fetch_row(writer, f"SELECT pailfs_set_spill_directory('{tmp_path / 'other'}')")
    assert not (tmp_path / "other").exists()
    spill_table(writer)
