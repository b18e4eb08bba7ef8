"""Names that Azure changes cause no loss."""

import pytest

from e2e.commands import import_generated_file, run_expecting_error, run_successfully
from testkit.other_stores import BUCKET, run_azurite

pytestmark = pytest.mark.requires("azurite-blob")


def test_backslash_that_a_listing_changes_is_refused(monkeypatch, tmp_path):
    url = f"az://{BUCKET}/volume"
    with run_azurite(tmp_path) as environment:
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        import_generated_file(url, tmp_path, 1)
        assert "a backslash" in run_expecting_error("snapshot", "create", url, "a\\b")
        assert run_successfully("snapshot", "list", url) == ""
        assert "a backslash" in run_expecting_error("import", tmp_path / "x.duckdb", f"{url}2\\b")
        run_successfully("delete", url, "--yes")
        import_generated_file(url, tmp_path, 1)


def test_snapshot_name_with_a_final_period_is_refused(monkeypatch, tmp_path):
    url = f"az://{BUCKET}/volume"
    with run_azurite(tmp_path) as environment:
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        import_generated_file(url, tmp_path, 1)
        run_successfully("snapshot", "create", url, "v1")
        for command in (["snapshot", "create"], ["snapshot", "delete"], ["restore"]):
            assert "a final '.'" in run_expecting_error(*command, url, "v1.")
        assert "v1" in run_successfully("snapshot", "list", url)
