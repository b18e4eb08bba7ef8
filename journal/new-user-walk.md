# A new user's walk

## Problem

The tests run from the checkout, with inputs that the authors chose. The goal is production within ten
minutes from the README alone, and a clear answer to "is it healthy?". So the wheel of 103075d was installed
into a fresh virtual environment, with no cargo on `PATH`, and used against MinIO on loopback before any
source was read. The database had 6 million rows, a primary key, an index, a view and a pending WAL (291 MiB).

## Timings

One run each, on a shared machine with 32 cores. They show the order of magnitude, and are no benchmark.

| Step | Time |
|---|---|
| `pip wheel .`, with the crates already downloaded | 117 s (14.6 minutes of CPU); 10.9 MB, needs glibc 2.34 |
| The README's Python example | 0.9 s |
| `import`, `export`, `verify` | 0.42 s, 0.47 s, 0.22 s |
| `mount` as a writer, as a reader | 0.21 s, 0.06 s |
| First commit with the DuckDB command line; first scan from Python | 0.45 s; 0.57 s |
| `status`, `snapshot create`, `gc`, `unmount` | Under 0.1 s |
| `restore` with little or nothing to copy | 0.3 s; 2.3 s within 2 s of another writer's commit, while it waits for a lease to appear |
| Error for a wrong bucket, key, URL, size or path | Under 0.15 s |
| Error for an endpoint that refuses connections | 4.3 s |
| Ctrl-C in `import`, `export`, `verify` | Under 0.15 s; 5 s while the store is paused |

Compilation is the only slow step. On two cores it would take most of the ten minutes, so the README now
names the wheel as the way to install on further machines.

## Mistakes that were tried

24 spellings of the URL, 12 of a size, durations, metrics addresses, endpoints, keys and profiles; swapped
arguments; `~`, spaces and non-ASCII names in every path; occupied, missing and dead mountpoints; files that
are no database; Ctrl-C in each command; closed pipes; about 60 Python calls with wrong types or closed
objects. The mounts, the example and `export` were repeated as a user other than root. Most gave the right
result or named the cause. These did not:

| Finding | Change |
|---|---|
| **A writer reported `ok`, and `/health` 200, during an outage**, although no commit could complete | The state `unreachable`, once a request has failed and the store has not answered for 15 s |
| `/health` of a stale reader had `"error": null` | `error` has the store's last error in every state other than `ok` |
| A Python user could not run `status`: the mountpoints have random names | `pailfs status` with no argument lists the user's mounts |
| `status URL` named the last writer, whether or not it still ran | The row `no writer is running` |
| `0.0% hit rate` before the first read | `no chunk reads yet` |
| `open_reader(mount_options=["--writer"])` fenced the writer, and then failed | Refused before the mount starts |
| `export URL copy.duckdb`, the mirror image of `import`, created a directory of that name | Refused, unless that directory exists |
| `--cache-size 20` was accepted as 20 bytes | A minimum of 256 KiB, or 0 |
| `Connection refused` did not name the endpoint | It does |
| A misspelled `AWS_PROFILE` was not named if no profile file existed | Always an error that names it |
| A quoted URL (from an environment file) gave "the scheme is not s3://"; `status s3:/b/p` gave "check the order of the arguments" | Both name the cause |
| An error with a closed standard error (`2>&1 \| head`) panicked, with exit code 101 | Exit code 1 |
| A `Path` as `database` or in `mount_options` raised an unrelated `TypeError` | Accepted. As `url`, the error names the parameter |
| An endpoint that includes the bucket's name gave `object leases/ does not exist` | A listing names the cause. A command that first reads the manifest still reports a missing volume |
| The JSON log had the mountpoint as typed, in a second pair of quotes | The absolute path, also on `unmounted` |
| A wrong setting was printed twice, as a warning and as the error. A successful `restore` once warned that the store was unreachable, after MinIO reset the probe's connections | The warning needs an earlier answer, and 1 s without another |
| `umount` was no command; the wheel had no description | An alias; the README is the description |

## Options that were rejected

- **`stale` for a writer.** It is defined by a snapshot's age, which a writer does not have.
- **`unreachable` after two failed requests**, as the store's own flag does. Two connection resets would fail
  a health check.
- **`get_status()` in Python**, instead of listing the mounts. An operator could not use it on a running service.
- **Accepting `s3://bucket//prefix`.** In S3, that is another key than `s3://bucket/prefix`.

## Left as it is

- `import` accepts a truncated database, because it reads only the header. The manual says so.
- The Python package cannot open an encrypted database. The manual says so.
- After Ctrl-C in a long query, one Python process did not return for minutes. Plain DuckDB on a local file
  also did not return within the 4 s that it was given, so the cause is probably not in pailfs.

The README's steps were repeated on the final product code (`acb4749`), from a new wheel and from a git URL, on MinIO. All passed.
