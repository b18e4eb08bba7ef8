# The replay of a stock writer's WAL omitted updates to equal values

**Found by** an independent tester (a model), on the mount. The client updated `'1 month'` to `'30 days'`. Readers and the recovery kept `'1 month'`.

**Cause.** That of [omitted-update.md](omitted-update.md), whose fix is in the extension's writer and so does not reach a mount's client.

**Fix.** `wal/placeholders.rs` precedes each update of an interval or of a zero with a copy whose lowest bit differs, while the WAL is
read. The real entry is then not its vector's first update, or is unequal to what is stored. This also repairs the WALs of earlier
releases, but not encrypted ones.

**Cost.** Such entries are replayed twice, and a recovery rewrites their WAL first. Neither was measured.

A value that the writer itself omits is [another bug](restored-value-is-missing-on-a-mount.md).

**Test.** `test_update_to_an_equal_value_is_replayed` in `tests/reports/test_mount_replays.py`.
