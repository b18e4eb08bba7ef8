# A bind mount hid a client from its supervision

**Found by** an independent tester (a model), on the mount. A client on a bind mount of `latest` answered after a takeover, and its fork reported a lost commit.

**Cause.** A descriptor in `/proc` was recognized by the writer's directory in its path, which such a mount omits.

**Fix.** It is recognized by its file name and its device. `statx` with `AT_STATX_DONT_SYNC` gives that without a FUSE request.

**Cost.** One `statx` for each descriptor of that name.

**Test.** `test_launched_client_on_a_bind_mount_is_stopped_and_then_ends` in `tests/reports/test_mount_supervision.py`.
