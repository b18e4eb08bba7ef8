# `run`, `delete`, one-file exports and `executemany`

## `run` serves the mount itself

A background mount would survive a SIGKILL of `run`. Its writer would then answer heartbeats for good, and no standby would
take over. In one process, the mount ends with the command's parent. The mountpoint is removed with `rmdir`, since a recursive
delete of a temporary directory could reach the volume's files.

## `delete` removes the manifest first

With the manifest last, a writer could open a half-deleted volume. With it first, a repeat cannot know the volume's id, so it
recognizes objects by the form of their keys. Plain names such as `takeover` must also start with the magic. A prefix that
contains another volume is refused: `snapshots/` or `logs/` could be that volume's name.

## An export to one file goes through the extension

| Option | Verdict |
|---|---|
| Open the export with stock DuckDB, and checkpoint | Its replay loses an update of a NULL string |
| `COPY FROM DATABASE` from a reader | A logical copy rebuilds every index |
| Import into a temporary `file://` volume, checkpoint there, and export again | Chosen. It costs two more local copies, and only if the version has a WAL |

## `executemany`

DuckDB commits each row, which is a round trip here. One transaction differs in three ways: `now()` is the same for all rows, a
failing row takes the earlier ones with it, and the `COMMIT` replaces the result. So the writer uses one transaction only for a
statement that calls no function, on a table whose defaults and checks call none. After a failure it rolls back and repeats row by
row, and it selects the last row count again. A sequence as a default is excluded too, since the repeat would leave a gap.
The check is a regular expression that errs towards single commits: DuckDB's parser serializes only `SELECT`, and `EXPLAIN` omits defaults.

## The wheel's tag

maturin's audit of the binary gives `manylinux_2_34` on Debian 12, and the extension needs `GLIBCXX_3.4.29`, which that tag
allows. The audit does not see the extension, so a newer compiler can give a wheel that needs a newer C++ library than its tag says.
The build machine's own glibc version as the tag was rejected: 2.36 would exclude Ubuntu 22.04 and Amazon Linux 2023.
