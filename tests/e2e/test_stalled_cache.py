"""A disk cache that does not answer delays a read, and does not block it."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

from e2e.support import write_file


def test_read_falls_back_to_the_bucket_while_the_cache_disk_stalls(store, start_mount):
    content = random.Random(0).randbytes(2 * 1024 * 1024)  # Too large for the manifest to carry.
    write_file(start_mount("writer", writer=True).latest / "data", content)
    # The spill directory of a paused mount is a file system on which every read blocks.
    disk = start_mount("disk", url=store.get_url("disk"), writer=True)
    cache_directory = disk.latest.resolve() / "cache.tmp"
    first_reader = start_mount("first", cache_directory=cache_directory)
    assert (first_reader.latest / "data").read_bytes() == content
    first_reader.unmount()

    reader = start_mount("second", cache_directory=cache_directory)
    with (reader.latest / "data").open("rb", buffering=0) as file, ThreadPoolExecutor() as pool:
        assert file.read(4096) == content[:4096]
        assert reader.get_status()["cache"]["disk_hits"] > 0
        file.seek(-4096, os.SEEK_END)
        disk.pause()
        try:
            assert pool.submit(file.read, 4096).result(timeout=60) == content[-4096:]
        finally:
            disk.resume()
    assert reader.get_status()["cache"]["misses"] > 0
