# Three tests failed now and then

**Found by** full runs of the tests on a busy machine. None is a fault of the product.

| Test | Cause | Fix |
|---|---|---|
| `test_status_of_a_paused_mount_times_out` hung | SIGSTOP is asynchronous, so the mount read the command's `statfs` before it stopped. The kernel then keeps that thread, and its process, until the reply | `Mount.pause` waits until no thread runs |
| `test_export_refuses_a_rollback_whose_only_record_is_unreadable` found a log object missing | Inferred: without history, the second import had collected the older version | A named snapshot keeps that version |
| `test_fenced_mount_and_abandoned_snapshots_expire_while_a_successor_ingests` found the old writer's unsynced file | A closed file is published after a second, and the successor took two seconds to start | The file is written after the takeover |
