"""Checks the dependencies of the extension's source."""

import re
import subprocess

from testkit.mount import REPOSITORY_ROOT

# A directory may include itself and the later ones.
LAYERS = ["adapter", "reuse", "writer", "patches", "replay", "tuning", "common"]


def test_no_directory_includes_an_earlier_layer():
    upward_includes = [
        f"{path.parent.name}/{path.name} includes {directory}/{name}"
        for path in REPOSITORY_ROOT.glob("extension/cpp/*/*.?pp")
        for directory, name in re.findall(r'^#include "(\w+)/(\S+)"', path.read_text(), re.M)
        if directory in LAYERS[: LAYERS.index(path.parent.name)]
    ]
    assert upward_includes == []


def test_extension_has_no_lock_with_a_process_wide_wait_queue():
    """In a forked child, parking_lot's table refers to freed memory of the parent's threads."""
    command = "cargo tree --locked --package pailfs-extension --edges normal --prefix none"
    packages = subprocess.check_output(command.split(), cwd=REPOSITORY_ROOT, text=True)
    assert "pailfs-sync" in packages
    assert "parking_lot_core" not in packages
