"""A pytest plugin that sleeps before lines of each test function. See `scripts/test-perturbed`."""

import inspect
import os
import random
import sys
import time
from collections.abc import Generator
from types import FrameType
from typing import Any

import pytest

# Longer than the delay of the idle publish, and than the wait after which a signal ends a call.
_SLEEP_SECONDS = 1.3
_SLEEP_PROBABILITY = 0.5


@pytest.hookimpl(wrapper=True)
def pytest_pyfunc_call(pyfuncitem: pytest.Function) -> Generator[None, object, object]:
    """Sleeps at most once for each line, so that a loop does not multiply the duration."""
    code = inspect.unwrap(pyfuncitem.function).__code__
    generator = random.Random(f"{os.environ['PAILFS_TEST_SEED']} {pyfuncitem.nodeid}")
    visited_lines: set[int] = set()

    def trace_line(frame: FrameType, event: str, _argument: object) -> Any:
        if event == "line" and frame.f_lineno not in visited_lines:
            visited_lines.add(frame.f_lineno)
            if generator.random() < _SLEEP_PROBABILITY:
                print(f"sleeping for {_SLEEP_SECONDS} s before line {frame.f_lineno}")
                time.sleep(_SLEEP_SECONDS)
        return trace_line

    sys.settrace(lambda frame, _event, _argument: trace_line if frame.f_code is code else None)
    try:
        return (yield)
    finally:
        sys.settrace(None)
