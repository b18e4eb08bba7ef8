"""`pailfs restore --at` and `pailfs repair` with the chunk and object count of 2 TB.

The volume is that of `engine-shape`. Each restore undoes 1,000 scattered changes of chunks, or the
restore before it.
"""

import os
import re
import shlex
import subprocess
import time

from benchmarks.context import Context
from benchmarks.engine_shape import LARGE_CHUNK_COUNT, SMALL_CHUNK_COUNT, run_driver
from benchmarks.report import Report
from testkit.mount import get_pailfs_binary

_MIN_COPIED_BYTES = 50_000
_MAX_COPIED_BYTES = 64_000


def measure_recovery(context: Context, report: Report) -> None:
    """Restore and repair with the index of 2 TB, against that of 1 GB."""
    large_count = context.options.scale_size(LARGE_CHUNK_COUNT)
    for subject, chunk_count in (("pailfs", large_count), ("1 GB", SMALL_CHUNK_COUNT)):
        prefix = f"shape-{chunk_count}"
        url = context.store.get_url(prefix)
        context.store.set_network(client="loader", latency_ms=(0, 0))
        run_driver(context, "loader", "build", url, chunk_count)
        # A restore point's time is rounded up to a second.
        time.sleep(2)
        built_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        run_driver(context, "loader", "measure", url, chunk_count)

        arguments = ["restore", url, "--at", built_at, "--allow-earlier"]
        for _ in range(context.options.repeat_count):
            output = _run_command(context, report, subject, "restore", *arguments, "--no-verify")
            _check_copied_size(output)
            arguments = shlex.split(output.partition("to undo it: pailfs ")[2].splitlines()[0])
        _run_command(context, report, subject, "verify", "verify", url)
        context.store.delete_object(f"{prefix}/manifest")
        _run_command(context, report, subject, "lost manifest", *arguments, "--no-verify")
        # The reset commit has stored its liveness index last, unless the manifest holds it.
        context.store.delete_object(max(context.store.list_objects(f"{prefix}/tables/")))
        _run_command(context, report, subject, "repair", "repair", url)


def _check_copied_size(output: str) -> None:
    size = re.search(r"([\d.]+) KiB copied", output)
    if not size or not _MIN_COPIED_BYTES < float(size[1]) * 1024 < _MAX_COPIED_BYTES + 100:
        raise RuntimeError(f"expected a copy of up to 1,000 chunks of 64 bytes: {output}")


def _run_command(context: Context, report: Report, subject: str, name: str, *arguments: str) -> str:
    environment = os.environ | context.store.get_environment("operator")
    context.store.reset_counters()
    started_at = time.perf_counter()
    output = subprocess.check_output([get_pailfs_binary(), *arguments], env=environment, text=True)
    report.add_sample(name, subject, time.perf_counter() - started_at, "s")
    request_count, uploaded_megabytes, downloaded_megabytes = context.count_traffic("operator")
    report.add_sample(f"{name} requests", subject, request_count, "")
    report.add_sample(f"{name} upload", subject, uploaded_megabytes, "MB")
    report.add_sample(f"{name} download", subject, downloaded_megabytes, "MB")
    return output
