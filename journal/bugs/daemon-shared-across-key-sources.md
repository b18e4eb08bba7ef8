# A daemon was shared across sources of keys

**Found by** independent testers (models), on credentials.

**Symptom.** A service with a profile joined the daemon of a job that had the same keys in variables. After a rotation it stayed on old
data. And one principal of a `credential_process` read data that the store denies it, with another's keys.

**Cause.** A daemon's address hashed the current keys, or the settings of the role. A daemon reloads only its starter's source.

**Fix.** The address also hashes the source: the variables, or the profile and the providers' files. A file is identified by its
directory's inode and its name, since a path differs between containers and a rotation replaces the file. A `credential_process` is
opaque, so for expiring keys its whole environment, its working directory and its root count. The first fix did that for permanent keys too,
which identify their principal, and so split workers needlessly.

Sharing only among equal expiring keys was not built: a helper that issues new keys for each call would give each process a daemon, and a
fixed metrics port would then refuse the second. A helper that selects its principal by a file that changes is one source, as a profile is.

**Cost.** Processes that get expiring keys from a `credential_process` and differ in any variable, such as a worker's number, have separate daemons and caches.

**Tests.** `tests/e2e/test_key_sources.py`.
