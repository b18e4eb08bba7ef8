# DuckDB 2.0.1: a checkpoint starts beside a running DELETE, and then waits for it.
#
# Beside an UPDATE, CHECKPOINT fails at once. A DELETE has its table's lock, but no key of the
# checkpoint lock, so the checkpoint waits for that table without a timeout.
#
# Expected: ended
# Actual:   waiting
#
# Workaround: extension/cpp/writer/blocking_deletes.hpp

import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

import duckdb

CONFIG: dict[str, Any] = {"autoinstall_known_extensions": False, "threads": 1}
has_changed_rows, is_released = threading.Event(), threading.Event()


def block_at_last_row(row_id: int) -> bool:
    if row_id == 99_999:
        has_changed_rows.set()
        is_released.wait()
    return True


def run_checkpoint_beside(statement: str) -> str:
    has_changed_rows.clear()
    is_released.clear()
    with (
        tempfile.TemporaryDirectory() as directory,
        duckdb.connect(f"{directory}/x.duckdb", config=CONFIG) as connection,
        ThreadPoolExecutor() as pool,
    ):
        connection.create_function("block_at_last_row", block_at_last_row, side_effects=True)
        connection.execute("CREATE TABLE items AS SELECT range AS id FROM range(100_000)")
        pool.submit(connection.cursor().execute, f"{statement} WHERE block_at_last_row(id)")
        has_changed_rows.wait()
        has_ended = wait([pool.submit(connection.cursor().execute, "CHECKPOINT")], timeout=5).done
        is_released.set()
    return "ended" if has_ended else "waiting"


print("expected:", run_checkpoint_beside("UPDATE items SET id = 0"))
print("actual:  ", run_checkpoint_beside("DELETE FROM items"))
