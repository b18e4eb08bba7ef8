"""Ports on 127.0.0.1 for servers that a test must configure before they start."""

import socket
from contextlib import suppress
from pathlib import Path

_MIN_PORT = 20_000
_EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")


def reserve_port() -> int:
    """Returns a free port, which no other test obtains until this process exits.

    The port is below the ephemeral range, so the kernel assigns it to no other socket. The lock
    between test processes is an abstract socket with the port in its name.
    """
    first_ephemeral_port = int(_EPHEMERAL_RANGE_PATH.read_text().split()[0])
    # Some machines make nearly all ports ephemeral. The lock then excludes only other reservations.
    ports = range(_MIN_PORT, max(first_ephemeral_port, _MIN_PORT + 1000))
    for port in ports:
        with suppress(OSError), socket.socket(socket.AF_UNIX) as lock:
            lock.bind(f"\0testkit-port-{port}")
            socket.create_server(("127.0.0.1", port)).close()
            lock.detach()
            return port
    raise RuntimeError(f"no port in {ports} is free")
