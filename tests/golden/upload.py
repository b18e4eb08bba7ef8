"""Copies a golden volume into a test store."""

import json
from pathlib import Path


def upload_golden_volume(store, name):
    """Uploads the volume `name` to the prefix `volume`, and returns the digests of its files."""
    objects = Path(__file__).parent / name / "objects"
    for path in filter(Path.is_file, objects.rglob("*")):
        store.put_object(f"volume/{path.relative_to(objects)}", path.read_bytes())
    return json.loads((objects.parent / "sha256.json").read_text())
