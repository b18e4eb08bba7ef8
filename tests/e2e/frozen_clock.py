"""Stops the monotonic clock of a process, so that no stall of a test lets a timeout expire.

That affects Rust's `Instant` and tokio's timers. Leases and staleness use another clock.
"""

import os
import subprocess

import pytest

SOURCE = """
    #include <errno.h>
    #include <stdatomic.h>
    #include <stdio.h>
    #include <sys/syscall.h>
    #include <time.h>
    #include <unistd.h>

    int clock_gettime(clockid_t id, struct timespec *time) {
        static _Atomic long frozen_ns;
        char marker[4096];
        int original_errno = errno;
        snprintf(marker, sizeof marker, "%s/%d", MARKER_DIRECTORY, getpid());
        int is_frozen = id == CLOCK_MONOTONIC && access(marker, F_OK) == 0;
        errno = original_errno;
        int result = syscall(SYS_clock_gettime, id, time);
        if (is_frozen) {
            long expected = 0, now_ns = time->tv_sec * 1000000000 + time->tv_nsec;
            atomic_compare_exchange_strong(&frozen_ns, &expected, now_ns);
            *time = (struct timespec){frozen_ns / 1000000000, frozen_ns % 1000000000};
        }
        return result;
    }
"""


@pytest.fixture(name="freeze_clock")
def create_freeze_function(monkeypatch, tmp_path):
    """Returns a function that takes the id of a process that has started after this fixture."""
    (directory := tmp_path / "frozen-clocks").mkdir()
    library = directory / "frozen_clock.so"
    command = ["gcc", f'-DMARKER_DIRECTORY="{directory}"', "-shared", "-fPIC", "-o", library]
    subprocess.run([*command, "-xc", "-"], input=SOURCE, text=True, check=True)
    # A sanitizer's runtime must stay the first library.
    monkeypatch.setenv("LD_PRELOAD", f"{os.environ.get('LD_PRELOAD', '')} {library}")
    return lambda pid: (directory / str(pid)).touch()
