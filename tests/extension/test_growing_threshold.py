"""When random index keys postpone a checkpoint."""

import pytest

from extension.attachments import create_attach_function, get_status  # noqa: F401

MEBIBYTE = 1 << 20
INITIAL_ROW_COUNT = 400_000
BATCH_ROW_COUNT = 10_000
# Long keys make the index large with few rows. A batch has 2.6 MB of WAL.
INSERT_KEYS = "INSERT INTO items SELECT repeat(md5(range::VARCHAR), 8) FROM range({}, {})"


@pytest.mark.parametrize(
    ("setting", "min_mebibytes", "max_mebibytes"),
    [
        ("RESET pailfs_max_wal_size", 12, 19),
        ("SET pailfs_max_wal_size = '96MiB'", 20, 27),
    ],
    ids=["default_limit", "raised_limit"],
)
def test_threshold_grows_only_to_a_quarter_of_the_wal_limit(
    store, attach, setting, min_mebibytes, max_mebibytes
):
    """Readers hold the WAL in memory, and have been sized for its limit."""
    store.set_network(bandwidth=0)
    writer = attach("writer", writer=True, config={"memory_limit": "2GB"})
    writer.execute(f"""CREATE TABLE items (key VARCHAR PRIMARY KEY);
        {INSERT_KEYS.format(0, INITIAL_ROW_COUNT)}; CHECKPOINT; {setting}""")
    # The writer measures the growth of its index buffers from the first commit on.
    writer.execute(INSERT_KEYS.format(-1, 0))
    wal_sizes = []
    for start in range(INITIAL_ROW_COUNT, INITIAL_ROW_COUNT + 140_000, BATCH_ROW_COUNT):
        writer.execute(INSERT_KEYS.format(start, start + BATCH_ROW_COUNT))
        files = get_status(writer)["daemon"]["files"]
        wal_sizes.append(sum(size for name, size in files.items() if ".wal" in name))
    assert min_mebibytes < max(wal_sizes) / MEBIBYTE < max_mebibytes
