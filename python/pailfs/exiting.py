"""Runs functions after all of the program's `atexit` handlers, even those registered earlier."""

import atexit
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

_callbacks: set[Callable[[], None]] = set()


class _CallbackRunner:
    """`atexit` releases its handlers' arguments once all have run, before modules are finalized."""

    def __del__(self) -> None:
        with ExitStack() as stack:
            for callback in list(_callbacks):
                stack.callback(callback)


def call_after_exit_handlers(callback: Callable[[], None]) -> Callable[[], None]:
    """Registers `callback`, and returns the function that cancels it."""
    _callbacks.add(callback)
    return partial(_callbacks.discard, callback)


# The runner is created only at exit, because `atexit._clear` releases the arguments too.
atexit.register(lambda runners: runners.append(_CallbackRunner()), list[_CallbackRunner]())
