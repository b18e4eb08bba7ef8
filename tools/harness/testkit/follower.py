"""Runs `pailfs copy --follow`, and reads its status."""

import json
import os
import re
import subprocess
import time
import urllib.error
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar

from testkit.mount import EXIT_TIMEOUT_SECONDS, START_TIMEOUT_SECONDS, get_pailfs_binary
from testkit.store import Store
from testkit.store_processes import HTTP_OPENER

T = TypeVar("T")


def format_profile(name: str, store: Store, client_name: str) -> str:
    """Returns the section of an AWS configuration file that reaches `store` as `client_name`."""
    environment = store.get_environment(client_name)
    return (
        f"[profile {name}]\nendpoint_url = {environment['AWS_ENDPOINT_URL']}\n"
        f"aws_access_key_id = {environment['AWS_ACCESS_KEY_ID']}\n"
        f"aws_secret_access_key = {environment['AWS_SECRET_ACCESS_KEY']}\n"
    )


class Follower:
    """A context manager that kills the process on exit. Its log is `directory / "follower.log"`.

    It reaches both stores as the client `follower`.
    """

    def __init__(
        self,
        source: tuple[Store, str],
        target: tuple[Store, str],
        directory: Path,
        options: Sequence[str] = (),
        environment: Mapping[str, str] | None = None,
    ) -> None:
        directory.mkdir()
        self.log_path, config_path = directory / "follower.log", directory / "config"
        config_path.write_text(format_profile("target", target[0], "follower"))
        variables = source[0].get_environment("follower") | {
            "AWS_CONFIG_FILE": str(config_path),
            "PAILFS_LOG": "info",
        }
        command: list[str | Path] = [get_pailfs_binary(), "copy", source[1], target[1], "--follow"]
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(
                [*command, "--target-profile=target", "--metrics-address=0", *options],
                env={**os.environ, **variables, **(environment or {})},
                stdout=log,
                stderr=log,
            )

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.kill()

    def kill(self) -> None:
        """Sends SIGKILL, and waits for the exit."""
        self.process.kill()
        self.process.wait(EXIT_TIMEOUT_SECONDS)

    def stop(self) -> None:
        """Sends SIGTERM, and expects exit code 0."""
        self.process.terminate()
        if self.process.wait(EXIT_TIMEOUT_SECONDS) != 0:
            raise RuntimeError(self.log_path.read_text())

    def wait_for_failure(self) -> str:
        """Expects exit code 1, and returns the error message."""
        if self.process.wait(START_TIMEOUT_SECONDS) != 1:
            raise RuntimeError(f"exit code {self.process.returncode}: {self.log_path.read_text()}")
        return self.log_path.read_text().rpartition("error: cannot replicate")[2]

    def _wait_until(self, get_result: Callable[[], T | None]) -> T:
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        while not (result := get_result()):
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError(f"exit code {self.process.poll()}: {self.log_path.read_text()}")
            time.sleep(0.02)
        return result

    def send_request(self, path: str) -> tuple[int, str]:
        """Returns the status code and the body of the HTTP endpoint `path`."""
        match = self._wait_until(lambda: re.search(r"address=(\S+)", self.log_path.read_text()))
        try:
            response = HTTP_OPENER.open(f"http://{match[1]}{path}", timeout=30)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, response.read().decode()

    def get_status(self) -> dict[str, Any]:
        """Returns the body of `/health`, with its `status_code`."""
        status_code, body = self.send_request("/health")
        return {**json.loads(body), "status_code": status_code}

    def wait_for_state(self, state: str, min_version: int = 0) -> dict[str, Any]:
        """Returns the first status that has `state`, and at least `min_version` in the replica."""

        def find_status() -> dict[str, Any] | None:
            status = self.get_status()
            is_expected = status["state"] == state and (status["version"] or 0) >= min_version
            return status if is_expected else None

        return self._wait_until(find_status)

    def wait_for_version(self, version: int) -> dict[str, Any]:
        """Waits until the follower is healthy, and has copied `version` or a later one."""
        return self.wait_for_state("following", version)
