# How the extension reaches the bucket

## A daemon, not a library in the host

With the engine in each DuckDB process, every process would poll, hold a lease and fill a cache, and a forked host
would inherit a Tokio runtime without its threads. The host has only a blocking socket client, and one thread for each attachment.

## An abstract socket

A socket file can be deleted by a cleanup of `/tmp`, refused by a full disk, or too long for `sun_path` in a deep cache directory.
Binding an abstract name has none of these, and elects one daemon among several that start at once, with no lock file.

Abstract names have no permissions, and everyone can list them. So both sides check the peer's user id, and the client sends a
token. The token is a hash over the URL, the options and the credentials, so clients with other credentials never share a daemon.
The name omits the secret key, which other users could otherwise guess offline. If another user has bound the name, or the token is refused, the client starts a private daemon under a random one.

Containers with separate network namespaces do not share a daemon. They can still share its disk cache.

## Loading into a host without global symbols

The headers-only build needs DuckDB's C++ symbols. Python loads its DuckDB module with `RTLD_LOCAL`, so a plain `LOAD` fails.
Reopening that module with `RTLD_GLOBAL` works, but needs a step before `LOAD`, and exposes DuckDB's bundled libraries to everything
that the process loads later.

The loadable file is instead a small loader that embeds the real library. It finds the module that called it, writes that path into
the library's `DT_NEEDED` entry, and opens the result from a `memfd`. The file is 1.2 MB.

## Errors as text

DuckDB passes on nothing of an exception but its type and text. Messages therefore contain `pailfs: KIND:`, from which the Python
package chooses its exception class.
