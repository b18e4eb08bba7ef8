# The time of an ATTACH to a running daemon

## The problem

A warm scan with `ATTACH` was about 100 ms slower than in release `2460cd4`. I suspected the two starts of `pailfs serve`.

## The profile

At a latency of 0, an attach took 44 ms at a load average of about 30, of which each process start is 8 ms. At 100 ms it took 251 ms: two round trips in series.
`pailfs serve` reads the manifest to prove its own access, and the reader then made the daemon poll, to see every commit that preceded the attach.

| Option | Outcome |
|---|---|
| No read by `pailfs serve` | Rejected: a process whose role has lost its rights could use another's daemon |
| Start the daemon's poll beside that read | Waits for the slower of two requests. Not built |
| **Ask the daemon for the version that the read has found** | No poll, unless there has been a commit since the daemon's last one |

The first process also no longer starts an async runtime. Both changes together: 245 and 259 ms before, 133 and 138 ms after (medians of 30, alternately, at 100 ms).

## The fixed cost of `reader.execute`

A profile of opening a cursor has 3% in the extension, 26% in Python, and the rest in DuckDB's binder and its allocations. A new connection and that bind alone
cost 1.23 times a plain query, so trimming Python cannot reliably reach 1.3. Only a connection that holds the version of its first query would avoid the bind.
That moves `StaleSnapshotError` and the warnings from the cursor's creation into the query, and was not built.

Measured again, `execute` is 1.40 times a plain query: the new connection adds nothing, the bind 0.29, and Python 0.11. `table_function` is slower than the parsed statement, and
`extract_statements` does not expand a `PRAGMA`, so neither is a cheaper way into the extension.

## A scan on a warm daemon

A filtered sum over 12 million rows, in a new process with `threads=4`, without the attach. With free cores it took 45 to 88 ms (once 206), against 47 to 66 ms on a local file.
But it uses about 400 ms of CPU against 175: 90 ms in the daemon, mostly the kernel's copy into the socket, and 130 ms more in the client. On four cores that is the wall time.
`async_threads=4` saves 5,000 page faults and about 60 ms of CPU; `read_ahead_depth=0` saves nothing. Shared memory would remove one copy, and was not built.
