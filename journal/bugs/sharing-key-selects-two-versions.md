# Readers with one `sharing_key` got different versions

**Found by** an independent tester (a model).

**Symptom.** Two readers attached with `at=1s` and the same key, before and after a commit. With two daemons, or with a restart of their daemon in between, they answered from
different versions without an error.

**Cause.** The key is only a part of the volume's name in one daemon's memory (`format_sharing_name`). Nothing stores the version that it has selected.

**Fix.** The leases record it. Half of such a reader's lease id is the hash of its selector and key. After it has stored its lease, it lists the others, and keeps its version only if none of that key
has other files. Otherwise it opens the lowest other version, and checks again. Of two readers, the later listing shows the other's lease. A reader that already has the lowest version waits up to 2 s
for the others to give up theirs, so simultaneous attaches converge. See `shared_version.rs`.

**Rejected.** One object for each key, created conditionally. It needs its own expiry and collection, or tomorrow's job with the same key would read today's version. Refusing a key with an age
would have broken programs that follow the manual. A lease's format, its lifetime and the collector are unchanged, and earlier releases take these ids for random ones.

**Cost.** The first attach of a daemon with a key and `at` or `snapshot` lists the leases, which is one more round trip. That includes Python's readers, which generate a key. One that finds
another version opens twice. After a machine's crash, the key keeps its version until that lease expires, 40 minutes later.

**Limits.** A version that has left the commit window and the history cannot be joined from another daemon, and the attach fails with that cause. A reader of an earlier release stores no such lease, and shares only
within its daemon. For readers without a lease, see [the refusal](sharing-key-without-a-lease.md).

**Test.** `tests/extension/test_sharing_keys.py`.
