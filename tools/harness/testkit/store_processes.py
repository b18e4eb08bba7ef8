"""Starts and stops the emulator and MinIO processes."""

from __future__ import annotations

import os
import secrets
import socket
import subprocess
import time
import urllib.request
from collections.abc import Sequence
from pathlib import Path

from testkit.mount import REPOSITORY_ROOT
from testkit.programs import get_minio_binary

ACCESS_KEY = "emulator"
SECRET_KEY = "emulator-secret"
REGION = "us-east-1"

_MINIO_START_TIMEOUT = 60.0

# Loopback requests must not go through a proxy that the environment configures.
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def _check_binary(path: Path, variable: str, install_command: str) -> Path:
    if not path.is_file():
        raise FileNotFoundError(f"{path} does not exist: run `{install_command}` or set {variable}")
    return path


def generate_loopback_host() -> str:
    """Returns an address that no other server is likely to use."""
    return f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}.{1 + secrets.randbelow(254)}"


def stop_process(process: subprocess.Popen[bytes]) -> None:
    """Sends SIGKILL to `process` and reaps it."""
    with process:
        process.kill()


def start_emulator(arguments: Sequence[str]) -> tuple[subprocess.Popen[bytes], str]:
    """Starts `pailfs-emulator` and returns the process and its endpoint."""
    binary = _check_binary(
        Path(os.environ.get("PAILFS_EMULATOR", REPOSITORY_ROOT / "target/release/pailfs-emulator")),
        "PAILFS_EMULATOR",
        "cargo build --release -p pailfs-emulator",
    )
    environment = os.environ | {
        "PAILFS_EMULATOR_ACCESS_KEY": ACCESS_KEY,
        "PAILFS_EMULATOR_SECRET_KEY": SECRET_KEY,
    }
    # A separate process group keeps the store available while clients shut down after Ctrl-C.
    process = subprocess.Popen(
        [binary, "--exit-on-stdin-eof", *arguments],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env=environment,
        start_new_session=True,
    )
    assert process.stdout is not None
    try:
        endpoint = process.stdout.readline().decode().strip()
        if not endpoint:
            raise RuntimeError(f"{binary} exited with status {process.wait()} during startup")
    except BaseException:
        stop_process(process)
        raise
    return process, endpoint


def start_minio(directory: Path) -> tuple[subprocess.Popen[bytes], str]:
    """Starts MinIO on loopback with its state in `directory`; returns the process and endpoint."""
    binary = _check_binary(
        get_minio_binary(), "PAILFS_MINIO", "PAILFS_TEST_STORE=minio scripts/install-programs"
    )
    # MinIO binds with SO_REUSEPORT, so two instances that were given one free port would share it.
    host = generate_loopback_host()
    with socket.create_server((host, 0)) as probe:
        address = f"{host}:{probe.getsockname()[1]}"
    environment = {
        "HOME": str(directory),
        "GOMAXPROCS": "4",
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": SECRET_KEY,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
        "MINIO_CALLHOME_ENABLE": "off",
    }
    log_path = directory / "minio.log"
    with log_path.open("wb") as log:
        process = subprocess.Popen(
            [binary, "server", "--quiet", "--address", address, directory / "minio"],
            env=environment,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        _wait_for_minio(process, f"http://{address}", log_path)
    except BaseException:
        stop_process(process)
        raise
    return process, f"http://{address}"


def _wait_for_minio(process: subprocess.Popen[bytes], endpoint: str, log_path: Path) -> None:
    deadline = time.monotonic() + _MINIO_START_TIMEOUT
    while process.poll() is None and time.monotonic() < deadline:
        try:
            HTTP_OPENER.open(f"{endpoint}/minio/health/cluster", timeout=5).close()
        except OSError:
            time.sleep(0.05)
        else:
            return
    raise RuntimeError(f"MinIO did not become ready at {endpoint}:\n{log_path.read_text()}")
