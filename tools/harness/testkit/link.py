"""A network namespace whose loopback device has a limited rate, or drops packets."""

import ctypes
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

_CLONE_NEWNET = 0x40000000
_MIN_BURST_BYTES = 16 << 10
_NAMESPACE_PATH = Path("/proc/thread-self/ns/net")
_INITIAL_NAMESPACE = _NAMESPACE_PATH.readlink()
_LIBC = ctypes.CDLL(None, use_errno=True)


def _check_result(result: int, name: str) -> None:
    if result != 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")


def check_namespace(function_name: str) -> None:
    """Raises RuntimeError outside `enter_network_namespace`."""
    if _NAMESPACE_PATH.readlink() == _INITIAL_NAMESPACE:
        raise RuntimeError(f"{function_name} must be called inside enter_network_namespace")


@contextmanager
def enter_network_namespace() -> Iterator[None]:
    """Moves this thread, and what it starts, to a new namespace. Needs root and iproute2."""
    with _NAMESPACE_PATH.open("rb") as original:
        _check_result(_LIBC.unshare(_CLONE_NEWNET), "unshare")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "1500"], check=True)
            yield
        finally:
            _check_result(_LIBC.setns(original.fileno(), _CLONE_NEWNET), "setns")


def set_link_rate(megabits_per_second: int, queue_ms: int = 400) -> None:
    """Limits the current namespace's loopback device. Both directions share the rate."""
    check_namespace("set_link_rate")
    burst_bytes = max(megabits_per_second * 1000, _MIN_BURST_BYTES)
    command = ["tc", "qdisc", "replace", "dev", "lo", "root", "tbf", "burst", str(burst_bytes)]
    command += ["rate", f"{megabits_per_second}mbit", "latency", f"{queue_ms}ms"]
    subprocess.run(command, check=True)


def drop_packets_from_port(port: int) -> None:
    """Silently drops the packets from the TCP `port` of the current namespace. Call it once."""
    check_namespace("drop_packets_from_port")
    # The rule for local addresses has the first position, and must follow the new one.
    for rule in ("add pref 10 lookup local", "del pref 0", f"add pref 5 sport {port} blackhole"):
        subprocess.run(["ip", "rule", *rule.split()], check=True)


def count_link_bytes() -> int:
    """Returns the bytes that have crossed the current namespace's loopback device."""
    lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.split()[0] == "lo:")
