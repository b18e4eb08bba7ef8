"""A client for the emulator's control endpoint: faults and counters."""

from __future__ import annotations

import json
import urllib.error
from dataclasses import dataclass
from typing import Any, Literal

from testkit.store_processes import HTTP_OPENER

Action = Literal[
    "pause",
    "black_hole",
    "reset",
    "error",
    "apply_then_error",
    "apply_then_drop",
    "apply_late",
    "delay_response",
    "truncate_body",
]

_COMMAND_TIMEOUT = 30.0


class ControlError(RuntimeError):
    """The emulator rejected a control command."""


@dataclass(frozen=True)
class RuleStatus:
    """The progress of a rule."""

    matched_count: int
    triggered_count: int
    completed_count: int


@dataclass(frozen=True)
class CounterRow:
    """The totals of one client, operation, status and key class. Status 0 is no response.

    A duplicate has arrived while an identical request was running, as a hedged request does.
    """

    client: str
    operation: str
    status: int
    key_class: str
    is_duplicate: bool
    request_count: int
    request_bytes: int
    response_bytes: int


@dataclass(frozen=True)
class Rule:
    """An installed fault rule. As a context manager, it is released on exit."""

    control: StoreControl
    id: int

    def __enter__(self) -> Rule:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.release_requests()

    def get_status(self) -> RuleStatus:
        """Returns the current counts."""
        return RuleStatus(**self.control.send_command("get_rule", id=self.id))

    def wait_until_triggered(self, count: int = 1, timeout: float = 30.0) -> None:
        """Waits until `count` requests have reached the fault, or raises TimeoutError."""
        self._wait_for_count("triggered_count", count, timeout)

    def wait_until_completed(self, count: int = 1, timeout: float = 30.0) -> None:
        """Waits until the store has finished `count` selected requests, or raises TimeoutError."""
        self._wait_for_count("completed_count", count, timeout)

    def release_requests(self) -> None:
        """Deactivates the rule and ends its holds."""
        self.control.send_command("release_rule", id=self.id)

    def _wait_for_count(self, field: str, count: int, timeout: float) -> None:
        status = self.control.send_command(
            "wait_for_rule", id=self.id, minimum={field: count}, timeout_ms=round(timeout * 1000)
        )
        if status[field] < count:
            raise TimeoutError(f"rule {self.id}: expected {field}={count} in {timeout} s: {status}")


class StoreControl:
    """Controls the emulator at `endpoint`. A `client` of None means all clients."""

    def __init__(self, endpoint: str) -> None:
        self.endpoint = endpoint

    def send_command(self, command: str, **fields: Any) -> dict[str, Any]:
        """Sends one control command and returns its result."""
        body = json.dumps({"command": command, **fields}).encode()
        timeout = _COMMAND_TIMEOUT + fields.get("timeout_ms", 0) / 1000
        try:
            with HTTP_OPENER.open(f"{self.endpoint}/_control", body, timeout) as response:
                result: dict[str, Any] = json.load(response)
        except urllib.error.HTTPError as error:
            with error:
                raise ControlError(f"{command}: {json.load(error)['error']}") from None
        return result

    def set_network(
        self,
        *,
        client: str | None = None,
        profile: Literal["uniform", "realistic"] | None = None,
        latency_ms: tuple[int, int] | None = None,
        bandwidth: int | None = None,
        read_rate: int | None = None,
        write_rate: int | None = None,
        key_write_rate: int | None = None,
        key_write_status: int | None = None,
    ) -> None:
        """Changes the given settings. Bandwidth is in bytes a second; a limit of 0 is unlimited."""
        settings = {
            "profile": profile,
            "latency_ms": latency_ms,
            "bandwidth": bandwidth,
            "read_rate": read_rate,
            "write_rate": write_rate,
            "key_write_rate": key_write_rate,
            "key_write_status": key_write_status,
        }
        self.send_command("set_network", client=client, settings=settings)

    def add_rule(
        self,
        action: Action,
        *,
        client: str | None = None,
        method: str | None = None,
        operation: str | None = None,
        key_contains: str | None = None,
        skip: int = 0,
        count: int | None = None,
        probability: float | None = None,
        status: int | None = None,
        delay_ms: int | None = None,
    ) -> Rule:
        """Applies `action` to at most `count` matching requests after the first `skip`.

        `status` is the injected HTTP status, 500 by default. A hold lasts until the rule is
        released, or for `delay_ms`.
        """
        rule = {
            "action": action,
            "client": client,
            "method": method,
            "operation": operation,
            "key_contains": key_contains,
            "skip": skip,
            "count": count,
            "probability": probability,
            "status": status,
            "delay_ms": delay_ms,
        }
        return Rule(self, self.send_command("add_rule", rule=rule)["id"])

    def release_all_rules(self) -> None:
        """Deactivates every rule and ends all holds."""
        self.send_command("release_all_rules")

    def silence_connections(self, client: str) -> None:
        """Makes the open connections to the listener of `client` stop responding. New ones work."""
        self.send_command("silence_connections", client=client)

    def set_conditions(
        self, mode: Literal["atomic", "ignore", "non_atomic", "reject_if_match"]
    ) -> None:
        """Selects how write conditions are evaluated. Not available on MinIO."""
        self.send_command("set_conditions", mode=mode)

    def set_clock_offset(self, offset_seconds: int) -> None:
        """Shifts the clock behind Last-Modified and Date. Not available on MinIO."""
        self.send_command("set_clock_offset", offset_seconds=offset_seconds)

    def get_counters(
        self,
        *,
        client: str | None = None,
        operation: str | None = None,
        status: int | None = None,
        key_contains: str = "",
        is_duplicate: bool | None = None,
    ) -> list[CounterRow]:
        """Returns the counter rows that match. `key_contains` is a substring of the key class."""
        rows = (CounterRow(**row) for row in self.send_command("get_counters")["counters"])
        return [
            row
            for row in rows
            if client in (None, row.client)
            and operation in (None, row.operation)
            and status in (None, row.status)
            and key_contains in row.key_class
            and is_duplicate in (None, row.is_duplicate)
        ]

    def count_requests(self, **filters: Any) -> int:
        """Returns the number of requests that match the `filters` of `get_counters`."""
        return sum(row.request_count for row in self.get_counters(**filters))

    def reset_counters(self) -> None:
        """Removes every counter row."""
        self.send_command("reset_counters")
