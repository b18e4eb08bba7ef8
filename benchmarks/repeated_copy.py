"""What a repeated `pailfs copy` transfers in all its requests, beside the bytes that changed."""

import os
import random
import time

from benchmarks.context import BLOCK_BYTES, HEADER_BYTES, MEGABYTE, Context, compute_file_digests
from benchmarks.report import Report
from testkit.mount import run_pailfs

_BLOCK_COUNT = 8000
# The last ones replace each block about five times, after which the space no longer grows.
_COPY_COUNTS_BY_CHANGED_SHARE = {0.01: 5, 0.1: 50}
_TARGET_RATIO = 1.2


def _run_copy(context: Context, source_url: str, target_url: str) -> tuple[float, float, float]:
    """Return the seconds, the uploaded megabytes and the downloaded megabytes."""
    context.store.reset_counters()
    started_at = time.monotonic()
    environment = context.store.get_environment("copy") | {"PAILFS_INITIAL_RETENTION": "0s"}
    run_pailfs(
        "copy", source_url, target_url, "--no-verify", environment=environment
    ).check_returncode()
    return time.monotonic() - started_at, *context.count_traffic("copy")[1:]


def measure_repeated_copy(context: Context, report: Report) -> None:
    """Copies of a file in which scattered, incompressible blocks change. No history is kept."""
    block_count = context.options.scale_size(_BLOCK_COUNT)
    size_bytes = block_count * BLOCK_BYTES
    report.parameters["size_mb"] = size_bytes // MEGABYTE
    source_url, target_url = map(context.store.get_url, ("source", "target"))
    with (
        context.start_mount(source_url, "writer", writer=True) as mount,
        (mount.latest / "data").open("wb", buffering=0) as file,
    ):

        def write_blocks(count: int) -> float:
            for index in sorted(random.sample(range(block_count), count)):
                offset = HEADER_BYTES + index * BLOCK_BYTES
                os.pwrite(file.fileno(), os.urandom(BLOCK_BYTES), offset)
            os.fsync(file.fileno())
            return count * BLOCK_BYTES / MEGABYTE

        environment = context.store.get_environment("writer")
        run_pailfs("retention", source_url, "0s", environment=environment).check_returncode()
        write_blocks(block_count)
        report.add_sample("duration", "first", _run_copy(context, source_url, target_url)[0], "s")
        for share, copy_count in _COPY_COUNTS_BY_CHANGED_SHARE.items():
            subject = f"{share:.0%} changed"
            for _ in range(context.options.scale_sample_count(copy_count)):
                changed_mb = write_blocks(max(round(block_count * share), 1))
                seconds, uploaded_mb, downloaded_mb = _run_copy(context, source_url, target_url)
                report.add_sample("duration", subject, seconds, "s")
                report.add_sample("uploaded / changed", subject, uploaded_mb / changed_mb, "")
                report.add_sample("downloaded / changed", subject, downloaded_mb / changed_mb, "")
                stored_bytes = context.store.get_usage("target/").stored_bytes
                report.add_sample("stored / live", subject, stored_bytes / size_bytes, "")
            for metric in ("uploaded / changed", "downloaded / changed"):
                largest_ratio = max(report.measurements[metric][subject].samples)
                report.add_target(f"{metric}, {subject}, max", largest_ratio, _TARGET_RATIO)
        expected_digests = compute_file_digests(mount.latest / "data")
    with context.start_mount(target_url, "reader") as reader:
        if compute_file_digests(reader.latest / "data") != expected_digests:
            raise RuntimeError("the target differs from the source")
