"""The memory use of a process."""

import re
from pathlib import Path


def parse_peak_rss(process_status: str) -> float:
    """Return the peak resident set size in MiB, given the text of `/proc/PID/status`."""
    [kibibytes] = re.findall(r"VmHWM:\s*(\d+) kB", process_status)
    return int(kibibytes) / 1024


def read_peak_rss(pid: int) -> float:
    """Return the peak resident set size of a running process, in MiB."""
    return parse_peak_rss(Path(f"/proc/{pid}/status").read_text())
