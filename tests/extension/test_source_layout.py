"""Checks that the directories of extension/cpp include each other in one direction only."""

import re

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
