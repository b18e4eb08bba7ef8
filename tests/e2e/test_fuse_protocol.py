"""What the kernel leaves to the file system: signals during a request, and synchronous writes."""

import contextlib
import os
import signal
import subprocess

import pytest

from e2e.commands import CHUNK_BYTES, HEADER_BYTES
from e2e.support import write_file

FILE_BYTES = 16 << 20


def assert_still_waiting(process):
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(0.5)


@pytest.fixture(params=["writer", "reader"])
def blocked_read(request, store, start_mount, start_python):
    """A process whose read waits for the store."""
    first_writer = start_mount("first", writer=True)
    write_file(first_writer.latest / "file", os.urandom(FILE_BYTES))
    first_writer.unmount()
    rule = store.add_rule("pause", client="cold", method="GET", key_contains="logs/")
    mount = start_mount("cold", writer=request.param == "writer")
    # libc is called directly, because Python repeats a call that fails with EINTR.
    process = start_python(f"""
        import ctypes, signal
        signal.signal(signal.SIGUSR1, lambda *_: None)
        descriptor = os.open("{mount.latest}/file", os.O_RDONLY)
        print("opened")
        buffer, offset = ctypes.create_string_buffer(4096), ctypes.c_long({FILE_BYTES // 2})
        print(ctypes.CDLL(None).pread(descriptor, buffer, 4096, offset))""")
    assert process.read_line() == "opened"
    rule.wait_until_triggered()
    assert_still_waiting(process)
    yield process
    store.release_all_rules()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_process_can_be_killed_while_its_read_waits(blocked_read, signal_number):
    blocked_read.send_signal(signal_number)
    assert blocked_read.wait(20) == -signal_number


@pytest.mark.parametrize(
    ("blocked_read", "signal_number"),
    [
        ("writer", signal.SIGKILL),
        ("writer", signal.SIGTERM),
        ("reader", signal.SIGKILL),
        ("reader", signal.SIGTERM),
    ],
    indirect=["blocked_read"],
)
def test_process_can_be_killed_after_a_handled_signal(blocked_read, signal_number):
    blocked_read.send_signal(signal.SIGUSR1)
    assert_still_waiting(blocked_read)
    blocked_read.send_signal(signal_number)
    assert blocked_read.wait(20) == -signal_number


def test_handled_signal_does_not_fail_a_read(store, blocked_read):
    blocked_read.send_signal(signal.SIGUSR1)
    assert_still_waiting(blocked_read)
    store.release_all_rules()
    assert blocked_read.read_line() == "4096"


@pytest.mark.parametrize("flag", [os.O_SYNC, os.O_DSYNC], ids=["O_SYNC", "O_DSYNC"])
def test_synchronous_write_is_published(start_mount, flag):
    writer = start_mount("writer", writer=True)
    descriptor = os.open(writer.latest / "file", os.O_WRONLY | os.O_CREAT | flag)
    try:
        reader, expected = start_mount("reader"), b""
        # The last write replaces exactly one chunk.
        for length in (7, HEADER_BYTES + CHUNK_BYTES - 7, CHUNK_BYTES):
            content = os.urandom(length)
            os.write(descriptor, content)
            expected += content
            assert (reader.mountpoint / "refresh/file").read_bytes() == expected
    finally:
        os.close(descriptor)


def test_block_write_is_visible_as_soon_as_it_returns(start_mount):
    """The mount replies to the write of a whole block before it copies the data."""
    writer, blocks = start_mount("writer", writer=True), [b""] * 8
    with (writer.latest / "file").open("w+b", buffering=0) as file:
        for number in range(400):
            index = number % len(blocks)
            offset, blocks[index] = HEADER_BYTES + index * CHUNK_BYTES, os.urandom(CHUNK_BYTES)
            os.pwrite(file.fileno(), bytes(CHUNK_BYTES), offset)
            os.pwrite(file.fileno(), blocks[index], offset)
            if number < 200:
                assert os.pread(file.fileno(), CHUNK_BYTES, offset) == blocks[index]
        os.fsync(file.fileno())
        published = (start_mount("reader").latest / "file").read_bytes()
        assert published == bytes(HEADER_BYTES) + b"".join(blocks)


def test_each_wal_replay_reads_the_current_content_in_few_requests(start_mount):
    writer = start_mount("writer", writer=True)
    wal = writer.latest / "file.wal"

    def count_chunk_reads():
        metrics = writer.get_status()["cache"]
        return metrics["memory_hits"] + metrics["disk_hits"] + metrics["misses"]

    wal.touch()
    with (writer.latest / "file").open("wb"):
        for byte_count in (1_000_000, 1_000_000, 1_500_000):
            content = os.urandom(byte_count)
            with wal.open("r+b") as file:
                file.write(content)
                file.flush()
                os.fsync(file.fileno())
            initial_count = count_chunk_reads()
            with wal.open("rb", buffering=0) as file:
                assert b"".join(iter(lambda: file.read(4096), b"")) == content
            assert count_chunk_reads() - initial_count < byte_count / 4096 / 4


@pytest.mark.parametrize("is_wal_open_first", [True, False])
def test_wal_replay_sees_the_writes_of_another_handle(start_mount, is_wal_open_first):
    writer = start_mount("writer", writer=True)
    wal = writer.latest / "file.wal"
    wal.write_bytes(b"first")
    with contextlib.ExitStack() as stack:
        stack.enter_context((writer.latest / "file").open("wb"))
        modes = ["r+b", "rb"] if is_wal_open_first else ["rb", "r+b"]
        files = {mode: stack.enter_context(wal.open(mode, buffering=0)) for mode in modes}
        assert os.pread(files["rb"].fileno(), 4096, 0) == b"first"
        files["r+b"].write(b"second")
        assert os.pread(files["rb"].fileno(), 4096, 0) == b"second"


def test_block_write_fails_on_a_fenced_writer(start_mount):
    writer = start_mount("writer", writer=True)
    descriptor = os.open(writer.latest / "file", os.O_WRONLY | os.O_CREAT)
    try:
        os.write(descriptor, bytes(HEADER_BYTES + CHUNK_BYTES))
        start_mount("successor", writer=True)
        with pytest.raises(OSError, match="Input/output error"):
            os.fsync(descriptor)
        with pytest.raises(OSError, match="Input/output error"):
            os.write(descriptor, bytes(CHUNK_BYTES))
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)
