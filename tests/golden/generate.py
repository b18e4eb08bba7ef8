"""Writes a golden volume with the current binary: `python tests/golden/generate.py DIRECTORY`.

Run it once for each new format version and each release, and never again for an old one. The volume
has every kind of stored structure that outlives a process: log objects, a table, inline entries and
objects, deleted ranges, retired objects, hints, a lease, confirmed and deleted named snapshots, and
since format 2 restore points and a lowered minimum age. Since format 3 it is a promoted replica,
and its named snapshot is from before the promotion. Its commit journal has a segment and inline
entries. Since c98c3b9c it has a branch, which starts from a journaled commit.
"""

import hashlib
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from testkit.follower import Follower
from testkit.mount import Mount, run_pailfs
from testkit.store import Store

FIRST_SESSION = """
    CREATE TABLE items (id INTEGER PRIMARY KEY, name VARCHAR NOT NULL);
    INSERT INTO items SELECT range, 'item ' || range FROM range(1000);
    CHECKPOINT"""
SECOND_SESSION = """
    PRAGMA disable_checkpoint_on_shutdown;
    INSERT INTO items SELECT range, 'item ' || range FROM range(1000, 1100)"""
# More than fit inline in the manifest, so that the index has a table.
SPARSE_CHUNK_COUNT = 300
OBJECT_DIRECTORIES = {"volume/": "objects", "branch/": "branch-objects"}


def compute_digests(directory):
    digests = {}
    for path in sorted(directory.iterdir()):
        with path.open("rb") as file:
            digests[path.name] = hashlib.file_digest(file, "sha256").hexdigest()
    return digests


def run_sql(path, sql):
    source = (
        "import duckdb, sys\n"
        "with duckdb.connect(sys.argv[1], config={'default_block_size': 16384}) as connection:\n"
        "    connection.execute(sys.argv[2])"
    )
    subprocess.run([sys.executable, "-c", source, path, sql], check=True)


def write_journaled_commit(store, mount, content):
    """Commits the file `journaled`, and returns that commit's version, time and digests."""
    with (mount.latest / "journaled").open("wb", buffering=0) as file:
        file.write(content)
        os.fsync(file.fileno())
    command = ["history", store.get_url(), "--commits", "--json"]
    commits = json.loads(run_pailfs(*command, environment=store.get_environment()).stdout)
    return commits[-1] | {"digests": compute_digests(mount.latest)}


def write_volume(store, scratch):
    url, environment = store.get_url(), store.get_environment()

    def run_command(*arguments):
        run_pailfs(*arguments, environment=environment).check_returncode()

    source_url = store.get_url("source")
    with Mount(source_url, scratch / "first", writer=True, environment=environment) as mount:
        run_sql(mount.latest / "golden.duckdb", FIRST_SESSION)
        with (mount.latest / "später sparse").open("wb", buffering=0) as file:
            for index in range(SPARSE_CHUNK_COUNT):
                os.pwrite(file.fileno(), f"chunk {index}".encode(), 12288 + index * 262144)
        (mount.latest / "removed").write_bytes(b"only in the named snapshot")
        named_digests = compute_digests(mount.latest)
        mount.unmount()
    with Follower((store, source_url), (store, url), scratch / "follower") as follower:
        follower.wait_for_version(1)
        follower.stop()
    for action, name in (("create", "first"), ("create", "gone"), ("delete", "gone")):
        run_command("snapshot", action, url, name)
    run_command("promote", url)
    for min_age in ("2h", "1h"):
        run_command("retention", url, f"--min-age={min_age}")

    with Mount(url, scratch / "second", writer=True, environment=environment) as mount:
        (mount.latest / "removed").unlink()
        os.truncate(mount.latest / "später sparse", 200 * 262144)
        commits = [write_journaled_commit(store, mount, b"only in a segment")]
        while not store.list_objects("volume/commits/"):
            write_journaled_commit(store, mount, os.urandom(8))
        commits.append(write_journaled_commit(store, mount, b"only in the manifest"))
        (mount.latest / "journaled").unlink()
        point_digests = compute_digests(mount.latest)
        mount.unmount()
    branch_url = store.get_url("branch")
    run_command("branch", "create", url, branch_url, "--at-version", str(commits[-1]["version"]))
    with Mount(branch_url, scratch / "branch", writer=True, environment=environment) as mount:
        (mount.latest / "branched").write_bytes(b"only in the branch")
        branch_digests = compute_digests(mount.latest)
        mount.unmount()
    # This writer is killed, and its upload never lands: its commit exists only in the manifest.
    for prefix in ("/logs/", "/history/"):
        store.add_rule("black_hole", method="PUT", key_contains=prefix)
    with Mount(url, scratch / "third", writer=True, environment=environment) as mount:
        run_sql(mount.latest / "golden.duckdb", SECOND_SESSION)
    # A writer mount would recover the WAL when the database file is opened.
    run_command("export", url, scratch / "latest", "--keep-wal")
    latest_digests = compute_digests(scratch / "latest")
    digests = {"latest": latest_digests, "first": named_digests, "restore_point": point_digests}
    return digests | {"commits": commits, "branch": branch_digests}


def main():
    output_directory = Path(sys.argv[1])
    output_directory.mkdir()
    with Store(latency_ms=(0, 0)) as store, tempfile.TemporaryDirectory() as scratch:
        digests = write_volume(store, Path(scratch))
        for prefix, name in OBJECT_DIRECTORIES.items():
            for key in store.list_objects(prefix):
                path = output_directory / name / key.removeprefix(prefix)
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(store.get_object(key))
    (output_directory / "sha256.json").write_text(json.dumps(digests, indent=2) + "\n")


if __name__ == "__main__":
    main()
