# Errors had the wrong kind, or named another interface's argument

**Found by** an independent tester (a model) who worked as a new user.

| Input | Was | Cause | Is |
|---|---|---|---|
| A malformed `at`, `at_version`, `snapshot` or `mount_options` | `daemon failed`, with `--at` | The daemon's command line parses them | `invalid argument`, with the option's name |
| `(writter true)` | `storage error` | DuckDB rejected it while it opened the first replica | `invalid argument`, before a daemon starts |
| A fenced writer | No URL | The engine does not know it | The session appends it |
| A cancelled result | No kind | | `snapshot expired`, whose remedy is also to repeat the query |
| `pailfs.restore` beside a writer | `--fence-writer` | It runs the command | `fence_writer=True` |
| `max_staleness="5s"`, `min_version=None` | "'>=' not supported" | No check of the type | A `TypeError` that names the argument |
| `pailfs status URL` | "109 B live" beside files of 298 KiB | The counts are compressed, and as of the last flush | The row says so |

**Not chosen.** Parsing the selectors in the extension would link the engine into it, or repeat its parsers. `wait_for_change` with a version that does not exist yet
still waits: the manual promises that, and a replica's reader gets such versions from the source's writer.

**Tests.** `tests/extension/test_error_messages.py` and `test_idle_results.py`.
