"""Changes and reads the generated database of the tests of branches."""

from e2e.commands import (
    CHUNK_BYTES,
    HEADER_BYTES,
    export_files,
    generate_database_bytes,
    run_successfully,
)


def replace_chunks(url, directory, content, indexes, seed):
    """Imports `content` with new bytes in the chunks at `indexes`, and returns the result."""
    changed, other = bytearray(content), generate_database_bytes(max(indexes) + 1, seed)
    for index in indexes:
        start = HEADER_BYTES + index * CHUNK_BYTES
        changed[start : start + CHUNK_BYTES] = other[start : start + CHUNK_BYTES]
    (directory / "x.duckdb").write_bytes(changed)
    run_successfully("import", directory / "x.duckdb", url, "--replace")
    return bytes(changed)


def export_database(url, tmp_path, *options):
    output_directory = tmp_path / f"export-{len(list(tmp_path.glob('export-*')))}"
    return export_files(url, output_directory, *options)["x.duckdb"]
