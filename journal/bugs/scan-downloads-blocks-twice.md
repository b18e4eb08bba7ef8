# A scan on a small cache downloaded blocks twice

**Finder:** the gate, in `test_announced_scan_evicts_nothing_that_dashboards_read`.

**Symptom:** on four saturated cores, 7 of 90 cold scans downloaded 1.54 times their 61 MB. The test allows 1.5.

**Cause:** the parts of one large read reach the daemon in any order. A late part moved the scan's window past the earlier ones, and all
chunks that it passed were prefetched. The cache had room for 12 of them, so most were evicted before their reads.

**Wrong guesses:** hedged requests, of which there were none, and DuckDB's I/O threads: 1, 16 and 128 gave the same distribution.

**Fix:** a step of the window starts no more downloads than the cache holds for that scan. In 60 runs under the same load, the scan
downloaded at most 1.04 times its bytes.

**Cost:** on such a cache, a passed chunk is downloaded by its own read. A cache that holds all passed chunks behaves as before. No latency was measured.

**Test:** `read_far_beyond_the_window_starts_no_more_downloads_than_the_cache_holds`, and the test above.
