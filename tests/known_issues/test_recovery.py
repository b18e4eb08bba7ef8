"""A selection by age after a step of the store's clock, and a table that `repair` cannot derive."""

import pytest

from e2e.commands import (
    export_files,
    generate_database_bytes,
    import_generated_file,
    list_log_keys,
    run_successfully,
)
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if
from testkit.mount import run_pailfs

pytestmark = KNOWN_ISSUE
BLOCK_BYTES = 16384


@pytest.mark.emulator_only
@pytest.mark.format_2
def test_age_ignores_a_step_of_the_clock_of_the_store(store, url, tmp_path):
    """Without a journal, as on another machine, the clocks of the writer are unknown."""
    import_generated_file(url, tmp_path, 1)
    store.set_clock_offset(2 * 60 * 60)
    result = run_pailfs("verify", url, "--at=1h")
    report_symptom_if(result.returncode == 0, "a version is selected before the volume existed")
    assert "no restore point at or before" in result.stderr


@pytest.mark.without_history
def test_repair_rebuilds_a_table_that_names_a_collected_object(store, tmp_path):
    url, path = store.get_url("volume"), tmp_path / "x.duckdb"
    path.write_bytes(content := generate_database_bytes(600, chunk_bytes=BLOCK_BYTES))
    run_successfully("import", path, url)
    [table_key], first_keys = store.list_objects("volume/tables/"), set(list_log_keys(store))
    # This replaces every chunk of the last log object, in a layer above the table.
    content = content[: -100 * BLOCK_BYTES] + content[-100 * BLOCK_BYTES :][::-1]
    path.write_bytes(content)
    run_successfully("import", path, url, "--replace")
    run_successfully("gc", url)
    assert first_keys - set(list_log_keys(store)) and store.list_objects(table_key)
    store.delete_object(table_key)
    result = run_pailfs("repair", url)
    report_symptom_if(result.returncode == 1 and "tables/" in result.stdout, result.stderr)
    assert export_files(url, tmp_path / "out") == {path.name: content}
