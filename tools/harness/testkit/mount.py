"""Starts, pauses and kills real `pailfs mount` processes."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

REPOSITORY_ROOT = Path(__file__).resolve().parents[3]
ACCEPT_FAULTS_VARIABLE = "PAILFS_TEST_ACCEPT_DUCKDB_FAULTS"
START_TIMEOUT_SECONDS = 60.0
EXIT_TIMEOUT_SECONDS = 30.0


def _get_stack_environment(binary: Path | None) -> dict[str, str]:
    """An earlier release's `binary` is not optimized, and can overflow a thread's default stack."""
    return {"RUST_MIN_STACK": str(16 << 20)} if binary else {}


def get_pailfs_binary() -> Path:
    """Returns `$PAILFS_BINARY`, or the release binary of this checkout."""
    return Path(os.environ.get("PAILFS_BINARY", REPOSITORY_ROOT / "target/release/pailfs"))


def get_previous_release_binary() -> Path:
    """Returns the binary that `scripts/install-previous-release` builds. It has only format 1."""
    return REPOSITORY_ROOT / ".tools/pailfs-2460cd4/pailfs"


def has_active_thread(pid: int) -> bool:
    """Returns whether a thread of `pid` runs, or is in a sleep that a signal interrupts."""
    for directory in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            if (directory / "stat").read_bytes().rpartition(b") ")[2].startswith((b"R", b"S")):
                return True
    return False


def pause_process(pid: int) -> None:
    """Sends SIGSTOP, which is asynchronous, and waits until no thread of `pid` can continue."""
    os.kill(pid, signal.SIGSTOP)
    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    while has_active_thread(pid):
        if time.monotonic() > deadline:
            raise TimeoutError(f"process {pid} still runs after SIGSTOP")
        time.sleep(0.001)


def run_pailfs(
    *arguments: str | Path,
    environment: Mapping[str, str] | None = None,
    timeout: float = 120.0,
    binary: Path | None = None,
) -> subprocess.CompletedProcess[str]:
    """Runs one `pailfs` command, with `environment` added to this process's variables."""
    return subprocess.run(
        [binary or get_pailfs_binary(), *arguments],
        env={**os.environ, **_get_stack_environment(binary), **(environment or {})},
        capture_output=True,
        text=True,
        timeout=timeout,
    )


def read_status(mountpoint: Path) -> dict[str, Any]:
    """Returns the content of the `status.json` of the mount at `mountpoint`."""
    status: dict[str, Any] = json.loads((mountpoint / "status.json").read_bytes())
    return status


class Mount:
    """A `pailfs mount --foreground` child process, ready when the constructor returns.

    `environment` is added to this process's variables. `options` are further command-line
    arguments. With `is_pid_isolated`, which requires root, the mount has its own PID namespace,
    and cannot be paused. `pid` is the mount's process id in its own namespace, as its status
    reports it. The log is `<mountpoint>.log`, and the default cache is `<mountpoint>.cache`.

    A failed writer mount kills its clients, so a caller that writes with DuckDB in its own process
    needs `accepts_duckdb_faults`. Its default is whether `ACCEPT_FAULTS_VARIABLE` is set.
    """

    def __init__(
        self,
        url: str,
        mountpoint: Path,
        *,
        writer: bool = False,
        environment: Mapping[str, str] | None = None,
        cache_directory: Path | None = None,
        options: Sequence[str] = (),
        is_pid_isolated: bool = False,
        accepts_duckdb_faults: bool | None = None,
        binary: Path | None = None,
    ) -> None:
        self.mountpoint = mountpoint
        self.latest = mountpoint / "latest"
        self.log_path = Path(f"{mountpoint}.log")
        self.cache_directory = cache_directory or Path(f"{mountpoint}.cache")
        environment = {**_get_stack_environment(binary), **(environment or {})}
        binary = binary or get_pailfs_binary()
        command: list[str | Path] = [binary, "mount", url, mountpoint, "--foreground"]
        command += ["--cache-dir", self.cache_directory, *options]
        if writer:
            command.append("--writer")
        if is_pid_isolated:
            command = ["unshare", "--pid", "--kill-child", *command]
        if accepts_duckdb_faults is None:
            accepts_duckdb_faults = bool(os.environ.get(ACCEPT_FAULTS_VARIABLE))
        self.accepts_duckdb_faults = accepts_duckdb_faults
        if accepts_duckdb_faults:
            environment["PAILFS_ACCEPT_DUCKDB_FAULTS"] = "true"
        mountpoint.parent.mkdir(parents=True, exist_ok=True)
        with self.log_path.open("ab") as log_file:
            self.process = subprocess.Popen(
                command,
                # The binary of a checkout has no interpreter beside it.
                env={"PAILFS_PYTHON": sys.executable, **os.environ, **environment},
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
            )
        self.pid = 1 if is_pid_isolated else self.process.pid
        try:
            self._wait_until_ready()
        except BaseException:
            self.close()
            raise

    def _wait_until_ready(self) -> None:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while self.process.poll() is None and time.monotonic() < deadline:
            try:
                if self.get_status()["pid"] == self.pid:
                    return
            except OSError:
                pass
            time.sleep(0.02)
        raise RuntimeError(
            f"the mount at {self.mountpoint} did not become ready "
            f"(exit code {self.process.returncode}):\n{self.read_log()}"
        )

    def get_status(self) -> dict[str, Any]:
        """Returns the content of `status.json`. Blocks while the mount is paused."""
        return read_status(self.mountpoint)

    def read_log(self) -> str:
        """Returns everything that the mounts at this mountpoint have printed."""
        return self.log_path.read_text(errors="replace")

    def pause(self) -> None:
        """Sends SIGSTOP, and waits until no thread can read another request from the kernel."""
        pause_process(self.process.pid)

    def resume(self) -> None:
        """Sends SIGCONT."""
        self.process.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        """Sends SIGKILL, which leaves a dead mount at the mountpoint."""
        self.process.kill()
        self.process.wait(EXIT_TIMEOUT_SECONDS)

    def unmount(self) -> None:
        """Runs `pailfs unmount` and waits for the exit. Raises RuntimeError if it fails."""
        result = run_pailfs("unmount", self.mountpoint)
        if result.returncode != 0:
            raise RuntimeError(result.stderr)
        self.process.wait(EXIT_TIMEOUT_SECONDS)

    def close(self) -> None:
        """Kills the process, in any state, and removes its dead mount. Publishes nothing."""
        self.kill()
        try:
            self.get_status()
        except (FileNotFoundError, NotADirectoryError):
            pass
        except OSError:
            run_pailfs("unmount", self.mountpoint)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
