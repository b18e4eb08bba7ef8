"""Runs an object in a child process, which can crash or be killed."""

import multiprocessing
import traceback
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import Any, Self

_EXIT_TIMEOUT_SECONDS = 10


class ChildError(Exception):
    """A call raised an exception in the child, or the child exited or did not answer."""


class ChildProcess:
    """Constructs `factory(*arguments)` in a new process. Leaving the `with` block sends SIGKILL."""

    def __init__(
        self, timeout_seconds: float, factory: Callable[..., object], *arguments: object
    ) -> None:
        self._timeout_seconds = timeout_seconds
        context = multiprocessing.get_context("spawn")
        self._pipe, child_pipe = context.Pipe()
        self._process = context.Process(target=_serve_calls, args=(child_pipe, factory, arguments))
        with child_pipe:
            self._process.start()

    def call_method(self, name: str, *arguments: object) -> Any:
        """Call a method of the child's object, and return its result."""
        try:
            self._pipe.send((name, arguments))
            if not self._pipe.poll(self._timeout_seconds):
                raise ChildError(f"{name} did not return in {self._timeout_seconds} s")
            result, error = self._pipe.recv()
        except (EOFError, ConnectionError):
            self._process.join(_EXIT_TIMEOUT_SECONDS)
            raise ChildError(f"exit code {self._process.exitcode} during {name}") from None
        if error:
            raise ChildError(error)
        return result

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._process.kill()
        self._process.join()
        self._pipe.close()


def _serve_calls(
    pipe: Connection, factory: Callable[..., object], arguments: tuple[object, ...]
) -> None:
    target = None
    while True:
        try:
            name, call_arguments = pipe.recv()
        except EOFError:
            return
        try:
            # Constructed in the first call, which can report the constructor's exception.
            target = target or factory(*arguments)
            pipe.send((getattr(target, name)(*call_arguments), None))
        except Exception:
            pipe.send((None, traceback.format_exc()))
