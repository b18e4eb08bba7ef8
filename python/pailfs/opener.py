"""Opens the snapshot to which a reader advances: when, which version, and on which thread."""

from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

from .large_wal import has_large_wal, wait_for_checkpoint
from .mount import Mount
from .open_slots import wait_for_slot
from .options import Options
from .overlap import OverlappingOpener
from .snapshot import PrepareInstance, Snapshot, open_snapshot, warm_up_snapshot
from .speculation import SpeculativeOpen


class SnapshotOpener:
    """Serves one advance at a time. Each advance passes the `cleanup` that closes when it ends."""

    def __init__(
        self,
        options: Options,
        prepare_instance: PrepareInstance | None,
        on_unused: Callable[[], None],
    ) -> None:
        self._options = options
        self._prepare_instance = prepare_instance
        self._on_unused = on_unused
        self._overlapping_opener = OverlappingOpener()
        self._speculation: SpeculativeOpen | None = None

    def start_speculation(self, mount: Mount, version: int, cleanup: ExitStack) -> None:
        """Starts to open `version`, in case `open_version` asks for it in this advance."""
        self._speculation = SpeculativeOpen(version, partial(self._open_directory, mount))
        cleanup.callback(self._discard_speculation)

    def wait_for_successor(
        self, mount: Mount, current: Snapshot, cleanup: ExitStack, is_cancelled: Callable[[], bool]
    ) -> int:
        """Waits until `current` should be replaced, and returns the version to replace it with."""
        if (version := self._overlapping_opener.get_next_version()) is not None:
            return version
        # No slot is held meanwhile, or all readers would time out and then open at once.
        version = mount.read_freshness()["version"]
        version, wal_bytes = wait_for_checkpoint(mount, version, current.wal_bytes, is_cancelled)
        wait_for_slot(cleanup, is_cancelled)
        newest_version: int = mount.read_freshness()["version"]
        if newest_version == version or has_large_wal(mount, newest_version, wal_bytes):
            return version
        return newest_version

    def open_version(self, mount: Mount, version: int, *, is_background: bool) -> Snapshot:
        """Returns the snapshot of `version`, or an older one whose open overlapped the last."""
        if self._speculation is not None and self._speculation.version == version:
            return self._speculation.take_snapshot()
        snapshot = self._overlapping_opener.open_next(
            mount, version, partial(self._open_directory, mount), may_overlap=is_background
        )
        if is_background:
            warm_up_snapshot(snapshot)
        return snapshot

    def discard_next(self) -> None:
        """Abandons the open that runs ahead, if there is one."""
        self._overlapping_opener.discard_next()

    def _discard_speculation(self) -> None:
        speculation, self._speculation = self._speculation, None
        if speculation is not None:
            speculation.discard()

    def _open_directory(self, mount: Mount, version: int) -> Snapshot:
        with mount.access_snapshot(version) as directory:
            return open_snapshot(
                mount, directory, self._options, self._prepare_instance, self._on_unused
            )
