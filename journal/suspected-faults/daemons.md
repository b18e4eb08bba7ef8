# Suspected faults of daemons, readers, standbys and peers

Each run was made once, on the emulator and a loaded machine. Those that measure a gap or an open had 50 to 150 ms of latency.

| Suspicion | What we ran | Result |
|---|---|---|
| Overlapping takeovers stop commits for 21 s | 25 rounds of four opens, 0 to 0.4 s apart, against a writer that never pauses | Not reproduced: the longest gap in 1,303 commits was 1.7 s. A slow contender may ask for a pause of 24 s, which could explain it |
| With a cache of 12 MiB, a failover stops commits for 28 to 45 s | A killed writer and a standby, with 1.5 million random keys and batches of 500 | 8.3 s, and 8.4 s by default. With `--memory-limit=32MiB` too, **74 s**. The index then fits no cache: `bugs/failover-with-an-uncached-index-is-slow.md` |
| A writer cannot open on a store that is limited to 60 GETs and 20 PUTs a second | That limit, beside 7 and 20 threads that poll without pause | Not reproduced: it committed after 3.0 and 6.0 s, with about 60% of its requests throttled. 400 readers were not tried |
| The writer's daemon grows without bound | 14,000 commits with `--memory-limit=32MiB` | RSS rose from 43 to 49 MiB, 2 of them in the last 8,000 commits. The bound is 160 MiB. The run is too short to exclude a slow leak |
| With failing reads and `--sync-timeout=1s`, commits stop for 131 s | Three periods of 20 s in which half, or all, GETs fail, beside small inserts | Not reproduced: the longest gap was 1.9 s. Commits that read uncached blocks were not tried |
| An open whose starting daemon is killed starts no other | `test_standby_restarts.py` | It does start one. A kill during the trial open failed it: `bugs/standby-fails-with-its-daemon.md` |
| A malformed `HTTP_PROXY` is ignored | `test_s3_protocol.py` | Confirmed: `bugs/malformed-proxy-is-bypassed.md` |
| Another spelling of a URL takes a volume back | `test_standby_restarts.py` | Confirmed for a symbolic link: `bugs/link-took-a-directory-volume-back.md`. Another name of the endpoint still does |
| A reader without a lease fails if its daemon is killed | `test_daemon_restarts.py` | Confirmed: `bugs/transaction-without-a-lease-ends-with-its-daemon.md` |
| A standby fences a live writer that alone is throttled | 40 s in which 50, 90 or 98% of the writer's requests get 503, beside a commit each 5 s | Not reproduced: no takeover, and the standby later had every commit. A writer that gets no request through for 6 s is replaced, as the manual says |
| No standby replaces a hung program whose daemon runs | SIGSTOP of the program for 40 s, then SIGKILL | Confirmed, as the manual says. The standby opened 0.4 s after the kill |
| A peer can serve forged chunks, and a stranger can use up the certificate lookups | `test_peer_faults.py`, whose mocks send wrong chunks and 300 unknown certificates | A wrong chunk is replaced by a download, and a new member still joins. A chunk that is made to match its checksum was not tried: peers are trusted |
| 400 readers on one machine run out of memory after a large checkpoint; staleness reaches 13.8 s in a cold start | 20 readers on one daemon, through a commit and checkpoint of 8,500 blocks | Not reproduced at that size: each grew from 23 to 48 MiB of anonymous memory, and staleness was at most 1.4 s. Neither 400 readers nor a cold start was tried |
| A plain `ATTACH` in a container is killed for its memory | Three scans of 1.3 GB under a stated limit of 1 GiB, as in `test_memory_limit.py` | Likely: client and daemon reached 1,008 MiB with DuckDB's default `memory_limit`, and 819 MiB with the one that the manual advises. No limit was enforced |
| One query's index buffers are unbounded | A lookup of 2,000 random keys among 2 and 5 million, with a `memory_limit` of 64 and 128 MB | They count toward that limit, and the query fails with `Out of Memory`, as on a local file. Other queries can fail too until the next lookup frees them; on a local file that lookup did not help |
| `max_staleness` is not prompt if the daemon dies in an outage | A tester's lead; we only read the code | The request waits up to 30 s for the next daemon, and then fails. A shorter limit would fail requests during a slow start, so it is unchanged |
| `sql(...).fetchall()` waits 30 s in a silent outage, not 15 | A tester's lead; not run | Probably two transactions, one to bind and one to execute, which each wait for a poll. Unchanged |
