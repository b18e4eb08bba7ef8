"""Prints a total whenever its table changes, from an asyncio program that does not poll.

Usage: python live_totals.py s3://bucket/shipments
"""

import asyncio
import sys
from collections.abc import AsyncIterator

import pailfs


def count_shipments(reader: pailfs.Reader, min_version: int) -> tuple[int, int]:
    """Returns the version of a snapshot, and its number of shipments."""
    # Unlike a cursor's `execute`, this repeats the query if the daemon is killed.
    with reader.execute("SELECT count(*) FROM shipments", min_version=min_version) as cursor:
        [(shipment_count,)] = cursor.fetchall()
        return cursor.version, shipment_count


async def watch_shipments(reader: pailfs.Reader) -> AsyncIterator[int]:
    """Yields the number of shipments now, and after each change of their table.

    Each wait occupies a thread, so a server runs one watcher and sends its results to all clients.
    """
    version = 0
    while True:
        version, shipment_count = await asyncio.to_thread(count_shipments, reader, version)
        yield shipment_count
        has_changed = False
        while not has_changed:
            if change := await asyncio.to_thread(reader.wait_for_change, version):
                version = change.version
                has_changed = change.tables is None or "main.shipments" in change.tables


async def print_totals(url: str) -> None:
    # After Ctrl-C, closing the reader ends the wait, whose thread `asyncio.run` joins.
    with await asyncio.to_thread(pailfs.open_reader, url) as reader:
        async for shipment_count in watch_shipments(reader):
            print(f"{shipment_count} shipments", flush=True)


if __name__ == "__main__":
    asyncio.run(print_totals(sys.argv[1]))
