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
        assert "does not list" in run_expecting_error("snapshot", "create", url, "a\\b")
        assert run_successfully("snapshot", "list", url) == ""
        assert "a backslash" in run_expecting_error("import", tmp_path / "x.duckdb", f"{url}2\\b")
        run_successfully("delete", url, "--yes")
        import_generated_file(url, tmp_path, 1)
