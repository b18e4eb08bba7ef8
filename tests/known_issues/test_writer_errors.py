"""Valid commits and opens that a writer refuses."""

import shutil

import pytest

import pailfs
from e2e.commands import create_database, run_successfully
from e2e.support import count_rows
from e2e.test_store_limits import start_gateway  # noqa: F401
from extension.attachments import fetch_row
from known_issues.symptoms import KNOWN_ISSUE, report_matching_error, report_symptom_if
from testkit.aws_mocks import forward_request
from testkit.mount import get_pailfs_binary
from testkit.programs import get_last_format_2_binary

pytestmark = KNOWN_ISSUE


def test_large_commit_is_split_for_the_body_limit_of_a_gateway(store, start_gateway, open_writer):  # noqa: F811
    def handle_request(request):
        if len(request.body) > 1 << 20:
            return 413, {}, "<html>Request Entity Too Large</html>"
        return forward_request(request, store.get_endpoint())

    start_gateway(handle_request)
    writer = open_writer().execute("CREATE TABLE items (id UBIGINT)")
    with report_matching_error("size limit .*HTTP 413"):
        writer.execute("INSERT INTO items SELECT hash(range) FROM range(500_000)")
    assert count_rows(writer) == 500_000


def test_update_of_a_column_outside_a_check_conflicts_with_no_other(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE items (low INT, high INT, price INT, stock INT, CHECK (low <= high));
        INSERT INTO items VALUES (1, 2, 0, 0); BEGIN; UPDATE items SET price = 1
    """)
    with report_matching_error("[Cc]onflict"):
        writer.cursor().execute("UPDATE db.items SET stock = 1")
        writer.execute("COMMIT")
    assert fetch_row(writer, "SELECT price, stock FROM items") == (1, 1)


def test_imported_file_with_a_shadowed_indexed_field_is_attached(attach, url, tmp_path):
    statements = """
        CREATE TABLE event (key INT, event STRUCT(id INT));
        CREATE INDEX by_id ON event ((event.id)); INSERT INTO event VALUES (1, row(1));
        ALTER TABLE event ADD id INT[]; CHECKPOINT
    """
    create_database(tmp_path / "x.duckdb", statements)
    run_successfully("import", tmp_path / "x.duckdb", url)
    with report_matching_error("Invalid type for index key"):
        assert count_rows(attach("writer", writer=True), "event") == 1


def test_own_takeover_outlasts_other_writers_in_format_2(store, attach, start_mount, monkeypatch):
    """A manifest records only 16 replaced writers."""
    monkeypatch.setenv("PAILFS_NEW_VOLUME_FORMAT", "2")
    monkeypatch.setenv("PAILFS_INITIAL_RETENTION", "0s")
    store.set_network(latency_ms=(0, 0))
    with attach("old", writer=True):
        attach("old", writer=True, takeover=True).execute("CREATE TABLE items (id INT)").close()
    for index in range(18):
        start_mount(f"writer-{index}", writer=True).unmount()
    with report_matching_error("takeover=true"):
        attach("old", writer=True)


@pytest.mark.requires("last-format-2-release")
def test_first_attach_follows_a_replacement_of_the_binary(url, start_python, monkeypatch, tmp_path):
    """The earlier release stands for any binary whose options differ from the extension's."""
    binary = tmp_path / "bin/pailfs"
    binary.parent.mkdir()
    binary.symlink_to(get_pailfs_binary())
    shutil.copy(pailfs.get_extension_path(), binary.parent)
    monkeypatch.setenv("PAILFS_BINARY", str(binary))
    process = start_python("""
        import duckdb
        connection = duckdb.connect(config={"allow_unsigned_extensions": True})
        connection.load_extension(pailfs.get_extension_path())
        print("loaded")
        input()
        try:
            connection.execute(f"ATTACH 'pailfs:{url}' AS db (writer true); DETACH db")
            print("attached")
        except duckdb.Error as error:
            print(repr(error))
    """)
    assert process.read_line() == "loaded"
    binary.unlink()
    binary.symlink_to(get_last_format_2_binary())
    process.send_line()
    output = process.read_line()
    report_symptom_if("unexpected argument" in output, output)
    assert output == "attached"
