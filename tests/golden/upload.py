"""Copies a golden volume into a test store."""

import json
from pathlib import Path

from golden.generate import OBJECT_DIRECTORIES


def upload_golden_volume(store, name):
    """Uploads the volume `name` to the prefix `volume`, and returns the digests of its files."""
    directory = Path(__file__).parent / name
    for prefix, objects_name in OBJECT_DIRECTORIES.items():
        objects = directory / objects_name
        for path in filter(Path.is_file, objects.rglob("*")):
            store.put_object(f"{prefix}{path.relative_to(objects)}", path.read_bytes())
    return json.loads((directory / "sha256.json").read_text())
