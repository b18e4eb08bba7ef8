"""What is checked before a volume is created."""

import pytest

from e2e.commands import export_files, import_generated_file
from e2e.support import read_bucket, write_file

MISTAKEN_PREFIXES = [
    ("new/shop.duckdb", "use a URL such as s3://test-bucket/new/shop"),
    ("v?region=x", "has no query or fragment"),
]


@pytest.mark.parametrize(("prefix", "message"), MISTAKEN_PREFIXES)
def test_url_with_a_file_name_or_a_query_creates_nothing(store, start_mount, prefix, message):
    with pytest.raises(RuntimeError, match=message):
        start_mount("writer", url=store.get_url(prefix), writer=True)
    assert store.list_objects() == {}


@pytest.mark.parametrize("prefix", [prefix for prefix, _ in MISTAKEN_PREFIXES])
def test_existing_volume_with_such_a_url_opens(store, url, start_mount, tmp_path, prefix):
    content = import_generated_file(url, tmp_path, 2)
    for key, body in read_bucket(store).items():
        store.put_object(prefix + key.removeprefix("volume"), body)
    write_file(start_mount("writer", url=store.get_url(prefix), writer=True).latest / "y", b"y")
    files = export_files(store.get_url(prefix), tmp_path / "export")
    assert files == {"x.duckdb": content, "y": b"y"}


def test_store_that_lets_no_conditional_write_win_is_refused(store, start_mount):
    if store.kind != "emulator":
        store.add_rule("error", method="PUT", key_contains="probes/", status=412)
    else:
        store.set_conditions("reject_if_match")
    with pytest.raises(RuntimeError, match="0 of 8 conflicting conditional writes succeeded"):
        start_mount("writer", writer=True)
    assert store.list_objects() == {}
