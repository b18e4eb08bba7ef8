"""The recipes of docs/backup.md lose no row if a step fails or is repeated."""

import shlex
import sys

import pytest
from markdown_it import MarkdownIt

import pailfs
from e2e.commands import run_program, run_successfully
from e2e.test_documentation import SHELL
from e2e.test_erasure import URL, read_recipe
from testkit.mount import REPOSITORY_ROOT

QUERY = "SELECT destination FROM shipments ORDER BY ALL"
INSERTION_SOURCE = f"""import pailfs
pailfs.open_writer("{URL}").execute("INSERT INTO shipments VALUES ('Turin')").close()"""


@pytest.fixture
def shipments_writer(store, open_writer):
    store.s3.create_bucket(Bucket="bucket")
    statement = "CREATE TABLE shipments AS SELECT unnest(['Lyon', 'Oslo', 'Oslo']) AS destination"
    return open_writer(URL, database="shipments.duckdb").execute(statement)


def read_undo_recipe():
    tokens = MarkdownIt().parse((REPOSITORY_ROOT / "docs/backup.md").read_text())
    [source] = [token.content for token in tokens if "old.shipments" in token.content]
    return source


def read_destinations():
    with pailfs.open_reader(URL) as reader:
        return [destination for (destination,) in reader.execute(QUERY).fetchall()]


@pytest.mark.parametrize("constraint", ["", "PRIMARY KEY"])
def test_return_of_deleted_rows_keeps_later_changes_and_can_be_repeated(
    store, open_writer, constraint
):
    store.s3.create_bucket(Bucket="bucket")
    with open_writer(URL) as writer:
        writer.execute(f"""
            CREATE TABLE shipments (id INTEGER {constraint}, destination TEXT);
            INSERT INTO shipments VALUES (1, 'Lyon'), (2, 'Oslo'), (3, 'Oslo'), (4, 'Bern')""")
        source = read_undo_recipe().replace("at=now", f"at_version={writer.version}")
        writer.execute("""
            DELETE FROM shipments WHERE id < 4;
            UPDATE shipments SET destination = 'Rome';
            INSERT INTO shipments VALUES (5, 'Turin')""")
    for _ in range(2):
        run_program(sys.executable, "-c", source)
        assert read_destinations() == ["Lyon", "Oslo", "Oslo", "Rome", "Turin"]


def test_return_of_deleted_rows_runs_as_printed(store, open_writer):
    store.s3.create_bucket(Bucket="bucket")
    with open_writer(URL) as writer:
        writer.execute("CREATE TABLE shipments AS SELECT 1 AS id, 'Lyon' AS destination")
    run_program(sys.executable, "-c", read_undo_recipe())
    assert read_destinations() == ["Lyon"]


def test_erasure_keeps_the_volume_if_its_rewrite_has_failed(shipments_writer):
    shipments_writer.close()
    python_source, shell_source = read_recipe()
    with pytest.raises(AssertionError, match="absent"):
        run_program(sys.executable, "-c", python_source.replace("TO clean", "TO absent"))
    run_program(*SHELL, f"set +e\n{shell_source}")
    assert read_destinations() == ["Oslo", "Oslo"]


def test_erasure_can_be_repeated_after_the_deletion_of_the_volume(shipments_writer):
    shipments_writer.close()
    python_source, shell_source = read_recipe()
    run_program(sys.executable, "-c", python_source)
    run_successfully("delete", URL, "--yes")
    run_program(*SHELL, shell_source)
    assert read_destinations() == ["Oslo", "Oslo"]


def test_erasure_keeps_a_commit_that_has_followed_its_rewrite(shipments_writer, open_writer):
    shipments_writer.close()
    python_source, shell_source = read_recipe()
    run_program(sys.executable, "-c", python_source)
    open_writer(URL).execute("INSERT INTO shipments VALUES ('Turin')").close()
    run_program(*SHELL, f"set +e\n{shell_source}")
    assert read_destinations() == ["Oslo", "Oslo", "Turin"]


def test_erasure_keeps_a_commit_from_during_its_rewrite(shipments_writer):
    shipments_writer.close()
    python_source, shell_source = read_recipe()
    copy_statement = 'TO clean")\n'
    assert copy_statement in python_source
    insertion = f"    subprocess.run([sys.executable, '-c', {INSERTION_SOURCE!r}], check=True)\n"
    python_source = python_source.replace(copy_statement, copy_statement + insertion)
    run_program(sys.executable, "-c", f"import subprocess, sys\n{python_source}")
    run_program(*SHELL, f"set +e\n{shell_source}")
    assert read_destinations() == ["Oslo", "Oslo", "Turin"]


def test_erasure_keeps_a_commit_from_during_its_verification(shipments_writer):
    shipments_writer.close()
    python_source, shell_source = read_recipe()
    run_program(sys.executable, "-c", python_source)
    insertion = shlex.join([sys.executable, "-c", INSERTION_SOURCE])
    wrapper = f'pailfs() {{ if [[ $1 == verify ]]; then {insertion}; fi; command pailfs "$@"; }}'
    run_program(*SHELL, f"set +e\n{wrapper}\n{shell_source}")
    assert read_destinations() == ["Oslo", "Oslo", "Turin"]


def test_erasure_keeps_a_commit_that_follows_its_last_status(shipments_writer):
    shipments_writer.close()
    python_source, shell_source = read_recipe()
    run_program(sys.executable, "-c", python_source)
    insertion = shlex.join([sys.executable, "-c", INSERTION_SOURCE])
    wrapper = f'pailfs() {{ if [[ $1 == snapshot ]]; then {insertion}; fi; command pailfs "$@"; }}'
    run_program(*SHELL, f"set +e\n{wrapper}\n{shell_source}")
    assert read_destinations() == ["Oslo", "Oslo", "Turin"]
