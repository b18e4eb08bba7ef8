# A slow cache disk delayed every read

**Trigger.** Each operation of the cache's disk takes 500 ms or 10 s.

**Cause.** The timeout applied to each read and insert, and never stopped the use of the disk.

**Fix and cost.** See `../slow-cache-disk.md`.

**Tests.** `tests/e2e/test_stalled_cache.py`, and those in `crates/pailfs-disk-cache/src/latency.rs`.
