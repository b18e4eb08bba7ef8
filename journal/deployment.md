# Deployment

## Testing a non-root user

All other tests run as root in CI, where `mount(2)` succeeds and `fusermount3` never runs. The CI
machine's `/dev/fuse` is mode 0600, and its interpreter is in a private home directory.

Changing the machine's device node or `/etc/fuse.conf` would affect every other process. Each test
instead creates mount and PID namespaces, and binds its own 0666 node and its own `fuse.conf` there. A
user namespace would need no root, but its root user mounts directly, so it would not test `fusermount3`.

The first run passed 8 of 10 cases. The two failures were product faults:

| Fault | Fix |
|---|---|
| An inaccessible `/dev/fuse` gave `cannot attach FUSE to mountpoint ...: Permission denied`, which names the wrong file. The check only called `stat` | Open the device for reading and writing |
| Missing parents of a mountpoint were created with mode 0700, so `--allow-other` had no effect below them | Use the default mode. FUSE itself keeps a mount private |

## Readiness under systemd

| Option | Assessment |
|---|---|
| `Type=simple` | Clients start before the files exist |
| `Type=forking` | Needs no code, but systemd has to guess the main process, and the log goes to a file |
| `Type=notify` | Chosen: one call of the `sd-notify` crate |

Only `--foreground` notifies. The Python package starts background mounts with the application's
environment, and those must not report the application as ready. No option was run under systemd; the
test receives the notification on a socket of its own.

## Examples in the manual

Blocks run unless they are marked, so a new example is tested by default. The blocks of a page share
one bucket, which forced `docs/operations.md` into an order that works: it had mounted a reader before
the volume existed, and restored a snapshot that it had just deleted.

A wrong guess: the DataFrame example first called `cursor.execute(...).pl()`. DuckDB 2.0.1 has `pl` only
on relations.

## Using the wheel as a new user

With the emulator at 50 to 150 ms, one run: the README's Python example took 3.6 s, `import` of a 160 MiB
database 2.6 s, and a first `count(*)` on it 0.7 s, including the start of Python and of the mount.
Three things were confusing: the shell example opened `x.duckdb` beside the Python example's
`pailfs.duckdb`, which silently created a second database; a URL that ends in the file name gave a writer
a new, empty volume; and passing a `Reader` to another process failed with `cannot pickle '_thread.RLock'`.
The manual now explains the first two, and the last has its own message.
