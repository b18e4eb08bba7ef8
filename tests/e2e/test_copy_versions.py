"""On a copy, a request with a `min_version` of any related volume sees that commit or fails."""

import duckdb
import pytest

import pailfs
from e2e.commands import export_files, run_successfully
from extension.attachments import attach_volume
from testkit.mount import get_previous_release_binary, run_pailfs
from testkit.programs import get_first_format_2_binary


@pytest.fixture
def target(store):
    return store.get_url("target")


def insert_row(writer):
    """Returns the version of the commit."""
    writer.execute("INSERT INTO items SELECT max(#1) + 1 FROM items")
    return writer.version


def count_rows_at(reader, min_version):
    return reader.execute("SELECT count(*) FROM items", min_version=min_version).fetchone()[0]


def assert_refusal(reader, min_version):
    with pytest.raises(pailfs.StaleSnapshotError, match=f"min_version={min_version}"):
        count_rows_at(reader, min_version)


def test_running_readers_accept_only_the_copied_versions(
    url, target, writer, open_reader, cleanup, tmp_path
):
    run_successfully("snapshot", "create", url, "first")
    first_version = writer.version
    run_successfully("copy", url, target)
    reader, sql_reader = open_reader(target), attach_volume(target, tmp_path / "sql")
    sql_reader = cleanup.enter_context(sql_reader)
    for row_count in range(2, 6):
        version = insert_row(writer)
        assert_refusal(reader, version)
        with pytest.raises(duckdb.Error, match=f"below min_version={version}"):
            sql_reader.execute("SELECT pailfs_wait_for_version('db', ?)", [version]).fetchall()
        run_successfully("copy", url, target)
        assert count_rows_at(reader, version) == row_count
        sql_reader.execute("SELECT pailfs_wait_for_version('db', ?)", [version]).fetchall()
        assert sql_reader.execute("SELECT count(*) FROM items").fetchall() == [(row_count,)]
    with reader.cursor() as cursor:
        own_version = cursor.version
    assert own_version < 2**53
    assert count_rows_at(reader, own_version) == 5
    assert_refusal(reader, own_version + 1000)
    assert_refusal(open_reader(url), own_version)

    run_successfully("copy", url, target, "--snapshot=first")
    reader.cursor(max_staleness=0).close()
    assert count_rows_at(reader, first_version) == 1
    assert_refusal(reader, version)


def test_target_with_its_own_writer_refuses_later_versions_of_the_source(
    url, target, writer, open_reader, open_writer
):
    copied_version = insert_row(writer)
    run_successfully("copy", url, target)
    reader, clone = open_reader(target), open_writer(target)
    own_version = [insert_row(clone) for _ in range(10)][-1]
    assert count_rows_at(reader, own_version) == count_rows_at(reader, copied_version) == 12
    assert_refusal(reader, insert_row(writer))


def test_copy_of_a_copy_knows_the_versions_of_both_sources(
    store, url, target, writer, open_reader, open_writer
):
    last_url, copied_version = store.get_url("last"), insert_row(writer)
    run_successfully("copy", url, target)
    with open_writer(target) as clone:
        clone_version = insert_row(clone)
    run_successfully("copy", target, last_url)
    reader = open_reader(last_url)
    assert count_rows_at(reader, copied_version) == count_rows_at(reader, clone_version) == 3
    with open_writer(target) as clone:
        clone_version = insert_row(clone)
    assert_refusal(reader, clone_version)
    assert_refusal(reader, insert_row(writer))

    store.delete_object("target/manifest")
    run_successfully("repair", target)
    run_successfully("copy", target, last_url)
    assert count_rows_at(reader, clone_version) == count_rows_at(reader, copied_version) == 4


def test_replacements_change_the_accepted_versions(
    url, target, writer, open_reader, open_writer, tmp_path
):
    with open_writer(target) as other:
        other.execute("CREATE TABLE items AS SELECT 1")
        for _ in range(10):
            insert_row(other)
    export_files(target, tmp_path / "other")
    reader, copied_version = open_reader(target), insert_row(writer)
    run_successfully("copy", url, target, "--replace")
    reader.cursor(max_staleness=0).close()
    assert count_rows_at(reader, copied_version) == 2
    assert_refusal(reader, insert_row(writer))

    run_successfully("snapshot", "create", target, "copied")
    run_successfully("import", *(tmp_path / "other").iterdir(), target, "--replace")
    reader.cursor(max_staleness=0).close()
    assert_refusal(reader, copied_version)
    run_successfully("restore", target, "copied")
    assert count_rows_at(reader, copied_version) == 2


@pytest.mark.requires("previous-release")
@pytest.mark.parametrize("is_format_1", [False, True])
def test_repeat_without_changes_renumbers_the_target_of_an_earlier_release(
    url, target, writer, open_reader, start_mount, is_format_1
):
    if is_format_1:
        start_mount("old", url=target, writer=True, binary=get_previous_release_binary()).unmount()
    for _ in range(4):
        copied_version = insert_row(writer)
        run_pailfs("copy", url, target, binary=get_first_format_2_binary()).check_returncode()
    assert "0 B changed" in run_successfully("copy", url, target)
    reader = open_reader(target)
    assert_refusal(reader, insert_row(writer))
    if is_format_1:
        # That format cannot store the source's version.
        assert_refusal(reader, copied_version)
    else:
        assert count_rows_at(reader, copied_version) == 5
