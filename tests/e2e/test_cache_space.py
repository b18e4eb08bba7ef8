"""The disk cache shares its disk and its directory, and holds only what a version refers to."""

import os
import random
import shutil
import subprocess

import pytest

from e2e.disk_space import fill_disk, get_cache_usage
from e2e.support import is_mounted, wait_until, write_file
from testkit.mount import run_pailfs

MIB = 2**20
DISK_BYTES = 256 * MIB
# Less than the files, so that reads reach the disk cache.
SMALL_MEMORY = "--memory-limit=16MiB"


@pytest.fixture
def disk(cleanup, tmp_path):
    """An ext4 file system, on which a new directory needs a free block."""
    image, path = tmp_path / "disk.img", tmp_path / "disk"
    path.mkdir()
    image.touch()
    os.truncate(image, DISK_BYTES)
    cleanup.callback(image.unlink)
    if not shutil.which("mkfs.ext4"):
        pytest.skip("needs mkfs.ext4")
    subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", image], check=True)
    if subprocess.run(["mount", "-o", "loop", image, path]).returncode:
        pytest.skip("needs permission to mount a loop device")
    cleanup.callback(subprocess.run, ["umount", "--lazy", path], check=True)
    return path


def generate_content(seed, size_mib):
    return b"".join(random.Random(f"{seed}-{index}").randbytes(MIB) for index in range(size_mib))


def check_content(path, expected):
    is_equal = path.read_bytes() == expected
    assert is_equal


def count_misses(mount, path, expected):
    """Returns the number of cache misses in one read of `path`."""
    initial_count = mount.get_status()["cache"]["misses"]
    check_content(path, expected)
    return mount.get_status()["cache"]["misses"] - initial_count


def get_refreshed_path(mount, name="data"):
    return (mount.mountpoint / "refresh").resolve() / name


def test_cache_leaves_a_reserve_and_returns_space_to_other_programs(start_mount, disk):
    reserve_bytes = shutil.disk_usage(disk).total // 10
    content = generate_content(0, 280)
    writer = start_mount("writer", writer=True, cache_directory=disk)
    write_file(writer.latest / "data", content)
    assert shutil.disk_usage(disk).free >= reserve_bytes
    assert get_cache_usage(disk) > DISK_BYTES / 2

    while get_cache_usage(disk) > 2 * reserve_bytes:
        fill_disk(disk)
        wait_until(lambda: shutil.disk_usage(disk).free >= reserve_bytes * 0.95)
    check_content(writer.latest / "data", content)

    (disk / "filler").unlink()
    wait_until(
        lambda: (
            count_misses(writer, writer.latest / "data", content) > 0
            and get_cache_usage(disk) > DISK_BYTES / 2
        )
    )


@pytest.mark.parametrize("existing_path", ["", "cache", "cache/chunks"])
def test_reader_starts_on_a_full_disk_and_caches_once_there_is_space(
    start_mount, url, cleanup, disk, tmp_path, existing_path
):
    content = generate_content(0, 24)
    write_file(start_mount("writer", writer=True).latest / "data", content)
    (disk / existing_path).mkdir(parents=True, exist_ok=True)
    fill_disk(disk)
    mountpoint, cache_directory = tmp_path / "reader", disk / "cache"
    result = run_pailfs("mount", url, mountpoint, f"--cache-dir={cache_directory}", SMALL_MEMORY)
    assert result.returncode == 0, result.stderr
    cleanup.callback(lambda: is_mounted(mountpoint) and run_pailfs("unmount", mountpoint))
    check_content(mountpoint / "latest/data", content)
    assert "No space left on device" in (mountpoint / "status.json").read_text()

    def read_and_get_usage():
        check_content(mountpoint / "latest/data", content)
        return get_cache_usage(cache_directory)

    (disk / "filler").unlink()
    wait_until(lambda: read_and_get_usage() >= len(content))
    assert run_pailfs("unmount", mountpoint).returncode == 0
    log_path = cache_directory / "pailfs.log"
    wait_until(lambda: log_path.exists() and "unmounted" in log_path.read_text())


def test_superseded_chunks_are_dropped_and_referenced_ones_stay(start_mount):
    writer = start_mount("writer", writer=True, options=[SMALL_MEMORY])
    first_content, shared_content = generate_content("first", 8), generate_content("shared", 8)
    write_file(writer.latest / "data", first_content)
    write_file(writer.latest / "original", shared_content)
    write_file(writer.latest / "copy", shared_content)
    reader = start_mount("reader", options=[SMALL_MEMORY])
    held_path = get_refreshed_path(reader)
    check_content(held_path.with_name("original"), shared_content)
    (writer.latest / "original").unlink()
    unsynced_content = generate_content("unsynced", 8)

    with held_path.open("rb"), (writer.latest / "unsynced").open("wb", buffering=0) as unsynced:
        check_content(held_path, first_content)
        unsynced.write(unsynced_content)
        for generation in range(20):
            content = generate_content(generation, 8)
            write_file(writer.latest / "data", content)
            check_content(get_refreshed_path(reader), content)
        # Each mount refers to three distinct contents of 8 MiB.
        for mount in (writer, reader):
            wait_until(lambda mount=mount: get_cache_usage(mount.cache_directory) < 26 * MIB)
            assert count_misses(mount, mount.latest / "data", content) == 0
            assert count_misses(mount, mount.latest / "copy", shared_content) == 0
        assert count_misses(reader, held_path, first_content) == 0
        assert count_misses(writer, writer.latest / "unsynced", unsynced_content) == 0
    wait_until(lambda: get_cache_usage(reader.cache_directory) < 18 * MIB)


def test_caches_stay_warm_in_any_restart_order(store, start_mount, tmp_path):
    shared_directory = tmp_path / "shared"
    contents = {name: generate_content(name, 12) for name in ("a", "b")}

    def start(volume, role, cache_size="20GiB"):
        return start_mount(
            f"{volume}-{role}",
            url=store.get_url(volume),
            writer=role == "writer",
            cache_directory=shared_directory,
            options=[SMALL_MEMORY, f"--cache-size={cache_size}"],
        )

    mounts = {}
    for volume, content in contents.items():
        mounts[volume, "writer"] = writer = start(volume, "writer")
        write_file(writer.latest / "data", content)
        mounts[volume, "reader"] = reader = start(volume, "reader")
        check_content(reader.latest / "data", content)
    for mount in mounts.values():
        mount.unmount()
    small_mount = start("c", "writer", cache_size="2MiB")
    write_file(small_mount.latest / "data", generate_content("c", 12))
    small_mount.unmount()

    for volume, role in reversed(mounts):
        mount = start(volume, role)
        assert count_misses(mount, mount.latest / "data", contents[volume]) == 0, (volume, role)


def test_limit_bounds_all_mounts_of_a_directory(store, start_mount, tmp_path):
    shared_directory, limit_bytes = tmp_path / "shared", 32 * MIB
    for name in ("a", "b", "c", "d"):
        mount = start_mount(
            name,
            url=store.get_url(name),
            writer=True,
            cache_directory=shared_directory,
            options=[SMALL_MEMORY, f"--cache-size={limit_bytes}"],
        )
        content = generate_content(name, 40)
        write_file(mount.latest / "data", content)
        check_content(mount.latest / "data", content)
        if name == "a":
            mount.unmount()
        # A scan of the files is not atomic, so it can count space that moves between caches twice.
        wait_until(lambda: limit_bytes / 2 < get_cache_usage(shared_directory) <= limit_bytes)


def test_cache_recovers_from_a_recursive_delete(start_mount, disk):
    content = generate_content(0, 64)
    write_file(start_mount("writer", writer=True).latest / "data", content)
    free_bytes, cache_directory = shutil.disk_usage(disk).free, disk / "cache"
    reader = start_mount("reader", cache_directory=cache_directory, options=[SMALL_MEMORY])
    check_content(reader.latest / "data", content)
    # The mount can recreate the directory before the delete has finished.
    shutil.rmtree(cache_directory, ignore_errors=True)
    wait_until(lambda: shutil.disk_usage(disk).free > free_bytes - len(content) / 2)

    check_content(reader.latest / "data", content)
    wait_until(lambda: count_misses(reader, reader.latest / "data", content) == 0)
    # A read returns before its chunk has been written to the disk cache.
    wait_until(lambda: get_cache_usage(cache_directory) >= len(content))


def test_short_lived_writers_leave_only_the_last_version_in_the_cache(open_writer, tmp_path):
    for seed in range(8):
        with open_writer(cache_directory=tmp_path / "cache") as writer:
            writer.execute(
                f"CREATE OR REPLACE TABLE items AS SELECT hash(range, {seed}) FROM range(500000)"
            )
    # A version has 4 MiB, and the database file also keeps the freed blocks of the one before.
    assert get_cache_usage(tmp_path / "cache") < 20 * MIB


def test_cache_yields_to_a_spill(disk, open_writer, open_reader):
    with (disk / "other").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - 128 * MIB)
    writer = open_writer(mount_options=["--cache-size=0"])
    writer.execute("CREATE TABLE items AS SELECT hash(range) AS value FROM range(14_000_000)")
    reader = open_reader(cache_directory=disk, config={"memory_limit": "40MB", "threads": 1})
    reader.execute("SELECT bit_xor(value) FROM items").fetchall()
    wait_until(lambda: shutil.disk_usage(disk).free < 40 * MIB)
    with reader.cursor() as cursor:
        cursor.execute("CREATE TEMP TABLE spilled AS SELECT hash(range) FROM range(12_000_000)")
        assert cursor.execute("SELECT count(*) FROM spilled").fetchall() == [(12_000_000,)]
        cursor.execute("SELECT sum(size) FROM duckdb_temporary_files()")
        assert cursor.fetchall()[0][0] > 40 * MIB


def test_cache_yields_to_a_spill_on_a_mount(disk, start_mount):
    with (disk / "other").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - 96 * MIB)
    mount = start_mount("writer", writer=True, cache_directory=disk)
    write_file(mount.latest / "data", generate_content("data", 80))
    wait_until(lambda: shutil.disk_usage(disk).free < 32 * MIB)
    (spill_path := mount.latest / "x.duckdb.tmp/spill").parent.mkdir()
    content = generate_content("spill", 64)
    spill_path.write_bytes(content)
    check_content(spill_path, content)
