# A child process published a part of its parent's open file

**Found by** an independent tester (a model), and by two flaky tests, which had been changed to avoid it. A process wrote half of a file and ran a child.
After a kill of the mount, the volume had that half.

**Cause.** The kernel sends a flush for the close of each descriptor, also for the one that a child's `exec` closes. The mount took every flush for the close of the file.

**Fix.** `inherited_descriptors.rs` skips the flush of another process than the opener, while the opener still has the file open for writing. The opener's close sends the next one.

Two designs were rejected. The release marks the last close, but arrives after `close` has returned, so a sync of another file could miss the closed one. Counting only the opener's
flush would miss the writes of a child that outlives the opener's descriptor.

**Cost.** One read of `/proc` for each open for writing, and a scan of the opener's descriptors for each close by another process. Neither was measured.

**What remains.** Every close still counts if the mount cannot inspect the opener, which is another user's process or one outside its PID namespace, or once the opener has closed its own descriptor.
`test_close_by_the_opener_publishes_nothing_that_a_child_still_writes` is the expected failure.

**Tests.** `tests/reports/test_mount_closes.py`. `test_status_shows_unsynced_bytes` and `test_extension_reader_follows_copies_that_have_equal_headers` again keep their file open while they start children.
