"""Runs an object in a child process, which can crash, block or be killed.

The child runs this file as a script. It imports only the standard library and the object's module,
so it can use another Python environment.
"""

import inspect
import os
import pickle
import subprocess
import sys
import traceback
from collections.abc import Mapping
from multiprocessing.connection import Connection, Pipe
from pathlib import Path
from typing import Any

_EXIT_TIMEOUT_SECONDS = 10


class ChildError(Exception):
    """The child has exited or has not answered, or a call has raised an exception."""


class CallError(ChildError):
    """A call has raised an exception in the child. The cause has its traceback."""

    def __init__(self, type_name: str, message: str) -> None:
        super().__init__(f"{type_name}: {message}")
        self.message = message


class ChildProcess(subprocess.Popen[bytes]):
    """Constructs `target_type(*arguments)` in a new process. `__exit__` sends SIGKILL.

    `environment` is added to this process's variables. Arguments and results must be picklable.
    """

    def __init__(
        self,
        target_type: type,
        *arguments: object,
        timeout_seconds: float | None = 120.0,
        python: str = sys.executable,
        environment: Mapping[str, str] | None = None,
        working_directory: Path | None = None,
    ) -> None:
        self._timeout_seconds = timeout_seconds
        self._pipe, child_pipe = Pipe()
        module_path = Path(inspect.getfile(target_type))
        import_directory = module_path.parents[target_type.__module__.count(".")]
        with child_pipe:
            super().__init__(
                [python, "-P", __file__, str(child_pipe.fileno()), import_directory],
                env=os.environ | dict(environment or {}),
                cwd=working_directory,
                stdin=subprocess.DEVNULL,
                pass_fds=[child_pipe.fileno()],
            )
        self._pipe.send((target_type, arguments))

    def call_method(self, name: str, *arguments: object) -> Any:
        """Calls a method of the child's object, and returns its result."""
        self.start_call(name, *arguments)
        return self.receive_result(self._timeout_seconds)

    def start_call(self, name: str, *arguments: object) -> None:
        """Sends a call, whose result `receive_result` returns."""
        try:
            self._pipe.send((name, arguments))
        except ConnectionError:
            raise self._build_exit_error() from None

    def has_reply(self, timeout: float | None = 0.0) -> bool:
        """Waits for up to `timeout` seconds until the call has ended, or the child has exited."""
        return self._pipe.poll(timeout)

    def receive_result(self, timeout_seconds: float | None) -> Any:
        """Returns the result of the oldest call that has not been received."""
        if not self.has_reply(timeout_seconds):
            raise ChildError(f"no reply in {timeout_seconds} s")
        try:
            result, error = self._pipe.recv()
        except (EOFError, ConnectionError):
            raise self._build_exit_error() from None
        if error:
            type_name, message, traceback_text = error
            raise CallError(type_name, message) from ChildError(traceback_text)
        return result

    def _build_exit_error(self) -> ChildError:
        return ChildError(f"the child exited with code {self.wait(_EXIT_TIMEOUT_SECONDS)}")

    def __exit__(self, *exception_info: object) -> None:
        self.kill()
        self.wait()
        self._pipe.close()


def _serve_calls(pipe: "Connection[Any, Any]") -> None:
    construction, target = pipe.recv_bytes(), None
    while True:
        try:
            name, arguments = pipe.recv()
        except EOFError:
            return
        try:
            # Constructed in the first call, which can report the constructor's exception.
            if target is None:
                target_type, constructor_arguments = pickle.loads(construction)
                target = target_type(*constructor_arguments)
            pipe.send((getattr(target, name)(*arguments), None))
        except Exception as error:
            pipe.send((None, (type(error).__name__, str(error), traceback.format_exc())))


if __name__ == "__main__":
    _, descriptor, directory = sys.argv
    sys.path.append(directory)
    # A grandchild that held the socket would hide the exit of this process.
    os.set_inheritable(int(descriptor), False)
    _serve_calls(Connection(int(descriptor)))
